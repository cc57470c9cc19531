//! Nested unsaved tables: a line of loans in which each table contains the one before
//! (journal/bugs/stubs-of-unknown-contents.md).
//!
//! Worker 0 owns every loan. The line may come back to it as a loan too, so that it hears of one table
//! by two ways and in either order. No bank knows what an unsaved table contains, so only workers'
//! handles keep that. Claims, stubs and fenced workers that carry on are in [the model of one unsaved
//! table](crate::unsaved_tables).

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// Nothing is freed that a live worker holds, however deep inside another table.
pub const NO_EARLY_FREE: &str = "no early free";
/// No worker takes a table for saved before it is.
pub const SAVED_IN_TIME: &str = "saved before it counts";

const WORKERS: usize = 3;
const TABLES: usize = 3;
const OWNER: usize = 0;

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct NestedModel {
    /// How many loans may be made.
    pub loans: u8,
    /// How many fences and timeouts there may be.
    pub faults: u8,
    /// Whether a run may leave a reference on its worker.
    pub may_keep: bool,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get nested tables wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A datagram lists only what the outermost table contains. Whoever is not told the contents of an
    /// unsaved table clears no epoch, which is not enough.
    ListIsCutShort,
    /// A datagram names an unsaved table inside another, and does not carry it.
    InnerTableIsNotCarried,
    /// A return holds back the table that it names, and none inside that.
    ReturnHoldsBackOnlyTheOutermost,
    /// The same for an owner that gives its line up.
    GivingUpHoldsBackOnlyTheOutermost,
    /// A worker that has a share of an unsaved table takes that to keep what is inside.
    ShareIsTakenToKeepContents,
}

/// Table `n` contains table `n - 1`.
type Table = usize;
type LoanNo = u8;

/// What a worker knows of a table, or a datagram says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    #[default]
    Unknown,
    Unsaved,
    /// Unsaved, with contents that it was not told. Only a flaw makes one.
    Unlisted,
    Saved,
}

type Standings = [Standing; TABLES];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    is_fenced: bool,
    cleared: u8,
    shares: [bool; TABLES],
    standings: Standings,
    kept: Option<Table>,
}

/// Where a line of runs has got to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Tip {
    Here(Table),
    Lent(Table, LoanNo),
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Line {
    worker: usize,
    /// Its loan and the table that came with that, unless it is the owner's own.
    loan: Option<(LoanNo, Table)>,
    epoch: u8,
    tip: Tip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Datagram {
    loan: LoanNo,
    /// The borrower, or none if this is the return.
    to: Option<usize>,
    epoch: u8,
    tip: Tip,
    list: Standings,
}

/// Everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    epoch: u8,
    /// A share of each is held back until every live worker has cleared this epoch.
    held_back: [u8; TABLES],
    /// How many tables are put, and how many of those are saved.
    put: usize,
    saved: usize,
    freed: [bool; TABLES],
    workers: [Worker; WORKERS],
    lines: BTreeSet<Line>,
    network: BTreeSet<Datagram>,
    loans: u8,
    faults: u8,
}

/// A step. The first numbers are positions among the lines, the datagrams or the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A run puts a table that contains its own, and gives that to its child.
    Wrap(usize),
    /// A run has no child, and may leave its table on the worker.
    End(usize, bool),
    /// A task is lent to a worker.
    Lend(usize, usize),
    /// A loan is returned, once its tasks have ended or been lent on.
    Return(usize),
    /// The owner stops waiting for a return, and drops its line.
    GiveUp(usize),
    /// A datagram arrives.
    Receive(usize),
    /// A worker saves a table, or hears that another has.
    Save(usize, Table),
    /// A worker gets a share of a table that it can reach.
    GetShare(usize, Table),
    /// A worker clears the bank's epoch.
    Clear(usize),
    /// The bank fences a worker.
    Fence(usize),
}

impl Tip {
    fn table(self) -> Option<Table> {
        if let Tip::Here(table) | Tip::Lent(table, _) = self { Some(table) } else { None }
    }
}

impl Worker {
    /// The tables to which it has handles because it has one to `outer`.
    fn closure(&self, outer: Option<Table>) -> Vec<Table> {
        let inner = |&table: &Table| {
            table.checked_sub(1).filter(|_| self.standings[table] == Standing::Unsaved)
        };
        std::iter::successors(outer, inner).collect()
    }
}

impl State {
    fn live(&self) -> impl Iterator<Item = (usize, &Worker)> {
        self.workers.iter().enumerate().filter(|(_, worker)| !worker.is_fenced)
    }

    /// The tables that tasks and runs on a worker refer to.
    fn held(&self, no: usize) -> impl Iterator<Item = Table> {
        let lines = self.lines.iter().filter(move |line| line.worker == no);
        lines.filter_map(|line| line.tip.table()).chain(self.workers[no].kept)
    }

    fn reaches(&self, no: usize, table: Table) -> bool {
        self.held(no).any(|outer| self.workers[no].closure(Some(outer)).contains(&table))
    }

    fn hold_back(&mut self, no: usize, tables: impl IntoIterator<Item = Table>) {
        let epoch = self.epoch + 1;
        for table in tables.into_iter().filter(|&table| self.workers[no].shares[table]) {
            (self.held_back[table], self.epoch) = (epoch, epoch);
        }
    }

    /// Has workers drop what they cannot reach, and frees what nothing keeps. Either could only be safer later.
    fn sweep(&mut self) {
        for (no, table) in (0..WORKERS).flat_map(|no| (0..TABLES).map(move |table| (no, table))) {
            if !self.reaches(no, table) {
                let worker = &mut self.workers[no];
                (worker.shares[table], worker.standings[table]) = (false, Standing::Unknown);
            }
        }
        for table in (0..self.put).rev() {
            let keeps = |it: &Worker| it.shares[table] || it.cleared < self.held_back[table];
            let is_contained = table + 1 < self.saved && !self.freed[table + 1];
            self.freed[table] |= !is_contained && !self.live().any(|(_, worker)| keeps(worker));
        }
    }
}

impl NestedModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The closure of `outer`, or with the `flaw`, only that.
    fn closure_unless(&self, flaw: Flaw, worker: &Worker, outer: Option<Table>) -> Vec<Table> {
        if self.has(flaw) { Vec::from_iter(outer) } else { worker.closure(outer) }
    }

    fn is_backed(&self, worker: &Worker, outer: Option<Table>) -> bool {
        let needed = self.closure_unless(Flaw::ShareIsTakenToKeepContents, worker, outer);
        needed.into_iter().all(|table| worker.shares[table])
    }

    fn pack(&self, worker: &Worker, outer: Option<Table>) -> Standings {
        let mut list = Standings::default();
        for (depth, table) in worker.closure(outer).into_iter().enumerate() {
            list[table] = worker.standings[table];
            if depth > 0 && self.has(Flaw::InnerTableIsNotCarried) {
                list[table] = Standing::Saved;
            }
            let is_nested = table > 0 && list[table] == Standing::Unsaved;
            if depth > 0 && is_nested && self.has(Flaw::ListIsCutShort) {
                list[table] = Standing::Unlisted;
                break;
            }
        }
        list
    }

    fn receive(&self, state: &mut State, datagram: Datagram) -> Option<()> {
        let Datagram { loan, to, epoch, tip, list } = datagram;
        let no = to.unwrap_or(OWNER);
        let worker = &mut state.workers[no];
        (!worker.is_fenced && epoch >= worker.cleared).then_some(())?;
        for (table, standing) in worker.standings.iter_mut().enumerate() {
            if *standing == Standing::Unknown {
                *standing = list[table];
            }
        }
        if to.is_none() {
            let awaits =
                |it: &Line| it.loan.is_none() && matches!(it.tip, Tip::Lent(_, n) if n == loan);
            state.lines.extract_if(.., awaits).next()?;
        }
        let loan = to.and(tip.table()).map(|table| (loan, table));
        state.lines.insert(Line { worker: no, loan, epoch, tip });
        Some(())
    }

    /// Takes a step on one line, and gives its new tip if it stays.
    fn advance(&self, state: &mut State, line: Line, action: Action) -> Option<Option<Tip>> {
        let worker = &mut state.workers[line.worker];
        match (action, line.tip, line.loan) {
            (Action::Wrap(_), Tip::Here(table), _) if table + 1 < TABLES => {
                (worker.shares[table + 1], worker.standings[table + 1]) = (true, Standing::Unsaved);
                state.put += 1;
                Some(Some(Tip::Here(table + 1)))
            }
            (Action::End(_, keeps), Tip::Here(table), _) if !keeps || line.loan.is_some() => {
                worker.kept = keeps.then_some(table);
                Some(Some(Tip::End))
            }
            (Action::Lend(_, to), Tip::Here(table), loan) if to != line.worker => {
                (state.loans < self.loans).then_some(())?;
                state.loans += 1;
                let epoch = if loan.is_some() { line.epoch } else { state.epoch };
                let (tip, list) = (line.tip, self.pack(worker, Some(table)));
                state.network.insert(Datagram {
                    loan: state.loans,
                    to: Some(to),
                    epoch,
                    tip,
                    list,
                });
                Some(Some(Tip::Lent(table, state.loans)))
            }
            (Action::Return(_), Tip::Lent(..) | Tip::End, Some((loan, borrowed))) => {
                self.is_backed(worker, worker.kept).then_some(())?;
                let Line { epoch, tip, .. } = line;
                let list = self.pack(worker, tip.table());
                let flaw = Flaw::ReturnHoldsBackOnlyTheOutermost;
                let named = self.closure_unless(flaw, worker, tip.table());
                state.hold_back(line.worker, named.into_iter().filter(|&table| table > borrowed));
                state.network.insert(Datagram { loan, to: None, epoch, tip, list });
                Some(None)
            }
            (Action::GiveUp(_), Tip::Lent(table, _), None) => {
                let flaw = Flaw::GivingUpHoldsBackOnlyTheOutermost;
                let lent = self.closure_unless(flaw, worker, Some(table));
                state.hold_back(OWNER, lent);
                Some(None)
            }
            _ => None,
        }
    }

    fn tend(&self, state: &mut State, no: usize, action: Action) -> Option<()> {
        let mut worker = state.workers[no];
        (!worker.is_fenced).then_some(())?;
        match action {
            Action::Save(_, table) if worker.standings[table] == Standing::Unsaved => {
                let is_ready =
                    |inner| worker.shares[inner] && worker.standings[inner] == Standing::Saved;
                table.checked_sub(1).is_none_or(is_ready).then_some(())?;
                worker.standings[table] = Standing::Saved;
                state.saved = state.saved.max(table + 1);
            }
            Action::GetShare(_, table) if state.reaches(no, table) => {
                worker.shares[table] = true;
            }
            Action::Clear(_) if !worker.standings.contains(&Standing::Unlisted) => {
                let is_free = |line: &Line| match line.loan {
                    Some(_) => line.epoch == state.epoch,
                    None => self.is_backed(&worker, line.tip.table()),
                };
                state.lines.iter().filter(|line| line.worker == no).all(is_free).then_some(())?;
                worker.cleared = state.epoch;
            }
            Action::Fence(_) => {
                state.hold_back(no, 0..TABLES);
                state.lines.retain(|line| line.worker != no);
                worker = Worker { is_fenced: true, ..Worker::default() };
            }
            _ => return None,
        }
        state.workers[no] = worker;
        Some(())
    }
}

impl Model for NestedModel {
    type State = State;
    type Action = Action;

    /// The owner has just put the innermost table.
    fn init_states(&self) -> Vec<State> {
        let mut state = State { put: 1, ..State::default() };
        let owner = &mut state.workers[OWNER];
        (owner.shares[0], owner.standings[0]) = (true, Standing::Unsaved);
        state.lines.insert(Line { worker: OWNER, loan: None, epoch: 0, tip: Tip::Here(0) });
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let may_fail = state.faults < self.faults;
        // Clearing before only an epoch keeps some table would only refuse more.
        let is_shared = |table: Table| state.live().any(|(_, worker)| worker.shares[table]);
        let is_any_held_back = (0..state.put).any(|it| !is_shared(it) && !state.freed[it]);
        // The two borrowers are alike.
        let borrowers = if state.loans == 0 { 1..2 } else { 0..WORKERS };
        actions.extend((0..state.network.len()).map(Action::Receive));
        for n in 0..state.lines.len() {
            actions.extend([Action::Wrap(n), Action::End(n, false), Action::Return(n)]);
            actions.extend(self.may_keep.then_some(Action::End(n, true)));
            actions.extend(borrowers.clone().map(|to| Action::Lend(n, to)));
            actions.extend(may_fail.then_some(Action::GiveUp(n)));
        }
        for no in 0..WORKERS {
            let chores = |table| [Action::Save(no, table), Action::GetShare(no, table)];
            actions.extend((0..TABLES).flat_map(chores));
            actions.extend(is_any_held_back.then_some(Action::Clear(no)));
            actions.extend(may_fail.then_some(Action::Fence(no)));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        state.faults += u8::from(matches!(action, Action::GiveUp(_) | Action::Fence(_)));
        match action {
            Action::Receive(n) => {
                let datagram = state.network.take(last.network.iter().nth(n)?)?;
                self.receive(&mut state, datagram)?
            }
            Action::Wrap(n)
            | Action::End(n, _)
            | Action::Lend(n, _)
            | Action::Return(n)
            | Action::GiveUp(n) => {
                let line = state.lines.take(last.lines.iter().nth(n)?)?;
                let tip = self.advance(&mut state, line, action)?;
                state.lines.extend(tip.map(|tip| Line { tip, ..line }));
            }
            Action::Save(no, _)
            | Action::GetShare(no, _)
            | Action::Clear(no)
            | Action::Fence(no) => self.tend(&mut state, no, action)?,
        }
        state.sweep();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_EARLY_FREE, |_, state| {
                let mut held = state.live().flat_map(|(no, _)| state.held(no));
                held.all(|outer| !state.freed[..=outer].contains(&true))
            }),
            Property::<Self>::always(SAVED_IN_TIME, |_, state| {
                state.live().all(|(_, it)| !it.standings[state.saved..].contains(&Standing::Saved))
            }),
            Property::<Self>::sometimes("all are freed, though one was saved", |_, state| {
                state.freed == [true; TABLES] && state.saved > 0
            }),
        ]
    }
}
