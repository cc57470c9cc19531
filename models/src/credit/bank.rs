//! A bank with one worker.

use allback_credit::{AccountId, BankId, Ledger, Pool, Return, Share};
use serde::{Deserialize, Serialize};

use super::{CreditModel, Flaw};

pub const JOB: AccountId = AccountId::new(BankId(0), 0);
pub const TABLE: AccountId = AccountId::new(BankId(1), 0);

#[derive(Serialize, Deserialize)]
pub struct Bank {
    pub ledger: Ledger,
    /// Accepted and unfinished, in the order of their ids.
    pub tasks: Vec<Task>,
    /// The share behind the worker's handle to the table.
    pub handle: Option<Share>,
    /// The worker's identity, and the number of its last commit.
    pub identity: u8,
    pub committed: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub id: u8,
    /// One of the job and one of the table.
    pub shares: Vec<Share>,
    pub is_delivered: bool,
    /// Whether the name of its flushed child is taken.
    pub has_flushed: bool,
    pub has_moved: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Commit {
    pub identity: u8,
    pub number: u8,
    pub progress: Option<Progress>,
    pub holds_handle: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Progress {
    Flushed(u8),
    Finished(u8),
}

pub enum Reply {
    Applied {
        result: Option<Emitted>,
    },
    Repeated,
    Fenced,
    /// It names a task that the worker does not hold.
    Refused,
}

/// A finished task's result, with a share of the job.
#[derive(Serialize, Deserialize)]
pub struct Emitted {
    pub task: u8,
    pub share: Option<Share>,
}

#[derive(Serialize, Deserialize)]
pub enum Parcel {
    Task(Task),
    Result(Emitted),
    Returns(Vec<Return>),
}

impl Task {
    pub fn new(id: u8, shares: Vec<Share>) -> Self {
        Task { id, shares, is_delivered: false, has_flushed: false, has_moved: false }
    }
}

impl Bank {
    pub fn new(id: BankId, note_units: u32) -> Self {
        let ledger = Ledger::new(id, note_units);
        Bank { ledger, tasks: vec![], handle: None, identity: 0, committed: 0 }
    }

    pub fn accept(&mut self, task: Task) {
        let at = self.tasks.partition_point(|other| other.id <= task.id);
        self.tasks.insert(at, task);
    }

    pub fn apply(&mut self, commit: Commit, model: &CreditModel) -> Reply {
        if commit.identity == self.identity {
            if commit.number <= self.committed && model.flaw != Some(Flaw::CommitsRepeat) {
                return Reply::Repeated;
            }
            self.committed = commit.number;
        } else if model.flaw != Some(Flaw::ZombieCommits) {
            return Reply::Fenced;
        }

        let mut ended: Vec<_> = self.handle.take().into_iter().collect();
        let (mut began, mut finished) = (Vec::new(), None);
        if let Some(progress @ (Progress::Flushed(id) | Progress::Finished(id))) = commit.progress {
            let Some(at) = self.tasks.iter().position(|task| task.id == id && task.is_delivered)
            else {
                self.handle = ended.pop();
                return Reply::Refused;
            };
            if progress == Progress::Flushed(id) {
                self.flush(at, model);
            } else {
                ended.extend(self.tasks.remove(at).shares);
                began.extend(model.job[usize::from(id)].spawns);
                finished = Some(id);
            }
        }

        let result_holds_share = finished.is_some() && model.flaw != Some(Flaw::ResultWithoutShare);
        let (mut pool, ledger) = (Pool::default(), &mut self.ledger);
        let for_tasks = began.iter().flat_map(|_| [JOB, TABLE]);
        let for_others = [result_holds_share.then_some(JOB), commit.holds_handle.then_some(TABLE)];
        for_tasks.chain(for_others.into_iter().flatten()).for_each(|account| pool.want(account));
        ended.iter().for_each(|share| pool.cover(share.account()));
        if !pool.uncovered().is_empty() {
            ended.into_iter().for_each(|share| ledger.give_back(share));
            return Reply::Refused;
        }
        ended.into_iter().for_each(|share| pool.deposit(ledger, share));

        let mut withdraw = |account| pool.withdraw(ledger, account);
        let task = |id| Task::new(id, [JOB, TABLE].map(&mut withdraw).into());
        let children: Vec<_> = began.into_iter().map(task).collect();
        let [share, handle] = for_others.map(|account| account.map(&mut withdraw));
        pool.clear();
        self.handle = handle;
        children.into_iter().for_each(|child| self.accept(child));
        Reply::Applied { result: finished.map(|task| Emitted { task, share }) }
    }

    /// One entry retires the identity, requeues its tasks and takes back its handle.
    pub fn fence(&mut self, flaw: Option<Flaw>) {
        self.identity += 1;
        self.committed = 0;
        if flaw == Some(Flaw::FenceDropsTasks) {
            let dropped = self.tasks.extract_if(.., |task| task.is_delivered);
            dropped.flat_map(|task| task.shares).for_each(|share| self.ledger.give_back(share));
        }
        self.tasks.iter_mut().for_each(|task| task.is_delivered = false);
        if flaw != Some(Flaw::FenceLeaksHandle) {
            self.take_back_handle();
        }
    }

    pub fn take_back_handle(&mut self) {
        if let Some(share) = self.handle.take() {
            self.ledger.give_back(share);
        }
    }

    /// Takes a queued task out, for the other bank.
    pub fn export(&mut self, at: usize, flaw: Option<Flaw>) -> Task {
        let mut task = self.tasks.remove(at);
        task.has_moved = true;
        match flaw {
            Some(Flaw::NamesStayBehind) => task.has_flushed = false,
            Some(Flaw::TaskTravelsWithoutShare) => self.ledger.give_back(task.shares.remove(0)),
            _ => {}
        }
        task
    }

    fn flush(&mut self, at: usize, model: &CreditModel) {
        let parent = &mut self.tasks[at];
        if parent.has_flushed && model.flaw != Some(Flaw::FlushesRepeat) {
            return;
        }
        parent.has_flushed = true;
        let handed_over = parent.shares.pop_if(|_| model.flaw == Some(Flaw::FlushEmptiesParent));
        let split = parent.shares.iter_mut().map(|share| self.ledger.split(share));
        let shares = split.chain(handed_over).collect();
        let child = model.job[usize::from(parent.id)].flushes.expect("only such a task flushes");
        self.accept(Task::new(child, shares));
    }
}
