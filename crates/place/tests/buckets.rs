//! Places at an S3 server that is silent, slow or untrusted, or errs.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use allback_place::{Edition, Location, OBJECT_BYTES, Rights, Storage};
use rustls::crypto::ring;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

const SILENCE: &str = "";
const TOO_SLOW: &str = "400 Bad Request";
const FINE: &str = "200 OK";

fn edition() -> Edition {
    format!("000001-{0:016}-{0:016}", 0).try_into().unwrap()
}

/// A place whose server gives these answers, each on a connection of its own.
async fn place(answers: &'static [&str]) -> Storage {
    place_with(answers, &[]).await.0
}

/// The same with `more` variables, and the head of each request that it gets.
async fn place_with(
    answers: &'static [&str],
    more: &[(&str, &str)],
) -> (Storage, Receiver<String>) {
    let (heads, requests) = mpsc::channel();
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://tester:only-for-this-test@{}", server.local_addr().unwrap());
    thread::spawn(move || {
        for (&answer, link) in answers.iter().zip(server.incoming()) {
            let (mut link, heads) = (link.unwrap(), heads.clone());
            thread::spawn(move || {
                let lines = BufReader::new(&link).lines().map_while(Result::ok);
                _ = heads.send(lines.take_while(|it| !it.is_empty()).collect());
                if answer != SILENCE {
                    let headers = "ETag: \"1\"\r\nContent-Length: 0\r\nConnection: close";
                    write!(link, "HTTP/1.1 {answer}\r\n{headers}\r\n\r\n").unwrap();
                }
                _ = link.read_to_end(&mut Vec::new());
            });
        }
    });
    (Storage::create(location(&endpoint, more)).await.unwrap(), requests)
}

fn location(endpoint: &str, more: &[(&str, &str)]) -> Location {
    let variables = [
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_ACCESS_KEY_ID", "tester"),
        ("AWS_SECRET_ACCESS_KEY", "only-for-this-test"),
    ];
    Location::from("s3://bucket/x").with_variables([&variables, more].concat())
}

/// Starts a server, and says where.
fn serve(serve_one: impl Fn(TcpStream) + Clone + Send + 'static) -> SocketAddr {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = server.local_addr().unwrap();
    thread::spawn(move || {
        for link in server.incoming() {
            let serve_one = serve_one.clone();
            thread::spawn(move || serve_one(link.unwrap()));
        }
    });
    address
}

/// Reads a request, with a `pause` after each MiB of its body, and grants it.
fn grant(link: impl Read + Write, pause: Duration) -> io::Result<()> {
    let (mut link, mut len) = (BufReader::new(link), 0);
    for line in link.by_ref().lines() {
        match line?.to_lowercase().as_str() {
            "" => break,
            line => {
                len = line.strip_prefix("content-length: ").map_or(len, |it| it.parse().unwrap())
            }
        }
    }
    let mut body = link.take(len);
    while io::copy(&mut body.by_ref().take(1 << 20), &mut io::sink())? > 0 {
        thread::sleep(pause);
    }
    let headers = "ETag: \"1\"\r\nContent-Length: 0\r\nConnection: close";
    let link = body.get_mut().get_mut();
    write!(link, "HTTP/1.1 {FINE}\r\n{headers}\r\n\r\n").and_then(|()| link.flush())
}

async fn guest_of(storage: &Storage) -> Storage {
    let pass = storage.pass(Rights::default(), Duration::ZERO).await.unwrap().unwrap();
    Storage::enter(pass).await.unwrap()
}

/// Three objects take 48 s at 1 MiB a second.
#[tokio::test]
async fn a_worker_uploads_each_object_once_however_narrow_its_link() {
    static LINKS: AtomicUsize = AtomicUsize::new(0);
    let address = serve(|link| {
        let mut method = [0; 3];
        link.peek(&mut method).unwrap();
        LINKS.fetch_add(usize::from(&method == b"PUT"), Relaxed);
        _ = grant(link, Duration::from_secs(3));
    });
    let storage = Storage::create(location(&format!("http://{address}"), &[])).await.unwrap();
    let guest = guest_of(&storage).await;
    let writes = [1, 2, 3].map(|it| guest.write(edition(), vec![vec![it; OBJECT_BYTES].into()]));
    futures_util::future::try_join_all(writes).await.unwrap();
    assert_eq!(LINKS.load(Relaxed), 3);
}

#[tokio::test]
async fn a_worker_leaves_a_server_that_falls_silent_to_others() {
    let guest = guest_of(&place(&[FINE, SILENCE, SILENCE, SILENCE, SILENCE]).await).await;
    let began = Instant::now();
    guest.write(edition(), vec!["bytes".into()]).await.unwrap_err();
    assert!(began.elapsed() < Duration::from_secs(35));
}

#[tokio::test]
async fn an_error_names_its_deepest_cause() {
    let closed = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let storage = Storage::create(location(&format!("http://{closed}"), &[])).await.unwrap();
    let error = storage.write(edition(), vec!["bytes".into()]).await.unwrap_err().to_string();
    assert!(error.contains("refused"), "{error}");
}

#[tokio::test]
async fn a_bundle_of_authorities_is_trusted_alone_and_workers_get_its_certificates_but_no_key() {
    let folder = tempfile::tempdir().unwrap();
    let [own, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]));
    let (own, other) = (own.unwrap(), other.unwrap());
    let key = PrivateKeyDer::try_from(own.signing_key.serialize_der()).unwrap();
    #[allow(deprecated, reason = "it lacks only post-quantum algorithms")]
    let config = ServerConfig::builder_with_provider(ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = Arc::new(config.with_single_cert(vec![own.cert.der().clone()], key).unwrap());
    let address = serve(move |link| {
        let tls = ServerConnection::new(config.clone()).unwrap();
        _ = grant(StreamOwned::new(tls, link), Duration::ZERO);
    });
    let open = async |pem: String| {
        let bundle = folder.path().join("bundle");
        std::fs::write(&bundle, pem).unwrap();
        let more = [("AWS_CA_BUNDLE", bundle.to_str().unwrap())];
        Storage::create(location(&format!("https://{address}"), &more)).await
    };
    let write = async |it: &Storage| it.write(edition(), vec!["bytes".into()]).await;

    let storage = open(own.signing_key.serialize_pem() + &own.cert.pem()).await.unwrap();
    let error = open(String::new()).await.err().unwrap().to_string();
    assert!(error.starts_with("AWS_CA_BUNDLE"), "{error}");
    write(&storage).await.unwrap();
    write(&guest_of(&storage).await).await.unwrap();
    let pass = storage.pass(Rights::default(), Duration::ZERO).await.unwrap();
    let (pass, key) = (postcard::to_stdvec(&pass).unwrap(), own.signing_key.serialize_der());
    assert!(!pass.windows(key.len()).any(|it| it == key));

    let error = write(&open(other.cert.pem()).await.unwrap()).await.unwrap_err().to_string();
    assert!(error.contains("certificate"), "{error}");
}

#[tokio::test]
async fn one_bad_request_is_tried_again() {
    for answers in [&[TOO_SLOW, FINE], &[SILENCE, FINE]] {
        let (storage, began) = (place(answers).await, Instant::now());
        storage.write(edition(), vec!["bytes".into()]).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(30));
    }
}

#[tokio::test]
async fn a_worker_soon_gives_up_on_a_server_that_it_cannot_reach() {
    let pass =
        place(&[SILENCE]).await.pass(Rights::default(), Duration::ZERO).await.unwrap().unwrap();
    let error = Storage::enter(pass).await.err().unwrap().to_string();
    assert!(error.contains("no answer within 3 s"), "{error}");
}

#[tokio::test]
async fn a_worker_does_not_give_up_a_server_that_has_just_answered_and_is_busy_now() {
    let storage = place(&[FINE, SILENCE]).await;
    for _ in 0..2 {
        guest_of(&storage).await;
    }
}

#[tokio::test]
async fn a_worker_is_told_no_secret_and_can_write_only_what_its_pass_names() {
    let proxy = [
        ("AWS_PROXY_URL", "http://tester:only-for-this-test@127.0.0.1:1"),
        ("AWS_PROXY_EXCLUDES", "127.0.0.1"),
    ];
    let (storage, requests) = place_with(&[FINE; 3], &proxy).await;
    let object = Storage::name(edition(), vec!["named".into()]).await;
    let rights = Rights { writes: Some(&object), ..Rights::default() };
    let pass = storage.pass(rights, Duration::ZERO).await.unwrap().unwrap();
    assert!(
        !String::from_utf8_lossy(&postcard::to_stdvec(&pass).unwrap())
            .contains("only-for-this-test")
    );

    let guest = Storage::enter(pass).await.unwrap();
    for bytes in ["named", "other"] {
        guest.write(edition(), vec![bytes.into()]).await.unwrap();
        let request = requests.try_iter().last().unwrap();
        assert_eq!(request.contains("Signature="), bytes == "named", "{request}");
    }
}

#[tokio::test]
async fn no_worker_writes_what_is_to_be_encrypted() {
    let (storage, _) = place_with(&[], &[("AWS_SERVER_SIDE_ENCRYPTION", "AES256")]).await;
    assert!(storage.pass(Rights::default(), Duration::ZERO).await.unwrap().is_none());
}

#[tokio::test]
async fn a_virtual_host_gets_its_objects_under_the_prefix() {
    let (storage, requests) =
        place_with(&[FINE], &[("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true")]).await;
    storage.write(edition(), vec!["bytes".into()]).await.unwrap();
    let request = requests.recv().unwrap();
    assert!(request.starts_with("PUT /x/objects/"), "{request}");
}
