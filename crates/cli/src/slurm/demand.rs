//! How many allocations the cluster's tasks can use. It has no I/O.

use std::time::{Duration, Instant};

/// A burst that is over sooner than this would be over before any allocation had started.
const BURST: Duration = Duration::from_secs(2);
/// A task that is hindered on so many machines is not hindered by its machine.
const MOST_TRIED: usize = 3;
/// A task that was not hindered for so long has found a sound machine.
const HINDRANCE_LASTS: Duration = Duration::from_secs(60);

/// One look at the cluster.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The slots of the allocations that have joined and are staying.
    pub slots: u64,
    /// The slots of the largest of them.
    pub largest: u64,
    /// The tasks that they hold, running or not.
    pub held: u64,
    /// The tasks that wait anywhere else.
    pub waiting: u64,
    /// How many of those allocations there are.
    pub joined: usize,
    /// How many runs have come to nothing, of the tasks that `status` names for that.
    pub vain_runs: u64,
}

/// Follows the load, and smooths out what does not last.
pub struct Demand {
    most: usize,
    idle_timeout: Duration,
    /// Slurm decides how large an allocation is, so this is known only once one has joined.
    slots_each: u64,
    /// While there are too few allocations: since when, and the least that was wanted in that time.
    shortage: Option<(Instant, usize)>,
    /// While there are too many: since when, and the most that was wanted.
    excess: Option<(Instant, usize)>,
    vain_runs: u64,
    /// When those last grew, and how many allocations had joined by then. All of them may be sick.
    hindrance: Option<(Instant, usize)>,
}

impl Demand {
    pub fn new(most: usize, idle_timeout: Duration) -> Demand {
        let (slots_each, shortage, excess, vain_runs, hindrance) = Default::default();
        Demand { most, idle_timeout, slots_each, shortage, excess, vain_runs, hindrance }
    }

    /// How many allocations there should be, now that `have` are running or queued.
    pub fn target(&mut self, load: Load, have: usize, now: Instant) -> usize {
        let wanted = self.most.min(self.for_slots(load).max(self.for_hindered(load, now)));
        let (since, least) = self.shortage.filter(|&(_, it)| it > have).unwrap_or((now, wanted));
        self.shortage = (least.min(wanted) > have).then_some((since, least.min(wanted)));
        let (since, most) = self.excess.filter(|&(_, it)| it < have).unwrap_or((now, wanted));
        self.excess = (most.max(wanted) < have).then_some((since, most.max(wanted)));
        match (self.shortage, self.excess) {
            (Some((since, least)), _) if have == 0 || now >= since + BURST => least,
            (_, Some((since, most))) if now >= since + self.idle_timeout => most,
            _ => have,
        }
    }

    /// A slot for each task.
    fn for_slots(&mut self, Load { slots, largest, held, waiting, .. }: Load) -> usize {
        self.slots_each = self.slots_each.max(largest);
        // Tasks that wait beside a free slot wait for something else, such as a worker that knows their
        // type. More allocations would not help. One stays, or it would be requested again at once.
        let usable = if held < slots { waiting.min(1) } else { waiting };
        let allocations = match self.slots_each {
            0 => (held + usable).min(1),
            each => (held + usable).div_ceil(each),
        };
        allocations as usize
    }

    /// Another machine for a task that gets nowhere on those that it has.
    fn for_hindered(&mut self, Load { joined, vain_runs, .. }: Load, now: Instant) -> usize {
        if vain_runs > std::mem::replace(&mut self.vain_runs, vain_runs) {
            self.hindrance = Some((now, joined));
        }
        let hindrance =
            self.hindrance.filter(|&(at, _)| vain_runs > 0 && now < at + HINDRANCE_LASTS);
        hindrance.map_or(0, |(_, tried)| MOST_TRIED.min(tried + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The targets for one look a second, with allocations of 4 slots that join at once.
    fn follow(mut have: usize, looks: &[(u64, u64)]) -> Vec<usize> {
        let (mut demand, start) = (Demand::new(5, Duration::from_secs(3)), Instant::now());
        let look = |(&(held, waiting), second)| {
            let slots = 4 * have as u64;
            let load = Load { slots, largest: slots.min(4), held, waiting, ..Load::default() };
            have = demand.target(load, have, start + Duration::from_secs(second));
            have
        };
        looks.iter().zip(0..).map(look).collect()
    }

    #[test]
    fn the_first_comes_at_once_and_the_rest_when_the_load_lasts() {
        assert_eq!(follow(0, &[(0, 0), (0, 99), (8, 91), (8, 91), (8, 91)]), [0, 1, 1, 1, 5]);
        assert_eq!(follow(1, &[(8, 91), (8, 1), (8, 91)]), [1, 1, 3]);
    }

    #[test]
    fn a_burst_gets_none_and_a_lull_loses_none() {
        assert_eq!(follow(1, &[(8, 91), (8, 91), (2, 0), (8, 91)]), [1; 4]);
        assert_eq!(follow(2, &[(0, 0), (0, 0), (8, 0), (0, 0), (0, 0)]), [2; 5]);
    }

    #[test]
    fn only_those_go_that_were_spare_all_along() {
        let looks = [(0, 0), (5, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0)];
        assert_eq!(follow(4, &looks), [4, 4, 4, 2, 2, 2, 2, 0, 0]);
    }

    #[test]
    fn tasks_that_no_worker_takes_keep_one() {
        assert_eq!(follow(3, &[(0, 99); 9]), [3, 3, 3, 1, 1, 1, 1, 1, 1]);
    }
}
