//! Hands out [large](allback_protocol::size) tasks.
//!
//! A worker gets only as many as can run together, so none waits behind another while there is room elsewhere.
//! The worker itself has its small tasks make room.

use std::cmp::Reverse;

use allback_protocol::message::Lane;
use allback_protocol::size::{Class, Needs};
use allback_protocol::task::Place;
use allback_protocol::{JobId, WorkerId};
use allback_sched::standing::Standings;

use super::channel::Item;
use super::identities::{Identities, Identity};
use super::task::Task;
use super::{Bank, large_turns};
use crate::command::Vacancy;

/// Long enough for a worker to give back a task. Later, that bank may be full or down.
const VACANCY_MS: u64 = 500;

/// How soon a worker could start a large task. The later are sooner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Prospect {
    AfterLarge,
    AfterSmall,
    AtOnce,
}

impl Bank {
    /// The workers on which a large task may be waiting for others to end, while another could start it now.
    pub(crate) fn crowded(&self) -> Vec<WorkerId> {
        let roomy = Vec::from_iter(self.identities.live.values().filter(|it| it.free_slots() > 0));
        let has_room = |task: &Task, holder: &Identity| {
            let risk = |it: &Identity| it.risk(task, &self.standings).filter(|_| task.keeps_away());
            let suits = |it: &&Identity| {
                it.prospect(task) == Some(Prospect::AtOnce) && risk(it) <= risk(holder)
            };
            task.sticks_to().is_none() && roomy.iter().any(suits)
                || self.vacancy().is_some_and(|it| self.may_take(task, it))
        };
        (self.identities.full())
            .filter(|(_, it)| it.tasks.large().any(|task| has_room(task, it)))
            .map(|(&id, _)| id)
            .collect()
    }

    pub(crate) fn vacancy(&self) -> Option<Vacancy> {
        let (vacancy, until_ms) = self.queues.vacancy?;
        (self.clock.now_ms() < until_ms).then_some(vacancy)
    }

    pub(super) fn note_vacancy(&mut self, vacancy: Vacancy) {
        self.queues.vacancy = Some((vacancy, self.clock.now_ms() + VACANCY_MS));
    }

    /// Whether a task that would fit there may be waiting.
    pub(crate) fn could_fill(&self, vacancy: Vacancy) -> bool {
        let mut held = self.identities.full().flat_map(|(_, it)| it.tasks.large());
        self.queues.large().any(|(class, _)| self.fits(class, vacancy))
            || held.any(|task| self.may_take(task, vacancy))
    }

    /// Where a task goes that has failed, or that has a guess at its memory, is not a matter of slots.
    fn may_take(&self, task: &Task, vacancy: Vacancy) -> bool {
        let needs = task.needs();
        let history = task.history.as_ref();
        let is_free = history.is_none_or(|it| it.tries.sites().is_empty() && !it.took_a_vacancy);
        let is_plain = is_free && !needs.is_suspect && needs.reserved_mib == 0;
        is_plain && !task.born.away && !task.is_sticky() && self.fits(task.class(), vacancy)
    }

    fn fits(&self, class: Class, Vacancy { bank, slots }: Vacancy) -> bool {
        class.size.is_some_and(|size| (2..=slots).contains(&size.slots()))
            && self.directory.get(bank).is_some_and(|it| it.can_run(class))
            && [self.id, bank].iter().all(|&it| self.removal(it).is_none())
    }

    pub(super) fn feed_large(&mut self) {
        large_turns::feed(self);
        let Some(vacancy) = self.vacancy() else { return };
        let mut queues = Vec::from_iter(self.queues.large());
        // They take turns to go first, or one could starve the rest. Entries may come in a fixed rhythm.
        let first = allback_protocol::fleet::mix(self.position) as usize % queues.len().max(1);
        queues.rotate_left(first);
        for (_, tasks) in queues {
            match tasks.pop_ready(&mut self.parts, &self.windows) {
                Some(task) if self.may_take(&task, vacancy) => {
                    return self.fill_vacancy(vacancy, task);
                }
                Some(task) => tasks.put_back(&mut self.parts, task),
                None => {}
            }
        }
    }

    /// Gives a task to `worker`, which has room for it, unless it would start sooner at another bank.
    pub(super) fn place_large(&mut self, task: Task, worker: WorkerId) {
        let must_wait = self.identities.live[&worker].prospect(&task) != Some(Prospect::AtOnce);
        match self.vacancy().filter(|&it| must_wait && self.may_take(&task, it)) {
            Some(vacancy) => self.fill_vacancy(vacancy, task),
            None => self.identities.committing(worker).tasks.deliver(task, false),
        }
    }

    fn fill_vacancy(&mut self, vacancy: Vacancy, mut task: Task) {
        self.queues.vacancy = None;
        task.history.get_or_insert_default().took_a_vacancy = true;
        self.channels.with(vacancy.bank).push(Lane::Work, &Item::Task(Place::Anywhere, task));
    }
}

impl Identities {
    pub fn most_free_slots(&self) -> u32 {
        let takers =
            self.live.values().filter(|it| it.demand.want > 0 && !it.standing.is_doubted());
        takers.map(|it| it.free_slots().max(0) as u32).max().unwrap_or(0)
    }

    /// A large task that lets small ones go first is not counted in its worker's load.
    fn full(&self) -> impl Iterator<Item = (&WorkerId, &Identity)> {
        self.live.iter().filter(|(_, it)| it.free_slots() <= 0)
    }

    pub(super) fn soonest_for(&self, task: &Task, standings: &Standings) -> Option<WorkerId> {
        let ranked = self.live.iter().filter_map(|(&worker, identity)| {
            let is_shunned = task.born.away && task.born.worker() == worker;
            // Among equals, whoever was given least so far, so that they spread out.
            let room = (identity.free_slots(), Reverse(identity.tasks.delivered()));
            let risk = Reverse(identity.risk(task, standings));
            let first = task.keeps_away().then_some(risk);
            Some((first, !is_shunned, identity.prospect(task)?, risk, room, worker))
        });
        ranked.max().map(|(.., worker)| worker)
    }
}

impl Identity {
    pub fn has_large_tasks(&self) -> bool {
        self.tasks.large().next().is_some()
    }

    /// How many slots would be left if all its tasks ran at once.
    pub(super) fn free_slots(&self) -> i64 {
        let size = self.profile.size();
        let extra: u64 =
            self.tasks.large().map(|it| u64::from(it.needs().part_of(size).0 - 1)).sum();
        i64::from(self.profile.slots) - i64::from(self.load().tasks) - extra as i64
    }

    /// The job and the slots of each large task, but for one that is in line behind the others.
    pub(super) fn seated_large(&self) -> Vec<(JobId, u32)> {
        let (size, mut taken) = (self.profile.size(), 0);
        let parts = self.tasks.large().map(|it| (it.job(), it.needs().part_of(size).0));
        Vec::from_iter(parts.take_while(|&(_, slots)| {
            taken += slots;
            taken <= size.slots()
        }))
    }

    pub(super) fn prospect(&self, task: &Task) -> Option<Prospect> {
        (self.demand.want > 0 && self.takes(task)).then(|| self.room_for(task.needs()))?
    }

    /// The same for any task that it takes, and that has these `needs`.
    pub(super) fn room_for(&self, needs: Needs) -> Option<Prospect> {
        let size = self.profile.size();
        let fits =
            |(slots, mib): (u32, u64)| slots <= size.slots() && mib <= size.memory_mib.into();
        let add =
            |sum: (u32, u64), more: (u32, u64)| (sum.0.saturating_add(more.0), sum.1 + more.1);
        let parts = || self.tasks.large().map(|it| it.needs().part_of(size));
        let (taken, part) = (parts().fold((0, 0), add), needs.part_of(size));
        if fits(add(taken, part)) {
            let is_free = self.free_slots() >= part.0.into();
            return Some(if is_free { Prospect::AtOnce } else { Prospect::AfterSmall });
        }
        // Each smaller one would be followed by the next, and this one would never fit. So one may get in line.
        let is_overtaken = parts().any(|(slots, mib)| slots < part.0 || 2 * mib < part.1);
        (fits(taken) && is_overtaken).then_some(Prospect::AfterLarge)
    }
}
