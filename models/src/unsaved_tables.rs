//! Unsaved tables and stubs: a table that is passed on in loans before any disk has it
//! (journal/drafts.md).
//!
//! The job is one chain, as in [the model of loans](crate::loans), with the same network and faults. One
//! of its runs puts a table in a reserved id. Each run may pass the table on or drop it, leave a
//! reference on its worker, or take up one that was left there.
//!
//! A worker's own speculation that cannot be committed yet is a hold (journal/one-put.md). It may last
//! for any number of epochs, renew the claims below it, and be given up, which runs the logged task
//! again.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// No live worker holds the table once it is freed.
pub const NO_EARLY_FREE: &str = "no early free";
/// The bank knows of no task with the table, and no live worker takes it for saved, before it is.
pub const SAVED_IN_TIME: &str = "saved before it counts";
/// Whoever holds a stub will see the table saved, or else its saver gone.
pub const NO_ENDLESS_WAIT: &str = "no endless wait";
/// A worker's own tasks wait for another's save only in a hold that came of a return, and so can be
/// given up, or if one has taken up a reference that was left.
pub const ONLY_ORPHANS_LOSE: &str = "only orphans lose a table";

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct UnsavedModel {
    /// How many workers there are.
    pub workers: u8,
    /// How many tasks the chain has.
    pub tasks: u8,
    /// How many loans may be made.
    pub loans: u8,
    /// How many renewals may be sent.
    pub renewals: u8,
    /// How many fences and timeouts there may be.
    pub faults: u8,
    /// Whether the table is too large for a datagram.
    pub is_large: bool,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get unsaved tables wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A cut does not wait for the save.
    CutWaitsForNothing,
    /// A borrower holds nothing back when it passes on a table of its own.
    ReturnHoldsNothingBack,
    /// Nor does it when it drops a speculation that has lent one.
    DropHoldsNothingBack,
    /// A fence holds back the tables of a worker's tasks, but not its reserved ids and other handles.
    FenceForgetsHandles,
    /// An owner clears an epoch though it has no share yet of a table that came in a return.
    ClearsWhileLoose,
    /// An owner takes a return with a new table from an epoch that it has cleared.
    TakesOldReturns,
    /// A speculation ends before a reference that it has left on its worker has a share.
    KeptWithoutShare,
    /// A lender leaves the bytes behind, and does not say so.
    StubIsUnmarked,
    /// A lender leaves the bytes behind, and does not save them.
    SaverSavesNothing,
    /// A return leaves the bytes behind, and does not say so.
    ReturnedStubIsUnmarked,
    /// A hold is given up, and the table that it has lent is not held back.
    GivingUpHoldsNothingBack,
    /// A claim renews the next one in its worker's epoch, and not in its own.
    RenewsInALaterEpoch,
    /// An owner takes a table that came in a return for its own, and so will not give up the hold.
    ReturnIsTakenForOwn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Task {
    depth: u8,
    has_table: bool,
}

type WorkerNo = u8;
type LoanNo = u8;

/// What a worker has of the table besides a handle, or what a datagram has besides its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum UnsavedTable {
    /// Nothing, which says that it is saved.
    None,
    Whole,
    Stub(WorkerNo),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Worker {
    is_live: bool,
    /// While it is live, the epoch that it has cleared. After that, the last that it heard of.
    epoch: u8,
    /// Whether its bank holds a share for it, apart from that of any task.
    has_share: bool,
    unsaved_table: UnsavedTable,
    is_saving: bool,
    /// Whether a run has left a reference here.
    keeps: bool,
}

/// Where a line of runs has got to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Tip {
    Here(Task),
    Lent(Task, LoanNo),
    Claimed(Task, WorkerNo, LoanNo),
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Cover {
    Own,
    Loan(LoanNo, WorkerNo),
    Claim(LoanNo),
}

/// What keeps the table for a speculation, besides any share of its worker's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Hold {
    Nothing,
    /// Its cover: its first task has the table.
    Cover,
    /// Only its epoch: the table came in a return.
    Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Speculation {
    worker: WorkerNo,
    cover: Cover,
    hold: Hold,
    epoch: u8,
    tip: Tip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Loan {
        loan: LoanNo,
        owner: WorkerNo,
        to: WorkerNo,
        epoch: u8,
        task: Task,
        unsaved_table: UnsavedTable,
    },
    Return {
        loan: LoanNo,
        owner: WorkerNo,
        epoch: u8,
        tip: Tip,
        unsaved_table: UnsavedTable,
    },
    Renewal {
        claim: LoanNo,
        to: WorkerNo,
        epoch: u8,
    },
}

/// The one task that the bank has logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Logged {
    task: Task,
    worker: WorkerNo,
    claim: Option<LoanNo>,
    has_arrived: bool,
}

/// Everything.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    logged: Option<Logged>,
    epoch: u8,
    /// A share of the table is held back until every live worker has cleared this epoch.
    held_back: u8,
    workers: Vec<Worker>,
    speculations: BTreeSet<Speculation>,
    network: BTreeSet<Message>,
    taken: BTreeSet<LoanNo>,
    /// Who has the reserved id, until the table is put.
    reserved_id: Option<WorkerNo>,
    is_saved: bool,
    /// Whether any run has left a reference on its worker, and whether any has taken that up.
    was_kept: bool,
    was_taken_up: bool,
    loans: u8,
    renewals: u8,
    faults: u8,
}

/// What a run does about the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// Gives its child what it was given.
    Pass,
    /// Gives its child nothing.
    Drop,
    /// Leaves it on the worker, and gives its child nothing.
    Keep,
    /// Gives its child the reference that was left on the worker.
    TakeUp,
    /// Puts it, and gives it to its child.
    Put,
}

/// A step. The numbers are positions among the speculations or the messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The logged task reaches its worker.
    Deliver,
    /// A speculation runs its next task.
    Run(usize, Deed),
    /// A speculation lends its next task to a worker.
    Lend(usize, WorkerNo),
    /// A borrowed speculation is returned, with a claim for its next task if that is still here.
    Return(usize),
    /// A message arrives.
    Receive(usize),
    /// A worker commits the speculation that it was delivered.
    Commit(usize),
    /// An owner gives up on a loan, and takes the task back.
    TakeBack(usize),
    /// A hold or a claim renews the claim that came of it.
    Renew(usize),
    /// A worker gives up on a speculation.
    Drop(usize),
    /// The bank fences a worker, or that leaves.
    Fence(WorkerNo),
    /// A worker clears the bank's epoch.
    Clear(WorkerNo),
    /// A worker's save ends, or it hears that another's has.
    Save(WorkerNo),
    /// A worker gets a share from the table's home.
    GetShare(WorkerNo),
    /// A worker that has no handle gives up its share.
    DropShare(WorkerNo),
}

impl Tip {
    fn has_table(self) -> bool {
        matches!(self, Tip::Here(it) | Tip::Lent(it, _) | Tip::Claimed(it, ..) if it.has_table)
    }
}

impl State {
    fn worker(&mut self, no: WorkerNo) -> &mut Worker {
        &mut self.workers[usize::from(no)]
    }

    fn live(&self) -> impl Iterator<Item = (WorkerNo, &Worker)> {
        (0..).zip(&self.workers).filter(|(_, worker)| worker.is_live)
    }

    fn is_logged(&self) -> bool {
        self.logged.is_some_and(|logged| logged.task.has_table)
    }

    fn has_shares(&self) -> bool {
        self.is_logged() || self.live().any(|(_, worker)| worker.has_share)
    }

    fn is_freed(&self) -> bool {
        !self.has_shares() && self.live().all(|(_, worker)| worker.epoch >= self.held_back)
    }

    fn has_handle(&self, no: WorkerNo) -> bool {
        let Worker { keeps, is_saving, .. } = self.workers[usize::from(no)];
        keeps
            || is_saving
            || self.speculations.iter().any(|it| it.worker == no && it.tip.has_table())
    }

    /// Whether the bank has a share for this worker, or for its task.
    fn is_backed(&self, no: WorkerNo) -> bool {
        let is_here = |it: Logged| it.worker == no && it.has_arrived && it.task.has_table;
        self.workers[usize::from(no)].has_share || self.logged.is_some_and(is_here)
    }

    /// The epoch as a worker knows it.
    fn epoch_at(&self, no: WorkerNo) -> u8 {
        let worker = self.workers[usize::from(no)];
        if worker.is_live { self.epoch } else { worker.epoch }
    }

    fn hold_back(&mut self) {
        self.epoch += 1;
        self.held_back = self.epoch;
    }

    /// A fenced worker is not heard.
    fn hold_back_for(&mut self, no: WorkerNo) {
        if self.worker(no).is_live {
            self.hold_back();
        }
    }

    /// Logs a task for a worker, or for a live one if that is fenced.
    fn log(&mut self, task: Task, worker: WorkerNo, claim: Option<LoanNo>) {
        let (live, _) = self.live().next().expect("one is never fenced");
        let (worker, claim) =
            if self.worker(worker).is_live { (worker, claim) } else { (live, None) };
        self.logged = Some(Logged { task, worker, claim, has_arrived: false });
    }

    /// The table is about to be named on a worker, by a datagram or a delivery that has `sent` with it.
    fn unpack(&mut self, no: WorkerNo, sent: UnsavedTable) {
        let is_in_use = self.has_handle(no);
        let unsaved_table = &mut self.worker(no).unsaved_table;
        if !is_in_use
            || matches!((*unsaved_table, sent), (UnsavedTable::Stub(_), UnsavedTable::None))
        {
            *unsaved_table = sent;
        }
    }

    fn take(&mut self, wanted: impl Fn(&Speculation) -> bool) -> Option<Speculation> {
        self.speculations.extract_if(.., |speculation| wanted(speculation)).next()
    }
}

impl UnsavedModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn deliver(&self, state: &mut State) -> Option<Speculation> {
        let logged = state.logged.as_mut().filter(|logged| !logged.has_arrived)?;
        logged.has_arrived = true;
        let Logged { task, worker, claim, .. } = *logged;
        if task.has_table {
            state.unpack(worker, UnsavedTable::None);
        }
        let claimed =
            state.take(|it| it.worker == worker && claim.map(Cover::Claim) == Some(it.cover));
        if claim.is_some() && claimed.is_none() && task.has_table {
            state.hold_back();
        }
        let hold = if task.has_table { Hold::Cover } else { Hold::Nothing };
        let fresh = Speculation { worker, cover: Cover::Own, hold, epoch: 0, tip: Tip::Here(task) };
        Some(Speculation { cover: Cover::Own, ..claimed.unwrap_or(fresh) })
    }

    fn receive(&self, state: &mut State, message: Message) -> Option<Speculation> {
        let is_cleared = |worker: &Worker, epoch| worker.is_live && epoch < worker.epoch;
        match message {
            Message::Loan { loan, owner, to, epoch, task, unsaved_table } => {
                (!is_cleared(state.worker(to), epoch) && state.taken.insert(loan)).then_some(())?;
                if task.has_table {
                    state.unpack(to, unsaved_table);
                }
                let hold = if task.has_table { Hold::Cover } else { Hold::Nothing };
                let (cover, epoch) = (Cover::Loan(loan, owner), epoch.min(state.epoch_at(to)));
                Some(Speculation { worker: to, cover, hold, epoch, tip: Tip::Here(task) })
            }
            Message::Return { loan, owner, epoch, tip, unsaved_table } => {
                let awaits = |it: &Speculation| {
                    matches!(it.tip, Tip::Lent(_, lent) if lent == loan)
                        && it.worker == owner
                        && !matches!(it.cover, Cover::Loan(..))
                };
                let mut speculation = *state.speculations.iter().find(|it| awaits(it))?;
                if tip.has_table() && !speculation.tip.has_table() {
                    let is_old = is_cleared(state.worker(owner), epoch);
                    (!is_old || self.has(Flaw::TakesOldReturns)).then_some(())?;
                    if unsaved_table != UnsavedTable::None || !state.has_handle(owner) {
                        state.unpack(owner, unsaved_table);
                    }
                    let was_covered =
                        speculation.cover == Cover::Own && speculation.hold != Hold::Epoch;
                    speculation.epoch =
                        if was_covered { epoch } else { speculation.epoch.min(epoch) };
                    if speculation.hold == Hold::Nothing && !self.has(Flaw::ReturnIsTakenForOwn) {
                        speculation.hold = Hold::Epoch;
                    }
                }
                state.take(awaits);
                Some(Speculation { tip, ..speculation })
            }
            Message::Renewal { claim, to, epoch } => {
                let speculation =
                    state.take(|it| it.worker == to && it.cover == Cover::Claim(claim))?;
                (speculation.hold != Hold::Epoch || state.is_backed(to)).then_some(())?;
                Some(Speculation {
                    epoch: speculation.epoch.max(epoch.min(state.epoch_at(to))),
                    ..speculation
                })
            }
        }
    }

    fn run(&self, state: &mut State, speculation: Speculation, deed: Deed) -> Option<Speculation> {
        let (Tip::Here(task), no) = (speculation.tip, speculation.worker) else { return None };
        let has_table = match deed {
            Deed::Pass => task.has_table,
            Deed::Drop if task.has_table => false,
            Deed::Keep if task.has_table && !state.was_kept => {
                (state.was_kept, state.worker(no).keeps) = (true, true);
                false
            }
            Deed::TakeUp if !task.has_table && state.worker(no).keeps => {
                (state.was_taken_up, state.worker(no).keeps) = (true, false);
                true
            }
            Deed::Put if state.reserved_id == Some(no) => {
                (state.reserved_id, state.worker(no).unsaved_table) = (None, UnsavedTable::Whole);
                true
            }
            _ => return None,
        };
        // Effects that a return could not carry wait until their task has been claimed.
        if has_table
            && speculation.hold == Hold::Nothing
            && matches!(speculation.cover, Cover::Loan(..))
        {
            let is_stub = matches!(state.worker(no).unsaved_table, UnsavedTable::Stub(_));
            (!is_stub && state.is_backed(no)).then_some(())?;
        }
        let child = Task { depth: task.depth + 1, has_table };
        Some(Speculation {
            tip: if child.depth < self.tasks { Tip::Here(child) } else { Tip::End },
            ..speculation
        })
    }

    /// What a datagram carries of a worker's unsaved table.
    fn pack(&self, state: &mut State, no: WorkerNo) -> UnsavedTable {
        let worker = state.worker(no);
        if worker.unsaved_table != UnsavedTable::Whole || !self.is_large {
            return worker.unsaved_table;
        }
        worker.is_saving |= !self.has(Flaw::SaverSavesNothing);
        if self.has(Flaw::StubIsUnmarked) { UnsavedTable::None } else { UnsavedTable::Stub(no) }
    }

    fn lend(
        &self,
        state: &mut State,
        speculation: Speculation,
        to: WorkerNo,
    ) -> Option<Speculation> {
        let (Tip::Here(task), no) = (speculation.tip, speculation.worker) else { return None };
        let loan = (to != no && state.loans < self.loans).then_some(state.loans)?;
        let is_borrowed = speculation.cover != Cover::Own && speculation.hold != Hold::Nothing;
        let is_own =
            state.is_backed(no) && !matches!(state.worker(no).unsaved_table, UnsavedTable::Stub(_));
        (!task.has_table || is_borrowed || is_own).then_some(())?;
        let unsaved_table = if task.has_table { self.pack(state, no) } else { UnsavedTable::None };
        let (owner, epoch) = match speculation.cover {
            Cover::Own => (no, state.epoch_at(no)),
            Cover::Claim(_) => (no, speculation.epoch),
            Cover::Loan(_, owner) => (owner, speculation.epoch),
        };
        state.network.insert(Message::Loan { loan, owner, to, epoch, task, unsaved_table });
        state.loans += 1;
        Some(Speculation { tip: Tip::Lent(task, loan), ..speculation })
    }

    fn renew(&self, state: &mut State, speculation: Speculation) -> Option<Speculation> {
        let (Tip::Claimed(task, to, claim), no) = (speculation.tip, speculation.worker) else {
            return None;
        };
        let epoch = match speculation.cover {
            Cover::Claim(_) if !self.has(Flaw::RenewsInALaterEpoch) => speculation.epoch,
            _ => state.epoch_at(no),
        };
        let is_covered = speculation.hold == Hold::Cover || state.is_backed(no);
        // Any other renewal changes nothing that the model has.
        (task.has_table && epoch > 0).then_some(())?;
        (is_covered && state.renewals < self.renewals).then_some(())?;
        state.network.insert(Message::Renewal { claim, to, epoch });
        state.renewals += 1;
        Some(speculation)
    }

    /// Whether a speculation can give up its cover: all that outlasts it has a share.
    fn can_end(&self, state: &mut State, speculation: Speculation) -> bool {
        let Worker { keeps, is_saving, .. } = *state.worker(speculation.worker);
        let is_needed = is_saving || keeps && !self.has(Flaw::KeptWithoutShare);
        let is_taken_up = |it: &Speculation| {
            it.worker == speculation.worker && it.tip.has_table() && *it != speculation
        };
        let is_needed = is_needed || state.speculations.iter().any(is_taken_up);
        speculation.hold == Hold::Nothing || !is_needed || state.is_backed(speculation.worker)
    }

    fn give_back(
        &self,
        state: &mut State,
        speculation: Speculation,
    ) -> Option<Option<Speculation>> {
        let (Cover::Loan(loan, owner), no) = (speculation.cover, speculation.worker) else {
            return None;
        };
        let (tip, claim) = match speculation.tip {
            Tip::Here(task) => {
                let hold = if task.has_table { Hold::Cover } else { Hold::Nothing };
                let claim = Speculation { cover: Cover::Claim(loan), hold, ..speculation };
                (Tip::Claimed(task, no, loan), Some(claim))
            }
            tip => (tip, None),
        };
        let is_still_covered = claim.is_some_and(|claim| claim.hold == Hold::Cover);
        (is_still_covered || self.can_end(state, speculation)).then_some(())?;
        let mut unsaved_table = UnsavedTable::None;
        if tip.has_table() && speculation.hold == Hold::Nothing {
            if !self.has(Flaw::ReturnHoldsNothingBack) {
                state.hold_back_for(no);
            }
            unsaved_table = self.pack(state, no);
            if self.has(Flaw::ReturnedStubIsUnmarked) {
                unsaved_table = UnsavedTable::None;
            }
        }
        state.network.insert(Message::Return {
            loan,
            owner,
            epoch: speculation.epoch,
            tip,
            unsaved_table,
        });
        Some(claim)
    }

    fn drop_speculation(&self, state: &mut State, speculation: Speculation) -> Option<()> {
        let no = speculation.worker;
        self.can_end(state, speculation).then_some(())?;
        let has_lent = speculation.tip.has_table() && !matches!(speculation.tip, Tip::Here(_));
        let (is_own, flaw) = match speculation.cover {
            Cover::Own => (true, Flaw::GivingUpHoldsNothingBack),
            _ => (speculation.hold != Hold::Cover, Flaw::DropHoldsNothingBack),
        };
        if has_lent && is_own && state.is_backed(no) && !self.has(flaw) {
            state.hold_back_for(no);
        }
        if speculation.cover == Cover::Own {
            let is_held =
                state.worker(no).unsaved_table != UnsavedTable::None || !state.is_backed(no);
            (is_held && speculation.tip.has_table() && state.worker(no).is_live).then_some(())?;
            state.worker(no).has_share |= state.is_backed(no) && state.has_handle(no);
            state.log(state.logged?.task, no, None);
        }
        Some(())
    }

    fn commit(&self, state: &mut State, speculation: Speculation) -> Option<Option<Speculation>> {
        let no = speculation.worker;
        (speculation.cover == Cover::Own && state.worker(no).is_live).then_some(())?;
        let is_saved = state.worker(no).unsaved_table == UnsavedTable::None
            || self.has(Flaw::CutWaitsForNothing);
        let is_settled = !speculation.tip.has_table() || is_saved && state.is_backed(no);
        (is_settled && self.can_end(state, speculation)).then_some(())?;
        // A handle that outlives the logged task gets a share from it.
        state.worker(no).has_share |= state.is_backed(no) && state.has_handle(no);
        match speculation.tip {
            Tip::End => state.logged = None,
            Tip::Claimed(task, borrower, loan) => {
                if task.has_table && !state.worker(borrower).is_live {
                    state.hold_back();
                }
                state.log(task, borrower, Some(loan));
            }
            Tip::Here(task) | Tip::Lent(task, _) => {
                state.logged = Some(Logged { task, worker: no, claim: None, has_arrived: true });
                let hold = if task.has_table { Hold::Cover } else { Hold::Nothing };
                return Some(Some(Speculation { hold, epoch: 0, ..speculation }));
            }
        }
        Some(None)
    }

    /// The hold is in the owner's next cut, which needs a share for it.
    fn take_back(&self, state: &mut State, speculation: Speculation) -> Option<Speculation> {
        let (Tip::Lent(task, _), Cover::Own) = (speculation.tip, speculation.cover) else {
            return None;
        };
        if task.has_table {
            state.is_backed(speculation.worker).then_some(())?;
            state.hold_back_for(speculation.worker);
        }
        Some(Speculation { tip: Tip::Here(task), ..speculation })
    }

    fn fence(&self, state: &mut State, no: WorkerNo) -> Option<()> {
        (state.live().count() > 1 && state.worker(no).is_live).then_some(())?;
        let (logged, epoch) = (state.logged.filter(|logged| logged.worker == no), state.epoch);
        let worker = state.worker(no);
        (worker.is_live, worker.epoch) = (false, epoch);
        let has_share = worker.has_share && !self.has(Flaw::FenceForgetsHandles);
        if has_share || logged.is_some_and(|logged| logged.task.has_table) {
            state.hold_back();
        }
        logged.inspect(|logged| state.log(logged.task, no, None));
        Some(())
    }

    fn clear(&self, state: &mut State, no: WorkerNo) -> Option<()> {
        let is_loose =
            |it: &Speculation| it.hold == Hold::Epoch && !self.has(Flaw::ClearsWhileLoose);
        let is_old = |it: &Speculation| {
            it.worker == no && it.epoch < state.epoch && (it.cover != Cover::Own || is_loose(it))
        };
        (!state.speculations.iter().any(is_old) && state.worker(no).is_live).then_some(())?;
        state.worker(no).epoch = state.epoch;
        Some(())
    }

    fn tend_table(&self, state: &mut State, no: WorkerNo, action: Action) -> Option<()> {
        let (Worker { is_live, unsaved_table, .. }, has_handle) =
            (*state.worker(no), state.has_handle(no));
        is_live.then_some(())?;
        match (action, unsaved_table) {
            (Action::Save(_), UnsavedTable::Whole) => {
                state.is_saved = true;
                (state.worker(no).unsaved_table, state.worker(no).is_saving) =
                    (UnsavedTable::None, false);
            }
            (Action::Save(_), UnsavedTable::Stub(_)) if state.is_saved => {
                state.worker(no).unsaved_table = UnsavedTable::None
            }
            (Action::GetShare(_), _) if has_handle => state.worker(no).has_share = true,
            (Action::DropShare(_), _) if !has_handle && state.reserved_id.is_none() => {
                state.worker(no).has_share = false
            }
            _ => return None,
        }
        Some(())
    }

    /// Takes a step on one speculation, and gives what is left of it.
    fn advance(
        &self,
        state: &mut State,
        speculation: Speculation,
        action: Action,
    ) -> Option<Option<Speculation>> {
        match action {
            Action::Run(_, deed) => self.run(state, speculation, deed).map(Some),
            Action::Lend(_, to) => self.lend(state, speculation, to).map(Some),
            Action::TakeBack(_) => self.take_back(state, speculation).map(Some),
            Action::Renew(_) => self.renew(state, speculation).map(Some),
            Action::Return(_) => self.give_back(state, speculation),
            Action::Commit(_) => self.commit(state, speculation),
            _ => self.drop_speculation(state, speculation).map(|()| None),
        }
    }
}

impl Model for UnsavedModel {
    type State = State;
    type Action = Action;

    /// The reserved id is with the worker that has the first task, or with another.
    fn init_states(&self) -> Vec<State> {
        let task = Task { depth: 0, has_table: false };
        let begin = |putter: WorkerNo| {
            let worker = |no| Worker {
                is_live: true,
                epoch: 0,
                has_share: no == putter,
                unsaved_table: UnsavedTable::None,
                is_saving: false,
                keeps: false,
            };
            State {
                logged: Some(Logged { task, worker: 0, claim: None, has_arrived: false }),
                epoch: 0,
                held_back: 0,
                workers: (0..self.workers).map(worker).collect(),
                speculations: BTreeSet::new(),
                network: BTreeSet::new(),
                taken: BTreeSet::new(),
                reserved_id: Some(putter),
                is_saved: false,
                was_kept: false,
                was_taken_up: false,
                loans: 0,
                renewals: 0,
                faults: 0,
            }
        };
        vec![begin(0), begin(1)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let may_fail = state.faults < self.faults;
        actions.push(Action::Deliver);
        actions.extend((0..state.network.len()).map(Action::Receive));
        for n in 0..state.speculations.len() {
            let deeds = [Deed::Pass, Deed::Drop, Deed::Keep, Deed::TakeUp, Deed::Put];
            actions.extend(deeds.map(|deed| Action::Run(n, deed)));
            actions.extend((0..self.workers).map(|to| Action::Lend(n, to)));
            actions.extend([Action::Return(n), Action::Renew(n), Action::Commit(n)]);
            actions.extend([Action::TakeBack(n), Action::Drop(n)].into_iter().filter(|_| may_fail));
        }
        for no in 0..self.workers {
            let chores = [Action::Save, Action::GetShare, Action::DropShare];
            actions.extend(chores.map(|chore| chore(no)));
            // Clearing earlier would only refuse more.
            actions.extend((!state.has_shares()).then_some(Action::Clear(no)));
            actions.extend(may_fail.then_some(Action::Fence(no)));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut next = last.clone();
        let state = &mut next;
        state.faults +=
            u8::from(matches!(action, Action::TakeBack(_) | Action::Drop(_) | Action::Fence(_)));
        let speculation = match action {
            Action::Deliver => Some(self.deliver(state)?),
            Action::Receive(n) => Some(self.receive(state, *last.network.iter().nth(n)?)?),
            Action::Run(n, _)
            | Action::Lend(n, _)
            | Action::Return(n)
            | Action::Renew(n)
            | Action::Commit(n)
            | Action::TakeBack(n)
            | Action::Drop(n) => {
                let speculation = state.speculations.take(last.speculations.iter().nth(n)?)?;
                self.advance(state, speculation, action)?
            }
            Action::Fence(no) => self.fence(state, no).map(|()| None)?,
            Action::Clear(no) => self.clear(state, no).map(|()| None)?,
            Action::Save(no) | Action::GetShare(no) | Action::DropShare(no) => {
                self.tend_table(state, no, action).map(|()| None)?
            }
        };
        state.speculations.extend(speculation);
        // An unsaved table goes with its last handle.
        for no in 0..self.workers {
            if !state.has_handle(no) {
                state.worker(no).unsaved_table = UnsavedTable::None;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_EARLY_FREE, |_, state| {
                !state.is_freed() || state.live().all(|(no, _)| !state.has_handle(no))
            }),
            Property::<Self>::always(SAVED_IN_TIME, |_, state| {
                let trusts = |(no, it): (_, &Worker)| {
                    it.unsaved_table == UnsavedTable::None && state.has_handle(no)
                };
                state.is_saved || !state.is_logged() && !state.live().any(trusts)
            }),
            Property::<Self>::always(NO_ENDLESS_WAIT, |_, state| {
                let is_idle = |no| state.live().any(|(live, it)| live == no && !it.is_saving);
                let is_let_down =
                    |it: &Worker| matches!(it.unsaved_table, UnsavedTable::Stub(no) if is_idle(no));
                state.is_saved || !state.live().any(|(_, worker)| is_let_down(worker))
            }),
            Property::<Self>::always(ONLY_ORPHANS_LOSE, |_, state| {
                let waits = |(no, worker): (_, &Worker)| {
                    let is_own = |it: &Speculation| {
                        it.cover == Cover::Own && it.hold != Hold::Epoch && it.tip.has_table()
                    };
                    matches!(worker.unsaved_table, UnsavedTable::Stub(_))
                        && state.speculations.iter().any(|it| it.worker == no && is_own(it))
                };
                state.is_saved || state.was_taken_up || !state.live().any(waits)
            }),
            Property::<Self>::sometimes("a kept reference outlives its putter", |model, state| {
                let has_lost = |it: &Worker| match it.unsaved_table {
                    UnsavedTable::Stub(saver) => !state.workers[usize::from(saver)].is_live,
                    UnsavedTable::Whole => {
                        !model.is_large && state.live().count() < model.workers.into()
                    }
                    UnsavedTable::None => false,
                };
                !state.is_saved && state.live().any(|(_, it)| it.keeps && has_lost(it))
            }),
            Property::<Self>::sometimes("freed after a loss", |_, state| {
                state.is_freed() && state.held_back > 0 && state.faults > 0 && state.is_saved
            }),
        ]
    }
}
