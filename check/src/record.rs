//! The record: what every process of a check sent, got back and saw.
//!
//! Each process appends to a file of its own, one `write` for each line, so SIGKILL loses nothing.
//! An intent is written before its call and an answer after it. Every time is therefore a bound
//! in a known direction, and the judge never blames the runtime for the recorder's own delay.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Microseconds since 1970, by a clock that never jumps.
pub type Time = u64;
/// One second of [`Time`].
pub const SECOND: Time = 1_000_000;
/// A job, as its client numbered it.
pub type JobNumber = u64;
/// One run of a task, numbered at random.
pub type RunNumber = u64;

/// A prover or a process for Python's tasks goes by its worker's name and this.
pub const PROVER: &str = "-prover";

/// Where a process keeps its record.
#[derive(clap::Args, Clone)]
pub struct Options {
    /// The folder for this machine's records. Keep it off the disks that faults hit
    #[arg(long)]
    pub record: PathBuf,
    /// The name by which faults know this node
    #[arg(long)]
    pub node: String,
}

/// One line of a record.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub enum Entry {
    /// The first line of every file.
    Started {
        node: String,
        host: String,
        pid: u32,
    },

    // Tasks.
    Began {
        run: RunNumber,
        job: JobNumber,
        index: u32,
        worker: String,
    },
    /// A run, or else a client or a worker's shelf, has a reference to a table.
    Holds {
        run: Option<RunNumber>,
        table: String,
    },
    /// Written while the run still holds its tables. `last` marks the last task of a job's tree.
    Ended {
        run: RunNumber,
        end: End,
        last: bool,
    },

    /// A run will never finish, and only a cancel can end it.
    Straggles {
        run: RunNumber,
    },
    /// `is_cancelled` was false for a run when it asked at `until`.
    Unaware {
        run: RunNumber,
        until: Time,
    },
    /// A worker's shelf still has a reference that it got under this identity.
    Kept {
        worker: String,
        table: String,
    },
    /// A run is about to cancel its scope.
    Cancels {
        run: RunNumber,
        scope: Members,
    },
    /// A run has come by a large table, mostly by its own put. Its descendants may run in an escrow.
    Laden {
        run: RunNumber,
    },
    /// A run is of the continuation of a scope that this other run opened.
    Continues {
        run: RunNumber,
        opener: RunNumber,
    },
    /// What a run of a continuation was given.
    Gathered {
        run: RunNumber,
        scope: Members,
        cancelled: bool,
        results: Vec<Counted>,
    },

    /// A run is of the goal that was spawned with this number.
    Goal {
        run: RunNumber,
        spawn: u64,
    },
    /// The graph of a job whose goals share their results.
    Lemmas {
        job: JobNumber,
        ways: Ways,
    },
    Told(Told),
    /// Written before the call.
    Offers(Offer),
    /// What `best` gave a run for each bound.
    Saw {
        run: RunNumber,
        costs: Vec<(u8, u32)>,
    },
    /// A run has waited until it heard its own offer or a better one, or has given that up.
    Listened {
        run: RunNumber,
        since: Time,
    },
    /// What a client read after the verdict: each bound, its value and its result.
    Bests {
        job: JobNumber,
        bests: Vec<(u8, u32, Offer)>,
    },
    /// A run is about to limit its time.
    Limited {
        run: RunNumber,
        allowed: Time,
    },
    /// That call has returned in a laden job, where it first waits for the run's tables to be saved.
    LimitSet {
        run: RunNumber,
    },
    /// A run is of the task that another named in its limit.
    Replaces {
        run: RunNumber,
        replaced: RunNumber,
    },
    /// A run is of the task that its original named with `on_failure`.
    StandsIn {
        run: RunNumber,
    },
    /// A run is of a task that asked for so many slots.
    Takes {
        run: RunNumber,
        slots: u32,
    },
    /// A worker's runs together have so much memory, which is over its limit.
    Gorged {
        mb: u64,
    },

    /// A task of a journey has run from `since` until now, when it ended or a checkpoint returned.
    Travelled {
        journey: u64,
        since: Time,
        saved: Option<Footprint>,
    },

    /// A run of a service's job has begun, still runs, or is about to end.
    Works(Stint),
    /// This worker was started with `--pool`.
    Pools {
        pools: Vec<String>,
    },

    /// One table was put with a reference to another.
    Contains {
        outer: String,
        inner: String,
    },
    /// A table stands for an outside object.
    Object {
        table: String,
        seed: u64,
    },
    /// The cleanup task of that object ran.
    CleanedUp {
        seed: u64,
    },
    /// That run is about to err, with [`planned_failure`] as its error.
    CleanUpErrs {
        seed: u64,
    },

    // Tasks and clients.
    /// A client or a shelf has dropped its reference.
    Released {
        table: String,
    },
    /// A call with a reference to this table began at `since` and succeeded.
    Used {
        table: String,
        since: Time,
    },
    /// A table gave other bytes than were put, or an error other than `Fenced`.
    Unreadable {
        table: String,
        why: String,
    },
    /// A call blocked for long.
    Waited {
        call: String,
        since: Time,
    },
    /// An error that the documents do not allow for.
    Surprise {
        what: String,
    },

    // Clients.
    Submitting {
        job: JobNumber,
        shape: Shape,
        size: u32,
        table: Option<String>,
    },
    Submitted {
        job: JobNumber,
    },
    /// The id that the cluster gave a job.
    Named {
        job: JobNumber,
        id: String,
    },
    /// `submit` gave an error. The job may exist all the same.
    Refused {
        job: JobNumber,
    },
    /// A job whose `submit` did not return exists all the same.
    Found {
        job: JobNumber,
    },
    /// A job is said to have nothing left but so many parked tasks.
    Stalled {
        job: JobNumber,
        parked: u64,
    },
    /// Its tasks were mended at `since`, and `retry` has returned.
    Retried {
        job: JobNumber,
        since: Time,
    },
    Cancelling {
        job: JobNumber,
    },
    /// `cancel` has returned.
    Cancelled {
        job: JobNumber,
    },
    Verdict {
        job: JobNumber,
        status: Status,
    },
    Results {
        job: JobNumber,
        results: Vec<Counted>,
        tables: Vec<String>,
    },
    Deleting {
        job: JobNumber,
    },
    Deleted {
        job: JobNumber,
    },
    /// What a call of `jobs` that began at `since` gave.
    Listed {
        jobs: Vec<JobNumber>,
        since: Time,
    },
    Pinning {
        table: String,
        seed: u64,
    },
    Pinned {
        table: String,
    },
    Unpinning {
        table: String,
    },
    Unpinned {
        table: String,
    },
    /// A hostile job that began at `since` has ended, perhaps not as the documents say.
    Attacked {
        kind: u64,
        what: String,
        since: Time,
        wrong: Option<String>,
    },
    /// A job whose client knows the right end has ended, perhaps otherwise.
    Tried {
        what: String,
        wrong: Option<String>,
    },
    /// Such a job had no task running between two times, and no verdict.
    Idle {
        what: String,
        since: Time,
        until: Time,
    },
    /// A command to suspend or resume a journey has ended. It may hold that up between two times.
    Moved {
        journey: u64,
        since: Time,
        until: Time,
        what: String,
    },
    /// A protected journey is `done`, and a table of its results cannot be read.
    Bereft {
        journey: u64,
    },
    /// A protected journey has been deleted. Since then it may have kept tables under ids that no task was shown.
    Protected {
        since: Time,
    },
    /// A journey was deleted, to go on from the backup that began at `since`.
    Rewound {
        journey: u64,
        since: Time,
    },
    /// A journey is said to be done.
    Arrived {
        journey: u64,
    },
    /// Its results.
    Footprints {
        journey: u64,
        all: Vec<Footprint>,
    },
    Billed(Bill),
    /// A job that had to fail between `earliest` and `due` has ended. Each fault gives it `grace` anew.
    Expired {
        job: u64,
        earliest: Time,
        due: Time,
        grace: Time,
    },
    /// A small job that was submitted at `since` has its verdict.
    Answered {
        since: Time,
    },
    /// The cluster denies something that it had confirmed.
    Missing {
        what: String,
    },
    /// A call says that a job which was confirmed does not exist, or is lost.
    JobGone {
        job: JobNumber,
        why: String,
    },
    /// The same for a pin.
    PinGone {
        table: String,
        why: String,
    },
    /// What `home_of` gave for a pin's name, just before or after the pin.
    PinHome {
        table: String,
        bank: u16,
    },
    /// The client has read everything again, deleted its jobs and dropped its pins and references.
    Finished,
    /// The calls for which it has long been waiting, each with when it began.
    StillOpen {
        calls: Vec<(Time, String)>,
    },

    // The watcher.
    Event {
        bank: u16,
        seq: u64,
        event: Event,
    },
    Banks {
        banks: Vec<Bank>,
    },
    /// By its bank's own wall clock, a worker was fenced or left no sooner than this.
    LiveUntil {
        worker: String,
        until: Time,
    },

    // The census.
    Appeared {
        node: String,
        file: String,
    },
    Vanished {
        node: String,
        file: String,
    },
    /// A worker's resident memory, and how many table files it has open or mapped.
    Memory {
        node: String,
        pid: u32,
        bytes: u64,
        files: u32,
    },

    // Whoever injects the faults.
    Fault(Fault),
    /// What the documents demand of a bank between two times, given the fault that it is under.
    Demand {
        bank: u16,
        conduct: Conduct,
        from: Time,
        to: Time,
    },
    /// The retirement of a bank is about to be ordered.
    Retiring {
        bank: u16,
    },
    /// The write-off of a bank, which was ordered at `from`, has returned.
    WrittenOff {
        bank: u16,
        from: Time,
    },
    /// A client that reaches no other bank was confirmed a call about one of this bank's jobs, which it had made at `since`.
    Confirmed {
        bank: u16,
        since: Time,
        call: String,
    },
    /// The replicas of a bank that was written off have been let reach the others again.
    Returned {
        /// The exit code of each, unless it still runs.
        exits: Vec<(String, Option<i32>)>,
    },
    /// `allback stop` has failed for lack of room.
    Cramped {
        /// The replicas that have exited all the same.
        exited: Vec<String>,
    },
    /// `allback stop` has returned, and the replicas are about to be started again.
    Stopped {
        returned: Time,
        succeeded: bool,
        /// Whether some replica was killed meanwhile.
        disturbed: bool,
        /// The exit code of each of the others, unless it still runs.
        exits: Vec<(String, Option<i32>)>,
    },
    Departed(Departure),
    /// No three disks were there at once between these times. The `earlier` tables may have been saved before.
    TooFewDisks {
        from: Time,
        to: Time,
        earlier: Vec<String>,
    },
    /// The zone of each copy of each table, long after the number of zones last changed.
    Spread {
        since: Time,
        zones: usize,
        copies: BTreeMap<String, Vec<usize>>,
    },
    /// A machine that had vanished is about to be heard again.
    Back {
        node: String,
    },
    /// A process ended by itself.
    Exited {
        node: String,
        how: String,
        excused: bool,
    },
    /// What an intruder tried, and whether it got in.
    Intruded {
        how: String,
        got_in: bool,
    },
}

/// What kind of tree a job is.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// A few tasks, over in milliseconds.
    Short,
    /// The same without any table, for a cluster that loses some.
    Bare,
    /// Hundreds of tasks.
    Bushy,
    /// Each task sends the next to another worker and sheds a leaf, until credit cannot be split.
    Chain,
    /// Thousands of tasks that mostly stay where they are, and end before a bank hears of them.
    Tiny,
    /// Its tasks are bulky, so that the banks' logs soon need snapshots.
    Bulky,
    /// Its last task outlasts a lease.
    Slow,
    /// Its last task always errs.
    Doomed,
    /// Its first task makes a table so large that one forgotten copy shows in a worker's memory.
    Large,
    /// Its tasks wait without a thread, between spawning and emitting.
    Waiting,
    /// Half of its tasks open scopes, and some cancel them.
    Pruned,
    /// Hundreds of tasks of seven priorities.
    Ranked,
    /// Each task wraps a table in another and sends it on, until it is nested more than 64 deep.
    Tower,
    /// Each scope holds the next, dozens deep, and now and then one is cancelled.
    Layered,
    /// Its last task holds a table for longer than P5 allows, and never asks if it is cancelled.
    Abandoned,
    /// Its one task, in Python, holds the interpreter's lock for longer than a lease.
    Hog,
    /// Hundreds of quick tasks. As in the next three, each run divides the rest of the job anew.
    Coins,
    /// Each task at once sends the next to another worker, with the references that it got.
    Hops,
    /// Each task reads the small table of the one before, and sends a new one to another worker.
    Relay,
    /// A few hops. If a fault strikes during the last, that holds its tables for long.
    Lingering,
    /// Its first task puts a table of many chunks, and the others read parts of it.
    Library,
    /// As a relay, with tables of up to 1 MiB, which travel as stubs.
    Freight,
    /// The same with tables of many chunks, so that some save is always under way.
    Cargo,
    /// Each task wraps the table of the one before in a new one. Leaves read what is deep inside.
    Line,
    /// The same, and tasks leave those tables in `cx.kept`.
    KeptLine,
    /// Its tasks are goals, each reached by several paths and in circles.
    Graph,
    /// An AND/OR search, whose waits for shared goals have roles.
    Proofs,
    /// Shared goals that wait for each other without roles.
    Rings,
    /// Each task offers to a bound, and reads them all.
    Bounded,
    /// Each task races with its time limit.
    Limited,
    /// Its first task never returns. If it is the only one it has a limit, and otherwise is cancelled.
    Hung,
    /// Some leaves err until they are parked, and the client mends them.
    Parked,
    /// Some tasks err always or mostly, and name a replacement.
    Fallback,
    /// Its tasks take one slot or several.
    Wide,
}

impl Shape {
    /// Whether two runs of a task do different things.
    pub fn is_fickle(self) -> bool {
        self.is_relay()
            || self.is_line()
            || matches!(self, Shape::Coins | Shape::Hops | Shape::Lingering)
    }

    pub fn is_line(self) -> bool {
        matches!(self, Shape::Line | Shape::KeptLine)
    }

    /// Whether each task reads the table of the one before, and puts another.
    pub fn is_relay(self) -> bool {
        matches!(self, Shape::Relay | Shape::Freight | Shape::Cargo)
    }

    /// Whether it has shared goals, and so tasks beyond its size.
    pub fn shares(self) -> bool {
        matches!(self, Shape::Proofs | Shape::Rings)
    }

    /// Whether its tasks are those of a search.
    pub fn is_search(self) -> bool {
        self.shares()
            || matches!(self, Shape::Graph | Shape::Bounded | Shape::Limited | Shape::Hung)
    }
}

/// How a run ended.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq)]
pub enum End {
    Completed,
    /// With an error or a panic of its own.
    Erred,
    /// With an error for which its machine or an outage is to blame.
    Ailed,
    /// Its prover killed itself, which must never count against it.
    Killed,
    /// The runtime told it to stop, which must never count against it.
    Stopped,
}

/// A job's status once it has a verdict.
#[derive(Serialize, Deserialize, Clone, Debug, PartialEq)]
pub struct Status {
    pub verdict: allback::Verdict,
    pub finished: u64,
    pub results: u64,
    pub counters: BTreeMap<String, u64>,
}

/// The result that every task emits: which run of it counted.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Counted {
    pub index: u32,
    pub run: RunNumber,
    /// The run that spawned it, unless that flushed it and so need not count itself.
    pub parent: Option<RunNumber>,
}

/// A step of a journey, and the run that took it.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq)]
pub struct Footprint {
    pub walk: u32,
    pub step: u32,
    pub run: RunNumber,
}

/// A scope, by its tasks: those from the first index up to the second, which is its continuation's.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Members(pub u32, pub u32);

impl Members {
    pub fn contains(self, index: u32) -> bool {
        (self.0..self.1).contains(&index)
    }

    /// Whether `other` is nested in it.
    pub fn encloses(self, other: Members) -> bool {
        self.contains(other.1)
    }
}

/// For each goal its ways, and for each way its premises.
pub type Ways = Vec<Vec<Vec<u32>>>;

/// A result of a shared goal, and the run that emitted it.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Found {
    pub goal: u32,
    pub run: RunNumber,
}

/// What a run of a continuation was given for its scope's waits.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub struct Told {
    pub run: RunNumber,
    /// The goal that it is in, unless it asks from outside.
    pub goal: Option<u32>,
    pub waits: Vec<u32>,
    pub results: Vec<Found>,
    pub cancelled: bool,
    pub unresolved: usize,
    pub provisional: bool,
}

/// An offer to a bound. The lower its cost, the better.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Offer {
    pub run: RunNumber,
    pub bound: u8,
    pub cost: u32,
}

/// A run of a service's job, and what its task asked for.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub struct Stint {
    pub run: RunNumber,
    pub job: u64,
    pub worker: String,
    pub since: Time,
    pub slots: u32,
    pub key: Option<u64>,
    pub pool: Option<String>,
}

/// What the status of such a job said.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub struct Bill {
    pub job: u64,
    pub cost: Time,
    pub unfinished: u64,
    pub verdict: Option<allback::Verdict>,
}

/// A bank's event.
#[derive(Serialize, Deserialize, Clone, Debug, PartialEq)]
pub enum Event {
    Joined { worker: String, host: String, pid: u32 },
    Left { worker: String },
    Fenced { worker: String, reason: String },
    Reclaimed { worker: String },
    TableFreed { table: String },
    Verdict { name: String, verdict: allback::Verdict },
    CleanupFailed { error: String },
    Removal { bank: u16, stage: allback::status::Removal },
}

/// A bank's status.
#[derive(Serialize, Deserialize, Clone, Debug, Default)]
pub struct Bank {
    pub id: u16,
    pub leader: Option<String>,
    /// The replicas that vote and are heard.
    pub seated: Vec<String>,
    pub worker_pids: Vec<u32>,
    /// Those that are kept from some type of task.
    pub barred_pids: Vec<u32>,
    pub tables_live: u64,
    /// How many escrows it has opened, and how many of those were void.
    pub escrows: (u64, u64),
}

/// A worker that got SIGTERM is gone.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub struct Departure {
    pub node: String,
    pub signalled: Time,
    /// None if its notice ran out, and it was killed.
    pub code: Option<i32>,
    /// How many workers stay.
    pub staying: usize,
    /// For each table that it had, how many of those have a copy now.
    pub elsewhere: BTreeMap<String, usize>,
}

/// A fault. From `to` on, the cluster counts as healed of it.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub struct Fault {
    pub kind: String,
    /// The nodes that it hit, which may rightly be fenced.
    pub nodes: Vec<String>,
    pub from: Time,
    pub to: Time,
    /// Whether it loses more than P7 allows.
    #[serde(default)]
    pub beyond: bool,
}

/// What `docs/banks.md` demands of a bank that cannot trust its disks.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub enum Conduct {
    /// Most of its replicas have restarted and one is not back, so it confirms nothing.
    Waits,
    /// Most of its replicas have restarted and another bank is unheard, so it trades with none.
    KeepsApart,
    /// It was rolled back and somebody remembers, so one of these replicas halts and says why.
    Halts { replicas: Vec<String> },
}

/// The error of a clean-up that fails on purpose.
pub fn planned_failure(seed: u64) -> String {
    format!("the planned failure of clean-up {seed}.")
}

/// Opens this process's file. It must come before [`write()`] and [`now`].
pub fn start(options: &Options) -> Result<()> {
    fs::create_dir_all(&options.record)?;
    let boot = boot_time(&options.record)?;
    let path = options.record.join(format!("{}.{}.jsonl", options.node, boot + since_boot()));
    let file = File::options().append(true).create_new(true).open(&path);
    let file = file.with_context(|| format!("cannot create {}", path.display()))?;
    RECORDER.get_or_init(|| Recorder { file, boot, node: options.node.clone() });
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    write(Entry::Started { node: options.node.clone(), host, pid: std::process::id() });
    Ok(())
}

/// Appends a line. A process that cannot do so must not carry on unobserved.
pub fn write(entry: Entry) {
    let mut line = serde_json::to_vec(&(now(), entry)).expect("entries are plain data");
    line.push(b'\n');
    if let Err(error) = (&recorder().file).write_all(&line) {
        eprintln!("cannot write the record: {error}");
        std::process::abort();
    }
}

/// 48 bits that no other process draws. `fastrand` is seeded by the clock, so two workers whose threads
/// start in the same tick would give their runs the same numbers, and the judge would confuse those.
pub fn unique_number() -> u64 {
    RandomState::new().hash_one(()) >> 16
}

/// The time now.
pub fn now() -> Time {
    recorder().boot + since_boot()
}

/// The name by which faults know this process.
pub fn node() -> &'static str {
    &recorder().node
}

/// Waits until some fault has struck.
pub fn await_strike() {
    while strikes() == 0 {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

/// Lets the tasks on this machine know that a fault has just struck.
pub fn strike() -> Result<()> {
    Ok(File::options().create(true).append(true).open(STRIKES)?.write_all(b"!")?)
}

/// How often [`strike`] has been called.
pub fn strikes() -> u64 {
    fs::metadata(STRIKES).map_or(0, |file| file.len())
}

const STRIKES: &str = "/run/allback-check-strikes";

/// Reads the records in a folder and below, and can follow them as they grow.
pub struct Reader {
    dir: PathBuf,
    prefix: String,
    files: BTreeMap<PathBuf, Tail>,
}

/// A line and the file that it came from.
pub struct Line {
    /// Numbers the file, which stands for one life of one process.
    pub process: usize,
    pub at: Time,
    pub entry: Entry,
}

impl Reader {
    pub fn new(dir: &Path) -> Self {
        Reader { dir: dir.to_owned(), prefix: String::new(), files: BTreeMap::new() }
    }

    /// Reads only one node's files.
    pub fn of_node(self, node: &str) -> Self {
        Reader { prefix: format!("{node}."), ..self }
    }

    /// The lines that are new since the last call, oldest first.
    pub fn read(&mut self) -> Result<Vec<Line>> {
        for path in files_below(&self.dir) {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let wanted = name.starts_with(&self.prefix) && name.ends_with(".jsonl");
            if wanted && !self.files.contains_key(&path) {
                let file = BufReader::new(File::open(&path)?);
                self.files.insert(path, Tail { process: self.files.len(), file, partial: vec![] });
            }
        }
        let mut lines = Vec::new();
        for (path, tail) in &mut self.files {
            while tail.file.read_until(b'\n', &mut tail.partial)? > 0 {
                if tail.partial.ends_with(b"\n") {
                    let (at, entry) = serde_json::from_slice(&tail.partial)
                        .with_context(|| format!("a bad line in {}", path.display()))?;
                    lines.push(Line { process: tail.process, at, entry });
                    tail.partial.clear();
                }
            }
        }
        lines.sort_by_key(|line| line.at);
        Ok(lines)
    }
}

/// Every file in a folder and below, in order. What vanishes meanwhile is left out.
pub fn files_below(dir: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => files.extend(files_below(&entry.path())),
            _ => files.push(entry.path()),
        }
    }
    files.sort();
    files
}

struct Tail {
    process: usize,
    file: BufReader<File>,
    partial: Vec<u8>,
}

struct Recorder {
    file: File,
    boot: Time,
    node: String,
}

static RECORDER: OnceLock<Recorder> = OnceLock::new();

fn recorder() -> &'static Recorder {
    RECORDER.get().expect("the record is started first")
}

/// `rustix` asks the kernel directly, so libfaketime cannot reach this clock.
fn since_boot() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as Time * SECOND + time.tv_nsec as Time / 1000
}

/// When the machine booted. The first process to ask fixes the answer for all, which keeps later
/// jumps of the wall clock out of the record.
fn boot_time(dir: &Path) -> Result<Time> {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let path = dir.join(format!("boot-{}", id.trim()));
    if !path.exists() {
        let wall = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as Time;
        let draft = path.with_extension(std::process::id().to_string());
        fs::write(&draft, (wall - since_boot()).to_string())?;
        // Unlike a rename, a link fails if another process came first.
        fs::hard_link(&draft, &path).ok();
        fs::remove_file(draft)?;
    }
    Ok(fs::read_to_string(path)?.parse()?)
}
