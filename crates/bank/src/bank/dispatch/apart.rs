//! Hands out the small tasks that must [keep away](allback_protocol::host) from some hosts.
//!
//! They have a queue for each class, and so for each host that is shunned. In one queue, those that only a missing
//! host could run would block the rest.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use super::feeding::{FED_BYTES, FeedingView};
use crate::bank::budget::{BYTES_PER_UNIT, Budget};
use crate::bank::workers::identities::Identity;

/// Whether a worker has an idle slot.
pub(crate) fn is_idle(identity: &Identity) -> bool {
    identity.load().has_free_slot()
}

/// Whether it has fewer than it wants. Its own children do not count: they can be shed, and may never run out.
pub(crate) fn is_short(identity: &Identity) -> bool {
    identity.tasks.keyed().min(identity.load().tasks) < identity.demand.want
}

/// Gives tasks to each worker for as long as that `is_hungry`, always to the emptiest. The queues take turns.
pub(crate) fn feed(bank: &mut FeedingView, is_hungry: fn(&Identity) -> bool) {
    let FeedingView { queues, identities, parts, windows, settings, .. } = bank;
    let mut turns = VecDeque::from_iter(queues.apart().filter(|(_, it)| !it.is_empty(parts)));
    if turns.is_empty() {
        return;
    }
    // Entries may come in a fixed rhythm.
    turns.rotate_left(allback_protocol::fleet::mix(bank.position) as usize % turns.len());
    let need = |it: &Identity| {
        let rounds = (u64::from(it.load().tasks) << 8) / u64::from(it.demand.width.max(1));
        Reverse((it.standing.is_doubted(), rounds, it.tasks.delivered()))
    };
    let hungry = identities.live.iter().filter(|(_, it)| is_hungry(it));
    let mut hungry = BinaryHeap::from_iter(hungry.map(|(&worker, it)| (need(it), worker)));
    let mut budget = Budget::new(FED_BYTES / BYTES_PER_UNIT);
    while !turns.is_empty()
        && let Some((_, worker)) = hungry.pop()
    {
        let identity = &identities.live[&worker];
        if budget.is_spent() && !identity.holds_few() {
            continue;
        }
        for _ in 0..turns.len() {
            let (class, tasks) = turns.pop_front().expect("it was just counted");
            if !identity.can_run_class(class) {
                turns.push_back((class, tasks));
                continue;
            }
            let Some(task) = tasks.pop_ready(parts, windows) else { continue };
            turns.push_back((class, tasks));
            // A task cannot shun all the hosts that are barred from its job. Those are idle, and would get it for ever.
            // But only by coming back from one does it leave a bank that has no other.
            let is_barred = |it: &Identity| settings.bars(task.job(), &it.profile.host);
            let has_better = is_barred(identity)
                && class.shunned.is_full()
                && identities.live.values().any(|it| it.can_run_class(class) && !is_barred(it));
            if has_better || !identity.takes(&task) || !identity.has_memory_for(&task, windows) {
                tasks.put_back(parts, task);
                continue;
            }
            budget.spend(0, task.payload.len());
            let identity = identities.live.get_mut(&worker).expect("it was just seen");
            // As a keyed task it is the last that its worker sheds. The slot that is idle may be one that it shuns.
            identity.tasks.deliver(task, true);
            hungry.extend(is_hungry(identity).then(|| (need(identity), worker)));
            break;
        }
    }
}
