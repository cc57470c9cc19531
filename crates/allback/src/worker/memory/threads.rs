//! Tells which runs have the memory of the worker's own process.
//!
//! The allocator is the user's, and the kernel counts memory only for a whole process. But it counts page faults for
//! each thread, and a process grows only by those. So each rise is divided by the faults. That is a guess, and a wrong
//! one costs only time: a task is given up on only when it has run alone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use allback_sched::memory::RunId;
use procfs::process::Process;

use crate::process::memory::whole;
use crate::run_state::gauges::Seat;

/// A run frees its memory just before it ends. Only what is missing for longer is taken off those that go on.
const FREEING: Duration = Duration::from_millis(250);

pub(super) struct Threads {
    process: Process,
    /// What the process had before any task ran.
    baseline: u64,
    /// A smaller change is not worth reading every thread's faults for.
    grain: u64,
    /// What it had when they were last read, and its faults and each thread's until then.
    divided: u64,
    faults: (u64, BTreeMap<i32, u64>),
    shares: BTreeMap<RunId, Share>,
    missing_since: Option<Instant>,
}

/// What one run has.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub bytes: u64,
    /// How much of that is only its even part of what threads without a run have taken.
    pub guessed: u64,
    pub has_just_grown: bool,
    grown_at: Option<Instant>,
}

/// What the process has, without the tables in it. The cache has a budget of its own.
pub(super) fn own_memory(process: &Process) -> Option<u64> {
    Some(whole(process)?.saturating_sub(allback_store::private_bytes()))
}

impl Threads {
    pub fn new(process: Process, baseline: u64, grain: u64) -> Threads {
        let divided = own_memory(&process).unwrap_or(0).saturating_sub(baseline);
        let (faults, shares, missing_since) = Default::default();
        Threads { process, baseline, grain, divided, faults, shares, missing_since }
    }

    /// Says how much the process has beyond its baseline, and brings the shares up to date.
    pub fn measure(&mut self, seats: &BTreeMap<RunId, Seat>) -> u64 {
        let own =
            own_memory(&self.process).map_or(self.divided, |it| it.saturating_sub(self.baseline));
        let ended = self.shares.extract_if(.., |run, _| !seats.contains_key(run));
        let freed: u64 = ended.map(|(_, share)| share.bytes).sum();
        self.shares.values_mut().for_each(|share| share.has_just_grown = false);
        if freed.max(own.abs_diff(self.divided)) >= self.grain {
            self.divide(own, freed, seats);
        }
        self.write_off_missing(own);
        own
    }

    pub fn share(&self, run: RunId) -> Share {
        self.shares.get(&run).copied().unwrap_or_default()
    }

    fn divide(&mut self, own: u64, freed: u64, seats: &BTreeMap<RunId, Seat>) {
        let (of_all, of_threads) = self.new_faults(seats);
        let seats = || seats.iter().filter(|(_, seat)| seat.process.is_none());
        // The allocator may have kept what the runs that ended have freed, and then no fault shows that it was used again.
        let seen = own.saturating_sub(self.divided).max(of_all);
        let rise = (own + freed).saturating_sub(self.divided).min(seen);
        self.divided = own;

        let faults = |seat: &Seat| {
            *seat.brake.as_ref().and_then(|it| of_threads.get(&it.thread)).unwrap_or(&0)
        };
        let of_runs: u64 = seats().map(|(_, seat)| faults(seat)).sum();
        // With huge pages, a fault brings far more than it seems to.
        let known = scale(rise, of_runs, of_all).max(of_runs).min(rise);
        let guessed = (rise - known) / seats().count().max(1) as u64;
        for (&run, seat) in seats() {
            let (share, more) =
                (self.shares.entry(run).or_default(), scale(known, faults(seat), of_runs));
            (share.bytes, share.guessed) = (share.bytes + more + guessed, share.guessed + guessed);
            share.has_just_grown = more >= self.grain / 16;
            share.grown_at = share.has_just_grown.then(Instant::now).or(share.grown_at);
        }
    }

    /// How many bytes the process and the thread of each run have faulted in since this was last called.
    fn new_faults(&mut self, seats: &BTreeMap<RunId, Seat>) -> (u64, BTreeMap<i32, u64>) {
        let threads = seats
            .values()
            .filter_map(|it| self.process.task_from_tid(it.brake.as_ref()?.thread).ok());
        let since = |before: &mut u64, now: u64| {
            now.saturating_sub(std::mem::replace(before, now)) * procfs::page_size()
        };
        let threads = threads.filter_map(|it| Some((it.tid, it.stat().ok()?.minflt)));
        let threads = threads
            .map(|(id, now)| (id, since(self.faults.1.entry(id).or_default(), now)))
            .collect();
        // Threads come and go with the load.
        if self.faults.1.len() > 2 * seats.len() + 64 {
            self.faults.1.retain(|&id, _| self.process.task_from_tid(id).is_ok());
        }
        (self.process.stat().map_or(0, |it| since(&mut self.faults.0, it.minflt)), threads)
    }

    /// A run that takes and frees by turns would seem ever larger. So those that have grown last lose first.
    fn write_off_missing(&mut self, own: u64) {
        let mut missing = self.shares.values().map(|it| it.bytes).sum::<u64>().saturating_sub(own);
        self.missing_since = (missing > 0).then(|| self.missing_since.unwrap_or_else(Instant::now));
        if self.missing_since.take_if(|it| it.elapsed() >= FREEING).is_some() {
            let mut shares = Vec::from_iter(self.shares.values_mut());
            shares.sort_by_key(|it| std::cmp::Reverse(it.grown_at));
            for share in shares {
                let less = missing.min(share.bytes);
                (share.bytes, missing) = (share.bytes - less, missing - less);
                share.guessed = share.guessed.min(share.bytes);
            }
        }
    }
}

/// The `part` of `whole` in `bytes`.
fn scale(bytes: u64, part: u64, whole: u64) -> u64 {
    (u128::from(bytes) * u128::from(part) / u128::from(whole.max(1))) as u64
}
