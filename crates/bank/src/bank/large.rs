//! Hands out [large](allback_protocol::size) tasks.
//!
//! A worker gets only as many as can run together, so none waits behind another while there is room elsewhere.
//! The worker itself has its small tasks make room.

use std::cmp::Reverse;

use allback_protocol::WorkerId;
use allback_sched::standing::Standings;

use super::identities::{Identities, Identity};
use super::job_part::JobParts;
use super::queues::Queues;
use super::task::Task;
use super::windows::Windows;

/// How soon a worker could start a large task. The later are sooner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Prospect {
    AfterLarge,
    AfterSmall,
    AtOnce,
}

impl Identities {
    /// The workers on which a large task may be waiting for others to end, while another could start it now.
    pub fn crowded(&self, standings: &Standings) -> Vec<WorkerId> {
        let roomy = Vec::from_iter(self.live.values().filter(|it| it.free_slots() > 0));
        let has_room = |task: &Task, holder: &Identity| {
            let risk = |it: &Identity| it.risk(task, standings).filter(|_| task.keeps_away());
            roomy
                .iter()
                .any(|it| it.prospect(task) == Some(Prospect::AtOnce) && risk(it) <= risk(holder))
        };
        // A large task that lets small ones go first is not counted in its worker's load.
        let crowded = self.live.iter().filter(|(_, it)| it.free_slots() <= 0);
        crowded
            .filter(|(_, it)| {
                it.tasks.large().any(|task| task.sticks_to().is_none() && has_room(task, it))
            })
            .map(|(&id, _)| id)
            .collect()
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

    pub(super) fn feed_large(
        &mut self,
        queues: &Queues,
        parts: &mut JobParts,
        windows: &Windows,
        standings: &Standings,
        position: u64,
    ) {
        let mut queues = Vec::from_iter(queues.large());
        // They take turns to go first, or one could starve the rest. Entries may come in a fixed rhythm.
        let first = allback_protocol::fleet::mix(position) as usize % queues.len().max(1);
        queues.rotate_left(first);
        for tasks in queues {
            while let Some(mut task) = tasks.pop_ready(parts, windows) {
                let meant_for = task.history.as_mut().and_then(|it| it.meant_for.take());
                let fits = |it: &Identity| it.prospect(&task).is_some();
                let meant_for = meant_for.filter(|worker| self.live.get(worker).is_some_and(fits));
                let Some(worker) = meant_for.or_else(|| self.soonest_for(&task, standings)) else {
                    tasks.put_back(parts, task);
                    break;
                };
                self.committing(worker).tasks.deliver(task, false);
            }
        }
    }
}

impl Identity {
    /// How many slots would be left if all its tasks ran at once.
    fn free_slots(&self) -> i64 {
        let size = self.profile.size();
        let extra: u64 =
            self.tasks.large().map(|it| u64::from(it.needs().part_of(size).0 - 1)).sum();
        i64::from(self.profile.slots) - i64::from(self.load().tasks) - extra as i64
    }

    pub(super) fn prospect(&self, task: &Task) -> Option<Prospect> {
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
