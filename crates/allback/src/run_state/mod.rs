//! What a thread keeps for the task that it runs: the [`Context`], and all that is in it.
//!
//! A task is given a context, and a context spawns tasks. So nothing here knows of tasks' types or their encoding,
//! and the methods that tasks call are in `worker/`.

pub(crate) mod brake;
pub(crate) mod burst;
pub(crate) mod doubts;
pub(crate) mod flushes;
pub(crate) mod gauges;
pub(crate) mod kinds;
pub(crate) mod repeats;
pub(crate) mod sent;
pub(crate) mod spending;
pub(crate) mod stack;
pub(crate) mod tags;
pub(crate) mod waits;
pub(crate) mod will;

use std::any::{Any, TypeId};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;

use allback_protocol::mark::Mark;
use allback_protocol::scope::Closing;
use allback_protocol::task::{Kind, Label};
use allback_protocol::{BankId, JobId};
use allback_store::Reader;
use allback_worker::{BoundsView, Effects, Emitted};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::burst::BurstLock;
use self::doubts::Doubts;
use self::flushes::Flushes;
use self::gauges::Gauges;
use self::kinds::Kinds;
use self::repeats::Repeats;
use self::spending::Spending;
use self::stack::Stack;
use self::tags::Tags;
use crate::TaskError;
use crate::node::Identity;

/// What a running task can do.
///
/// Children, results and counts take effect together, and exactly once, when the task returns `Ok`.
/// If it errs or its worker fails, they are dropped and the task runs again.
pub struct Context {
    pub(crate) identity: Arc<Identity>,
    pub(crate) kept: Arc<Kept>,
    pub(crate) gauges: Arc<Gauges>,
    pub(crate) burst: Arc<BurstLock>,
    pub(crate) kinds: Kinds,
    pub(crate) label: Label,
    /// That which came with the payload that is running.
    pub(crate) mark: Mark,
    pub(crate) effects: Effects,
    /// The children that come after those in `effects`, while they can stay packed.
    pub(crate) youngest: Stack,
    pub(crate) spending: Spending,
    pub(crate) flushes: Option<Box<Flushes>>,
    pub(crate) doubts: Doubts,
    pub(crate) tags: Tags,
    /// Of the scope that is being filled, or else of the one that the task is in.
    pub(crate) repeats: Repeats,
    /// The name of the task's type.
    pub(crate) name: &'static str,
    pub(crate) pause: Option<Pause>,
    /// Whether a call failed for a reason that is not the task's fault.
    pub(crate) was_hindered: bool,
    /// Whether the process that it runs in has got SIGKILL.
    pub(crate) was_killed: bool,
    pub(crate) needs_slot: bool,
    /// Whether that process has ended in any way.
    pub(crate) has_crashed: bool,
    /// Whether the run has ended in the error for a fixed limit.
    pub(crate) is_over_limit: bool,
    /// Whether a call has given `Error::Cancelled` or `Error::Fenced`.
    pub(crate) was_told_to_stop: bool,
    pub(crate) reader: Reader,
    /// How many of the worker's tasks may wait for bytes without a slot.
    pub(crate) max_waiting: u32,
    /// What its scope left for it, while a continuation runs.
    pub(crate) gathered: Option<Gathered>,
    /// Once a task on this thread has asked for one.
    pub(crate) bounds: Option<BoundsView>,
}

impl Context {
    pub(crate) fn new(identity: Arc<Identity>, kept: Arc<Kept>, burst: Arc<BurstLock>) -> Self {
        let label = Label::first(JobId::new(BankId::FIRST, 0), Kind(0));
        Context {
            identity,
            gauges: kept.get(),
            kept,
            burst,
            kinds: Kinds::default(),
            label,
            mark: Mark::ZERO,
            effects: Effects::default(),
            youngest: Stack::default(),
            spending: Spending::default(),
            flushes: None,
            doubts: Doubts::default(),
            tags: Tags::default(),
            repeats: Repeats::default(),
            name: "",
            pause: None,
            was_hindered: false,
            was_killed: false,
            needs_slot: false,
            has_crashed: false,
            is_over_limit: false,
            was_told_to_stop: false,
            reader: Reader::default(),
            max_waiting: 0,
            gathered: None,
            bounds: None,
        }
    }
}

/// The rest of a task.
pub(crate) type Then = Box<dyn FnOnce(&mut Context) -> Result<(), TaskError> + Send>;

/// What a task has asked to wait for.
pub(crate) enum Pause {
    Until(Instant, Then),
    For(Pin<Box<dyn Future<Output = Then> + Send>>),
}

/// What a scope left for its continuation.
pub(crate) struct Gathered {
    /// A task that has taken the continuation's place gets none.
    pub results: Option<Vec<Emitted>>,
    pub closing: Closing,
}

/// What the tasks of one identity [keep](Context::kept) between them: one value of each type.
#[derive(Default)]
pub(crate) struct Kept(Mutex<FxHashMap<TypeId, Arc<dyn Any + Send + Sync>>>);

impl Kept {
    pub fn get<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut kept = self.0.lock();
        let value = kept.entry(TypeId::of::<T>()).or_insert_with(|| Arc::<T>::default()).clone();
        value.downcast().expect("it is filed under its type")
    }
}
