//! A whole allback cluster in one thread, on a simulated clock, network and disks.
//!
//! The banks, their consensus and the workers' state are the production code. One seed picks a
//! [`Shape`], the jobs and the faults, and replays exactly. A broken promise is a panic whose
//! message begins with the promise's name. See `docs/simulator.md`.
//!
//! A story scripts the same [`World`] by hand:
//!
//! ```
//! use allback_sim::{Mission, Fault, Shape, Step, World, ms};
//!
//! let mut world = World::new(Shape::default());
//! let child = world.task([Step::Work(ms(500))]);
//! let root = world.task([Step::spawn(child), Step::Flush, Step::Work(ms(500))]);
//! world.submit(Mission::new(root));
//! world.run_until(|world| world.report().runs == 2);
//! world.inject(Fault::Blackout);
//! assert_eq!(world.settle().done, 1);
//! ```

mod checker;
mod clock;
mod dice;
mod disk;
mod fault;
pub mod garbage;
mod hostile;
mod lulls;
mod network;
mod node;
mod program;
mod replica;
mod report;
mod rivals;
mod search;
mod seeds;
mod service;
mod shape;
mod shared;
mod small_disks;
mod storm;
mod successors;
mod swaps;
mod trace;
mod weather;
mod workload;
mod world;

pub use fault::Fault;
pub use lulls::lulls;
pub use network::Machine;
pub use program::{Mission, POOL, Step, TaskNo};
pub use report::Report;
pub use rivals::{Rival, Supply, compete, rivals};
pub use search::{GoalNo, Question, Search};
pub use seeds::{Failure, run_seeds};
pub use service::{Delays, Service, service};
pub use shape::Shape;
pub use small_disks::small_disks;
pub use storm::{
    ESCROWS, LONG_SAVES, besiege, dwindle, gamble, garble, haggle, interrupt, outage, relapse,
    simulate, turnover, unaudited,
};
pub use successors::successors;
pub use swaps::swaps;
pub use weather::{Health, weather};
pub use world::World;

/// So many milliseconds.
pub const fn ms(ms: u64) -> std::time::Duration {
    std::time::Duration::from_millis(ms)
}

/// One of `choices`. Listing one twice makes it twice as likely.
fn pick<T: Copy>(rng: &mut fastrand::Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

/// True once in `times`.
fn one_in(rng: &mut fastrand::Rng, times: u32) -> bool {
    rng.u32(..times) == 0
}

/// With the system's, a run takes a ninth longer.
#[cfg(feature = "tikv-jemallocator")]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;
