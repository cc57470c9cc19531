//! Places at an S3 server that is silent, or errs.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use allback_place::{Edition, Location, Storage};

const SILENCE: &str = "";
const TOO_SLOW: &str = "400 Bad Request";
const FINE: &str = "200 OK";

/// A place whose server gives these answers, each on a connection of its own.
async fn place(answers: &'static [&str]) -> Storage {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", server.local_addr().unwrap());
    thread::spawn(move || {
        for (&answer, link) in answers.iter().zip(server.incoming()) {
            let mut link = link.unwrap();
            thread::spawn(move || {
                BufReader::new(&link).lines().find(|it| it.as_ref().is_ok_and(String::is_empty));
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
    Storage::create(Location::from("s3://bucket/x").with_variables(variables)).await.unwrap()
}

#[tokio::test]
async fn one_bad_request_is_tried_again() {
    let edition: Edition = format!("000001-{0:016}-{0:016}", 0).try_into().unwrap();
    for answers in [&[TOO_SLOW, FINE], &[SILENCE, FINE]] {
        let (storage, began) = (place(answers).await, Instant::now());
        storage.write(edition, vec!["bytes".into()]).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(30));
    }
}

#[tokio::test]
async fn a_worker_soon_gives_up_on_a_server_that_it_cannot_reach() {
    let pass = place(&[SILENCE]).await.pass().await.unwrap();
    let error = Storage::enter(pass).await.err().unwrap().to_string();
    assert!(error.contains("no answer within 3 s"), "{error}");
}
