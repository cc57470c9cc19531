//! What each of a worker's threads does: takes a task from the books, runs it, and reports back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::link::Time;
use allback_worker::{Handles, Worker};

use super::burst::BurstLock;
use super::context::{Context, Pause, Then};
use super::crash::{self, TaskThread};
use super::handlers::{self, Handlers};
use super::idlers::{Idlers, Waking};
use super::pause::Paused;
use crate::node::{Identity, State};

/// A task that was stopped through no fault of its own waits this long before it is handed back.
const BACKOFF: Duration = Duration::from_millis(100);

/// One thread that runs tasks.
pub(super) struct Runner {
    pub identity: Arc<Identity>,
    pub handlers: Arc<Handlers>,
    pub idlers: Arc<Idlers>,
    pub burst: Arc<BurstLock>,
}

/// What a thread is to do next.
enum Work {
    /// A task with these tables.
    Start(Handles),
    Resume(Then),
}

/// Why a run left its thread.
enum End {
    Finished,
    Paused(Pause),
    Erred(String),
    Hindered(String),
}

impl Runner {
    /// Runs tasks until the identity has ended, or the thread has long been idle.
    pub fn work(self, mut cx: Context) {
        let Runner { identity, idlers, burst, .. } = &self;
        let (mut end, mut took, mut payload) = (None, Duration::ZERO, Vec::new());
        let (mut is_listener, mut arrived) = (false, Vec::new());
        let _thread = TaskThread::enter(identity, burst);
        loop {
            crash::halt_if_crashed();
            let work = identity.visit(|State { worker, listeners, .. }, now| {
                if std::mem::take(&mut is_listener) {
                    listeners.leave(now);
                    arrived.drain(..).for_each(|datagram| worker.handle_datagram(&datagram, now));
                }
                match end.take() {
                    Some(end) => self.report(end, &mut cx, took, worker, now),
                    None => idlers.arrive(),
                }
                let (run, work) = if let Some((paused, then)) = idlers.resume(identity.instant(now))
                {
                    worker.step_back(now);
                    took = paused.took;
                    paused.effects.into_iter().for_each(|effects| cx.effects = *effects);
                    cx.label = paused.label;
                    (paused.run, Work::Resume(then))
                } else if let Some(run) = worker.start(now) {
                    if worker.is_suspect(&run) {
                        crash::note_threads();
                    }
                    took = Duration::ZERO;
                    let call = worker.call(&run);
                    cx.label = call.label;
                    payload.clear();
                    payload.extend_from_slice(&call.payload);
                    let tables = call.tables.clone();
                    (run, Work::Start(tables))
                } else {
                    is_listener = worker.has_tiny_tasks()
                        && identity.mailbox.is_some()
                        && listeners.volunteer();
                    idlers.lie_down(is_listener);
                    return None;
                };
                burst.lock().begin(run, worker.allows_burst().then_some(cx.label));
                Some(work)
            });
            let Some(work) = work else {
                let mailbox = identity.mailbox.as_ref().filter(|_| is_listener);
                match idlers.sleep(mailbox) {
                    Waking::ToLook => {}
                    Waking::ToReadMail => _ = mailbox.map(|mailbox| mailbox.collect(&mut arrived)),
                    Waking::ToEnd => return,
                }
                continue;
            };
            let began = Instant::now();
            cx.begin(cx.label.kind, cx.label.depth);
            let result = match work {
                Work::Start(tables) => self.run_burst(&payload, tables, &mut cx),
                Work::Resume(then) => handlers::run_rest(then, &mut cx),
            };
            end = Some(conclude(result, &mut cx));
            took += began.elapsed();
        }
    }

    /// Runs a task, and its descendants for as long as the burst goes on. Gives the last one's result.
    fn run_burst(
        &self,
        mut payload: &[u8],
        mut tables: Handles,
        cx: &mut Context,
    ) -> Result<(), String> {
        let (handlers, burst, mut last) = (&*self.handlers, &*self.burst, None);
        loop {
            handlers.run(cx.label.kind, &mut last, payload, &mut tables, cx)?;
            if !tables.is_empty() {
                tables.clear();
            }
            if cx.pause.is_some() || cx.reader.saw_damage() {
                return Ok(());
            }
            let mut burst = burst.lock();
            let next = burst.advance(&cx.label, &mut cx.effects, &mut cx.youngest);
            let Some((child, on_stack, handles)) = next else { return Ok(()) };
            cx.begin(child.kind, child.depth);
            handles.iter().for_each(|handle| tables.push(handle.clone()));
            // SAFETY: the bytes stay as they are until the burst advances or begins anew. Only this
            // thread has it do either, and not before the task that reads them has returned.
            payload = unsafe { &*std::ptr::from_ref(on_stack) };
        }
    }

    /// Tells the books how the run ended.
    fn report(&self, end: End, cx: &mut Context, took: Duration, worker: &mut Worker, now: Time) {
        let (mut burst, label, effects) = (self.burst.lock(), cx.label, &mut cx.effects);
        effects.took = Some(took);
        match end {
            End::Finished => {
                worker.note_mapped(&label, cx.reader.largest());
                return burst.finish(effects, worker, now);
            }
            End::Paused(pause) => {
                let run = burst.interrupt(worker, now);
                drop(burst);
                worker.step_aside();
                let effects = (!effects.is_empty()).then(|| Box::new(std::mem::take(effects)));
                let paused = Paused { run, label, effects, took };
                return self.idlers.pause(&self.identity, paused, pause);
            }
            End::Erred(error) => {
                let run = burst.interrupt(worker, now);
                worker.fail(run, error, now);
            }
            End::Hindered(reason) => {
                let run = burst.interrupt(worker, now);
                worker.give_up(run, reason, now);
            }
        }
        effects.clear();
    }
}

/// What it means that the user's code returned.
fn conclude(result: Result<(), String>, cx: &mut Context) -> End {
    cx.children();
    match (cx.check_mapped().map_err(|error| error.to_string()).and(result), cx.pause.take()) {
        (Ok(()), None) => {
            cx.effects.count_task(cx.label.depth);
            End::Finished
        }
        (Ok(()), Some(pause)) => End::Paused(pause),
        (Err(error), _) if cx.was_hindered => {
            tracing::info!("{error}; it will run again");
            std::thread::sleep(BACKOFF);
            End::Hindered(error)
        }
        (Err(error), _) => End::Erred(error),
    }
}
