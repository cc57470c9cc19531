//! A place at an S3 address.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::signer::{Method, Signer, Url};
use object_store::{
    Certificate, ClientConfigKey, ClientOptions, Error, ObjectStore, ObjectStoreExt, PutPayload,
};
use tokio::time::{Instant, sleep};

use crate::answers::Answers;
use crate::line::Line;
use crate::location::{Address, key};
use crate::names::Name;
use crate::signed::SignedRequests;
use crate::{OBJECT_BYTES, PlaceError};

/// How much of the [line's time](crate::line) the first try of a request has: this, and a second for so many bytes. Each
/// further try has three times more.
const PATIENCE: (Duration, u64) = (Duration::from_secs(10), 512 << 10);
const TRIES: u32 = 3;
const PAUSE: Duration = Duration::from_millis(200);
/// A server's clock may be ahead by this much, and still takes requests.
const CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);

static LINE: Line = Line::new();
static ANSWERS: Answers = Answers::new();

#[derive(Clone)]
pub(crate) struct Bucket {
    s3: AmazonS3,
    prefix: Path,
    /// Tells the way to its server from any other.
    server: u64,
    /// The longest that a request has taken, so that a slow line loses only its first tries.
    slowest_ms: Arc<AtomicU64>,
}

impl Bucket {
    /// It may block, to read certificates.
    pub fn open(address: &Address, signed: Option<SignedRequests>) -> Result<Bucket, PlaceError> {
        let Address::S3 { bucket, prefix, settings, authorities } = address else {
            panic!("it is a folder")
        };
        let mut options = ClientOptions::new().with_no_system_certificates(!authorities.is_empty());
        for der in authorities {
            let root = Certificate::from_der(der).map_err(|it| PlaceError::failed(address, it))?;
            options = options.with_root_certificate(root);
        }
        let mut builder = builder(settings, options)?.with_bucket_name(bucket);
        if let Some(signed) = signed {
            builder = builder.with_skip_signature(true).with_http_connector(signed);
        }
        let s3 = builder.build().map_err(|it| PlaceError::failed(address, it))?;
        let prefix = Path::parse(prefix).map_err(|it| PlaceError::failed(address, it))?;
        let server = BuildHasherDefault::<DefaultHasher>::new().hash_one((bucket, settings));
        Ok(Bucket { s3, prefix, server, slowest_ms: Arc::default() })
    }

    pub async fn sign(
        &self,
        requests: Vec<(Method, Name)>,
        lasts: Duration,
    ) -> io::Result<SignedRequests> {
        let mut signed = SignedRequests::default();
        for (method, name) in requests {
            let url =
                self.s3.signed_url(method.clone(), &self.path(name), lasts + CLOCK_SKEW).await;
            signed.add(&method, url.map_err(io::Error::other)?);
        }
        Ok(signed)
    }

    /// Returns once the server has given any answer.
    pub async fn knock(&self) -> io::Result<()> {
        _ = self.s3.head(&self.prefix.clone().join("knock")).await;
        ANSWERS.note(self.server, Instant::now());
        Ok(())
    }

    /// Whether its server has, to any request of this process.
    pub fn has_lately_answered(&self) -> bool {
        ANSWERS.is_recent(self.server, Instant::now())
    }

    pub async fn find(&self, name: Name) -> io::Result<()> {
        let path = self.path(name);
        self.request(0, || self.s3.head(&path)).await.map(drop)
    }

    pub async fn put(&self, name: Name, parts: Vec<Bytes>) -> io::Result<()> {
        let (path, bytes) = (self.path(name), PutPayload::from_iter(parts));
        let len = bytes.content_length() as u64;
        self.request(len, || self.s3.put(&path, bytes.clone())).await.map(drop)
    }

    /// Says whether the file is younger than `most_age`. Only another upload would make it so.
    pub async fn freshen(&self, name: Name, most_age: Duration) -> io::Result<bool> {
        let path = self.path(name);
        let written = self.request(0, || self.s3.head(&path)).await?.last_modified.timestamp();
        let age = (UNIX_EPOCH + Duration::from_secs(written.max(0) as u64)).elapsed();
        Ok(age.unwrap_or_default() < most_age)
    }

    /// Gives nothing for a file that is over `max_len`.
    pub async fn get(&self, name: Name, max_len: u64) -> io::Result<Option<Bytes>> {
        let path = self.path(name);
        let get = || async {
            let file = self.s3.get(&path).await?;
            if file.meta.size > max_len { Ok(None) } else { file.bytes().await.map(Some) }
        };
        self.request(max_len.min(OBJECT_BYTES as u64), get).await
    }

    pub async fn remove(&self, name: Name) -> io::Result<()> {
        let path = self.path(name);
        self.request(0, || self.s3.delete(&path)).await
    }

    pub async fn list<T>(
        &self,
        folder: &str,
        parse: fn(&str, u64) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        let path = self.prefix.clone().join(folder);
        // A long list takes many requests.
        let list =
            self.request(OBJECT_BYTES as u64 / 2, || self.s3.list_with_delimiter(Some(&path)));
        let files = list.await?.objects;
        Ok(files.iter().filter_map(|it| parse(it.location.filename()?, it.size)).collect())
    }

    fn path(&self, name: Name) -> Path {
        self.prefix.clone().join(name.folder).join(name.file)
    }

    /// Each request is harmless to repeat. The library repeats none that has met silence, or status 400.
    async fn request<T, F: Future<Output = Result<T, Error>>>(
        &self,
        bytes: u64,
        request: impl Fn() -> F,
    ) -> io::Result<T> {
        let slowest = Duration::from_millis(self.slowest_ms.load(Relaxed));
        let mut patience = (PATIENCE.0 + Duration::from_secs(bytes / PATIENCE.1)).max(2 * slowest);
        let mut tries = 0;
        loop {
            let began = Instant::now();
            let error = match LINE.carry(bytes, patience, request()).await {
                Some((Ok(outcome), took)) => {
                    ANSWERS.note(self.server, Instant::now());
                    self.slowest_ms.fetch_max(took.as_millis() as u64, Relaxed);
                    return Ok(outcome);
                }
                Some((Err(error @ Error::NotFound { .. }), _)) => {
                    return Err(io::Error::new(ErrorKind::NotFound, error));
                }
                Some((Err(error @ Error::Generic { .. }), _)) => io::Error::other(error),
                Some((Err(refusal), _)) => return Err(io::Error::other(refusal)),
                None => crate::error::silence(began.elapsed()),
            };
            tries += 1;
            if tries == TRIES {
                return Err(error);
            }
            patience *= 3;
            sleep(PAUSE).await;
        }
    }
}

fn builder(
    settings: &BTreeMap<String, String>,
    options: ClientOptions,
) -> Result<AmazonS3Builder, PlaceError> {
    use AmazonS3ConfigKey::{Client, DisableBulkDelete, Endpoint, S3Endpoint};
    // The library's HTTP client panics if the process has none. One that the program has chosen stays.
    #[allow(deprecated, reason = "it lacks only post-quantum algorithms")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    // Its 30 s are too few for several whole objects at once on a slow line. Each call has a limit of our own.
    let options = options.with_timeout_disabled();
    // Not every server that speaks S3 has the request for removing many objects.
    let mut builder =
        AmazonS3Builder::new().with_client_options(options).with_config(DisableBulkDelete, "true");
    for (key, value) in settings.iter().filter_map(|(name, value)| Some((key(name)?, value))) {
        builder = builder.with_config(key, value);
    }
    let endpoint = builder.get_config_value(&S3Endpoint).or(builder.get_config_value(&Endpoint));
    let Some(endpoint) = endpoint else { return Ok(builder) };
    // S3 has no use for a password there, and errors would show it. With virtual hosts, a last slash would be doubled.
    let plain = |url: Url| url.origin().ascii_serialization() + url.path().trim_end_matches('/');
    match Url::parse(&endpoint) {
        Ok(url) if url.scheme() == "https" => Ok(builder.with_config(S3Endpoint, plain(url))),
        // Such an address needs no certificates, and a small container has none.
        Ok(url) if url.scheme() == "http" => Ok(builder
            .with_config(S3Endpoint, plain(url))
            .with_config(Client(ClientConfigKey::AllowHttp), "true")
            .with_config(Client(ClientConfigKey::NoSystemCertificates), "true")),
        _ => Err(PlaceError::BadAddress("AWS_ENDPOINT_URL must be like https://HOST:PORT".into())),
    }
}

/// The settings without any secret, unless some of those add to a request what its signature would not cover.
pub(crate) fn settings_for_workers(
    settings: &BTreeMap<String, String>,
) -> Option<BTreeMap<String, String>> {
    use AmazonS3ConfigKey as Key;
    let endpoint = builder(settings, ClientOptions::new()).ok()?.get_config_value(&Key::S3Endpoint);
    let mut public = BTreeMap::from_iter(endpoint.map(|it| ("AWS_ENDPOINT_URL".into(), it)));
    for (name, value) in settings {
        match key(name)? {
            Key::Encryption(_) | Key::S3Express | Key::SkipSignature if value != "false" => {
                return None;
            }
            // The address of a proxy may have a password.
            Key::Client(_) if value.contains('@') => {}
            Key::Client(_)
            | Key::Region
            | Key::DefaultRegion
            | Key::VirtualHostedStyleRequest
            | Key::UseDualstackEndpoint => _ = public.insert(name.clone(), value.clone()),
            _ => {}
        }
    }
    Some(public)
}
