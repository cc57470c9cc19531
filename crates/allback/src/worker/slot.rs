//! One thread that runs tasks.
//!
//! Going to the worker's books for each task costs more than a tiny task does. So a slot runs tiny
//! tasks in a **burst**: it keeps their children on a stack of its own and runs those too, and to the
//! books all of that is one long run. The driver harvests every burst before it commits, so a task
//! that turns out to take an hour holds nothing back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::link::Time;
use allback_protocol::task::{Label, Place};
use allback_worker::{Call, Effects, Handles, Run, Worker};

use super::pause::{Pause, Paused, Then};
use super::slots::Slots;
use super::{Context, handlers};
use crate::node::Identity;

/// A burst ends when it has made this much, so that a harvest always fits in one commit.
const BURST_BYTES: usize = 32 << 10;
/// A task that was stopped through no fault of its own waits this long before it is handed back.
const BACKOFF: Duration = Duration::from_millis(100);

/// A slot takes this lock for every task, and the driver seldom does. Unlike a lock that can put a
/// thread to sleep, it is released by a plain store.
pub(super) type BurstLock = spin::mutex::SpinMutex<Burst, spin::Yield>;

/// What a slot has done that the books do not show yet.
#[derive(Default)]
pub(super) struct Burst {
    /// The task that the books think is running.
    pub run: Option<Run>,
    /// The effects of that task and of its descendants that have finished here.
    done: Effects,
    bytes: usize,
    /// Whether what is really running is a descendant: the last of the children in `done`.
    has_descended: bool,
    is_allowed: bool,
}

/// A copy of the running task, which the books may need in order to log it.
struct Input {
    label: Label,
    payload: Vec<u8>,
    tables: Handles,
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

pub(super) fn work(identity: Arc<Identity>, slots: Arc<Slots>, burst: Arc<BurstLock>) {
    let mut cx = Context::new(identity.clone(), slots.clone(), burst.clone());
    let (mut end, mut took, mut payload) = (None, Duration::ZERO, Vec::new());
    loop {
        let work = identity.with(|state, now| {
            let worker = &mut state.worker;
            match end.take() {
                Some(end) => {
                    let pause = burst.lock().report(end, &mut cx, took, worker, now);
                    pause
                        .into_iter()
                        .for_each(|(paused, pause)| slots.pause(&identity, paused, pause));
                }
                None => slots.arrive(),
            }
            let (run, work) = if let Some((paused, then)) = slots.resume(identity.instant(now)) {
                worker.step_back(now);
                took = paused.took;
                paused.effects.into_iter().for_each(|effects| cx.effects = *effects);
                (paused.run, Work::Resume(paused.label, then))
            } else if let Some(run) = worker.start(now) {
                took = Duration::ZERO;
                let input = Input::new(worker.call(&run), std::mem::take(&mut payload));
                (run, Work::Start(input))
            } else {
                slots.lie_down();
                return None;
            };
            let mut burst = burst.lock();
            (burst.run, burst.is_allowed) = (Some(run), worker.allows_burst());
            Some(work)
        });
        let Some(work) = work else { if slots.sleep() { continue } else { return } };
        let began = Instant::now();
        end = Some(match work {
            Work::Start(mut input) => {
                let end = run_burst(&mut input, &mut cx, &slots, &burst);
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

fn run_burst(input: &mut Input, cx: &mut Context, slots: &Slots, burst: &BurstLock) -> End {
    loop {
        cx.begin(input.label);
        let result = slots.handlers.run(input.label.kind, &input.payload, &mut input.tables, cx);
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

impl Burst {
    /// Puts the finished tasks in the books, so that the one that is running becomes the run.
    pub fn harvest(&mut self, worker: &mut Worker, now: Time) {
        if let Some(current) = self.take_current() {
            self.run =
                self.run.take().map(|run| worker.hand_over(run, &mut self.done, current, now));
            // The books may have something more pressing by now.
            (self.bytes, self.is_allowed) = (0, false);
        }
    }

    /// Takes a finished task's effects, and loads the next task if the burst goes on.
    #[inline]
    fn advance(&mut self, effects: &mut Effects, input: &mut Input) -> bool {
        let stays = |child: &Call| {
            child.place == Place::Anywhere && child.label.priority == input.label.priority
        };
        if !self.is_allowed || !effects.children.iter().all(stays) {
            return false;
        }
        self.bytes += effects.bytes();
        if self.bytes > BURST_BYTES {
            return false;
        }
        self.drop_current();
        self.done.absorb(effects);
        let Some(next) = self.done.children.last() else { return false };
        self.has_descended = true;
        self.bytes -= next.bytes();
        input.load(next);
        true
    }

    fn take_current(&mut self) -> Option<Call> {
        std::mem::take(&mut self.has_descended).then(|| self.done.children.pop())?
    }

    /// Like [`Burst::take_current`], without moving it first.
    #[inline]
    fn drop_current(&mut self) {
        let current = usize::from(std::mem::take(&mut self.has_descended));
        self.done.children.truncate(self.done.children.len() - current);
    }

    /// Tells the books how the run ended. Gives it back if it has only paused.
    fn report(
        &mut self,
        end: End,
        cx: &mut Context,
        took: Duration,
        worker: &mut Worker,
        now: Time,
    ) -> Option<(Paused, Pause)> {
        if !matches!(end, End::Finished) {
            self.harvest(worker, now);
        }
        let run = self.run.take().expect("a run is reported once");
        let (label, effects) = (cx.label, &mut cx.effects);
        effects.took = Some(took);
        match end {
            End::Finished if self.done.tally.finished == 0 => worker.finish(run, effects, now),
            End::Finished => {
                self.drop_current();
                self.done.absorb(effects);
                worker.finish(run, &mut self.done, now);
            }
            End::Paused(pause) => {
                worker.step_aside();
                let effects = (!effects.is_empty()).then(|| Box::new(std::mem::take(effects)));
                return Some((Paused { run, label, effects, took }, pause));
            }
            End::Erred(error) => worker.fail(run, error),
            End::Hindered => worker.give_up(run),
        }
        effects.clear();
        self.bytes = 0;
        None
    }
}

impl Input {
    fn new(call: &Call, payload: Vec<u8>) -> Input {
        let mut input = Input { label: call.label, payload, tables: Handles::new() };
        input.load(call);
        input
    }

    #[inline(always)]
    fn load(&mut self, call: &Call) {
        self.label = call.label;
        self.payload.clear();
        self.payload.extend_from_slice(&call.payload);
        call.tables.iter().for_each(|table| self.tables.push(table.clone()));
    }
}
