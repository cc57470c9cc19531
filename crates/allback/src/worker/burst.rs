//! Runs tiny tasks without the books.
//!
//! Going to the worker's books for each task costs more than a tiny task does. So a thread runs
//! tiny tasks in a **burst**: it keeps their children on a stack of its own and runs those too, and
//! to the books all of that is one long run. The driver harvests every burst before it commits, so
//! a task that turns out to take an hour holds nothing back.

use allback_protocol::link::Time;
use allback_protocol::task::{Label, Place};
use allback_worker::{Call, Effects, Handles, Run, Worker};

/// A burst ends when it has made this much, so that a harvest always fits in one commit.
const BURST_BYTES: usize = 32 << 10;

/// A thread takes this lock for every task, and the driver seldom does. Unlike a lock that can put its
/// waiter to sleep, it is released by a plain store.
pub(super) type BurstLock = spin::mutex::SpinMutex<Burst, spin::Yield>;

/// What a thread has done that the books do not show yet.
#[derive(Default)]
pub(super) struct Burst {
    /// The task that the books think is running.
    pub run: Option<Run>,
    /// The effects of that task and of its descendants that have finished here.
    done: Effects,
    bytes: usize,
    /// Whether what is really running is a descendant: the last of the children in `done`.
    has_descended: bool,
    pub is_allowed: bool,
}

/// A copy of the running task, which the books may need in order to log it.
pub(super) struct Input {
    pub label: Label,
    pub payload: Vec<u8>,
    pub tables: Handles,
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
    pub fn advance(&mut self, effects: &mut Effects, input: &mut Input) -> bool {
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

    /// The running task has finished, with `effects`, and the burst ends with it.
    pub fn finish(&mut self, effects: &mut Effects, worker: &mut Worker, now: Time) {
        let run = self.run.take().expect("a run ends once");
        if self.done.tally.finished == 0 {
            worker.finish(run, effects, now);
        } else {
            self.drop_current();
            self.done.absorb(effects);
            worker.finish(run, &mut self.done, now);
        }
        self.bytes = 0;
    }

    /// The running task has not finished, and the burst ends before it. Gives that task's run.
    pub fn interrupt(&mut self, worker: &mut Worker, now: Time) -> Run {
        self.harvest(worker, now);
        self.bytes = 0;
        self.run.take().expect("a run ends once")
    }
}

impl Input {
    pub fn new(call: &Call, payload: Vec<u8>) -> Input {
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
