//! What a bank knows about the tables that it is home to. It has no sockets, threads or clocks.
//!
//! The [`Catalog`] is replicated, and says which disks have each open table. The [`Placer`]
//! lives only on the leader: it places copies, directs readers, spreads the word of frees and orders
//! repairs. Nothing that it knows is needed for safety, so each term starts with a new one.
//!
//! Whether a table is open is none of this crate's business: credit decides that.

mod catalog;
mod census;
mod disk_list;
mod inquiries;
mod missed;
mod moves;
mod placement;
mod placer;
mod proofs;
mod races;
mod refusals;
mod repair;
mod samples;
mod saved;
mod shortage;
mod traffic;
mod tree;

pub use catalog::{Catalog, Change, Record, Shedding};
pub use placer::{Action, Placer};
pub use saved::Saved;

/// A hash of this crate's sources. Replicas work together only if theirs are the same.
pub const SOURCE_HASH: u64 = include!(concat!(env!("OUT_DIR"), "/source_hash"));
