//! How a key's worker shares out tasks that map a large table, once it has too many.
//!
//! Given back to the bank, each would land on another machine and fetch the table there. So this
//! worker keeps them, and deals out a ration at a time: to its **neighbours**, which share its
//! cache, and to **helpers** elsewhere, which stay the same and so fetch the table once. It takes
//! on another helper only while the work that waits would outlast that fetch.

use std::hash::BuildHasher;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::task::Place;
use allback_protocol::{TableId, WorkerId};
use rustc_hash::FxBuildHasher;

#[derive(Default)]
pub(crate) struct Spread {
    pub neighbours: Vec<WorkerId>,
    /// The helpers are the workers of so many keys, which count on from one that the table gives. So
    /// all who deal out readers of one table send them to the same machines.
    helpers: usize,
    /// Stands in for a table that is not known.
    seed: u64,
    /// The table that they have.
    table: Option<TableId>,
    last: Option<Deal>,
}

/// What waits on a worker.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub tasks: usize,
    /// How long one of them runs, and how many run at once.
    pub run: Duration,
    pub width: u32,
    /// The table that they map, if that is known.
    pub table: Option<TableId>,
    /// How long another machine would take to fetch that table.
    pub fetch: Duration,
}

struct Deal {
    at: Time,
    /// When the takers last had their rations. New ones get theirs at once.
    fed_at: Time,
    /// If more than this many tasks wait next time, the neighbours are not making a difference.
    hoped_for: usize,
    /// When they last did.
    helped_at: Time,
}

/// How often it deals. A ration is what a worker gets through in this long, or in one run.
const ROUND: Duration = Duration::from_millis(50);
/// What passing one task on costs a bank. Tasks that start faster than this are best left where they are.
const MOVE: Duration = Duration::from_micros(50);
const MAX_HELPERS: usize = 4096;

impl Backlog {
    /// Whether its tasks would start sooner on another worker that has their table.
    pub fn is_worth_moving(&self) -> bool {
        self.gap() >= MOVE
            && self.gap().as_secs_f64() * self.tasks as f64 > ROUND.as_secs_f64() / 2.0
    }

    /// The time from one start to the next.
    fn gap(&self) -> Duration {
        self.run / self.width.max(1)
    }
}

impl Spread {
    pub fn new(seed: u64) -> Spread {
        Spread { seed, ..Spread::default() }
    }

    /// One place that is as good as any for all the tasks of a worker that is leaving.
    pub fn heir(&self) -> Place {
        self.helper(0)
    }

    /// Whether `table` has earned a fetch on as many machines as a cluster of `workers` has. The bank
    /// may then have its readers, since it knows who is idle.
    pub fn is_everywhere(&self, table: Option<TableId>, workers: usize) -> bool {
        let helpers = if self.table == table { self.helpers } else { 0 };
        (1..=(1 + helpers) * (1 + self.neighbours.len())).contains(&workers)
    }

    /// Where to send tasks now, one place for each.
    pub fn deal(&mut self, backlog: Backlog, now: Time) -> Vec<Place> {
        let Backlog { tasks, run, table, fetch, .. } = backlog;
        let (gap, meal) = (backlog.gap(), run.max(ROUND));
        if !backlog.is_worth_moving()
            || self.last.as_ref().is_some_and(|last| now < last.at + ROUND)
        {
            return Vec::new();
        }
        if std::mem::replace(&mut self.table, table) != table {
            self.helpers = 0;
        }
        // Neighbours that are as busy as this worker only deal as much back.
        let recent = self.last.take().filter(|last| now < last.at + meal + 8 * ROUND);
        let helped_at = recent
            .as_ref()
            .filter(|last| tasks > last.hoped_for)
            .map_or(now, |last| last.helped_at);
        let near = 1 + if now < helped_at + fetch { self.neighbours.len() } else { 0 };
        let fetches = (gap.as_secs_f64() * tasks as f64 / fetch.as_secs_f64()) as usize;
        // They no more than double in a round, so that one bad estimate costs few fetches.
        let (had, most) = (self.helpers, MAX_HELPERS.min(2 * self.helpers + 1));
        self.helpers = fetches.saturating_sub(near).clamp(had, most);

        // It deals only when it is asked, so a ration is for as long as has really passed.
        let since_fed = recent.as_ref().map_or(meal, |last| (now - last.fed_at).max(meal));
        let fed_at = recent.map(|last| last.fed_at).filter(|&fed_at| now < fed_at + meal);
        let (near, far) = match fed_at {
            Some(_) => (&[][..], had..self.helpers),
            None => (&self.neighbours[..], 0..self.helpers),
        };
        let helpers = far.map(|n| self.helper(n));
        let takers: Vec<_> = near.iter().copied().map(Place::Beside).chain(helpers).collect();
        // It keeps a ration, or an even part if that is more.
        let ration = since_fed.div_duration_f64(gap).ceil() as usize;
        let spare = tasks.saturating_sub(ration.max(tasks / (1 + takers.len())));
        let places: Vec<_> =
            takers.iter().copied().cycle().take(spare.min(ration * takers.len())).collect();
        let (fed_at, hoped_for) = (fed_at.unwrap_or(now), tasks - places.len() / 2);
        self.last = Some(Deal { at: now, fed_at, hoped_for, helped_at });
        places
    }

    fn helper(&self, number: usize) -> Place {
        let first = self.table.map_or(self.seed, |table| FxBuildHasher.hash_one(table));
        Place::Reader(first.wrapping_add(number as u64))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use allback_protocol::BankId;

    use super::*;

    /// Tasks of 10 ms on one slot, whose table takes a second to fetch.
    fn backlog(tasks: usize) -> Backlog {
        let (run, fetch) = (Duration::from_millis(10), Duration::from_secs(1));
        Backlog { tasks, run, width: 1, table: Some(TableId::new(BankId::FIRST, 1)), fetch }
    }

    fn spread(neighbours: u32) -> Spread {
        let neighbours = (0..neighbours).map(|serial| WorkerId { bank: BankId::FIRST, serial });
        Spread { neighbours: neighbours.collect(), ..Spread::new(0) }
    }

    /// How many tasks go to neighbours, and how many helpers get any.
    fn deal(spread: &mut Spread, backlog: Backlog, round: u32) -> (usize, usize) {
        let places = spread.deal(backlog, round * ROUND);
        let key = |place: &Place| if let Place::Reader(key) = place { Some(*key) } else { None };
        let near = places.iter().filter(|place| key(place).is_none()).count();
        (near, places.iter().filter_map(key).collect::<BTreeSet<_>>().len())
    }

    #[test]
    fn work_that_is_over_sooner_than_a_fetch_stays_on_the_machine() {
        assert_eq!(deal(&mut spread(0), backlog(150), 0), (0, 0));
        assert_eq!(deal(&mut spread(3), backlog(450), 0), (15, 0));
    }

    #[test]
    fn more_work_gets_a_helper_for_each_fetch_that_it_outlasts_and_keeps_them() {
        let mut spread = spread(3);
        for (round, tasks, helpers) in [(0, 1100, 1), (1, 1080, 3), (2, 1050, 6), (3, 100, 6)] {
            assert_eq!(deal(&mut spread, backlog(tasks), round), (15, helpers));
            assert_eq!(deal(&mut spread, backlog(tasks), round), (0, 0));
        }
        let other = Backlog { table: Some(TableId::new(BankId::FIRST, 2)), ..backlog(50) };
        assert_eq!(deal(&mut spread, other, 4), (15, 0));
    }

    #[test]
    fn neighbours_that_make_no_difference_are_not_counted_on() {
        let mut spread = spread(3);
        assert!((0..20).all(|round| deal(&mut spread, backlog(350), round) == (15, 0)));
        assert_eq!(deal(&mut spread, backlog(350), 20), (15, 1));
    }

    #[test]
    fn long_tasks_find_their_helpers_long_before_one_has_ended() {
        let (mut spread, long) =
            (spread(0), Backlog { run: Duration::from_secs(60), ..backlog(100) });
        let dealt = (0..6).map(|round| spread.deal(long, round * ROUND).len());
        assert_eq!(Vec::from_iter(dealt), [1, 2, 4, 8, 16, 32]);
    }

    #[test]
    fn tasks_that_cost_more_to_move_than_to_run_stay() {
        assert_eq!(deal(&mut spread(3), Backlog { width: 1000, ..backlog(1_000_000) }, 0), (0, 0));
    }
}
