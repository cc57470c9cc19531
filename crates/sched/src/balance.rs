//! Evens out queues, for a bank's leader: which of its workers shed tasks, and which banks get them.
//!
//! Each worker has a **target**: a task for each slot and its part of all that wait in the cluster, as
//! far as it has demand. Whatever is short of a target is asked of those furthest above theirs.

use std::cmp::Reverse;

use allback_protocol::WorkerId;
use allback_protocol::commit::WorkerDemand;
use allback_protocol::message::{Idleness, Load};

use crate::tuning::{KEYED_QUEUE, SHORT_QUEUE};

/// What a bank knows of one worker's slots.
#[derive(Clone, Copy)]
pub struct WorkerLoad {
    /// How many tasks it runs at once, and how many would last until it is next stocked.
    pub demand: WorkerDemand,
    /// How many run or wait there, or are on their way.
    pub tasks: u32,
}

/// A worker that is above its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Excess {
    /// Which one.
    pub worker: WorkerId,
    /// How many tasks it would give up: half of those above its target.
    pub tasks: u32,
    /// How many it would then have.
    pub keep: u32,
}

/// How one bank's workers stand against their targets.
pub struct Survey {
    /// What to tell other banks.
    pub load: Load,
    /// How many slots have no task.
    pub idle: Idleness,
    /// How many tasks those below their target lack.
    pub lack: u64,
    /// Those above it, the furthest first.
    pub excess: Vec<Excess>,
}

impl WorkerLoad {
    /// Whether a new task would start at once.
    pub fn has_free_slot(self) -> bool {
        self.tasks < self.demand.width
    }

    /// Whether a keyed task would wait here for longer than a commit takes. It is then better off in
    /// an idle slot: it may be the one that a long line is waiting for.
    pub fn is_backed_up(self) -> bool {
        let WorkerDemand { width, want } = self.demand;
        self.tasks >= width.saturating_add((want.saturating_sub(width) / 2).max(KEYED_QUEUE))
    }

    /// Whether so many `keyed` tasks are all that it wants. More are better off anywhere.
    pub fn is_swamped(self, keyed: u32) -> bool {
        keyed >= self.demand.want.max(KEYED_QUEUE)
    }

    /// Whether a task for which its key's worker has no room is better off here than at the bank.
    pub fn takes_overflow(self) -> bool {
        (self.tasks as usize) < 2 * SHORT_QUEUE
    }
}

impl Survey {
    /// Looks at a bank with these `workers`, and so many tasks `queued` for any of them.
    ///
    /// Idle slots for which `is_passed_over` holds can use none of the tasks. If they counted, they would hide that
    /// this bank has some to spare, and have others send more than its busy workers can use.
    pub fn new(
        workers: impl Iterator<Item = (WorkerId, WorkerLoad)> + Clone,
        queued: u64,
        other_banks: impl Iterator<Item = Load>,
        is_passed_over: impl Fn(WorkerId) -> bool,
    ) -> Survey {
        let mut load = Load { tasks: queued, ..Load::default() };
        for (worker, WorkerLoad { demand, tasks }) in workers.clone() {
            let idle = u64::from(demand.width.saturating_sub(tasks));
            load.width += u64::from(demand.width);
            load.idle += idle;
            load.passed_over += if is_passed_over(worker) { idle } else { 0 };
            load.tasks += u64::from(tasks);
        }
        // A bank without workers counts too, or its tasks would be asked for only as slots fall idle.
        let all = other_banks.fold(load, Load::saturating_add);
        let per_slot =
            |count: u64| count as f64 / all.width.saturating_sub(all.passed_over).max(1) as f64;
        let percent_idle = |of: Load| (100.0 * of.idle as f64 / of.width.max(1) as f64) as u8;
        let idle = Idleness { cluster: percent_idle(all), bank: percent_idle(load) };
        let level = per_slot(all.tasks).max(1.0);

        let (mut lack, mut in_vain, mut above, mut excess) = (0, 0, 0, Vec::new());
        for (worker, WorkerLoad { demand, tasks }) in workers {
            let target = ((f64::from(demand.width) * level) as u32).min(demand.want);
            let short = u64::from(target.saturating_sub(tasks));
            lack += short;
            in_vain += if is_passed_over(worker) { short } else { 0 };
            if tasks > target {
                let half = (tasks - target).div_ceil(2);
                above += u64::from(tasks - target);
                excess.push(Excess { worker, tasks: half, keep: tasks - half });
            }
        }
        excess.sort_unstable_by_key(|excess| (Reverse(excess.tasks), excess.worker));
        load.spare = (queued + above) as i64 - (lack - in_vain) as i64;
        Survey { load, idle, lack, excess }
    }

    /// Which part of each other bank's lack this one should make up.
    ///
    /// Each gives in proportion to what it can spare, and keeps half unless it has no workers.
    pub fn part_to_give(&self, other_banks: impl Iterator<Item = Load>) -> f64 {
        let spare = self.load.spare.max(0) as f64;
        let (mut all_spare, mut all_lack) = (spare, 0.0);
        for other in other_banks {
            all_spare += other.spare.max(0) as f64;
            all_lack += other.lack() as f64;
        }
        let kept = if self.load.width > 0 { 0.5 } else { 0.0 };
        (spare / all_spare.max(1.0)).min(spare * (1.0 - kept) / all_lack.max(1.0))
    }
}

/// Whether another bank should hear of this `load` at once, when it last heard of `told`.
pub fn is_news(load: Load, told: Load) -> bool {
    let has_doubled = told.spare.abs_diff(load.spare) > told.spare.unsigned_abs() / 2;
    has_doubled && (told.spare < 0 || load.spare < 0)
        || (load.width == 0) != (told.width == 0)
        || load.has_light_jobs != told.has_light_jobs
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;

    use super::*;

    /// Of workers with two slots and so many tasks.
    fn survey(tasks: &[u32], other_banks: &[Load]) -> Survey {
        let workers = (0..).zip(tasks).map(|(serial, &tasks)| {
            let demand = WorkerDemand { width: 2, want: 100 };
            (WorkerId { bank: BankId::FIRST, serial }, WorkerLoad { demand, tasks })
        });
        Survey::new(workers, 0, other_banks.iter().copied(), |_| false)
    }

    #[test]
    fn idle_slots_are_filled_from_the_longest_queue() {
        let Survey { lack, excess, .. } = survey(&[0, 3, 0, 0, 7], &[]);
        assert_eq!(lack, 6);
        assert!(excess.iter().map(|it| (it.worker.serial, it.keep)).eq([(4, 4), (1, 2)]));
    }

    #[test]
    fn queues_are_topped_up_before_they_run_dry_if_any_bank_has_tasks_to_spare() {
        assert_eq!(survey(&[2, 2], &[]).lack, 0);
        assert_eq!(survey(&[2, 2], &[Load { tasks: 40, ..Load::default() }]).lack, 40);
    }

    #[test]
    fn a_bank_gives_away_at_most_half_of_what_it_can_spare() {
        let poor = Load { width: 1000, spare: -1000, ..Load::default() };
        assert_eq!(survey(&[102], &[poor]).part_to_give([poor].into_iter()), 0.05);
    }
}
