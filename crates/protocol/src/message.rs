//! The frames on a link to a bank. Workers, readers and other banks all dial; banks answer.

use serde::{Deserialize, Serialize};

use crate::activity::{Activity, Cursor, Line, MAX_JOBS_ASKED, Report};
use crate::commit::{Refusal, Reply, Request};
use crate::credential::Credential;
use crate::explain::Explanation;
use crate::feed::{Changes, News, Version};
use crate::fleet::{Addressee, Deal, Inbox};
use crate::goal::{GoalKey, Lemma};
use crate::kind::{Kind, TaskTypes};
use crate::known_disks::KnownDisks;
use crate::limits::{MAX_LABEL_BYTES, MAX_STRAYS, MAX_TAKEN};
use crate::link::Address;
pub use crate::membership::BankInfo;
use crate::membership::{Membership, WrittenOff};
use crate::names::{Matter, Name};
use crate::opening::{MAX_LISTED, Opening, Requirement};
use crate::size::{Class, Memory, Size};
use crate::status::{BankStatus, Event, JobStatus};
use crate::summary::{Pass, QueueSummary};
use crate::suspension::CutId;
use crate::suspension::records::Page;
use crate::tables::{Disk, DiskId, FromCatalog, Reliance, ToCatalog, Usage};
use crate::task::{Delivery, Label, Output};
use crate::wait::{Need, Wait};
use crate::{AccountId, BankId, ClusterId, JobId, WorkerId, codec};

/// What a caller sends to a bank.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToBank<'a> {
    /// The first frame of every link.
    Hello(Hello),
    /// Asks for a sign of life, and gives one.
    Ping,
    /// An encoded [`Commit`](crate::commit::Commit). They count from 1, and one is in flight.
    Commit {
        /// Its number.
        seq: u64,
        /// Its bytes, which go into the log as they are.
        #[serde(with = "serde_bytes")]
        commit: &'a [u8],
    },
    /// A worker has read so many more bytes of deliveries, which makes room for others.
    Read(u32),
    /// How far a worker has heard of each bank's feed. It is told the rest from then on.
    Follow(#[serde(deserialize_with = "codec::at_most::<MAX_TAKEN, _, _>")] Vec<(BankId, Version)>),
    /// From a worker, or passed on by its bank: for another worker.
    Deal(Addressee, Deal),
    /// A worker's table bytes, for the status.
    Usage(Usage),
    /// What a worker's tasks have printed and done, for people to read.
    Report(Report),
    /// From a worker, to be passed on to the catalog of `home`.
    ForCatalog {
        /// The home of the tables that it is about.
        home: BankId,
        /// What the worker says.
        message: ToCatalog,
    },
    /// A reader's question, answered under the same id.
    Query {
        /// The reader's own number for it.
        id: u64,
        /// The question.
        query: Query,
    },
    /// The reader no longer wants the answer to this query.
    Withdraw(u64),
    /// Another bank's next batch in a lane. They count from 1.
    Batch {
        /// Which lane.
        lane: Lane,
        /// Its number there.
        seq: u64,
        /// That of the [`Prefix`] which it ends.
        checksum: u32,
        /// Its bytes, which go into the log as they are.
        #[serde(with = "serde_bytes")]
        items: &'a [u8],
    },
    /// How much work another bank has.
    Load(Load),
    /// What waits on some of another bank's workers.
    Summaries(Vec<(WorkerId, QueueSummary)>),
    /// To the first bank: on which machines another bank's leader runs, and could.
    Hosts(Hosts),
    /// From the first bank: the replica on this machine should lead.
    LeadOn(String),
    /// To the first bank, from one that is being retired: what it would hand over now.
    Estate(Estate),
    /// The banks that another bank knows.
    Directory(Vec<BankInfo>),
    /// What another bank knows of removals.
    Membership(Membership),
    /// What has changed in another bank's feed.
    Feed(Changes),
    /// Passed on by another bank, from one of its workers to this catalog.
    FromWorker(WorkerId, ToCatalog),
    /// Passed on by another bank, from its catalog to one of these workers.
    ToWorker(WorkerId, FromCatalog),
    /// For the status: so many of a worker's runs were abandoned a while ago, and still have their slots.
    Stuck(u32),
    /// The jobs and scopes of the tasks that a worker has borrowed, in place of its last such list. Its
    /// bank does not know of those tasks, and would not tell it that they are cancelled.
    Watch(Vec<AccountId>),
    /// Tasks wait at another bank, whose workers cannot run them.
    Strays {
        /// The types and jobs of some, each with the priority and depth of its best task.
        #[serde(deserialize_with = "codec::at_most::<MAX_STRAYS, _, _>")]
        some: Vec<((Class, JobId), (i32, u32))>,
        /// How many such pairs there are.
        of: u32,
    },
    /// The answer: those of which that bank is short.
    SendStrays {
        /// Their types and jobs.
        #[serde(deserialize_with = "codec::at_most::<MAX_STRAYS, _, _>")]
        wanted: Vec<(Class, JobId)>,
        /// How much of each it takes, as tasks count in memory.
        bytes: u32,
    },
    /// So many tasks have long waited at another bank, which has heard that slots are idle here.
    Waiting(
        #[serde(deserialize_with = "codec::at_most::<MAX_LISTED, _, _>")] Vec<(Requirement, u32)>,
    ),
    /// The answer: the workers that could start them.
    Openings(#[serde(deserialize_with = "codec::at_most::<MAX_LISTED, _, _>")] Vec<Opening>),
    /// More of the bytes with which another bank's next batch of work begins. That has the last of them.
    Piece(#[serde(with = "serde_bytes")] &'a [u8]),
    /// How many slots a worker keeps for light jobs.
    Kept(crate::reserve::Kept),
    /// A worker has heard its [notice](FromBank::Notice).
    Noticed,
    /// From another bank, which must know that it is still spoken to: send this number back.
    Echo(u64),
    /// A worker has lately waited long for cores, so its silence on this link need not mean that it is gone.
    Starved,
}

/// What a bank sends to a caller.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromBank<'a> {
    /// Where the bank's replicas are. Any of them may say so.
    Replicas(Vec<Address>),
    /// A sign of life.
    Pong,
    /// A sign of life for a reader, from a replica whose bank cannot choose a leader without this.
    Leaderless(Need),
    /// The leader's answer to a hello. Other replicas keep the hello until they lead.
    Welcome {
        /// The bank's cluster.
        cluster: ClusterId,
        /// How many log entries the bank has applied.
        position: u64,
        /// The caller's identity, if it is a worker or client.
        worker: Option<WorkerId>,
    },
    /// The caller does not belong here, and this is why.
    TurnedAway(String),
    /// This address is of another bank than the caller wants, in these words. Its other addresses may be right.
    WrongBank(String),
    /// The caller's identity no longer stands.
    Fenced,
    /// The bank is being retired: let the running tasks finish, leave, and join another.
    Move,
    /// What is known of removals. A bank hears it before its welcome, or in place of one if it is out.
    Membership(Membership),
    /// Commit `seq` is replicated. The next should wait `pace_us` unless commits were rare.
    Receipt {
        /// The commit's number.
        seq: u64,
        /// How many log entries the bank has applied.
        position: u64,
        /// The pause that lets all of the bank's workers have their turn.
        pace_us: u32,
        /// How many slots have no task. It is a hint.
        idle: Idleness,
        /// The size at which the worker's [windows](crate::window) begin.
        room: u32,
        /// One for each of the commit's requests.
        replies: Vec<Reply>,
    },
    /// Tasks for the worker, numbered from `first`.
    Deliveries {
        /// How many tasks were delivered before these.
        first: u64,
        /// The tasks.
        #[serde(borrow)]
        tasks: Vec<Delivery<'a>>,
    },
    /// Workers have come or gone, a bound has improved, or an epoch has begun.
    News(News),
    /// Others are short of work. Unlike a number to give up, this can be repeated, or be out of date.
    Shed {
        /// The worker should give up what waits there until it has so many tasks, running ones included.
        keep: u32,
        /// How many slots have no task. It is a hint.
        idle: Idleness,
    },
    /// Another worker has room: give up the [large](crate::size) tasks that wait.
    ShedLarge,
    /// Keep slots for light jobs. That holds on the next link too, until the worker is told otherwise.
    Keep(crate::reserve::Keep),
    /// From another worker.
    Deal(Deal),
    /// Another worker has too few tasks of a job, or worse ones.
    Pass(Pass),
    /// Another worker has idle slots for tasks that wait here.
    Fill(Opening),
    /// Nobody wants these shared goals any more: give back those that have not started.
    Recall(Vec<Label>),
    /// Jobs and scopes that are ending early, in order. A worker hears only of those that it has
    /// tasks of, or [watches](ToBank::Watch), and of each once on a link.
    Cancelled(Vec<AccountId>),
    /// Those of them that have ended, in order. No more of their tasks can come.
    Ended(Vec<AccountId>),
    /// A request that was put off until [later](Reply::Later) can be answered now.
    AskAgain,
    /// From a catalog.
    Catalog(FromCatalog),
    /// The answer to a query.
    Answer {
        /// The reader's number for the query.
        id: u64,
        /// The answer.
        answer: Answer,
    },
    /// Which batches of each lane are replicated here.
    Received {
        /// The caller's batches that have been applied.
        received: PerLane<Prefix>,
        /// How many log entries the bank has applied.
        position: u64,
    },
    /// The caller's batches since the last `Received` were ignored, and would now be taken.
    SendAgain,
    /// This bank takes batches. Until it has said so on a link, it may be in doubt, and is given no work.
    Trading,
    /// That bank has fewer workers: go there, if that loses no work and the operator named no bank.
    MoveTo(BankInfo),
    /// A revoked node may know the worker's secret: let the running tasks finish, leave, and join anew.
    Rejoin,
    /// The jobs whose windows are not as usual. Each link begins with none.
    Windows(crate::window::WindowNews),
    /// All the credentials that are revoked. It follows each welcome, and again whenever it grows.
    Revoked(Vec<Credential>),
    /// A few banks of this cluster, the first among them. Any replica tells a reader at its hello. A worker is
    /// told after each welcome, and again whenever they change.
    Guides(ClusterId, Vec<BankInfo>),
    /// The bank that has called was not written off. One that may have been written off itself does not say so.
    /// It has what is left of the sender's [lease](crate::membership::HOME_LEASE).
    StillMember(std::time::Duration),
    /// The cluster is being stopped, and this link is about to close. That holds until the next welcome.
    Stopped,
    /// All the sorts of task that the worker must not start. Each link begins with none.
    Barred(Vec<crate::standing::Sort>),
    /// The stakes of jobs that the worker has tasks of, or is about to. A job that is not named has the defaults.
    Briefings {
        /// Each replaces what the worker knew of that job.
        jobs: Vec<(JobId, crate::settings::Stake)>,
        /// Whether it is to forget all other jobs, as at the start of a link.
        is_whole: bool,
    },
    /// An operator asks the worker to leave for good, as a signal would.
    Notice,
    /// The worker is slow, and others are idle: give up runs that are late, so that those can have them.
    GiveUpLate {
        /// Which are.
        late: crate::standing::Late,
        /// At most so many.
        runs: u32,
    },
    /// The number that the calling bank has asked to have back.
    Echo(u64),
}

/// Who is calling, and whom they expect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The caller's cluster, once it knows.
    pub cluster: Option<ClusterId>,
    /// The bank that it means to call.
    pub bank: BankId,
    /// The highest position that this bank ever acknowledged to it. A bank behind that has lost data.
    pub position: u64,
    /// Who it is.
    pub caller: Caller,
}

/// The kinds of caller.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Caller {
    /// A worker or client that wants an identity.
    Joining(Profile),
    /// One that has an identity, and has seen so many receipts and deliveries.
    Returning {
        /// Its identity.
        worker: WorkerId,
        /// That of the [`Profile`] with which it joined.
        nonce: u64,
        /// How many receipts it has seen.
        commits: u64,
        /// How many tasks it has been delivered.
        deliveries: u64,
    },
    /// Another bank, which knows so many of its batches to be replicated here, and has these of ours.
    Bank {
        /// Its entry for the directory.
        info: BankInfo,
        /// How many of its batches it has trimmed.
        batches: PerLane<u64>,
        /// Our batches that it has applied.
        received: PerLane<Prefix>,
    },
    /// Someone with only queries.
    Reader,
}

/// What a worker says of itself when it joins. A client is a worker without slots or a disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    /// Drawn anew for each identity, so that a repeated hello joins only once.
    pub nonce: u64,
    /// The machine that it runs on.
    pub host: String,
    /// Its process there.
    pub pid: u32,
    /// How many tasks it may run at once.
    pub slots: u32,
    /// Where it saves tables.
    pub disk: Option<Disk>,
    /// Where it takes loans. Without one, it makes none either.
    pub inbox: Option<Inbox>,
    /// The tasks that it can run.
    pub types: TaskTypes,
    /// What those may use.
    #[serde(default)]
    pub memory: Memory,
}

impl Profile {
    /// What it has for tasks.
    pub fn size(&self) -> Size {
        let extra_slots = self.slots.saturating_sub(1).try_into().unwrap_or(u16::MAX);
        Size { extra_slots, memory_mib: self.memory.limit_mib.unwrap_or(u32::MAX) }
    }

    /// Whether it runs no tasks.
    pub fn is_client(&self) -> bool {
        self.slots == 0
    }

    /// Whether it could be given any task. A worker that knows no type only keeps tables.
    pub fn runs_tasks(&self) -> bool {
        self.slots > 0 && self.types.iter().len() > 0
    }

    /// Whether a text in it is too long for the status, the events and the feed, which repeat it.
    pub fn has_long_label(&self) -> bool {
        let of_disk = self.disk.iter().flat_map(|disk| [&disk.address, &disk.domain]);
        let labels = of_disk.chain(self.inbox.iter().map(|it| &it.address)).chain([&self.host]);
        let reason = self.memory.killed.iter().map(|it| &it.outgrowth.reason);
        labels.chain(reason).any(|label| label.len() > MAX_LABEL_BYTES)
    }

    /// Whether it asks for no tasks, no copies of tables and no loans.
    pub fn offers_nothing(&self) -> bool {
        self.is_client() && self.types.is_empty() && self.disk.is_none() && self.inbox.is_none()
    }
}

/// The machines of a bank, each named as in its replica's address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosts {
    /// Where its leader runs.
    pub leader: String,
    /// Where it has followers that are fit to take over.
    pub others: Vec<String>,
}

/// A channel between banks has two lanes, so that credit never queues behind tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Returns, counters and cancellations.
    Credit,
    /// Tasks and results.
    Work,
}

impl Lane {
    /// Both lanes, in the order of a [`PerLane`].
    pub const ALL: [Lane; 2] = [Lane::Credit, Lane::Work];
}

/// One `T` for each lane, indexed by `lane as usize`.
pub type PerLane<T> = [T; 2];

/// The first so many batches of a lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    /// How many.
    pub batches: u64,
    /// Over all of their bytes. A bank that was rolled back seals others under the same numbers.
    pub checksum: u32,
}

/// What the first bank must know of a retiring one, to tell whether it may hand over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estate {
    /// What its unfinished tasks count for in memory.
    pub memory_bytes: u64,
    /// The same on disk.
    pub disk_bytes: u64,
    /// What its jobs and their results count for.
    pub jobs_bytes: u64,
    /// The same for their lemmas.
    pub lemma_bytes: u64,
    /// Whether it trades with every other bank, and has nothing that cannot move.
    pub reaches_all: bool,
}

/// How many of every hundred slots have no task.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Idleness {
    /// Of all, which a commit can feed.
    pub cluster: u8,
    /// Of those of one bank, which are all that a loan can reach.
    pub bank: u8,
}

/// How much work a bank has. It is a hint, and no promise rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// How many tasks its workers run at once.
    pub width: u64,
    /// How many of those slots have no task.
    pub idle: u64,
    /// How many tasks it has.
    pub tasks: u64,
    /// How many it could spare, or if negative, could use.
    pub spare: i64,
    /// The most slots that are free on one worker.
    pub widest: u32,
    /// Whether light jobs have just come there. The next may have any bank as its home.
    pub has_light_jobs: bool,
    /// Whether some slots have long been idle, so that it wants to [hear](ToBank::Waiting) of tasks that wait.
    pub is_seeking: bool,
    /// How many of its idle slots seem unable to run any of the tasks that wait.
    pub passed_over: u64,
}

impl Load {
    /// How many tasks it could use.
    pub fn lack(self) -> u64 {
        self.spare.min(0).unsigned_abs()
    }

    /// That of both banks together.
    pub fn saturating_add(self, other: Load) -> Load {
        Load {
            width: self.width.saturating_add(other.width),
            idle: self.idle.saturating_add(other.idle),
            tasks: self.tasks.saturating_add(other.tasks),
            spare: self.spare.saturating_add(other.spare),
            widest: self.widest.max(other.widest),
            has_light_jobs: self.has_light_jobs || other.has_light_jobs,
            is_seeking: self.is_seeking || other.is_seeking,
            passed_over: self.passed_over.saturating_add(other.passed_over),
        }
    }
}

/// A reader's question. The answer reflects all that was acknowledged before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// Which bank a worker should join: the one that it wishes for, once that exists and unless it
    /// is being removed.
    Referral {
        /// The bank that its operator named.
        wish: Option<BankId>,
        /// Its disk. Without a wish, it goes back to where that was last seen.
        disk: Option<DiskId>,
    },
    /// The only one that changes the state. It is harmless to repeat, and [needs no identity](Request::needs_identity).
    Request(Box<Request>),
    /// The position of the bank that answers for this. Any other refuses, as with every query that has a matter.
    Home(Matter),
    /// The same, answered by [`Answer::NextJob`].
    NextJob(Matter),
    /// The same, once the first bank knows the names that are in use at this one.
    Witnessed(Matter),
    /// For the first bank: a page of the names that another has said that it keeps.
    NamesAt {
        /// Which bank.
        bank: BankId,
        /// The last that has been read.
        after: Option<Name>,
    },
    /// Which banks there are.
    Directory,
    /// With which other banks it exchanges batches just now.
    Partners,
    /// For how long it has exchanged none with that bank.
    Silence(BankId),
    /// For how long it has had no word at all from each of the others.
    Unheard,
    /// The request to write off a bank, if the first has had no word from it for as long as the asker last saw.
    /// Otherwise the answer is [`Answer::Silence`].
    WriteOff(BankId, std::time::Duration),
    /// How far the removals of banks have come, and what was written off.
    Membership,
    /// How this bank is.
    Status,
    /// A page of the jobs, from this id on.
    Jobs {
        /// Without it, from the oldest on.
        from: Option<JobId>,
    },
    /// The job with this name.
    JobNamed(#[serde(deserialize_with = "codec::name")] String),
    /// This job, now or once it has a verdict.
    Job {
        /// Which job.
        job: JobId,
        /// Whether to wait for the verdict.
        wait: bool,
    },
    /// A page of a job's results, once there is one or the job has a verdict.
    Outputs {
        /// Which job.
        job: JobId,
        /// How many of its results have been read.
        from: u64,
    },
    /// A page of events, now or once there is one.
    Events {
        /// The number of the first.
        from: u64,
        /// Whether to wait for one.
        wait: bool,
    },
    /// What a job's tasks have printed on this bank's workers.
    Lines {
        /// Which job.
        job: JobId,
        /// How far they have been read.
        after: Cursor,
    },
    /// What these jobs' tasks have been doing on this bank's workers.
    Activity(#[serde(deserialize_with = "codec::at_most::<MAX_JOBS_ASKED, _, _>")] Vec<JobId>),
    /// Whether one of this bank's workers knows a task type.
    CanRun(Kind),
    /// What waits here for an operator, and may hold up an account.
    Waits(AccountId),
    /// Which of the bank's workers and clients have a link to its leader, and have been heard on it lately.
    Present,
    /// Whether a job has anything at this bank that may go on by itself.
    IsBusyWith(JobId),
    /// Waits for a job's verdict. While this is open, the client with which the job is to end is there.
    Attend(JobId),
    /// Who at this bank holds an account's credit.
    Explain(AccountId),
    /// The best offer so far to one of a job's bounds, as a page of one result or none.
    Best {
        /// Which job.
        job: JobId,
        /// Which of its bounds.
        #[serde(deserialize_with = "codec::name")]
        name: String,
    },
    /// A page of a job's lemmas, once there is one or the job has a verdict.
    Lemmas {
        /// Which job.
        job: JobId,
        /// How many of them have been read.
        from: u64,
    },
    /// The lemma of this key, as a page of one or none.
    Lemma(JobId, GoalKey),
    /// A page of the tables that a job's results, offers and lemmas refer to, in order, after this one.
    TablesOf(JobId, Option<crate::TableId>),
    /// How many log entries the bank has applied.
    Position,
    /// Whether one of this bank's workers knows both of two task types, but not a third.
    CanRunWithout([Kind; 2], Kind),
    /// Gives [notice](FromBank::Notice) to those of these workers that are live here, and asks which they are.
    Drain(#[serde(deserialize_with = "codec::at_most::<MAX_TAKEN, _, _>")] Vec<WorkerId>),
    /// What this bank's tables would lose with some disks, and with all that have no worker.
    Reliance {
        /// Those that are to go.
        #[serde(deserialize_with = "codec::at_most::<MAX_TAKEN, _, _>")]
        disks: Vec<DiskId>,
        /// Those without a worker that are known not to go with them.
        #[serde(deserialize_with = "codec::at_most::<MAX_TAKEN, _, _>")]
        elsewhere: Vec<DiskId>,
    },
    /// On which hosts the disks were whose workers have lately gone from this bank.
    LastHosts,
    /// Which of these tables, and of these disks' copies, this bank is sure to have no record of.
    Unrecorded(WrittenOff),
    /// One page of a bank's part of a cut.
    CutPage {
        /// Which cut.
        cut: CutId,
        /// Which bank.
        bank: BankId,
        /// The page's number.
        page: u64,
    },
    /// What a worker must know before it starts. Any bank finds that out from the others.
    Clearance,
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The reply to a request.
    Reply(Reply),
    /// Names, in order.
    Names(Vec<Name>),
    /// The banks asked for.
    Banks(Vec<BankInfo>),
    /// The length of a bank's silence. There is none if it trades, or is no member.
    Silence(Option<std::time::Duration>),
    /// Those times.
    Unheard(crate::membership::Unheard),
    /// What is known of removals.
    Membership(Membership),
    /// How this bank is, and what waits there for an operator.
    Status(Box<BankStatus>, Vec<Wait>, Box<KnownDisks>),
    /// What waits for an operator.
    Waits(Vec<Wait>),
    /// The identities that are heard.
    Present(Vec<WorkerId>),
    /// Whether the bank is busy with the job.
    IsBusy(bool),
    /// The jobs asked for that exist.
    Jobs(Vec<JobStatus>),
    /// Results, which are empty only when all have been read.
    Outputs(Vec<Output>),
    /// Events, in order.
    Events(Vec<Event>),
    /// Lines, in order, and the cursor after them.
    Lines(Vec<Line>, Cursor),
    /// One for each job that was asked about.
    Activity(Vec<Activity>),
    /// Whether a worker knows the type.
    CanRun(bool),
    /// This bank's part of an explanation.
    Explanation(Explanation),
    /// Lemmas, in the order in which they finished.
    Lemmas(Vec<Lemma>),
    /// Tables, in order.
    Tables(Vec<crate::TableId>),
    /// How many log entries the bank has applied.
    Position(u64),
    /// The same, and an id that is no later than that of any job which the bank starts from now on.
    NextJob(u64, JobId),
    /// The workers that were given notice and their disks, and those of them that have not answered it yet.
    Draining(Vec<(WorkerId, Option<DiskId>)>, Vec<WorkerId>),
    /// What its tables would lose, if it can tell.
    Reliance(Option<Reliance>),
    /// Some disks, and the host of each one's last worker.
    LastHosts(Vec<(DiskId, String)>),
    /// The disks and tables that it has no record of.
    Unrecorded(WrittenOff),
    /// The caller may not ask that.
    Refused(Refusal),
    /// A page of a cut.
    Page(Page),
    /// What a worker must know before it starts.
    Clearance {
        /// Every credential whose revocation has been confirmed to an operator.
        revoked: Vec<Credential>,
        /// Whether this bank is known to be a member that is not being removed.
        stays: bool,
    },
}
