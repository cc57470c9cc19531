//! Clusters that earlier releases have written and stopped. `../golden/make.sh` makes them.
//!
//! If this fails after a change to a bank's state, see `crates/bank/src/bank/portable/mod.rs`.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::*;
use crate::stops::expect_voters;
use crate::{annex, attic, cellar, estate, wing};

/// The replica whose folder is as the old release left it, without a stop.
pub const UNSTOPPED: &str = "bank-1-2";
/// Its release had none of what the annex uses.
const FORMAT_1: &str = "fac8da89.tar.xz";
/// Its release had none of what the wing uses.
const FORMAT_2: &str = "6d647472.tar.xz";
/// Its release had none of what the attic uses.
const FIRST_OF_FORMAT_3: &str = "6b514bc1.tar.xz";

#[test]
fn the_jobs_of_every_earlier_release_finish_exactly() {
    for archive in archives() {
        let turn = Turn::take();
        unpack(&archive, &turn);
        finish(&archive, &turn);
    }
}

#[test]
fn the_backups_of_every_earlier_release_can_be_restored() {
    for archive in archives() {
        let turn = Turn::take();
        let (cluster, backup) = (unpack(&archive, &turn), turn.path("backup"));
        fs::rename(&cluster, &backup).unwrap();
        let restored = run(allback("restore --json --name one --dir").args([&cluster, &backup]));
        assert_eq!(restored.json(), json!({ "replicas": 5, "workers": 2 }));
        finish(&archive, &turn);
    }
}

#[test]
fn open_escrows_and_a_protected_job_of_an_earlier_release_finish_exactly() {
    finish_cellars(false);
}

#[test]
fn a_protected_job_goes_back_to_the_backup_that_an_earlier_release_made() {
    finish_cellars(true);
}

fn finish_cellars(are_disks_lost: bool) {
    for archive in archives_in("golden/cellars") {
        let turn = Turn::take();
        let cluster = unpack(&archive, &turn);
        for worker in (0..3).filter(|_| are_disks_lost) {
            fs::remove_dir_all(cluster.join(format!("worker-{worker}"))).unwrap();
        }
        let up = Up::with_test_tasks(&turn, "--slots 4");
        let client = up.client();
        cellar::check(&client, &turn.path("place"), are_disks_lost.into());
        up.expect_no_tables(&client);
    }
}

#[test]
fn a_folder_that_was_not_stopped_is_left_as_it_is_with_an_error_that_gives_the_step() {
    let turn = Turn::take();
    let (cluster, before) = (unpack(&archives()[0], &turn), turn.path("before"));
    for replica in ["bank-0-0", "bank-0-1", "bank-0-2"].map(|name| cluster.join(name)) {
        fs::remove_dir_all(&replica).unwrap();
        succeed(Command::new("cp").arg("-a").args([cluster.join(UNSTOPPED), replica]));
    }
    succeed(Command::new("cp").arg("-a").args([&cluster, &before]));
    let step = "run `allback stop`";
    run(allback("up --dir").arg(&cluster)).assert_error(step);
    run(allback("restore --name one --dir").args([&turn.path("new"), &cluster])).assert_error(step);
    let mut alone = allback(&format!(
        "bank --bank 1 --join {} --listen {} --dir",
        free_address(),
        free_address()
    ));
    run(alone.arg(cluster.join(UNSTOPPED))).assert_error(step);
    succeed(Command::new("diff").arg("-r").args([&cluster, &before]));
}

fn finish(archive: &Path, turn: &Turn) {
    let up = Up::with_test_tasks(turn, "--slots 4");
    let client = up.client();
    expect_voters(&client, 6);
    let is_none_of = |names: &[&str]| !names.iter().any(|it| archive.ends_with(it));
    if is_none_of(&[FORMAT_1]) {
        annex::check(&client);
    }
    if is_none_of(&[FORMAT_1, FORMAT_2]) {
        wing::check(&client);
    }
    if is_none_of(&[FORMAT_1, FORMAT_2, FIRST_OF_FORMAT_3]) {
        attic::check(&client);
    }
    estate::check(&client);
    up.expect_no_tables(&client);
    assert!(up.dir.join(UNSTOPPED).join("damaged-000000000001/end-of-log").exists());
}

fn archives() -> Vec<PathBuf> {
    archives_in("golden")
}

fn archives_in(folder: &str) -> Vec<PathBuf> {
    let files =
        fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(folder)).unwrap();
    let mut archives = Vec::from_iter(files.map(|it| it.unwrap().path()));
    archives.retain(|it| it.extension().is_some_and(|it| it == "xz"));
    assert!(!archives.is_empty());
    archives
}

/// Gives the folder of the cluster, which has been moved to ports that are free.
pub fn unpack(archive: &Path, turn: &Turn) -> PathBuf {
    succeed(Command::new("tar").arg("-xf").arg(archive).current_dir(turn.path("")));
    let (cluster, file) = (turn.path("cluster"), turn.path("cluster/layout.json"));
    let mut layout = fs::read(&file).unwrap();
    let first = serde_json::from_slice::<Value>(&layout).unwrap()["banks"][0][0].as_u64().unwrap();
    // A cluster of this size has one block of 16 ports. They all have five digits.
    let is_free =
        |&block: &u16| (block..block + 16).all(|it| TcpListener::bind(("127.0.0.1", it)).is_ok());
    let new = std::iter::repeat_with(|| 16 * fastrand::u16(640..2048)).find(is_free).unwrap();
    let move_ports = |bytes: &mut [u8], prefix: &str| {
        for (old, new) in (first / 16 * 16..).zip(new..new + 16) {
            replace(bytes, &format!("{prefix}{old}"), &format!("{prefix}{new}"));
        }
    };
    move_ports(&mut layout, "");
    fs::write(file, layout).unwrap();
    for node in fs::read_dir(&cluster).unwrap() {
        let node = node.unwrap().path();
        if let Ok(mut banks) = fs::read(node.join("banks.json")) {
            move_ports(&mut banks, "127.0.0.1:");
            fs::write(node.join("banks.json"), banks).unwrap();
        }
        let file = node.join("portable-state");
        let Ok(bytes) = fs::read(&file) else { continue };
        let (line, frame) = bytes.split_at(bytes.iter().position(|&it| it == b'\n').unwrap() + 1);
        let (frame, blobs) =
            frame.split_at(zstd::zstd_safe::find_frame_compressed_size(frame).unwrap());
        let mut state = zstd::decode_all(frame).unwrap();
        move_ports(&mut state, "127.0.0.1:");
        fs::write(file, [line, &zstd::encode_all(&state[..], 1).unwrap(), blobs].concat()).unwrap();
    }
    cluster
}

fn replace(bytes: &mut [u8], old: &str, new: &str) {
    for at in 0..bytes.len() {
        if bytes[at] == old.as_bytes()[0] && bytes[at..].starts_with(old.as_bytes()) {
            bytes[at..][..new.len()].copy_from_slice(new.as_bytes());
        }
    }
}

#[track_caller]
pub fn succeed(command: &mut Command) {
    let ran = run(command);
    assert_eq!(ran.code, Some(0), "{ran:?}");
}
