//! Divides the slots of a capped job among the banks that have its tasks.

use serde::{Deserialize, Serialize};

/// What one bank could do with a job's slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appetite {
    /// How many its own workers could use.
    pub slots: u32,
    /// With fewer, one of its tasks could neither start nor be sent to another bank. It is 0 if it has none.
    pub least: u32,
}

/// Each bank's part of `max_slots`. If those are too few for all, the banks go first by `turn`.
pub fn divide(max_slots: u32, appetites: &[Appetite], turn: u64) -> Vec<u32> {
    let mut order = Vec::from_iter((0..appetites.len()).filter(|&bank| appetites[bank].least > 0));
    let first = turn as usize % order.len().max(1);
    order.rotate_left(first);
    let (mut parts, mut left) = (vec![0; appetites.len()], max_slots);
    order.retain(|&bank| {
        let Some(rest) = left.checked_sub(appetites[bank].least) else { return false };
        (parts[bank], left) = (appetites[bank].least, rest);
        true
    });
    // A bank sends tasks to others only while it has slots to spare, so it gets up to twice what it can use. It gets
    // no more than that, since nobody else can have those while it is down.
    for times in [1, 2] {
        let most = |bank: usize| appetites[bank].slots.saturating_mul(times);
        loop {
            let hungry = Vec::from_iter(order.iter().filter(|&&bank| parts[bank] < most(bank)));
            let lowest = hungry.iter().map(|&&bank| parts[bank]).min().filter(|_| left > 0);
            let Some(lowest) = lowest else { break };
            let level = lowest.saturating_add((left / hungry.len() as u32).max(1));
            for &bank in hungry {
                let more = level.min(most(bank)).saturating_sub(parts[bank]).min(left);
                (parts[bank], left) = (parts[bank] + more, left - more);
            }
        }
    }
    parts
}

#[test]
fn banks_get_even_parts_as_far_as_they_can_use_them_and_take_turns_at_too_few() {
    let divide = |max_slots, appetites: &[(u32, u32)], turn| {
        let appetites = appetites.iter().map(|&(slots, least)| Appetite { slots, least });
        divide(max_slots, &Vec::from_iter(appetites), turn)
    };
    assert_eq!(divide(10, &[(2, 1), (0, 0), (99, 1), (99, 1)], 0), [2, 0, 4, 4]);
    assert_eq!(divide(u32::MAX, &[(4, 1), (0, 1)], 0), [8, 1]);
    assert_eq!(divide(0, &[(4, 1)], 0), [0]);
    // Two slots each would let neither start a task that needs three.
    assert_eq!([0, 1].map(|turn| divide(4, &[(6, 3), (6, 3)], turn)), [[4, 0], [0, 4]]);
}
