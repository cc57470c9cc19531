//! Places at an S3 server that is silent, or errs.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use allback_place::{Edition, Location, Rights, Storage};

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
    let variables = [
        ("AWS_ENDPOINT_URL", &*endpoint),
        ("AWS_ACCESS_KEY_ID", "tester"),
        ("AWS_SECRET_ACCESS_KEY", "only-for-this-test"),
    ];
    let location = Location::from("s3://bucket/x").with_variables([&variables, more].concat());
    (Storage::create(location).await.unwrap(), requests)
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
