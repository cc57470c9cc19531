//! Circles: freeing the tables of lost loans while a bank is out of reach (journal/circles.md).
//!
//! Banks 0 and 1 hear each other. Bank 2 says nothing, but its worker is live and takes any loan that
//! it can. At any moment, bank 1 opens a table, a worker of bank 0 lends it, and bank 0 holds it back.
//! That is one step: opening it sooner or holding it back later would only keep it for longer. The
//! borrowers may lend it on. What [`crate::loans`]
//! shows of returns and claims is left out. A loan stays in the network for ever, a deposed leader
//! may tell a worker its old news at any time, and a fenced worker carries on.
//!
//! A borrower may also be **stranded**: it has borrowed a table of bank 2, of which it can get no share, so
//! it never clears an epoch for all tables.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub use crate::loans::NO_EARLY_FREE;

/// The table can be freed while a live worker is stranded.
pub const FREED_THOUGH_STRANDED: &str = "freed though a worker is stranded";

/// The worker that owns the loans.
const OWNER: usize = 0;
/// The worker of the bank that is out of reach.
const OUTSIDER: usize = 1;
/// The bank that holds the table back, and the one that opens it. All other workers are the latter's.
const HOLDER: usize = 0;
const HOME: usize = 1;

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct CircleModel {
    /// How many workers the table's home has. Any of them may be fenced.
    pub borrowers: usize,
    /// How often each bank may draw or open its circle.
    pub changes: [u8; 2],
    /// Whether the first of those workers is stranded.
    pub is_stranded: bool,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get circles wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A bank stops waiting for one that has been silent for long, whatever the table.
    SkipsAfterTimeout,
    /// All agree on the circle, and tables from before it are freed too.
    FreesOldTables,
    /// The table's home does not ask whether the holder's workers have heard of the circle.
    HomeAsksOnlyItsOwn,
    /// A table that was new in one circle is taken for new in the next.
    NewInAnEarlierCircle,
    /// The holder does not notice that the other bank has opened its circle again.
    IgnoresReopening,
    /// A worker takes a loan whose stamp it has not heard of.
    IgnoresStamps,
    /// A worker stamps its loans with what it has cleared, and not with what it has been sent.
    StampIsNotInherited,
    /// A worker believes news that is older than what it has heard.
    BelievesOldNews,
    /// The circle goes by what its workers have cleared for all tables, and not just for its own.
    WaitsForOutsideTables,
}

type Epoch = u8;

/// What a bank knows of itself, and tells the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct News {
    current: Epoch,
    cleared: Epoch,
    /// The epoch with which its circle began, if it has one.
    since: Option<Epoch>,
    /// Of the home: an epoch that the circle had cleared, and whether the table was opened after that.
    mark: Option<(Epoch, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Bank {
    own: News,
    heard: News,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    epoch: Epoch,
    keeps_to_circle: bool,
    /// For the tables whose homes are in the circle.
    cleared: Epoch,
    is_stranded: bool,
    stamp: Epoch,
    /// The epoch of the line in which it has the table.
    line: Option<Epoch>,
    is_fenced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Loan {
    to: usize,
    epoch: Epoch,
    stamp: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Table {
    Unborn,
    HeldBackUntil(Epoch),
    Freed,
}

/// Everything.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    banks: [Bank; 2],
    workers: Vec<Worker>,
    network: BTreeSet<Loan>,
    table: Table,
    changes: [u8; 2],
}

/// A step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A bank draws a circle that leaves bank 2 out, or opens it again.
    Change(usize),
    /// A bank hears the other's news.
    Exchange(usize),
    /// A worker hears its bank's epoch and circle.
    Hear(usize),
    /// A worker hears those of the very beginning.
    HearOld(usize),
    /// A worker drops any older line, and clears the epoch that it has heard of.
    Clear(usize),
    /// A worker is fenced.
    Fence(usize),
    /// A worker lends the table to another, and keeps no reference of its own.
    Lend(usize, usize),
    /// The loan at this position arrives.
    Receive(usize),
    /// The holder lets the table go.
    Free,
}

fn bank_of(worker: usize) -> usize {
    if worker == OWNER { HOLDER } else { HOME }
}

impl Bank {
    /// The later of the epochs with which the two banks began their circles, if both have one.
    fn agreed_since(&self) -> Option<Epoch> {
        Some(self.own.since?.max(self.heard.since?))
    }
}

impl CircleModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What each bank does at the end of every entry.
    fn advance(&self, state: &mut State) {
        for (id, bank) in state.banks.iter_mut().enumerate() {
            let workers = state.workers.iter().enumerate();
            let live =
                workers.filter(|&(n, it)| n != OUTSIDER && bank_of(n) == id && !it.is_fenced);
            let is_stuck = |it: &Worker| it.is_stranded && self.has(Flaw::WaitsForOutsideTables);
            let cleared = live.map(|(_, it)| if is_stuck(it) { 0 } else { it.cleared });
            bank.own.cleared = cleared.fold(bank.own.current, Epoch::min);
        }
        let home = &mut state.banks[HOME];
        let cleared = match self.has(Flaw::HomeAsksOnlyItsOwn) {
            true => home.own.cleared,
            false => home.own.cleared.min(home.heard.cleared),
        };
        if let Some(since) = home.agreed_since().filter(|&since| since <= cleared)
            && home.own.mark.is_none_or(|(marked, _)| marked < since)
        {
            home.own.mark = Some((since, state.table == Table::Unborn));
        }
    }

    fn may_free(&self, holder: &Bank, until: Epoch) -> bool {
        let is_new = |since| {
            holder.heard.mark.is_some_and(|(marked, is_after)| {
                (is_after || self.has(Flaw::FreesOldTables))
                    && (marked >= since || self.has(Flaw::NewInAnEarlierCircle))
            })
        };
        let since = match self.has(Flaw::IgnoresReopening) {
            true => holder.own.since.map(|own| own.max(holder.heard.since.unwrap_or(0))),
            false => holder.agreed_since(),
        };
        holder.own.cleared.min(holder.heard.cleared) >= until
            && (self.has(Flaw::SkipsAfterTimeout) || since.is_some_and(is_new))
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        let State { banks, workers, network, table, changes } = state;
        match action {
            Action::Change(bank) => {
                let own = &mut banks[bank].own;
                (changes[bank] < self.changes[bank]).then_some(())?;
                (changes[bank], own.current) = (changes[bank] + 1, own.current + 1);
                own.since = own.since.is_none().then_some(own.current);
            }
            Action::Exchange(bank) => {
                let (news, bank) = (banks[1 - bank].own, &mut banks[bank]);
                (bank.heard, bank.own.current) = (news, bank.own.current.max(news.current));
            }
            Action::Hear(n) => {
                let (worker, News { current, since, .. }) =
                    (&mut workers[n], banks[bank_of(n)].own);
                (!worker.is_fenced).then_some(())?;
                (worker.epoch, worker.keeps_to_circle) = (current, since.is_some());
            }
            Action::HearOld(n) => workers[n].keeps_to_circle &= !self.has(Flaw::BelievesOldNews),
            Action::Clear(n) => {
                let worker = &mut workers[n];
                (!worker.is_fenced).then_some(())?;
                worker.cleared = worker.epoch;
                worker.line = worker.line.filter(|&it| it >= worker.cleared);
                if worker.keeps_to_circle {
                    worker.stamp = worker.stamp.max(worker.cleared);
                }
            }
            Action::Fence(n) => workers[n].is_fenced = true,
            Action::Lend(from, to) => {
                let worker = &mut workers[from];
                (from != to && !(to == OUTSIDER && worker.keeps_to_circle)).then_some(())?;
                let epoch = if from == OWNER { worker.epoch } else { worker.line.take()? };
                if from == OWNER {
                    (*table == Table::Unborn).then_some(())?;
                    banks[HOLDER].own.current += 1;
                    *table = Table::HeldBackUntil(banks[HOLDER].own.current);
                }
                match to {
                    // Its bank may have come to any epoch by itself, so no stamp would stop it.
                    OUTSIDER => workers[to].line = Some(0),
                    _ => _ = network.insert(Loan { to, epoch, stamp: worker.stamp }),
                }
            }
            Action::Receive(n) => {
                let Loan { to, epoch, stamp } = *network.iter().nth(n)?;
                let worker = &mut workers[to];
                (stamp <= worker.epoch || self.has(Flaw::IgnoresStamps)).then_some(())?;
                worker.line = Some((epoch >= worker.cleared).then_some(epoch.min(worker.epoch))?);
                if !self.has(Flaw::StampIsNotInherited) {
                    worker.stamp = worker.stamp.max(stamp);
                }
            }
            Action::Free => {
                let Table::HeldBackUntil(until) = *table else { return None };
                *table = self.may_free(&banks[HOLDER], until).then_some(Table::Freed)?;
            }
        }
        Some(())
    }
}

impl Model for CircleModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (banks, network, changes) = Default::default();
        let mut workers = vec![Worker::default(); 2 + self.borrowers];
        workers[OUTSIDER + 1].is_stranded = self.is_stranded;
        vec![State { banks, workers, network, table: Table::Unborn, changes }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let count = state.workers.len();
        actions.push(Action::Free);
        actions.extend([HOLDER, HOME].map(Action::Exchange));
        actions.extend([HOLDER, HOME].map(Action::Change));
        actions.extend((0..state.network.len()).map(Action::Receive));
        actions.extend((OUTSIDER + 1..count).map(Action::Fence));
        for n in (0..count).filter(|&n| n != OUTSIDER) {
            actions.extend([Action::Hear(n), Action::HearOld(n), Action::Clear(n)]);
            // The borrowers are alike, so the line goes from each to the next, or to the outsider.
            let next = Some((n + 1).max(OUTSIDER + 1)).filter(|&next| next < count);
            actions.extend(next.into_iter().chain([OUTSIDER]).map(|to| Action::Lend(n, to)));
        }
        // Once the table is freed, all that matters is who can still come by it.
        if state.table == Table::Freed {
            actions.retain(|action| matches!(action, Action::Receive(_) | Action::Lend(..)));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut next = last.clone();
        self.step(&mut next, action)?;
        self.advance(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_EARLY_FREE, |_, state| {
                let has_table = |it: &Worker| !it.is_fenced && it.line.is_some();
                state.table != Table::Freed || !state.workers.iter().any(has_table)
            }),
            Property::<Self>::sometimes("freed while the bank is away", |_, state| {
                state.table == Table::Freed
            }),
            Property::<Self>::sometimes(FREED_THOUGH_STRANDED, |model, state| {
                let is_stranded = |it: &Worker| it.is_stranded && !it.is_fenced;
                state.table == Table::Freed
                    && (!model.is_stranded || state.workers.iter().any(is_stranded))
            }),
        ]
    }
}
