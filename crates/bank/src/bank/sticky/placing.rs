//! Finds the bank and the worker of a sticky task.

use allback_protocol::BankId;
use allback_protocol::fleet::mix;
use allback_protocol::message::Lane;
use allback_protocol::task::{Place, StickyKey};

use crate::bank::budget::Budget;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::queue::queues::{Queues, banks_that_run};
use crate::bank::queue::ready_queue::ReadyQueue;
use crate::bank::resume::Loads;
use crate::bank::steady_clock::SteadyClock;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;
use crate::bank::view::view;
use crate::bank::workers::identities::Identities;

view! {
    /// What it takes to find the worker of a sticky key.
    pub(crate) struct StickyView {
        copies { id: BankId }
        reads { clock: SteadyClock, directory: Directory, loads: Loads, identities: Identities }
        changes { queues: Queues, parts: JobParts, channels: Channels }
    }
}

/// Has a task wait for the worker of its `key`. If it `was_sent`, every bank that ranks higher has been passed over.
pub(crate) fn place(bank: &mut StickyView, key: StickyKey, task: Task, was_sent: bool) {
    let StickyView { id, queues, identities, parts, directory, channels, clock, loads, .. } = bank;
    if loads.embargoes.contains(task.job()) {
        let queue = queues.sticky.embargoed.entry(task.job());
        return queue.or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }
    let (class, rank) =
        (task.class(), |bank: BankId| mix(u64::from(key.0) << 16 | u64::from(bank.0)));
    // Banks do not know whose workers are sick or draining. Unless it only went down the ranks, it could go round.
    let may_rise = !was_sent || !queues.can_run(class);
    let others = banks_that_run(directory, class).filter(|&it| may_rise || rank(it) < rank(*id));
    let other = others.max_by_key(|&it| rank(it)).filter(|&it| directory.may_send(class, it));

    let sticky = &mut queues.sticky;
    sticky.welcome(identities, clock.now_ms());
    let is_first = other.is_none_or(|it| rank(it) < rank(*id));
    let worker = is_first.then(|| sticky.seats.seat(key, &task, identities, clock.now_ms()));
    let queue = match (worker.flatten(), other) {
        (Some(worker), _) => {
            sticky.by_worker.entry(worker).or_insert_with(|| ReadyQueue::new(parts))
        }
        (None, None) => sticky.unseated.get_or_insert_with(|| ReadyQueue::new(parts)),
        (None, Some(other)) => {
            return channels.with(other).push(Lane::Work, &Item::Task(Place::Sticky(key), task));
        }
    };
    queue.push(parts, task);
}

/// Gives the next task that must be placed anew, for as long as `budget` lasts.
pub(crate) fn pop_moving(bank: &mut StickyView, budget: &mut Budget) -> Option<Task> {
    while !budget.is_spent()
        && bank.queues.can_move_sticky(bank.parts, bank.directory, bank.channels)
        && let Some(at) = ReadyQueue::next_to_empty(&bank.queues.sticky.moving, bank.parts)
    {
        let moving = &mut bank.queues.sticky.moving;
        match moving[at].pop_to_move(bank.parts, budget) {
            Some(task) => {
                budget.spend(task.shares().count(), task.payload.len());
                return Some(task);
            }
            None if moving[at].is_empty(bank.parts) => _ = moving.remove(at),
            None => return None,
        }
    }
    None
}
