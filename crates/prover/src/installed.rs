//! Runs the tasks of the prover that a worker was started with.

use std::cell::Cell;
use std::sync::{Arc, Once};
use std::thread;
use std::time::Duration;

use allback::{Context, DynamicTask, TaskError, Worker};

use crate::idle::{Idle, Past};
use crate::message::Types;
use crate::process::{Launch, Process};
use crate::python::starts::Starts;
use crate::scratch::Scratch;
use crate::{Error, run, temporary};

const TIDY_EVERY: Duration = Duration::from_secs(2);

struct Installed {
    launch: Launch,
    starts: Starts,
    /// What the worker has told its bank of.
    types: Types,
    idle: Idle,
}

/// Starts a prover, and gives `worker` its task types. That prover ends with the calling thread.
pub(crate) fn add(mut worker: Worker, launch: Launch, starts: Starts) -> Result<Worker, Error> {
    Scratch::remove_at_exit();
    let first = Process::start(&launch, None)?;
    let earlier = first.earlier_types.clone();
    let (types, idle) = (first.types.clone(), Idle::default());
    idle.add_new(first);
    let prover = Arc::new(Installed { launch, starts, types, idle });
    for (name, version) in earlier.iter().map(|it| (&it.0, &it.1)).chain(&prover.types) {
        let prover = prover.clone();
        worker = worker.dynamic_task_shaped(name, version, move |task, cx| prover.run(&task, cx));
    }
    let weak = Arc::downgrade(&prover);
    let tidy = move || {
        while weak.upgrade().inspect(|prover| prover.tidy()).is_some() {
            thread::sleep(TIDY_EVERY);
        }
    };
    thread::Builder::new().name("provers".into()).spawn(tidy).map_err(allback::Error::from)?;
    Ok(worker)
}

impl Installed {
    fn run(&self, task: &DynamicTask, cx: &mut Context) -> Result<(), TaskError> {
        let past = Cell::new(Past::default());
        let take_idle = |cx: &Context| {
            self.idle.take(cx).map(|(its, process)| {
                past.set(its);
                process
            })
        };
        let start = |cx: &mut Context| {
            past.take();
            self.start(task, cx).inspect_err(|_| cx.excuse())
        };
        let (result, idle) = run::in_prover(&self.starts, take_idle, start, task, None, cx);
        if let Some(process) = idle {
            self.idle.put_back(past.take(), process, cx);
        }
        Ok(result?)
    }

    fn start(&self, task: &DynamicTask, cx: &Context) -> Result<Process, Error> {
        static DRAIN: Once = Once::new();
        let process = Process::start(&self.launch, Some((cx, &task.name)))?;
        if process.types == self.types {
            return Ok(process);
        }
        DRAIN.call_once(|| {
            tracing::error!("{}, so the worker stops", Error::Changed);
            // SAFETY: kill touches no memory.
            unsafe { libc::kill(libc::getpid(), libc::SIGTERM) };
        });
        Err(Error::Changed)
    }

    fn tidy(&self) {
        self.idle.tidy();
        temporary::remove_left_over();
        crate::scratch::Scratch::remove_left_over(crate::wire::WIRES.as_ref());
    }
}
