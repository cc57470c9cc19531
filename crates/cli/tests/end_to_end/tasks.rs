//! A user's worker program, which is this test binary started by `allback up`.

use std::fs;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use allback::{Context, Place, TableRef, Task, TaskError, Worker, WorkerOptions};
use clap::{Args, FromArgMatches};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::bounds::Bid;
use crate::contents::Link;
use crate::early_results::Emitter;
use crate::goals::Search;
use crate::harness::{Turn, eventually, signal};
use crate::limits::Greed;
use crate::outages::{Chains, Tower, Unattended};
use crate::output::Talk;
use crate::reading::Reader;
use crate::scheduling::Chore;
use crate::scopes::Goal;
use crate::shared::Share;
use crate::spill::Breadth;
use crate::stalls::Growth;
use crate::time_limits::Timed;
use crate::unsaved_tables::{Courier, Handover, Small, Wrapper};
use crate::windows::Producer;

#[test]
#[ignore = "not a test: `allback up` runs it as a worker"]
fn worker_program() {
    work(
        Worker::new()
            .task::<Do>()
            .task::<crate::estate::Estate>()
            .task::<crate::annex::Annex>()
            .task::<crate::wing::Wing>()
            .task::<crate::attic::Attic>()
            .task::<crate::cellar::Cellar>()
            .task::<crate::table_ids::Census>()
            .task::<crate::absent_homes::Bidder>()
            .task::<crate::hard_suspends::Hoard>()
            .task::<crate::containers::Litter>()
            .task::<crate::containers::Runt>()
            .task::<crate::seats::Orchard>()
            .task::<crate::homes::At>()
            .task::<crate::suspending::Quest>()
            .task::<Goal>()
            .task::<Share>()
            .task::<crate::heirloom::Heirloom>()
            .task::<crate::resuming::Field>()
            .task::<Small>()
            .task::<Handover>()
            .task::<crate::early_puts::Early>()
            .task::<Wrapper>()
            .task::<Courier>()
            .task::<Search>()
            .task::<Greed>()
            .task::<crate::odd_uses::Odd>()
            .task::<crate::failures::Cube>()
            .task::<crate::failures::Risky>()
            .task::<Emitter>()
            .task::<Producer>()
            .task::<Growth>()
            .task::<Bid>()
            .task::<Chains>()
            .task::<Tower>()
            .task::<Unattended>()
            .task::<Breadth>()
            .task::<crate::kept_jobs::Emitter>()
            .task::<Link>()
            .task::<Timed>()
            .task::<crate::memory::Eat>()
            .task::<crate::slots::Wide>()
            .task::<crate::downloads::Proof>()
            .task::<crate::provers::Relay>()
            .task::<crate::pools::Visit>()
            .task::<crate::pools::Reflush>()
            .task::<Chore>()
            .task::<crate::sticky::Warm>()
            .task::<Talk>()
            .task::<crate::saving::Putter>()
            .task::<Reader>(),
    );
}

/// Runs a worker, if the environment says for which cluster.
pub fn work(worker: Worker) {
    let from_env =
        WorkerOptions::augment_args(clap::Command::new("worker")).try_get_matches_from(["worker"]);
    if let Ok(matches) = from_env {
        let run = || worker.run(WorkerOptions::from_arg_matches(&matches).unwrap()).unwrap();
        if std::env::var_os(IN_TOKIO).is_none() {
            return run();
        }
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async { run() });
    }
}

/// With this variable, the worker is started as from an async `main`.
pub const IN_TOKIO: &str = "WORKS_IN_TOKIO";

/// Every task of these tests.
#[derive(Clone, Serialize, Deserialize)]
pub enum Do {
    /// A full binary tree across the workers. Counts `tasks`, and each leaf emits its number.
    Tree {
        depth: u32,
        number: u64,
        sleep_ms: u64,
    },
    /// Does these one after the other, as one task.
    All(Vec<Do>),
    /// Spawns this on another worker.
    Away(Box<Do>),
    /// Spawns this on the worker of the key.
    Keyed(u64, Box<Do>),
    Spawn(Box<Do>),
    InScope(Box<Do>),
    Flush(u64),
    Count,
    /// Waits this many milliseconds without a thread, then does this as part of the same task.
    After(u64, Box<Do>),
    /// The same, by way of a future.
    Await(u64, Box<Do>),
    PanicInFuture,
    /// Maps the first table, pauses, and expects to be refused the second.
    Overfill(TableRef, TableRef),
    Excuse,
    Wait(Gate),
    /// Spawns itself until it is cancelled.
    Forever(TableRef),
    /// Puts this many bytes, and emits the reference.
    Put {
        len: usize,
    },
    /// Puts, tells which process did, and has a child elsewhere read the table once the gate opens.
    PutAndPass {
        len: usize,
        creator: Gate,
        reader: Gate,
    },
    /// Checks the table's bytes, and counts `bytes`.
    Read(TableRef),
    Keep(Option<TableRef>),
    ReadKept,
    Smuggle(TableRef),
    SpawnPayload(usize),
    Payload(Vec<u8>),
    Fail,
    /// Fails unless the file exists, and makes it.
    FailOnce(PathBuf),
    /// Fails as `Fail` does, unless the file exists.
    FailUnless(PathBuf),
    Panic,
    /// Ends its worker's process, unless the file exists.
    CrashUnless(PathBuf),
    /// Emits an object that has a clean-up.
    PutObject,
    /// Does this, and carries on if it errs.
    Try(Box<Do>),
}

/// Holds tasks until a test opens it, and tells the test who has arrived.
#[derive(Clone, Serialize, Deserialize)]
pub struct Gate(PathBuf);

#[derive(Default)]
struct Kept(Mutex<Option<TableRef>>);

impl Task for Do {
    const NAME: &'static str = "do";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Do::Tree { depth, number, sleep_ms } => {
                cx.add("tasks", 1);
                thread::sleep(Duration::from_millis(sleep_ms));
                if depth == 0 {
                    return Ok(cx.emit(&number)?);
                }
                let child = |number| Do::Tree { depth: depth - 1, number, sleep_ms };
                cx.spawn(&child(2 * number))?;
                cx.spawn_at(Place::Away(number), &child(2 * number + 1))?;
            }
            Do::All(steps) => steps.into_iter().try_for_each(|step| step.run(cx))?,
            Do::Away(task) => cx.spawn_at(Place::Away(0), &*task)?,
            Do::Keyed(key, task) => cx.spawn_at(Place::Key(key), &*task)?,
            Do::Spawn(task) => cx.spawn(&*task)?,
            Do::InScope(step) => cx.scope(&Do::Count, |cx| step.run(cx))?,
            Do::Flush(name) => cx.flush(name)?,
            Do::Count => cx.add("tasks", 1),
            Do::After(ms, rest) => cx.after_delay(Duration::from_millis(ms), |cx| rest.run(cx))?,
            Do::Await(ms, rest) => {
                let future = async move { tokio::time::sleep(Duration::from_millis(ms)).await };
                cx.after(future, |(), cx| rest.run(cx))?;
            }
            Do::PanicInFuture => {
                cx.after(async { panic!("the future is bleak") }, |(), _| Ok(()))?
            }
            Do::Overfill(first, second) => {
                let mapped = cx.map(&first)?;
                cx.after_delay(Duration::from_millis(1), move |cx| {
                    let refusal = cx.map(&second).unwrap_err().to_string();
                    assert!(refusal.contains("at once") && !mapped.is_empty());
                    Ok(())
                })?;
            }
            Do::Excuse => cx.excuse(),
            Do::Wait(gate) => gate.pass(),
            Do::Forever(_) => {
                thread::sleep(Duration::from_millis(1));
                cx.spawn_at(Place::Away(cx.depth().into()), &self)?;
            }
            Do::Put { len } => {
                let table = cx.put(pattern(len))?;
                cx.emit(&table)?;
            }
            Do::Try(step) => _ = step.run(cx),
            Do::PutObject => {
                let object = cx.put_object("somewhere", &Do::All(Vec::new()))?;
                cx.emit(&object)?;
            }
            Do::PutAndPass { len, creator, reader } => {
                let table = cx.put(pattern(len))?;
                creator.pass();
                Do::Away(Do::All(vec![Do::Wait(reader), Do::Read(table)]).into()).run(cx)?;
            }
            Do::Read(table) => {
                assert!(*cx.map(&table)? == pattern(table.len() as usize));
                cx.add("bytes", table.len());
            }
            Do::Keep(table) => *cx.kept::<Kept>().0.lock() = table,
            Do::ReadKept => {
                let table = cx.kept::<Kept>().0.lock().clone();
                Do::Read(table.ok_or("nothing is kept")?).run(cx)?;
            }
            Do::Smuggle(table) => drop(serde_json::to_string(&table)?),
            Do::SpawnPayload(len) => cx.spawn(&Do::Payload(vec![0; len]))?,
            Do::Payload(_) => {}
            Do::Fail => Err("the lemma is false")?,
            Do::FailOnce(path) if !path.exists() => {
                fs::write(path, "")?;
                Err("bad luck")?;
            }
            Do::FailUnless(path) if !path.exists() => Do::Fail.run(cx)?,
            Do::FailOnce(_) | Do::FailUnless(_) => {}
            Do::CrashUnless(path) if !path.exists() => signal(std::process::id(), libc::SIGKILL),
            Do::CrashUnless(_) => {}
            Do::Panic => panic!("the prover is confused"),
        }
        Ok(())
    }
}

impl Do {
    /// A tree of `2 * 2^depth - 1` tasks.
    pub fn tree(depth: u32, sleep_ms: u64) -> Do {
        Do::Tree { depth, number: 0, sleep_ms }
    }
}

impl Gate {
    pub fn new(turn: &Turn, name: &str) -> Gate {
        fs::create_dir(turn.path(name)).unwrap();
        Gate(turn.path(name))
    }

    pub fn open(&self) {
        fs::write(self.0.join("open"), "").unwrap();
    }

    pub fn is_open(&self) -> bool {
        self.0.join("open").exists()
    }

    /// The processes whose tasks have come to the gate.
    pub fn arrived(&self) -> Vec<u32> {
        let names = fs::read_dir(&self.0).unwrap().map(|entry| entry.unwrap().file_name());
        names.filter_map(|name| name.to_str()?.parse().ok()).collect()
    }

    #[track_caller]
    pub fn first_arrival(&self) -> u32 {
        eventually("a task comes to the gate", || !self.arrived().is_empty());
        self.arrived()[0]
    }

    pub fn pass(&self) {
        fs::write(self.0.join(std::process::id().to_string()), "").unwrap();
        while !self.is_open() {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

pub fn pattern(len: usize) -> Vec<u8> {
    (0..len).map(|n| (n % 251) as u8).collect()
}
