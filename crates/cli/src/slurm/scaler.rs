//! Keeps as many allocations as are in demand, and drains each before its time limit.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use allback::status::{ClusterStatus, Need};
use anyhow::{Context, Result};

use super::demand::{Demand, Load};
use super::queue::{Id, Listed, Slurm, TimeLimit};
use super::{Options, allocation};
use crate::local::last_lines;
use crate::output::note;

/// Slurm's controller serves a whole site, and should not be asked more often.
const LIST_EVERY: Duration = Duration::from_secs(10);
/// For the signal to arrive before a drain, and the goodbye after it.
const MARGIN: Duration = Duration::from_secs(10);
/// An allocation that has had no worker for so long, as when it is suspended, may be replaced.
const ABSENCE: Duration = Duration::from_secs(10);
/// The pause after a failure doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];

pub struct Scaler<Q> {
    queue: Q,
    demand: Demand,
    most: usize,
    drain_timeout: Duration,
    allocations: BTreeMap<Id, Allocation>,
    listed_at: Option<Instant>,
    /// Whether Slurm answered then, and to every `sbatch` since. If not, there may be more than are known.
    has_listed: bool,
    /// When a bank was last seen to be away.
    outage_at: Option<Instant>,
    /// The longest that an allocation has run before its first worker joined.
    slowest_start: Duration,
    /// How long the last one had run that was cancelled without a worker, if none has joined since.
    vain_wait: Duration,
    /// After a failure: the last pause in submitting, and when it ends.
    pause: Option<(Duration, Instant)>,
}

/// What matters here of the cluster's status.
struct Look<'a> {
    /// Each one's host, slots and tasks.
    workers: Vec<(&'a str, u64, u64)>,
    /// The tasks that wait at the banks.
    surplus: u64,
    /// See [`Load::vain_runs`].
    vain_runs: u64,
    /// Whether every bank has answered.
    is_whole: bool,
}

#[derive(Default)]
struct Allocation {
    /// Those of its workers, at the last look.
    slots: u64,
    held: u64,
    has_joined: bool,
    is_leaving: bool,
    drain_at: Option<Instant>,
    is_running: bool,
    is_suspended: bool,
    waits_for: Option<String>,
    /// Since when it has had no worker, unless it is still queued.
    empty_since: Option<Instant>,
}

impl Allocation {
    /// Until its first worker has joined, twice the time that a `start` may take is not held against it.
    fn has_been_empty_for(&self, time: Duration, start: Duration, now: Instant) -> bool {
        let grace = if self.has_joined || self.is_suspended { Duration::ZERO } else { 2 * start };
        self.empty_since.is_some_and(|since| now >= since + time + grace)
    }
}

impl<Q: Slurm> Scaler<Q> {
    pub fn new(queue: Q, options: &Options) -> Self {
        let (most, drain_timeout) = (options.max_allocations.into(), options.drain_timeout);
        Scaler {
            queue,
            demand: Demand::new(most, options.idle_timeout),
            most,
            drain_timeout,
            allocations: BTreeMap::new(),
            listed_at: None,
            has_listed: false,
            outage_at: None,
            slowest_start: Duration::ZERO,
            vain_wait: Duration::ZERO,
            pause: None,
        }
    }

    /// Acts on one look at the cluster. After an error, the next call takes up what is left.
    pub fn handle_status(&mut self, status: &ClusterStatus, now: Instant) -> Result<()> {
        let workers = status.banks.iter().flat_map(|bank| &bank.workers);
        let workers = workers.map(|it| (it.host.as_str(), it.slots.into(), it.tasks)).collect();
        let surplus = status.banks.iter().map(|bank| bank.tasks_surplus).sum();
        let vain_runs = status.waits.iter().map(|wait| match wait.need {
            Need::Unhindered { runs, .. } | Need::Success { errors: runs, .. } => u64::from(runs),
            _ => 0,
        });
        let (vain_runs, is_whole) = (vain_runs.sum(), status.unreachable.is_empty());
        self.handle_look(Look { workers, surplus, vain_runs, is_whole }, now)
    }

    fn handle_look(&mut self, look: Look, now: Instant) -> Result<()> {
        let is_quiet = self.has_listed && self.allocations.is_empty() && self.pause.is_none();
        if self.listed_at.is_none_or(|at| now >= at + LIST_EVERY && !is_quiet) {
            self.list(now)?;
        }
        let load = self.measure(&look, now);
        let is_due = |it: &Allocation| it.drain_at.is_some_and(|at| now >= at);
        for id in self.staying().filter(|(_, it)| is_due(it)).map(|(id, _)| id).collect::<Vec<_>>()
        {
            self.release(id, "is near its time limit")?;
        }
        self.outage_at = if look.is_whole { self.outage_at } else { Some(now) };
        let is_absent = |it: &Allocation| it.has_been_empty_for(ABSENCE, self.slowest_start, now);
        let working = || self.staying().filter(|(_, it)| !is_absent(it));
        let have = working().count();
        let mut idle: Vec<_> = working().filter(|(_, it)| it.held == 0).collect();
        // A running allocation is worth more than a place in the queue.
        idle.sort_by_key(|(_, it)| it.has_joined);
        let idle: Vec<_> = idle.into_iter().map(|(id, _)| id).collect();
        let target = self.demand.target(load, have, now);
        let room = self.most.saturating_sub(self.allocations.len());
        // The workers and tasks of a bank that is away only seem to have vanished. So their allocations
        // stay, unless the tasks of the other banks could get no worker at all.
        let is_whole = self.outage_at.is_none_or(|at| now >= at + ABSENCE);
        if is_whole {
            let mut spare = idle.into_iter().take(have.saturating_sub(target));
            spare.try_for_each(|id| self.release(id, "is idle"))?;
        }
        if is_whole || have == 0 && target > 0 && room == 0 {
            self.cancel_empty(now)?;
        }
        if self.has_listed && self.pause.is_none_or(|(_, until)| now >= until) {
            (0..room.min(target.saturating_sub(have))).try_for_each(|_| self.submit(now))?;
        }
        Ok(())
    }

    /// Cancels every allocation, with any that `sbatch` made without saying so.
    pub fn stop(self) -> Result<()> {
        let cancel = || match self.queue.list() {
            Ok(listed) => self.queue.cancel(listed.into_keys()),
            Err(error) => {
                self.queue.cancel(self.allocations.keys().copied())?;
                if self.has_listed { Ok(()) } else { Err(error) }
            }
        };
        let ids: String = self.allocations.keys().map(|id| format!(" {id}")).collect();
        cancel().or_else(|_| cancel()).with_context(|| {
            format!("allocations may still be running: see `squeue --me`, and `scancel{ids}`")
        })
    }

    /// Slurm's list is the truth. So a process that starts takes over what the last one left.
    fn list(&mut self, now: Instant) -> Result<()> {
        (self.listed_at, self.has_listed) = (Some(now), false);
        let listed = self.queue.list()?;
        self.has_listed = true;
        let ended = self.allocations.extract_if(.., |id, _| !listed.contains_key(id));
        let failed: Vec<_> = ended.filter(|(_, it)| !it.has_joined && !it.is_leaving).collect();
        if let Some(&(id, _)) = failed.last() {
            let (pause, log) = (self.back_off(now), self.queue.log(id));
            note(format_args!(
                "Allocation {id} ended before any worker had joined. The next waits {pause:?}. See {}{}",
                log.display(),
                last_lines(&log),
            ));
        }
        for (id, Listed { limit, is_running, is_suspended, waits_for }) in listed {
            // However short the limit, half of it is for work.
            let lead = |whole: Duration| (self.drain_timeout + MARGIN).min(whole / 2);
            let drain_at = |TimeLimit { whole, left }| now + left.saturating_sub(lead(whole));
            let allocation = self.allocations.entry(id).or_default();
            (allocation.drain_at, allocation.is_suspended) = (limit.map(drain_at), is_suspended);
            allocation.is_running = is_running;
            if let Some(reason) = waits_for.filter(|it| allocation.waits_for.as_ref() != Some(it)) {
                note(format_args!("Allocation {id} has not started. Slurm's reason: {reason}"));
                allocation.waits_for = Some(reason);
            }
        }
        Ok(())
    }

    fn measure(&mut self, look: &Look, now: Instant) -> Load {
        self.allocations.values_mut().for_each(|it| (it.slots, it.held) = (0, 0));
        let mut waiting = look.surplus;
        for &(host, slots, tasks) in &look.workers {
            let id = allocation::of_host(host);
            let Some(ours) = id.and_then(|id| self.allocations.get_mut(&id)) else {
                waiting += tasks.saturating_sub(slots);
                continue;
            };
            ours.slots += slots;
            ours.held += tasks;
            if !std::mem::replace(&mut ours.has_joined, true) {
                note(format_args!("Allocation {host} has joined."));
                let start = ours.empty_since.map_or(Duration::ZERO, |since| now - since);
                self.slowest_start = self.slowest_start.max(start);
                (self.pause, self.vain_wait) = (None, Duration::ZERO);
            }
        }
        for it in self.allocations.values_mut() {
            let is_empty = it.slots == 0 && (it.has_joined || it.is_running || it.is_suspended);
            it.empty_since = is_empty.then(|| it.empty_since.unwrap_or(now));
        }
        let elsewhere = Load { waiting, vain_runs: look.vain_runs, ..Load::default() };
        self.staying().fold(elsewhere, |load, (_, it)| Load {
            slots: load.slots + it.slots,
            largest: load.largest.max(it.slots),
            held: load.held + it.held,
            joined: load.joined + usize::from(it.slots > 0),
            ..load
        })
    }

    /// Gives up those that have had no worker for longer than a restart takes, so that they leave room.
    ///
    /// Workers may just be slow to start, so each that is given up before it has joined gives the next longer.
    fn cancel_empty(&mut self, now: Instant) -> Result<()> {
        let start = self.slowest_start.max(self.vain_wait);
        for (&id, it) in &mut self.allocations {
            if it.has_been_empty_for(allocation::SLOWEST_START, start, now) {
                let waited = it.empty_since.take().map_or(Duration::ZERO, |since| now - since);
                if !it.has_joined && !it.is_suspended {
                    self.vain_wait = waited;
                }
                self.queue.cancel([id])?;
                it.is_leaving = true;
                note(format_args!("Allocation {id} is suspended or hangs: letting it go."));
            }
        }
        Ok(())
    }

    fn staying(&self) -> impl Iterator<Item = (Id, &Allocation)> {
        self.allocations.iter().filter(|(_, it)| !it.is_leaving).map(|(&id, it)| (id, it))
    }

    fn submit(&mut self, now: Instant) -> Result<()> {
        let id = self.queue.submit().inspect_err(|_| {
            self.back_off(now);
            self.has_listed = false;
        })?;
        note(format_args!("Tasks are waiting: asked Slurm for allocation {id}."));
        if self.allocations.is_empty() {
            self.listed_at = Some(now);
        }
        self.allocations.insert(id, Allocation::default());
        Ok(())
    }

    fn release(&mut self, id: Id, why: &str) -> Result<()> {
        let allocation = self.allocations.get_mut(&id).expect("it was just listed");
        match allocation.has_joined && !allocation.is_suspended {
            true => self.queue.drain(id)?,
            false => self.queue.cancel([id])?,
        }
        allocation.is_leaving = true;
        note(format_args!("Allocation {id} {why}: letting it go."));
        Ok(())
    }

    /// Workers that cannot start would otherwise use up the user's share of the site, one job at a time.
    fn back_off(&mut self, now: Instant) -> Duration {
        let pause = self.pause.map_or(PAUSES[0], |(last, _)| (2 * last).min(PAUSES[1]));
        self.pause = Some((pause, now + pause));
        pause
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    /// It starts every allocation at once.
    #[derive(Default)]
    struct Model {
        /// Each with the second in which it began.
        running: RefCell<BTreeMap<Id, u64>>,
        submitted: Cell<Id>,
        second: Cell<u64>,
        fails_once: Cell<bool>,
        /// It then takes jobs, but its answers to `sbatch` and `squeue` are lost.
        is_swamped: Cell<bool>,
        /// The first so many allocations hinder every run.
        sick: Cell<Id>,
        vain_runs: Cell<u64>,
    }

    impl Slurm for &Model {
        fn submit(&self) -> Result<Id> {
            self.submitted.update(|id| id + 1);
            self.running.borrow_mut().insert(self.submitted.get(), self.second.get());
            anyhow::ensure!(!self.is_swamped.get(), "socket timed out");
            Ok(self.submitted.get())
        }

        fn list(&self) -> Result<BTreeMap<Id, Listed>> {
            anyhow::ensure!(!self.fails_once.take() && !self.is_swamped.get(), "socket timed out");
            let listed = || Listed { is_running: true, ..Listed::default() };
            Ok(self.running.borrow().keys().map(|&id| (id, listed())).collect())
        }

        fn drain(&self, id: Id) -> Result<()> {
            self.cancel([id])
        }

        fn cancel(&self, ids: impl IntoIterator<Item = Id>) -> Result<()> {
            ids.into_iter().for_each(|id| _ = self.running.borrow_mut().remove(&id));
            Ok(())
        }

        fn log(&self, _: Id) -> std::path::PathBuf {
            Default::default()
        }
    }

    struct Story<'a>(Scaler<&'a Model>, Instant);

    impl<'a> Story<'a> {
        fn new(slurm: &'a Model, max_allocations: u16) -> Self {
            let (idle_timeout, drain_timeout) = (Duration::from_secs(10), Duration::ZERO);
            let options = Options {
                sbatch: None,
                max_allocations,
                idle_timeout,
                drain_timeout,
                cores_per_worker: None,
            };
            Story(Scaler::new(slurm, &options), Instant::now())
        }

        /// Gives the allocations whose workers are in sight at the end, which `is_seen` says by id and age.
        fn run(
            &mut self,
            seconds: u64,
            tasks: u64,
            is_whole: bool,
            is_seen: fn(Id, u64) -> bool,
        ) -> Vec<Id> {
            let (slurm, mut seen) = (self.0.queue, Vec::new());
            for _ in 0..seconds {
                let second = slurm.second.get() + 1;
                slurm.second.set(second);
                let running = slurm.running.borrow().clone().into_iter();
                seen = running
                    .filter(|&(id, began)| is_seen(id, second - began))
                    .map(|it| it.0)
                    .collect();
                let hosts: Vec<_> = seen.iter().map(|id| format!("node#{id}")).collect();
                let held = |n| if n == 0 { tasks } else { 0 };
                let workers = hosts.iter().zip(0..).map(|(it, n)| (&**it, 1, held(n))).collect();
                if !seen.is_empty() && seen.iter().all(|&id| id <= slurm.sick.get()) {
                    slurm.vain_runs.update(|it| it + 1);
                }
                let surplus = if seen.is_empty() { tasks } else { 0 };
                let look = Look { workers, surplus, vain_runs: slurm.vain_runs.get(), is_whole };
                _ = self.0.handle_look(look, self.1 + Duration::from_secs(second));
            }
            seen
        }
    }

    #[test]
    fn a_task_that_its_machine_hinders_gets_another_but_not_without_end() {
        for (sick, asked) in [(0, 1), (1, 2), (2, 3), (100, 3)] {
            let slurm = Model { sick: sick.into(), ..Model::default() };
            Story::new(&slurm, 10).run(40, 1, true, |_, age| age > 3);
            assert_eq!(slurm.submitted.get(), asked);
        }
    }

    #[test]
    fn tasks_get_a_worker_while_another_bank_is_away() {
        let slurm = Model::default();
        let mut story = Story::new(&slurm, 2);
        assert_eq!(story.run(5, 1, false, |_, _| true), [1]);
        assert_eq!(story.run(500, 1, false, |id, _| id > 1), [2]);
        assert_eq!(slurm.running.borrow().len(), 2, "the first may be at work for that bank");
        assert_eq!(story.run(150, 1, false, |id, _| id > 2), [3]);
    }

    #[test]
    fn an_allocation_whose_worker_never_joins_is_replaced_and_cancelled() {
        for (most, seconds) in [(2, 25), (1, 150)] {
            let slurm = Model::default();
            let mut story = Story::new(&slurm, most);
            assert_eq!(story.run(seconds, 1, true, |id, _| id > 1), [2]);
            story.run(120, 1, true, |id, _| id > 1);
            assert_eq!(slurm.running.borrow().len(), 1);
        }
    }

    #[test]
    fn workers_that_are_slow_to_start_get_their_time() {
        let slurm = Model::default();
        let mut story = Story::new(&slurm, 4);
        assert!(!story.run(600, 1, true, |_, age| age > 300).is_empty());
        story.run(1000, 0, true, |_, age| age > 300);
        let next = slurm.submitted.get() + 1;
        assert_eq!(story.run(400, 1, true, |_, age| age > 300), [next]);
        assert_eq!(slurm.submitted.get(), next);
    }

    #[test]
    fn the_most_allocations_hold_while_slurms_answers_are_lost() {
        let slurm = Model::default();
        let mut story = Story::new(&slurm, 1);
        story.run(5, 0, true, |_, _| false);
        slurm.is_swamped.set(true);
        story.run(1000, 1, true, |_, _| false);
        assert_eq!(slurm.submitted.get(), 1);
        assert!(story.0.stop().unwrap_err().to_string().contains("may still be running"));
    }

    #[test]
    fn a_stop_cancels_those_that_it_knows_though_it_gets_no_list() {
        let slurm = Model::default();
        let mut story = Story::new(&slurm, 1);
        assert_eq!(story.run(5, 1, true, |_, _| true), [1]);
        slurm.is_swamped.set(true);
        story.0.stop().unwrap();
        assert!(slurm.running.borrow().is_empty());
    }

    #[test]
    fn what_was_left_is_given_back_though_the_first_list_fails() {
        let slurm = Model { fails_once: true.into(), ..Model::default() };
        (&slurm).submit().unwrap();
        assert!(Story::new(&slurm, 1).run(30, 0, true, |_, _| true).is_empty());
    }
}
