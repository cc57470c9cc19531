//! Tasks that wait without a thread.
//!
//! A thread that sleeps costs tens of microseconds in the kernel, far more than the runtime spends
//! on a task. A **paused** task keeps its slot and gives up its thread, so a few threads serve any
//! number of tasks that mostly wait.

use std::collections::{BTreeMap, VecDeque};
use std::panic::resume_unwind;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use allback_protocol::mark::Mark;
use allback_protocol::task::Label;
use allback_store::Reader;
use allback_worker::{Effects, Run};
use tokio::runtime;
use tokio::sync::Notify;

use super::context::{Context, Gathered, Pause, Then};
use super::escrow::Doubts;
use super::flush::Flushes;
use super::spending::Spending;
use crate::TaskError;

impl Context {
    /// Has this task go on with `then` once `delay` has passed, without holding a thread meanwhile.
    ///
    /// Return what this returns. The task keeps its slot, and is not finished until `then` has
    /// returned, which may wait again. For tasks that mostly wait, this is many times cheaper than
    /// blocking. If the run is cancelled meanwhile, its slot is free at once, and `then` may never be called.
    /// It is an error to call this among the `members` of [`Context::scope`].
    ///
    /// ```
    /// # fn run(cx: &mut allback::Context) -> Result<(), allback::TaskError> {
    /// cx.after_delay(std::time::Duration::from_millis(43), |cx| {
    ///     cx.add("woken", 1);
    ///     Ok(())
    /// })
    /// # }
    /// ```
    pub fn after_delay(
        &mut self,
        delay: Duration,
        then: impl FnOnce(&mut Context) -> Result<(), TaskError> + Send + 'static,
    ) -> Result<(), TaskError> {
        let until = Instant::now().checked_add(delay).ok_or("the delay is too long")?;
        let lent = self.lend()?;
        self.ask_to_pause(Pause::Until(until, Box::new(move |cx| then(lent.restore(cx)))))
    }

    /// Like [`Context::after_delay`], but waits for a future, which runs on Tokio and must not block. If the run is
    /// cancelled meanwhile, the future is dropped.
    pub fn after<T: Send + 'static>(
        &mut self,
        future: impl Future<Output = T> + Send + 'static,
        then: impl FnOnce(T, &mut Context) -> Result<(), TaskError> + Send + 'static,
    ) -> Result<(), TaskError> {
        // A machine that is out of threads is not the task's fault.
        start_futures().inspect_err(|_| self.excuse())?;
        let lent = self.lend()?;
        let cut = Arc::new(Notify::new());
        let is_cut = cut.clone().notified_owned();
        let rest = async move {
            let mut spawned = tokio::spawn(future);
            let outcome = tokio::select! {
                outcome = &mut spawned => outcome,
                () = is_cut => {
                    spawned.abort();
                    spawned.await
                }
            };
            Box::new(move |cx: &mut Context| {
                let cx = lent.restore(cx);
                match outcome.map_err(|error| error.try_into_panic()) {
                    Ok(outcome) => then(outcome, cx),
                    // It is raised again in the task, to be charged to it by its name.
                    Err(Ok(panic)) => resume_unwind(panic),
                    Err(Err(_)) => Err(crate::Error::Cancelled.into()),
                }
            }) as Then
        };
        self.ask_to_pause(Pause::For(Box::pin(rest), cut))
    }

    fn ask_to_pause(&mut self, pause: Pause) -> Result<(), TaskError> {
        match self.pause.replace(pause) {
            None => Ok(()),
            Some(_) => Err("a task can wait for only one thing at a time".into()),
        }
    }

    fn lend(&mut self) -> Result<Lent, TaskError> {
        if self.spending.open_scopes > 0 {
            // The scope would close before the rest of the task had spawned its members.
            return Err("a scope is filled in one go: wait before it or after it".into());
        }
        // This counts the youngest children toward what the run has spent.
        self.children();
        let Context { name, was_hindered, spending, .. } = *self;
        let gathered = self.gathered.take().map(Box::new);
        let reader = self.reader.has_mapped().then(|| Box::new(std::mem::take(&mut self.reader)));
        Ok(Lent { name, was_hindered, reader, spending, gathered, flushes: self.flushes.take() })
    }
}

/// What the rest of a task needs of its context, since it may resume on another thread.
struct Lent {
    name: &'static str,
    was_hindered: bool,
    reader: Option<Box<Reader>>,
    spending: Spending,
    flushes: Option<Box<Flushes>>,
    gathered: Option<Box<Gathered>>,
}

impl Lent {
    fn restore(self, cx: &mut Context) -> &mut Context {
        (cx.name, cx.gathered) = (self.name, self.gathered.map(|gathered| *gathered));
        cx.was_hindered = self.was_hindered;
        self.reader.into_iter().for_each(|reader| cx.reader = *reader);
        (cx.spending, cx.flushes) = (self.spending, self.flushes);
        cx.tags.forget();
        cx
    }
}

/// A run that is not on any thread.
pub(super) struct Paused {
    pub run: Run,
    pub label: Label,
    pub mark: Mark,
    /// What it has made so far, if anything.
    pub effects: Option<Box<Effects>>,
    pub doubts: Option<Box<Doubts>>,
    /// How long it has been on a thread so far.
    pub took: Duration,
}

/// The paused runs of one identity.
#[derive(Default)]
pub(super) struct Pauses {
    /// By when they end, and then in the order that they began.
    timed: BTreeMap<(Instant, u64), (Paused, Then)>,
    /// Those that wait for a future, each with what drops that.
    awaiting: BTreeMap<u64, (Paused, Arc<Notify>)>,
    begun: u64,
    over: VecDeque<(Paused, Then)>,
}

impl Pauses {
    pub fn add_timed(&mut self, until: Instant, paused: Paused, then: Then) {
        self.begun += 1;
        self.timed.insert((until, self.begun), (paused, then));
    }

    /// Gives the number for [`Pauses::end_awaiting`].
    pub fn add_awaiting(&mut self, paused: Paused, cut: Arc<Notify>) -> u64 {
        self.begun += 1;
        self.awaiting.insert(self.begun, (paused, cut));
        self.begun
    }

    pub fn end_awaiting(&mut self, number: u64, then: Then) {
        self.over.extend(self.awaiting.remove(&number).map(|(paused, _)| (paused, then)));
    }

    /// Ends the pauses of the runs that will not count, and leaves out the rest of them. Otherwise
    /// each would keep its slot for all of its delay, and be taken for a run that does not return.
    pub fn cut_short(&mut self, is_abandoned: impl Fn(&Run) -> bool) {
        let awaiting = self.awaiting.values().filter(|(paused, _)| is_abandoned(&paused.run));
        awaiting.for_each(|(_, cut)| cut.notify_one());
        let abandoned = self.timed.extract_if(.., |_, (paused, _)| is_abandoned(&paused.run));
        self.over.extend(abandoned.map(|(_, (paused, then))| {
            // What it has captured is the user's, and must be dropped on a task's thread.
            let end = move |_: &mut Context| {
                drop(then);
                Err(crate::Error::Cancelled.into())
            };
            (paused, Box::new(end) as Then)
        }));
    }

    /// No run will resume, since their identity has ended.
    pub fn drop_futures(&self) {
        self.awaiting.values().for_each(|(_, cut)| cut.notify_one());
    }

    /// When the next timed pause ends.
    pub fn next_end(&self) -> Option<Instant> {
        self.timed.first_key_value().map(|((until, _), _)| *until)
    }

    /// How many could resume now, counting no further than `limit`.
    pub fn resumable(&self, limit: usize, now: Instant) -> usize {
        self.over.len()
            + self.timed.keys().take(limit).take_while(|(until, _)| *until <= now).count()
    }

    pub fn resume(&mut self, now: Instant) -> Option<(Paused, Then)> {
        let timed =
            || Some(self.timed.first_entry().filter(|first| first.key().0 <= now)?.remove());
        self.over.pop_front().or_else(timed)
    }
}

static FUTURES: OnceLock<runtime::Handle> = OnceLock::new();

fn start_futures() -> std::io::Result<()> {
    if FUTURES.get().is_none() {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = std::thread::Builder::new().name("futures".into());
        // Of two that start at once, the second ends again.
        thread.spawn(move || {
            if FUTURES.set(runtime.handle().clone()).is_ok() {
                runtime.block_on(std::future::pending::<()>());
            }
        })?;
        FUTURES.wait();
    }
    Ok(())
}

/// Runs `future`, and hands the rest of its task to `over`.
///
/// The futures of all tasks share one thread. It is not the one that carries heartbeats.
pub(super) fn await_future(
    future: Pin<Box<dyn Future<Output = Then> + Send>>,
    over: impl FnOnce(Then) + Send + 'static,
) {
    let runtime = FUTURES.get().expect("it was started when the task asked to wait");
    runtime.spawn(async move { over(future.await) });
}
