//! One identity's books, shared by the thread that drives them and the threads that use them.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use allback_net::{DatagramReader, Datagrams};
use allback_protocol::WorkerId;
use allback_protocol::commit::Request;
use allback_protocol::kind::TaskTypes;
use allback_protocol::link::Time;
use allback_store::Store;
use allback_worker::{Handle, Handles, Outcome, Ticket, Worker, WorkerConfig};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, oneshot, watch};

use crate::Error;
use crate::hot_lock::HotLock;

/// Each save has a connection to every disk that gets a copy.
const MAX_SAVES: usize = 32;

pub(crate) struct Identity {
    state: HotLock<State>,
    born: Instant,
    /// Those of this node's identities so far, of which this is the last.
    nonces: RangeInclusive<u64>,
    id: OnceLock<WorkerId>,
    pub(super) store: Store,
    datagrams: Option<Arc<Datagrams>>,
    pub(super) crew: Option<Box<dyn Crew>>,
    /// One for each draft that may be on its way to the disks at once.
    pub(super) saves: Semaphore,
    stir: Notify,
    /// Wakes a task that has its bytes and waits for a slot.
    slot_is_free: Notify,
    /// Wakes the tasks that wait for bytes, one of which may have been abandoned.
    abandonment: Notify,
    ended: watch::Sender<bool>,
}

pub(crate) struct State {
    pub worker: Worker,
    waiting: FxHashMap<Ticket, oneshot::Sender<Outcome>>,
    /// When the driver will look next if nobody stirs it.
    wake_at: Time,
}

/// The threads that run a worker's tasks.
pub(crate) trait Crew: Send + Sync {
    /// The tasks that it can run.
    fn types(&self) -> TaskTypes;
    /// Brings into the books whatever the threads have done by themselves.
    fn harvest(&self, worker: &mut Worker, now: Time);
    /// Wakes as many threads as there is work for.
    fn rouse(&self, identity: &Arc<Identity>, demand: Demand);
    /// The identity has ended.
    fn dismiss(&self);
}

/// What the books said about work for threads, when they were last unlocked.
pub(crate) struct Demand {
    pub now: Instant,
    pub startable: usize,
    pub free_threads: usize,
    pub out_of_slots: u32,
    pub has_brisk_thread: bool,
}

/// After so many datagrams, the link to the bank has its turn.
const DATAGRAMS_PER_TURN: usize = 64;

impl Identity {
    pub(super) fn new(
        config: WorkerConfig,
        first_nonce: u64,
        store: Store,
        datagrams: Option<Arc<Datagrams>>,
        crew: Option<Box<dyn Crew>>,
    ) -> Arc<Self> {
        Arc::new(Identity {
            nonces: first_nonce..=config.profile.nonce,
            state: HotLock::new(State {
                worker: Worker::new(config),
                waiting: FxHashMap::default(),
                wake_at: Time::ZERO,
            }),
            born: Instant::now(),
            id: OnceLock::new(),
            store,
            datagrams,
            crew,
            saves: Semaphore::new(MAX_SAVES),
            stir: Notify::new(),
            slot_is_free: Notify::new(),
            abandonment: Notify::new(),
            ended: watch::Sender::new(false),
        })
    }

    /// Uses the books, then wakes whoever has something to do as a result.
    pub fn with<R>(self: &Arc<Self>, work: impl FnOnce(&mut State, Time) -> R) -> R {
        probe_stack();
        let mut state = self.state.lock();
        let now = self.born.elapsed();
        let abandonments = state.worker.abandonments();
        let result = work(&mut state, now);
        if state.worker.abandonments() != abandonments {
            self.abandonment.notify_waiters();
        }
        let outgoing = state.worker.take_datagrams();
        let worker = &state.worker;
        let demand = Demand {
            now: self.instant(now),
            startable: worker.startable(now),
            free_threads: worker.free_threads(),
            out_of_slots: worker.out_of_slots(),
            has_brisk_thread: worker.has_brisk_thread(),
        };
        if worker.has_slot_to_return_to() {
            self.slot_is_free.notify_one();
        }
        // The driver's timer is no finer than this, so a smaller gain is not worth waking it for.
        let due_at = worker.poll_timeout();
        let is_sooner = due_at < state.wake_at
            && (due_at <= now || state.wake_at - due_at > Duration::from_millis(1));
        if is_sooner {
            state.wake_at = due_at;
        }
        drop(state);
        // From this thread, since waking another would take longer than the trip.
        if let Some(socket) = &self.datagrams {
            outgoing.iter().for_each(|(to, datagram)| socket.send(to, datagram));
        }
        if is_sooner {
            self.stir.notify_one();
        }
        if let Some(crew) = self.crew.as_ref().filter(|_| demand.free_threads > 0) {
            crew.rouse(self, demand);
        }
        result
    }

    /// Hands the books what other workers send, until the identity has ended.
    pub(super) async fn read_datagrams(self: Arc<Self>, mut reader: DatagramReader) {
        let Some(socket) = &self.datagrams else { return };
        let (mut ended, mut arrived) = (self.ended.subscribe(), Vec::new());
        let read = async {
            loop {
                socket.receive(&mut reader, &mut arrived, DATAGRAMS_PER_TURN).await;
                let is_flooded = arrived.len() == DATAGRAMS_PER_TURN;
                self.with(|state, now| {
                    arrived.drain(..).for_each(|it| state.worker.handle_datagram(&it, now))
                });
                if is_flooded {
                    tokio::task::yield_now().await;
                }
            }
        };
        tokio::select! {
            biased;
            _ = ended.wait_for(|&ended| ended) => {}
            () = read => {}
        }
    }

    /// The moment that the books call `time`.
    pub fn instant(&self, time: Time) -> Instant {
        self.born + time
    }

    /// The driver's turn with the books. Says when the next is due.
    pub(super) fn step(self: &Arc<Self>, work: impl FnOnce(&mut State, Time)) -> Instant {
        self.with(|state, now| {
            if let Some(crew) = &self.crew {
                crew.harvest(&mut state.worker, now);
            }
            work(state, now);
            state.wake_at = state.worker.poll_timeout().min(now + Duration::from_secs(1));
            self.born + state.wake_at
        })
    }

    /// Has the driver take its turn now.
    pub fn stir(&self) {
        self.stir.notify_one();
    }

    pub(super) async fn stirred(&self) {
        self.stir.notified().await;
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
        if let Some(crew) = &self.crew {
            crew.dismiss();
        }
    }

    pub fn has_ended(&self) -> bool {
        *self.ended.borrow()
    }

    /// Starts a flush or a request, and waits until the bank has replicated it.
    pub fn ask(
        self: &Arc<Self>,
        start: impl FnOnce(&mut Worker, Time) -> Ticket,
    ) -> Result<Outcome, Error> {
        let (asker, answer) = oneshot::channel();
        self.with(|state, now| state.waiting.insert(start(&mut state.worker, now), asker));
        self.stir();
        match self.wait_for(answer)?.map_err(|_| Error::Fenced)? {
            Outcome::Refused(refusal) => Err(refusal.into()),
            Outcome::Cancelled => Err(Error::Cancelled),
            outcome => Ok(outcome),
        }
    }

    pub fn request(self: &Arc<Self>, request: Request, tables: Handles) -> Result<Outcome, Error> {
        self.check(&tables)?;
        self.ask(|worker, now| worker.request(request, tables, now))
    }

    /// Refuses handles for which the bank holds no share in this identity's name.
    #[inline]
    pub fn check(&self, handles: &[Handle]) -> Result<(), Error> {
        match handles.iter().map(Handle::nonce).find(|nonce| nonce != self.nonces.end()) {
            None => Ok(()),
            Some(nonce) if self.nonces.contains(&nonce) => Err(Error::Fenced),
            Some(_) => Err(Error::ForeignTable),
        }
    }

    /// Like [`Identity::wait_for`], but gives up soon after the work is no longer wanted.
    pub(super) fn wait_for_bytes<T>(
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

    /// Blocks the calling thread. On a worker that is a task's, and another may take its core.
    pub(super) fn wait_for<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> Result<T, Error> {
        let (mut ended, is_task) = (self.ended.subscribe(), self.crew.is_some());
        self.with(|state, _| is_task.then(|| state.worker.step_aside()));
        let result = pollster::block_on(async {
            tokio::select! {
                biased;
                result = work => Ok(result),
                _ = ended.wait_for(|&ended| ended) => Err(Error::Fenced),
            }
        });
        self.with(|state, now| is_task.then(|| state.worker.step_back(now)));
        result
    }
}

/// Has a task that is nearly out of stack overflow now. With the books locked, the crash could not be reported.
#[inline(never)]
fn probe_stack() {
    let mut frame = std::mem::MaybeUninit::<[u8; 32 << 10]>::uninit();
    std::hint::black_box(&mut frame);
}
