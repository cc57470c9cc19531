//! What each of a worker's threads does: takes a task from the books, runs it, and reports back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::link::Time;
use allback_protocol::task::Label;
use allback_worker::Worker;

use super::burst::{BurstLock, Input};
use super::context::{Context, Pause, Then};
use super::handlers::{self, Handlers};
use super::pause::Paused;
use super::roster::Roster;
use crate::node::Identity;

/// A task that was stopped through no fault of its own waits this long before it is handed back.
const BACKOFF: Duration = Duration::from_millis(100);

/// One thread that runs tasks.
pub(super) struct Runner {
    pub identity: Arc<Identity>,
    pub handlers: Arc<Handlers>,
    pub roster: Arc<Roster>,
    pub burst: Arc<BurstLock>,
}

/// What a thread is to do next.
enum Work {
    Start(Input),
    Resume(Label, Then),
}

/// Why a run left its thread.
enum End {
    Finished,
    Paused(Pause),
    Erred(String),
    Hindered,
}

impl Runner {
    /// Runs tasks until the identity has ended.
    pub fn work(self, mut cx: Context) {
        let Runner { identity, roster, burst, .. } = &self;
        let (mut end, mut took, mut payload) = (None, Duration::ZERO, Vec::new());
        loop {
            let work = identity.with(|state, now| {
                let worker = &mut state.worker;
                match end.take() {
                    Some(end) => self.report(end, &mut cx, took, worker, now),
                    None => roster.arrive(),
                }
                let (run, work) = if let Some((paused, then)) = roster.resume(identity.instant(now))
                {
                    worker.step_back(now);
                    took = paused.took;
                    paused.effects.into_iter().for_each(|effects| cx.effects = *effects);
                    (paused.run, Work::Resume(paused.label, then))
                } else if let Some(run) = worker.start(now) {
                    took = Duration::ZERO;
                    let input = Input::new(worker.call(&run), std::mem::take(&mut payload));
                    (run, Work::Start(input))
                } else {
                    roster.lie_down();
                    return None;
                };
                let mut burst = burst.lock();
                (burst.run, burst.is_allowed) = (Some(run), worker.allows_burst());
                Some(work)
            });
            let Some(work) = work else { if roster.sleep() { continue } else { return } };
            let began = Instant::now();
            end = Some(match work {
                Work::Start(mut input) => {
                    let end = self.run_burst(&mut input, &mut cx);
                    payload = input.payload;
                    end
                }
                Work::Resume(label, then) => {
                    cx.begin(label);
                    conclude(handlers::run_rest(then, &mut cx), &mut cx)
                }
            });
            took += began.elapsed();
        }
    }

    fn run_burst(&self, input: &mut Input, cx: &mut Context) -> End {
        let (handlers, burst) = (&*self.handlers, &*self.burst);
        loop {
            cx.begin(input.label);
            let result = handlers.run(input.label.kind, &input.payload, &mut input.tables, cx);
            if !input.tables.is_empty() {
                input.tables.clear();
            }
            if result.is_err() || cx.pause.is_some() {
                return conclude(result, cx);
            }
            cx.effects.count_task(input.label.depth);
            if !burst.lock().advance(&mut cx.effects, input) {
                return End::Finished;
            }
        }
    }

    /// Tells the books how the run ended.
    fn report(&self, end: End, cx: &mut Context, took: Duration, worker: &mut Worker, now: Time) {
        let (mut burst, label, effects) = (self.burst.lock(), cx.label, &mut cx.effects);
        effects.took = Some(took);
        match end {
            End::Finished => return burst.finish(effects, worker, now),
            End::Paused(pause) => {
                let run = burst.interrupt(worker, now);
                drop(burst);
                worker.step_aside();
                let effects = (!effects.is_empty()).then(|| Box::new(std::mem::take(effects)));
                let paused = Paused { run, label, effects, took };
                return self.roster.pause(&self.identity, paused, pause);
            }
            End::Erred(error) => {
                let run = burst.interrupt(worker, now);
                worker.fail(run, error);
            }
            End::Hindered => {
                let run = burst.interrupt(worker, now);
                worker.give_up(run);
            }
        }
        effects.clear();
    }
}

/// What it means that the user's code returned.
fn conclude(result: Result<(), String>, cx: &mut Context) -> End {
    match (result, cx.pause.take()) {
        (Ok(()), None) => {
            cx.effects.count_task(cx.depth());
            End::Finished
        }
        (Ok(()), Some(pause)) => End::Paused(pause),
        (Err(error), _) if cx.was_hindered => {
            tracing::info!("{error}; it will run again");
            std::thread::sleep(BACKOFF);
            End::Hindered
        }
        (Err(error), _) => End::Erred(error),
    }
}
