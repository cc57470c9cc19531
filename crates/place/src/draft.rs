//! Writing a copy beside the one before, which goes only once the new one is whole.
//!
//! Two writers may overlap, as a regular backup and a last suspend do, and there is no lock. Each claims its
//! edition before it looks for objects to reuse, and writes its manifest before it looks for later claims.
//! So either the earlier sees the later and removes nothing, or the later reuses only what the earlier keeps.
//!
//! Nobody can tell a dead writer from a slow one. So whoever clears up takes its claim away before it looks for seals, and a writer
//! makes its seal before it looks for its claim. Either the writer gives up, or its objects stay.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::{BufMut, Bytes, BytesMut};
use futures_util::stream::{self, StreamExt, TryStreamExt};

use crate::manifest::{FORMAT, Manifest};
use crate::names::{CLAIMS, HOLDS, MANIFESTS, Name, SEALS};
use crate::{Edition, Index, OBJECT_BYTES, Object, PlaceError, Saved, Storage};

const REMOVALS_AT_ONCE: usize = 16;
/// Nobody can tell a dead reader from a slow one either. Only so many copies stay for them, the latest ones.
const MOST_HOLDS: usize = 3;

/// A copy that is being written. Until it is [sealed](Draft::seal), no reader sees it.
pub struct Draft {
    storage: Storage,
    manifest: Manifest,
    sections: BTreeMap<u8, Section>,
    stage: Stage,
}

enum Stage {
    Unsealed,
    /// A manifest whose write has failed or was given up may be there all the same.
    Sealing,
    Sealed,
}

/// Pages of records that are to be read one after another.
#[derive(Default)]
struct Section {
    objects: Vec<Object>,
    unwritten: BytesMut,
}

impl Draft {
    /// Claims an edition for the job of this `name`. Its `origin` tells it from any other job in the world,
    /// and a place that has anything of another is refused.
    pub async fn begin(storage: &Storage, name: &str, origin: &[u8]) -> Result<Draft, PlaceError> {
        let job = Edition::job_of(origin);
        let last = latest_number(storage, Some(job)).await?;
        let nonce = getrandom::u64().map_err(|it| PlaceError::failed(storage, it))?;
        let edition = Edition { number: last.saturating_add(1), nonce, job };
        storage.put(edition.claim(), vec![name.to_owned().into()]).await?;
        // Another job may have found the place empty at the same moment.
        if let Err(error) = latest_number(storage, Some(job)).await {
            _ = storage.remove(edition.claim()).await;
            return Err(error);
        }
        let (records, index, tables) = Default::default();
        let manifest =
            Manifest { format: FORMAT, edition, job: name.into(), records, index, tables };
        Ok(Draft {
            storage: storage.clone(),
            manifest,
            sections: BTreeMap::new(),
            stage: Stage::Unsealed,
        })
    }

    /// Refuses a place as [`Draft::begin`] would, but writes nothing. A job that is yet to be submitted has no `origin`.
    pub async fn check(storage: &Storage, origin: Option<&[u8]>) -> Result<(), PlaceError> {
        latest_number(storage, origin.map(Edition::job_of)).await.map(drop)
    }

    /// The edition under which its objects are to be written.
    pub fn edition(&self) -> Edition {
        self.manifest.edition
    }

    /// The tables of the copy before, if it can be read. The caller must check each object that it reuses.
    pub async fn earlier_tables(&self) -> Result<Index, PlaceError> {
        match async { Saved::latest(&self.storage).await?.index().await }.await {
            Err(PlaceError::Empty(_) | PlaceError::Damaged { .. } | PlaceError::Failed { .. }) => {
                Ok(Index::default())
            }
            index => index,
        }
    }

    /// Adds a page of records. It will be read after those of lower sections, and after earlier ones of its own.
    pub async fn add_page(&mut self, section: u8, page: &[u8]) -> Result<(), PlaceError> {
        let unwritten = &mut self.sections.entry(section).or_default().unwritten;
        unwritten.put_u64_le(page.len() as u64);
        unwritten.put_slice(page);
        if unwritten.len() >= OBJECT_BYTES {
            let full = unwritten.split_to(OBJECT_BYTES);
            let objects = self.write(full.freeze()).await?;
            self.sections.entry(section).or_default().objects.extend(objects);
        }
        Ok(())
    }

    /// Makes it the place's copy, durably, and says how many bytes it has. The objects of `index` must be written.
    pub async fn seal(&mut self, index: &Index) -> Result<u64, PlaceError> {
        for Section { objects, unwritten } in std::mem::take(&mut self.sections).into_values() {
            let rest = self.write(unwritten.freeze()).await?;
            self.manifest.records.extend(objects.into_iter().chain(rest));
        }
        let json = serde_json::to_vec(index).expect("it has only lists and structs");
        self.manifest.index = self.write(json.into()).await?;
        self.manifest.tables.clone_from(&index.objects);
        // Others have written most of them, and this is where a reader will look.
        self.manifest.find_objects(&self.storage).await?;
        self.storage.put(self.edition().seal(), Vec::new()).await?;
        self.storage.find_claim(self.edition()).await?;
        self.stage = Stage::Sealing;
        self.manifest.write(&self.storage, self.edition().manifest()).await?;
        self.stage = Stage::Sealed;
        Ok(self.manifest.bytes())
    }

    /// If it is sealed, removes the copies before it, and what is left of tries that were cut short. If not, removes
    /// what it has written, so that failing tries do not fill the place.
    pub async fn tidy(self) -> Result<(), PlaceError> {
        match self.stage {
            Stage::Unsealed => self.discard().await,
            Stage::Sealing => Ok(()),
            Stage::Sealed => self.remove_stale().await,
        }
    }

    /// Removes all that other tries for this job have left without a manifest, and says whether that was anything. One that
    /// is still under way then fails, so this is only for a place that may be full.
    pub async fn clear_unfinished(storage: &Storage, origin: &[u8]) -> Result<bool, PlaceError> {
        let job = Edition::job_of(origin);
        latest_number(storage, Some(job)).await?;
        clear(storage, |it| it.job == job).await
    }

    /// The same for the tries that began before this one, so that a row of killed ones does not fill the place. This is for
    /// whoever has the job's one cut, since those have then lost theirs.
    pub async fn clear_earlier(&self) -> Result<(), PlaceError> {
        let own = self.edition();
        let is_earlier = |it: Edition| it.job == own.job && it < own;
        if self.storage.editions_in(CLAIMS).await?.into_iter().any(is_earlier) {
            clear(&self.storage, is_earlier).await?;
        }
        Ok(())
    }

    async fn remove_stale(self) -> Result<(), PlaceError> {
        let (own, storage) = (self.edition(), &self.storage);
        let editions = storage.editions().await?;
        if editions.iter().any(|&it| it > own) {
            return remove(storage, [own.claim(), own.seal()]).await;
        }
        let editions = BTreeSet::from_iter(editions);
        remove(storage, editions.range(..own).map(|it| it.manifest())).await?;
        let mut kept = held_objects(storage).await?;
        kept.extend(self.manifest.objects().map(Object::path));
        let mut files = bulk(storage).await?;
        files.retain(|(it, name)| it.job == own.job && *it <= own && !kept.contains(name));
        remove(storage, files.into_iter().map(|(_, name)| name)).await?;
        remove(storage, editions.iter().flat_map(|it| [it.claim(), it.seal()])).await
    }

    async fn discard(self) -> Result<(), PlaceError> {
        let (own, all) = (self.edition(), self.storage.objects().await?);
        remove(&self.storage, all.iter().filter(|it| it.edition == own).map(Object::path)).await?;
        remove(&self.storage, [own.claim(), own.seal()]).await
    }

    async fn write(&self, mut bytes: Bytes) -> Result<Vec<Object>, PlaceError> {
        let mut objects = Vec::new();
        while !bytes.is_empty() {
            let part = bytes.split_to(bytes.len().min(OBJECT_BYTES));
            objects.push(self.storage.write(self.edition(), vec![part]).await?);
        }
        Ok(objects)
    }
}

/// Removes what is no part of a copy, and never will be, of the editions that are `given_up`. Says whether that was anything.
async fn clear(storage: &Storage, given_up: impl Fn(Edition) -> bool) -> Result<bool, PlaceError> {
    let mut files = bulk(storage).await?;
    let claims = storage.editions_in(CLAIMS).await?;
    remove(storage, claims.into_iter().filter(|&it| given_up(it)).map(Edition::claim)).await?;
    let (sealed, mut kept) = (storage.editions_in(SEALS).await?, held_objects(storage).await?);
    for edition in storage.editions_in(MANIFESTS).await? {
        kept.extend(Manifest::read(storage, edition).await?.objects().map(Object::path));
    }
    files.retain(|(it, name)| given_up(*it) && !sealed.contains(it) && !kept.contains(name));
    let is_any = !files.is_empty();
    remove(storage, files.into_iter().map(|(_, name)| name)).await.map(|()| is_any)
}

/// Those of the copies that readers [hold](Saved::hold). It ends the holds that are too many.
async fn held_objects(storage: &Storage) -> Result<HashSet<Name>, PlaceError> {
    let (mut editions, mut held) = (storage.editions_in(HOLDS).await?, HashSet::new());
    editions.sort();
    let surplus = editions.len().saturating_sub(MOST_HOLDS);
    remove(storage, editions.drain(..surplus).map(Edition::hold)).await?;
    for edition in editions {
        match Manifest::read_from(storage, edition.hold(), edition).await {
            // Its reader has finished meanwhile, or else starts over.
            Err(PlaceError::Damaged { .. }) => {}
            manifest => held.extend(manifest?.objects().map(Object::path)),
        }
    }
    Ok(held)
}

/// All objects, and the files that are half written, each with its edition.
async fn bulk(storage: &Storage) -> Result<Vec<(Edition, Name)>, PlaceError> {
    let objects = storage.objects().await?.into_iter().map(|it| (it.edition, it.path()));
    Ok(objects.chain(storage.half_written().await?).collect())
}

async fn remove(
    storage: &Storage,
    names: impl IntoIterator<Item = Name>,
) -> Result<(), PlaceError> {
    let removals = stream::iter(Vec::from_iter(names)).map(|name| storage.remove(name));
    removals.buffer_unordered(REMOVALS_AT_ONCE).try_collect().await
}

/// The highest number of any edition in a place, unless one is not of `job`.
async fn latest_number(storage: &Storage, job: Option<u64>) -> Result<u64, PlaceError> {
    let editions = storage.editions().await?;
    if editions.iter().any(|it| Some(it.job) != job) {
        return Err(PlaceError::OtherJob(storage.to_string()));
    }
    Ok(editions.iter().map(|it| it.number).max().unwrap_or(0))
}
