//! The files of a place, whatever keeps them.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use object_store::signer::Method;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::bucket::{Bucket, settings_for_workers};
use crate::error::silence;
use crate::folder::{self, Folder, Role, if_there};
use crate::location::Address;
use crate::names::{CLAIMS, MANIFESTS, Name, OBJECTS, SEALS, SUBFOLDERS};
use crate::signed::SignedRequests;
use crate::{Edition, Location, Object, PlaceError};

/// A worker that has not reached a place in this time leaves it to others. Its machine may have only seconds left.
const REACH_PATIENCE: Duration = Duration::from_secs(3);
/// While a file takes its time, it knocks this often, and gives up once that has had no answer for so long.
const GUEST_KNOCKS: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(20));
/// How long anyone has for each file of a folder. A job may be paused meanwhile.
const FOLDER_PATIENCE: Duration = Duration::from_secs(120);
/// The same for all tries of a request to S3.
const BUCKET_PATIENCE: Duration = Duration::from_secs(600);

/// An open place. Clones share it. Its calls need a Tokio runtime, and none waits for ever.
#[derive(Clone)]
pub struct Storage {
    address: Arc<Address>,
    files: Files,
    is_guest: bool,
}

#[derive(Clone)]
enum Files {
    Folder(Folder),
    Bucket(Bucket),
}

/// Makes a call that both sorts of [`Files`] have, within the storage's patience.
macro_rules! call {
    ($storage:ident.$method:ident($($argument:expr),*)) => {
        $storage.await_answer(async {
            match &$storage.files {
                Files::Folder(folder) => folder.$method($($argument),*).await,
                Files::Bucket(bucket) => bucket.$method($($argument),*).await,
            }
        })
    };
}

/// All that another machine needs to use some files of a place. It has no key, but anyone could use it while it lasts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pass {
    address: Address,
    signed: SignedRequests,
}

/// What a [`Pass`] for S3 allows.
#[derive(Default)]
pub struct Rights<'a> {
    /// To [find](Storage::find_claim) this claim.
    pub claim: Option<Edition>,
    /// To read these.
    pub reads: &'a [Object],
    /// To write or renew this.
    pub writes: Option<&'a Object>,
}

impl Storage {
    /// Opens a place that is to be read.
    pub async fn open(location: Location) -> Result<Storage, PlaceError> {
        match location.resolve()? {
            Address::Folder(path) => {
                let folder = Folder::open(path.clone().into(), Role::Client);
                Storage::in_folder(Address::Folder(path), FOLDER_PATIENCE, folder).await
            }
            address => Storage::in_bucket(address, None).await,
        }
    }

    /// Opens a place that is to be written, and makes its folder if need be.
    pub async fn create(location: Location) -> Result<Storage, PlaceError> {
        match location.resolve()? {
            Address::Folder(path) => {
                let folder = Folder::create(path.clone().into());
                Storage::in_folder(Address::Folder(path), FOLDER_PATIENCE, folder).await
            }
            address => Storage::in_bucket(address, None).await,
        }
    }

    /// Opens a place for a client, with its `pass`. It never uses this machine's keys, which the client may not have.
    pub async fn enter(pass: Pass) -> Result<Storage, PlaceError> {
        let Pass { address, signed } = pass;
        let storage = match address {
            Address::Folder(path) => {
                let folder = Folder::open(path.clone().into(), Role::Guest);
                Storage::in_folder(Address::Folder(path), REACH_PATIENCE, folder).await?
            }
            _ => Storage::in_bucket(address, Some(signed)).await?,
        };
        // A server that has just answered is in reach, and may be slow only because it is busy with this very copy.
        if !matches!(&storage.files, Files::Bucket(bucket) if bucket.has_lately_answered()) {
            storage.knock(REACH_PATIENCE).await.map_err(|it| PlaceError::failed(&storage, it))?;
        }
        Ok(Storage { is_guest: true, ..storage })
    }

    /// The longest that a call takes for one file.
    pub fn patience(&self) -> Duration {
        match self.files {
            Files::Folder(_) => FOLDER_PATIENCE,
            Files::Bucket(_) => BUCKET_PATIENCE,
        }
    }

    /// Makes a pass that `lasts` so long, unless the place's settings need its keys for each request.
    pub async fn pass(
        &self,
        rights: Rights<'_>,
        lasts: Duration,
    ) -> Result<Option<Pass>, PlaceError> {
        let (mut address, mut signed) = ((*self.address).clone(), SignedRequests::default());
        if let (Files::Bucket(bucket), Address::S3 { settings, .. }) = (&self.files, &mut address) {
            let Some(public) = settings_for_workers(settings) else { return Ok(None) };
            *settings = public;
            let mut requests = Vec::from_iter(rights.claim.map(|it| (Method::HEAD, it.claim())));
            requests.extend(rights.reads.iter().map(|it| (Method::GET, it.path())));
            if let Some(object) = rights.writes {
                requests.extend([(Method::HEAD, object.path()), (Method::PUT, object.path())]);
            }
            signed =
                bucket.sign(requests, lasts).await.map_err(|it| PlaceError::failed(self, it))?;
        }
        Ok(Some(Pass { address, signed }))
    }

    /// Whether a pass is good only for the objects that its [`Rights`] name.
    pub fn needs_names(&self) -> bool {
        matches!(self.files, Files::Bucket(_))
    }

    /// Whether this is the place that was once shown as `text`. A folder may have many paths.
    pub async fn is_at(&self, text: &str) -> bool {
        let is_alike = self.to_string() == text;
        let Address::Folder(root) = &*self.address else { return is_alike };
        let is_same = folder::is_same([root.into(), text.into()]);
        is_alike || timeout(self.patience(), is_same).await == Ok(true)
    }

    /// Gives an error unless the claim of `edition` can be seen from here. Another machine may have a
    /// different folder under the same path, and what it wrote there would be missing from the copy.
    pub async fn find_claim(&self, edition: Edition) -> Result<(), PlaceError> {
        let name = edition.claim();
        call!(self.find(name.clone())).await.map_err(|it| self.failed(name, it))
    }

    /// Writes `parts` as one object, which is durable when this returns.
    pub async fn write(&self, edition: Edition, parts: Vec<Bytes>) -> Result<Object, PlaceError> {
        let object = Storage::name(edition, parts.clone()).await;
        self.put(object.path(), parts).await.map(|()| object)
    }

    /// The object that such a write would give.
    pub async fn name(edition: Edition, parts: Vec<Bytes>) -> Object {
        let len = parts.iter().map(|it| it.len() as u64).sum();
        Object { edition, blake3: hash(parts).await, len }
    }

    /// Checks an object that a new copy is to reuse, and makes it as young as that. A purge by age would take it otherwise.
    /// In S3 that takes an upload, which is spared an object that is younger than `most_age`.
    pub async fn renew(&self, object: &Object, most_age: Duration) -> Result<(), PlaceError> {
        let (bytes, name) = (self.read(object).await?, object.path());
        let is_fresh = call!(self.freshen(name.clone(), most_age))
            .await
            .map_err(|it| self.failed(&name, it))?;
        if is_fresh { Ok(()) } else { self.put(name, vec![bytes]).await }
    }

    /// Reads an object, and checks it.
    pub async fn read(&self, object: &Object) -> Result<Bytes, PlaceError> {
        let bytes = self.get(object.path(), object.len).await?;
        if bytes.len() as u64 != object.len || hash(vec![bytes.clone()]).await != object.blake3 {
            return Err(self.damaged(&object.path(), "does not match its checksum"));
        }
        Ok(bytes)
    }

    pub(crate) async fn put(&self, name: Name, parts: Vec<Bytes>) -> Result<(), PlaceError> {
        call!(self.put(name.clone(), parts)).await.map_err(|it| self.failed(name, it))
    }

    pub(crate) async fn get(&self, name: Name, max_len: u64) -> Result<Bytes, PlaceError> {
        match if_there(call!(self.get(name.clone(), max_len)).await) {
            Ok(Some(bytes)) => bytes.ok_or_else(|| self.damaged(&name, "has the wrong size")),
            Ok(None) => Err(self.damaged(&name, "is missing")),
            Err(error) => Err(self.failed(name, error)),
        }
    }

    pub(crate) async fn remove(&self, name: Name) -> Result<(), PlaceError> {
        let removed = if_there(call!(self.remove(name.clone())).await);
        removed.map(drop).map_err(|it| self.failed(name, it))
    }

    /// Every edition that is being written, or has been.
    pub(crate) async fn editions(&self) -> Result<Vec<Edition>, PlaceError> {
        let mut editions = Vec::new();
        // Each goes only after the next has come. In another order, an edition could slip between them.
        for folder in [CLAIMS, SEALS, MANIFESTS] {
            editions.extend(self.editions_in(folder).await?);
        }
        Ok(editions)
    }

    pub(crate) async fn editions_in(
        &self,
        folder: &'static str,
    ) -> Result<Vec<Edition>, PlaceError> {
        self.list(folder, |name, _| Edition::parse(name)).await
    }

    pub(crate) async fn objects(&self) -> Result<Vec<Object>, PlaceError> {
        self.list(OBJECTS, Object::parse).await
    }

    /// The files that writers are busy with, or were killed over. Only a folder has any.
    pub(crate) async fn half_written(&self) -> Result<Vec<(Edition, Name)>, PlaceError> {
        let parse = |file: &str, _| {
            let (name, _) = file.rsplit_once('#')?;
            let edition = Edition::parse(name).or(Object::parse(name, 0).map(|it| it.edition))?;
            Some((edition, file.to_owned()))
        };
        let mut all = Vec::new();
        for folder in SUBFOLDERS.into_iter().filter(|_| matches!(self.files, Files::Folder(_))) {
            let files = self.list(folder, parse).await?;
            all.extend(files.into_iter().map(|(edition, file)| (edition, Name { folder, file })));
        }
        Ok(all)
    }

    pub(crate) fn damaged(&self, name: &Name, fault: &'static str) -> PlaceError {
        PlaceError::Damaged { path: self.show(name), fault }
    }

    pub(crate) fn show(&self, path: impl fmt::Display) -> String {
        format!("{}/{path}", self.to_string().trim_end_matches('/'))
    }

    fn failed(&self, path: impl fmt::Display, cause: io::Error) -> PlaceError {
        PlaceError::failed(self.show(path), cause)
    }

    /// A guest has as long as a client, so that nothing is sent twice over a narrow link. But it leaves a silent place to others.
    async fn await_answer<T>(&self, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let knocks = async {
            loop {
                sleep(GUEST_KNOCKS.0).await;
                if let Err(error) = self.knock(GUEST_KNOCKS.1).await {
                    return error;
                }
            }
        };
        tokio::select! {
            outcome = within(self.patience(), call) => outcome,
            error = knocks, if self.is_guest => Err(error),
        }
    }

    async fn knock(&self, patience: Duration) -> io::Result<()> {
        match &self.files {
            Files::Folder(folder) => within(patience, folder.knock()).await,
            Files::Bucket(bucket) => within(patience, bucket.knock()).await,
        }
    }

    async fn list<T: Send + 'static>(
        &self,
        folder: &'static str,
        parse: fn(&str, u64) -> Option<T>,
    ) -> Result<Vec<T>, PlaceError> {
        call!(self.list(folder, parse)).await.map_err(|it| self.failed(folder, it))
    }

    async fn in_folder(
        address: Address,
        patience: Duration,
        folder: impl Future<Output = io::Result<Folder>>,
    ) -> Result<Storage, PlaceError> {
        let folder =
            within(patience, folder).await.map_err(|it| PlaceError::failed(&address, it))?;
        Ok(Storage { address: address.into(), files: Files::Folder(folder), is_guest: false })
    }

    async fn in_bucket(
        address: Address,
        signed: Option<SignedRequests>,
    ) -> Result<Storage, PlaceError> {
        blocking(move || {
            let files = Files::Bucket(Bucket::open(&address, signed)?);
            Ok(Storage { address: address.into(), files, is_guest: false })
        })
        .await
    }
}

impl fmt::Display for Storage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}

async fn within<T>(patience: Duration, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(patience, call).await.unwrap_or_else(|_| Err(silence(patience)))
}

async fn hash(parts: Vec<Bytes>) -> blake3::Hash {
    blocking(move || {
        let mut hasher = blake3::Hasher::new();
        parts.iter().for_each(|part| _ = hasher.update(part));
        hasher.finalize()
    })
    .await
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is ending, and takes the caller with it.
        Err(_) => std::future::pending().await,
    }
}
