//! Upgrades of a cluster whose stop has not reached every folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use serde_json::Value;

use crate::golden::{UNSTOPPED, succeed, unpack};
use crate::harness::*;

const STEP: &str = "run `allback stop`";

/// Gives an earlier release's cluster of two banks, and a folder of bank 1 that it has not stopped.
fn old_cluster(turn: &Turn) -> (PathBuf, PathBuf) {
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/6d647472.tar.xz");
    let (cluster, unstopped) = (unpack(Path::new(archive), turn), turn.path("unstopped"));
    copy(&cluster.join(UNSTOPPED), &unstopped);
    (cluster, unstopped)
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    succeed(Command::new("cp").arg("-a").args([from, to]));
}

fn restore(backup: &Path, turn: &Turn) -> Ran {
    _ = fs::remove_dir_all(turn.path("new"));
    run(allback("restore --json --name one --dir").args([&turn.path("new"), backup]))
}

fn addresses(cluster: &Path, bank: usize) -> Vec<String> {
    let layout: Value =
        serde_json::from_slice(&fs::read(cluster.join("layout.json")).unwrap()).unwrap();
    layout["banks"][bank].as_array().unwrap().iter().map(|it| format!("127.0.0.1:{it}")).collect()
}

#[test]
fn no_bank_is_converted_if_a_later_one_was_not_stopped() {
    let turn = Turn::take();
    let ((cluster, unstopped), before) = (old_cluster(&turn), turn.path("before"));
    copy(&unstopped, &cluster.join("bank-1-1"));
    copy(&cluster, &before);
    restore(&cluster, &turn).assert_error(STEP);
    let mut up = Process::capture(allback("up --dir").arg(&cluster));
    within(30, "`up` has ended", || !up.is_running());
    up.finish().assert_error(STEP);
    succeed(Command::new("diff").arg("-r").args([&cluster, &before]));
}

#[test]
fn the_backup_of_a_machine_is_restored_though_one_of_its_replicas_missed_the_stop() {
    let turn = Turn::take();
    let ((cluster, unstopped), backup) = (old_cluster(&turn), turn.path("backup"));
    fs::create_dir(&backup).unwrap();
    copy(&cluster.join("bank-0-0"), &backup.join("first"));
    copy(&unstopped, &backup.join("second"));
    let restored = restore(&backup, &turn);
    assert_eq!(restored.json()["replicas"], 1);
    assert!(restored.stderr.contains("backup/second"), "{restored:?}");
}

#[test]
fn what_a_retired_bank_has_left_behind_holds_up_no_start_and_no_restore() {
    let turn = Turn::take();
    let (cluster, unstopped) = old_cluster(&turn);
    fs::remove_dir_all(&cluster).unwrap();
    let up = Up::new(&turn, "--banks 2 --workers 1");
    up.run("retire 1 --json").json();
    up.run("stop --json").json();
    up.process.finish();
    (0..3).for_each(|seat| copy(&unstopped, &cluster.join(format!("bank-1-{seat}"))));
    assert_eq!(restore(&cluster, &turn).json()["replicas"], 3);
    fs::remove_dir_all(&cluster).unwrap();
    fs::rename(turn.path("new"), &cluster).unwrap();
    // First from a log, and then from a portable state.
    for _ in 0..2 {
        let up = Up::new(&turn, "");
        up.run("stop --json").json();
        up.process.finish();
    }
}

#[test]
fn a_bank_that_cannot_start_under_this_release_can_go_back() {
    let turn = Turn::take();
    let (cluster, _) = old_cluster(&turn);
    let (join, seats) = (addresses(&cluster, 0).join(","), addresses(&cluster, 1));
    let file = cluster.join("bank-1-0/portable-state");
    let state = fs::read(&file).unwrap();
    fs::remove_dir_all(cluster.join("bank-1-1")).unwrap();
    // The second time, it has a restart token.
    for _ in 0..2 {
        let [mut stopped, _empty, outdated] = [0, 1, 2].map(|seat| {
            let mut bank =
                allback(&format!("bank --bank 1 --join {join} --listen {} --dir", seats[seat]));
            Process::capture(bank.arg(cluster.join(format!("bank-1-{seat}"))))
        });
        outdated.finish().assert_error(STEP);
        assert!(stopped.is_running() && fs::read(&file).is_ok_and(|it| it == state));
    }
}

#[test]
fn a_spare_whose_folder_needs_another_release_stays() {
    let turn = Turn::take();
    let (cluster, unstopped) = old_cluster(&turn);
    let up = Up::with_test_tasks(&turn, "--slots 4");
    let (address, peers) = (free_address(), addresses(&cluster, 1).join(","));
    let mut spare = up.command(&format!("bank --bank 1 --listen {address} --peers {peers}"));
    let mut spare = Process::start(spare.arg("--dir").arg(&unstopped));
    thread::sleep(Duration::from_secs(13));
    assert!(spare.is_running());
    assert!(!unstopped.join("damaged-000000000001").exists());
}
