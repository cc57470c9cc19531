//! Keeps a worker's runs within its memory.
//!
//! Nobody says how much a task will take. The [`Ledger`] lets one start if there is room for what its type has
//! lately taken, by its `lessons`. That is a bet, and `pressure` says what to do when it is lost. Those two guess, and
//! a wrong guess costs only time. Whether a task is to blame is for `finding` alone to say.

mod finding;
mod lessons;
mod pressure;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::size::Needs;

pub use self::finding::{Cause, Finding};
pub use self::lessons::{Lessons, Work};
pub use self::pressure::{Machine, Orders, Reading, Taker, Usage};

/// An idle worker waits this long for others on its machine to leave room, and then tries anyway: they may
/// never. Each try that fails doubles the wait.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);
const LONGEST_PATIENCE: Duration = Duration::from_secs(300);

/// Names one run for good, though the worker uses the number of its place again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunId {
    /// The worker's number for it.
    pub at: usize,
    serial: u64,
}

/// What one worker's runs have taken, and have been promised. All sizes are in bytes.
#[derive(Default)]
pub struct Ledger {
    /// Without one it keeps no books.
    limit: Option<u64>,
    runs: BTreeMap<usize, Entry>,
    /// How many runs have begun in this process. Whatever else may have left memory in it counts as one.
    started: u64,
    lessons: Lessons,
    /// What is neither taken nor promised: of the worker's own limit, and on its machine if that was read.
    room: i64,
    machine_room: Option<i64>,
    /// The types that have been refused, and for which there is still no room.
    refused: Vec<Work>,
    /// What the last reading said, and how much more runs take between two if they are not held.
    used: u64,
    spurt: u64,
    has_panicked: bool,
    /// Since when every reading has been over the limit.
    over_since: Option<Time>,
    last_busy: Time,
    patience: Duration,
}

struct Entry {
    serial: u64,
    work: Work,
    needs: Needs,
    began: Time,
    promised: u64,
    /// How much more it had at the last reading than when it began, and the most that this has been.
    taken: u64,
    peak: u64,
    /// When it was last seen to grow.
    grown_at: Option<Time>,
    /// If it is held: when it is stopped instead.
    held_until: Option<Time>,
}

impl Ledger {
    /// For a worker whose tasks may use so much together.
    pub fn new(limit_mib: Option<u32>) -> Ledger {
        let limit = limit_mib.map(|mib| u64::from(mib) << 20);
        let room = limit.map_or(i64::MAX, budget);
        Ledger { limit, room, patience: FIRST_PATIENCE, ..Ledger::default() }
    }

    /// An earlier identity or an early put may have left memory in this process.
    pub fn note_used_process(&mut self) {
        self.started += 1;
    }

    /// What it has learnt so far.
    pub fn lessons(&mut self) -> &mut Lessons {
        &mut self.lessons
    }

    /// Whether a small task may start. If not, its job [is refused](Ledger::refuses) until it may.
    #[inline]
    pub fn admit(&mut self, work: Work) -> bool {
        let fits = self.has_room_for(self.lessons.of(work).high);
        self.refused.extend((!fits).then_some(work));
        fits
    }

    /// Whether there is no room for the next task of this job.
    #[inline]
    pub fn refuses(&self, job: JobId) -> bool {
        self.refused.iter().any(|it| it.0 == job)
    }

    /// Whether that is so of any job.
    #[inline]
    pub fn refuses_any(&self) -> bool {
        !self.refused.is_empty()
    }

    /// What a large task needs here, where its type may be known to take more than its bank says.
    pub fn complete(&self, work: Work, needs: Needs) -> Needs {
        Needs { reserved_mib: needs.reserved_mib.max(mib(self.lessons.of(work).high)), ..needs }
    }

    /// Whether a run may start that will take so much.
    #[inline]
    pub fn has_room_for(&self, bytes: u64) -> bool {
        let bytes = bytes.min(self.limit.unwrap_or(0)) as i64;
        let fits = self.runs.is_empty() || bytes <= self.room;
        // What comes free belongs to the runs that are held. Otherwise large ones would pile up, until none can move.
        let is_spare =
            || self.held().next().is_none() && self.machine_room.is_none_or(|it| bytes <= it);
        // If a task that has come for a new process waited, others would start first and spoil that.
        let is_on_trial = || self.started == 0 && Some(bytes as u64) == self.limit;
        fits && (bytes == 0 || is_spare() || is_on_trial())
    }

    /// How many MiB a run has, or is promised.
    pub fn claim_mib(&self, at: usize) -> u32 {
        self.runs.get(&at).map_or(0, |run| mib(run.claim()))
    }

    /// How many MiB all the runs may claim together.
    pub fn budget_mib(&self) -> u32 {
        let claimed: u64 = self.runs.values().map(Entry::claim).sum();
        mib(claimed.saturating_add_signed(self.room.min(self.machine_room.unwrap_or(i64::MAX))))
    }

    /// A run begins.
    #[inline]
    pub fn start(&mut self, at: usize, work: Work, needs: Needs, now: Time) {
        let Some(limit) = self.limit else { return };
        let promised = self.lessons.of(work).median.max(reserved(needs)).min(limit);
        self.started += 1;
        let (serial, (taken, peak, grown_at, held_until)) = (self.started, Default::default());
        let run =
            Entry { serial, work, needs, began: now, promised, taken, peak, grown_at, held_until };
        self.runs.insert(at, run);
        self.add_room(-(promised as i64));
    }

    /// A run is over. One that was cut short says little of its type.
    #[inline]
    pub fn stop(&mut self, at: usize, has_finished: bool) {
        let (Some(run), Some(limit)) = (self.runs.remove(&at), self.limit) else { return };
        self.add_room(run.claim() as i64);
        if has_finished {
            self.lessons.record(run.work, run.peak, notable(limit));
            self.patience = FIRST_PATIENCE.max(self.patience / 2);
        }
        if self.refuses_any() {
            self.reconsider();
        }
    }

    /// The run in this place.
    pub fn id(&self, at: usize) -> Option<RunId> {
        self.runs.get(&at).map(|run| RunId { at, serial: run.serial })
    }

    /// The runs that are held.
    pub fn held(&self) -> impl Iterator<Item = usize> {
        self.runs.iter().filter(|(_, run)| run.held_until.is_some()).map(|(&at, _)| at)
    }

    /// Every run, and when it began.
    pub fn runs(&self) -> impl Iterator<Item = (RunId, Time)> {
        self.runs.iter().map(|(&at, run)| (RunId { at, serial: run.serial }, run.began))
    }

    fn add_room(&mut self, bytes: i64) {
        self.room += bytes;
        self.machine_room = self.machine_room.map(|room| room + bytes);
    }

    fn reconsider(&mut self) {
        std::mem::take(&mut self.refused).into_iter().for_each(|work| _ = self.admit(work));
    }
}

impl Entry {
    fn claim(&self) -> u64 {
        self.promised.max(self.taken)
    }

    /// Whether it has grown in the last tenth of its time.
    fn is_rising(&self, now: Time) -> bool {
        self.grown_at
            .is_some_and(|at| 10 * now.saturating_sub(at) <= now.saturating_sub(self.began))
    }
}

/// How much of the limit is given out. The rest is for what runs take between two readings.
fn budget(limit: u64) -> i64 {
    (limit - limit / 16) as i64
}

/// A run that takes less is not worth learning from, or stopping.
fn notable(limit: u64) -> u64 {
    (limit / 256).min(64 << 20)
}

fn reserved(needs: Needs) -> u64 {
    u64::from(needs.reserved_mib) << 20
}

fn mib(bytes: u64) -> u32 {
    bytes.div_ceil(1 << 20).try_into().unwrap_or(u32::MAX)
}
