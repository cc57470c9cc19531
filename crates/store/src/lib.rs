//! Table bytes: saved copies on disk, a cache in memory, and transfers between workers.
//!
//! A [`Store`] knows nothing of credit. It saves what it is given, fetches what it is asked for, and
//! deletes a table only on its home's word that the account has closed.
//!
//! ```text
//!  store      the public face; it hands all work to a thread of its own
//!  put  fetch  serve  upkeep      what a node does
//!  home  peers  wire              whom it talks to, and how
//!  folder  cache  manifest        where bytes are, and how they are checked
//! ```

mod blocking;
mod cache;
mod error;
mod fetch;
mod folder;
mod home;
mod manifest;
mod memory_file;
mod node;
mod options;
mod patience;
mod peers;
mod put;
mod serve;
mod source;
mod store;
mod upkeep;
mod wire;

pub use cache::Mapped;
pub use error::StoreError;
pub use home::SendHome;
pub use options::{Options, Role};
pub use store::Store;
#[doc(hidden)]
pub use wire::decode_for_fuzzing;
