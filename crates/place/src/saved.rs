//! Reading a copy.

use bytes::{Buf, Bytes, BytesMut};
use futures_util::stream::{self, StreamExt, TryStreamExt};

use crate::manifest::Manifest;
use crate::names::MANIFESTS;
use crate::{Edition, Index, PlaceError, Storage};

const READS_AT_ONCE: usize = 8;

/// The latest copy in a place. No byte comes out of it unchecked.
pub struct Saved {
    storage: Storage,
    manifest: Manifest,
    /// How many objects of records have been read, and what is left of those.
    objects_read: usize,
    unread: BytesMut,
}

impl Saved {
    /// Reads the manifest, and looks that no object is missing.
    ///
    /// It never settles for an earlier copy, which would silently undo work.
    pub async fn open(storage: &Storage) -> Result<Saved, PlaceError> {
        loop {
            let before = storage.editions_in(MANIFESTS).await?.into_iter().max();
            let open = async {
                let saved = Saved::latest(storage).await?;
                saved.manifest.find_objects(storage).await.map(|()| saved)
            };
            match open.await {
                // The writer of a later copy has removed this one meanwhile.
                Err(PlaceError::Damaged { .. })
                    if storage.editions_in(MANIFESTS).await?.into_iter().max() > before => {}
                outcome => return outcome,
            }
        }
    }

    pub(crate) async fn latest(storage: &Storage) -> Result<Saved, PlaceError> {
        let editions = storage.editions_in(MANIFESTS).await?;
        let latest = *editions.iter().max().ok_or(PlaceError::Empty(storage.to_string()))?;
        if let Some(other) = editions.iter().find(|it| it.job != latest.job) {
            return Err(storage.damaged(&other.manifest(), "lies beside that of another job"));
        }
        let manifest = Manifest::read(storage, latest).await?;
        Ok(Saved { storage: storage.clone(), manifest, objects_read: 0, unread: BytesMut::new() })
    }

    /// Where it is.
    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Tells this copy from any other. It was drawn at random.
    pub fn id(&self) -> u64 {
        self.manifest.edition.nonce
    }

    /// Whether it is a copy of the job with this [origin](crate::Draft::begin).
    pub fn is_of(&self, origin: &[u8]) -> bool {
        self.manifest.edition.job == Edition::job_of(origin)
    }

    /// The size of all its objects.
    pub fn bytes(&self) -> u64 {
        self.manifest.bytes()
    }

    /// Whether a later copy has been completed, whose writer may be removing this one.
    pub async fn is_replaced(&self) -> Result<bool, PlaceError> {
        Ok(self.storage.editions_in(MANIFESTS).await?.iter().any(|&it| it > self.manifest.edition))
    }

    /// Asks later writers to leave this copy's objects, for a reader that is slower than they are. It may come too late.
    pub async fn hold(&self) -> Result<(), PlaceError> {
        self.manifest.write(&self.storage, self.manifest.edition.hold()).await
    }

    /// Ends that. The objects go with the next copy.
    pub async fn release(&self) -> Result<(), PlaceError> {
        self.storage.remove(self.manifest.edition.hold()).await
    }

    /// Reads all the records, only to find any damage before the first is used.
    pub async fn check_records(&self) -> Result<(), PlaceError> {
        let check = async |object| self.storage.read(object).await.map(drop);
        stream::iter(&self.manifest.records).map(check).buffered(READS_AT_ONCE).try_collect().await
    }

    /// Reads the list of its tables.
    pub async fn index(&self) -> Result<Index, PlaceError> {
        let mut json = Vec::new();
        for object in &self.manifest.index {
            json.extend_from_slice(&self.storage.read(object).await?);
        }
        let damaged = |fault| self.storage.damaged(&self.manifest.edition.manifest(), fault);
        let index = serde_json::from_slice(&json).map_err(|_| damaged("lists no index"))?;
        let index = Index { objects: self.manifest.tables.clone(), ..index };
        if index.is_sound() { Ok(index) } else { Err(damaged("lists an index that is not sound")) }
    }

    /// Reads the next page of records, unless all have been read.
    pub async fn next_page(&mut self) -> Result<Option<Bytes>, PlaceError> {
        loop {
            if let Some((&len, rest)) = self.unread.split_first_chunk()
                && rest.len() as u64 >= u64::from_le_bytes(len)
            {
                let len = self.unread.get_u64_le();
                return Ok(Some(self.unread.split_to(len as usize).freeze()));
            }
            match self.manifest.records.get(self.objects_read) {
                Some(object) => self.unread.extend_from_slice(&self.storage.read(object).await?),
                None if self.unread.is_empty() => return Ok(None),
                None => {
                    return Err(self
                        .storage
                        .damaged(&self.manifest.edition.manifest(), "lacks records"));
                }
            }
            self.objects_read += 1;
        }
    }
}
