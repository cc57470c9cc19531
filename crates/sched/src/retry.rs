//! When and where a task that has failed is tried again, and when it is given up.
//!
//! A task is given up only once its errors cannot be laid to a place or to a moment. So its tries go as far
//! from each other as they can, and span a time that grows with what its job stands to lose. A crash is an
//! error like any other, but that it costs more, and so gets fewer tries.

use allback_protocol::BankId;
use allback_protocol::kind::Kind;
use allback_protocol::message::Profile;
use serde::{Deserialize, Serialize};

use crate::standing::Repute;
use crate::tuning::{
    CRASH_PAUSES_MS, CRASH_SPAN_MS, ERROR_WEIGHTS, PAUSES_MS, SITES_KEPT, SPANS_MS, TRIES_PER_BANK,
};

/// Where a worker is. Unlike its identity, this stays the same when its process restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site {
    /// Its bank.
    pub bank: BankId,
    domain: u32,
    host: u32,
    /// Tells apart the workers that have all the rest in common.
    seat: u32,
}

/// The most that a worker has in common with any on which a task has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Shares {
    Nothing,
    Domain,
    Host,
    /// It is the very one, and so many of the others were tried before it.
    Seat(usize),
}

/// How easily one more error of a task could be laid to a worker. The least is the best place for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Risk {
    is_doubted: bool,
    shares: Shares,
    is_failing: bool,
}

/// The failed runs of one task.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tries {
    /// Where the last few were, the latest last.
    sites: Vec<Site>,
    /// The best place that was found for the next.
    aim: Option<(Site, Risk)>,
    /// The time that they have spanned.
    spanned_ms: u64,
    /// How much the errors since the end of the span say against the task.
    weight: u32,
    /// The time from the last error to `stamp`.
    gap_ms: u64,
    /// Each bank has a clock of its own.
    stamp: Option<(BankId, u64)>,
    /// How long they are to span, once the job's home has said.
    span_ms: Option<u64>,
    /// Whether the last ended its worker's process.
    #[serde(default)]
    was_crash: bool,
    /// Whether one has gone over a fixed limit.
    #[serde(default)]
    was_over_limit: bool,
}

impl Site {
    /// The first site of such a worker that `is_free`.
    pub fn new(bank: BankId, profile: &Profile, is_free: impl Fn(&Site) -> bool) -> Site {
        // This hash is stored, so it must be the same in every build.
        let hash = |text: &str| Kind::of(text).0 as u32;
        let host = hash(&profile.host);
        let domain = profile.disk.as_ref().map_or(host, |disk| hash(&disk.domain));
        let mut sites = (0..).map(|seat| Site { bank, domain, host, seat });
        sites.find(is_free).expect("there are more seats than workers")
    }

    fn shares_with(self, other: Site, nth: usize) -> Shares {
        match (self.domain == other.domain, self.host == other.host) {
            _ if self == other => Shares::Seat(nth),
            (true, true) => Shares::Host,
            // On one machine that has several domains, another of those is still the better choice.
            (true, false) | (false, true) => Shares::Domain,
            (false, false) => Shares::Nothing,
        }
    }
}

impl Tries {
    /// The workers on which the task has lately failed.
    pub fn sites(&self) -> &[Site] {
        &self.sites
    }

    /// Whether a failure at `site` says something new about that worker. Otherwise one bad task, which
    /// may be tried hundreds of times, would spoil the standing of every worker.
    pub fn reflects_on(&self, site: Site) -> bool {
        self.sites.len() < SITES_KEPT && !self.sites.contains(&site)
    }

    /// That of the worker at `site`.
    pub fn risk(&self, site: Site, repute: Repute) -> Risk {
        let shares = self.sites.iter().enumerate().map(|(nth, it)| it.shares_with(site, nth)).max();
        Risk {
            is_doubted: repute == Repute::Doubted,
            shares: shares.unwrap_or(Shares::Nothing),
            is_failing: repute >= Repute::Failing,
        }
    }

    /// Notes the best place that a bank has found for the next try.
    pub fn aim_at(&mut self, site: Site, risk: Risk) {
        self.aim = Some((site, risk));
    }

    /// Whether any bank has done so.
    pub fn are_aimed(&self) -> bool {
        self.aim.is_some()
    }

    /// Which of the `others` the task should go to, when that is the `best` which the bank `here` has.
    pub fn better_bank(
        &self,
        here: BankId,
        best: Option<Risk>,
        others: &[BankId],
    ) -> Option<BankId> {
        let tries_at = |bank| self.sites.iter().filter(|site| site.bank == bank).count();
        let untried = others.iter().copied().find(|&bank| tries_at(bank) == 0);
        let mut longest_ago = self.sites.iter().map(|site| site.bank);
        match best.filter(|risk| !risk.is_doubted).map(|risk| risk.shares) {
            None => untried.or(longest_ago.find(|bank| others.contains(bank))),
            Some(Shares::Nothing) if tries_at(here) < TRIES_PER_BANK => None,
            Some(Shares::Seat(nth)) => {
                untried.or(longest_ago.take(nth).find(|bank| others.contains(bank)))
            }
            Some(_) => untried,
        }
    }

    /// Measures the time that has passed at this `bank`. That on the way from another is left out.
    pub fn note_time(&mut self, bank: BankId, now_ms: u64) {
        let last = self.stamp.replace((bank, now_ms)).filter(|(at, _)| *at == bank);
        self.gap_ms += last.map_or(0, |(_, then)| now_ms.saturating_sub(then));
    }

    /// The span begins now. The crash from which it has been measured so far may have been another task's.
    pub fn restart_clock(&mut self) {
        (self.gap_ms, self.stamp) = (0, None);
    }

    /// The task has saved progress. So its run so far was sound, and counts toward the span only with the pause before it.
    /// Its job now has more to lose, and is asked anew how long the span is.
    pub fn note_progress(&mut self, bank: BankId, now_ms: u64) {
        self.note_time(bank, now_ms);
        let pause_ms = (self.spanned_ms + self.first_pause_ms()).min(PAUSES_MS.1);
        (self.gap_ms, self.span_ms) = (self.gap_ms.min(pause_ms), None);
        self.was_over_limit = false;
    }

    /// Says whether the run that is about to be noted has ended its worker's process.
    pub fn note_cost(&mut self, is_crash: bool) {
        self.was_crash = is_crash;
    }

    /// A run has ended at `site` without an error of the task's own. The next keeps away all the same.
    pub fn note_site(&mut self, site: Site) {
        self.sites.retain(|&it| it != site);
        self.sites.push(site);
        self.sites.drain(..self.sites.len().saturating_sub(SITES_KEPT));
    }

    /// The task has erred at `site`, after running for `ran_ms`. Says whether that weighs against it.
    ///
    /// No error does until the span is over, since any of those may be due to one outage.
    pub fn note_error(&mut self, site: Site, repute: Repute, ran_ms: u64) -> bool {
        let (risk, gap_ms) = (self.risk(site, repute), std::mem::take(&mut self.gap_ms));
        self.note_site(site);
        // Idle workers are given the tasks that wait on busy ones, and a sick worker is always idle. So a try
        // counts only if it was in as good a place as the one that it was meant for.
        if risk.is_doubted || self.aim.is_some_and(|(aim, least)| aim != site && risk > least) {
            return false;
        }
        // A wait in a queue can at most double what is spanned. Otherwise a task that met a sick worker an
        // hour ago would have nothing left for an outage that begins now.
        self.spanned_ms += gap_ms.min(ran_ms + self.spanned_ms + 4 * self.first_pause_ms());
        let is_telling = repute <= Repute::Sound || matches!(risk.shares, Shares::Seat(_));
        let weight = if is_telling { ERROR_WEIGHTS.0 } else { ERROR_WEIGHTS.1 };
        self.weight = if self.left_ms() == 0 { self.weight.saturating_add(weight) } else { 0 };
        self.weight > 0
    }

    /// A run at `site` has gone over a fixed limit. Says whether the task is to be given up.
    ///
    /// No place or moment is to blame for that, and a try may cost gigabytes. The one repeat is for a task that makes
    /// something else each time.
    pub fn note_over_limit(&mut self, site: Site) -> bool {
        self.note_site(site);
        std::mem::replace(&mut self.was_over_limit, true)
    }

    /// Whether the span is over, and the task has since had as good as so many telling `errors`.
    pub fn are_enough(&self, errors: u32) -> bool {
        self.left_ms() == 0 && self.weight >= ERROR_WEIGHTS.0 * errors
    }

    /// Whether it is time to ask the job's home. Its answer may lengthen the span, and then the errors so far weigh
    /// nothing. Crashes are too costly to waste like that, so the first one that weighs asks.
    pub fn need_judgement(&self, errors: u32) -> bool {
        self.are_enough(errors) || self.was_crash && self.span_ms.is_none()
    }

    /// The task runs once more, to be replaced. Without this, one error on a sick worker would then fail its job.
    pub fn forgive(&mut self) {
        self.weight = 0;
    }

    /// Has the tries span as long as the job had run before them, given its age now.
    pub fn set_span(&mut self, job_age_ms: u64) {
        let before = job_age_ms.saturating_sub(self.spanned_ms);
        self.span_ms.get_or_insert(before.clamp(SPANS_MS.0, SPANS_MS.1));
        self.weight = if self.left_ms() == 0 { self.weight } else { 0 };
    }

    /// When the pause ends that follows so many `failures`, if the last `weighed` against the task or not.
    ///
    /// It is a round time, so that however many tasks pause, they wait in a few dozen queues.
    pub fn next_at(&self, failures: u32, weighed: bool, now_ms: u64) -> u64 {
        let pause = (self.first_pause_ms() << failures.saturating_sub(1).min(16)).min(PAUSES_MS.1);
        // Whole pauses at the end of the span would have a typo take ten seconds to fail.
        let pause = match self.left_ms() {
            0 if weighed && self.was_crash => CRASH_PAUSES_MS.0,
            0 if weighed => PAUSES_MS.0,
            // This try was in the wrong place, as every other one is on a busy cluster. Only a try in the right one is missing.
            0 if !self.was_crash => (pause / 8).max(PAUSES_MS.0),
            left @ 1.. if self.spanned_ms > 0 => left.clamp(pause / 4, pause).max(PAUSES_MS.0),
            _ => pause,
        };
        (now_ms + pause).next_multiple_of(1 << (pause / 8).ilog2())
    }

    fn first_pause_ms(&self) -> u64 {
        if self.was_crash { CRASH_PAUSES_MS.1 } else { PAUSES_MS.0 }
    }

    fn left_ms(&self) -> u64 {
        let longest = if self.was_crash { CRASH_SPAN_MS } else { SPANS_MS.1 };
        self.span_ms.unwrap_or(SPANS_MS.0).min(longest).saturating_sub(self.spanned_ms)
    }
}

/// Until when a task that has had so many `stops` for its memory waits for its worker to restart.
///
/// That worker may never return. But the wait must grow, or a task on workers that are slow to start would never
/// meet a new process, and be tried for ever.
pub fn awaits_process_until(stops: u8, now_ms: u64) -> u64 {
    let wait = (SPANS_MS.0 << stops.clamp(1, 16)).min(SPANS_MS.1);
    (now_ms + wait).next_multiple_of(1 << (wait / 8).ilog2())
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn site(domain: u32, host: u32, seat: u32) -> Site {
        Site { bank: BankId::FIRST, domain, host, seat }
    }

    #[test]
    fn another_domain_is_best_then_another_host_then_another_worker_and_a_doubted_one_is_worst() {
        let mut tries = Tries::default();
        tries.note_site(site(0, 0, 0));
        let sites = [site(1, 1, 0), site(0, 1, 0), site(0, 0, 1), site(0, 0, 0)];
        let risks = sites.map(|site| tries.risk(site, Repute::Unknown));
        assert!(risks.is_sorted_by(|a, b| a < b));
        assert!(tries.risk(sites[0], Repute::Doubted) > risks[3]);
    }

    #[test]
    fn a_task_that_keeps_drifting_to_failing_workers_is_never_given_up() {
        let (mut tries, sound) = (Tries::default(), site(0, 0, 0));
        for host in 1..100 {
            tries.note_time(BankId::FIRST, 2000 * u64::from(host));
            assert!(!tries.note_error(site(host, host, 0), Repute::Failing, 0));
            tries.aim_at(sound, tries.risk(sound, Repute::Sound));
        }
    }

    #[test]
    fn workers_that_never_finished_such_a_task_take_five_tries_and_sound_ones_three() {
        for (repute, needed) in [(Repute::Unknown, 5), (Repute::Sound, 3)] {
            let mut tries = Tries { spanned_ms: SPANS_MS.0, ..Tries::default() };
            let is_last =
                |&n: &u32| tries.note_error(site(n, n, 0), repute, 0) && tries.are_enough(3);
            assert_eq!((1..9).find(is_last), Some(needed));
        }
    }

    #[test]
    fn an_hour_in_a_queue_does_not_use_up_the_span() {
        let mut tries = Tries::default();
        for host in 0..2 {
            tries.note_time(BankId::FIRST, 3_600_000 * u64::from(host));
            tries.note_error(site(host, host, 0), Repute::Sound, 0);
        }
        assert_eq!(tries.left_ms(), 900);
    }

    #[test]
    fn another_banks_clock_adds_no_time() {
        let mut tries = Tries::default();
        for (bank, now_ms) in [(0, 50), (0, 350), (1, 9_000_000), (1, 9_000_100)] {
            tries.note_time(BankId(bank), now_ms);
        }
        tries.note_error(site(0, 0, 0), Repute::Sound, 1000);
        assert_eq!(tries.left_ms(), 600);
        tries.set_span(6 * 3_600_000);
        assert_eq!(tries.left_ms(), 599_600);
    }
}
