//! Says in one sentence what limits a job, from [where the slots' time goes](crate::slot_time).

use serde::{Deserialize, Serialize};

use crate::JobId;
use crate::count::Count;
use crate::slot_time::{SlotTime, SlotUse};
use crate::status::{JobStatus, Tally};
use crate::wait::{Need, Wait};

/// A wait that takes this part of a job's own slots is what limits it.
const LARGE_PART: f64 = 1.0 / 3.0;
/// With less than this part of all slots idle, the cluster is full.
const LITTLE_IDLE: f64 = 0.2;
/// Banks tell of ready tasks at once, and workers of their slots seconds later. So until a job has been measured for
/// this long, slots that it has filled may seem to refuse its tasks.
const SETTLING_SECONDS: f64 = 5.0;
const TOO_EARLY: &str = "It takes a few more seconds to tell what limits this job.";

/// What limits a running job most.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bottleneck {
    /// A name for scripts to match on.
    pub kind: BottleneckKind,
    /// The same for people, with the figures.
    pub sentence: String,
}

/// The sorts of [`Bottleneck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BottleneckKind {
    /// The job, or its home's leader, is too new to have been measured.
    Unknown,
    /// Something [waits for an operator](Wait), as for a pool without workers.
    Operator,
    /// Its tasks are ready, and other jobs have most slots.
    OtherJobs,
    /// Its tasks wait to read tables.
    Tables,
    /// Its tasks wait for tables to be saved.
    Saving,
    /// Its tasks wait for a bank.
    Banks,
    /// Its workers have more slots than cores.
    Cores,
    /// It keeps the slots busy, so more workers would help.
    Slots,
    /// Its tasks are ready, and the idle slots do not take them.
    Placement,
    /// It has only one task at a time.
    Serial,
    /// It has several tasks at a time, but fewer than there are slots.
    Narrow,
    /// Mostly it has no task that could run.
    Gaps,
}

impl Bottleneck {
    /// That of a `job` without a verdict. `name_of` is asked for another job's name, if the sentence needs it.
    pub fn of(
        job: &JobStatus,
        waits: &[Wait],
        name_of: impl FnOnce(JobId) -> Option<String>,
    ) -> Bottleneck {
        let now = job.slots.as_ref().map(|time| time.now).unwrap_or_default();
        let is_stopped = now.computing + now.waiting_for_cores < 0.5;
        let is_in_the_way = |wait: &&Wait| match wait.need {
            Need::Backup(_) => false,
            Need::Worker(_) | Need::LargerWorker { .. } if now.own() < now.all() / 2.0 => true,
            _ => is_stopped && (wait.account.is_some() || now.other_jobs <= now.idle),
        };
        let mut waits = waits.iter().filter(|wait| wait.may_hold_up(job.id));
        let (kind, sentence) = match (waits.find(is_in_the_way), &job.slots) {
            (Some(wait), _) => {
                (BottleneckKind::Operator, format!("It waits for an operator: {}.", wait.what()))
            }
            (None, Some(time)) => {
                let kind = judge(time, &job.tally);
                (kind, describe(kind, time, &job.tally, name_of))
            }
            (None, None) => (BottleneckKind::Unknown, TOO_EARLY.into()),
        };
        Bottleneck { kind, sentence }
    }
}

/// The rules, in the order in which they are tried.
fn judge(time: &SlotTime, tally: &Tally) -> BottleneckKind {
    use BottleneckKind::*;
    let SlotUse { computing, other_jobs, idle, .. } = time.now;
    let (own, all, ready) = (time.now.own(), time.now.all(), time.ready_tasks as f64);
    let is_full = idle <= LITTLE_IDLE * all;
    if is_full && ready > 0.0 && other_jobs >= LARGE_PART * all {
        OtherJobs
    } else if own - computing >= (LARGE_PART * own).max(0.25) {
        largest_wait(&time.now).0
    } else if is_full && (ready > 0.0 || own >= other_jobs) {
        Slots
    } else if ready >= (idle / 2.0).min(own).max(1.0) {
        let is_young = time.measured_seconds > 0.0 && time.measured_seconds < SETTLING_SECONDS;
        if is_young { Unknown } else { Placement }
    } else if own < 0.5 {
        Gaps
    } else if (own - 1.0).abs() <= 0.05 || own < 1.5 && is_chain(tally) {
        Serial
    } else {
        Narrow
    }
}

fn largest_wait(now: &SlotUse) -> (BottleneckKind, f64) {
    let others = [
        (BottleneckKind::Saving, now.saving),
        (BottleneckKind::Banks, now.waiting_for_banks),
        (BottleneckKind::Cores, now.waiting_for_cores),
    ];
    let tables = (BottleneckKind::Tables, now.waiting_for_tables);
    others.into_iter().fold(tables, |most, next| if next.1 > most.1 { next } else { most })
}

/// Whether nearly every task is the child of the one before.
fn is_chain(tally: &Tally) -> bool {
    tally.max_depth >= 10 && u64::from(tally.max_depth) >= tally.finished - tally.finished / 5
}

fn describe(
    kind: BottleneckKind,
    time: &SlotTime,
    tally: &Tally,
    name_of: impl FnOnce(JobId) -> Option<String>,
) -> String {
    use BottleneckKind::*;
    let (now, slots) = (&time.now, Count(time.now.all().round() as u64, "slot"));
    let own = format!("{:.1} of {slots}", now.own());
    let ready = format!("{} could start", Count(time.ready_tasks, "more task"));
    let spend =
        format!("its tasks spend {:.0}% of their time", 100.0 * largest_wait(now).1 / now.own());
    let table =
        time.table.map_or(String::new(), |table| format!(", most of all for table {table}"));
    let limit = match kind {
        Operator => unreachable!("no figures decide that"),
        Unknown => return TOO_EARLY.into(),
        OtherJobs => {
            let name = time.other_job.map(|id| name_of(id).unwrap_or_else(|| id.to_string()));
            let name = name.map_or(String::new(), |name| format!(", and `{name}` has the most"));
            format!("other jobs: {ready}, but they have {:.1} of {slots}{name}", now.other_jobs)
        }
        Tables => format!("reading tables: {spend} waiting for bytes{table}"),
        Saving => format!("saving tables: {spend} on puts and waiting for disks{table}"),
        Banks => format!("its banks: {spend} waiting for them to take what they have made"),
        Cores => format!("too few cores: {spend} waiting for one"),
        Slots => format!("the number of slots: it has {own}, and {ready}"),
        Placement => format!(
            "where its tasks can run: {ready} and {:.1} of {slots} are idle, so they may need \
             another pool, more memory or one certain worker",
            now.idle
        ),
        Gaps => format!(
            "the time between its tasks: they fill only {own}, and the next waits for a scope, \
             a commit or a retry"
        ),
        Serial if is_chain(tally) => format!(
            "having one task at a time for {slots}: each spawns the next, in a chain of {} so far",
            tally.finished
        ),
        Serial => format!("having one task at a time for {slots}"),
        Narrow => {
            let waiting = now.own() - now.computing;
            let waiting = (waiting >= 0.1 * now.own()).then(|| format!(" ({now})"));
            format!(
                "having too few tasks at a time: they fill {own}{}",
                waiting.unwrap_or_default()
            )
        }
    };
    format!("It is limited by {limit}.")
}

#[test]
fn each_rule_holds_on_a_small_cluster_and_on_a_large_one() {
    use BottleneckKind::*;
    let none = SlotUse::default();
    let tree = Tally { finished: 9000, max_depth: 30, ..Tally::default() };
    let judged = |now, ready_tasks, tally| {
        let time = SlotTime { now, ready_tasks, ..SlotTime::default() };
        let kind = judge(&time, tally);
        assert!(!describe(kind, &time, tally, |_| None).contains("NaN"));
        kind
    };
    for (kind, now, ready) in [
        (Slots, SlotUse { computing: 11.0, saving: 1.0, ..none }, 500),
        (Slots, SlotUse { computing: 10.0, other_jobs: 2.0, ..none }, 500),
        (OtherJobs, SlotUse { computing: 1.0, saving: 1.0, other_jobs: 10.0, ..none }, 500),
        (OtherJobs, SlotUse { other_jobs: 12.0, ..none }, 1),
        (Narrow, SlotUse { computing: 2.0, other_jobs: 10.0, ..none }, 0),
        (Narrow, SlotUse { computing: 1.6, idle: 10.4, ..none }, 0),
        (Tables, SlotUse { computing: 2.0, waiting_for_tables: 5.0, idle: 5.0, ..none }, 14),
        (Saving, SlotUse { computing: 6.0, waiting_for_tables: 2.0, saving: 4.0, ..none }, 500),
        (Banks, SlotUse { computing: 1.0, waiting_for_banks: 11.0, ..none }, 500),
        (Cores, SlotUse { computing: 3.0, waiting_for_cores: 9.0, ..none }, 500),
        (Placement, SlotUse { computing: 3.0, idle: 9.0, ..none }, 500),
    ] {
        for scale in [1, 3000] {
            let mut scaled = none;
            scaled.add(&now, scale as f64);
            assert_eq!(judged(scaled, ready * scale, &tree), kind, "{scaled}");
        }
    }
    let now = SlotUse { computing: 1.4, idle: 2.6, ..none };
    for (measured_seconds, kind) in [(2.0, Unknown), (9.0, Placement)] {
        let time = SlotTime { now, ready_tasks: 300, measured_seconds, ..SlotTime::default() };
        assert_eq!(judge(&time, &tree), kind);
    }
    let chain = Tally { finished: 400, max_depth: 399, ..Tally::default() };
    for idle in [11.0, 36_000.0] {
        assert_eq!(judged(SlotUse { computing: 0.7, idle, ..none }, 0, &chain), Serial);
        assert_eq!(judged(SlotUse { computing: 1.0, idle, ..none }, 0, &tree), Serial);
        assert_eq!(judged(SlotUse { computing: 0.1, idle, ..none }, 0, &tree), Gaps);
    }
}
