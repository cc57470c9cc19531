//! Loans: tasks that run on other workers before any bank knows of them (journal/loans.md).
//!
//! The job is one chain whose tasks all refer to one table. Each run tosses a coin and hands it to
//! its child, so that two runs of a task can have different children. A message stays in the network
//! for ever, which stands for loss, delay and repetition at once. Any timeout may strike at any
//! moment, and a fenced worker carries on. All banks are one here: the simulator has several.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// The runs that count are one run of each task, each the child of the one before.
pub const ONE_LINE_COUNTS: &str = "one line of runs counts";
/// No live worker holds the table once it is freed.
pub const NO_EARLY_FREE: &str = "no early free";

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct LoanModel {
    /// How many workers there are.
    pub workers: u8,
    /// How many tasks the chain has.
    pub tasks: u8,
    /// How many loans may be made.
    pub loans: u8,
    /// How many fences and timeouts there may be.
    pub faults: u8,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get loans wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A fence holds no table back.
    FenceHoldsNothingBack,
    /// An owner that gives up on a loan holds no table back.
    WriteOffHoldsNothingBack,
    /// A worker that dropped a speculation holds nothing back when that task is delivered after all.
    RerunHoldsNothingBack,
    /// A worker that has cleared an epoch still takes loans from it.
    TakesOldLoans,
    /// An owner whose own task has not been delivered yet renews a claim.
    RenewsUnconfirmed,
    /// A claim is confirmed by any delivery of a task at the same place in the chain.
    ClaimsByPosition,
}

/// A task, and the coin of the run that spawned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Task {
    depth: u8,
    coin: bool,
}

/// A task, and the coin that this run of it tossed.
type Run = (Task, bool);
type WorkerNo = u8;
type LoanNo = u8;

/// Where a line of runs has got to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Tip {
    Here(Task),
    Lent(Task, LoanNo),
    /// The borrower of this loan has asked for the task to be passed to it.
    Claimed(Task, WorkerNo, LoanNo),
    End,
}

/// Whose shares keep a speculation's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Cover {
    /// Those of the task that the bank has delivered to this worker.
    Own,
    Loan(LoanNo, WorkerNo),
    /// Those of a task of this depth that is on its way here.
    Claim(LoanNo, u8),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Speculation {
    worker: WorkerNo,
    cover: Cover,
    epoch: u8,
    runs: Vec<Run>,
    tip: Tip,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Loan { loan: LoanNo, owner: WorkerNo, to: WorkerNo, epoch: u8, task: Task },
    Return { loan: LoanNo, owner: WorkerNo, runs: Vec<Run>, tip: Tip },
    Renewal { loan: LoanNo, epoch: u8 },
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
    counted: Vec<Run>,
    epoch: u8,
    /// A share of the table is held back until every live worker has cleared this epoch.
    held_back: u8,
    /// For each worker, the epoch below which it has no speculation and takes no loan. None, if fenced.
    cleared: Vec<Option<u8>>,
    speculations: BTreeSet<Speculation>,
    network: BTreeSet<Message>,
    /// The loans that have been taken.
    taken: BTreeSet<LoanNo>,
    loans: u8,
    faults: u8,
}

/// A step. The numbers are positions among the speculations or the messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The logged task reaches its worker.
    Deliver,
    /// A speculation runs its next task, which tosses this coin.
    Run(usize, bool),
    /// A speculation lends its next task to a worker.
    Lend(usize, WorkerNo),
    /// A borrowed speculation is returned, with a claim for its next task if that is still here.
    Return(usize),
    /// A message arrives.
    Receive(usize),
    /// A worker commits the speculation that it was delivered.
    Commit(usize),
    /// An owner gives up on a loan, and takes the task back.
    WriteOff(usize),
    /// A worker gives up waiting for a claim to be confirmed, or for anything else to go on.
    Drop(usize),
    /// The bank fences a worker.
    Fence(WorkerNo),
    /// A worker clears the bank's epoch.
    Clear(WorkerNo),
}

impl State {
    fn is_live(&self, worker: WorkerNo) -> bool {
        self.cleared[usize::from(worker)].is_some()
    }

    fn is_freed(&self) -> bool {
        self.logged.is_none() && self.cleared.iter().flatten().all(|&it| it >= self.held_back)
    }

    fn hold_back(&mut self) {
        self.epoch += 1;
        self.held_back = self.epoch;
    }

    /// Logs a task for a worker, or for a live one if that is fenced.
    fn log(&mut self, task: Task, worker: WorkerNo, claim: Option<LoanNo>) {
        let live = (0..).find(|&worker| self.is_live(worker)).expect("one is never fenced");
        let (worker, claim) = if self.is_live(worker) { (worker, claim) } else { (live, None) };
        self.logged = Some(Logged { task, worker, claim, has_arrived: false });
    }

    fn take(&mut self, wanted: impl Fn(&Speculation) -> bool) -> Option<Speculation> {
        self.speculations.extract_if(.., |speculation| wanted(speculation)).next()
    }

    fn take_nth(&mut self, n: usize) -> Option<Speculation> {
        let speculation = self.speculations.iter().nth(n)?.clone();
        self.speculations.take(&speculation)
    }
}

impl LoanModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn deliver(&self, state: &mut State) -> Option<Speculation> {
        let logged = state.logged.as_mut().filter(|logged| !logged.has_arrived)?;
        logged.has_arrived = true;
        let Logged { task, worker, claim, .. } = *logged;
        let claimed = state.take(|speculation| match speculation.cover {
            _ if speculation.worker != worker => false,
            Cover::Claim(_, depth) if self.has(Flaw::ClaimsByPosition) => depth == task.depth,
            Cover::Claim(loan, _) => Some(loan) == claim,
            _ => false,
        });
        if claim.is_some() && claimed.is_none() && !self.has(Flaw::RerunHoldsNothingBack) {
            state.hold_back();
        }
        let (runs, tip) = claimed.map_or((Vec::new(), Tip::Here(task)), |it| (it.runs, it.tip));
        Some(Speculation { worker, cover: Cover::Own, epoch: state.epoch, runs, tip })
    }

    fn receive(&self, state: &mut State, message: Message) -> Option<Speculation> {
        match message {
            Message::Loan { loan, owner, to, epoch, task } => {
                let is_old = state.cleared[usize::from(to)].is_some_and(|floor| epoch < floor);
                (!is_old || self.has(Flaw::TakesOldLoans)).then_some(())?;
                state.taken.insert(loan).then_some(())?;
                let (cover, tip) = (Cover::Loan(loan, owner), Tip::Here(task));
                Some(Speculation { worker: to, cover, epoch, runs: Vec::new(), tip })
            }
            Message::Return { loan, owner, runs, tip } => {
                let mut speculation = state.take(|speculation| {
                    let awaits = matches!(speculation.tip, Tip::Lent(_, lent) if lent == loan);
                    speculation.worker == owner
                        && awaits
                        && !matches!(speculation.cover, Cover::Loan(..))
                })?;
                speculation.runs.extend(runs);
                let may_renew =
                    speculation.cover == Cover::Own || self.has(Flaw::RenewsUnconfirmed);
                if let (Tip::Claimed(_, _, loan), true) = (tip, may_renew) {
                    let epoch = if state.is_live(owner) { state.epoch } else { speculation.epoch };
                    state.network.insert(Message::Renewal { loan, epoch });
                }
                Some(Speculation { tip, ..speculation })
            }
            Message::Renewal { loan, epoch } => {
                let speculation =
                    state.take(|it| matches!(it.cover, Cover::Claim(claim, _) if claim == loan))?;
                Some(Speculation { epoch: speculation.epoch.max(epoch), ..speculation })
            }
        }
    }

    fn commit(&self, state: &mut State, speculation: Speculation) -> Option<()> {
        (speculation.cover == Cover::Own && state.is_live(speculation.worker)).then_some(())?;
        state.counted.extend(&speculation.runs);
        match speculation.tip {
            Tip::End => state.logged = None,
            Tip::Claimed(task, borrower, loan) => {
                if !state.is_live(borrower) {
                    state.hold_back();
                }
                state.log(task, borrower, Some(loan));
            }
            Tip::Here(task) | Tip::Lent(task, _) => {
                let worker = speculation.worker;
                state.logged = Some(Logged { task, worker, claim: None, has_arrived: true });
                state.speculations.insert(Speculation {
                    runs: Vec::new(),
                    epoch: state.epoch,
                    ..speculation
                });
            }
        }
        Some(())
    }

    fn fence(&self, state: &mut State, worker: WorkerNo) -> Option<()> {
        (state.cleared.iter().flatten().count() > 1).then_some(())?;
        state.cleared[usize::from(worker)].take()?;
        if let Some(logged) = state.logged.filter(|logged| logged.worker == worker) {
            if !self.has(Flaw::FenceHoldsNothingBack) {
                state.hold_back();
            }
            state.log(logged.task, worker, None);
        }
        Some(())
    }

    /// Takes a step on one speculation, and gives what is left of it.
    fn advance(
        &self,
        state: &mut State,
        mut speculation: Speculation,
        action: Action,
    ) -> Option<Speculation> {
        match (action, speculation.tip, speculation.cover) {
            // One coin is enough to tell two lines apart.
            (Action::Run(_, coin), Tip::Here(task), _) if !coin || task.depth == 0 => {
                speculation.runs.push((task, coin));
                let child = Task { depth: task.depth + 1, coin };
                speculation.tip =
                    if child.depth < self.tasks { Tip::Here(child) } else { Tip::End };
            }
            (Action::Lend(_, to), Tip::Here(task), cover) if to != speculation.worker => {
                let loan = (state.loans < self.loans).then_some(state.loans)?;
                let owner =
                    if let Cover::Loan(_, owner) = cover { owner } else { speculation.worker };
                let epoch = speculation.epoch;
                state.network.insert(Message::Loan { loan, owner, to, epoch, task });
                (state.loans, speculation.tip) = (loan + 1, Tip::Lent(task, loan));
            }
            (Action::WriteOff(_), Tip::Lent(task, _), Cover::Own) => {
                if state.is_live(speculation.worker) && !self.has(Flaw::WriteOffHoldsNothingBack) {
                    state.hold_back();
                }
                speculation.tip = Tip::Here(task);
            }
            _ => return None,
        }
        Some(speculation)
    }

    fn give_back(&self, state: &mut State, speculation: Speculation) -> Option<()> {
        let (Cover::Loan(loan, owner), mut tip) = (speculation.cover, speculation.tip) else {
            return None;
        };
        if let Tip::Here(task) = tip {
            tip = Tip::Claimed(task, speculation.worker, loan);
            let cover = Cover::Claim(loan, task.depth);
            state.speculations.insert(Speculation {
                cover,
                runs: Vec::new(),
                ..speculation.clone()
            });
        }
        state.network.insert(Message::Return { loan, owner, runs: speculation.runs, tip });
        Some(())
    }
}

impl Model for LoanModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let task = Task { depth: 0, coin: false };
        vec![State {
            logged: Some(Logged { task, worker: 0, claim: None, has_arrived: false }),
            counted: Vec::new(),
            epoch: 0,
            held_back: 0,
            cleared: vec![Some(0); self.workers.into()],
            speculations: BTreeSet::new(),
            network: BTreeSet::new(),
            taken: BTreeSet::new(),
            loans: 0,
            faults: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let may_fail = state.faults < self.faults;
        actions.push(Action::Deliver);
        actions.extend((0..state.network.len()).map(Action::Receive));
        for n in 0..state.speculations.len() {
            actions.extend([false, true].map(|coin| Action::Run(n, coin)));
            actions.extend((0..self.workers).map(|to| Action::Lend(n, to)));
            actions.extend([Action::Return(n), Action::Commit(n)]);
            actions.extend([Action::WriteOff(n), Action::Drop(n)].into_iter().filter(|_| may_fail));
        }
        // Clearing earlier would only refuse more loans.
        actions.extend((0..self.workers).map(Action::Clear).filter(|_| state.logged.is_none()));
        actions.extend((0..self.workers).map(Action::Fence).filter(|_| may_fail));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut next = last.clone();
        let state = &mut next;
        state.faults +=
            u8::from(matches!(action, Action::WriteOff(_) | Action::Drop(_) | Action::Fence(_)));
        let speculation = match action {
            Action::Deliver => Some(self.deliver(state)?),
            Action::Receive(n) => Some(self.receive(state, last.network.iter().nth(n)?.clone())?),
            Action::Run(n, _) | Action::Lend(n, _) | Action::WriteOff(n) => {
                let speculation = state.take_nth(n)?;
                Some(self.advance(state, speculation, action)?)
            }
            Action::Return(n) => {
                let speculation = state.take_nth(n)?;
                self.give_back(state, speculation).map(|()| None)?
            }
            Action::Commit(n) => {
                let speculation = state.take_nth(n)?;
                self.commit(state, speculation).map(|()| None)?
            }
            Action::Drop(n) => (state.take_nth(n)?.cover != Cover::Own).then_some(None)?,
            Action::Fence(worker) => self.fence(state, worker).map(|()| None)?,
            Action::Clear(worker) => {
                let is_old = |speculation: &Speculation| {
                    speculation.worker == worker
                        && speculation.cover != Cover::Own
                        && speculation.epoch < last.epoch
                };
                (!last.speculations.iter().any(is_old)).then_some(())?;
                *state.cleared[usize::from(worker)].as_mut()? = last.epoch;
                None
            }
        };
        state.speculations.extend(speculation);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_LINE_COUNTS, |model, state| {
                let mut next = Task { depth: 0, coin: false };
                let is_line = state.counted.iter().all(|&(task, coin)| {
                    std::mem::replace(&mut next, Task { depth: task.depth + 1, coin }) == task
                });
                is_line && (state.logged.is_some() || next.depth == model.tasks)
            }),
            Property::<Self>::always(NO_EARLY_FREE, |_, state| {
                !state.is_freed() || state.speculations.iter().all(|it| !state.is_live(it.worker))
            }),
            Property::<Self>::sometimes("freed after a loss", |model, state| {
                state.is_freed() && state.held_back > 0 && state.loans == model.loans
            }),
        ]
    }
}
