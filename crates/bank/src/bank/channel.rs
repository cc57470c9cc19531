//! Exactly-once channels between banks.
//!
//! An item stays in the sender's replicated outbox until the receiver has replicated it, and the
//! receiver applies each batch number once. So credit in transit is always in some bank's books.
//!
//! Only a window of work is on its way at a time, and the rest waits in [a queue for each
//! job](JobQueues). So the items of one job arrive in order, but may overtake those of another.
//!
//! Nothing overtakes what is in the window, so that is only what the channel has [lately carried](Pace).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use allback_credit::{Balance, Credit, Ledger, Recount, Return, Share};
use allback_protocol::bound::Bound;
use allback_protocol::encoded::Encoded;
use allback_protocol::goal::GoalKey;
use allback_protocol::limits::{MAX_BATCH_BYTES, MAX_BOUNDS};
use allback_protocol::message::{Lane, PerLane, Prefix};
use allback_protocol::standing::Sort;
use allback_protocol::suspension::CutId;
use allback_protocol::task::{Kind, Place};
use allback_protocol::window::WindowNews;
use allback_protocol::{AccountId, BankId, EscrowId, JobId, ScopeId, codec};
use allback_sched::retry::Site;
use serde::{Deserialize, Serialize};

use super::backlog::Backlog;
use super::cancelled::Cancelled;
use super::deferred::{Budget, DeferredWork};
use super::directory::Directory;
use super::early_payloads::PayloadMessage;
use super::early_results::RunId;
use super::job_queues::JobQueues;
use super::pace::Pace;
use super::remote_call::RemoteCall;
use super::removal::RemovalMessage;
use super::settings::Introductions;
use super::shared::{GraphMessage, Step};
use super::task::Task;
use super::task_report::TaskReport;

/// A batch this large is sealed without waiting.
pub(super) const BATCH_BYTES: usize = 512 << 10;
/// So much is acknowledged and trimmed without waiting for a tick, or the wait would pass for a slow link.
pub(crate) const BUSY_BYTES: usize = 64 << 10;
/// A window is sealed in about so many batches, so that the link is not idle while one is acknowledged.
const BATCHES_PER_WINDOW: usize = 4;
/// A job's turn is about this part of the window.
const TURNS_PER_WINDOW: usize = 64;

/// What one bank sends to another.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Item {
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
    /// To a scope's home: the sender has sent members to this bank, which joins its [audience](super::audiences).
    Spread(ScopeId, BankId),
    RemoteCall(RemoteCall),
    Shared(Box<GraphMessage>),
    /// After a write-off: a share for the receiver to [hold back](super::epochs).
    HeldBack(Share),
    RemovalMessage(Box<RemovalMessage>),
    Names(super::homes::NamesMessage),
    /// What the bytes that have arrived at the sender mean for their jobs' [windows](super::windows).
    Windows(WindowNews),
    /// [Pause](super::pauses) the job, so that a cancellation can catch up.
    Pause(JobId),
    /// The sender still drops scopes of the job, which is paused there. This begins no pause.
    Dropping(JobId),
    /// A task that had failed on this worker has succeeded on one of the sender's, where so many in 256 fail.
    SuccessElsewhere(Site, Sort, u16),
    /// About the [payloads](super::early_payloads) that a run of this job has sent ahead.
    Payload(JobId, RunId, PayloadMessage),
    /// About those of a job that is being resumed.
    SeenKeys(super::resume::SeenKeys),
    /// To a job's home: it has [cost](super::cost) so many more microseconds of a slot.
    Cost(JobId, u64),
    /// To their home: some jobs now have so many [unfinished](super::unfinished) tasks at the sender.
    Unfinished(Vec<(JobId, u64)>),
    /// About a [cut](super::suspend).
    Suspension(CutId, Box<super::suspend::Message>),
    /// Ahead of the names that those jobs had.
    Deleted(Vec<super::homes::deleted::Deletion>),
    Forgotten(super::homes::deleted::Forgotten),
    /// About a job's [settings](super::settings).
    Settings(JobId, Box<super::settings::Message>),
    /// About a job that is being resumed.
    Embargo(super::resume::Embargo),
    /// About the [stand-in](super::rewind) for a protected job.
    Rewind(super::rewind::stand_ins::Message),
    /// From its home: the [escrow](super::escrows) can no longer be void. [`Item::Forget`] follows.
    Firm(EscrowId),
    /// To its home: make the escrow void, unless it has a fate.
    Doom(EscrowId),
    /// From its home: drop the escrow's tasks, but let their reports through. [`Item::Forget`] follows.
    Curtail(EscrowId),
    /// From its home: some job has gone back to a backup.
    Rewound,
    /// The [name](super::type_names) of a type in a pool.
    TypeName(Kind, String),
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
    fn is_backlog(&self) -> bool {
        !matches!(self, Item::Task(..))
    }

    /// The scope whose cancellation makes it needless.
    fn scope(&self) -> Option<ScopeId> {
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
            Item::Rewind(message) => Vec::from_iter(message.share().map(Share::credit)),
            Item::Owners(..) | Item::ForgetGoals(_) | Item::Names(_) => Vec::new(),
            Item::TypeName(..) => Vec::new(),
            Item::Pause(_) | Item::Dropping(_) | Item::SuccessElsewhere(..) => Vec::new(),
            Item::Spread(..) | Item::Suspension(..) | Item::Deleted(_) | Item::Forgotten(_) => {
                Vec::new()
            }
            Item::Cost(..) | Item::Unfinished(_) | Item::Curtail(_) | Item::Rewound => Vec::new(),
            Item::Settings(..) | Item::Firm(_) | Item::Doom(_) => Vec::new(),
            Item::Cancel(_) | Item::Forget(_) | Item::Windows(_) | Item::Embargo(_) => Vec::new(),
        }
    }

    /// Books travel too, when a bank is removed.
    pub fn credit_out(&self) -> Vec<Credit> {
        if let Item::RemovalMessage(message) = self { message.credit_out() } else { Vec::new() }
    }

    /// Shows `held` the credit that it holds, and `out` what its books say is out.
    fn visit_credit<T>(&self, to: &mut T, held: fn(&mut T, Credit), out: fn(&mut T, Credit)) {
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

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Channels {
    by_bank: BTreeMap<BankId, Channel>,
    /// What is addressed to a bank that takes no more. It is never sent, but waits for that bank's
    /// successor.
    parked: BTreeMap<BankId, Channel>,
    /// Of all that has been sent and received. What is parked has not left yet.
    pub(super) balance: Balance,
    /// The largest that a window gets.
    window_bytes: usize,
    /// Whether this entry seals the credit lane whatever the pace. False between entries.
    #[serde(default)]
    pub(super) is_credit_urgent: bool,
    #[serde(default)]
    pub(super) introductions: Introductions,
}

/// The way to one bank. All credit that leaves goes through here.
pub(super) struct Sender<'a> {
    channel: &'a mut Channel,
    /// None while the bank's items are parked.
    balance: Option<&'a mut Balance>,
    window_bytes: usize,
    is_credit_urgent: &'a mut bool,
    to: BankId,
    introductions: &'a mut Introductions,
}

/// This bank's end of the channel with one other bank.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Channel {
    outboxes: PerLane<Outbox>,
    /// The other bank's batches that have been applied.
    received: PerLane<Prefix>,
    /// How many spare tasks the other bank is still to be sent.
    owed: u32,
    /// The size of the results that were sent to each of its accounts since it last took any work.
    results: BTreeMap<AccountId, usize>,
    /// The best offer to each bound that was queued in that time.
    #[serde(default)]
    offers: BTreeMap<JobId, Vec<Bound>>,
    /// The size of the offers that have overtaken work since it last took any credit.
    #[serde(default)]
    overtaking_bytes: usize,
    pace: Pace,
    /// The scopes of which this entry has sent members. Empty between entries.
    #[serde(default)]
    spread: BTreeSet<ScopeId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    /// The batches that the other bank is known to have replicated. They are forgotten.
    trimmed: Prefix,
    /// Each with the prefix that it ends.
    batches: VecDeque<(Prefix, Encoded<Item>)>,
    /// Their size.
    sealed_bytes: usize,
    unsealed: Encoded<Item>,
    /// What has no room in the window yet. Credit never waits here.
    queued: JobQueues<Item>,
    /// The work in the window that is not tasks.
    backlog: Backlog,
}

impl Channels {
    pub(super) fn new(window_bytes: usize) -> Channels {
        let (by_bank, parked, balance, is_credit_urgent, introductions) = Default::default();
        Channels { by_bank, parked, balance, window_bytes, is_credit_urgent, introductions }
    }

    /// This end of the channel with a member, once anything has gone through it.
    pub fn get(&self, bank: BankId) -> Option<&Channel> {
        self.by_bank.get(&bank)
    }

    /// Where to put what is addressed to `bank`, whether or not it is still a member.
    pub(super) fn with(&mut self, bank: BankId) -> Sender<'_> {
        let (window_bytes, is_credit_urgent) = (self.window_bytes, &mut self.is_credit_urgent);
        let (channel, balance) = match self.parked.get_mut(&bank) {
            Some(channel) => (channel, None),
            None => (self.by_bank.entry(bank).or_default(), Some(&mut self.balance)),
        };
        let introductions = &mut self.introductions;
        Sender { channel, balance, window_bytes, is_credit_urgent, to: bank, introductions }
    }

    /// Counts a batch as received, unless it is a repeat or came too early.
    ///
    /// The checksum is taken from the sender. After an upgrade, a batch has other bytes than it was sealed with.
    pub(super) fn receive(&mut self, from: BankId, lane: Lane, prefix: Prefix) -> bool {
        let received = &mut self.by_bank.entry(from).or_default().received[lane as usize];
        let is_next = prefix.batches == received.batches + 1;
        if is_next {
            *received = prefix;
        }
        is_next
    }

    /// Notes the credit of an item that has arrived. If it `was_in_transit` when the count of the
    /// balance began, nobody else has counted it.
    pub(super) fn note_arrival(&mut self, item: &Item, was_in_transit: bool) {
        item.visit_credit(&mut self.balance, Balance::lower, Balance::raise);
        if was_in_transit {
            item.visit_credit(self.balance.count(), Recount::count_held, Recount::count_out);
        }
    }

    /// Takes back cancelled tasks and waits that have not set out yet, for as long as `budget` lasts. A slow link would
    /// take minutes over them, and their job or scope would have to wait for that.
    ///
    /// Nothing stays queued behind a mark, so to a recount this is as if they had never been sent.
    pub(super) fn take_cancelled(
        &mut self,
        cancelled: &Cancelled,
        budget: &mut Budget,
        deferred: &mut DeferredWork,
    ) -> Vec<Task> {
        let mut tasks = Vec::new();
        for channel in self.by_bank.values_mut() {
            let sift = |items: &[u8], budget: &mut Budget| {
                let (mut left, mut kept_open) = (Vec::new(), None);
                budget.spend(0, items.len());
                for item in codec::decode_each(items) {
                    budget.spend(1, 0);
                    match item.expect("it was encoded here") {
                        Item::Task(_, task) | Item::Goal(_, task)
                            if cancelled.covers(&task.label()) =>
                        {
                            task.shares().for_each(|share| self.balance.lower(share.credit()));
                            tasks.push(task);
                        }
                        Item::Shared(message)
                            if message
                                .task_of_wait()
                                .is_some_and(|it| cancelled.covers(&it.label())) =>
                        {
                            message.shares().for_each(|share| self.balance.lower(share.credit()));
                            let is_for_graph = matches!(*message, GraphMessage::ForGraph(_));
                            let mut task = message.into_task_of_wait().expect("it is a wait");
                            // The scope has been lifted, and must not close before its graph has heard of that.
                            if is_for_graph
                                && !cancelled.contains(&task.job())
                                && std::mem::replace(&mut kept_open, task.scope()) != task.scope()
                            {
                                deferred.give_back(task.tables.drain(1..));
                                task.payload = Box::default();
                                task.shares().for_each(|share| self.balance.raise(share.credit()));
                                let idle = GraphMessage::ForGraph(Step::Idle { task });
                                codec::append(&mut left, &Item::Shared(idle.into()));
                            } else {
                                tasks.push(task);
                            }
                        }
                        item => codec::append(&mut left, &item),
                    }
                }
                left
            };
            let queued = &mut channel.outboxes[Lane::Work as usize].queued;
            queued.sift(|account| cancelled.contains(&account), budget, sift);
        }
        tasks
    }

    /// The scopes of which members were sent since the last call, each with where to.
    pub(super) fn take_spread(&mut self) -> Vec<(ScopeId, BankId)> {
        let channels = self.by_bank.iter_mut().chain(&mut self.parked);
        let spread = channels.map(|(&bank, channel)| (bank, std::mem::take(&mut channel.spread)));
        spread.flat_map(|(bank, scopes)| scopes.into_iter().map(move |it| (it, bank))).collect()
    }

    /// The banks that are still to be sent spare tasks.
    pub(super) fn creditors(&self) -> Vec<BankId> {
        self.by_bank.iter().filter(|(_, it)| it.owed > 0).map(|(&bank, _)| bank).collect()
    }

    /// Sends a mark to a member, even if all else for it is parked. A mark divides what was sent before
    /// it from what is sent after, whatever the job, so nothing stays queued behind it.
    pub(super) fn push_in_both_lanes(&mut self, bank: BankId, mark: &Item) {
        for outbox in &mut self.by_bank.entry(bank).or_default().outboxes {
            outbox.fill(usize::MAX);
            outbox.push(mark, usize::MAX, usize::MAX);
        }
    }

    /// Lets the work for `bank` that names no job into the window, so that nothing sent afterwards overtakes it.
    pub(super) fn hurry_unnamed(&mut self, bank: BankId) {
        let Some(channel) = self.by_bank.get_mut(&bank) else { return };
        let outbox = &mut channel.outboxes[Lane::Work as usize];
        while let Some(turn) = outbox.queued.pop_of(None) {
            outbox.unsealed.extend_from_slice(&turn.items);
            outbox.seal_if_full(usize::MAX);
        }
    }

    /// From now on, keeps what is addressed to `bank` for its successor.
    pub(super) fn park(&mut self, bank: BankId) {
        self.parked.entry(bank).or_default();
        self.by_bank.entry(bank).and_modify(|channel| channel.owed = 0);
    }

    /// Stops that, and gives what was kept, for [`Sender::push_all`].
    pub(super) fn unpark(&mut self, bank: BankId) -> Option<Channel> {
        self.parked.remove(&bank)
    }

    /// Drops what `bank` has not acknowledged. It may have had it, so nobody else must.
    pub(super) fn close(&mut self, bank: BankId) {
        self.by_bank.remove(&bank);
        self.park(bank);
    }

    /// The items for other banks, parked or not, beyond the batches that each has `received`.
    pub(super) fn in_transit(
        &self,
        received: impl Fn(BankId, Lane) -> u64,
    ) -> impl Iterator<Item = (BankId, Item)> {
        let sent =
            self.by_bank.iter().map(move |it| (it, Lane::ALL.map(|lane| received(*it.0, lane))));
        sent.chain(self.parked.iter().map(|it| (it, [0; 2]))).flat_map(
            |((&bank, channel), seqs)| {
                let items =
                    channel.outboxes.iter().zip(seqs).flat_map(|(it, seq)| it.items_after(seq));
                items.map(move |item| (bank, item))
            },
        )
    }

    /// Whether [`Channels::take_parked`] would give anything.
    pub(super) fn has_parked(&self, directory: &Directory) -> bool {
        self.parked
            .iter()
            .any(|(&bank, it)| directory.successor(bank) == BankId::FIRST && !it.is_empty())
    }

    /// Takes the oldest batch in each lane of what is parked for banks that have a successor by now.
    pub(super) fn take_parked(&mut self, directory: &Directory) -> Vec<(Lane, Encoded<Item>)> {
        let due =
            self.parked.iter_mut().filter(|(bank, _)| directory.successor(**bank) == BankId::FIRST);
        let outboxes = due.flat_map(|(_, channel)| {
            channel.results.clear();
            channel.offers.clear();
            channel.outboxes.iter_mut().zip(Lane::ALL)
        });
        let window_bytes = self.window_bytes;
        let take =
            |(outbox, lane): (&mut Outbox, _)| Some((lane, outbox.take_oldest(window_bytes)?));
        outboxes.filter_map(take).collect()
    }

    /// Whether all that was sent to some `banks` is known to have arrived.
    pub(super) fn are_empty_for(&self, banks: impl Fn(BankId) -> bool) -> bool {
        self.by_bank.iter().all(|(&bank, channel)| !banks(bank) || channel.is_empty())
    }

    /// Forgets the batches that `bank` has replicated.
    pub(super) fn trim(&mut self, bank: BankId, batches: PerLane<u64>, now_ms: u64) {
        if let Some(channel) = self.by_bank.get_mut(&bank) {
            channel.trim(batches, self.window_bytes, now_ms);
        }
    }

    /// A new entry has begun, after one at `last_ms`.
    pub(super) fn note_time(&mut self, last_ms: u64, now_ms: u64) {
        for Channel { outboxes, pace, .. } in self.by_bank.values_mut() {
            if let Some((newest, _)) = outboxes[Lane::Credit as usize].batches.back() {
                pace.note_credit(newest.batches, last_ms);
            }
            pace.age(now_ms);
        }
    }

    /// About how many bytes `bank` takes in a second.
    pub(super) fn carried(&self, bank: BankId) -> usize {
        self.by_bank.get(&bank).map_or(&Pace::default(), |channel| &channel.pace).bytes()
    }

    /// The size of the tasks and results that `bank` is not known to have replicated.
    pub(super) fn untaken_bytes(&self, bank: BankId) -> usize {
        let work = self.by_bank.get(&bank).map(|channel| &channel.outboxes[Lane::Work as usize]);
        work.map_or(0, |outbox| outbox.sealed_bytes + outbox.queued.bytes())
    }

    pub(super) fn window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// The work that has no room in its window, channel by channel.
    pub(super) fn queued(&self) -> impl Iterator<Item = (BankId, &JobQueues<Item>)> {
        self.work().map(|(bank, outbox)| (bank, &outbox.queued))
    }

    /// Each channel's lane for work.
    pub(super) fn work(&self) -> impl Iterator<Item = (BankId, &Outbox)> {
        let channels = self.by_bank.iter().chain(&self.parked);
        channels.map(|(&bank, channel)| (bank, &channel.outboxes[Lane::Work as usize]))
    }

    /// The size of all that this bank keeps for others.
    pub(super) fn bytes(&self) -> usize {
        self.outboxes().map(|it| it.sealed_bytes + it.unsealed.len() + it.queued.bytes()).sum()
    }

    /// Counts the bytes again, after the items were encoded anew.
    pub(super) fn measure(&mut self) {
        let channels = self.by_bank.values_mut().chain(self.parked.values_mut());
        for outbox in channels.flat_map(|channel| &mut channel.outboxes) {
            outbox.sealed_bytes = outbox.batches.iter().map(|(_, batch)| batch.len()).sum();
            outbox.queued.measure();
        }
    }

    /// For each lane of each channel, all that has been sealed.
    pub(super) fn prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.outboxes().map(|it| it.batches.back().map_or(it.trimmed, |(prefix, _)| *prefix))
    }

    fn outboxes(&self) -> impl Iterator<Item = &Outbox> {
        self.by_bank.values().chain(self.parked.values()).flat_map(|channel| &channel.outboxes)
    }

    /// The batches from `bank` that have been applied.
    pub fn received(&self, bank: BankId) -> PerLane<Prefix> {
        self.by_bank.get(&bank).map(|channel| channel.received).unwrap_or_default()
    }

    /// How many of the batches for `bank` are known to be replicated there.
    pub fn trimmed(&self, bank: BankId) -> PerLane<u64> {
        let outboxes = self.by_bank.get(&bank).map(|channel| channel.outboxes.each_ref());
        outboxes.map_or([0; 2], |outboxes| outboxes.map(|outbox| outbox.trimmed.batches))
    }

    /// How many batches of a lane have been sealed, for all members together.
    pub fn sealed(&self, lane: Lane) -> u64 {
        self.by_bank.values().map(|channel| channel.outboxes[lane as usize].sealed()).sum()
    }

    /// How many spare tasks `bank` is still to be sent.
    pub fn owed(&self, bank: BankId) -> u32 {
        self.by_bank.get(&bank).map_or(0, |channel| channel.owed)
    }

    /// Whether what `bank` has received is what this bank remembers sending it.
    pub fn has_sent(&self, bank: BankId, received: PerLane<Prefix>) -> bool {
        self.by_bank.get(&bank).map_or(received == [Prefix::default(); 2], |channel| {
            channel.outboxes.iter().zip(received).all(|(outbox, prefix)| outbox.has_sent(prefix))
        })
    }

    pub(super) fn has_unsealed(&self, lane: Lane) -> bool {
        self.by_bank.values().any(|channel| !channel.outboxes[lane as usize].unsealed.is_empty())
    }

    pub(super) fn seal(&mut self, lane: Lane) {
        self.by_bank.values_mut().for_each(|channel| channel.outboxes[lane as usize].seal());
    }

    /// Once a retiring bank's accounts leave, no credit moves, so those banks can miss nothing after this.
    pub(super) fn is_done_with_third_banks(&self) -> bool {
        self.are_empty_for(|bank| bank != BankId::FIRST)
    }
}

impl Sender<'_> {
    /// Encodes an item. Its credit lives on in the bytes, so the caller must let go of it.
    pub fn push(&mut self, lane: Lane, item: &Item) {
        if lane == Lane::Work
            && let Some(settings) = self.introductions.before(item, self.to)
        {
            self.push(lane, &settings);
        }
        if let Some(balance) = &mut self.balance {
            item.visit_credit(*balance, Balance::raise, Balance::lower);
        }
        if let Item::Task(_, task) = item {
            self.channel.spread.extend(task.scope());
        }
        let most = if lane == Lane::Work { self.window_bytes } else { usize::MAX };
        let window_bytes = if lane == Lane::Work { self.channel.window(most) } else { most };
        self.channel.outboxes[lane as usize].push(item, window_bytes, most);
    }

    /// Sends what was parked.
    pub fn push_all(&mut self, parked: Channel) {
        for (outbox, lane) in parked.outboxes.iter().zip(Lane::ALL) {
            outbox.items_after(0).for_each(|item| self.push(lane, &item));
        }
    }

    /// How many spare tasks the bank is still to be sent.
    pub fn owed(&mut self) -> &mut u32 {
        &mut self.channel.owed
    }

    /// Sends some of a report's offers in the lane for credit, if there is much work to overtake.
    /// They hold up credit, and take the link from other jobs. So it is one turn's worth in a round trip.
    pub fn let_offers_overtake(&mut self, report: &mut TaskReport, ledger: &mut Ledger) {
        let room =
            (self.window_bytes / TURNS_PER_WINDOW).saturating_sub(self.channel.overtaking_bytes);
        let room = if self.channel.is_busy() { room } else { 0 };
        let Some(offers) = report.split_offers(room, ledger) else { return };
        self.channel.overtaking_bytes += offers.results_bytes();
        self.push(Lane::Credit, &Item::TaskReport(Box::new(offers)));
        *self.is_credit_urgent = true;
    }

    /// Notes an offer of `job`, and says whether it is better than those that are already waiting for the bank.
    pub fn is_news(&mut self, job: JobId, new: &Bound) -> bool {
        let sent = self.channel.offers.entry(job).or_default();
        // Home must see both of two that contradict each other.
        match sent.iter().position(|old| old.name == new.name && old.sense == new.sense) {
            Some(at) if !sent[at].is_changed_by(new.sense, new.score) => return false,
            Some(at) => sent[at].score = new.score,
            None => sent.extend((sent.len() < MAX_BOUNDS).then(|| new.clone())),
        }
        true
    }

    /// Notes results for `account`, and says how much of them has piled up.
    pub fn count_results(&mut self, account: AccountId, bytes: usize) -> usize {
        let piled = self.channel.results.entry(account).or_default();
        *piled += bytes;
        *piled
    }
}

impl Channel {
    /// Whether work waits for room in the window.
    pub fn has_queued(&self) -> bool {
        !self.outboxes[Lane::Work as usize].queued.is_empty()
    }

    /// Whether so much work is on its way that the link may be full.
    pub fn is_busy(&self) -> bool {
        let work = &self.outboxes[Lane::Work as usize];
        self.has_queued() || work.sealed_bytes + work.unsealed.len() >= BUSY_BYTES
    }

    pub fn outboxes(&self) -> &PerLane<Outbox> {
        &self.outboxes
    }

    fn is_empty(&self) -> bool {
        self.outboxes.iter().all(|outbox| outbox.batches.is_empty() && outbox.unsealed.is_empty())
    }

    fn window(&self, most: usize) -> usize {
        self.pace.bytes().min(most)
    }

    fn trim(&mut self, batches: PerLane<u64>, largest_window: usize, now_ms: u64) {
        let mut trimmed_bytes = 0;
        if batches[Lane::Credit as usize] > self.outboxes[Lane::Credit as usize].trimmed.batches {
            self.overtaking_bytes = 0;
        }
        if batches[Lane::Work as usize] > self.outboxes[Lane::Work as usize].trimmed.batches {
            self.results.clear();
            self.offers.clear();
        }
        for (outbox, replicated) in self.outboxes.iter_mut().zip(batches) {
            let is_replicated = |(prefix, _): &mut (Prefix, _)| prefix.batches <= replicated;
            while let Some((prefix, batch)) = outbox.batches.pop_front_if(is_replicated) {
                outbox.sealed_bytes -= batch.len();
                outbox.trimmed = prefix;
                trimmed_bytes += batch.len();
            }
            outbox.backlog.trim(outbox.trimmed.batches);
        }
        self.pace.note_trim(trimmed_bytes, batches[Lane::Credit as usize], now_ms);
        let window_bytes = self.window(largest_window);
        self.outboxes[Lane::Work as usize].fill(window_bytes);
    }
}

impl Outbox {
    /// How many batches the other bank is known to have replicated.
    pub fn trimmed(&self) -> u64 {
        self.trimmed.batches
    }

    /// How many batches there have been.
    pub fn sealed(&self) -> u64 {
        self.trimmed.batches + self.batches.len() as u64
    }

    /// Batch `seq` and the prefix that it ends, if it is sealed and not trimmed.
    pub fn batch(&self, seq: u64) -> Option<(Prefix, &[u8])> {
        let (prefix, items) =
            self.batches.get(seq.checked_sub(self.trimmed.batches + 1)? as usize)?;
        Some((*prefix, items))
    }

    /// What each job has on its way, if anything. So many bytes of its tasks are `free`.
    pub(super) fn pile(&self, free: usize) -> BTreeMap<JobId, usize> {
        let mut by_job = self.backlog.by_job().clone();
        for (job, backlog, tasks) in self.queued.sizes().filter(|it| it.1 > 0 || it.2 > free) {
            *by_job.entry(job).or_default() += backlog + tasks.saturating_sub(free);
        }
        by_job
    }

    /// The items after batch `seq`, whether sealed, unsealed or queued.
    fn items_after(&self, seq: u64) -> impl Iterator<Item = Item> {
        let batches = self.batches.iter().map(|(_, batch)| batch).chain([&self.unsealed]);
        batches
            .chain(self.queued.iter())
            .skip(seq.saturating_sub(self.trimmed.batches) as usize)
            .flat_map(|batch| codec::decode_each(batch).flatten())
    }

    fn push(&mut self, item: &Item, window_bytes: usize, largest_window: usize) {
        if self.queued.is_empty() && self.has_room(window_bytes) {
            let before = self.unsealed.len();
            codec::append(&mut self.unsealed, item);
            if let Some(job) = item.job().filter(|_| item.is_backlog()) {
                self.backlog.add(self.sealed() + 1, job, self.unsealed.len() - before);
            }
            self.seal_if_full(window_bytes);
        } else {
            let turn_bytes = largest_window / TURNS_PER_WINDOW;
            self.queued.push(item.job(), item.scope(), item, item.is_backlog(), turn_bytes);
        }
    }

    /// Lets queued items into the window. Afterwards none is queued, or else the window is full.
    fn fill(&mut self, window_bytes: usize) {
        while self.has_room(window_bytes)
            && let Some((job, turn)) = self.queued.pop()
        {
            if let Some(job) = job.filter(|_| turn.backlog_bytes > 0) {
                self.backlog.add(self.sealed() + 1, job, turn.backlog_bytes);
            }
            self.unsealed.extend_from_slice(&turn.items);
            self.seal_if_full(window_bytes);
        }
    }

    fn has_room(&self, window_bytes: usize) -> bool {
        self.sealed_bytes + self.unsealed.len() < window_bytes
    }

    fn seal_if_full(&mut self, window_bytes: usize) {
        if self.unsealed.len() >= (window_bytes / BATCHES_PER_WINDOW).clamp(BUSY_BYTES, BATCH_BYTES)
        {
            self.seal();
        }
    }

    fn seal(&mut self) {
        if !self.unsealed.is_empty() {
            let sealed = self.batches.back().map_or(self.trimmed, |(prefix, _)| *prefix);
            let batch = std::mem::take(&mut self.unsealed);
            debug_assert!(batch.len() <= MAX_BATCH_BYTES, "a batch of {} bytes", batch.len());
            self.sealed_bytes += batch.len();
            self.batches.push_back((extend(sealed, &batch), batch));
        }
    }

    fn take_oldest(&mut self, window_bytes: usize) -> Option<Encoded<Item>> {
        let oldest = match self.batches.pop_front() {
            Some((_, batch)) => {
                self.sealed_bytes -= batch.len();
                Some(batch)
            }
            None => Some(std::mem::take(&mut self.unsealed)).filter(|batch| !batch.is_empty()),
        };
        self.fill(window_bytes);
        // Batches that are parked have no lasting numbers, and are about to leave.
        self.backlog = Backlog::default();
        oldest
    }

    fn has_sent(&self, prefix: Prefix) -> bool {
        match prefix.batches.checked_sub(self.trimmed.batches) {
            // Old news, of which nothing is left to compare.
            None => true,
            Some(0) => prefix == self.trimmed,
            Some(n) => self.batches.get(n as usize - 1).is_some_and(|(ours, _)| *ours == prefix),
        }
    }
}

fn extend(prefix: Prefix, batch: &[u8]) -> Prefix {
    let mut checksum = crc32fast::Hasher::new_with_initial(prefix.checksum);
    checksum.update(batch);
    Prefix { batches: prefix.batches + 1, checksum: checksum.finalize() }
}

#[test]
fn a_wait_comes_before_its_continuation_though_another_job_overtakes_both() {
    use allback_protocol::WorkerId;
    use allback_protocol::scope::Role;
    use allback_protocol::task::Kind;

    use super::shared::Step;

    let (mut ledger, to) = (allback_credit::Ledger::new(BankId(1), u32::MAX), BankId::FIRST);
    let (mut busy, mut other) = (ledger.open(), ledger.open());
    let (born, scope) = (WorkerId { bank: BankId(1), serial: 0 }, busy.account());
    let second = Task::first(ledger.split(&mut other), Kind(0), Vec::new(), &[], born);
    let mut next = || Task::first(ledger.split(&mut busy), Kind(0), Vec::new(), &[], born);
    let message = |step| Item::Shared(Box::new(GraphMessage::ForGraph(step)));

    let mut channels = Channels::new(1);
    let mut channel = channels.with(to);
    (0..3).for_each(|_| channel.push(Lane::Work, &Item::Task(Place::Anywhere, next())));
    let wait = Step::Wait { key: GoalKey::of(b"goal"), role: Role::Plain, times: 1, task: next() };
    channel.push(Lane::Work, &message(wait));
    channel.push(Lane::Work, &message(Step::Lift { scope, continuation: next() }));
    channel.push(Lane::Work, &Item::Goal(GoalKey::of(b"other"), second));

    let mut order = String::new();
    while !channels.are_empty_for(|_| true) {
        channels.seal(Lane::Work);
        let outbox = &channels.by_bank[&to].outboxes[Lane::Work as usize];
        for item in codec::decode_each(outbox.batch(outbox.sealed()).unwrap().1).flatten() {
            order += match item {
                Item::Shared(message)
                    if matches!(*message, GraphMessage::ForGraph(Step::Wait { .. })) =>
                {
                    "wait "
                }
                Item::Shared(_) => "continuation ",
                Item::Goal(..) => "other ",
                _ => "task ",
            };
        }
        channels.trim(to, [u64::MAX; 2], 0);
    }
    assert_eq!(order, "task task other task wait continuation ");
}
