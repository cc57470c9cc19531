//! The questions that a worker puts to its scheduler, and the answers that it can get.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::queue::{End, Queue};
use allback_protocol::task::Label;
use allback_protocol::{JobId, WorkerId};

use crate::{BankStats, TaskStats};

/// Decides what is wise. Any answer is safe.
pub trait Policy: Send {
    /// Which of the waiting tasks of `job` should get a free slot.
    fn pick(&mut self, job: JobId, here: &Situation) -> End;

    /// Where the children of a task that has just finished may go. `keyed` of them have keys.
    fn outlets(&mut self, parent: &Label, keyed: usize, here: &Situation, now: Time) -> Outlets;

    /// Where one of those children goes that did not simply join the queue.
    fn route(&mut self, task: &Label, home: Home, here: &Situation, now: Time) -> Route;

    /// Whether such a child, which has only to leave this worker, should ignore that its key maps to another bank.
    fn stays_in_bank(&mut self, task: &Label, here: &Situation) -> bool;

    /// A task has been lent.
    fn record_loan(&mut self, here: &Situation, now: Time);

    /// What to do with a task that another worker has lent to this one.
    fn admit(&mut self, loan: &Arrival, here: &Situation, now: Time) -> Admission;

    /// Whether to ask other workers for a task now.
    fn asks_for_tasks(&self, here: &Situation) -> bool;

    /// The bank wants tasks for others. Whether they should go now, and not with the next commit.
    fn sheds_at_once(&self, here: &Situation) -> bool;

    /// Which tasks go, when the bank has `asked` for so many.
    fn shed(&mut self, asked: usize, here: &Situation, now: Time) -> Shed;

    /// How soon a borrower should return a loan.
    fn term(&self, here: &Situation) -> Duration;

    /// When to send a commit that would say this.
    fn commit_at(&self, news: &News, here: &Situation) -> Time;

    /// For how long after its bank's last log entry that commit can wait for the next.
    fn patience(&self, news: &News, here: &Situation) -> Duration;

    /// A commit is being sent.
    fn record_commit(&mut self, here: &Situation, now: Time);

    /// For how long the bank should stock this worker with tasks.
    fn horizon(&self, here: &Situation) -> Duration;
}

/// All that a policy can see of its worker.
pub struct Situation<'a> {
    /// The tasks that wait, each as a number that only the worker can use.
    pub queue: &'a Queue<usize>,
    /// How long tasks take.
    pub tasks: &'a TaskStats,
    /// How long commits take, and how busy the cluster is.
    pub bank: &'a BankStats,
    /// How many tasks should run at once.
    pub width: usize,
    /// How many do.
    pub running: usize,
    /// How many more could start.
    pub free_slots: usize,
    /// How many workers the cluster has.
    pub workers: usize,
}

impl Situation<'_> {
    /// How many tasks wait with no slot free for them.
    pub fn spare(&self) -> usize {
        self.queue.len().saturating_sub(self.free_slots)
    }
}

/// Where the children of a task may go, besides the queue and the bank.
#[derive(Clone, Copy)]
pub struct Outlets {
    /// Whether any may be lent. If not, keyed ones go to the bank.
    pub lends: bool,
    /// How many of those without keys join the queue here. The rest are [routed](Policy::route).
    pub room: usize,
}

impl Outlets {
    /// Nothing is lent.
    pub const NONE: Outlets = Outlets { lends: false, room: usize::MAX };
}

/// The worker that a task's key maps to.
#[derive(Clone, Copy)]
pub enum Home {
    /// The task has no key.
    Anywhere,
    /// This worker.
    Here,
    /// Another one.
    At(WorkerId, Prospect),
    /// This worker has yet to hear who has that key.
    Unknown,
}

/// Whether a worker is worth lending to now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Prospect {
    /// As far as is known.
    Ready,
    /// It has asked to be left alone.
    Busy,
    /// Only a bank can get a task there.
    Unreachable,
}

/// Where a new task goes. One that cannot be lent goes to the bank if it has a key, and otherwise stays.
#[derive(Clone, Copy)]
pub enum Route {
    /// It joins the queue, unless it must run away from its parent.
    Stay,
    /// It is lent to this worker.
    Lend(WorkerId),
    /// It is lent to a worker drawn at random.
    LendToAnyone,
    /// The next commit has a bank place it.
    Bank,
}

/// A loan that has just come.
pub struct Arrival {
    /// That of its task.
    pub label: Label,
    /// Whether it came for its key.
    pub keyed: bool,
    /// How many workers have passed it on.
    pub forwards: usize,
}

/// What a worker does with a loan.
#[derive(Clone, Copy, Default)]
pub struct Admission {
    /// Whether to pass it on to a worker drawn at random.
    pub forwards: bool,
    /// For how long its lender should lend nothing here.
    pub hold: Option<Duration>,
}

/// The waiting tasks that a worker gives its bank for others.
#[derive(Clone, Copy)]
pub struct Shed {
    /// At most so many.
    pub tasks: usize,
    /// Whether those go too that are here for their key.
    pub even_keyed: bool,
}

/// What the next commit would tell the bank.
#[derive(Clone, Copy, Default)]
pub struct News {
    /// A request, a flush or an offer, for which a caller waits.
    pub has_caller: bool,
    /// Tasks that the bank has asked for or must run again, or so much that the commit is nearly full.
    pub is_pressing: bool,
    /// Tasks that a bank is to place, or to pass to their borrowers.
    pub has_sent: bool,
    /// The end of a task that the bank knows.
    pub has_finished: bool,
    /// The end of a task in a scope, or a cancel.
    pub has_members: bool,
    /// New tasks that are to run here.
    pub has_born: bool,
    /// Whether the only job that has run since the last commit is also the only one that waits.
    pub is_one_job: bool,
    /// Whether the last commit said that tasks were waiting.
    pub told_spare: bool,
    /// Whether the bank has sent tasks from its own queue since then, and so may have more.
    pub was_fed: bool,
}
