//! The file that makes some objects a copy: JSON, and then a line with the BLAKE3 hash of that.
//!
//! Every later release must read it. Any change needs a new format, since an earlier release would pass over a new field.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::names::Name;
use crate::{Edition, Object, PlaceError, Storage};

pub(crate) const FORMAT: u32 = 4;
/// The hash in hex, with a line break on each side.
const TRAILER_BYTES: usize = 66;

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub format: u32,
    pub edition: Edition,
    /// The job's name.
    pub job: String,
    /// Together these are the pages of records, each after its length in eight bytes.
    pub records: Vec<Object>,
    /// Together these are the [`Index`](crate::Index), as JSON.
    pub index: Vec<Object>,
    pub tables: Vec<Object>,
}

/// All that a manifest of any format is sure to have.
#[derive(Deserialize)]
struct Versioned {
    format: u32,
}

impl Manifest {
    pub async fn read(storage: &Storage, edition: Edition) -> Result<Manifest, PlaceError> {
        Manifest::read_from(storage, edition.manifest(), edition).await
    }

    pub async fn read_from(
        storage: &Storage,
        path: Name,
        edition: Edition,
    ) -> Result<Manifest, PlaceError> {
        let bytes = storage.get(path.clone(), u64::MAX).await?;
        let (json, end) = bytes.split_at(bytes.len().saturating_sub(TRAILER_BYTES));
        if end != trailer(json) {
            return Err(storage.damaged(&path, "does not match its checksum"));
        }
        let unreadable = |_| storage.damaged(&path, "is not a manifest");
        let Versioned { format } = serde_json::from_slice(json).map_err(unreadable)?;
        if format > FORMAT {
            return Err(PlaceError::TooNew { path: storage.show(&path), format });
        }
        let manifest: Manifest = serde_json::from_slice(json).map_err(unreadable)?;
        if manifest.edition != edition {
            return Err(storage.damaged(&path, "is the manifest of another copy"));
        }
        Ok(manifest)
    }

    pub async fn write(&self, storage: &Storage, to: Name) -> Result<(), PlaceError> {
        let mut bytes = serde_json::to_vec_pretty(self).expect("it has only lists and structs");
        bytes.extend(trailer(&bytes));
        storage.put(to, vec![bytes.into()]).await
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.records.iter().chain(&self.index).chain(&self.tables)
    }

    /// Two pieces of tables may have the same bytes, and so be one object.
    pub fn bytes(&self) -> u64 {
        HashSet::<_>::from_iter(self.objects()).iter().map(|it| it.len).sum()
    }

    /// Gives an error unless each of its objects is there, in its full size.
    pub async fn find_objects(&self, storage: &Storage) -> Result<(), PlaceError> {
        let found = storage.objects().await?;
        let sizes: HashMap<_, _> = found.iter().map(|it| (it.path(), it.len)).collect();
        self.objects().try_for_each(|object| match sizes.get(&object.path()) {
            Some(&len) if len == object.len => Ok(()),
            Some(_) => Err(storage.damaged(&object.path(), "has the wrong size")),
            None => Err(storage.damaged(&object.path(), "is missing")),
        })
    }
}

fn trailer(json: &[u8]) -> Vec<u8> {
    format!("\n{}\n", blake3::hash(json)).into()
}
