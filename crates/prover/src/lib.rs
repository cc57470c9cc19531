//! Runs tasks in a **prover**: a program in any language that speaks the protocol of
//! `docs/provers.md` on its standard input and output.
//!
//! Each slot of the worker has a prover of its own, which runs one task at a time. So a crash is
//! charged to exactly one task, and costs the worker nothing but a new process.
//!
//! ```text
//!  run        one task's conversation, turned into calls on its `Context`
//!  message    what a prover can say
//!  process    starting, hearing and ending a prover
//!  memory     how much of it a prover has
//! ```

mod memory;
mod message;
mod process;
mod run;

use std::cell::Cell;
use std::ffi::OsString;
use std::io;
use std::sync::{Arc, Once};

use allback::{Context, DynamicTask, TaskError, Worker, WorkerOptions};

use self::message::Types;
use self::process::Process;

/// Is a worker whose task types are those of the prover that `command` starts.
pub fn run(command: Vec<OsString>, options: WorkerOptions) -> Result<(), Error> {
    run_within(None, command, options)
}

/// Like [`run`], but kills a prover that has more than so many bytes of `memory`.
pub fn run_within(
    memory: Option<u64>,
    command: Vec<OsString>,
    mut options: WorkerOptions,
) -> Result<(), Error> {
    let (_, types) = Process::start(&command, memory, &|| false)?;
    // A prover ends with its thread, and may take long to start.
    let (prover, mut worker) =
        (Arc::new(Prover { command, memory, types }), Worker::new().keep_threads());
    for (name, version) in &prover.types {
        let prover = prover.clone();
        worker = worker.dynamic_task_shaped(name, version, move |task, cx| prover.run(&task, cx));
    }
    options.tables.as_files = true;
    // Each task that waits has a prover, which may be large.
    options.waiting_tasks = options.waiting_tasks.or(options.slots).or(options.cores);
    Ok(worker.run(options)?)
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
        /// Whether it never read its task.
        was_idle: bool,
        /// Whether it ended by a signal that comes from outside, such as SIGKILL.
        was_killed: bool,
    },
    /// It had more memory than so many bytes, and was killed.
    #[error("the prover went over the limit of {} MiB of memory", .0 >> 20)]
    OutOfMemory(u64),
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
    /// It ended its task with `error`.
    #[error("{0}")]
    Reported(String),
    /// The worker could not do as the prover asked.
    #[error(transparent)]
    Worker(#[from] allback::Error),
}

thread_local! {
    /// This slot's prover, between two tasks.
    static IDLE: Cell<Option<Process>> = const { Cell::new(None) };
}

/// How to start a prover, and what the worker has told its bank that it knows.
struct Prover {
    command: Vec<OsString>,
    memory: Option<u64>,
    types: Types,
}

impl Prover {
    fn run(&self, task: &DynamicTask, cx: &mut Context) -> Result<(), TaskError> {
        if let Some(process) = IDLE.take() {
            match self.run_in(process, task, cx) {
                // It ended between two tasks, which is no fault of this one.
                Err(Error::Ended { was_idle: true, .. }) => {}
                result => return Ok(result?),
            }
        }
        let process = self.start(cx).inspect_err(|_| cx.excuse())?;
        Ok(self.run_in(process, task, cx)?)
    }

    fn start(&self, cx: &Context) -> Result<Process, Error> {
        static DRAIN: Once = Once::new();
        let (process, types) = Process::start(&self.command, self.memory, &|| cx.is_cancelled())?;
        if types == self.types {
            return Ok(process);
        }
        DRAIN.call_once(|| {
            tracing::error!("{}, so the worker stops", Error::Changed);
            // SAFETY: kill touches no memory.
            unsafe { libc::kill(libc::getpid(), libc::SIGTERM) };
        });
        Err(Error::Changed)
    }

    /// Keeps the prover only if it saw the task through. After any other end, nobody knows its state.
    fn run_in(
        &self,
        mut process: Process,
        task: &DynamicTask,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let result = run::converse(&mut process, &self.types, task, cx);
        match &result {
            Ok(()) | Err(Error::Reported(_)) => IDLE.set(Some(process)),
            Err(Error::OutOfMemory(_)) if cx.exceed_limit() => return Ok(()),
            Err(
                Error::Worker(allback::Error::Cancelled) | Error::Ended { was_killed: true, .. },
            ) => cx.excuse(),
            Err(_) => {}
        }
        result
    }
}
