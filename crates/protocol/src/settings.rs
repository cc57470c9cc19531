//! Whose a job is, how many slots it may have, and until when.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::JobId;
use crate::commit::Refusal;
use crate::goal::GoalKey;
use crate::limits::MAX_NAME_BYTES;

/// The end of the year 9999. A later deadline could not be shown as a date.
const LAST_UNIX_MS: u64 = 253_402_300_799_000;

/// What is to be set as a job is submitted, updated or resumed. What is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobOptions {
    owner: Option<String>,
    weight: Option<Weight>,
    max_slots: Option<MaxSlots>,
    deadline: Option<Deadline>,
    /// The owner of a new job, if none is named.
    default_owner: String,
    /// Whether they come from a client that is confined to its own jobs.
    is_confined: bool,
    /// For how long a new job's client may be away, if the job is to end with it.
    patience_ms: Option<u64>,
}

/// Not a bare `Option`, since a stored state cannot tell `Some(None)` from `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum MaxSlots {
    Unlimited,
    Of(u32),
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
    /// Its weight among its owner's jobs.
    pub weight: Weight,
    /// The weight that it gives its owner. That is the same, but a confined client cannot raise it above 1.
    pub owner_weight: Weight,
    /// The most slots that it may have in the whole cluster. With none it is paused.
    pub max_slots: Option<u32>,
    /// When it fails unless it is done, by the clock of its home's leader.
    pub deadline_unix_ms: Option<u64>,
    /// How often these have changed.
    pub updates: u64,
}

/// A hash of an owner's name.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct OwnerKey(u64);

/// All that a scheduler must know of a job, to give it its fair part of the slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stake {
    /// Slots are shared among owners first.
    pub owner: OwnerKey,
    /// As in [`JobSettings::weight`].
    pub weight: Weight,
    /// An owner weighs as much as the most that any of its waiting jobs has here.
    pub owner_weight: Weight,
}

/// What a bank tells a worker of a job's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Briefing {
    /// Its claim on the worker's slots.
    pub stake: Stake,
    /// If it has a most of slots.
    pub cap: Option<Cap>,
}

/// A job is **capped**: it takes a slot only where it has a **permit**, and those come with deliveries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cap {
    /// As in [`JobSettings::updates`]. When that changes, no more tasks start on earlier permits.
    pub updates: u64,
    /// Whether none of its tasks waits at the bank, which then cannot tell that it could use more slots.
    pub is_dry: bool,
}

/// A worker's word on how many permits of a job it still has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitsHeld {
    /// Which job.
    pub job: JobId,
    /// As in the last [`Cap`] that it has heard of.
    pub updates: u64,
    /// How many deliveries it has had. This says nothing of the permits that come with later ones.
    pub deliveries: u64,
    /// How many.
    pub permits: u32,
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

    /// The most slots that it may have in the whole cluster. 0 pauses it, and `None` lifts the limit.
    pub fn max_slots(self, slots: impl Into<Option<u32>>) -> Self {
        let max_slots = Some(slots.into().map_or(MaxSlots::Unlimited, MaxSlots::Of));
        JobOptions { max_slots, ..self }
    }

    /// When it fails unless it is done.
    pub fn deadline(self, deadline: Deadline) -> Self {
        JobOptions { deadline: Some(deadline), ..self }
    }

    /// Fills in the owner that a client's environment names, and the name of its credential.
    #[doc(hidden)]
    pub fn of_client(self, owner: Option<String>, credential: &str) -> Self {
        JobOptions { owner: self.owner.or(owner), default_owner: credential.into(), ..self }
    }

    /// Has a new job fail once its client has not [attended](crate::message::Query::Attend) it for so long.
    #[doc(hidden)]
    pub fn ending_with_client(self, patience: Duration) -> Self {
        let patience_ms = Some(patience.as_millis().try_into().unwrap_or(u64::MAX));
        JobOptions { patience_ms, ..self }
    }

    /// That time, if there is one.
    #[doc(hidden)]
    pub fn patience_ms(&self) -> Option<u64> {
        self.patience_ms
    }

    /// Makes them those of a client that may act only for `owner`.
    #[doc(hidden)]
    pub fn confine(&mut self, owner: &str) -> Result<(), Refusal> {
        self.fit_owner(owner).then_some(()).ok_or(Refusal::OtherOwner)?;
        (self.owner, self.is_confined) = (Some(owner.into()), true);
        Ok(())
    }

    /// Whether they name no other owner than this.
    #[doc(hidden)]
    pub fn fit_owner(&self, owner: &str) -> bool {
        self.owner.as_ref().is_none_or(|named| named == owner)
    }
}

impl JobSettings {
    /// Those of a job that is submitted at `unix_ms`.
    pub fn new(options: &JobOptions, unix_ms: u64) -> Result<JobSettings, Refusal> {
        let owner = options.default_owner.clone();
        JobSettings { owner, ..JobSettings::default() }.with(options, unix_ms)
    }

    /// These, but for what `options` set at `unix_ms`.
    pub fn with(mut self, options: &JobOptions, unix_ms: u64) -> Result<JobSettings, Refusal> {
        self.owner = options.owner.clone().unwrap_or(self.owner);
        if let Some(weight) = options.weight {
            let most = if options.is_confined { Weight::default() } else { weight };
            (self.weight, self.owner_weight) = (weight, weight.min(most));
        }
        self.max_slots = match options.max_slots {
            None => self.max_slots,
            Some(MaxSlots::Unlimited) => None,
            Some(MaxSlots::Of(slots)) => Some(slots),
        };
        let deadline = match options.deadline {
            None => self.deadline_unix_ms.map(u128::from),
            Some(Deadline::Never) => None,
            Some(Deadline::In(time)) => Some(u128::from(unix_ms) + time.as_millis()),
            Some(Deadline::AtUnixMs(at)) => Some(at.into()),
        };
        self.deadline_unix_ms = deadline.map(|at| at.min(LAST_UNIX_MS.into()) as u64);
        if self.owner.len() > MAX_NAME_BYTES { Err(Refusal::LongOwner) } else { Ok(self) }
    }

    /// Whether the job may have no slot.
    pub fn is_paused(&self) -> bool {
        self.max_slots == Some(0)
    }

    /// Its claim on slots.
    pub fn stake(&self) -> Stake {
        let JobSettings { weight, owner_weight, .. } = *self;
        Stake { owner: OwnerKey::of(&self.owner), weight, owner_weight }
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
fn options_change_only_what_they_name_and_a_confined_client_cannot_make_its_owner_heavier() {
    let heavy = Weight::new(2.5).unwrap();
    let mut options = JobOptions::new().weight(heavy).deadline(Deadline::In(Duration::MAX));
    options.confine("alice").unwrap();
    let first = JobSettings::new(&options.clone().max_slots(3), 7).unwrap();
    assert_eq!((first.weight, first.owner_weight), (heavy, Weight::default()));
    assert_eq!((&first.owner[..], first.deadline_unix_ms), ("alice", Some(LAST_UNIX_MS)));
    let lifted = first.clone().with(&JobOptions::new().max_slots(None), 9);
    assert_eq!(lifted, Ok(JobSettings { max_slots: None, ..first }));
    assert_eq!(options.confine("bob"), Err(Refusal::OtherOwner));
    assert!(["0", "-1", "nan", "inf", "1001", ""].iter().all(|it| it.parse::<Weight>().is_err()));
}
