//! Where the slots' time goes. `journal/slot-time.md` has the reasons.
//!
//! Each worker samples its slots, and tells its leader the average as a [`Glance`]. Each leader adds up its workers'
//! latest, and tells the jobs' homes. A home adds up the banks' latest, and keeps a [`SlotTime`] for each job.
//! None of it is replicated, and nothing depends on it.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{JobId, TableId};

/// So many of the tables that a job waits for are passed on.
const TABLES_NAMED: usize = 4;

/// What the cluster's slots do, as one job sees it. The parts add up to all slots.
///
/// A run that waits may leave its slot to another. A wait counts only for a slot that no other run uses meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotUse {
    /// They run its tasks' own code, which may sleep or wait for other things than allback.
    pub computing: f64,
    /// They could compute, but their machines have no core free.
    pub waiting_for_cores: f64,
    /// Its tasks wait to read a table.
    pub waiting_for_tables: f64,
    /// Its tasks put a table, or wait for a save or an escrow.
    pub saving: f64,
    /// Its tasks wait for a bank to take a flush, a checkpoint, or many children or results.
    pub waiting_for_banks: f64,
    /// Other jobs have them.
    pub other_jobs: f64,
    /// No job has them.
    pub idle: f64,
}

/// Where the slots' time goes while a job runs. It is sampled, and lags by about three seconds.
///
/// Its home's leader keeps it in memory, so a new leader starts from zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotTime {
    /// How many slots did each thing, on average over the last ten seconds. After a verdict these are zero.
    pub now: SlotUse,
    /// For how many slot-seconds they have done it, since the job was first seen in a slot.
    pub seconds: SlotUse,
    /// How long a time those cover.
    pub measured_seconds: f64,
    /// How many of its tasks could start if they had a slot.
    pub ready_tasks: u64,
    /// The table that its tasks have waited for most in those ten seconds, to read it or for its save.
    #[serde(with = "as_text")]
    pub table: Option<TableId>,
    /// How many slots have waited for that table, on average.
    pub table_slots: f64,
    /// The other job that has had the most slots.
    #[serde(with = "as_text")]
    pub other_job: Option<JobId>,
}

/// What some slots do, at one moment or on average.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Glance {
    /// How many they are.
    pub slots: f64,
    /// How many of them any job has, even one that is not listed.
    pub taken: f64,
    /// The jobs that have or want some.
    pub jobs: BTreeMap<JobId, JobGlance>,
}

/// One job's part of a [`Glance`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobGlance {
    /// What its own slots do.
    pub slots: SlotUse,
    /// How many of its tasks lack a slot.
    pub ready_tasks: f64,
    /// How many of its slots wait for each table.
    pub tables: BTreeMap<TableId, f64>,
}

/// What a run waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// The bytes or references of a table.
    Table(TableId),
    /// A put or an escrow, or the save of this table.
    Save(Option<TableId>),
    /// A bank.
    Bank,
}

impl SlotUse {
    /// Each part, with its name in JSON.
    pub fn parts(&self) -> [(&'static str, f64); 7] {
        [
            ("computing", self.computing),
            ("waiting_for_cores", self.waiting_for_cores),
            ("waiting_for_tables", self.waiting_for_tables),
            ("saving", self.saving),
            ("waiting_for_banks", self.waiting_for_banks),
            ("other_jobs", self.other_jobs),
            ("idle", self.idle),
        ]
    }

    /// The sum of those parts that are the job's own.
    pub fn own(&self) -> f64 {
        let waiting = self.waiting_for_cores + self.waiting_for_tables + self.waiting_for_banks;
        self.computing + self.saving + waiting
    }

    /// The sum of all parts.
    pub fn all(&self) -> f64 {
        self.own() + self.other_jobs + self.idle
    }

    /// Adds `other`, times `weight`.
    pub fn add(&mut self, other: &SlotUse, weight: f64) {
        for (part, (_, more)) in self.parts_mut().into_iter().zip(other.parts()) {
            *part += more * weight;
        }
    }

    /// The same to three decimals.
    pub fn rounded(mut self) -> SlotUse {
        self.parts_mut().into_iter().for_each(|part| *part = round(*part));
        self
    }

    fn parts_mut(&mut self) -> [&mut f64; 7] {
        [
            &mut self.computing,
            &mut self.waiting_for_cores,
            &mut self.waiting_for_tables,
            &mut self.saving,
            &mut self.waiting_for_banks,
            &mut self.other_jobs,
            &mut self.idle,
        ]
    }
}

/// To three decimals.
pub fn round(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}

impl Glance {
    /// Gives so many `slots` to a job's run, which computes unless it waits for some `cause`.
    pub fn count(&mut self, job: JobId, cause: Option<Cause>, slots: f64) {
        let JobGlance { slots: used, tables, .. } = self.jobs.entry(job).or_default();
        *match cause {
            None => &mut used.computing,
            Some(Cause::Table(_)) => &mut used.waiting_for_tables,
            Some(Cause::Save(_)) => &mut used.saving,
            Some(Cause::Bank) => &mut used.waiting_for_banks,
        } += slots;
        if let Some(Cause::Table(table) | Cause::Save(Some(table))) = cause {
            *tables.entry(table).or_default() += slots;
        }
        self.taken += slots;
    }

    /// Adds `other`, times `weight`.
    pub fn add(&mut self, other: &Glance, weight: f64) {
        self.slots += other.slots * weight;
        self.taken += other.taken * weight;
        for (job, part) in &other.jobs {
            self.jobs.entry(*job).or_default().add(part, weight);
        }
    }

    /// Keeps only the tables that each job waits for most.
    pub fn trim(&mut self) {
        for job in self.jobs.values_mut().filter(|job| job.tables.len() > TABLES_NAMED) {
            job.tables = job.most_awaited().into_iter().take(TABLES_NAMED).collect();
        }
    }

    /// The two jobs that have the most slots. For any job, one of them is the largest other one.
    pub fn largest_jobs(&self) -> Vec<JobId> {
        let sizes = self.jobs.iter().map(|(job, part)| (*job, part.slots.own()));
        let mut sizes = Vec::from_iter(sizes.filter(|(_, slots)| *slots > 0.0));
        sizes.sort_by(|one, other| other.1.total_cmp(&one.1));
        sizes.into_iter().take(2).map(|(job, _)| job).collect()
    }
}

impl JobGlance {
    /// Adds `other`, times `weight`.
    pub fn add(&mut self, other: &JobGlance, weight: f64) {
        self.slots.add(&other.slots, weight);
        self.ready_tasks += other.ready_tasks * weight;
        for (table, slots) in &other.tables {
            *self.tables.entry(*table).or_default() += slots * weight;
        }
    }

    /// Its tables, beginning with the one that it waits for most.
    pub fn most_awaited(&self) -> Vec<(TableId, f64)> {
        let mut tables = Vec::from_iter(self.tables.iter().map(|(table, slots)| (*table, *slots)));
        tables.sort_by(|one, other| other.1.total_cmp(&one.1));
        tables
    }
}

/// As in `2.0 computing, 7.0 waiting for tables, 3.0 idle`.
impl fmt::Display for SlotUse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_shown = |&(name, part): &(_, f64)| part >= 0.05 || name == "computing";
        let words = |(name, part): (&str, f64)| match name {
            "other_jobs" => format!("{part:.1} in other jobs"),
            _ => format!("{part:.1} {}", name.replace('_', " ")),
        };
        f.write_str(
            &Vec::from_iter(self.parts().into_iter().filter(is_shown).map(words)).join(", "),
        )
    }
}

/// In JSON an id is written as the commands take it.
mod as_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::AccountId;

    pub fn serialize<S: Serializer>(id: &Option<AccountId>, to: S) -> Result<S::Ok, S::Error> {
        id.map(|id| id.to_string()).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<AccountId>, D::Error> {
        Ok(Option::<String>::deserialize(from)?.and_then(|text| AccountId::parse(&text)))
    }
}
