//! Whose a job is, what it weighs, by when it must be done, and how much of it is rechecked.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::commit::Refusal;
use crate::goal::GoalKey;
use crate::limits::MAX_NAME_BYTES;
use crate::recheck::Fraction;

/// The end of the year 9999. A later deadline could not be shown as a date.
const LAST_UNIX_MS: u64 = 253_402_300_799_000;

/// What is to be set as a job is submitted, updated or resumed. What is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobOptions {
    owner: Option<String>,
    weight: Option<Weight>,
    deadline: Option<Deadline>,
    recheck: Option<Fraction>,
    /// The owner of a new job, if none is named.
    default_owner: String,
    /// Whether a job that is submitted or resumed is going to be backed up.
    #[doc(hidden)]
    pub is_protected: bool,
}

/// When a job fails unless it is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deadline {
    /// It may run for any time.
    Never,
    /// So long after its home has heard of this.
    In(Duration),
    /// At so many milliseconds since 1970, by the clock of its home's leader.
    AtUnixMs(u64),
}

/// A job's claim on slots, beside that of others: from 0.001 to 1,000, and 1 by default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Weight(u32);

/// A number that is no [`Weight`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a weight is a number from 0.001 to 1000")]
pub struct BadWeight;

/// What is set for a job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobSettings {
    /// Whose it is. All jobs without an owner have the empty name, and share as one owner.
    pub owner: String,
    /// Its weight among its owner's jobs. An owner weighs as much as its heaviest waiting job.
    pub weight: Weight,
    /// When it fails unless it is done, by the clock of its home's leader.
    pub deadline_unix_ms: Option<u64>,
    /// The part of its tasks that a second host must confirm.
    pub recheck: Fraction,
    /// The hosts that have been outvoted in that, and get no more of its tasks.
    pub barred: BTreeSet<String>,
    /// How often these have changed.
    pub updates: u64,
}

/// A hash of an owner's name.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct OwnerKey(u64);

/// All that a scheduler must know of a job, to give it its fair part of the slots, and a worker to recheck it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stake {
    /// Slots are shared among owners first.
    pub owner: OwnerKey,
    /// As in [`JobSettings::weight`].
    pub weight: Weight,
    /// As in [`JobSettings::recheck`].
    #[serde(default)]
    pub recheck: Fraction,
    /// Whether the host of the worker that is told so is [barred](JobSettings::barred).
    #[serde(default)]
    pub is_barred: bool,
}

impl JobOptions {
    /// Sets nothing.
    pub fn new() -> Self {
        JobOptions::default()
    }

    /// Whose the job is. An update cannot change that.
    pub fn owner(self, name: impl Into<String>) -> Self {
        JobOptions { owner: Some(name.into()), ..self }
    }

    /// Its claim on slots, beside that of other jobs.
    pub fn weight(self, weight: Weight) -> Self {
        JobOptions { weight: Some(weight), ..self }
    }

    /// When it fails unless it is done.
    pub fn deadline(self, deadline: Deadline) -> Self {
        JobOptions { deadline: Some(deadline), ..self }
    }

    /// Says that its tasks are repeatable. This `fraction` of them, drawn at random, counts only once another host
    /// has had the same effects, and so waits while there is no other. Neither an update nor a resume can change that.
    ///
    /// If two runs differ, a third host decides, and the loser is barred from the job. The job fails if any run of that
    /// host has counted unchecked, or if all three differ.
    pub fn recheck(self, fraction: Fraction) -> Self {
        JobOptions { recheck: Some(fraction), ..self }
    }

    /// Fills in the owner that a client's environment names, and the name of its credential.
    #[doc(hidden)]
    pub fn of_client(self, owner: Option<String>, credential: &str) -> Self {
        JobOptions { owner: self.owner.or(owner), default_owner: credential.into(), ..self }
    }

    /// Whose a job is that is submitted with them.
    #[doc(hidden)]
    pub fn owner_of_new_job(&self) -> &str {
        self.owner.as_ref().unwrap_or(&self.default_owner)
    }

    /// Whether they name no other owner than this.
    #[doc(hidden)]
    pub fn fit_owner(&self, owner: &str) -> bool {
        self.owner.as_ref().is_none_or(|named| named == owner)
    }

    /// Whether they ask for nothing that a job with these `settings` lacks and cannot be given.
    #[doc(hidden)]
    pub fn fit(&self, settings: &JobSettings) -> bool {
        self.fit_owner(&settings.owner) && self.recheck.is_none_or(|it| it == settings.recheck)
    }
}

impl JobSettings {
    /// Those of a job that is submitted at `unix_ms`.
    pub fn new(options: &JobOptions, unix_ms: u64) -> Result<JobSettings, Refusal> {
        let (owner, recheck) = (options.default_owner.clone(), options.recheck.unwrap_or_default());
        JobSettings { owner, recheck, ..JobSettings::default() }.with(options, unix_ms)
    }

    /// These, but for what `options` set at `unix_ms`.
    pub fn with(mut self, options: &JobOptions, unix_ms: u64) -> Result<JobSettings, Refusal> {
        if options.recheck.is_some_and(|it| it != self.recheck) {
            return Err(Refusal::OtherRecheck);
        }
        self.owner = options.owner.clone().unwrap_or(self.owner);
        self.weight = options.weight.unwrap_or(self.weight);
        let deadline = match options.deadline {
            None => self.deadline_unix_ms.map(u128::from),
            Some(Deadline::Never) => None,
            Some(Deadline::In(time)) => Some(u128::from(unix_ms) + time.as_millis()),
            Some(Deadline::AtUnixMs(at)) => Some(at.into()),
        };
        self.deadline_unix_ms = deadline.map(|at| at.min(LAST_UNIX_MS.into()) as u64);
        if self.owner.len() > MAX_NAME_BYTES { Err(Refusal::LongOwner) } else { Ok(self) }
    }

    /// Its claim on slots.
    pub fn stake(&self) -> Stake {
        let JobSettings { weight, recheck, .. } = *self;
        Stake { owner: OwnerKey::of(&self.owner), weight, recheck, is_barred: false }
    }

    /// Whether any of its tasks are rechecked.
    pub fn is_rechecked(&self) -> bool {
        self.recheck != Fraction::NONE
    }
}

impl OwnerKey {
    /// That of the empty name is the default.
    pub fn of(name: &str) -> OwnerKey {
        OwnerKey(if name.is_empty() { 0 } else { GoalKey::of(name.as_bytes()).low })
    }
}

impl From<OwnerKey> for u64 {
    fn from(key: OwnerKey) -> u64 {
        key.0
    }
}

impl Weight {
    /// Rounds it to a thousandth.
    pub fn new(weight: f64) -> Result<Weight, BadWeight> {
        let is_in_range = (0.001..=1000.0).contains(&weight);
        is_in_range.then(|| Weight((weight * 1000.0).round() as u32)).ok_or(BadWeight)
    }

    /// From 1 to a million.
    pub fn thousandths(self) -> u32 {
        self.0
    }
}

impl Default for Weight {
    fn default() -> Self {
        Weight(1000)
    }
}

impl TryFrom<f64> for Weight {
    type Error = BadWeight;

    fn try_from(weight: f64) -> Result<Weight, BadWeight> {
        Weight::new(weight)
    }
}

impl From<Weight> for f64 {
    fn from(weight: Weight) -> f64 {
        f64::from(weight.0) / 1000.0
    }
}

impl FromStr for Weight {
    type Err = BadWeight;

    fn from_str(text: &str) -> Result<Weight, BadWeight> {
        Weight::new(text.parse().map_err(|_| BadWeight)?)
    }
}

impl fmt::Display for Weight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

#[test]
fn options_change_only_what_they_name() {
    let heavy = Weight::new(2.5).unwrap();
    let options = JobOptions::new().weight(heavy).deadline(Deadline::In(Duration::MAX));
    let first = JobSettings::new(&options.of_client(None, "alice"), 7).unwrap();
    assert_eq!((&first.owner[..], first.weight), ("alice", heavy));
    assert_eq!(first.deadline_unix_ms, Some(LAST_UNIX_MS));
    let lifted = first.clone().with(&JobOptions::new().deadline(Deadline::Never), 9);
    assert_eq!(lifted, Ok(JobSettings { deadline_unix_ms: None, ..first }));
    assert!(["0", "-1", "nan", "inf", "1001", ""].iter().all(|it| it.parse::<Weight>().is_err()));
}
