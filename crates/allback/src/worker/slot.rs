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
use parking_lot::Mutex;

use super::Context;
use super::slots::Slots;
use crate::node::Identity;

/// A burst ends when it has made this much, so that a harvest always fits in one commit.
const BURST_BYTES: usize = 32 << 10;
/// A task that was stopped through no fault of its own waits this long before it is handed back.
const BACKOFF: Duration = Duration::from_millis(100);

/// What a slot has done that the books do not show yet.
#[derive(Default)]
pub(super) struct Burst {
    /// The task that the books think is running.
    pub run: Option<Run>,
    /// The effects of that task and of its descendants that have finished here.
    done: Effects,
    bytes: usize,
    /// The descendant that is really running.
    current: Option<Call>,
    is_allowed: bool,
}

/// A copy of the running task, which the books may need in order to log it.
struct Input {
    label: Label,
    payload: Vec<u8>,
    tables: Handles,
}

/// How a run ended.
enum End {
    Finished,
    Erred(String),
    Hindered,
}

pub(super) fn work(identity: Arc<Identity>, slots: Arc<Slots>, burst: Arc<Mutex<Burst>>) {
    let mut cx = Context::new(identity.clone(), slots.clone(), burst.clone());
    let (mut end, mut payload) = (None, Vec::new());
    loop {
        let input = identity.with(|state, now| {
            let worker = &mut state.worker;
            match end.take() {
                Some(end) => burst.lock().report(end, &mut cx.effects, worker, now),
                None => slots.arrive(),
            }
            let Some(run) = worker.start(now) else {
                slots.lie_down();
                return None;
            };
            let input = Input::new(worker.call(&run), std::mem::take(&mut payload));
            let mut burst = burst.lock();
            (burst.run, burst.is_allowed) = (Some(run), worker.allows_burst());
            Some(input)
        });
        match input {
            Some(mut input) => {
                let began = Instant::now();
                end = Some(run_burst(&mut input, &mut cx, &slots, &burst));
                cx.effects.took = Some(began.elapsed());
                payload = input.payload;
            }
            None if slots.sleep() => {}
            None => return,
        }
    }
}

fn run_burst(input: &mut Input, cx: &mut Context, slots: &Slots, burst: &Mutex<Burst>) -> End {
    loop {
        cx.begin(input.label);
        let result = slots.handlers.run(input.label.kind, &input.payload, &mut input.tables, cx);
        input.tables.clear();
        match result {
            Ok(()) => cx.effects.count_task(input.label.depth),
            Err(error) if cx.was_hindered => {
                tracing::info!("{error}; it will run again");
                std::thread::sleep(BACKOFF);
                return End::Hindered;
            }
            Err(error) => return End::Erred(error),
        }
        if !burst.lock().advance(&mut cx.effects, input) {
            return End::Finished;
        }
    }
}

impl Burst {
    /// Puts the finished tasks in the books, so that the one that is running becomes the run.
    pub fn harvest(&mut self, worker: &mut Worker, now: Time) {
        if let Some(current) = self.current.take() {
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
        self.done.absorb(effects);
        self.current = self.done.children.pop();
        let Some(next) = &self.current else { return false };
        self.bytes -= next.bytes();
        input.load(next);
        true
    }

    fn report(&mut self, end: End, effects: &mut Effects, worker: &mut Worker, now: Time) {
        if let End::Erred(_) | End::Hindered = end {
            self.harvest(worker, now);
        }
        let run = self.run.take().expect("a run is reported once");
        match end {
            End::Finished if self.done.tally.finished == 0 => worker.finish(run, effects, now),
            End::Finished => {
                self.done.absorb(effects);
                worker.finish(run, &mut self.done, now);
            }
            End::Erred(error) => worker.fail(run, error),
            End::Hindered => worker.give_up(run),
        }
        effects.clear();
        (self.current, self.bytes) = (None, 0);
    }
}

impl Input {
    fn new(call: &Call, payload: Vec<u8>) -> Input {
        let mut input = Input { label: call.label, payload, tables: Handles::new() };
        input.load(call);
        input
    }

    #[inline]
    fn load(&mut self, call: &Call) {
        self.label = call.label;
        self.payload.clear();
        self.payload.extend_from_slice(&call.payload);
        call.tables.iter().for_each(|table| self.tables.push(table.clone()));
    }
}
