//! Keeps as many allocations as are in demand, and drains each before its time limit.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use allback::status::ClusterStatus;
use anyhow::Result;

use super::demand::{Demand, Load};
use super::queue::{Id, Listed, Queue, TimeLimit};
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

pub struct Scaler {
    queue: Queue,
    demand: Demand,
    most: usize,
    drain_timeout: Duration,
    allocations: BTreeMap<Id, Allocation>,
    listed_at: Option<Instant>,
    /// After a failure: the last pause in submitting, and when it ends.
    pause: Option<(Duration, Instant)>,
}

#[derive(Default)]
struct Allocation {
    /// Those of its workers, at the last look.
    slots: u64,
    held: u64,
    has_joined: bool,
    is_leaving: bool,
    drain_at: Option<Instant>,
    is_suspended: bool,
    /// Since when it has had no worker, if it is suspended or has had one before.
    empty_since: Option<Instant>,
}

impl Allocation {
    fn has_been_empty_for(&self, time: Duration, now: Instant) -> bool {
        self.empty_since.is_some_and(|since| now >= since + time)
    }
}

impl Scaler {
    pub fn new(queue: Queue, options: &Options) -> Scaler {
        let (most, drain_timeout) = (options.max_allocations.into(), options.drain_timeout);
        let (demand, allocations) = (Demand::new(most, options.idle_timeout), BTreeMap::new());
        Scaler { queue, demand, most, drain_timeout, allocations, listed_at: None, pause: None }
    }

    /// Acts on one look at the cluster. After an error, the next call takes up what is left.
    pub fn handle_status(&mut self, status: &ClusterStatus, now: Instant) -> Result<()> {
        let is_quiet = self.allocations.is_empty() && self.pause.is_none();
        if self.listed_at.is_none_or(|at| now >= at + LIST_EVERY && !is_quiet) {
            self.list(now)?;
        }
        let load = self.measure(status);
        let is_due = |it: &Allocation| it.drain_at.is_some_and(|at| now >= at);
        for id in self.staying().filter(|(_, it)| is_due(it)).map(|(id, _)| id).collect::<Vec<_>>()
        {
            self.release(id, "is near its time limit")?;
        }
        // The workers and tasks of a bank that is away would seem to have vanished.
        if !status.unreachable.is_empty() {
            self.allocations.values_mut().for_each(|it| it.empty_since = None);
            return Ok(());
        }
        self.cancel_empty(now)?;
        let working = || self.staying().filter(|(_, it)| !it.has_been_empty_for(ABSENCE, now));
        let have = working().count();
        let mut idle: Vec<_> = working().filter(|(_, it)| it.held == 0).collect();
        // A running allocation is worth more than a place in the queue.
        idle.sort_by_key(|(_, it)| it.has_joined);
        let idle: Vec<_> = idle.into_iter().map(|(id, _)| id).collect();
        let target = self.demand.target(load, have, now);
        let mut spare = idle.into_iter().take(have.saturating_sub(target));
        spare.try_for_each(|id| self.release(id, "is idle"))?;
        let room = self.most.saturating_sub(self.allocations.len());
        if self.pause.is_none_or(|(_, until)| now >= until) {
            (0..room.min(target.saturating_sub(have))).try_for_each(|_| self.submit(now))?;
        }
        Ok(())
    }

    /// Cancels every allocation, with any that `sbatch` made without saying so.
    pub fn stop(self) -> Result<()> {
        self.queue.cancel(self.queue.list()?.into_keys())
    }

    /// Slurm's list is the truth. So a process that starts takes over what the last one left.
    fn list(&mut self, now: Instant) -> Result<()> {
        self.listed_at = Some(now);
        let listed = self.queue.list()?;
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
        for (id, Listed { limit, is_suspended }) in listed {
            // However short the limit, half of it is for work.
            let lead = |whole: Duration| (self.drain_timeout + MARGIN).min(whole / 2);
            let drain_at = |TimeLimit { whole, left }| now + left.saturating_sub(lead(whole));
            let allocation = self.allocations.entry(id).or_default();
            (allocation.drain_at, allocation.is_suspended) = (limit.map(drain_at), is_suspended);
        }
        Ok(())
    }

    fn measure(&mut self, status: &ClusterStatus) -> Load {
        self.allocations.values_mut().for_each(|it| (it.slots, it.held) = (0, 0));
        let mut waiting = status.banks.iter().map(|bank| bank.tasks_surplus).sum();
        for worker in status.banks.iter().flat_map(|bank| &bank.workers) {
            let id = allocation::of_host(&worker.host);
            let Some(ours) = id.and_then(|id| self.allocations.get_mut(&id)) else {
                waiting += worker.tasks.saturating_sub(worker.slots.into());
                continue;
            };
            ours.slots += u64::from(worker.slots);
            ours.held += worker.tasks;
            if !std::mem::replace(&mut ours.has_joined, true) {
                note(format_args!("Allocation {} has joined.", worker.host));
                self.pause = None;
            }
        }
        self.staying().fold(Load { waiting, ..Load::default() }, |load, (_, it)| Load {
            slots: load.slots + it.slots,
            largest: load.largest.max(it.slots),
            held: load.held + it.held,
            waiting,
        })
    }

    /// Gives up those that have had no worker for longer than a restart takes, so that they leave room.
    fn cancel_empty(&mut self, now: Instant) -> Result<()> {
        for (&id, it) in &mut self.allocations {
            let is_empty = it.slots == 0 && (it.has_joined || it.is_suspended);
            it.empty_since = is_empty.then(|| it.empty_since.unwrap_or(now));
            if it.has_been_empty_for(allocation::SLOWEST_START, now) {
                it.empty_since = None;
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
        let id = self.queue.submit().inspect_err(|_| _ = self.back_off(now))?;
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
