//! What a worker does as its memory runs out.
//!
//! To stop a run loses its work, and to stop a thread takes a restart, which loses every other run too. So a run
//! that grows is first **held** where it stands, in the hope that another ends. The largest is held last, so that
//! one of them gets to its end. If nothing can move, or that takes too long, the largest is stopped.

use std::time::Duration;

use allback_protocol::link::Time;

use super::{Cause, Entry, LONGEST_PATIENCE, Ledger, RunId, budget, notable, reserved};

/// The largest run is held for so long before it is stopped, since it may be growing without end.
const LARGEST_PATIENCE: Duration = Duration::from_secs(2);
/// Another is held for as long as the runs have lasted that a restart would lose, but within these bounds.
/// It may hold a lock that they wait for.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(600));

/// A worker may be over its limit for so long, in which a thread that was stopped can return and free what it has.
const MOMENT: Duration = Duration::from_millis(250);

const FEW_RUNS: usize = 4;

/// What a worker's tasks have at one moment. All sizes are in bytes.
#[derive(Default)]
pub struct Reading {
    /// All that counts against the limit, with what earlier runs have left behind.
    pub used: u64,
    /// The most that one process has which waits for its next task.
    pub largest_idle: u64,
    /// Its machine or control group, whichever has least left.
    pub machine: Option<Machine>,
    /// The runs that have anything.
    pub runs: Vec<Usage>,
    /// Whether any thread of the process has ever panicked. The symbols for a backtrace can take hundreds of MB.
    pub has_panicked: bool,
}

/// Memory that a worker shares with other processes.
#[derive(Clone, Copy)]
pub struct Machine {
    /// How much there is.
    pub all: u64,
    /// How much more could be taken.
    pub left: u64,
}

/// What one run has.
#[derive(Clone, Copy)]
pub struct Usage {
    /// Which run.
    pub run: RunId,
    /// What ending it would free.
    pub bytes: u64,
    /// The part of that which its process did not have when it began.
    pub taken: u64,
    /// Whether it has taken more since the last reading, or is held.
    pub is_growing: bool,
    /// Where most of it is.
    pub taker: Taker,
}

/// What takes most of a run's memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Taker {
    /// Its processes, which can be held and killed.
    Processes,
    /// Its thread, which can be held.
    Thread,
    /// Threads that are not known, and so can only be ended by a restart.
    Unknown,
}

/// What to do about a [`Reading`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Orders {
    /// Hand this run's task back.
    pub stop: Option<RunId>,
    /// Hold these runs, and no others.
    pub hold: Vec<RunId>,
    /// Kill the processes of the runs that are abandoned, and have the allocator give back what is free.
    pub is_short: bool,
    /// Kill the largest process that is idle.
    pub kill_idle: bool,
    /// Hand all tasks back, and begin a new process.
    pub restart: bool,
    /// How much more may be taken before anything else must be done.
    pub leeway: u64,
}

impl Ledger {
    /// Learns from a reading, and says what to do about it.
    pub fn read(
        &mut self,
        reading: &Reading,
        is_abandoned: impl Fn(usize) -> bool,
        now: Time,
    ) -> Orders {
        let Some(limit) = self.limit else { return Orders::default() };
        let mut runs = reading.runs.clone();
        runs.retain(|it| self.id(it.run.at) == Some(it.run));
        self.enter(reading, &runs, limit, now);

        let (dead, live): (Vec<Usage>, Vec<Usage>) =
            runs.iter().partition(|it| is_abandoned(it.run.at));
        let counting = self.runs.keys().filter(|&&at| !is_abandoned(at)).count();
        // A run that keeps to its reservation was stopped before. To choose it again could go on for ever.
        let excess = |it: &Usage| it.bytes.saturating_sub(reserved(self.runs[&it.run.at].needs));
        let largest = live.iter().copied().max_by_key(|it| (excess(it), it.bytes));
        let size = largest.map_or(0, |it| excess(&it).max(it.bytes / 8)).max(reading.largest_idle);
        let size = dead.iter().map(|it| it.bytes).fold(size, u64::max);
        let Scale { free, step } = Scale::of(reading, limit, size);

        let mut orders = Orders { is_short: free < 2 * step, ..Orders::default() };
        let (most, first) =
            live.iter().map(|it| (it.bytes, Some(it.run))).max().unwrap_or_default();
        let is_first_rising = first.is_some_and(|it| self.runs[&it.at].is_rising(now));
        let lost: Duration = self.runs.values().map(|it| now.saturating_sub(it.began)).sum();
        // Holds come a moment late. But nothing can help a run that is alone, and it may yet fit.
        let last_margin = if self.runs.len() == 1 { 0 } else { 3 * step / 2 };
        let mut overdue = None;
        for usage in &runs {
            let run = self.runs.get_mut(&usage.run.at).expect("the others were dropped");
            let (least_free, patience) = match is_abandoned(usage.run.at) {
                // It gets a little more, in which it may notice that it is cancelled.
                true => (0, Duration::MAX),
                false if first == Some(usage.run) => (last_margin, LARGEST_PATIENCE),
                false => {
                    // It leaves room for the largest to reach what such runs have. A small one leaves less, and so passes.
                    let to_come =
                        self.lessons.of(run.work).most.saturating_sub(most).min(usage.bytes);
                    let (to_come, least) = if is_first_rising { (to_come, 6) } else { (0, 4) };
                    let room = (to_come.max(self.spurt) as i64).clamp(least * step, 8 * step);
                    (room, lost.clamp(PATIENCE.0, PATIENCE.1))
                }
            };
            let is_held = usage.is_growing && free < least_free;
            let until = now.saturating_add(patience).min(run.held_until.unwrap_or(Time::MAX));
            run.held_until = is_held.then_some(until);
            orders.hold.extend(is_held.then_some(usage.run));
            if is_held && now >= until && !is_abandoned(usage.run.at) {
                overdue = Some(usage.run);
            }
        }

        let is_held = |it: &&Usage| orders.hold.contains(&it.run);
        let is_jammed = live.iter().filter(is_held).count() == counting;
        // Runs that have ended since the reading are among these.
        let of_all = |runs: &[Usage]| runs.iter().map(|it| it.bytes as i64).sum::<i64>();
        let leaving = of_all(&reading.runs) - of_all(&live);
        let least_free = match largest.map(|it| it.taker) {
            _ if is_jammed || counting == 1 => last_margin,
            Some(Taker::Unknown) | None => 2 * step,
            // A hold frees nothing, so one that came too late would leave the worker over its limit.
            Some(Taker::Processes | Taker::Thread) => 0,
        };
        let is_due = free + leaving < least_free;
        let is_wanted = orders.is_short || !orders.hold.is_empty() || self.refuses_any();
        orders.kill_idle = is_wanted && reading.largest_idle as i64 >= 4 * step
            || is_due && reading.largest_idle > 0;
        // A lone run may seem to have nothing, as when one of its threads has started the process that grows.
        let lone = self.runs().map(|(run, _)| run).find(|it| counting == 1 && !is_abandoned(it.at));
        let victim = largest.filter(|it| it.bytes > 0).map(|it| it.run).or(lone);
        orders.stop = victim.filter(|_| is_due && !orders.kill_idle).or(overdue);
        let cause = orders.stop.and_then(|it| self.finding(it.at)).map(|it| it.cause);

        let of_runs = reading.runs.iter().map(|it| it.bytes);
        let leftover = reading.used.saturating_sub(of_runs.clone().sum());
        let is_stuck = |it: &Usage| match it.taker {
            Taker::Processes => false,
            Taker::Thread => is_jammed && (counting > 0 || is_held(&it)),
            Taker::Unknown => free < 0,
        };
        let is_bloated = is_due && leftover > of_runs.max().unwrap_or(0).max(limit / 4);
        let dying = runs.iter().filter(|it| it.taker == Taker::Processes);
        let dying = dying.filter(|it| is_abandoned(it.run.at) || orders.stop == Some(it.run));
        let can_kill = orders.kill_idle || dying.count() > 0;
        let stays_over = self.over_since.is_some_and(|since| now >= since + MOMENT);
        let is_beyond_help =
            stays_over || free < -4 * step || is_bloated || dead.iter().any(is_stuck);
        orders.restart = is_beyond_help && !can_kill || cause == Some(Cause::Leftovers);
        orders.leeway = (free - 2 * step).max(0) as u64;

        if let Some(run) = orders.stop.map(|it| &self.runs[&it.at]) {
            // It would have taken more. While little else is known, to creep up on that would cost a restart for each step.
            let is_costly = largest.is_some_and(|it| it.taker != Taker::Processes);
            let is_early = self.lessons.of(run.work).runs < FEW_RUNS;
            let more = if is_costly && is_early { run.peak / 2 } else { 0 };
            self.lessons.record(run.work, run.peak + more, notable(limit));
        }
        if cause == Some(Cause::Neighbours) {
            self.patience = LONGEST_PATIENCE.min(2 * self.patience);
        }
        self.reconsider();
        orders
    }

    fn enter(&mut self, reading: &Reading, runs: &[Usage], limit: u64, now: Time) {
        let growth = reading.used.saturating_sub(std::mem::replace(&mut self.used, reading.used));
        self.has_panicked = reading.has_panicked;
        self.over_since = (reading.used > limit).then(|| self.over_since.unwrap_or(now));
        let has_held = self.runs.values().any(|run| run.held_until.is_some());
        self.spurt = growth.max(if has_held { self.spurt } else { 0 });
        self.runs.values_mut().for_each(|run| run.taken = 0);
        for usage in runs {
            self.runs.entry(usage.run.at).and_modify(|run| {
                (run.taken, run.peak) = (usage.taken, run.peak.max(usage.taken));
                run.grown_at = usage.is_growing.then_some(now).or(run.grown_at);
            });
        }
        let to_come = self.runs.values().map(|run| (run.claim() - run.taken) as i64).sum::<i64>();
        // One that still grows may well double. A run that started in that room would only be held.
        let beyond_claim = |run: &Entry| {
            (2 * run.taken).min(self.lessons.of(run.work).most).saturating_sub(run.claim()) as i64
        };
        let feared: i64 = self.runs.values().filter(|it| it.is_rising(now)).map(beyond_claim).sum();
        self.room = budget(limit) - reading.used as i64 - to_come - feared;
        if !self.runs.is_empty() {
            self.last_busy = now;
        }
        let left = reading.machine.map(|it| (it.left + reading.used).saturating_sub(it.all / 8));
        self.lessons.roomiest = self.lessons.roomiest.max(left);
        let machine = reading.machine.filter(|_| now < self.last_busy + self.patience);
        self.machine_room = machine.map(|it| it.left as i64 - it.all as i64 / 16 - to_come);
    }

    /// Whether it must be given readings though nothing runs, since a task may be waiting for room on the machine.
    pub fn awaits_readings(&self) -> bool {
        self.machine_room.is_some()
    }
}

/// How near a worker is to the nearer of its own limit and its machine's.
struct Scale {
    free: i64,
    /// Each measure is taken a few of these before nothing is free.
    step: i64,
}

impl Scale {
    /// `size` is that of the run which it would stop.
    fn of(reading: &Reading, limit: u64, size: u64) -> Scale {
        let own = Scale { free: limit as i64 - reading.used as i64, step: limit as i64 / 32 };
        let shared =
            reading.machine.filter(|_| size >= notable(limit)).map(|Machine { all, left }| {
                // The workers of a machine do not confer. But this rises with the size, so the largest run of all goes first.
                let step = (size.min(all / 16) + size / 16) as i64 / 8;
                Scale { free: left as i64 - 6 * step, step }
            });
        shared.filter(|it| it.free - 2 * it.step < (own.free - 2 * own.step)).unwrap_or(own)
    }
}
