//! When a worker starts its [large](allback_protocol::size) tasks, and when the small ones must make room.
//!
//! Large tasks stand in one line, and the first starts as soon as it fits. Small tasks would take each slot as
//! it comes free, so they are kept out meanwhile. But the run in its way may last for hours, or wait for one of
//! them. So they are kept out only for as long again as the first has waited. They then use the slots that it
//! could not have anyway, until enough of the runs that were in its way have ended. Each such round doubles the
//! wait, so a large task starts within a few times the longest run.

use std::collections::VecDeque;

use allback_protocol::link::Time;
use allback_protocol::size::{Needs, Size};

use crate::tuning::FIRST_RESERVATION;

/// The large tasks on one worker. Tasks and their runs are named by numbers that the worker chooses.
pub struct Room {
    size: Size,
    line: VecDeque<(usize, Needs)>,
    /// The large runs, each with when it began.
    running: Vec<(usize, Needs, Time)>,
    /// How many slots those take, besides one each.
    extra_slots: u32,
    door: Door,
    /// Since when small tasks have been making room for the first in line.
    first_since: Option<Time>,
    /// Until then small tasks make no room, because large ones have just had most of the slots.
    owed_until: Time,
}

/// Whether small tasks may start.
enum Door {
    Open,
    /// Until this time, which is set at the next timeout.
    Shut(Option<Time>),
    /// Open for as long as these runs alone keep the first in line from starting.
    Ajar(Elders),
}

/// The runs that had slots at some moment.
pub struct Elders {
    /// Each with the MiB that it claimed.
    pub runs: Vec<(usize, u32)>,
    /// How many all runs may claim together.
    pub budget_mib: u32,
}

/// What else is on the worker.
#[derive(Clone, Copy)]
pub struct Occupancy {
    /// How many runs there are, large and small.
    pub runs: u32,
    /// How many of them have a slot, or are owed one.
    pub in_slots: u32,
    /// Whether a small task waits that could start.
    pub has_small: bool,
    /// Whether they leave the memory that the first in line needs.
    pub has_memory: bool,
}

impl Room {
    /// For a worker of this size.
    pub fn new(size: Size) -> Room {
        let (line, running, extra_slots, first_since, owed_until) = Default::default();
        Room { size, line, running, extra_slots, door: Door::Open, first_since, owed_until }
    }

    /// Puts a large task at the end of the line.
    pub fn add(&mut self, task: usize, needs: Needs) {
        self.line.push_back((task, needs));
    }

    /// Takes those that are `chosen` out of the line.
    pub fn release(&mut self, chosen: impl Fn(usize) -> bool) -> Vec<usize> {
        if self.line.front().is_some_and(|&(first, _)| chosen(first)) {
            (self.door, self.first_since) = (Door::Open, None);
        }
        let released = self.line.iter().map(|&(task, _)| task).filter(|&it| chosen(it)).collect();
        self.line.retain(|&(task, _)| !chosen(task));
        released
    }

    /// Whether no large task waits or runs.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.line.is_empty() && self.running.is_empty()
    }

    /// Whether small tasks may start in the slots that are free.
    #[inline]
    pub fn admits_small(&self) -> bool {
        !matches!(self.door, Door::Shut(_)) && self.alone().is_none()
    }

    /// How many large tasks have a claim on the free slots. While small ones may have those, the bank must send some.
    pub fn waiting_for_slots(&self) -> usize {
        if self.admits_small() { 0 } else { self.line.len() }
    }

    /// The large tasks that wait.
    pub fn line(&self) -> impl Iterator<Item = (usize, Needs)> {
        self.line.iter().copied()
    }

    /// How many slots the large runs take, besides one each.
    #[inline]
    pub fn extra_slots(&self) -> u32 {
        self.extra_slots
    }

    /// What a run was started with.
    #[inline]
    pub fn needs(&self, run: usize) -> Needs {
        self.running.iter().find(|it| it.0 == run).map_or_else(Needs::default, |it| it.1)
    }

    /// The run that has the worker to itself by right, if any.
    #[inline]
    pub fn alone(&self) -> Option<usize> {
        self.running.first().filter(|it| it.1.is_alone_on(self.size)).map(|it| it.0)
    }

    /// Whether a task has the worker to itself, or is the next to.
    pub fn is_wanted_whole(&self) -> bool {
        self.alone().is_some() || self.line.front().is_some_and(|it| it.1.is_alone_on(self.size))
    }

    /// Whether the first in line can start now.
    #[inline]
    pub fn can_start(&self, others: impl FnOnce(Needs) -> Occupancy, now: Time) -> bool {
        let Some(&(_, needs)) = self.line.front() else { return false };
        let Occupancy { runs, in_slots, has_small, has_memory } = others(needs);
        let fits = in_slots + self.extra_slots + needs.least.slots() <= self.size.slots();
        has_memory
            && (runs == 0 || fits && !self.is_wanted_whole())
            && !(has_small && now < self.owed_until)
    }

    /// Starts the first in line.
    pub fn start(&mut self, now: Time) -> Option<usize> {
        let (task, needs) = self.line.pop_front()?;
        self.running.push((task, needs, now));
        self.extra_slots += u32::from(needs.least.extra_slots);
        (self.door, self.first_since) = (Door::Open, None);
        self.shut_if_due(now);
        Some(task)
    }

    /// Some run is over, large or small. `finished_at` is given if it came to its end.
    #[inline]
    pub fn stop(&mut self, run: usize, finished_at: Option<Time>) {
        if !self.is_empty() {
            self.make_way(run, finished_at);
        }
    }

    fn make_way(&mut self, run: usize, finished_at: Option<Time>) {
        if let Some(position) = self.running.iter().position(|it| it.0 == run) {
            // Without this, an endless supply of long wide tasks would let in one round of small ones between two.
            let had_most = 2 * (self.extra_slots + 1) > self.size.slots() && self.extra_slots > 0;
            let (_, needs, since) = self.running.remove(position);
            self.extra_slots -= u32::from(needs.least.extra_slots);
            if let Some(now) = finished_at.filter(|_| had_most) {
                self.owed_until = self.owed_until.max(now + now.saturating_sub(since));
                self.door = Door::Open;
            }
        }
        if let Door::Ajar(elders) = &mut self.door {
            elders.runs.retain(|it| it.0 != run);
        }
        if matches!(&self.door, Door::Ajar(elders) if !self.are_in_the_way(elders)) {
            self.door = Door::Shut(None);
        }
    }

    /// Lets small tasks in or keeps them out, as has fallen due. `in_slots` lists the runs that have a slot.
    pub fn handle_timeout(&mut self, in_slots: impl FnOnce() -> Elders, now: Time) {
        self.shut_if_due(now);
        if matches!(self.door, Door::Shut(Some(until)) if now >= until) {
            let elders = in_slots();
            self.door =
                if self.are_in_the_way(&elders) { Door::Ajar(elders) } else { Door::Shut(None) };
        }
        if let Door::Shut(until @ None) = &mut self.door {
            let waited = now.saturating_sub(*self.first_since.get_or_insert(now));
            *until = Some(now + waited.max(FIRST_RESERVATION));
        }
    }

    /// When [`Room::handle_timeout`] should next be called.
    #[inline]
    pub fn poll_timeout(&self) -> Time {
        match self.door {
            Door::Open if !self.line.is_empty() => self.owed_until,
            Door::Shut(until) => until.unwrap_or(Time::ZERO),
            Door::Open | Door::Ajar(_) => Time::MAX,
        }
    }

    fn shut_if_due(&mut self, now: Time) {
        if matches!(self.door, Door::Open) && now >= self.poll_timeout() {
            self.door = Door::Shut(None);
        }
    }

    /// Whether the first in line could not start even if these were the only runs.
    fn are_in_the_way(&self, Elders { runs, budget_mib }: &Elders) -> bool {
        let Some(&(_, first)) = self.line.front() else { return false };
        let slots: u32 = runs.iter().map(|it| self.needs(it.0).least.slots()).sum();
        let mib = runs.iter().map(|it| it.1).fold(first.reserved_mib, u32::saturating_add);
        !runs.is_empty()
            && (slots + first.part_of(self.size).0 > self.size.slots() || mib > *budget_mib)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOTS: u32 = 4;

    /// Gives a worker endless supplies of small tasks and, for `wide_s` each, of tasks that take all its slots.
    /// Says when each of the wide ones started, and each of the small ones.
    fn starts(small_s: impl Fn(usize) -> u64, wide_s: u64, seconds: u64) -> (Vec<u64>, Vec<u64>) {
        let size = Size { extra_slots: SLOTS as u16 - 1, memory_mib: u32::MAX };
        let wide = Needs { least: Size { memory_mib: 0, ..size }, ..Needs::default() };
        let (mut room, mut runs) = (Room::new(size), Vec::<(usize, u64)>::new());
        let (mut wides, mut smalls) = (Vec::new(), Vec::new());
        for second in 0..seconds {
            let now = Time::from_secs(second);
            runs.extract_if(.., |it| it.1 <= second).for_each(|it| room.stop(it.0, Some(now)));
            if room.is_empty() && second > 0 {
                room.add(usize::MAX, wide);
            }
            let elders =
                || Elders { runs: runs.iter().map(|it| (it.0, 0)).collect(), budget_mib: 0 };
            room.handle_timeout(elders, now);
            let count = runs.len() as u32;
            let others =
                Occupancy { runs: count, in_slots: count, has_small: true, has_memory: true };
            if room.can_start(|_| others, now) {
                runs.push((room.start(now).unwrap(), second + wide_s));
                wides.push(second);
            }
            while room.admits_small() && runs.len() as u32 + room.extra_slots() < SLOTS {
                runs.push((smalls.len(), second + small_s(smalls.len())));
                smalls.push(second);
            }
            assert!(runs.len() as u32 + room.extra_slots() <= SLOTS);
        }
        (wides, smalls)
    }

    #[test]
    fn a_wide_task_starts_within_a_few_times_the_longest_run() {
        for longest in [1, 7, 60, 3600] {
            let (wides, _) = starts(|n| longest - (n as u64 * 977) % longest, 1, 5 * longest);
            assert!(!wides.is_empty(), "among runs of up to {longest} s");
        }
    }

    #[test]
    fn small_tasks_go_on_while_a_wide_one_waits_for_a_long_run() {
        let (wides, smalls) = starts(|n| if n == 0 { 1000 } else { 1 }, 1, 1002);
        assert!(wides[0] <= 1001 && smalls.len() >= 3 * 997, "{wides:?} {}", smalls.len());
    }

    #[test]
    fn wide_and_small_tasks_share_the_time_evenly() {
        let (wides, smalls) = starts(|_| 1, 50, 1000);
        assert_eq!((wides.len(), smalls.len()), (10, 500 * SLOTS as usize));
    }
}
