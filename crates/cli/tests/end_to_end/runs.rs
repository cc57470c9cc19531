//! `Client::run`.

use std::process::Command;

use allback::{Error, TableRef, Verdict};

use crate::harness::*;
use crate::tasks::{Do, pattern};

#[test]
#[ignore = "not a test: another runs it as its client"]
fn client_program() {
    if let Ok(join) = std::env::var("RUN_AT") {
        let client = connect(&join);
        client.run::<()>(&Do::Forever(client.put(vec![0]).unwrap())).unwrap();
    }
}

#[test]
fn it_gives_the_results_or_the_verdict_and_leaves_no_job() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 3");
    let client = up.client();
    let outcome = client.run::<TableRef>(&Do::Put { len: 1000 }).unwrap();
    assert!(*client.map(&outcome.results[0]).unwrap() == pattern(1000));
    assert_eq!(outcome.status.tally.finished, 1);
    assert!(matches!(client.run::<()>(&Do::Fail), Err(Error::NotDone(Verdict::Failed { .. }))));
    assert!(client.jobs().unwrap().is_empty());
}

#[test]
fn its_job_fails_once_its_client_has_been_killed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 3");
    let program = |patience| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "runs::client_program", "--ignored", "--nocapture"]);
        Process::capture(command.env("RUN_AT", &up.join).env("ALLBACK_RUN_PATIENCE", patience))
    };
    assert!(program("soon").finish().stderr.contains("BadPatience"));
    let (client, running) = (up.client(), program("5s"));
    eventually("its job runs", || client.jobs().unwrap().len() == 1);
    let job = client.job_with_id(client.jobs().unwrap()[0].id).unwrap();
    drop(running);
    assert!(failure(&job).contains("the client of its `run` has been gone"));
    up.expect_no_tables(&client);
}
