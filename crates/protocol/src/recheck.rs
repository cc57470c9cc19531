//! Rechecking: a task that is drawn counts only once two hosts have had the same effects.
//!
//! Its first run is only a **witness**. The worker drops the effects and hands the task back, with their digest as its
//! [`Testimony`]. The bank keeps that with the task, which it places on another host. A run that agrees with a witness
//! counts like any other. One that does not is the next witness, and a third that agrees with neither fails the job.
//!
//! Workers tell the job's home their [`Findings`] in reports, which hold shares. So no verdict comes before the home
//! knows who has differed, who was outvoted, and whose runs have counted unchecked. `journal/recheck.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::host::HostId;
use crate::limits::MAX_NAME_BYTES;
use crate::mark::Mark;

/// A run that differs from so many witnesses shows that its task is not repeatable.
pub const MOST_WITNESSES: usize = 2;
/// A job in which more hosts are outvoted fails. The fault is then most likely in its tasks.
pub const MOST_OUTVOTED: usize = 16;
/// The unchecked runs of any further hosts are taken to be those of every host.
const MOST_HOSTS: usize = 16 << 10;
/// Any further disputes are ignored. All those of one liar end as it is barred, so only a second could hide there.
const MOST_DISPUTES: usize = 256;
const MILLION: u32 = 1_000_000;

/// The part of a job's tasks that is rechecked: from 0 to 1, and none by default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Fraction(u32);

/// A number that is no [`Fraction`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fraction to recheck is a number from 0.000001 to 1, or 0 for none")]
pub struct BadFraction;

/// How a run of a drawn task has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// How often the job's program had been replaced. Runs of different programs are not compared.
    pub program: i64,
    /// The digest of its effects, unless it went over its limit.
    pub effects: Option<u64>,
    /// That of the task which its last limit named, if it had one.
    pub instead: Option<u64>,
}

/// A run that has not counted, and that a later one can agree with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// Where it ran.
    pub host: String,
    /// How it ended.
    pub testimony: Testimony,
}

/// What has come of rechecking some of a job's runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    confirmed: u64,
    unchecked: BTreeMap<HostId, u64>,
    /// The unchecked runs of the hosts for which that had no room.
    unplaced: u64,
    outvoted: BTreeMap<String, u64>,
    /// The pairs of hosts that have differed on a task. No third may ever run that, as when its scope is cancelled.
    #[serde(default)]
    disputes: BTreeSet<[String; 2]>,
}

/// What has come of rechecking a job. A run that was undone later may be among these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rechecked {
    /// The runs that have counted because another host had had the same effects.
    pub confirmed: u64,
    /// Those that have counted without that, since they were not drawn or had opted out. A run that opts out
    /// is among them from that call on, even if it never returns, since it may have flushed.
    pub unchecked: u64,
    /// Each host that has differed from two others which agreed, and how often.
    pub outvoted: BTreeMap<String, u64>,
}

impl Fraction {
    /// No task is rechecked.
    pub const NONE: Fraction = Fraction(0);
    /// Every task is.
    pub const ALL: Fraction = Fraction(MILLION);

    /// Rounds it to a millionth.
    pub fn new(fraction: f64) -> Result<Fraction, BadFraction> {
        let is_in_range = fraction == 0.0 || (1e-6..=1.0).contains(&fraction);
        let millionths = (fraction * f64::from(MILLION)).round() as u32;
        is_in_range.then_some(Fraction(millionths)).ok_or(BadFraction)
    }

    /// Whether the task with this mark is drawn. A mark is random, no task can see it, and no rerun changes it.
    #[doc(hidden)]
    pub fn draws(self, Mark(mark): Mark) -> bool {
        (u64::from(mark) * u64::from(MILLION)) >> 32 < u64::from(self.0)
    }
}

impl TryFrom<f64> for Fraction {
    type Error = BadFraction;

    fn try_from(fraction: f64) -> Result<Fraction, BadFraction> {
        Fraction::new(fraction)
    }
}

impl From<Fraction> for f64 {
    fn from(fraction: Fraction) -> f64 {
        f64::from(fraction.0) / f64::from(MILLION)
    }
}

impl FromStr for Fraction {
    type Err = BadFraction;

    fn from_str(text: &str) -> Result<Fraction, BadFraction> {
        Fraction::new(text.parse().map_err(|_| BadFraction)?)
    }
}

impl fmt::Display for Fraction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

impl Testimony {
    /// Whether what this run would make count is what an `earlier` one has vouched for.
    ///
    /// A limit is a matter of speed. So a run that is over its own needs only a witness that has named the same task.
    pub fn agrees_with(self, earlier: Testimony) -> bool {
        self.program == earlier.program
            && match (self.effects, self.instead) {
                (Some(_), _) => self.effects == earlier.effects,
                (None, Some(_)) => self.instead == earlier.instead,
                (None, None) => false,
            }
    }

    /// Whether this run, which has a witness that agrees, shows that an `earlier` one was wrong. One that is over
    /// its limit shows nothing, since the other may have come further.
    pub fn outvotes(self, earlier: Testimony) -> bool {
        self.program == earlier.program && self.effects.is_some() && !self.agrees_with(earlier)
    }

    /// Whether this run and an `other` have both returned, and cannot both be right.
    pub fn contradicts(self, other: Testimony) -> bool {
        self.outvotes(other) && other.effects.is_some()
    }
}

impl Findings {
    /// So many `runs` have counted on the word of `host` alone.
    pub fn add_unchecked(&mut self, host: HostId, runs: u64) {
        let has_room = self.unchecked.len() < MOST_HOSTS || self.unchecked.contains_key(&host);
        let sum =
            if has_room { self.unchecked.entry(host).or_default() } else { &mut self.unplaced };
        *sum = sum.saturating_add(runs);
    }

    /// So many have counted on the word of two hosts.
    pub fn add_confirmed(&mut self, runs: u64) {
        self.confirmed = self.confirmed.saturating_add(runs);
    }

    /// `host` has been outvoted so many `times`. They hold one host more than a job may have, and ignore any after that.
    pub fn add_outvoted(&mut self, host: &str, times: u64) {
        if self.outvoted.len() <= MOST_OUTVOTED || self.outvoted.contains_key(host) {
            let sum = self.outvoted.entry(host.into()).or_default();
            *sum = sum.saturating_add(times);
        }
    }

    /// These two `hosts` have differed on a task.
    pub fn add_dispute(&mut self, mut hosts: [String; 2]) {
        hosts.sort();
        if self.disputes.len() < MOST_DISPUTES {
            self.disputes.insert(hosts);
        }
    }

    /// Adds `more` to those that may be `there`.
    pub fn merge(there: &mut Option<Box<Findings>>, more: Option<Box<Findings>>) {
        let Some(more) = more else { return };
        let Findings { confirmed, unchecked, unplaced, outvoted, disputes } = *more;
        let all = there.get_or_insert_default();
        all.add_confirmed(confirmed);
        all.unplaced = all.unplaced.saturating_add(unplaced);
        unchecked.into_iter().for_each(|(host, runs)| all.add_unchecked(host, runs));
        outvoted.iter().for_each(|(host, &times)| all.add_outvoted(host, times));
        disputes.into_iter().for_each(|hosts| all.add_dispute(hosts));
    }

    /// The most runs that can have counted on the word of this host alone.
    pub fn unchecked_on(&self, host: &str) -> u64 {
        self.unchecked.get(&HostId::of(host)).unwrap_or(&0).saturating_add(self.unplaced)
    }

    /// The hosts that have been outvoted.
    pub fn outvoted(&self) -> impl Iterator<Item = &String> {
        self.outvoted.keys()
    }

    /// The pairs of hosts that have differed, whether or not a third has decided since.
    pub fn disputes(&self) -> impl Iterator<Item = &[String; 2]> {
        self.disputes.iter()
    }

    /// What people are told of them.
    pub fn summary(&self) -> Rechecked {
        let unchecked = self.unchecked.values().fold(self.unplaced, |a, &b| a.saturating_add(b));
        Rechecked { confirmed: self.confirmed, unchecked, outvoted: self.outvoted.clone() }
    }

    /// The most that they can take up in a message.
    pub fn bytes(&self) -> usize {
        let disputes = self.disputes().flatten().map(|host| 4 + host.len()).sum::<usize>();
        40 + 20 * self.unchecked.len() + (16 + MAX_NAME_BYTES) * self.outvoted.len() + disputes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fraction_draws_that_part_of_all_marks() {
        let marks = || (0..=u32::MAX).step_by(42_950).chain([u32::MAX]).map(Mark);
        let drawn = |it: Fraction| marks().filter(|&mark| it.draws(mark)).count();
        assert_eq!(
            ["0", "0.05", "1"].map(|it| drawn(it.parse().unwrap())),
            [0, 5000, marks().count()]
        );
        assert!(
            ["-1", "1.1", "nan", "1e-9", "5%", ""].iter().all(|it| it.parse::<Fraction>().is_err())
        );
    }

    #[test]
    fn only_a_run_that_has_returned_outvotes_another_and_only_one_of_its_own_program() {
        let returned = |effects| Testimony { program: 0, effects: Some(effects), instead: Some(7) };
        let late = Testimony { effects: None, ..returned(0) };
        assert!(late.agrees_with(returned(1)) && !returned(1).agrees_with(late));
        assert!(returned(1).outvotes(returned(2)) && !returned(1).outvotes(returned(1)));
        assert!(!Testimony { instead: Some(8), ..late }.outvotes(late));
        let mended = Testimony { program: 1, ..returned(1) };
        assert!(!mended.agrees_with(returned(1)) && !mended.outvotes(returned(2)));
        assert!(!Testimony::default().agrees_with(Testimony::default()));
    }

    #[test]
    fn the_runs_of_a_host_that_finds_no_room_count_against_every_host() {
        let mut findings = Findings::default();
        (0..MOST_HOSTS).for_each(|n| findings.add_unchecked(HostId::of(&n.to_string()), 1));
        assert_eq!(findings.unchecked_on("last"), 0);
        findings.add_unchecked(HostId::of("last"), 5);
        assert_eq!((findings.unchecked_on("last"), findings.unchecked.len()), (5, MOST_HOSTS));
    }
}
