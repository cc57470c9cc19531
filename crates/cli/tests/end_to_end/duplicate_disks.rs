//! Two workers have copies of one data folder, as after cloning a machine.

use std::fs;
use std::time::Duration;

use allback::Client;

use crate::harness::*;

const SEARCH: &str = "bench search --tasks 2000 --depth 20 --task-ms 10 --json";

/// Starts a worker on a folder of this name, which has the same disk id as all the others.
fn start_duplicate(turn: &Turn, up: &Up, name: &str, bank: u16) -> Process {
    fs::create_dir_all(turn.path(name)).unwrap();
    fs::write(turn.path(name).join("disk-00000000000000aa.v2"), "").unwrap();
    let args = format!("worker --slots 4 --bank {bank} --domain {name}");
    Process::start(up.command(&args).arg("--dir").arg(turn.path(name)))
}

fn is_working(client: &Client, worker: &Process) -> bool {
    let mut workers = client.status().unwrap().banks.into_iter().flat_map(|bank| bank.workers);
    workers.any(|it| it.pid == worker.pid())
}

#[track_caller]
fn expect_named(client: &Client, duplicate: &Process) {
    within(30, "the status names the duplicate", || {
        let waits = client.status().unwrap().waits;
        let is_named = |what: String| what.starts_with(&format!("process {} ", duplicate.pid()));
        waits.iter().any(|wait| wait.kind() == "own_folder" && is_named(wait.what()))
    });
    assert!(!is_working(client, duplicate));
}

#[test]
fn the_first_keeps_working_and_its_duplicate_waits_until_it_is_gone() {
    for bank_of_duplicate in [0, 1] {
        let turn = Turn::take();
        let up = Up::new(&turn, "--banks 2 --workers 2 --slots 4");
        let (client, first) = (up.client(), start_duplicate(&turn, &up, "first", 0));
        eventually("the first works", || is_working(&client, &first));
        // Until the other bank has the disk list, it is the story below.
        std::thread::sleep(Duration::from_millis(500));
        let duplicate = start_duplicate(&turn, &up, "duplicate", bank_of_duplicate);
        expect_named(&client, &duplicate);
        assert_eq!(up.run(SEARCH).json()["tasks"], 2000);
        assert_eq!(total(&client, |bank| bank.totals.fenced), 0);

        drop(first);
        within(15, "the duplicate takes over", || is_working(&client, &duplicate));
        assert_eq!(client.status().unwrap().waits, []);
    }
}

#[test]
fn of_duplicates_that_join_at_once_one_stays() {
    for banks in [[0, 0], [0, 1]] {
        let turn = Turn::take();
        let up = Up::new(&turn, "--banks 2 --workers 2 --slots 4");
        let client = up.client();
        // Their hellos wait together for the banks to wake.
        up.pids("bank").into_iter().for_each(|pid| signal(pid, libc::SIGSTOP));
        let duplicates =
            [0, 1].map(|n| start_duplicate(&turn, &up, &format!("duplicate-{n}"), banks[n]));
        std::thread::sleep(Duration::from_millis(300));
        up.pids("bank").into_iter().for_each(|pid| signal(pid, libc::SIGCONT));

        within(60, "one is turned away", || !client.status().unwrap().waits.is_empty());
        expect_named(&client, &duplicates[usize::from(is_working(&client, &duplicates[0]))]);
        assert!(duplicates.iter().any(|duplicate| is_working(&client, duplicate)));
        assert!(total(&client, |bank| bank.totals.fenced) <= 1);
    }
}

#[test]
fn a_restarted_worker_does_not_wait_for_its_own_lease() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1 ALLBACK_LEASE_MS=600000");
    let client = up.client();
    for restarts in 0..3 {
        let worker = start_duplicate(&turn, &up, "only", 0);
        within(10, "it is back", || is_working(&client, &worker));
        assert_eq!(total(&client, |bank| bank.totals.fenced), restarts);
    }
}
