//! What one bank sends to another, and the credit that each such item carries.

use allback_credit::{Credit, Return, Share};
use allback_protocol::goal::GoalKey;
use allback_protocol::standing::Sort;
use allback_protocol::suspension::CutId;
use allback_protocol::task::Place;
use allback_protocol::window::WindowNews;
use allback_protocol::{AccountId, BankId, EscrowId, JobId, ScopeId};
use allback_sched::retry::Site;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::remote_call::RemoteCall;
use crate::bank::accounts::task_report::{RunId, TaskReport};
use crate::bank::removal::RemovalMessage;
use crate::bank::shared::{GraphMessage, Step};
use crate::bank::tasks::task::Task;

/// What one bank sends to another.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    #[serde(alias = "Claimed")]
    Task(Place, Task),
    /// For the owner of its key, or for its job's home, which knows who that is.
    Goal(GoalKey, Task),
    /// From its home: the banks among which the job's keys are divided.
    Owners(JobId, Vec<BankId>),
    /// From its home: a job that had goals is over.
    ForgetGoals(JobId),
    TaskReport(Box<TaskReport>),
    Return(Return),
    /// The job or scope is ending early, or the escrow is void: drop its tasks.
    Cancel(AccountId),
    /// The cancelled job or scope is over, or the escrow that was void or firm.
    Forget(AccountId),
    /// To a scope's home: the sender has sent members to this bank, which joins its [audience](crate::bank::lifecycle::audiences).
    Spread(ScopeId, BankId),
    RemoteCall(RemoteCall),
    Shared(Box<GraphMessage>),
    /// After a write-off: a share for the receiver to [hold back](crate::bank::tables::epochs).
    HeldBack(Share),
    RemovalMessage(Box<RemovalMessage>),
    Names(super::homes::NamesMessage),
    /// What the bytes that have arrived at the sender mean for their jobs' [windows](crate::bank::workers::windows).
    Windows(WindowNews),
    /// [Pause](crate::bank::lifecycle::pauses) the job, so that a cancellation can catch up.
    Pause(JobId),
    /// The sender still drops scopes of the job, which is paused there. This begins no pause.
    Dropping(JobId),
    /// A task that had failed on this worker has succeeded on one of the sender's, where so many in 256 fail.
    SuccessElsewhere(Site, Sort, u16),
    /// About the [payloads](crate::bank::tasks::early_payloads) that a run of this job has sent ahead.
    Payload(JobId, RunId, PayloadMessage),
    /// About those of a job that is being resumed.
    SeenKeys(super::resume::SeenKeys),
    /// To a job's home: it has [cost](crate::bank::accounts::cost) so many more microseconds of a slot.
    Cost(JobId, u64),
    /// To their home: some jobs now have so many [unfinished](crate::bank::tasks::unfinished) tasks at the sender.
    Unfinished(Vec<(JobId, u64)>),
    /// About a [cut](crate::bank::suspend).
    Suspension(CutId, Box<super::suspend::Message>),
    /// Ahead of the names that those jobs had.
    Deleted(Vec<super::homes::deleted::Deletion>),
    Forgotten(super::homes::deleted::Forgotten),
    /// About a job's [settings](crate::bank::settings).
    Settings(JobId, Box<super::settings::Message>),
    /// About a job that is being resumed.
    Embargo(super::resume::Embargo),
    /// About the [stand-in](crate::bank::lifecycle::rewind) for a protected job.
    Rewind(super::rewind::Message),
    /// From its home: the [escrow](crate::bank::escrows) can no longer be void. [`Item::Forget`] follows.
    Firm(EscrowId),
    /// To its home: make the escrow void, unless it has a fate.
    Doom(EscrowId),
}

impl Item {
    /// The job in whose turn it travels, if it is work.
    pub fn job(&self) -> Option<JobId> {
        match self {
            Item::Task(_, task) | Item::Goal(_, task) => Some(task.job()),
            Item::TaskReport(report) => report.job,
            Item::Shared(message) => message.job(),
            Item::Payload(job, ..) | Item::Settings(job, _) => Some(*job),
            Item::SeenKeys(message) => message.share().map(Share::account),
            Item::Suspension(cut, _) => Some(cut.job),
            _ => None,
        }
    }

    /// Its task, if it is a unique task or a wait.
    pub fn goal_mut(&mut self) -> Option<&mut Task> {
        match self {
            Item::Goal(_, task) => Some(task),
            Item::Shared(message) => match &mut **message {
                GraphMessage::ForScope(Step::Wait { task, .. })
                | GraphMessage::ForGraph(Step::Wait { task, .. }) => Some(task),
                _ => None,
            },
            _ => None,
        }
    }

    /// Whether it is work that no other bank could take, and that may start no task where it arrives.
    pub(super) fn is_backlog(&self) -> bool {
        !matches!(self, Item::Task(..))
    }

    /// The scope whose cancellation makes it needless.
    pub(super) fn scope(&self) -> Option<ScopeId> {
        match self {
            Item::Task(_, task) => task.scope(),
            Item::Shared(message) => message.task_of_wait()?.scope(),
            _ => None,
        }
    }

    pub fn credit_held(&self) -> Vec<Credit> {
        match self {
            Item::Task(_, task) | Item::Goal(_, task) => task.shares().map(Share::credit).collect(),
            Item::TaskReport(report) => report.shares().map(Share::credit).collect(),
            Item::RemoteCall(remote_call) => {
                remote_call.shares().into_iter().map(Share::credit).collect()
            }
            Item::Shared(message) => message.shares().map(Share::credit).collect(),
            Item::Payload(.., PayloadMessage::Lean(_, item)) => item.credit_held(),
            Item::Payload(..) => Vec::new(),
            Item::Return(sum) => vec![sum.credit()],
            Item::RemovalMessage(message) => message.credit_held(),
            Item::HeldBack(share) => vec![share.credit()],
            Item::SeenKeys(message) => Vec::from_iter(message.share().map(Share::credit)),
            Item::Owners(..) | Item::ForgetGoals(_) | Item::Names(_) | Item::Rewind(_) => {
                Vec::new()
            }
            Item::Pause(_) | Item::Dropping(_) | Item::SuccessElsewhere(..) => Vec::new(),
            Item::Spread(..) | Item::Suspension(..) | Item::Deleted(_) | Item::Forgotten(_) => {
                Vec::new()
            }
            Item::Cost(..) | Item::Unfinished(_) => Vec::new(),
            Item::Settings(..) | Item::Firm(_) | Item::Doom(_) => Vec::new(),
            Item::Cancel(_) | Item::Forget(_) | Item::Windows(_) | Item::Embargo(_) => Vec::new(),
        }
    }

    /// Books travel too, when a bank is removed.
    pub fn credit_out(&self) -> Vec<Credit> {
        if let Item::RemovalMessage(message) = self { message.credit_out() } else { Vec::new() }
    }

    /// Shows `held` the credit that it holds, and `out` what its books say is out.
    pub(super) fn visit_credit<T>(
        &self,
        to: &mut T,
        held: fn(&mut T, Credit),
        out: fn(&mut T, Credit),
    ) {
        match self {
            // Nearly all items are of these kinds, and need no list.
            Item::Task(_, task) => task.shares().for_each(|share| held(to, share.credit())),
            Item::Return(sum) => held(to, sum.credit()),
            _ => {
                self.credit_held().into_iter().for_each(|credit| held(to, credit));
                self.credit_out().into_iter().for_each(|credit| out(to, credit));
            }
        }
    }
}

/// What one bank tells another of them. All of it travels in its job's turn, and so in order.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PayloadMessage {
    /// The run's next copy.
    Copy(Bytes),
    /// A unique task or a wait, whose payload is the run's copy with this number.
    Lean(u32, Box<Item>),
    Forget,
}
