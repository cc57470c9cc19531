//! Why an account is still open: who holds its credit, in what, and for how long.

use std::cmp::Reverse;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::activity::{LONG_RUNS, LongRun};
use crate::bottleneck::Bottleneck;
use crate::count::Count;
use crate::text::one_line;
use crate::wait::Wait;
use crate::{AccountId, BankId, JobId};

/// How many holders of each kind are named. The rest are only counted.
const NAMED: usize = 5;

/// The holders of one account's credit. Its size does not depend on the size of the cluster.
///
/// Each bank answers for itself at a slightly different moment, so a share that is moving between
/// two of them may be missed or seen twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    /// The account.
    pub account: AccountId,
    /// What its home says that it is, if it is open and its home answered.
    pub open_as: Option<AccountKind>,
    /// What limits it, if it is a job.
    pub bottleneck: Option<Bottleneck>,
    /// One for each kind of holder that it has.
    pub holdings: Vec<Holding>,
    /// The banks that did not answer in time. They may hold more.
    pub unreachable: Vec<BankId>,
    /// Of the tasks that hold a share, the likeliest to be crashing its workers.
    pub suspect: Option<Suspect>,
    /// Of a job's tasks that are running, those that began first, as of a few seconds ago.
    pub long_runs: Vec<LongRun>,
    /// What waits for an operator, and may be holding it up.
    pub waits: Vec<Wait>,
}

/// A task that was on one worker after another when they were fenced.
///
/// It may be crashing them, or only have been unlucky: so were the tasks beside it, and machines do
/// fail. So this is told to people, and never counts toward failing a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspect {
    /// How many workers were fenced while they held it.
    pub fences: u32,
    /// How many ancestors it has.
    pub depth: u32,
    /// The job that it belongs to.
    pub job: JobId,
}

/// What an account stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountKind {
    /// Its closing is the verdict.
    Job,
    /// Its closing starts the continuation.
    Scope,
    /// Its closing frees the bytes.
    Table,
    /// Until it is firm, what its members count and emit waits for some tables to be saved.
    Escrow,
}

/// All the holders of one kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// In what they hold credit.
    pub kind: HolderKind,
    /// How many shares they hold together.
    pub shares: u64,
    /// How many they are.
    pub holders: u64,
    /// The few that have held a share the longest.
    pub longest: Vec<Holder>,
}

/// What a share is held in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HolderKind {
    /// A task that runs or waits on a worker.
    Task,
    /// A task that waits at a bank.
    Queued,
    /// A child or result of a task that has not finished.
    Staged,
    /// A continuation that waits for its scope, or a result gathered for it.
    Scope,
    /// A reference that a worker or client keeps.
    Handle,
    /// A named pin.
    Pin,
    /// A result of a job that has not been deleted.
    Result,
    /// Another table, or its clean-up task.
    Table,
    /// A task, result or return on its way to another bank.
    InTransit,
    /// A share that a bank holds back after a loss, until no orphan run can refer to the table.
    HeldBack,
    /// A bank's pledge for notes of its own, which the other holders have.
    Pledge,
    /// A task whose tables are not saved yet, or what its descendants have counted and emitted.
    Escrow,
}

/// One worker, bank, scope, pin, job or table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    /// The bank that keeps its shares.
    pub bank: BankId,
    /// Who it is.
    pub name: String,
    /// How many shares it holds.
    pub shares: u64,
    /// For how long it has held the oldest, if the bank keeps track of that.
    pub seconds: Option<u32>,
}

impl Explanation {
    /// No holders yet.
    pub fn new(account: AccountId) -> Self {
        let (open_as, holdings, unreachable, suspect, long_runs, waits) = Default::default();
        let bottleneck = None;
        Explanation {
            account,
            open_as,
            bottleneck,
            holdings,
            unreachable,
            suspect,
            long_runs,
            waits,
        }
    }

    /// Counts one more holder.
    pub fn add(&mut self, kind: HolderKind, holder: Holder) {
        self.add_all(Holding { kind, shares: holder.shares, holders: 1, longest: vec![holder] });
    }

    /// Adds another bank's answer.
    pub fn merge(&mut self, other: Explanation) {
        self.open_as = self.open_as.or(other.open_as);
        self.suspect = self.suspect.max(other.suspect);
        self.unreachable.extend(other.unreachable);
        self.waits.extend(other.waits);
        self.long_runs.extend(other.long_runs);
        self.long_runs.sort_by_key(|run| Reverse(run.seconds));
        self.long_runs.truncate(LONG_RUNS);
        other.holdings.into_iter().for_each(|holding| self.add_all(holding));
    }

    /// The holders of one kind.
    pub fn holding(&self, kind: HolderKind) -> Option<&Holding> {
        self.holdings.iter().find(|holding| holding.kind == kind)
    }

    fn add_all(&mut self, more: Holding) {
        let known = match self.holdings.binary_search_by_key(&more.kind, |holding| holding.kind) {
            Ok(index) => &mut self.holdings[index],
            Err(index) => return self.holdings.insert(index, more),
        };
        known.shares += more.shares;
        known.holders += more.holders;
        known.longest.extend(more.longest);
        known.longest.sort_by_key(|holder| Reverse((holder.seconds, holder.shares)));
        known.longest.truncate(NAMED);
    }
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let account = self.account;
        self.bottleneck.iter().try_for_each(|it| writeln!(f, "{}", one_line(&it.sentence)))?;
        match self.open_as {
            Some(AccountKind::Job) => write!(f, "job {account} has no verdict yet"),
            Some(AccountKind::Scope) => write!(f, "scope {account} is not done yet"),
            Some(AccountKind::Escrow) => write!(f, "escrow {account} still has members"),
            Some(AccountKind::Table) => write!(f, "table {account} is not freed yet"),
            None if self.unreachable.contains(&account.home()) => {
                write!(f, "the home of account {account} did not answer")
            }
            None if self.holdings.is_empty() => {
                write!(
                    f,
                    "nothing holds account {account}: this cluster has no such account now\n  \
                     A table that came with a resumed job may be live all the same, under another account."
                )
            }
            None => write!(f, "account {account} is open"),
        }?;
        for Holding { kind, shares, holders, longest } in &self.holdings {
            write!(f, "\n  {} in {kind}", Count(*shares, "share"))?;
            for Holder { name, shares, seconds, .. } in longest {
                write!(f, "\n    {}: {}", one_line(name), Count(*shares, "share"))?;
                seconds.map_or(Ok(()), |seconds| write!(f, ", held for {}", Age(seconds)))?;
            }
            if *holders > longest.len() as u64 {
                write!(f, "\n    and {} more", holders - longest.len() as u64)?;
            }
        }
        if !self.long_runs.is_empty() {
            f.write_str("\n  the tasks that have run longest")?;
        }
        self.long_runs.iter().try_for_each(|run| write!(f, "\n    {}", one_line(run)))?;
        self.suspect.map_or(Ok(()), |suspect| write!(f, "\n  {suspect}"))?;
        for bank in &self.unreachable {
            write!(f, "\n  bank {bank} did not answer, and may hold more")?;
        }
        self.waits
            .iter()
            .try_for_each(|wait| write!(f, "\n  waiting for an operator: {}", one_line(wait)))
    }
}

impl fmt::Display for LongRun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let LongRun { seconds, task, depth, arguments, worker, host, .. } = self;
        write!(f, "{}: `{task}` at depth {depth}, by {worker} on {host}", Age(*seconds))?;
        arguments.as_ref().map_or(Ok(()), |arguments| write!(f, ", with {arguments}"))
    }
}

impl fmt::Display for Suspect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Suspect { fences, depth, job } = self;
        write!(f, "a task of job {job} at depth {depth} was on {fences} workers when they were ")?;
        f.write_str("fenced, and may be crashing them or using up their memory")
    }
}

impl fmt::Display for HolderKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            HolderKind::Task => "tasks that run or wait on a worker",
            HolderKind::Queued => "tasks that wait at a bank",
            HolderKind::Staged => "children and results of unfinished tasks",
            HolderKind::Scope => "continuations that wait for their scope",
            HolderKind::Handle => "references kept by a worker or client",
            HolderKind::Pin => "pins",
            HolderKind::Result => "results of jobs that are not deleted",
            HolderKind::Table => "other tables",
            HolderKind::InTransit => "messages between banks",
            HolderKind::HeldBack => "banks, for some seconds after a lent task was lost track of",
            HolderKind::Pledge => "pledges, which return once the rest has",
            HolderKind::Escrow => "escrows, whose tables are being saved",
        })
    }
}

struct Age(u32);

impl fmt::Display for Age {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            seconds @ ..120 => write!(f, "{seconds} s"),
            seconds @ ..7200 => write!(f, "{} min", seconds / 60),
            seconds => write!(f, "{} h", seconds / 3600),
        }
    }
}

#[test]
fn four_thousand_workers_fit_on_a_screen_and_the_straggler_comes_first() {
    let account = AccountId::new(BankId::FIRST, 7);
    let mut whole = Explanation::new(account);
    for bank in (0..40).map(BankId) {
        let mut part = Explanation::new(account);
        part.open_as = (bank == account.home()).then_some(AccountKind::Job);
        for worker in 0..100 {
            let seconds = Some(if (bank.0, worker) == (23, 58) { 9000 } else { 1 });
            let name = format!("w{bank}.{worker}");
            part.add(HolderKind::Task, Holder { bank, name, shares: 3, seconds });
        }
        whole.merge(part);
    }
    let text = whole.to_string();
    let lines: Vec<_> = text.lines().map(str::trim).collect();
    assert_eq!(lines.len(), 8);
    assert_eq!(lines[0], "job 0.7 has no verdict yet");
    assert_eq!(lines[1], "12000 shares in tasks that run or wait on a worker");
    assert_eq!(lines[2], "w23.58: 3 shares, held for 2 h");
    assert_eq!(lines[7], "and 3995 more");
}

#[test]
fn a_home_that_could_give_no_explanation_is_not_taken_for_a_closed_account() {
    let account = AccountId::new(BankId::FIRST, 7);
    let mut whole = Explanation::new(account);
    whole.merge(Explanation { unreachable: vec![account.home()], ..Explanation::new(account) });
    assert!(whole.to_string().starts_with("the home of account 0.7 did not answer"));
}
