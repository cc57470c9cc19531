//! Runs the tasks of the prover that a worker was started with.

use std::sync::{Arc, Once};
use std::thread;
use std::time::Duration;

use allback::{Context, DynamicTask, TaskError, Worker, WorkerId};
use parking_lot::Mutex;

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
    /// Provers between two tasks, each with the identity that it has worked for. A fence voids its references.
    idle: Mutex<Vec<(Option<WorkerId>, Process)>>,
}

/// Starts a prover, and gives `worker` its task types. That prover ends with the calling thread.
pub(crate) fn add(mut worker: Worker, launch: Launch, starts: Starts) -> Result<Worker, Error> {
    Scratch::remove_at_exit();
    let first = Process::start(&launch, None)?;
    let earlier = first.earlier_types.clone();
    let (types, idle) = (first.types.clone(), Mutex::new(vec![(None, first)]));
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
        let start = |cx: &mut Context| self.start(task, cx).inspect_err(|_| cx.excuse());
        let (result, idle) =
            run::in_prover(&self.starts, |cx| self.take_idle(cx), start, task, None, cx);
        self.idle.lock().extend(idle.map(|process| (Some(cx.worker()), process)));
        Ok(result?)
    }

    fn take_idle(&self, cx: &Context) -> Option<Process> {
        let mut latest_first = std::iter::from_fn(|| {
            let mut idle = self.idle.lock();
            idle.iter().rposition(|it| it.1.slots == cx.slots()).map(|at| idle.remove(at))
        });
        let is_fit = |it: &(Option<WorkerId>, Process)| {
            it.1.spent_at.is_none() && it.0.is_none_or(|own| own == cx.worker())
        };
        latest_first.find(is_fit).map(|it| it.1)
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
        let ends = |it: &mut (_, Process)| it.1.is_due_to_end() || it.1.has_exited();
        let spent = Vec::from_iter(self.idle.lock().extract_if(.., ends));
        drop(spent);
        self.idle.lock().iter_mut().for_each(|(_, process)| _ = process.tidy());
        temporary::remove_left_over();
        crate::scratch::Scratch::remove_left_over(crate::wire::WIRES.as_ref());
    }
}
