//! The benchmarks, written against allback's public API alone.
//!
//! [`worker`] runs their tasks. A [`Bench`] submits a [`Workload`], and checks the cluster's answer
//! against one that never came from a cluster.

mod answer;
mod bench;
mod chain;
mod content;
mod cube;
mod fanout;
mod latency;
mod lemmas;
mod library;
mod line;
pub mod meter;
mod positions;
mod prove;
mod relay;
mod scatter;
mod search;
mod shapes;
mod tables;
mod uts;
mod weather;

use allback::Worker;

pub use bench::{BankLoad, Bench, BenchError, Observer, Report};
pub use chain::Chain;
pub use content::ByteRange;
pub use fanout::Fanout;
pub use latency::Latency;
pub use lemmas::Lemmas;
pub use library::Library;
pub use line::Line;
pub use positions::Positions;
pub use prove::Prove;
pub use relay::Relay;
pub use scatter::Scatter;
pub use search::Search;
pub use shapes::{SHAPES_MEMORY_BUDGET, Shapes};
pub use tables::Tables;
pub use uts::Uts;
pub use weather::{Fleet, Machine, MachineSpec, Successor, Weather};

/// A benchmark and its size.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Workload {
    /// The main job: a deep, irregular search whose tasks pass references to tables
    Search(Search),
    /// The same search, in which each task emits a result, and scopes add those up
    Summed(Search),
    /// A wide search on machines that come and go, break, crawl and run out of memory
    Weather(Weather),
    /// Programs drawn at random, each timed against a bound that no scheduler can beat
    Shapes(Shapes),
    /// Empty tasks that each go to another node: the runtime's own capacity
    Scatter(Scatter),
    /// One long chain of tasks that passes a table along: the time of a hop
    Chain(Chain),
    /// A chain whose every step reads a small table, follows a reference in it, and puts another
    Relay(Relay),
    /// A keyed chain whose every step puts a table, which may contain the one before
    Line(Line),
    /// Full-size tables under a memory budget, then one table that every node reads at once
    Tables(Tables),
    /// Short tasks, keyed by their table, that each look up a few bytes in a large one
    Library(Library),
    /// Unbalanced Tree Search, one task for each node of a published tree
    Uts(Uts),
    /// The distinct positions of Connect Four, each a unique task
    Positions(Positions),
    /// A best-first AND/OR search, with shared lemmas or without, against an ideal scheduler
    Prove(Prove),
    /// Empty shared goals, some of which need lemmas that finished long ago
    Lemmas(Lemmas),
    /// The states of Rubik's 2x2x2 cube, each a unique task, in a graph with cycles
    Cube,
    /// One task that spawns all the others
    Fanout(Fanout),
    /// Many short jobs: the time to a verdict, and the time to free a table
    Latency(Latency),
}

impl Workload {
    /// Its name on the command line.
    pub fn name(&self) -> &'static str {
        match self {
            Workload::Search(_) => "search",
            Workload::Summed(_) => "summed",
            Workload::Weather(_) => "weather",
            Workload::Shapes(_) => "shapes",
            Workload::Scatter(_) => "scatter",
            Workload::Chain(_) => "chain",
            Workload::Relay(_) => "relay",
            Workload::Line(_) => "line",
            Workload::Tables(_) => "tables",
            Workload::Library(_) => "library",
            Workload::Uts(_) => "uts",
            Workload::Positions(_) => "positions",
            Workload::Prove(_) => "prove",
            Workload::Lemmas(_) => "lemmas",
            Workload::Cube => "cube",
            Workload::Fanout(_) => "fanout",
            Workload::Latency(_) => "latency",
        }
    }
}

/// A worker that knows every workload's tasks.
pub fn worker() -> Worker {
    Worker::new()
        .task::<search::Start>()
        .task::<search::Goal>()
        .task::<search::summed::Term>()
        .task::<search::summed::Total>()
        .task::<weather::Goal>()
        .task::<weather::Hog>()
        .task::<weather::Request>()
        .task::<shapes::Work>()
        .task::<shapes::Close>()
        .task::<scatter::Start>()
        .task::<scatter::Range>()
        .task::<chain::Start>()
        .task::<chain::Hop>()
        .task::<chain::Leaf>()
        .task::<relay::Start>()
        .task::<relay::Step>()
        .task::<line::Step>()
        .task::<tables::Start>()
        .task::<tables::Create>()
        .task::<tables::Read>()
        .task::<tables::Publish>()
        .task::<tables::ReadHot>()
        .task::<library::Start>()
        .task::<library::LookUp>()
        .task::<uts::Node>()
        .task::<positions::Position>()
        .task::<prove::Step>()
        .task::<lemmas::Step>()
        .task::<cube::Start>()
        .task::<cube::State>()
        .task::<fanout::Start>()
        .task::<fanout::Leaf>()
        .task::<latency::Start>()
        .task::<latency::Last>()
}
