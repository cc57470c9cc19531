//! Runs tiny tasks without the state.
//!
//! Going to the worker's state for each task costs more than a tiny task does. So a thread runs
//! tiny tasks in a **burst**: it keeps their children on a stack of its own and runs those too, and
//! to the state all of that is one long run. The driver harvests every burst before it commits, so
//! a task that turns out to take an hour holds nothing back.

use std::sync::Arc;

use allback_protocol::link::Time;
use allback_protocol::mark::Mark;
use allback_protocol::task::Label;
use allback_worker::{Call, Effects, Handle, Run, Worker};

use super::memory::Brake;
use super::stack::{FULL_BYTES, Packed, Stack};

/// A burst ends when it has this many counters, so that a harvest always fits in a commit.
const FULL_COUNTERS: usize = 256;

/// A thread takes this lock for every task, and the driver seldom does. Unlike a lock that can put its
/// waiter to sleep, it is released by a plain store.
pub(super) type BurstLock = spin::mutex::SpinMutex<Burst, spin::Yield>;

/// What a thread has done that the state does not show yet.
#[derive(Default)]
pub(super) struct Burst {
    /// The task that the state thinks is running.
    pub run: Option<Run>,
    /// The label of the task that it began with, for as long as it may go on.
    ancestor: Option<Label>,
    /// Its descendants that have not finished. If there are any, the top one is what really runs.
    stack: Stack,
    /// The other effects of that task and of its descendants that have finished here.
    done: Effects,
    /// The size of those.
    done_bytes: usize,
    /// The child process that does the work of the run, if the thread does not.
    pub process: Option<u32>,
    /// Whether the run waits for a slot for as long as it takes, once it has left its own.
    pub needs_slot: bool,
    /// The thread's, once it has started.
    pub brake: Option<Arc<Brake>>,
}

impl Burst {
    /// The run of a thread that is inside a task.
    pub fn running(&self) -> &Run {
        self.run.as_ref().expect("a context is lent only to a run")
    }

    /// The thread takes on `run`. Its descendants may follow it if `ancestor`, its label, is given.
    pub fn begin(&mut self, run: Run, ancestor: Option<Label>) {
        (self.run, self.ancestor, self.done_bytes) = (Some(run), ancestor, 0);
        (self.process, self.needs_slot) = (None, false);
        self.stack.clear();
    }

    /// Takes what a finished task with this `label` and `mark` has made, and gives the next task. If the burst
    /// cannot go on, it takes nothing.
    ///
    /// That task's payload stays where it is, unchanged, until this or [`Burst::begin`] is called again.
    #[inline(always)] // Part of every tiny task.
    pub fn advance(
        &mut self,
        label: &Label,
        mark: Mark,
        effects: &mut Effects,
        children: &mut Stack,
    ) -> Option<(Packed, &[u8], &[Handle])> {
        // A cancel ends the run, or the results of those that follow would pass for the canceller's own.
        if self.ancestor.is_none() || !effects.children.is_empty() || effects.cancels {
            return None;
        }
        if children.is_empty() && self.stack.len() <= 1 {
            return None;
        }
        if self.done.counters.names() + effects.counters.names() > FULL_COUNTERS {
            return None;
        }
        if !effects.emitted.is_empty() {
            std::hint::cold_path();
            self.done_bytes += effects.bytes();
            self.has_room(children).then(|| self.done.absorb(effects))?;
        }
        if children.is_empty() {
            self.stack.pop();
        } else {
            self.has_room(children).then(|| self.stack.pop())?;
            self.done.marks.own += children.marks();
            self.stack.append(children);
        }
        self.done.counters.absorb(&mut effects.counters);
        self.done.count_task(label.depth, mark);
        self.stack.top()
    }

    /// Puts the finished tasks in the state, so that the one that is running becomes the run.
    pub fn harvest(&mut self, worker: &mut Worker, now: Time) {
        if let Some(current) = self.unpack() {
            self.run =
                self.run.take().map(|run| worker.hand_over(run, &mut self.done, current, now));
        }
    }

    /// Makes the running task a run of its own, which no descendant follows.
    pub fn single_out(&mut self, worker: &mut Worker, now: Time) -> &Run {
        self.harvest(worker, now);
        self.ancestor = None;
        self.run.as_ref().expect("a context is lent only to a run")
    }

    /// The running task has finished, with `effects`, and the burst ends with it.
    pub fn finish(&mut self, effects: &mut Effects, worker: &mut Worker, now: Time) {
        // The results of those before it would pass for the canceller's own.
        if effects.cancels && !self.done.emitted.is_empty() {
            self.harvest(worker, now);
        }
        let run = self.run.take().expect("a run ends once");
        if self.unpack().is_some() {
            self.done.absorb(effects);
            worker.finish(run, &mut self.done, now);
        } else {
            worker.finish(run, effects, now);
        }
    }

    /// The running task has finished. If the state knows it as the run, and `next` has another, this ends
    /// the burst without them, and gives both.
    pub fn swap<T>(&mut self, next: impl FnOnce() -> Option<T>) -> Option<(Run, T)> {
        let next = self.stack.is_empty().then(next)??;
        Some((self.run.take().expect("a run ends once"), next))
    }

    /// The running task has not finished, and the burst ends before it. Gives that task's run.
    pub fn interrupt(&mut self, worker: &mut Worker, now: Time) -> Run {
        self.harvest(worker, now);
        self.run.take().expect("a run ends once")
    }

    #[inline]
    fn has_room(&self, children: &Stack) -> bool {
        self.done_bytes + self.stack.bytes() + children.bytes() <= FULL_BYTES
    }

    /// If a descendant is running, gives that, and moves those that wait to `done`.
    ///
    /// The burst then goes no further: the state may have something more pressing by now.
    fn unpack(&mut self) -> Option<Call> {
        let ancestor = self.ancestor.take_if(|_| !self.stack.is_empty())?;
        self.stack.unpack(ancestor, &mut self.done.children);
        // The worker adds the marks of the children that it is given, and these were added as they came.
        self.done.marks.own -= self.done.children.iter().map(|child| child.mark).sum();
        self.done.take_child()
    }
}

#[test]
fn the_results_of_a_burst_do_not_pass_for_those_of_the_canceller_that_ends_it() {
    use allback_protocol::commit::Commit;
    use allback_protocol::link::{LinkCommand, LinkEvent};
    use allback_protocol::message::{FromBank, Profile, ToBank};
    use allback_protocol::task::Kind;
    use allback_protocol::{AccountId, BankId, ClusterId, WorkerId, codec};
    use allback_worker::WorkerConfig;

    let (bank, now, (host, disk, inbox, types, memory)) =
        (BankId::FIRST, Time::ZERO, Default::default());
    let profile = Profile { nonce: 1, host, pid: 1, slots: 1, disk, inbox, types, memory };
    let replicas = vec!["leader:7400".into()];
    let mut worker = Worker::new(WorkerConfig {
        bank,
        replicas,
        cluster: None,
        profile,
        cores: 1,
        unsaved_bytes: 0,
    });
    worker.handle_timeout(now);
    let Some(LinkCommand::Dial(link, _)) = worker.poll_link() else { panic!("it did not dial") };
    let (job, scope, kind) = (AccountId::new(bank, 0), AccountId::new(bank, 1), Kind(0));
    let (depth, priority, family, extra_slots) = Default::default();
    let label = Label {
        scope: Some(scope),
        depth,
        priority,
        family,
        extra_slots,
        ..Label::first(job, kind)
    };
    for message in [
        FromBank::Welcome {
            cluster: ClusterId(1),
            position: 1,
            worker: Some(WorkerId { bank, serial: 0 }),
        },
        FromBank::Deliveries { first: 0, tasks: vec![label.into()] },
    ] {
        worker.handle_link(&LinkEvent::Frame(link, codec::encode(&message)), now);
    }

    let (mut burst, mut children) = (Burst::default(), Stack::default());
    burst.begin(worker.start(now).unwrap(), Some(label));
    let child = crate::DynamicTask::json("child", "0");
    children.push(&child, crate::shape::layout_of(&child).unwrap(), kind, 1, |_| Ok(())).unwrap();
    let emit = |cancels| Effects {
        emitted: vec![crate::payload::encode_result(&0).unwrap()],
        cancels,
        ..Effects::default()
    };
    burst.advance(&label, Mark::ZERO, &mut emit(false), &mut children).unwrap();
    burst.finish(&mut emit(true), &mut worker, now);

    worker.handle_timeout(worker.commit_at());
    let mut ranges = Vec::new();
    while let Some(command) = worker.poll_link() {
        if let LinkCommand::Send(_, frame) = command
            && let Ok(ToBank::Commit { commit, .. }) = codec::decode(&frame)
        {
            let Commit { reports, .. } = codec::decode(commit).unwrap();
            ranges.extend(
                reports.into_iter().flat_map(|it| it.of_cancellers).map(|it| (it.start, it.end)),
            );
        }
    }
    assert_eq!(ranges, [(1, 2)]);
}
