//! A table that contains another, and is passed on in loans before its home knows that (journal/nested-puts.md).
//!
//! The job is one endless chain, whose first run has put the inner table. One run wraps that in the outer. Each may pass on
//! what it has, take the inner table out, leave a reference on its worker, or take one up. Claims, renewals and the
//! bytes of the inner table are left to [the model of unsaved tables](crate::unsaved_tables).

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// No table is freed while a live worker holds it, or holds the one around it.
pub const NO_EARLY_FREE: &str = "no early free";
/// No live worker takes the outer table for saved before home has its contents and both have their copies.
pub const SAVED_IN_TIME: &str = "saved before it counts";

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct NestedModel {
    /// How many workers there are.
    pub workers: u8,
    /// How many loans may be made.
    pub loans: u8,
    /// How many fences, timeouts and refused fills there may be.
    pub faults: u8,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get nested tables wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Only the putter keeps the inner table. A stub just lists it.
    OnlyPutterKeepsContents,
    /// A table is lent though only another loan keeps what is in it.
    LendsUncoveredContents,
    /// A return holds back the outer table alone.
    ReturnHoldsBackNoContents,
    /// So does a hold that is given up.
    DropHoldsBackNoContents,
    /// The bytes are saved before home has the references.
    SavesBeforeFill,
    /// Home's record of the outer table's copies is taken to settle it.
    RecordIsEnough,
}

/// A set of the two tables.
type Tables = u8;
const INNER: Tables = 1;
const OUTER: Tables = 2;

type WorkerNo = u8;
type LoanNo = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    is_fenced: bool,
    /// While it is live, the epoch that it has cleared. After that, the last that it heard of.
    epoch: u8,
    /// Those of which its bank holds a share for it, apart from those of any task.
    shares: Tables,
    /// What a run has left here.
    kept: Tables,
    /// Whether it has the outer table as an unsaved one.
    has_unsaved: bool,
    /// Whether it has put that, and is still to fill and save it.
    is_saver: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Task {
    tables: Tables,
    /// The loan in which it is out.
    loan: Option<LoanNo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Speculation {
    worker: WorkerNo,
    /// With its owner. Without one, this is the worker's hold on the logged task.
    loan: Option<(LoanNo, WorkerNo)>,
    epoch: u8,
    /// What the loan or the epoch keeps.
    borrowed: Tables,
    /// What a hold keeps because the borrowed tables may be inside.
    cover: Tables,
    tip: Task,
}

/// Tables as a datagram names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Parcel {
    task: Task,
    epoch: u8,
    has_stub: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Loan { loan: LoanNo, owner: WorkerNo, to: WorkerNo, parcel: Parcel },
    Return { loan: LoanNo, owner: WorkerNo, parcel: Parcel },
}

/// Everything.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The one task that the bank has logged, and where.
    logged: (Task, WorkerNo),
    epoch: u8,
    /// The inner and the outer table are held back until every live worker has cleared these.
    held_back: [u8; 2],
    workers: Vec<Worker>,
    speculations: BTreeSet<Speculation>,
    network: BTreeSet<Message>,
    /// Who has the outer table's reserved id, until that is put.
    reserved_id: Option<WorkerNo>,
    is_filled: bool,
    is_recorded: bool,
    is_inner_saved: bool,
    was_kept: bool,
    loans: u8,
    faults: u8,
}

/// What a run gives its child.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// The outer table, which it puts around the inner.
    Wrap,
    /// The inner table, which it takes out of the outer.
    Open,
    /// Nothing. It leaves what it was given on the worker.
    Keep,
    /// What was left on the worker.
    TakeUp,
}

/// A step. The numbers are positions among the speculations or the messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A speculation runs its next task.
    Run(usize, Deed),
    /// A speculation lends its next task to a worker.
    Lend(usize, WorkerNo),
    /// A loan is returned, or a hold committed.
    End(usize),
    /// A hold is given up, and the logged task runs again.
    GiveUp(usize),
    /// A message arrives.
    Receive(usize),
    /// The bank fences a worker.
    Fence(WorkerNo),
    /// A worker clears the bank's epoch.
    Clear(WorkerNo),
    /// Home takes the references from the putter.
    Fill(WorkerNo),
    /// It refuses them, or the save ends for good.
    Fail(WorkerNo),
    /// Home records the putter's copies.
    Record(WorkerNo),
    /// The inner table is saved.
    SaveInner,
    /// A worker takes the outer table for saved.
    Complete(WorkerNo),
    /// A worker gets shares of what it has handles to, and gives up the others.
    Tidy(WorkerNo),
}

impl State {
    fn worker(&mut self, no: WorkerNo) -> &mut Worker {
        &mut self.workers[usize::from(no)]
    }

    fn live(&self) -> impl Iterator<Item = (WorkerNo, &Worker)> {
        (0..).zip(&self.workers).filter(|(_, worker)| !worker.is_fenced)
    }

    /// The references that users and the save have on a worker.
    fn references(&self, no: WorkerNo) -> Tables {
        let worker = self.workers[usize::from(no)];
        let here = self.speculations.iter().filter(|it| it.worker == no);
        let of_save = if worker.is_saver { OUTER } else { 0 };
        here.fold(worker.kept | of_save, |all, it| all | it.tip.tables | it.cover)
    }

    fn with_contents(&self, no: WorkerNo, tables: Tables) -> Tables {
        let is_open = tables & OUTER != 0 && self.workers[usize::from(no)].has_unsaved;
        if is_open { tables | INNER } else { tables }
    }

    fn backed(&self, no: WorkerNo) -> Tables {
        let (task, at) = self.logged;
        self.workers[usize::from(no)].shares | if at == no { task.tables } else { 0 }
    }

    fn shares(&self) -> Tables {
        self.live().fold(self.logged.0.tables, |all, (_, it)| all | it.shares)
    }

    fn freed(&self) -> Tables {
        let is_free = |table: Tables| {
            let held_back = self.held_back[usize::from(table / 2)];
            self.shares() & table == 0 && self.live().all(|(_, it)| it.epoch >= held_back)
        };
        match (is_free(OUTER), is_free(INNER)) {
            (true, true) => OUTER | INNER,
            (true, false) => OUTER,
            (false, true) if !self.is_filled => INNER,
            (false, _) => 0,
        }
    }

    /// A fenced worker is not heard.
    fn hold_back(&mut self, no: WorkerNo, tables: Tables) {
        if tables != 0 && !self.worker(no).is_fenced {
            self.epoch += 1;
            for table in [INNER, OUTER].into_iter().filter(|it| tables & it != 0) {
                self.held_back[usize::from(table / 2)] = self.epoch;
            }
        }
    }

    fn epoch_at(&self, no: WorkerNo) -> u8 {
        let worker = self.workers[usize::from(no)];
        if worker.is_fenced { worker.epoch } else { self.epoch }
    }

    fn hold_on_logged(&self) -> Speculation {
        let (tip, worker) = self.logged;
        Speculation { worker, loan: None, epoch: 0, borrowed: 0, cover: 0, tip }
    }
}

impl NestedModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn handles(&self, state: &State, no: WorkerNo) -> Tables {
        let (references, is_saver) =
            (state.references(no), state.workers[usize::from(no)].is_saver);
        match self.has(Flaw::OnlyPutterKeepsContents) && !is_saver {
            true => references,
            false => state.with_contents(no, references),
        }
    }

    /// Whether another worker can be given `tables` from a speculation.
    fn can_pass_on(&self, state: &State, from: Speculation, tables: Tables) -> bool {
        let (no, worker) = (from.worker, state.workers[usize::from(from.worker)]);
        let stub = if worker.has_unsaved && !worker.is_saver { OUTER } else { 0 };
        let covered =
            state.backed(no) & !stub | if from.loan.is_some() { from.borrowed } else { 0 };
        let unchecked =
            if tables & INNER == 0 && self.has(Flaw::LendsUncoveredContents) { INNER } else { 0 };
        state.with_contents(no, tables) & !covered & !unchecked == 0
    }

    fn run(&self, state: &mut State, mut it: Speculation, deed: Deed) -> Option<Speculation> {
        let (no, given) = (it.worker, it.tip.tables);
        it.tip.loan.is_none().then_some(())?;
        let tables = match deed {
            Deed::Wrap if given == INNER && state.reserved_id == Some(no) => {
                state.reserved_id = None;
                (state.worker(no).has_unsaved, state.worker(no).is_saver) = (true, true);
                OUTER
            }
            Deed::Open if given == OUTER && state.worker(no).has_unsaved => INNER,
            Deed::Open if given == OUTER && it.loan.is_some() && it.borrowed & OUTER != 0 => {
                it.borrowed |= INNER;
                INNER
            }
            Deed::Open if given == OUTER && state.backed(no) & OUTER != 0 => {
                state.worker(no).shares |= INNER;
                INNER
            }
            Deed::Keep if given != 0 && !state.was_kept => {
                (state.was_kept, state.worker(no).kept) = (true, given);
                0
            }
            Deed::TakeUp if given == 0 && state.worker(no).kept != 0 => {
                std::mem::take(&mut state.worker(no).kept)
            }
            _ => return None,
        };
        // Other effects would have their task claimed.
        (it.loan.is_none() || self.can_pass_on(state, it, tables)).then_some(())?;
        Some(Speculation { tip: Task { tables, loan: None }, ..it })
    }

    fn parcel(state: &State, it: Speculation, epoch: u8) -> Parcel {
        let has_stub = state.with_contents(it.worker, it.tip.tables) != it.tip.tables;
        Parcel { task: it.tip, epoch, has_stub }
    }

    fn lend(&self, state: &mut State, it: Speculation, to: WorkerNo) -> Option<Speculation> {
        let (no, loan) = (it.worker, state.loans);
        (it.tip.loan.is_none() && to != no && loan < self.loans).then_some(())?;
        self.can_pass_on(state, it, it.tip.tables).then_some(())?;
        let (owner, epoch) = it.loan.map_or((no, state.epoch_at(no)), |(_, by)| (by, it.epoch));
        let parcel = Self::parcel(state, it, epoch);
        state.network.insert(Message::Loan { loan, owner, to, parcel });
        state.loans += 1;
        Some(Speculation { tip: Task { loan: Some(loan), ..it.tip }, ..it })
    }

    /// Gives all that a parcel names.
    fn unpack(state: &mut State, no: WorkerNo, Parcel { task, has_stub, .. }: Parcel) -> Tables {
        let (is_known, worker) = (state.references(no) & OUTER != 0, state.worker(no));
        if task.tables & OUTER != 0 && !worker.is_saver && !(is_known && has_stub) {
            worker.has_unsaved = has_stub;
        }
        if has_stub { task.tables | INNER } else { task.tables }
    }

    fn receive(&self, state: &mut State, message: Message) -> Option<Speculation> {
        let is_cleared = |worker: &Worker, epoch| !worker.is_fenced && epoch < worker.epoch;
        state.network.remove(&message);
        match message {
            Message::Loan { loan, owner, to, parcel } => {
                (!is_cleared(state.worker(to), parcel.epoch)).then_some(())?;
                let (borrowed, loan) = (Self::unpack(state, to, parcel), Some((loan, owner)));
                let epoch = parcel.epoch.min(state.epoch_at(to));
                Some(Speculation { worker: to, loan, epoch, borrowed, cover: 0, tip: parcel.task })
            }
            Message::Return { loan, owner, parcel } => {
                let awaits = |it: &&Speculation| {
                    it.worker == owner && it.loan.is_none() && it.tip.loan == Some(loan)
                };
                let mut hold = *state.speculations.iter().find(awaits)?;
                if parcel.task.tables & !hold.tip.tables != 0 {
                    (!is_cleared(state.worker(owner), parcel.epoch)).then_some(())?;
                    let new = Self::unpack(state, owner, parcel) & !hold.tip.tables;
                    state.speculations.remove(&hold);
                    let older = if hold.borrowed == 0 { parcel.epoch } else { hold.epoch };
                    (hold.epoch, hold.borrowed) = (older.min(parcel.epoch), hold.borrowed | new);
                    hold.cover |= hold.tip.tables & state.backed(owner);
                }
                state.speculations.remove(&hold);
                Some(Speculation { tip: parcel.task, ..hold })
            }
        }
    }

    /// Whether all that outlasts a speculation which was taken out of `state` has a share.
    fn can_end(&self, state: &State, it: Speculation) -> bool {
        it.borrowed & self.handles(state, it.worker) & !state.backed(it.worker) == 0
    }

    fn end(&self, state: &mut State, it: Speculation) -> Option<Option<Speculation>> {
        let (no, tables) = (it.worker, it.tip.tables);
        self.can_end(state, it).then_some(())?;
        let Some((loan, owner)) = it.loan else {
            let is_settled =
                state.with_contents(no, tables) == tables && tables & !state.backed(no) == 0;
            (is_settled && !state.worker(no).is_fenced).then_some(())?;
            state.worker(no).shares |= state.backed(no) & self.handles(state, no);
            state.logged = (Task { loan: None, ..it.tip }, no);
            return Some(Some(Speculation { tip: it.tip, ..state.hold_on_logged() }));
        };
        let forgets = self.has(Flaw::ReturnHoldsBackNoContents);
        let passed_on = if forgets { tables } else { state.with_contents(no, tables) };
        state.hold_back(no, passed_on & !it.borrowed);
        state.network.insert(Message::Return {
            loan,
            owner,
            parcel: Self::parcel(state, it, it.epoch),
        });
        Some(None)
    }

    fn give_up(&self, state: &mut State, it: Speculation) -> Option<Speculation> {
        let (no, tables) = (it.worker, it.tip.tables | it.cover);
        (it.loan.is_none() && !state.worker(no).is_fenced && self.can_end(state, it))
            .then_some(())?;
        if it.tip.loan.is_some() {
            let forgets = self.has(Flaw::DropHoldsBackNoContents);
            let lent = if forgets { tables } else { state.with_contents(no, tables) };
            state.hold_back(no, lent & state.backed(no));
        }
        Some(state.hold_on_logged())
    }

    fn fence(&self, state: &mut State, no: WorkerNo) -> Option<Option<Speculation>> {
        let (heir, _) = state.live().find(|&(it, _)| it != no)?;
        let (epoch, backed) = (state.epoch, state.backed(no));
        state.hold_back(no, backed);
        (state.worker(no).is_fenced, state.worker(no).epoch) = (true, epoch);
        if state.logged.1 != no {
            return Some(None);
        }
        state.logged.1 = heir;
        let parcel = Parcel { task: state.logged.0, epoch, has_stub: false };
        Self::unpack(state, heir, parcel);
        Some(Some(state.hold_on_logged()))
    }

    fn tend(&self, state: &mut State, no: WorkerNo, action: Action) -> Option<()> {
        let (Worker { is_saver, has_unsaved, .. }, backed) = (*state.worker(no), state.backed(no));
        let handles = self.handles(state, no);
        match action {
            Action::Fill(_) if is_saver && backed & INNER != 0 => state.is_filled = true,
            Action::Fail(_) if is_saver && !state.is_recorded => state.worker(no).is_saver = false,
            Action::Record(_)
                if is_saver && (state.is_filled || self.has(Flaw::SavesBeforeFill)) =>
            {
                state.is_recorded = true
            }
            Action::Complete(_) if has_unsaved && state.is_recorded => {
                (state.is_inner_saved || self.has(Flaw::RecordIsEnough)).then_some(())?;
                (state.worker(no).has_unsaved, state.worker(no).is_saver) = (false, false);
            }
            Action::Tidy(_) => {
                let reserved_id = if state.reserved_id == Some(no) { OUTER } else { 0 };
                state.worker(no).shares = handles | reserved_id;
            }
            Action::Clear(_) => {
                let relies =
                    |it: &Speculation| it.loan.is_some() || it.borrowed & handles & !backed != 0;
                let mut old = state
                    .speculations
                    .iter()
                    .filter(|it| it.worker == no && it.epoch < state.epoch);
                (!old.any(relies)).then_some(())?;
                state.worker(no).epoch = state.epoch;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for NestedModel {
    type State = State;
    type Action = Action;

    /// The outer table's id is with the worker that has put the inner one, or with another.
    fn init_states(&self) -> Vec<State> {
        let begin = |putter: WorkerNo| {
            let mut state = State {
                logged: (Task { tables: 0, loan: None }, 0),
                epoch: 0,
                held_back: [0; 2],
                workers: vec![Worker::default(); self.workers.into()],
                speculations: BTreeSet::new(),
                network: BTreeSet::new(),
                reserved_id: Some(putter),
                is_filled: false,
                is_recorded: false,
                is_inner_saved: false,
                was_kept: false,
                loans: 0,
                faults: 0,
            };
            state.worker(0).shares = INNER;
            state.worker(putter).shares |= OUTER;
            let tip = Task { tables: INNER, loan: None };
            state.speculations.insert(Speculation { tip, ..state.hold_on_logged() });
            state
        };
        vec![begin(0), begin(1)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let may_fail = state.faults < self.faults;
        actions.extend((0..state.network.len()).map(Action::Receive));
        actions.extend(state.is_recorded.then_some(Action::SaveInner));
        for n in 0..state.speculations.len() {
            let deeds = [Deed::Wrap, Deed::Open, Deed::Keep, Deed::TakeUp];
            actions.extend(deeds.map(|deed| Action::Run(n, deed)));
            actions.extend((0..self.workers).map(|to| Action::Lend(n, to)));
            actions.push(Action::End(n));
            actions.extend(may_fail.then_some(Action::GiveUp(n)));
        }
        for (no, _) in state.live() {
            let chores = [Action::Fill, Action::Record, Action::Complete, Action::Tidy];
            actions.extend(chores.map(|chore| chore(no)));
            // Clearing earlier would only refuse more.
            actions.extend((state.shares() != OUTER | INNER).then_some(Action::Clear(no)));
            actions.extend([Action::Fence(no), Action::Fail(no)].into_iter().filter(|_| may_fail));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut next = last.clone();
        let state = &mut next;
        state.faults +=
            u8::from(matches!(action, Action::GiveUp(_) | Action::Fence(_) | Action::Fail(_)));
        let mut take = |n| state.speculations.take(last.speculations.iter().nth(n)?);
        let speculation = match action {
            Action::Run(n, deed) => Some(take(n).and_then(|it| self.run(state, it, deed))?),
            Action::Lend(n, to) => Some(take(n).and_then(|it| self.lend(state, it, to))?),
            Action::End(n) => take(n).and_then(|it| self.end(state, it))?,
            Action::GiveUp(n) => Some(take(n).and_then(|it| self.give_up(state, it))?),
            Action::Receive(n) => Some(self.receive(state, *last.network.iter().nth(n)?)?),
            Action::Fence(no) => self.fence(state, no)?,
            Action::SaveInner => {
                state.is_inner_saved = true;
                None
            }
            Action::Clear(no)
            | Action::Fill(no)
            | Action::Fail(no)
            | Action::Record(no)
            | Action::Complete(no)
            | Action::Tidy(no) => self.tend(state, no, action).map(|()| None)?,
        };
        state.speculations.extend(speculation);
        // An unsaved table goes with its last handle.
        for no in 0..self.workers {
            state.worker(no).has_unsaved &= state.references(no) & OUTER != 0;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_EARLY_FREE, |_, state| {
                let held = state.live().fold(0, |all, (no, _)| all | state.references(no));
                state.freed() & if held & OUTER != 0 { OUTER | INNER } else { held } == 0
            }),
            Property::<Self>::always(SAVED_IN_TIME, |_, state| {
                let trusts =
                    |(no, it): (_, &Worker)| !it.has_unsaved && state.references(no) & OUTER != 0;
                state.is_filled && state.is_recorded && state.is_inner_saved
                    || state.logged.0.tables & OUTER == 0 && !state.live().any(trusts)
            }),
            Property::<Self>::sometimes("a kept table outlives its putter unfilled", |_, state| {
                let is_dead = |it: &Worker| it.is_saver && it.is_fenced;
                let keeps = |it: &Worker| it.kept == OUTER && it.shares == OUTER | INNER;
                !state.is_filled
                    && state.workers.iter().any(is_dead)
                    && state.live().any(|(_, it)| keeps(it))
            }),
            Property::<Self>::sometimes("the outer table counts", |_, state| {
                state.logged.0.tables == OUTER
            }),
            Property::<Self>::sometimes("both are freed after a loss", |_, state| {
                state.freed() == OUTER | INNER && state.faults > 0 && state.reserved_id.is_none()
            }),
        ]
    }
}
