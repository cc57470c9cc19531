//! `deploy/spot/allback-notice`, against a mock of each cloud's metadata service on loopback.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use crate::harness::*;

const HANDLER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/spot/allback-notice");
/// The notice comes after so many requests.
const CALM_REQUESTS: usize = 4;

fn answer(request: &str, has_notice: bool) -> Option<String> {
    let has = |words: [&str; 2]| words.iter().all(|it| request.contains(it));
    if has(["PUT /latest/api/token", "ttl-seconds"]) {
        Some("secret".into())
    } else if has(["spot/instance-action", "token: secret"]) {
        has_notice.then(|| r#"{"action": "terminate"}"#.into())
    } else if has(["compute/name", "Metadata:"]) {
        Some("own".into())
    } else if has(["scheduledevents", "Metadata:"]) {
        let machine = if has_notice { "own" } else { "other" };
        Some(format!(r#"{{"Events": [{{"EventType": "Preempt", "Resources": ["{machine}"]}}]}}"#))
    } else if has(["instance/preempted", "Metadata-Flavor: Google"]) {
        Some(if has_notice { "TRUE" } else { "FALSE" }.into())
    } else {
        None
    }
}

#[test]
fn the_handler_runs_its_command_at_each_clouds_notice_and_no_sooner() {
    for cloud in ["aws", "azure", "gcp"] {
        let mock = TcpListener::bind("127.0.0.1:0").unwrap();
        let (url, requests) = (format!("http://{}", mock.local_addr().unwrap()), Arc::default());
        let counted = Arc::<AtomicUsize>::clone(&requests);
        thread::spawn(move || {
            for mut stream in mock.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let request = Vec::from_iter(lines.take_while(|it| !it.is_empty())).join("\n");
                let body =
                    answer(&request, counted.fetch_add(1, Ordering::SeqCst) >= CALM_REQUESTS);
                let code = if body.is_some() { 200 } else { 404 };
                _ = write!(stream, "HTTP/1.0 {code} \r\n\r\n{}", body.unwrap_or_default());
            }
        });
        let ran = run(Command::new(HANDLER).args([cloud, &url, "echo", "drain"]));
        assert_eq!((ran.code, &*ran.stdout), (Some(0), "drain\n"), "{cloud}");
        assert!(requests.load(Ordering::SeqCst) > CALM_REQUESTS, "{cloud} had no notice yet");
    }
}

#[test]
fn the_handler_hears_a_slow_answer_while_other_questions_hang() {
    let mock = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", mock.local_addr().unwrap());
    thread::spawn(move || {
        // Each comes a second after the last.
        let mut asked = Vec::from_iter(mock.incoming().flatten().take(6));
        BufReader::new(&asked[1]).lines().map_while(Result::ok).find(String::is_empty);
        _ = write!(asked[1], "HTTP/1.0 200 \r\n\r\nTRUE");
    });
    let ran = run(Command::new("timeout").args(["40", HANDLER, "gcp", &url, "echo", "drain"]));
    assert_eq!((ran.code, &*ran.stdout), (Some(0), "drain\n"));
}

#[test]
fn the_handler_fails_at_once_if_it_could_never_hear_or_heed_a_notice() {
    let mock = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", mock.local_addr().unwrap());
    for (path, missing) in [("/nowhere", "curl"), (&std::env::var("PATH").unwrap(), "no-drain")] {
        let mut handler = Command::new("timeout");
        handler.args(["10", "env", &format!("PATH={path}"), HANDLER, "gcp", &url, "no-drain"]);
        let ran = run(&mut handler);
        assert_eq!((ran.code, ran.stderr), (Some(2), format!("{missing} is not installed\n")));
    }
}
