//! Table bytes: saved copies on disk, a cache for each machine, and transfers between workers.
//!
//! A [`Store`] knows nothing of credit. It saves what it is given, fetches what it is asked for, and
//! deletes a table only on its home's word that the account has closed.
//!
//! ```text
//!  store      the public face; it hands all work to a thread of its own
//!  movers     more threads, for the bytes of large tables
//!  put  claim  fetch  rent  serve  upkeep   what a node does
//!  errands                                  how a suspended job's tables leave and return
//!  given  writer                            what a put is given
//!  copy  arrival  copy_writer               how one copy is sent, received and written
//!  vetting  standing                        which bytes a disk takes, and vouches for
//!  precedence                               whose bytes it takes first
//!  home  outline  peers  wire               whom it talks to, and how
//!  patience  obstacles                      what it says while it waits
//!  folder  packs  cache  unsaved            where bytes are
//!  drive  pack  manifest  proof             how they get to a disk, lie there, and are checked
//! ```

mod arrival;
mod blocking;
mod buffers;
mod cache;
mod claim;
mod copy;
mod copy_writer;
mod direct;
mod download;
mod drive;
mod early;
mod ebb;
mod errands;
mod error;
mod excerpt;
mod fetch;
mod folder;
mod given;
mod hearing;
mod home;
mod likeness;
mod manifest;
mod movers;
mod nested;
mod node;
mod obstacles;
mod options;
mod outline;
mod pack;
mod packs;
mod patience;
mod peers;
mod placed;
mod precedence;
mod proof;
mod put;
mod rent;
mod repairs;
mod runs;
mod samples;
mod serve;
mod source;
mod standing;
mod store;
mod surplus;
mod unsaved;
mod upkeep;
mod uplink;
mod vetting;
mod wire;
mod writer;

pub use cache::{Counted, Lent, Mapped, MemoryPool, Reader, memory_pools, private_bytes};
pub use download::{Download, Piece};
pub use early::SaveNews;
pub use ebb::release_memory;
pub use errands::{Found, MoveError, Verified};
pub use error::StoreError;
pub use folder::{is_part_of_folder, restore_folder};
pub use given::TableBytes;
pub use home::SendHome;
pub use nested::Nested;
pub use options::{Options, Role};
pub use precedence::Putter;
pub use put::Unplaced;
pub use store::{Saving, Store};
pub use unsaved::Unsaved;
#[doc(hidden)]
pub use wire::decode_for_fuzzing;
pub use writer::TableWriter;
