//! Hands out [large](allback_protocol::size) tasks.
//!
//! A worker gets only as many as can run together, so none waits behind another while there is room elsewhere.
//! The worker itself has its small tasks make room.

use std::cmp::Reverse;

use allback_protocol::message::Lane;
use allback_protocol::size::Class;
use allback_protocol::task::Place;
use allback_protocol::{BankId, WorkerId};
use allback_sched::standing::Standings;

use super::feeding::FeedingView;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::queue::queues::{Queues, Vacancy};
use crate::bank::steady_clock::SteadyClock;
use crate::bank::tasks::task::Task;
use crate::bank::workers::identities::{Identities, Identity};

/// Long enough for a worker to give back a task. Later, that bank may be full or down.
const VACANCY_MS: u64 = 500;

/// How soon a worker could start a large task. The later are sooner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Prospect {
    AfterLarge,
    AfterSmall,
    AtOnce,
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

    fn soonest_for(&self, task: &Task, standings: &Standings) -> Option<WorkerId> {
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

    /// The workers on which a large task may be waiting for others to end, while another could start it now.
    pub fn crowded(
        &self,
        own: BankId,
        queues: &Queues,
        standings: &Standings,
        clock: &SteadyClock,
        directory: &Directory,
    ) -> Vec<WorkerId> {
        let roomy = Vec::from_iter(self.live.values().filter(|it| it.free_slots() > 0));
        let has_room = |task: &Task, holder: &Identity| {
            let risk = |it: &Identity| it.risk(task, standings).filter(|_| task.keeps_away());
            let suits = |it: &&Identity| {
                it.prospect(task) == Some(Prospect::AtOnce) && risk(it) <= risk(holder)
            };
            task.sticks_to().is_none() && roomy.iter().any(suits)
                || queues.vacancy(clock).is_some_and(|it| may_take(own, directory, task, it))
        };
        (self.full())
            .filter(|(_, it)| it.tasks.large().any(|task| has_room(task, it)))
            .map(|(&id, _)| id)
            .collect()
    }
}

impl Identity {
    /// Whether any task that waits here is large.
    pub fn has_large_tasks(&self) -> bool {
        self.tasks.large().next().is_some()
    }

    /// How many slots would be left if all its tasks ran at once.
    fn free_slots(&self) -> i64 {
        let size = self.profile.size();
        let extra: u64 =
            self.tasks.large().map(|it| u64::from(it.needs().part_of(size).0 - 1)).sum();
        i64::from(self.profile.slots) - i64::from(self.load().tasks) - extra as i64
    }

    pub(crate) fn prospect(&self, task: &Task) -> Option<Prospect> {
        if self.demand.want == 0 || !self.takes(task) {
            return None;
        }
        let size = self.profile.size();
        let fits =
            |(slots, mib): (u32, u64)| slots <= size.slots() && mib <= size.memory_mib.into();
        let add =
            |sum: (u32, u64), more: (u32, u64)| (sum.0.saturating_add(more.0), sum.1 + more.1);
        let parts = || self.tasks.large().map(|it| it.needs().part_of(size));
        let (taken, part) = (parts().fold((0, 0), add), task.needs().part_of(size));
        if fits(add(taken, part)) {
            let is_free = self.free_slots() >= part.0.into();
            return Some(if is_free { Prospect::AtOnce } else { Prospect::AfterSmall });
        }
        // Each smaller one would be followed by the next, and this one would never fit. So one may get in line.
        let is_overtaken = parts().any(|(slots, mib)| slots < part.0 || 2 * mib < part.1);
        (fits(taken) && is_overtaken).then_some(Prospect::AfterLarge)
    }
}

impl Queues {
    pub(crate) fn note_vacancy(&mut self, vacancy: Vacancy, clock: &SteadyClock) {
        self.vacancy = Some((vacancy, clock.now_ms() + VACANCY_MS));
    }

    /// The free slots at another bank that the next wide task may go to.
    pub fn vacancy(&self, clock: &SteadyClock) -> Option<Vacancy> {
        let (vacancy, until_ms) = self.vacancy?;
        (clock.now_ms() < until_ms).then_some(vacancy)
    }

    /// Whether a task that would fit there may be waiting.
    pub fn could_fill(
        &self,
        vacancy: Vacancy,
        own: BankId,
        identities: &Identities,
        directory: &Directory,
    ) -> bool {
        let mut held = identities.full().flat_map(|(_, it)| it.tasks.large());
        self.large().any(|(class, _)| fits(own, directory, class, vacancy))
            || held.any(|task| may_take(own, directory, task, vacancy))
    }
}

fn fits(
    own: BankId,
    directory: &Directory,
    class: Class,
    Vacancy { bank, slots }: Vacancy,
) -> bool {
    class.size.is_some_and(|size| (2..=slots).contains(&size.slots()))
        && directory.get(bank).is_some_and(|it| it.can_run(class))
        && [own, bank].iter().all(|&it| directory.removal(it).is_none())
}

/// Where a task goes that has failed, or that has a guess at its memory, is not a matter of slots.
fn may_take(own: BankId, directory: &Directory, task: &Task, vacancy: Vacancy) -> bool {
    let needs = task.needs();
    let history = task.history.as_ref();
    let is_free = history.is_none_or(|it| it.tries.sites().is_empty() && !it.took_a_vacancy);
    let is_plain = is_free && !needs.is_suspect && needs.reserved_mib == 0;
    is_plain && !task.born.away && !task.is_sticky() && fits(own, directory, task.class(), vacancy)
}

impl FeedingView<'_> {
    pub(crate) fn feed_large(&mut self) {
        let mut queues = Vec::from_iter(self.queues.large());
        // They take turns to go first, or one could starve the rest. Entries may come in a fixed rhythm.
        let first = allback_protocol::fleet::mix(self.position) as usize % queues.len().max(1);
        queues.rotate_left(first);
        for (_, tasks) in queues {
            while let Some(mut task) = tasks.pop_ready(self.parts, self.windows) {
                let worker = self.identities.soonest_for(&task, self.standings);
                let prospect = worker.and_then(|it| self.identities.live[&it].prospect(&task));
                if prospect != Some(Prospect::AtOnce)
                    && let Some(vacancy) = self
                        .queues
                        .vacancy(self.clock)
                        .filter(|&it| may_take(self.id, self.directory, &task, it))
                {
                    self.queues.vacancy = None;
                    task.history.get_or_insert_default().took_a_vacancy = true;
                    let item = Item::Task(Place::Anywhere, task);
                    self.channels.with(vacancy.bank).push(Lane::Work, &item);
                } else if let Some(worker) = worker {
                    self.identities.committing(worker).tasks.deliver(task, false);
                } else {
                    tasks.put_back(self.parts, task);
                    break;
                }
            }
        }
    }
}
