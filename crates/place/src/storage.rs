//! The files of a place, whatever keeps them.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, ClientOptions, ObjectStore, ObjectStoreExt, PutPayload,
    StaticCredentialProvider,
};
use serde::{Deserialize, Serialize};

use crate::location::{Address, key};
use crate::names::{CLAIMS, MANIFESTS, OBJECTS};
use crate::{Edition, Location, Object, PlaceError};

/// The library's 30 s are too few for several whole objects at once on a slow line.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// An open place. Clones share it. Its calls need a Tokio runtime.
#[derive(Clone)]
pub struct Storage {
    address: Arc<Address>,
    files: Arc<dyn ObjectStore>,
    s3: Option<AmazonS3>,
}

/// All that another machine needs to open a place. It has secrets, so it must never be saved or shown.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pass {
    address: Address,
    key_id: String,
    secret_key: String,
    token: Option<String>,
}

impl Storage {
    /// Opens a place that is to be read.
    pub async fn open(location: Location) -> Result<Storage, PlaceError> {
        blocking(|| Storage::at(location.resolve()?, None)).await
    }

    /// Opens a place that is to be written, and makes its folder if need be.
    pub async fn create(location: Location) -> Result<Storage, PlaceError> {
        let address = location.resolve()?;
        blocking(|| {
            if let Address::Folder(path) = &address {
                make_folder(path.as_ref()).map_err(|it| PlaceError::failed(&address, it))?;
            }
            Storage::at(address, None)
        })
        .await
    }

    /// Opens a place with the keys in `pass`. It never uses this machine's own, which its sender may not have.
    pub async fn enter(pass: Pass) -> Result<Storage, PlaceError> {
        let Pass { address, key_id, secret_key, token } = pass;
        blocking(|| Storage::at(address, Some(AwsCredential { key_id, secret_key, token }))).await
    }

    /// Makes a pass. The keys of a role expire, so it is good only for some minutes.
    pub async fn pass(&self) -> Result<Pass, PlaceError> {
        let (mut key_id, mut secret_key, mut token) = Default::default();
        if let Some(s3) = &self.s3 {
            let it = s3.credentials().get_credential().await.map_err(|it| self.failed("", it))?;
            (key_id, secret_key, token) =
                (it.key_id.clone(), it.secret_key.clone(), it.token.clone());
        }
        Ok(Pass { address: (*self.address).clone(), key_id, secret_key, token })
    }

    /// Whether this is the place that was once shown as `text`. A folder may have many paths.
    pub async fn is_at(&self, text: &str) -> bool {
        let is_alike = self.to_string() == text;
        let Address::Folder(root) = &*self.address else { return is_alike };
        let paths = [root.clone(), text.into()];
        let real = blocking(|| paths.map(fs::canonicalize)).await;
        is_alike || matches!(real, [Ok(own), Ok(other)] if own == other)
    }

    /// Gives an error unless the claim of `edition` can be seen from here. Another machine may have a
    /// different folder under the same path, and what it wrote there would be missing from the copy.
    pub async fn find_claim(&self, edition: Edition) -> Result<(), PlaceError> {
        let path = edition.claim();
        self.files.head(&Path::from(&*path)).await.map(drop).map_err(|it| self.failed(&path, it))
    }

    /// Writes `parts` as one object, which is durable when this returns.
    pub async fn write(&self, edition: Edition, parts: Vec<Bytes>) -> Result<Object, PlaceError> {
        let bytes = PutPayload::from_iter(parts);
        let len = bytes.content_length() as u64;
        let object = Object { edition, blake3: hash(bytes.clone()).await, len };
        self.put(&object.path(), bytes).await.map(|()| object)
    }

    /// Reads an object, and checks it.
    pub async fn read(&self, object: &Object) -> Result<Bytes, PlaceError> {
        let bytes = self.get(&object.path(), object.len).await?;
        if bytes.len() as u64 != object.len || hash(bytes.clone().into()).await != object.blake3 {
            return Err(self.damaged(&object.path(), "does not match its checksum"));
        }
        Ok(bytes)
    }

    pub(crate) async fn put(&self, path: &str, bytes: PutPayload) -> Result<(), PlaceError> {
        self.files.put(&path.into(), bytes).await.map(drop).map_err(|it| self.failed(path, it))
    }

    pub(crate) async fn get(&self, path: &str, max_len: u64) -> Result<Bytes, PlaceError> {
        match self.files.get(&path.into()).await {
            Ok(file) if file.meta.size > max_len => Err(self.damaged(path, "has the wrong size")),
            Ok(file) => file.bytes().await.map_err(|it| self.failed(path, it)),
            Err(object_store::Error::NotFound { .. }) => Err(self.damaged(path, "is missing")),
            Err(error) => Err(self.failed(path, error)),
        }
    }

    pub(crate) async fn remove(&self, path: String) -> Result<(), PlaceError> {
        match self.files.delete(&Path::from(&*path)).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(self.failed(&path, error)),
        }
    }

    /// Every edition that is being written, or has been.
    pub(crate) async fn editions(&self) -> Result<Vec<Edition>, PlaceError> {
        // A claim goes after its manifest has come. In the other order, an edition could slip between the two.
        Ok([self.editions_in(CLAIMS).await?, self.editions_in(MANIFESTS).await?].concat())
    }

    pub(crate) async fn editions_in(&self, folder: &str) -> Result<Vec<Edition>, PlaceError> {
        self.list(folder, |name, _| Edition::parse(name)).await
    }

    pub(crate) async fn objects(&self) -> Result<Vec<Object>, PlaceError> {
        self.list(OBJECTS, Object::parse).await
    }

    /// Removes what writers up to `edition` were killed over. The library calls such a file `NAME#1`, and
    /// neither lists nor removes it.
    pub(crate) async fn remove_half_written(&self, edition: Edition) {
        let Address::Folder(root) = (*self.address).clone() else { return };
        let edition_of = |name: &str| {
            let (name, _) = name.rsplit_once('#')?;
            Edition::parse(name).or(Object::parse(name, 0).map(|it| it.edition))
        };
        blocking(move || {
            let folders =
                [CLAIMS, MANIFESTS, OBJECTS].map(|it| std::path::Path::new(&root).join(it));
            for file in folders.iter().flat_map(fs::read_dir).flatten().flatten() {
                if file.file_name().to_str().and_then(edition_of).is_some_and(|it| it <= edition) {
                    _ = fs::remove_file(file.path());
                }
            }
        })
        .await
    }

    pub(crate) fn damaged(&self, path: &str, fault: &'static str) -> PlaceError {
        PlaceError::Damaged { path: self.show(path), fault }
    }

    pub(crate) fn show(&self, path: &str) -> String {
        format!("{}/{path}", self.to_string().trim_end_matches('/'))
    }

    fn failed(&self, path: &str, cause: object_store::Error) -> PlaceError {
        PlaceError::failed(self.show(path), cause)
    }

    async fn list<T: Send + 'static>(
        &self,
        folder: &str,
        parse: fn(&str, u64) -> Option<T>,
    ) -> Result<Vec<T>, PlaceError> {
        // The library would fail the whole list over one name that it cannot spell, in a file that is not ours.
        if let Address::Folder(root) = &*self.address {
            let path = std::path::Path::new(root).join(folder);
            let list = blocking(move || list_folder(&path, parse)).await;
            return list.map_err(|it| PlaceError::failed(self.show(folder), it));
        }
        let list = self.files.list_with_delimiter(Some(&folder.into())).await;
        let files = list.map_err(|it| self.failed(folder, it))?.objects;
        Ok(files.iter().filter_map(|it| parse(it.location.filename()?, it.size)).collect())
    }

    fn at(address: Address, keys: Option<AwsCredential>) -> Result<Storage, PlaceError> {
        let failed = |cause: object_store::Error| PlaceError::failed(&address, cause);
        let (files, s3): (Arc<dyn ObjectStore>, _) = match &address {
            Address::Folder(path) => {
                fs::read_dir(path).map_err(|it| PlaceError::failed(&address, it))?;
                let folder = LocalFileSystem::new_with_prefix(path).map_err(failed)?;
                (Arc::new(folder.with_fsync(true)), None)
            }
            Address::S3 { bucket, prefix, settings } => {
                let mut builder = s3_builder(settings)?.with_bucket_name(bucket);
                if let Some(keys) = keys {
                    builder =
                        builder.with_credentials(Arc::new(StaticCredentialProvider::new(keys)));
                }
                let s3 = builder.build().map_err(failed)?;
                let prefix = Path::parse(prefix).map_err(|it| failed(it.into()))?;
                (Arc::new(PrefixStore::new(s3.clone(), prefix)), Some(s3))
            }
        };
        Ok(Storage { address: Arc::new(address), files, s3 })
    }
}

impl fmt::Display for Storage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}

fn s3_builder<'a>(
    settings: impl IntoIterator<Item = (&'a String, &'a String)>,
) -> Result<AmazonS3Builder, PlaceError> {
    use AmazonS3ConfigKey::{Client, DisableBulkDelete, Endpoint, S3Endpoint};
    // The library's HTTP client panics if the process has none. One that the program has chosen stays.
    #[allow(deprecated, reason = "it lacks only post-quantum algorithms")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let options = ClientOptions::new().with_timeout(REQUEST_TIMEOUT);
    // Not every server that speaks S3 has the request for removing many objects.
    let mut builder =
        AmazonS3Builder::new().with_client_options(options).with_config(DisableBulkDelete, "true");
    for (key, value) in settings.into_iter().filter_map(|(name, value)| Some((key(name)?, value))) {
        builder = builder.with_config(key, value);
    }
    let endpoint = builder.get_config_value(&S3Endpoint).or(builder.get_config_value(&Endpoint));
    let Some(endpoint) = endpoint else { return Ok(builder) };
    match reqwest::Url::parse(&endpoint) {
        Ok(url) if url.scheme() == "https" => Ok(builder.with_config(S3Endpoint, url)),
        // Such an address needs no certificates, and a small container has none.
        Ok(url) if url.scheme() == "http" => Ok(builder
            .with_config(S3Endpoint, url)
            .with_config(Client(ClientConfigKey::AllowHttp), "true")
            .with_config(Client(ClientConfigKey::NoSystemCertificates), "true")),
        _ => Err(PlaceError::BadAddress("AWS_ENDPOINT_URL must be like https://HOST:PORT".into())),
    }
}

/// Looks only at the files whose names `parse` knows.
fn list_folder<T>(path: &std::path::Path, parse: fn(&str, u64) -> Option<T>) -> io::Result<Vec<T>> {
    let mut found = Vec::new();
    for entry in if_there(fs::read_dir(path))?.into_iter().flatten() {
        if let Some(name) = entry?.file_name().to_str().filter(|it| parse(it, 0).is_some())
            && let Some(file) = if_there(fs::metadata(path.join(name)))?
        {
            found.extend(parse(name, file.len()));
        }
    }
    Ok(found)
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Makes a folder so that a loss of power cannot take it away, with all that is saved in it.
fn make_folder(path: &std::path::Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.exists()) else { return Ok(()) };
    make_folder(parent)?;
    match fs::create_dir(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => fs::File::open(parent)?.sync_all(),
    }
}

async fn hash(bytes: PutPayload) -> blake3::Hash {
    blocking(move || {
        let mut hasher = blake3::Hasher::new();
        bytes.iter().for_each(|part| _ = hasher.update(part));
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
