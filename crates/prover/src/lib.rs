//! Runs tasks in a **prover**: a program in any language that speaks the protocol of
//! `docs/provers.md` on its standard input and output.
//!
//! Each slot of the worker has a prover of its own, which runs one task at a time. So a crash is
//! charged to exactly one task, and costs the worker nothing but a new process.
//!
//! A prover is either installed on the worker's machine, or is a [`Program`] that travels with its job.
//!
//! ```text
//!  program    the files that travel, and the tasks that refer to them
//!  gather     which of the user's files those are
//!  links      what becomes of the links among them
//!  pem        knowing a private key among them
//!  outline    what it says of those that stay behind
//!  mentions   which of those a task may come to
//!  saved      their formats in a table, that of each release
//!  copy       unpacking them on a worker
//!  host       running tasks there, and removing what is no longer used
//!  ending     when that is
//!  mending    a new program for a job that runs
//!  scratch    the folders for that
//!  watch      noticing that a copy has been changed, or what has stayed behind has been used
//!  watcher    inotify, for that
//!  wire       the same for a path through a link
//!  turns      finding out which task has done so
//!  installed  the provers that a worker was started with
//!  idle       which of those a job may have
//!  run        one task's conversation, turned into calls on its `Context`
//!  message    what a prover can say
//!  python     the same two for Python, through shared memory
//!  output     how results are stored
//!  process    starting, hearing and ending a prover
//!  pipeline   noticing that one has ended behind a filter
//!  stand_in   a file for a table that the cache has none of
//!  stderr     what it prints
//!  family     the processes that it has started
//! ```

mod archive;
mod child;
mod claim;
mod copy;
mod ending;
mod family;
mod gather;
mod grace;
mod host;
mod idle;
mod installed;
mod links;
mod mending;
mod mentions;
mod message;
mod outline;
mod output;
mod own_folder;
mod pem;
mod pipeline;
mod process;
mod program;
#[doc(hidden)]
pub mod python;
mod run;
mod saved;
mod scratch;
mod stand_in;
mod stderr;
mod temporary;
mod turns;
mod walks;
mod watch;
mod watcher;
mod wire;
mod writes;

use std::ffi::OsString;
use std::io;
use std::os::fd::IntoRawFd;
use std::path::PathBuf;

use allback::{Context, DynamicTask, NewProgram, Worker, WorkerOptions};

#[doc(hidden)]
pub use self::copy::Trial;
pub use self::gather::name_of;
use self::host::Host;
#[doc(hidden)]
pub use self::pem::is_private_key;
use self::process::Launch;
pub use self::program::{Program, Shipped, Start};
use self::python::starts::Starts;
pub use self::scratch::{FOLDER_PREFIX, remove_unused_copies};

/// Is a worker whose task types are those of the prover that `command` starts.
pub fn run(command: Vec<OsString>, options: WorkerOptions) -> Result<(), Error> {
    run_within(None, command, options)
}

/// Has a Python that runs tasks hash texts as every other does, unless the user has said how.
/// Otherwise an object that keeps its hash would not be found in a set on the next worker.
fn share_python_hashes(python: &mut std::process::Command) {
    if std::env::var_os("PYTHONHASHSEED").is_none() {
        python.env("PYTHONHASHSEED", "0");
    }
}

/// Like [`run`], but kills a prover that has more than so many bytes of `memory`.
pub fn run_within(
    memory: Option<u64>,
    command: Vec<OsString>,
    mut options: WorkerOptions,
) -> Result<(), Error> {
    let cores_per_slot = cores_per_slot(&options);
    let launch = Launch {
        command,
        variables: Vec::new(),
        memory,
        cores_per_slot,
        folder: None,
        watch: None,
        is_own: false,
    };
    let worker = for_provers(
        installed::add(Worker::new(), launch, Starts::at_once(u32::MAX))?,
        &mut options,
    );
    Ok(worker.run(options)?)
}

/// Has a worker also run the tasks of these Python files or modules. The rest is as for [`allow_programs`].
pub fn add_python(
    worker: Worker,
    modules: Vec<OsString>,
    memory: Option<u64>,
    options: &mut WorkerOptions,
) -> Result<Worker, Error> {
    // Arguments may be pickles.
    ensure_callers_are_known().map_err(allback::Error::from)?;
    let command = python_module("allback._worker").chain(modules).collect();
    let cores_per_slot = cores_per_slot(options);
    // The first process leaves its files' texts here, or one that takes its place could import an edit.
    let texts = rustix::fs::memfd_create("allback-texts", rustix::fs::MemfdFlags::empty());
    let texts = texts.map_err(|error| allback::Error::Start(error.into()))?.into_raw_fd();
    let variables = vec![("ALLBACK_PYTHON_TEXTS", texts.to_string())];
    let launch = Launch {
        command,
        variables,
        memory,
        cores_per_slot,
        folder: None,
        watch: None,
        is_own: true,
    };
    let starts = Starts::at_once(Starts::most_for(options));
    Ok(for_provers(installed::add(worker, launch, starts)?, options))
}

/// The command that runs a module in this machine's Python.
fn python_module(name: &str) -> impl Iterator<Item = OsString> {
    let python = std::env::var_os("ALLBACK_PYTHON").unwrap_or("python3".into());
    [python, "-Pm".into(), name.into()].into_iter()
}

/// The variable by which `allback up` tells its workers that the cluster has no credentials.
pub const OPEN_TO_ALL: &str = "ALLBACK_OPEN_TO_ALL";

/// For a worker that runs code which callers send. It fails under an `allback up` that could not tell,
/// as when a script starts the worker, and so has made no credentials.
fn ensure_callers_are_known() -> std::io::Result<()> {
    let why = "this worker runs code that callers send, so any user of this machine could run code \
               as you: give `allback up` the flag --tls";
    std::env::var_os(OPEN_TO_ALL).map_or(Ok(()), |_| Err(std::io::Error::other(why)))
}

/// Has a worker also run any [`Program`] that comes with a job, with this process's rights. `options`
/// are those that it will run with, and `memory` is as in [`run_within`].
pub fn allow_programs(
    worker: Worker,
    memory: Option<u64>,
    options: &mut WorkerOptions,
) -> Result<Worker, allback::Error> {
    ensure_callers_are_known()?;
    let host = Host::start(memory, options)?;
    let run = move |task, cx: &mut Context| {
        NewProgram(cx).insist_on_slot();
        Ok(host.mended.run(task, cx, |task, earlier, cx| host.run(task, earlier, cx))?)
    };
    Ok(for_provers(worker, options).dynamic_task(DynamicTask::SHIPPED, run))
}

fn cores_per_slot(options: &WorkerOptions) -> u32 {
    let all = || std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    options.slots.map_or(1, |slots| (options.cores.unwrap_or_else(all) / slots.max(1)).max(1))
}

fn for_provers(worker: Worker, options: &mut WorkerOptions) -> Worker {
    // Whoever started the worker may have ignored it. Provers would inherit that, and see each child succeed.
    // SAFETY: it touches no memory.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
    options.tables.as_files = true;
    // Each task that waits has a prover, which may be large.
    options.waiting_tasks = options.waiting_tasks.or(options.slots).or(options.cores);
    // A prover ends with its thread, and may take long to start.
    worker.keep_threads()
}

/// Why a prover could not start, or could not finish its task.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The command cannot be run.
    #[error("cannot start the prover {}: {cause}", program.display())]
    Start {
        /// The command's first word.
        program: OsString,
        /// What the operating system said.
        cause: io::Error,
    },
    /// It crashed or exited.
    #[error("the prover ended ({status}){last_words}")]
    Ended {
        /// Its signal or exit code.
        status: String,
        /// The end of its standard error.
        last_words: String,
        /// Who has ended it by a signal such as SIGKILL.
        killer: Killer,
        /// The signal that ended it, or the program that it wraps.
        signal: Option<i32>,
    },
    /// It had more memory than so many bytes, and was killed.
    #[error("the prover went over the limit of {} MiB of memory", .0 >> 20)]
    OutOfMemory(u64),
    /// What was to be shipped is a key, an archive with one, or a local cluster's own folder.
    #[error("{} holds a cluster's secrets, and cannot be shipped", .0.display())]
    Secret(PathBuf),
    /// Its program was replaced while the worker ran.
    #[error("the prover has other task types or versions than when the worker started")]
    Changed,
    /// It said something that the protocol does not allow.
    #[error("the prover said {line:?}, but {problem}")]
    Protocol {
        /// The start of what it said.
        line: String,
        /// What is wrong with that.
        problem: String,
    },
    /// A task from elsewhere has arguments that the protocol cannot carry.
    #[error("the arguments of a prover's task must be one line")]
    Arguments,
    /// A program's file cannot be shipped.
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable {
        /// The file or folder.
        path: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
    /// A program's files are too large, as was found at this one.
    #[error("with {}, the program is over {} MiB: put its data in tables", .0.display(), program::MAX_PROGRAM_BYTES >> 20)]
    TooLarge(PathBuf),
    /// Too many files would stay behind, the most of them in this folder.
    #[error(
        "over {} files would stay behind, and each needs a placeholder. If no task looks into {}, add a line with its name to {}",
        outline::MAX_NAMES, .0.display(), .0.with_file_name(outline::IGNORE).display()
    )]
    TooManyNames(PathBuf),
    /// A shipped task has used this placeholder.
    #[error(
        "{0} has not travelled with the job, and a task has looked there. Name it in `Client(data=[...])`, \
         put it under a visible name in the folder of `--program`, or use an absolute path that the workers have"
    )]
    LeftBehind(String),
    /// This placeholder was used during a walk from above the job's files. The task runs again.
    #[error(
        "the run does not count, since something has walked into the job's copy from above and opened {0}, \
         which has not travelled: keep scanners and walks that skip folders away from it, or submit with ALLBACK_PROGRAM_DIR set to another place"
    )]
    Walked(String),
    /// The kernel has dropped news of the job's copy, as it does while a worker is paused. The task runs again.
    #[error(
        "the run does not count, since its worker may have missed a use of the job's copy: raise fs.inotify.max_queued_events"
    )]
    Unwatched,
    /// A task that is said to be shipped refers to no program.
    #[error("the task came without its program")]
    NoProgram,
    /// A program is in this format, which only a later release can read.
    #[error("the job's program is in format {0}, which needs a later release of allback")]
    LaterFormat(u8),
    /// A shipped task has written or deleted this in the copy of its program.
    #[error(
        "{0} was written or deleted while the task ran, but a job's files are read-only. Write to an absolute \
         path or a temporary folder, and do not ship an earlier run's output"
    )]
    Damaged(String),
    /// Something has used this placeholder or changed this file during a run. The task runs again.
    #[error(
        "the run does not count, since something on its machine has opened or changed {0} in the job's copy"
    )]
    Voided(String),
    /// The worker's disk is full or failing. The task runs again.
    #[error("cannot write the prover's files in {}: {cause}", folder.display())]
    Unpack {
        /// Where it tried.
        folder: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
    /// A job was submitted with a type that its program lacks. These are the ones that it has.
    #[error("the program has no such task type, but only {}", .0.join(", "))]
    UnknownType(Vec<String>),
    /// A job's new program cannot read a task of this type, which runs in its old one instead.
    #[error(
        "`{0}` runs in its old program, since the new one lacks it, has it in another shape or version, \
         or lacks the variables or the set-up's arguments, which only a Python client ships"
    )]
    Misfit(String),
    /// It ended its task with `error`.
    #[error("{0}")]
    Reported(String),
    /// This machine's Python lacks the package, or has another version of it. The task runs again.
    #[error("this machine's Python does not have this version of allback: {0}")]
    Unfit(String),
    /// A call has failed that a Python task did not wait for.
    #[error(transparent)]
    Call(#[from] python::wire::Fault),
    /// The worker could not do as the prover asked.
    #[error(transparent)]
    Worker(#[from] allback::Error),
}

/// Who has killed a prover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Killer {
    /// It has exited or crashed.
    Nobody,
    /// The kernel has, for its `ulimit -t`.
    OwnLimit,
    /// Another process has, or the kernel for lack of memory.
    Outsider,
    /// A wrapper has passed the signal on as its exit code, or has died of it with its children. It may have sent it itself.
    Unknown,
}

/// A task that has been excused so often is charged for a kill by an [unknown](Killer::Unknown) sender.
const DOUBTFUL_KILLS: u8 = 16;
/// Likewise for a walk or a flood of events, which may be its own, or may come too often for it ever to finish.
const DOUBTFUL_WALKS: u8 = 16;

impl Error {
    /// For a Python that has ended before its first line. It greets before it runs any of the user's code.
    fn before_greeting(self) -> Error {
        if matches!(self, Error::Ended { .. }) { Error::Unfit(self.to_string()) } else { self }
    }

    /// For a Python whose first line is not that of this release.
    fn other_greeting(line: &[u8]) -> Error {
        let (said, wanted) = (process::start_of(line), python::wire::GREETING);
        Error::Unfit(format!("it said {said:?}, and not {wanted:?}"))
    }

    /// Spares the task any blame, unless it or its prover is at fault.
    fn excuse(&self, cx: &mut Context) {
        if matches!(self, Error::Ended { .. }) {
            cx.note_crash();
        }
        let is_excused = match self {
            Error::Ended { killer: Killer::Unknown, .. } => cx.excused_runs() < DOUBTFUL_KILLS,
            Error::Walked(_) | Error::Unwatched => cx.excused_runs() < DOUBTFUL_WALKS,
            Error::Worker(allback::Error::Cancelled)
            | Error::Ended { killer: Killer::Outsider, .. }
            | Error::Unfit(_) => true,
            _ => false,
        };
        if is_excused && matches!(self, Error::Ended { signal: Some(libc::SIGKILL), .. }) {
            cx.note_kill();
        } else if is_excused {
            cx.excuse();
        }
    }
}
