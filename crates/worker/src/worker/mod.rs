//! One identity's state, and what it can ask of its bank.

mod ahead;
mod backlog;
mod bank_link;
mod checkpoints;
mod commits;
mod driver;
mod early_puts;
mod escrows;
mod hangs;
mod loans;
mod memory;
mod notice;
mod offers;
mod readers;
mod reserve;
mod runs;
mod stubs;
mod tables;
mod time_limits;
mod waiting;

use std::collections::VecDeque;
use std::sync::Arc;

use allback_protocol::commit::{Refusal, WorkerDemand};
use allback_protocol::credential::Credential;
use allback_protocol::dialer::Dialer;
use allback_protocol::link::{Address, Time};
use allback_protocol::loan::Cleared;
use allback_protocol::message::Profile;
use allback_protocol::nesting::Extent;
use allback_protocol::size::Outgrowth;
use allback_protocol::tables::FromCatalog;
use allback_protocol::task::Kind;
use allback_protocol::{BankId, ClusterId, JobId, TableId, WorkerId};
use allback_sched::{BankStats, Policy, Situation, Soonest, Spread, TaskStats};
use bytes::Bytes;

pub use self::ahead::RunsAhead;
pub use self::bank_link::BankLink;
pub use self::checkpoints::Checkpoints;
pub use self::early_puts::{EarlyPuts, LEAST_EARLY_BYTES};
pub use self::escrows::Escrows;
pub use self::loans::Loans;
pub use self::memory::RunMemory;
pub use self::notice::Departure;
pub use self::offers::Sending;
pub use self::readers::Readers;
use self::reserve::KeptSlots;
pub use self::stubs::Stubs;
pub use self::tables::{Put, Puts};
pub use self::time_limits::TimeLimits;
pub use self::waiting::{MAX_FAVOURED, WaitingRuns, WaitsFor};
use crate::Handle;
use crate::backoff::Backoff;
use crate::borrower::Borrower;
use crate::bounds::Bounds;
use crate::cancellations::Cancellations;
use crate::fleet::Fleet;
use crate::hand_over::HandOver;
use crate::lender::Lender;
use crate::lifecycle::{Lifecycle, Stage};
use crate::requests::Requests;
use crate::reserved_ids::ReservedIds;
use crate::saves::Saves;
use crate::session::Session;
use crate::slots::Slots;
use crate::tasks::{Tasks, first_serial};
use crate::ticket::Ticket;
use crate::watch::Watch;

/// One identity's state. Once it is [fenced](Event::Fenced), drop it and make another.
pub struct Worker {
    session: Session,
    tasks: Tasks,
    requests: Requests,
    saves: Saves,
    lifecycle: Lifecycle,
    awaits_orphans: bool,
    /// Once it has been given notice.
    hand_over: Option<HandOver>,
    is_cluster_stopped: bool,
    slots: Slots,
    waits: waiting::Waits,
    cancellations: Cancellations,
    firm: escrows::Firm,
    policy: Box<dyn Policy>,
    timing: TaskStats,
    bank_stats: BankStats,
    fleet: Fleet,
    lender: Lender,
    borrower: Borrower,
    spread: Spread,
    watch: Watch,
    bounds: Arc<Bounds>,
    reserved_ids: ReservedIds,
    backoff: Backoff,
    /// For the next commit: the runs that were stopped for their memory.
    outgrowths: Vec<Outgrowth>,
    last_outgrowth: Option<Outgrowth>,
    /// Puts had then better wait for their own saves, and see what is wrong.
    has_overdue_save: bool,
    /// As in [`WorkerConfig::unsaved_bytes`].
    unsaved_bytes: usize,
    /// Until when it makes no unsaved tables, because the disks had no room for one.
    short_of_room_until: Time,
    /// Sends each task that is given up somewhere else.
    away_key: u64,
    /// What the last commit said.
    told: Told,
    /// How many tasks its bank has asked it to keep, if it has yet to shed the others.
    keep: Option<u32>,
    summary_at: Time,
    census: backlog::Census,
    sweep_at: Time,
    can_drop: bool,
    /// Whether the bank has sent tasks from its ready queue since the last commit, and so may have more.
    was_fed: bool,
    events: VecDeque<Event>,
}

/// What a worker starts with.
#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The bank to join.
    pub bank: BankId,
    /// Where its replicas are.
    pub replicas: Vec<Address>,
    /// The cluster that it must belong to, if that is known.
    pub cluster: Option<ClusterId>,
    /// What to tell the bank.
    pub profile: Profile,
    /// How many threads run at once while tasks are tiny.
    pub cores: u32,
    /// How much may be unsaved for each failure domain: [`UNSAVED_BYTES`](crate::UNSAVED_BYTES), but in a simulation.
    pub unsaved_bytes: usize,
}

/// What a worker tells its driver.
#[derive(Debug)]
pub enum Event {
    /// It has an identity.
    Joined(ClusterId, WorkerId),
    /// The bank has replicated a flush or a request.
    Answered(Ticket, Outcome),
    /// Save the bytes of this table, for as long as that takes, and then call [`crate::Puts::handle_saved`].
    Save {
        /// Which table.
        table: TableId,
        /// Its bytes.
        body: Bytes,
        /// Whether somebody waits for the save. If so, it must not wait behind those that nobody does.
        is_awaited: bool,
    },
    /// A message for the table store.
    Catalog(FromCatalog),
    /// The identity has ended. Its tasks will run elsewhere, and its handles are worthless.
    Fenced,
    /// A replica said that this worker does not belong there.
    TurnedAway(String),
    /// All the credentials that are revoked.
    Revoked(Vec<Credential>),
    /// Which banks to ask the way, if its own is lost.
    Guides(Vec<allback_protocol::message::BankInfo>),
    /// An operator asks this worker to leave for good.
    Notice,
    /// Have the disk take no more copies, and then call [`crate::Departure::handle_closed_disk`].
    CloseDisk,
}

/// How a flush or a request went.
#[derive(Debug)]
pub enum Outcome {
    /// It is done.
    Ok,
    /// The job that was submitted.
    Job(JobId),
    /// How far a job that is resumed has come.
    Resumption(allback_protocol::resumption::Progress),
    /// A table, and its extent if it is pinned.
    Table(Handle, Extent),
    /// The tables in a table, with their extents.
    Tables(Vec<(Handle, Extent)>),
    /// The bank changed nothing.
    Refused(Refusal),
    /// The job's home has no room for these results, which were to go ahead. The run must keep them.
    Unwanted(Vec<crate::Emitted>),
    /// The flushing task's job or scope is ending early.
    Cancelled,
}

struct Told {
    demand: WorkerDemand,
    /// How many slots were kept for light jobs, and so left out of that.
    kept: u32,
    load: usize,
    reserved_ids: u32,
    cleared: Cleared,
}

impl Worker {
    /// A worker that has yet to join.
    pub fn new(config: WorkerConfig) -> Self {
        Worker::with_policy(config, Box::<Soonest>::default())
    }

    /// The same with another scheduler. It may be slower, but keeps every promise of safety.
    pub fn with_policy(config: WorkerConfig, policy: Box<dyn Policy>) -> Self {
        let WorkerConfig { bank, replicas, cluster, profile, cores, unsaved_bytes } = config;
        let slots = profile.slots;
        Worker {
            tasks: Tasks::new(profile.nonce, profile.types.clone()).with_size(profile.size()),
            away_key: profile.nonce,
            backoff: Backoff::default(),
            fleet: Fleet::new(bank, profile.nonce),
            lender: Lender::new(first_serial(profile.nonce)),
            borrower: Borrower::default(),
            spread: Spread::new(profile.nonce.rotate_left(32)),
            session: Session::new(Dialer::new(&replicas, 0), bank, cluster, profile),
            requests: Requests::default(),
            saves: Saves::default(),
            lifecycle: Lifecycle::default(),
            awaits_orphans: false,
            hand_over: None,
            is_cluster_stopped: false,
            slots: Slots::default(),
            waits: Default::default(),
            firm: escrows::Firm::default(),
            cancellations: Cancellations::default(),
            policy,
            timing: TaskStats::new(slots, cores),
            bank_stats: BankStats::default(),
            watch: Watch::default(),
            bounds: Arc::default(),
            reserved_ids: ReservedIds::default(),
            outgrowths: Vec::new(),
            last_outgrowth: None,
            has_overdue_save: false,
            unsaved_bytes,
            short_of_room_until: Time::ZERO,
            keep: None,
            told: Told {
                demand: WorkerDemand { width: slots, want: slots },
                kept: 0,
                load: 0,
                reserved_ids: 0,
                cleared: Cleared::default(),
            },
            summary_at: Time::ZERO,
            census: Default::default(),
            sweep_at: Time::ZERO,
            can_drop: false,
            was_fed: false,
            events: VecDeque::new(),
        }
    }

    /// Whether it knows the type of such a task, in the same shape and version.
    #[inline]
    pub fn can_run(&self, kind: Kind) -> bool {
        self.tasks.can_run(kind)
    }

    /// Whether the next commit may be its last.
    fn can_leave(&self) -> bool {
        self.lifecycle.stage() == Stage::Leaving && self.tasks.can_testify()
    }

    /// How many more tasks of any job could begin.
    fn free_slots(&self) -> usize {
        self.open_slots().saturating_sub(self.begun() + KeptSlots::of(self).free()) as usize
    }

    /// How many runs have begun that may still count.
    fn begun(&self) -> u32 {
        (self.tasks.running() - self.tasks.abandoned()).saturating_sub(self.slots.ahead())
    }

    fn on_threads(&self) -> u32 {
        self.slots.on_threads(self.tasks.running())
    }

    /// How many tasks should have begun, outside the slots that are kept for light jobs.
    fn width(&self) -> u32 {
        let kept = KeptSlots::of(self);
        self.open_slots().saturating_sub(kept.all() + kept.left)
    }

    /// How many tasks there are slots for, counting those that wait for bytes.
    fn all_slots(&self) -> u32 {
        self.slots.width(&self.timing, self.tasks.abandoned() + self.tasks.room().extra_slots())
    }

    /// The same, unless no more may begin just now.
    fn open_slots(&self) -> u32 {
        let (room, width) = (self.tasks.room(), self.all_slots());
        match self.lifecycle.is_working() {
            true if room.admits_small() && !self.tasks.lacks_memory() => width,
            true => width.min(self.begun()),
            false => 0,
        }
    }

    /// How many tasks wait with no slot free for them.
    fn spare(&self) -> usize {
        self.tasks.queue().len().saturating_sub(self.free_slots())
    }

    /// What the scheduler can see.
    fn situation(&self) -> Situation<'_> {
        Situation {
            queue: self.tasks.queue(),
            tasks: &self.timing,
            bank: &self.bank_stats,
            width: self.width() as usize,
            running: self.tasks.running() as usize,
            free_slots: self.free_slots(),
            workers: self.fleet.len(),
        }
    }

    /// The scheduler and what it can see, for a question that may change it.
    fn consult(&mut self) -> (&mut dyn Policy, Situation<'_>) {
        let Situation { width, running, free_slots, workers, .. } = self.situation();
        let (queue, tasks, bank) = (self.tasks.queue(), &self.timing, &self.bank_stats);
        (&mut *self.policy, Situation { queue, tasks, bank, width, running, free_slots, workers })
    }
}
