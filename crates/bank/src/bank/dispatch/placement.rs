//! Decides who runs a task. No promise depends on any choice made here.

use allback_protocol::fleet::mix;
use allback_protocol::loan::Claim;
use allback_protocol::message::Lane;
use allback_protocol::status::TakeBacks;
use allback_protocol::summary::Pass;
use allback_protocol::task::Place;
use allback_protocol::{BankId, WorkerId};
use allback_sched::tuning::TRIES;

use super::large::Prospect;
use crate::bank::budget::Budget;
use crate::bank::deferred::UNREAD_UNITS;
use crate::bank::exchange::item::Item;
use crate::bank::shared::Step;
use crate::bank::sticky::StickyView;
use crate::bank::tasks::task::Task;
use crate::bank::workers::identities::{Identities, Identity};
use crate::bank::{Bank, escrows, sticky};

impl Identities {
    /// Who should run a keyed task, unless it is to wait in the queue for whoever has least.
    fn worker_for(
        &self,
        key: u64,
        avoid: Option<WorkerId>,
        task: &Task,
        draw: u64,
    ) -> Option<WorkerId> {
        let (worker, identity) = self.home_of(key, avoid, task)?;
        if !identity.load().is_backed_up() {
            return Some(worker);
        }
        // A hot key spills over everyone, not only over its neighbours.
        let start = mix(key ^ draw) as u32;
        let others = || self.workers_from(start as usize, avoid, task).take(TRIES);
        let idle = others().find(|(_, other)| other.load().has_free_slot()).map(|(other, _)| other);
        let home = (!identity.load().is_swamped(identity.tasks.keyed())).then_some(worker);
        // The ready queue is served deepest first, so a line's step would wait there until it was empty.
        idle.or(home).or_else(|| {
            let (other, least) = others().min_by_key(|(_, other)| other.load().tasks)?;
            least.load().takes_overflow().then_some(other)
        })
    }
}

impl Bank {
    /// Sends a new task to the bank that its key maps to.
    pub(crate) fn place(&mut self, place: Place, mut task: Task) {
        self.escrows.shed(&mut task, &mut self.ledger);
        // Goals are never taken back, so none may come from an escrow that could be void.
        if let Some(escrow) = task.escrow().filter(|_| place.is_goal() || place == Place::Parked) {
            if !self.cancelled.covers(&task.label()) {
                let reason = escrows::why_unknown(&self.directory, escrow);
                escrows::fail_job(self, &mut task, reason);
            }
            return self.drop_task(task);
        }
        let bank = match place {
            Place::Wait(..) if self.cancelled.covers(&task.label()) => None,
            Place::Wait(key, role, times) => {
                return self.shared.route(Step::Wait { key, role, times, task });
            }
            Place::Parked => return self.park(task),
            Place::Once(key) => return self.place_goal(key, task),
            // The task has its key. As a place, that says that its bank has been chosen.
            Place::Sticky(_) => return self.place_here(Place::Anywhere, task),
            Place::Anywhere | Place::After(_) | Place::OtherHost | Place::NotOn(_) => None,
            Place::Reader(key) => self.directory.bank_for(key, false),
            Place::Away(key) if self.identities.buckets() < 2 => self.directory.bank_for(key, true),
            Place::Key(key) | Place::Away(key) => {
                let keeps_up = |&bank: &BankId| self.directory.get(bank).is_some_and(|it| !it.lags);
                self.directory.bank_for(key, false).filter(keeps_up)
            }
            Place::With(worker) | Place::Beside(worker) => {
                self.directory.get(worker.bank).filter(|route| route.open).map(|_| worker.bank)
            }
        };
        match bank.filter(|_| !self.cancelled.covers(&task.label())) {
            Some(bank) => self.channels.with(bank).push(Lane::Work, &Item::Task(place, task)),
            None => self.place_here(place, task),
        }
    }

    /// Gives a task to the worker that its key maps to, or else to the ready queue.
    pub(crate) fn place_here(&mut self, place: Place, mut task: Task) {
        if self.cancelled.covers(&task.label()) {
            return self.drop_task(task);
        }
        self.escrows.shed(&mut task, &mut self.ledger);
        task.since = self.events.now();
        task.is_reader = matches!(place, Place::Reader(_) | Place::Beside(_));
        if let Some(key) = task.sticks_to() {
            return sticky::place(
                &mut StickyView!(self),
                key,
                task,
                matches!(place, Place::Sticky(_)),
            );
        }
        let draw = || self.totals.tasks_logged ^ self.queues.common().len(&self.parts) as u64;
        let worker = match place {
            // A reader would lose its place in the ready queue. Its worker gives it back if it must.
            _ if self.windows.is_shut(task.job()) && !task.is_reader => None,
            Place::With(worker) if task.is_large() => {
                let prospect = self.identities.live.get(&worker).and_then(|it| it.prospect(&task));
                (prospect == Some(Prospect::AtOnce)).then_some(worker)
            }
            _ if task.is_large() => None,
            Place::Anywhere | Place::After(_) | Place::Once(_) => None,
            Place::Wait(..) | Place::Parked | Place::Sticky(_) => None,
            Place::OtherHost | Place::NotOn(_) => None,
            Place::Key(key) => self.identities.worker_for(key, None, &task, draw()),
            Place::Away(key) => {
                self.identities.worker_for(key, Some(task.born.worker()), &task, draw())
            }
            Place::Reader(key) => {
                self.identities.home_of(key, None, &task).map(|(worker, _)| worker)
            }
            Place::With(worker) | Place::Beside(worker) => Some(worker),
        };
        let identity = worker.and_then(|worker| self.identities.live.get_mut(&worker));
        // A worker that is full of one job gets others only so. It then sheds some of its largest.
        let is_passed = matches!(place, Place::With(_)) || task.is_cleanup();
        // What a worker holds cannot go to disk, and all comes back in the entry that fences it.
        let has_room = |it: &Identity| {
            (!task.is_reader || (it.tasks.keyed() as usize) < it.demand.most_waiting())
                && (is_passed || it.has_memory_for(&task, &self.windows))
        };
        match identity.filter(|identity| identity.takes(&task) && has_room(identity)) {
            Some(identity) => identity.tasks.deliver(task, !matches!(place, Place::With(_))),
            None => self.queues.enqueue(
                &mut self.parts,
                place,
                task,
                self.position,
                &self.directory,
                &mut self.channels,
            ),
        }
    }

    /// Sends a task on to the worker that has borrowed it. If that is out of reach, it runs anew.
    pub(crate) fn pass_claimed(&mut self, claim: Claim, mut task: Task) {
        let Claim { borrower, serial } = claim;
        let is_wanted = !self.cancelled.covers(&task.label());
        let identity = self.identities.live.get_mut(&borrower);
        match identity.filter(|identity| identity.absence.is_none() && identity.can_run(&task)) {
            Some(identity) if is_wanted => {
                task.since = self.events.now();
                identity.tasks.deliver_claimed(task, serial);
            }
            _ => {
                self.totals.loans_taken_back +=
                    TakeBacks { gone: is_wanted.into(), ..Default::default() };
                let tables = task.tables_mut().map(|share| self.ledger.split(share));
                self.epochs.hold_back(tables);
                self.place_here(Place::Anywhere, task);
            }
        }
    }

    /// Passes tasks from the ready queue to a worker, though it has enough of other jobs or priorities.
    ///
    /// For another bank they are copied, so that worker gets only one once the entry's `budget` is spent.
    pub(crate) fn pass(&mut self, Pass { job, above, tasks, to }: Pass, budget: &mut Budget) {
        if self.windows.is_shut(job) {
            return;
        }
        let types = match self.identities.live.get(&to) {
            Some(identity) => Some(&identity.profile.types),
            None => self.directory.get(to.bank).map(|route| &route.types),
        };
        let can_run = |kind| types.is_some_and(|types| types.contains(kind));
        let budget = if to.bank == self.id { &mut Budget::new(usize::MAX) } else { budget };
        let passed =
            self.queues.take_best(&mut self.parts, job, above, tasks as usize, can_run, budget);
        passed.into_iter().for_each(|task| self.place(Place::With(to), task));
    }

    pub(crate) fn place_unplaced(&mut self, budget: &mut Budget) {
        while !budget.is_spent()
            && let Some(job) = self.parts.next_to_place()
            && let Some((child_batch, mut opening)) = self.parts.change(job, |it| it.unplaced.pop())
        {
            let alike = child_batch
                .alike
                .filter(|it| it.extra_slots == 0 && self.queues.hands_out(it.kind.into()));
            match alike.filter(|label| opening.is_empty() && !self.cancelled.covers(label)) {
                // One by one they would all end up there anyway.
                Some(label) => {
                    let queue = self.queues.queue_for(&mut self.parts, label.kind.into());
                    queue.push_children(&mut self.parts, &label, child_batch)
                }
                None => match self.drop_unread(child_batch, &mut opening) {
                    None => budget.spend(UNREAD_UNITS, 0),
                    Some(children) => {
                        budget.spend(children.len(), children.bytes());
                        self.place_children(children.unpack(), &mut opening);
                    }
                },
            }
            self.parts.change(job, |part| part.unplaced.resume(opening, &mut self.ledger));
        }
    }
}
