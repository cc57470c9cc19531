//! Banks, workers and channels, and every step that they can take.

use allback_credit::{BankId, Return};
use serde::{Deserialize, Serialize};

use super::bank::{Bank, Commit, Emitted, JOB, Parcel, Progress, Reply, TABLE, Task};
use super::{CreditModel, Flaw, decode, encode};

/// One step. Banks and workers are named by their indices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A bank gives its worker the queued task at this index.
    Deliver(usize, usize),
    /// A bank sends the queued task at this index to the other bank.
    Move(usize, usize),
    /// A worker lets go of its handle, and tells no one yet.
    DropHandle(usize),
    /// A worker sends its next commit.
    Commit(usize),
    /// A worker's commit reaches its bank, and the reply comes back.
    Apply(usize),
    /// A worker's commit reaches its bank, but the reply is lost, so it will be sent again.
    ApplyAndLoseReply(usize),
    /// A bank sends the returns that it has added up.
    SendReturns(usize),
    /// The parcel at this index reaches its bank.
    Arrive(usize),
    /// A bank fences its worker, and a new one joins.
    Fence(usize),
}

#[derive(Serialize, Deserialize)]
pub struct World {
    pub banks: [Bank; 2],
    /// The live worker of each bank, then the zombies.
    pub workers: Vec<Worker>,
    /// Each with the bank that it is for.
    pub parcels: Vec<(usize, Parcel)>,
    pub fences_left: u8,
    pub seen: Seen,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Worker {
    pub bank: usize,
    pub identity: u8,
    pub commits: u8,
    /// What the running task will report next.
    pub running: Option<Progress>,
    pub holds_handle: bool,
    /// What its last commit said of the handle.
    pub reported_handle: bool,
    pub unanswered: Option<Commit>,
}

/// What an observer has seen. No bank or worker reads it.
#[derive(Default, Serialize, Deserialize)]
pub struct Seen {
    /// For each task, how often its finish was applied and how often its result reached home.
    pub finishes: Vec<u8>,
    pub results: Vec<u8>,
    pub done: bool,
    pub freed: bool,
    pub honest_commit_refused: bool,
}

impl Action {
    /// Whether a run may end without it.
    pub(super) fn is_optional(self) -> bool {
        matches!(self, Action::Move(..) | Action::ApplyAndLoseReply(_) | Action::Fence(_))
    }
}

impl World {
    pub fn new(model: &CreditModel) -> Self {
        let mut banks = [0, 1].map(|id| Bank::new(BankId(id), model.note_units));
        let shares = banks.each_mut().map(|bank| bank.ledger.open());
        banks[0].accept(Task::new(0, shares.into()));
        let workers = [0, 1].map(|bank| Worker { bank, ..Worker::default() }).into();
        let none = vec![0; model.job.len()];
        let seen = Seen { finishes: none.clone(), results: none, ..Seen::default() };
        World { banks, workers, parcels: vec![], fences_left: model.fences, seen }
    }

    pub fn actions(&self) -> Vec<Action> {
        let mut actions: Vec<_> = (0..self.parcels.len()).map(Action::Arrive).collect();
        let mut offer = |action, possible: bool| actions.extend(possible.then_some(action));
        for (index, bank) in self.banks.iter().enumerate() {
            for (at, task) in bank.tasks.iter().enumerate().filter(|(_, task)| !task.is_delivered) {
                offer(Action::Deliver(index, at), self.workers[index].running.is_none());
                offer(Action::Move(index, at), !task.has_moved);
            }
            offer(Action::SendReturns(index), bank.ledger.has_returns());
            offer(Action::Fence(index), self.fences_left > 0);
        }
        for (index, worker) in self.workers.iter().enumerate() {
            offer(Action::DropHandle(index), worker.holds_handle);
            if let Some(commit) = worker.unanswered {
                let bank = &self.banks[worker.bank];
                let is_new = commit.identity == bank.identity && commit.number > bank.committed;
                offer(Action::Apply(index), true);
                offer(Action::ApplyAndLoseReply(index), is_new);
            } else {
                let has_dropped = worker.reported_handle && !worker.holds_handle;
                offer(Action::Commit(index), worker.running.is_some() || has_dropped);
            }
        }
        actions
    }

    pub fn take(&mut self, action: Action, model: &CreditModel) {
        match action {
            Action::Deliver(bank, at) => {
                let task = &mut self.banks[bank].tasks[at];
                task.is_delivered = true;
                self.workers[bank].running = Some(match model.job[usize::from(task.id)].flushes {
                    Some(_) => Progress::Flushed(task.id),
                    None => Progress::Finished(task.id),
                });
            }
            Action::Move(bank, at) => {
                let task = self.banks[bank].export(at, model.flaw);
                self.parcels.push((1 - bank, Parcel::Task(task)));
            }
            Action::DropHandle(worker) => self.workers[worker].holds_handle = false,
            Action::Commit(worker) => self.workers[worker].commit(model),
            Action::Apply(worker) => {
                let commit = self.workers[worker].unanswered.take();
                self.apply(worker, commit, model);
            }
            Action::ApplyAndLoseReply(worker) => {
                self.apply(worker, self.workers[worker].unanswered, model);
            }
            Action::SendReturns(bank) => self.send_returns(bank, model.flaw),
            Action::Arrive(at) => match self.parcels.remove(at) {
                (bank, Parcel::Task(task)) => self.banks[bank].accept(task),
                (_, Parcel::Result(result)) => self.record(result),
                (bank, Parcel::Returns(returns)) => {
                    returns.into_iter().for_each(|credit| self.banks[bank].ledger.accept(credit));
                }
            },
            Action::Fence(bank) => self.fence(bank, model.flaw),
        }
        let closed: Vec<_> = self.banks.iter_mut().flat_map(|bank| bank.ledger.settle()).collect();
        self.seen.done |= closed.contains(&JOB);
        self.seen.freed |= closed.contains(&TABLE);
    }

    fn apply(&mut self, worker: usize, commit: Option<Commit>, model: &CreditModel) {
        let bank = self.workers[worker].bank;
        match self.banks[bank].apply(commit.expect("only a sent commit arrives"), model) {
            Reply::Applied { result: Some(result) } => {
                self.seen.finishes[usize::from(result.task)] += 1;
                match bank {
                    0 => self.record(result),
                    _ => self.parcels.push((0, Parcel::Result(result))),
                }
            }
            Reply::Applied { result: None } | Reply::Repeated => {}
            Reply::Refused if worker < self.banks.len() => self.seen.honest_commit_refused = true,
            Reply::Refused | Reply::Fenced => drop(self.workers.remove(worker)),
        }
    }

    /// The job's home takes a result.
    fn record(&mut self, result: Emitted) {
        self.seen.results[usize::from(result.task)] += 1;
        if let Some(share) = result.share {
            self.banks[0].ledger.give_back(share);
        }
    }

    fn send_returns(&mut self, bank: usize, flaw: Option<Flaw>) {
        for (to, returns) in self.banks[bank].ledger.take_returns() {
            if flaw == Some(Flaw::ReturnsRepeat) {
                let copy: Vec<Return> = decode(&encode(&returns));
                self.parcels.push((to.0.into(), Parcel::Returns(copy)));
            }
            self.parcels.push((to.0.into(), Parcel::Returns(returns)));
        }
    }

    fn fence(&mut self, bank: usize, flaw: Option<Flaw>) {
        self.fences_left -= 1;
        if flaw == Some(Flaw::ReclaimWithoutFence) {
            return self.banks[bank].take_back_handle();
        }
        self.banks[bank].fence(flaw);
        let newcomer = Worker { bank, identity: self.banks[bank].identity, ..Worker::default() };
        let zombie = std::mem::replace(&mut self.workers[bank], newcomer);
        if zombie.running.is_some() || zombie.unanswered.is_some() || zombie.reported_handle {
            self.workers.push(zombie);
        }
    }
}

impl Worker {
    fn commit(&mut self, model: &CreditModel) {
        let progress = self.running.take();
        match progress {
            Some(Progress::Flushed(task)) => self.running = Some(Progress::Finished(task)),
            Some(Progress::Finished(task)) => {
                self.holds_handle |= model.job[usize::from(task)].keeps_table;
            }
            None => {}
        }
        self.commits += 1;
        self.reported_handle = self.holds_handle;
        let Worker { identity, commits: number, holds_handle, .. } = *self;
        self.unanswered = Some(Commit { identity, number, progress, holds_handle });
    }
}
