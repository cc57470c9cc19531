//! How a worker shares out tasks that read a large table, once it has too many.
//!
//! Given back to the bank, each would land on another machine and fetch the table there. So this
//! worker keeps them, and deals a ration to each **taker** that says it is running out: to its
//! **neighbours**, which share its cache, and to the table's **helpers** elsewhere, which stay the
//! same and so fetch it once. An idle worker becomes a helper if every machine that has the table
//! would still have more of its readers to run than that fetch takes.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use allback_protocol::fleet::Addressee;
use allback_protocol::link::Time;
use allback_protocol::task::{Label, Place};
use allback_protocol::{TableId, WorkerId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::tuning::{MAX_POLL_INTERVAL, MAX_READERS, PASS_COST, POLL_INTERVAL, RATION};

/// A helper that leaves so many polls in a row unanswered has gone. To replace one that is only late costs a fetch.
const SILENCES: u8 = 4;

/// Whom a worker deals its readers to.
#[derive(Default)]
pub struct Spread {
    /// The other workers that share its cache.
    pub neighbours: Vec<WorkerId>,
    helpers: FxHashMap<TableId, Helpers>,
    /// The workers that it has asked lately, and is not to ask again yet.
    polled: FxHashMap<Addressee, Poll>,
    next_round: Time,
    /// Until then, the readers of a table that this worker has offered to help with may be on their way.
    engaged_until: Time,
    seed: u64,
}

/// The readers of one table that wait on a worker.
#[derive(Clone, Copy)]
pub struct WaitingReaders {
    /// That of one of them.
    pub label: Label,
    /// What they read.
    pub table: TableId,
    /// How many they are.
    pub readers: usize,
    /// How many tasks of their job wait, whatever they read.
    pub tasks: usize,
    /// How long one of them runs.
    pub run: Duration,
    /// How many run at once.
    pub width: u32,
    /// How long another machine would take to fetch their table.
    pub fetch: Duration,
    /// What one of them would cost a machine without it, if they read only parts.
    pub rent: Option<Duration>,
}

#[derive(Default)]
struct Helpers {
    /// Each with the number of polls in a row that it has not answered.
    workers: BTreeMap<WorkerId, u8>,
    /// How many others it has asked. They are the workers of keys that count on from one that the
    /// table gives, so all who deal out its readers try the same machines first.
    candidates: u64,
}

struct Poll {
    again_at: Time,
    /// What it was asked about, until it has answered.
    about: Option<(Label, TableId)>,
}

impl Helpers {
    fn note_silence(&mut self, worker: WorkerId) {
        self.workers.entry(worker).and_modify(|silences| *silences += 1);
        self.workers.retain(|_, silences| *silences < SILENCES);
    }
}

impl WaitingReaders {
    /// The time from one start to the next.
    fn gap(&self) -> Duration {
        self.run / self.width.max(1)
    }

    /// Whether its tasks would start sooner on another worker that has their table.
    fn is_worth_moving(&self) -> bool {
        self.tasks > MAX_READERS
            || self.gap() >= PASS_COST && self.gap() * self.tasks as u32 > POLL_INTERVAL / 2
    }

    /// How many helpers its table has earned, if each machine has so many `workers`.
    fn earned_helpers(&self, workers: usize) -> usize {
        let gap = self.gap() / workers as u32;
        match self.rent {
            // A machine can rent as fast as it runs them, so none needs to fetch the table.
            Some(rent) if rent < gap => self.readers,
            _ => {
                let fetches = (gap * self.readers as u32).div_duration_f64(self.fetch) as usize;
                fetches.saturating_sub(1).max(self.readers / (MAX_READERS * workers))
            }
        }
    }
}

impl Spread {
    /// Workers with different seeds leave their readers to different successors.
    pub fn new(seed: u64) -> Spread {
        Spread { seed, ..Spread::default() }
    }

    /// One place that is as good as any for all the readers of `table` on a worker that is leaving.
    pub fn successor(&self, table: Option<TableId>) -> Place {
        Place::Reader(table.map_or(self.seed, Spread::key_of))
    }

    /// The key at whose worker the readers of `table` meet, if they have no key of their own.
    pub fn key_of(table: TableId) -> u64 {
        FxBuildHasher.hash_one(table)
    }

    /// Says whether it is time to poll again. It forgets the tables that are no longer `known`, and the
    /// helpers that have stopped answering.
    pub fn begin_round(&mut self, known: impl Fn(TableId) -> bool, now: Time) -> bool {
        if now < self.next_round {
            return false;
        }
        self.next_round = now + POLL_INTERVAL;
        self.helpers.retain(|&table, _| known(table));
        for (asked, poll) in self.polled.extract_if(|_, poll| now >= poll.again_at) {
            if let (Addressee::Worker(worker), Some((_, table))) = (asked, poll.about) {
                self.helpers.entry(table).and_modify(|helpers| helpers.note_silence(worker));
            }
        }
        true
    }

    /// Whom to ask whether they are running out, and for each whether it would be a new helper.
    ///
    /// `worker_for` gives the worker of a key, unless that is this one.
    pub fn poll(
        &mut self,
        backlog: &WaitingReaders,
        worker_for: impl Fn(u64) -> Option<Addressee>,
        now: Time,
    ) -> Vec<(Addressee, bool)> {
        if !backlog.is_worth_moving() {
            return Vec::new();
        }
        let Helpers { workers, candidates } = self.helpers.entry(backlog.table).or_default();
        // They no more than double in a round, so that one bad estimate costs few fetches.
        let earned = backlog.earned_helpers(1 + self.neighbours.len());
        let more = earned.saturating_sub(workers.len()).min(1 + workers.len()) as u64;
        let first = FxBuildHasher.hash_one(backlog.table).wrapping_add(*candidates);
        *candidates += more;
        let new = (0..more).filter_map(|n| worker_for(first.wrapping_add(n)));
        let takers = self.neighbours.iter().chain(workers.keys());
        let takers = takers.map(|&taker| (Addressee::Worker(taker), false));
        let mut polls: Vec<_> = takers.chain(new.map(|candidate| (candidate, true))).collect();
        polls.retain(|&(worker, _)| {
            let about = Some((backlog.label, backlog.table));
            let is_due = !self.polled.contains_key(&worker);
            self.polled.entry(worker).or_insert(Poll { again_at: now + RATION, about });
            is_due
        });
        polls
    }

    /// Whether this worker may offer to help with another table. All who have too many readers find
    /// an idle worker at about the same time, and it would fetch every one of their tables.
    pub fn engage(&mut self, now: Time) -> bool {
        let is_free = now >= self.engaged_until;
        if is_free {
            self.engaged_until = now + RATION;
        }
        is_free
    }

    /// What `worker` was asked about, if its answer is still awaited.
    pub fn take_poll(&mut self, worker: Addressee) -> Option<(Label, TableId)> {
        self.polled.get_mut(&worker)?.about.take()
    }

    /// How many tasks to give to `worker`, which has answered that so many are `waiting` there. A
    /// neighbour can have any readers, and a helper only those of its table.
    pub fn deal(
        &mut self,
        backlog: &WaitingReaders,
        to: WorkerId,
        waiting: usize,
        now: Time,
    ) -> usize {
        let (gap, near) = (backlog.gap().max(PASS_COST), 1 + self.neighbours.len());
        let helpers = &mut self.helpers.entry(backlog.table).or_default().workers;
        // A helper deals to its own neighbours, which are taken to be as many as here.
        let (own, eaters) = match self.neighbours.contains(&to) {
            true => (backlog.tasks, 1),
            false => (backlog.readers, near),
        };
        let is_new = !self.neighbours.contains(&to) && !helpers.contains_key(&to);
        let is_welcome = waiting == 0 || backlog.readers > MAX_READERS;
        if is_new && !(is_welcome && helpers.len() < backlog.earned_helpers(near)) {
            self.polled.remove(&Addressee::Worker(to));
            return 0;
        }
        helpers.extend((!self.neighbours.contains(&to)).then_some((to, 0)));
        let ration = eaters * backlog.run.max(RATION).div_duration_f64(gap).ceil() as usize;
        let lacking = ration.saturating_sub(waiting).max(own.saturating_sub(MAX_READERS));
        let tasks = lacking.min(own.saturating_sub(waiting) / 2);
        let lasts = gap.mul_f64((waiting + tasks) as f64 / eaters as f64);
        let again_at = now + (lasts / 2).clamp(POLL_INTERVAL, MAX_POLL_INTERVAL);
        self.polled.insert(Addressee::Worker(to), Poll { again_at, about: None });
        tasks
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::task::Kind;
    use allback_protocol::{BankId, JobId};

    use super::*;

    fn worker(serial: u32) -> WorkerId {
        WorkerId { bank: BankId::FIRST, serial }
    }

    /// Tasks of 10 ms on one slot, whose table takes a second to fetch.
    fn backlog(tasks: usize) -> WaitingReaders {
        let (job, table) = (JobId::new(BankId::FIRST, 0), TableId::new(BankId::FIRST, 1));
        let label = Label::first(job, Kind(0));
        let (run, fetch) = (Duration::from_millis(10), Duration::from_secs(1));
        WaitingReaders { label, table, readers: tasks, tasks, run, width: 1, fetch, rent: None }
    }

    fn spread(neighbours: u32) -> Spread {
        Spread { neighbours: (0..neighbours).map(worker).collect(), ..Spread::new(0) }
    }

    /// How many tasks go to neighbours and which helpers get any, if so many are `waiting` at each.
    fn round(
        spread: &mut Spread,
        backlog: WaitingReaders,
        second: u64,
        waiting: impl Fn(WorkerId) -> usize,
    ) -> (usize, Vec<WorkerId>) {
        let (now, worker_for) =
            (Time::from_secs(second), |key| Some(Addressee::Key(BankId(1), key)));
        assert!(spread.begin_round(|_| true, now) && !spread.begin_round(|_| true, now));
        let (mut near, mut helpers) = (0, Vec::new());
        for (asked, _) in spread.poll(&backlog, worker_for, now) {
            assert!(spread.take_poll(asked).is_some() && spread.take_poll(asked).is_none());
            let worker = match asked {
                Addressee::Worker(worker) => worker,
                Addressee::Key(_, key) => worker(key as u32 | 1024),
            };
            match spread.deal(&backlog, worker, waiting(worker), now) {
                0 => {}
                tasks if spread.neighbours.contains(&worker) => near += tasks,
                _ => helpers.push(worker),
            }
        }
        (near, helpers)
    }

    fn deal(spread: &mut Spread, backlog: WaitingReaders, second: u64) -> (usize, usize) {
        let (near, helpers) = round(spread, backlog, second, |_| 0);
        (near, helpers.len())
    }

    #[test]
    fn work_that_is_over_sooner_than_a_fetch_stays_on_the_machine() {
        assert_eq!(deal(&mut spread(0), backlog(150), 0), (0, 0));
        assert_eq!(deal(&mut spread(3), backlog(750), 0), (60, 0));
    }

    #[test]
    fn more_work_gets_a_machine_for_each_fetch_that_it_outlasts_and_keeps_them() {
        let mut spread = spread(3);
        for (second, tasks, helpers) in [(0, 2900, 1), (1, 2900, 3), (2, 2900, 6), (3, 100, 6)] {
            assert_eq!(deal(&mut spread, backlog(tasks), second), (60, helpers));
        }
        let other =
            WaitingReaders { table: TableId::new(BankId::FIRST, 2), readers: 50, ..backlog(2900) };
        assert_eq!(deal(&mut spread, other, 4), (60, 0));
    }

    #[test]
    fn only_those_that_are_running_out_get_any_and_only_an_idle_worker_becomes_a_helper() {
        let mut spread = spread(3);
        assert_eq!(round(&mut spread, backlog(2900), 0, |_| 20), (0, vec![]));
        assert_eq!(round(&mut spread, backlog(2900), 1, |_| 15), (15, vec![]));
        let (_, helpers) = round(&mut spread, backlog(2900), 2, |_| 0);
        assert_eq!(round(&mut spread, backlog(2900), 3, |_| 20), (0, helpers));
    }

    #[test]
    fn all_who_deal_out_a_table_find_the_same_helpers() {
        let helpers = |seed| round(&mut Spread::new(seed), backlog(2900), 0, |_| 0).1;
        assert!(helpers(1) == helpers(2) && helpers(1).len() == 1);
    }

    #[test]
    fn a_helper_is_replaced_once_it_has_long_been_silent_and_not_before() {
        for (silences, is_replaced) in [(SILENCES - 1, false), (SILENCES, true)] {
            let (mut spread, backlog) = (spread(0), backlog(250));
            let (_, first) = round(&mut spread, backlog, 0, |_| 0);
            for now in (1..=silences).map(|second| Time::from_secs(second.into())) {
                spread.begin_round(|_| true, now);
                assert_eq!(spread.poll(&backlog, |_| None, now).len(), 1);
            }
            let (_, later) = round(&mut spread, backlog, 100, |_| 0);
            assert_eq!((later.len(), later != first), (1, is_replaced));
        }
    }

    #[test]
    fn long_tasks_and_those_that_can_rent_find_their_helpers_at_once() {
        let long = WaitingReaders { run: Duration::from_secs(60), ..backlog(100) };
        for backlog in
            [long, WaitingReaders { rent: Some(Duration::from_millis(1)), ..backlog(100) }]
        {
            let mut spread = spread(0);
            let helpers = (0..6).map(|second| deal(&mut spread, backlog, second).1);
            assert_eq!(Vec::from_iter(helpers), [1, 3, 7, 15, 31, 63]);
        }
    }

    #[test]
    fn tasks_that_cost_more_to_move_than_to_run_stay_until_they_are_a_crowd() {
        let tiny = |tasks| WaitingReaders { width: 1000, ..backlog(tasks) };
        assert_eq!(deal(&mut spread(1), tiny(MAX_READERS), 0), (0, 0));
        assert_eq!(deal(&mut spread(1), tiny(MAX_READERS + 10_000), 0), (10_000, 0));
    }
}
