//! Tasks that share a batch.
//!
//! Each is a run of its own, on a thread of its own. It hands in its [`Context`] and sleeps. One of those threads calls
//! the user's code with them all, and hands each back with its outcome. See `journal/batches.md`.

use std::any::TypeId;
use std::collections::HashMap;
use std::hash::Hash;
use std::mem::take;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use allback_worker::RunKey;
use parking_lot::Mutex;

use super::failure::message_of;
use crate::{Context, Error, TaskError};

/// A batch whose time is up still takes the tasks that wait on its worker. It looks this often whether they keep joining,
const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// and gives them at most this long.
const MOST_OVERTIME: Duration = Duration::from_secs(1);
/// How often a run that waits looks whether it has been cancelled.
const CANCEL_INTERVAL: Duration = Duration::from_millis(50);
/// If other tasks keep all slots for this long, a batch breaks up, so that its tasks can go elsewhere.
const SLOT_PATIENCE: Duration = Duration::from_secs(30);

/// How many tasks [share a batch](Context::batch), and for how long the first waits for the others.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Batch {
    /// From 1 to [`Batch::MAX_SIZE`].
    pub size: u32,
    /// At most [`Batch::MAX_WAIT`]. The tasks that its worker has already join in any case.
    pub wait: Duration,
}

impl Batch {
    /// Each task of a batch keeps a thread.
    pub const MAX_SIZE: u32 = 1024;
    /// A run that waits for longer would keep its worker from draining.
    pub const MAX_WAIT: Duration = Duration::from_secs(10);
}

/// The outcome of each task of a batch, in their order, or else an error that may be due to any.
pub type BatchResult = Result<Vec<Result<(), TaskError>>, TaskError>;

/// The batches of one identity that still take tasks.
struct Open<K, T>(Mutex<HashMap<K, Gathering<T>>>);

struct Gathering<T> {
    members: Vec<Member<T>>,
    opened_at: Instant,
    /// Since its first member last looked.
    has_grown: bool,
}

struct Member<T> {
    run: RunKey,
    cx: Context,
    task: T,
    thread: Thread,
    reply: mpsc::Sender<(Context, Result<(), TaskError>)>,
}

/// How a run's wait has ended.
enum Turn<T> {
    /// Its thread is to run these. Its own is among them.
    Lead(Vec<Member<T>>),
    Over(Box<Context>, Result<(), TaskError>),
}

impl Context {
    /// Has `run` do the work of this task together with that of others, in one slot. Return what this returns.
    ///
    /// It gets the tasks on this worker that make the same call, of whichever job, each with its own context. It can capture
    /// nothing, since it runs for only one of the callers. Each task counts exactly once, and fails only of its own error.
    ///
    /// If `run` fails as a whole, panics, crashes or outlasts a task's [limit](Context::limit), nobody is blamed: those
    /// tasks run again, each in a batch of one. So does a task that takes several slots.
    ///
    /// ```no_run
    /// # use allback::{Batch, Context, TaskError};
    /// # fn model(goals: &[&str]) -> Vec<f32> { Vec::new() }
    /// # fn run(goal: String, cx: &mut Context) -> Result<(), TaskError> {
    /// let batch = Batch { size: 32, wait: std::time::Duration::from_millis(5) };
    /// cx.batch(batch, goal, |tasks| {
    ///     let scores = model(&Vec::from_iter(tasks.iter().map(|(_, goal)| &**goal)));
    ///     Ok(tasks.into_iter().zip(scores).map(|((cx, _), score)| Ok(cx.emit(&score)?)).collect())
    /// })
    /// # }
    /// ```
    pub fn batch<T, F>(&mut self, batch: Batch, task: T, run: F) -> Result<(), TaskError>
    where
        T: Send + 'static,
        F: FnOnce(Vec<(&mut Context, T)>) -> BatchResult + 'static,
    {
        const { assert!(size_of::<F>() == 0, "a batch's code can capture nothing") };
        self.batch_by(TypeId::of::<F>(), batch, task, run)
    }

    /// The same, with the tasks that have an equal `key`. The `run` of any of them must do for all.
    #[doc(hidden)]
    pub fn batch_by<K: Hash + Eq + Clone + Send + 'static, T: Send + 'static>(
        &mut self,
        key: K,
        batch: Batch,
        task: T,
        run: impl FnOnce(Vec<(&mut Context, T)>) -> BatchResult,
    ) -> Result<(), TaskError> {
        if !(1..=Batch::MAX_SIZE).contains(&batch.size) || batch.wait > Batch::MAX_WAIT {
            let (size, wait) = (Batch::MAX_SIZE, Batch::MAX_WAIT);
            return Err(format!("a batch has 1 to {size} tasks, and waits at most {wait:?}").into());
        } else if self.spending.is_batched || self.spending.open_scopes > 0 {
            return Err("a task can join only one batch, and not while it fills a scope".into());
        }
        if !self.with_own_run(|worker, run, _| worker.batching().admits(run)) {
            return one_each(1, run(vec![(self, task)]))?.remove(0);
        }
        self.spending.is_batched = true;
        // What stays behind serves only to ask about the run.
        let stand_in = Context::new(self.identity.clone(), self.kept.clone(), self.burst.clone());
        let own = std::mem::replace(self, stand_in);
        match self.gather(key, batch, own, task) {
            Turn::Lead(members) => self.lead(members, run),
            Turn::Over(own, result) => {
                *self = *own;
                result
            }
        }
    }

    fn gather<K: Hash + Eq + Clone + Send + 'static, T: Send + 'static>(
        &self,
        key: K,
        batch: Batch,
        own: Context,
        task: T,
    ) -> Turn<T> {
        let (all, run) = (self.kept.get::<Open<K, T>>(), self.burst.lock().running().key());
        let ((reply, replies), began) = (mpsc::channel(), Instant::now());
        let mut open = all.0.lock();
        let new = || Gathering { members: Vec::new(), opened_at: began, has_grown: true };
        let gathering = open.entry(key.clone()).or_insert_with(new);
        gathering.members.push(Member { run, cx: own, task, thread: thread::current(), reply });
        gathering.has_grown = true;
        let mut leads = self.with_own_run(|worker, own, now| {
            let mut batching = worker.batching();
            let is_full = gathering.members.len() >= batch.size as usize || !batching.has_room();
            match is_full {
                true => batching.begin(own, &gathering.others(run), now),
                false => batching.wait(own, batch.size, now),
            }
            is_full
        });
        while !leads {
            let place = |it: &Gathering<T>| it.members.iter().position(|it| it.run == run);
            let Some((at, gathering)) = open.get_mut(&key).and_then(|it| Some((place(it)?, it)))
            else {
                drop(open);
                let (own, result) = replies.recv().expect("a batch answers all of its members");
                return Turn::Over(Box::new(own), result);
            };
            if self.is_cancelled() || began.elapsed() > batch.wait + SLOT_PATIENCE {
                let mut own = gathering.members.remove(at).cx;
                match gathering.members.first() {
                    Some(first) => first.thread.unpark(),
                    None => _ = open.remove(&key),
                }
                own.fail_with_others();
                return Turn::Over(Box::new(own), Err("its batch has got no slot".into()));
            }
            // The first keeps the time for all.
            let pause =
                if at == 0 { self.begin_if_due(gathering, batch) } else { Some(CANCEL_INTERVAL) };
            leads = pause.is_none();
            if let Some(pause) = pause {
                drop(open);
                thread::park_timeout(pause.min(CANCEL_INTERVAL));
                open = all.0.lock();
            }
        }
        Turn::Lead(open.remove(&key).expect("this run is in it").members)
    }

    /// Unless the batch has begun in this run's slot, gives the time until that should be tried again.
    fn begin_if_due<T>(&self, gathering: &mut Gathering<T>, batch: Batch) -> Option<Duration> {
        let age = gathering.opened_at.elapsed();
        let Some(overtime) = age.checked_sub(batch.wait) else { return Some(batch.wait - age) };
        self.identity.with(|state, now| {
            let (mut batching, burst) = (state.worker.batching(), self.burst.lock());
            let (own, me) = (burst.running(), thread::current());
            state.claimants.retain(|it| it.id() != me.id());
            // No clock could tell a task that will not join from one whose thread waits for a core.
            let is_filling = take(&mut gathering.has_grown) && batching.has_candidates()
                || batching.is_about_to_start(own, now);
            if is_filling && overtime < MOST_OVERTIME {
                batching.wait(own, batch.size, now);
                return Some(LOOK_INTERVAL);
            }
            if !batching.claim(own, now) {
                state.claimants.push(me);
                return Some(CANCEL_INTERVAL);
            }
            batching.begin(own, &gathering.others(own.key()), now);
            None
        })
    }

    /// Runs a batch, hands the others their contexts, and takes back its own.
    fn lead<T>(
        &mut self,
        members: Vec<Member<T>>,
        run: impl FnOnce(Vec<(&mut Context, T)>) -> BatchResult,
    ) -> Result<(), TaskError> {
        let (count, max_waiting) = (members.len(), members[0].cx.max_waiting);
        let parts = members.into_iter().map(|it| (it.cx, it.task, (it.thread, it.reply)));
        let (mut contexts, tasks, callers): (Vec<_>, Vec<_>, Vec<_>) = parts.collect();
        if count > 1 {
            // Only one of them has a slot to leave.
            contexts.iter_mut().for_each(|cx| cx.max_waiting = 0);
            // Each may read what another has mapped, and end before that one has checked it.
            self.identity.store.share_mappings();
        }
        let tasks = contexts.iter_mut().zip(tasks).collect();
        let (mut outcome, mut panic) = match catch_unwind(AssertUnwindSafe(|| run(tasks))) {
            Ok(outcome) => (one_each(count, outcome), None),
            Err(panic) => {
                (Err(format!("it panicked: {}", message_of(&*panic)).into()), Some(panic))
            }
        };
        if let Err(error) = &outcome
            && count > 1
        {
            let error = || Err(format!("its batch of {count} has failed: {error}").into());
            (outcome, panic) = (Ok(Vec::from_iter(contexts.iter().map(|_| error()))), None);
            contexts.iter_mut().for_each(Context::fail_with_others);
        }
        let mut own = Err(Error::Cancelled.into());
        let results = outcome.unwrap_or_else(|error| vec![Err(error)]);
        for ((mut cx, result), (thread, reply)) in contexts.into_iter().zip(results).zip(callers) {
            (cx.max_waiting, cx.spending.is_batched) = (max_waiting, count > 1);
            if thread.id() == thread::current().id() {
                (*self, own) = (cx, result);
            } else {
                _ = reply.send((cx, result));
                thread.unpark();
            }
        }
        panic.map_or(own, |panic| resume_unwind(panic))
    }

    /// Its work may be half done, so this run must not count even if it drops the error.
    fn fail_with_others(&mut self) {
        (self.spending.has_failed_with_others, self.was_told_to_stop) = (true, true);
        self.excuse();
    }
}

impl<K, T> Default for Open<K, T> {
    fn default() -> Self {
        Open(Mutex::default())
    }
}

impl<T> Gathering<T> {
    fn others(&self, own: RunKey) -> Vec<RunKey> {
        self.members.iter().map(|it| it.run).filter(|&it| it != own).collect()
    }
}

fn one_each(tasks: usize, outcome: BatchResult) -> BatchResult {
    match outcome? {
        results if results.len() == tasks => Ok(results),
        results => Err(format!("{} results came for a batch of {tasks}", results.len()).into()),
    }
}
