//! One identity's state, shared by the thread that drives it and the threads that use it.

mod early;
mod importing;
mod tables;
#[cfg(test)]
mod tests;
mod turns;

use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use allback_protocol::WorkerId;
use allback_protocol::commit::Request;
use allback_protocol::kind::TaskTypes;
use allback_protocol::link::Time;
use allback_store::Store;
use allback_worker::{Handle, Handles, Outcome, Ticket, Worker, WorkerConfig};
use rustc_hash::FxHashMap;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Notify, oneshot, watch};

pub(crate) use self::early::EarlySave;
pub(crate) use self::importing::import_tables;
pub(crate) use self::tables::{NewTable, Putting};
use super::alarm::{Alarm, DriverTurns, NEAR, Summons};
use super::mailbox::{Listeners, Mailbox};
use crate::Error;
use crate::hot_lock::HotLock;

/// A node from one joining to the fence or leave that ends it.
///
/// Every use of the state ends by sending what that queued, and by waking each thread that now has
/// something to do. Since the lock is private, no caller can change the state and forget that.
pub(crate) struct Identity {
    state: HotLock<State>,
    born: Instant,
    host: Arc<str>,
    /// Those of this node's identities so far, of which this is the last.
    nonces: RangeInclusive<u64>,
    id: OnceLock<WorkerId>,
    pub store: Store,
    /// Whether its worker has been told to stop, by a signal or an operator.
    pub is_signalled: AtomicBool,
    /// Whether a reference of an earlier identity has been used since this was last cleared.
    pub has_met_void_reference: AtomicBool,
    /// While a call holds a clone of this, a client does not move to another bank.
    pub stays: Arc<()>,
    /// When a run that had erred last began to wait for such a signal.
    pub signal_awaited_at: parking_lot::Mutex<Option<Instant>>,
    /// Rings every 0.2 to 0.6 s, when the driver is awake anyway. A chore with a timer of its own would wake it again.
    pub beat: Notify,
    mailbox: Option<Mailbox>,
    pool: Option<Box<dyn Pool>>,
    stir: Notify,
    /// Without one, as in a client, the driver is stirred to set its own timer.
    alarm: Option<Alarm>,
    /// Has the driver listen for datagrams again.
    recall: Notify,
    /// Wakes a task that has its bytes and waits for a slot.
    slot_is_free: Notify,
    /// Wakes the tasks that wait for bytes, one of which may have been abandoned.
    abandonment: Notify,
    ended: watch::Sender<bool>,
    early_turns: turns::Turns,
}

pub(crate) struct State {
    pub worker: Worker,
    waiting: FxHashMap<Ticket, oneshot::Sender<Outcome>>,
    pub listeners: Listeners,
    turns: DriverTurns,
}

/// The threads that run a worker's tasks.
pub(crate) trait Pool: Send + Sync {
    /// The tasks that it can run.
    fn types(&self) -> TaskTypes;
    /// Brings into the state whatever the threads have done by themselves.
    fn harvest(&self, worker: &mut Worker, now: Time);
    /// Wakes as many threads as there is work for.
    fn rouse(&self, identity: &Arc<Identity>, demand: ThreadDemand);
    /// Some run has just been abandoned.
    fn handle_abandonment(&self, worker: &Worker);
    /// The identity has ended.
    fn dismiss(&self);
}

/// What the state said about work for threads, when it was last unlocked.
pub(crate) struct ThreadDemand {
    pub now: Instant,
    pub startable: usize,
    pub free_threads: usize,
    pub out_of_slots: u32,
    pub has_brisk_thread: bool,
}

impl Identity {
    pub(super) fn new(
        config: WorkerConfig,
        first_nonce: u64,
        store: Store,
        mailbox: Option<Mailbox>,
        pool: Option<Box<dyn Pool>>,
    ) -> Arc<Self> {
        Arc::new(Identity {
            host: config.profile.host.as_str().into(),
            nonces: first_nonce..=config.profile.nonce,
            state: HotLock::new(State {
                worker: Worker::new(config),
                waiting: FxHashMap::default(),
                listeners: Listeners::new(),
                turns: DriverTurns::new(),
            }),
            born: Instant::now(),
            id: OnceLock::new(),
            store,
            is_signalled: AtomicBool::new(false),
            has_met_void_reference: AtomicBool::new(false),
            stays: Arc::default(),
            signal_awaited_at: Default::default(),
            mailbox,
            beat: Notify::new(),
            stir: Notify::new(),
            alarm: pool.as_ref().and_then(|_| Alarm::new().ok()),
            recall: Notify::new(),
            slot_is_free: Notify::new(),
            abandonment: Notify::new(),
            ended: watch::Sender::new(false),
            early_turns: turns::Turns::default(),
            pool,
        })
    }

    /// What the status calls its machine.
    pub fn host(&self) -> &Arc<str> {
        &self.host
    }

    /// A client has none.
    pub fn mailbox(&self) -> Option<&Mailbox> {
        self.mailbox.as_ref()
    }

    /// Uses the state, then wakes whoever has something to do as a result.
    pub fn with<R>(self: &Arc<Self>, work: impl FnOnce(&mut State, Time) -> R) -> R {
        probe_stack();
        self.visit(work)
    }

    /// Like [`Identity::with`], for a caller that is not inside a task, and so has stack to spare.
    pub fn visit<R>(self: &Arc<Self>, work: impl FnOnce(&mut State, Time) -> R) -> R {
        self.use_locked(self.state.lock(), work)
    }

    /// The same, but does nothing if another thread has the state.
    pub fn visit_if_free(self: &Arc<Self>, work: impl FnOnce(&mut State, Time)) {
        if let Some(state) = self.state.try_lock() {
            self.use_locked(state, work);
        }
    }

    fn use_locked<R>(
        self: &Arc<Self>,
        mut state: MutexGuard<State>,
        work: impl FnOnce(&mut State, Time) -> R,
    ) -> R {
        let now = self.born.elapsed();
        let abandonments = state.worker.abandonments();
        let result = work(&mut state, now);
        if state.worker.abandonments() != abandonments {
            self.abandonment.notify_waiters();
            self.pool.iter().for_each(|pool| pool.handle_abandonment(&state.worker));
        }
        let outgoing = state.worker.loans().take_datagrams();
        let State { worker, listeners, turns, .. } = &mut *state;
        let demand = ThreadDemand {
            now: self.instant(now),
            startable: worker.startable(now),
            free_threads: worker.free_threads(),
            out_of_slots: worker.out_of_slots(),
            has_brisk_thread: worker.has_brisk_thread(),
        };
        if worker.waiting_runs().has_slot_to_return_to() {
            self.slot_is_free.notify_one();
        }
        let is_recalled = listeners.recall_driver(demand.has_brisk_thread, now);
        let is_idle = listeners.has_thread() && !demand.has_brisk_thread;
        let summons = turns.plan(worker.poll_timeout(), is_idle, now);
        let is_due = match summons.map(|summons| (summons, &self.alarm)) {
            None => false,
            // Before the lock is released, or an older setting might overtake this one.
            Some((Summons::At(time), Some(alarm))) => {
                alarm.set(time, now);
                false
            }
            Some(_) => {
                turns.summon();
                true
            }
        };
        drop(state);
        // From this thread, since waking another would take longer than the trip.
        // Once it has ended its runs are told to stop, and a loan's return would have such a one count.
        if let Some(Mailbox { socket, .. }) = &self.mailbox
            && !outgoing.is_empty()
            && !self.has_ended()
        {
            outgoing.iter().for_each(|(to, datagram)| socket.send(to, datagram));
        }
        if is_due {
            self.stir.notify_one();
        }
        if is_recalled {
            self.recall.notify_one();
        }
        if let Some(pool) = self.pool.as_ref().filter(|_| demand.free_threads > 0) {
            pool.rouse(self, demand);
        }
        result
    }

    /// Reads what other workers send while no thread does, until the identity has ended.
    pub(super) async fn read_datagrams(self: Arc<Self>) {
        let Some(mailbox) = &self.mailbox else { return };
        let read = async {
            loop {
                match self.listen(mailbox).await {
                    Ok(()) => self.recall.notified().await,
                    Err(error) => {
                        tracing::warn!("cannot wait for datagrams: {error}");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        };
        let mut ended = self.ended.subscribe();
        tokio::select! {
            biased;
            _ = ended.wait_for(|&ended| ended) => {}
            () = read => {}
        }
    }

    /// Reads datagrams until a thread has taken that over.
    async fn listen(self: &Arc<Self>, mailbox: &Mailbox) -> std::io::Result<()> {
        let socket = mailbox.socket.as_fd();
        // SAFETY: the descriptor is borrowed, and so stays open, for as long as it is registered.
        let socket = unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?;
        let mut arrived = Vec::new();
        loop {
            let mut readiness = socket.readable().await?;
            let is_drained = mailbox.collect(&mut arrived);
            let is_relieved = self.visit(|State { worker, listeners, .. }, now| {
                arrived
                    .drain(..)
                    .for_each(|datagram| worker.loans().handle_datagram(&datagram, now));
                listeners.relieve_driver(worker.has_brisk_thread(), now)
            });
            if is_relieved {
                return Ok(());
            } else if is_drained {
                readiness.clear_ready();
            } else {
                tokio::task::yield_now().await;
            }
        }
    }

    /// The moment that the state calls `time`.
    pub fn instant(&self, time: Time) -> Instant {
        self.born + time
    }

    /// The driver's turn with the state. Says when the next is due, and whether it is [stirred](Self::stirred) then.
    pub(super) fn step(self: &Arc<Self>, work: impl FnOnce(&mut State, Time)) -> (Instant, bool) {
        self.visit(|state, now| {
            if let Some(pool) = &self.pool {
                pool.harvest(&mut state.worker, now);
            }
            work(state, now);
            let next = state.worker.poll_timeout().min(now + Duration::from_secs(1));
            let alarm = self.alarm.as_ref().filter(|_| next > now + NEAR);
            match alarm {
                Some(alarm) if state.turns.record_far(next) => alarm.set(next, now),
                Some(_) => {}
                None => state.turns.record(next, now),
            }
            (self.instant(next), alarm.is_some())
        })
    }

    /// Has the disk take no more copies, and says for how many tables the worker must still stay.
    pub fn close_disk(self: &Arc<Self>) -> usize {
        let copies = self.store.close_disk();
        self.with(|state, _| {
            state.worker.departure().handle_closed_disk(copies);
            state.worker.departure().copies_awaited()
        })
    }

    /// Uses the state once it shows what each thread is really running.
    pub fn with_all_runs<R>(self: &Arc<Self>, work: impl FnOnce(&mut Worker, Time) -> R) -> R {
        self.visit(|state, now| {
            self.pool.iter().for_each(|pool| pool.harvest(&mut state.worker, now));
            work(&mut state.worker, now)
        })
    }

    /// What its bank knows it by before it has a name.
    pub fn nonce(&self) -> u64 {
        *self.nonces.end()
    }

    /// Has the driver take its turn now.
    pub fn stir(&self) {
        self.stir.notify_one();
    }

    pub(super) async fn stirred(&self) {
        let Some(alarm) = &self.alarm else { return self.stir.notified().await };
        tokio::select! {
            biased;
            () = self.stir.notified() => {}
            () = alarm.rings() => {}
        }
    }

    pub(super) fn joined(&self, id: WorkerId) {
        let _ = self.id.set(id);
    }

    /// Its name at its bank, once it has joined.
    pub fn id(&self) -> WorkerId {
        *self.id.wait()
    }

    pub fn id_if_joined(&self) -> Option<WorkerId> {
        self.id.get().copied()
    }

    pub(super) fn answer(&self, ticket: Ticket, outcome: Outcome) {
        if let Some(asker) = self.state.lock().waiting.remove(&ticket) {
            let _ = asker.send(outcome);
        }
    }

    /// Fails whatever waits on this identity, now and from now on.
    pub fn end(&self) {
        self.ended.send_replace(true);
        if let Some(pool) = &self.pool {
            pool.dismiss();
        }
        self.mailbox.iter().for_each(Mailbox::ring);
    }

    pub fn has_ended(&self) -> bool {
        *self.ended.borrow()
    }

    /// Starts a flush or a request, and waits until the bank has replicated it.
    pub fn ask(
        self: &Arc<Self>,
        start: impl FnOnce(&mut Worker, Time) -> Ticket,
    ) -> Result<Outcome, Error> {
        self.await_answer(&mut self.begin_asking(start))
    }

    /// The first half of [`Identity::ask`].
    pub fn begin_asking(
        self: &Arc<Self>,
        start: impl FnOnce(&mut Worker, Time) -> Ticket,
    ) -> oneshot::Receiver<Outcome> {
        self.begin_asking_if(|worker, now| Some(start(worker, now))).expect("there is a ticket")
    }

    /// The same, unless `start` finds that there is nothing to ask.
    pub fn begin_asking_if(
        self: &Arc<Self>,
        start: impl FnOnce(&mut Worker, Time) -> Option<Ticket>,
    ) -> Option<oneshot::Receiver<Outcome>> {
        let (asker, answer) = oneshot::channel();
        self.with(|it, now| {
            start(&mut it.worker, now).map(|ticket| it.waiting.insert(ticket, asker))
        })?;
        self.stir();
        Some(answer)
    }

    /// The second half.
    pub fn await_answer(
        self: &Arc<Self>,
        answer: &mut oneshot::Receiver<Outcome>,
    ) -> Result<Outcome, Error> {
        into_result(self.wait_for(answer)?.ok())
    }

    /// The same, but gives up soon after the answer is no longer wanted.
    pub fn await_wanted_answer(
        self: &Arc<Self>,
        answer: &mut oneshot::Receiver<Outcome>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Outcome, Error> {
        into_result(self.wait_for_bytes(answer, is_wanted)?.ok())
    }

    /// Like [`Identity::await_answer`], but gives nothing if that takes longer than `patience`.
    pub fn await_answer_within(
        self: &Arc<Self>,
        answer: &mut oneshot::Receiver<Outcome>,
        patience: Duration,
    ) -> Result<Option<Outcome>, Error> {
        let first = async {
            tokio::select! {
                outcome = answer => into_result(outcome.ok()).map(Some),
                () = self.store.sleep(patience) => Ok(None),
            }
        };
        self.wait_for(first)?
    }

    pub fn request(self: &Arc<Self>, request: Request, tables: Handles) -> Result<Outcome, Error> {
        self.check(&tables)?;
        self.ask(|worker, now| worker.bank_link().request(request, tables, now))
    }

    /// Like [`Identity::request`], for a client, and it needs no thread to wait.
    pub async fn send(
        self: &Arc<Self>,
        request: Request,
        tables: Handles,
    ) -> Result<Outcome, Error> {
        self.check(&tables)?;
        let mut ended = self.ended.subscribe();
        let answer = self.begin_asking(|it, now| it.bank_link().request(request, tables, now));
        tokio::select! {
            biased;
            outcome = answer => into_result(outcome.ok()),
            _ = ended.wait_for(|&ended| ended) => Err(Error::Fenced),
        }
    }

    /// Refuses handles for which the bank holds no share in this identity's name.
    #[inline]
    pub fn check(&self, handles: &[Handle]) -> Result<(), Error> {
        match handles.iter().map(Handle::nonce).find(|nonce| nonce != self.nonces.end()) {
            None => Ok(()),
            Some(nonce) if self.nonces.contains(&nonce) => {
                self.has_met_void_reference.store(true, Relaxed);
                Err(Error::Fenced)
            }
            Some(_) => Err(Error::ForeignTable),
        }
    }

    /// Like [`Identity::wait_for`], but gives up soon after the work is no longer wanted.
    fn wait_for_bytes<T>(
        self: &Arc<Self>,
        work: impl Future<Output = T>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<T, Error> {
        let unwanted = async {
            // Thousands of tasks may wait on one machine. If each looked now and then, that would
            // leave no processor for their bytes, or for the lease.
            loop {
                let abandonment = self.abandonment.notified();
                if !is_wanted() {
                    break;
                }
                abandonment.await;
            }
        };
        self.wait_for(async {
            tokio::select! {
                biased;
                result = work => Ok(result),
                () = unwanted => Err(if self.has_ended() { Error::Fenced } else { Error::Cancelled }),
            }
        })?
    }

    /// Waits until a task that has left its slot can have one, or for at most `limit`.
    pub fn wait_for_slot(self: &Arc<Self>, limit: Duration) -> Result<(), Error> {
        self.wait_for(async {
            tokio::select! {
                () = self.slot_is_free.notified() => {}
                () = self.store.sleep(limit) => {}
            }
        })
    }

    /// Waits for something that sends no word, and gives up with [`Error::Cancelled`].
    pub fn poll(
        self: &Arc<Self>,
        is_ready: &mut dyn FnMut() -> bool,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<(), Error> {
        self.wait_for(async {
            loop {
                let is_last = !is_wanted();
                self.store.sleep(Duration::from_millis(5)).await;
                if is_ready() {
                    return Ok(());
                } else if is_last {
                    return Err(Error::Cancelled);
                }
            }
        })?
    }

    /// Blocks the calling thread. On a worker that is a task's, and another may take its core.
    fn wait_for<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> Result<T, Error> {
        let (mut ended, is_task) = (self.ended.subscribe(), self.pool.is_some());
        self.with(|state, _| is_task.then(|| state.worker.waiting_runs().step_aside()));
        let result = crate::blocking::wait(async {
            tokio::select! {
                biased;
                result = work => Ok(result),
                _ = ended.wait_for(|&ended| ended) => Err(Error::Fenced),
            }
        });
        self.with(|state, now| is_task.then(|| state.worker.waiting_runs().step_back(now)));
        result
    }
}

/// A question gets no outcome if its identity ends first.
fn into_result(outcome: Option<Outcome>) -> Result<Outcome, Error> {
    match outcome.ok_or(Error::Fenced)? {
        Outcome::Refused(refusal) => Err(refusal.into()),
        Outcome::Cancelled => Err(Error::Cancelled),
        outcome => Ok(outcome),
    }
}

/// Has a task that is nearly out of stack overflow now. With the state locked, the crash could not be reported.
#[inline(never)]
fn probe_stack() {
    let mut frame = std::mem::MaybeUninit::<[u8; 32 << 10]>::uninit();
    std::hint::black_box(&mut frame);
}
