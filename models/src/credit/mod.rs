//! Credit with commits and fencing, on the real `Ledger` and `Pool`.
//!
//! Two banks with a worker each run one job whose tasks all refer to one table. The job's home is
//! the first bank and the table's the second. Each step of a bank is one entry of its log, so Raft
//! is left out. Channels between banks deliver exactly once, in any order. A worker may be fenced
//! at any moment, and goes on as a zombie until a commit of its is refused.
//!
//! Every step uses up something finite, so every run ends. That accounts close in the end is
//! therefore checked as: where no step *must* happen any more, they have closed.

mod bank;
mod checks;
mod world;

use stateright::{Model, Property};

pub use self::checks::Fact;
pub use self::world::Action;
use self::world::World;

/// What to explore.
#[derive(Clone, Copy)]
pub struct CreditModel {
    /// The job's tasks, the root first.
    pub job: &'static [Script],
    /// The size of a note. With 1 to 3 units, banks pledge at once.
    pub note_units: u32,
    /// How many times a worker may be fenced in a run.
    pub fences: u8,
    /// A bug to plant.
    pub flaw: Option<Flaw>,
}

/// What a task does. Each also emits one result.
#[derive(Clone, Copy)]
pub struct Script {
    /// A child that it has accepted before it finishes.
    pub flushes: Option<u8>,
    /// The children that go with its finish.
    pub spawns: &'static [u8],
    /// Whether its worker keeps a handle to the table afterwards.
    pub keeps_table: bool,
}

/// A rule of the design, broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A silent worker's handle is taken back, but the worker is not fenced.
    ReclaimWithoutFence,
    /// A fenced worker's commit is applied.
    ZombieCommits,
    /// A fence gives back the shares of the worker's tasks, instead of requeueing them.
    FenceDropsTasks,
    /// A fence leaves the worker's handle in the books.
    FenceLeaksHandle,
    /// A commit that is sent again is applied again.
    CommitsRepeat,
    /// A rerun's flush is accepted like the first.
    FlushesRepeat,
    /// A task that moves to another bank leaves the names of its flushed children behind.
    NamesStayBehind,
    /// A flush hands the parent's whole share of the table to the child.
    FlushEmptiesParent,
    /// A result travels home without a share.
    ResultWithoutShare,
    /// A task's share of the job is given back when the task leaves for another bank.
    TaskTravelsWithoutShare,
    /// The channel delivers a return twice.
    ReturnsRepeat,
}

/// A `World`, encoded, because shares and ledgers cannot be cloned.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    world: Box<[u8]>,
    /// One bit for each [`Fact`] that holds.
    facts: u16,
}

impl Model for CreditModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.freeze(World::new(self))]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // Beyond a broken promise the ledger may panic, and there is nothing more to learn.
        if !Fact::VIOLATIONS.iter().any(|&fact| state.shows(fact)) {
            actions.extend(state.thaw().actions());
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut world = state.thaw();
        world.take(action, self);
        Some(self.freeze(world))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        macro_rules! properties {
            ($kind:ident, $expected:literal: $($fact:ident),*) => {[$(
                Property::<Self>::$kind(stringify!($fact), |_, state| state.shows(Fact::$fact) == $expected)
            ),*]};
        }
        let never = properties!(always, false: EarlyDone, EarlyFree, ResultAfterVerdict,
            CountedTwice, NotConserved, HonestCommitRefused, NeverCloses);
        let reached = properties!(sometimes, true: AllClosed, BothBanksPledge, ZombieRacesRerun,
            RerunFlushesAgain);
        never.into_iter().chain(reached).collect()
    }
}

impl CreditModel {
    fn freeze(&self, mut world: World) -> State {
        // The order of parcels means nothing, so one order stands for all.
        world.parcels.sort_by_cached_key(encode);
        let facts = world.facts().fold(0, |bits, fact| bits | 1 << fact as u16);
        State { world: encode(&world).into(), facts }
    }
}

impl State {
    fn shows(&self, fact: Fact) -> bool {
        self.facts & 1 << fact as u16 != 0
    }

    fn thaw(&self) -> World {
        decode(&self.world)
    }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("these bytes came from `encode`")
}
