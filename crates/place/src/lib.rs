//! The copy of a suspended job, in a folder or at an S3 address.
//!
//! Each try at writing one is an **edition**, and no file is ever changed:
//!
//! ```text
//!  claims/EDITION          written first, and removed last
//!  objects/EDITION-HASH    records, the index of tables, or table bytes, named by their BLAKE3 hash
//!  seals/EDITION           there from just before the manifest is written
//!  manifests/EDITION       written once every object that it lists is durable
//!  holds/EDITION           the same bytes, while a reader asks that those objects stay
//! ```
//!
//! The latest manifest is the copy. It may list objects of earlier editions. A [`Draft`] writes one, and a
//! [`Saved`] reads one. This crate knows nothing of banks or workers: records are only pages of bytes to it.

mod answers;
mod bucket;
mod draft;
mod error;
mod folder;
mod index;
mod line;
mod location;
mod manifest;
mod names;
mod saved;
mod signed;
mod storage;

pub use draft::Draft;
pub use error::PlaceError;
pub use index::{Content, Index, Piece, Table};
pub use location::Location;
pub use names::{Edition, Object};
pub use saved::Saved;
pub use storage::{Pass, Rights, Storage};

/// The largest object. One fits in memory and in a single request, so no upload is ever left half done, and
/// many workers can share the writing of one large table.
pub const OBJECT_BYTES: usize = 16 << 20;
