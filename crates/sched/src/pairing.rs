//! Pairs waiting tasks with idle slots that can run them, for a bank's leader.
//!
//! [Balancing](crate::balance) is quick because it goes by numbers alone: it knows no types, and a task that is shed
//! may come straight back. So it can leave a task beside an idle slot for good. Pairing takes what has been left for a
//! while, and names the type, the worker that has the task and the one that is to get it.

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::opening::{MAX_LISTED, Opening, Requirement};
use allback_protocol::{BankId, WorkerId};

use crate::balance::WorkerLoad;
use crate::tuning::{OPENING_LASTS, PAIRING_LASTS, PAIRING_PATIENCE};

/// Since when something has been so at every look.
#[derive(Clone, Copy, Default)]
pub struct Streak(Option<Time>);

/// How one worker's slots have lately fared.
#[derive(Default)]
pub struct SlotWatch {
    idle: Streak,
    /// Of having been idle, and given nothing, while tasks waited.
    unfed: Streak,
    /// How many tasks it had been given at the last look.
    delivered: u64,
    /// The last bank that was told of its slots, when that was, and how many tasks it had then been given.
    opened: Option<(BankId, Time, u64)>,
}

/// A worker with idle slots.
pub struct Taker {
    /// Which one.
    pub worker: WorkerId,
    idle: u32,
    /// How many more tasks would last it until it is next paired.
    stock: u32,
}

/// Waiting tasks in one place.
#[derive(Clone, Copy)]
pub struct Stock {
    /// The worker that has them, or else they are in the bank's queues.
    pub at: Option<WorkerId>,
    /// What they require.
    pub of: Requirement,
    /// How many they are.
    pub tasks: u32,
}

impl Streak {
    /// Notes whether it is so now.
    pub fn note(&mut self, is_so: bool, now: Time) {
        self.0 = is_so.then(|| self.0.unwrap_or(now));
    }

    /// Whether it has lasted for longer than balancing takes.
    pub fn is_long(self, now: Time) -> bool {
        self.0.is_some_and(|since| now >= since + PAIRING_PATIENCE)
    }
}

impl SlotWatch {
    /// Notes the worker's `load`, how many tasks have ever been `delivered` to it, and whether any wait in the cluster.
    pub fn note(&mut self, load: WorkerLoad, delivered: u64, do_tasks_wait: bool, now: Time) {
        let is_fed = std::mem::replace(&mut self.delivered, delivered) != delivered;
        self.idle.note(load.has_free_slot(), now);
        self.unfed.note(load.has_free_slot() && do_tasks_wait && !is_fed, now);
    }

    /// Whether its idle slots are to be paired, if it has any.
    pub fn is_seeking(&self, now: Time) -> bool {
        self.idle.is_long(now) || self.opened.is_some_and(|(_, at, _)| now < at + PAIRING_LASTS)
    }

    /// Whether it seems unable to run what waits.
    pub fn is_passed_over(&self, now: Time) -> bool {
        self.unfed.is_long(now)
    }

    /// Whether tasks may be on their way from `bank`. Other banks' are not waited for, or one whose tasks never came
    /// could keep all the rest out.
    pub fn expects(&self, bank: BankId, delivered: u64, now: Time) -> bool {
        self.opened
            .is_some_and(|it| (it.0, it.2) == (bank, delivered) && now < it.1 + OPENING_LASTS)
    }

    /// Notes that `bank` has been told of an opening here.
    pub fn open_to(&mut self, bank: BankId, delivered: u64, now: Time) {
        self.opened = Some((bank, now, delivered));
    }
}

impl Taker {
    /// A worker with this `load`, if a slot is idle.
    pub fn new(worker: WorkerId, WorkerLoad { demand, tasks }: WorkerLoad) -> Option<Taker> {
        // What it wants lasts for less than a tick, if its tasks are short.
        let stock = demand.want.saturating_sub(demand.width).saturating_mul(2);
        (tasks < demand.width).then(|| Taker { worker, idle: demand.width - tasks, stock })
    }
}

/// How many tasks have each requirement.
pub fn totals(stocks: &[Stock]) -> Vec<(Requirement, u32)> {
    let mut totals = BTreeMap::<_, u32>::new();
    for stock in stocks.iter().filter(|stock| stock.tasks > 0) {
        let total = totals.entry(stock.of).or_default();
        *total = total.saturating_add(stock.tasks);
    }
    totals.into_iter().take(MAX_LISTED).collect()
}

/// Divides the `waiting` tasks among the `takers` that `can_run` them: one for each idle slot, and then half of the rest.
pub fn openings(
    waiting: &[(Requirement, u32)],
    takers: &mut [Taker],
    can_run: impl Fn(WorkerId, Requirement) -> bool,
) -> Vec<Opening> {
    let mut openings = Vec::new();
    for &(of, mut left) in waiting {
        let mut chosen = Vec::new();
        for taker in takers.iter_mut().filter(|it| it.idle >= of.slots() && can_run(it.worker, of))
        {
            let tasks = (taker.idle / of.slots()).min(left);
            if tasks == 0 {
                break;
            }
            (taker.idle, left) = (taker.idle - tasks * of.slots(), left - tasks);
            // A wide task that waited there would keep small ones out.
            let stock = if of.extra_slots == 0 { taker.stock } else { 0 };
            chosen.push((Opening { of, tasks, to: taker.worker }, stock));
        }
        let part = left / 2 / chosen.len().max(1) as u32;
        let stocked = |(it, stock): (Opening, u32)| Opening {
            tasks: it.tasks.saturating_add(stock.min(part)),
            ..it
        };
        openings.extend(chosen.into_iter().map(stocked));
    }
    openings.truncate(MAX_LISTED);
    openings
}

/// Takes the `openings` off the `stocks`, the earlier first, and says what that asks of which workers.
pub fn fill(openings: Vec<Opening>, stocks: &mut [Stock]) -> Vec<(WorkerId, Opening)> {
    let mut orders = Vec::new();
    for Opening { of, tasks: mut left, to } in openings {
        for stock in stocks.iter_mut().filter(|it| it.of == of && it.tasks > 0 && it.at != Some(to))
        {
            let tasks = stock.tasks.min(left);
            if tasks == 0 {
                break;
            }
            (stock.tasks, left) = (stock.tasks - tasks, left - tasks);
            orders.extend(stock.at.map(|from| (from, Opening { of, tasks, to })));
        }
    }
    orders
}
