//! The data folder on a real disk: what survives, and what is refused.

use std::ffi::CString;
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use allback_consensus::{Append, Entry, Past, Position, Saved, Snapshot, Write};
use allback_protocol::blob::{Blob, DamagedBlob};
use allback_protocol::{BankId, Restoration, codec};
use allback_replica::{CreateOptions, Error, Folder, create, restore_folder};
use tempfile::tempdir;

const BANK: BankId = BankId(0);
const END: &str = "end-of-log";
const BLOCK: u64 = 4096;

#[test]
fn random_writes_read_back_as_written_and_old_files_go() {
    for seed in 0..4 {
        let (dir, mut rng) = (tempdir().unwrap(), fastrand::Rng::with_seed(seed));
        let (mut folder, mut expected) = Folder::open(dir.path(), BANK).unwrap();
        // Compaction is done at leisure, so the folder may hold more of the log than `expected`.
        let mut compacted = None;
        for term in 1..150 {
            let base = expected.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index);
            let (commit, last) = (expected.commit.max(base), base + expected.entries.len() as u64);
            let write = match rng.u8(..20) {
                0 => Write::Install(with_blobs(last + rng.u64(1..5), rng.usize(..3 << 20))),
                1 | 2 if commit > base => Write::Compact(
                    compacted.insert(with_blobs(commit, rng.usize(..3 << 20))).clone(),
                ),
                _ => {
                    let first = rng.u64(commit + 1..=last + 1);
                    let bytes = [1, 5000, 600_000][rng.usize(..3)];
                    let entries =
                        (first..first + 3).map(|index| entry(term, index, bytes)).collect();
                    Write::Append(Append { term, commit: rng.u64(commit..first + 3), entries })
                }
            };
            expected.apply(write.clone());
            folder.write([write]).unwrap();
            if rng.u8(..25) == 0 {
                drop(folder);
                let (reopened, found) = Folder::open(dir.path(), BANK).unwrap();
                let mut caught_up = found.clone();
                compacted.take().into_iter().for_each(|s| caught_up.apply(Write::Compact(s)));
                assert!(caught_up == expected, "seed {seed}, term {term}");
                (folder, expected) = (reopened, found);
            }
        }
        folder.write([Write::Install(with_blobs(10_000, 10))]).unwrap();
        drop(folder);
        drop(Folder::open(dir.path(), BANK).unwrap());
        assert_eq!(files(dir.path(), "snapshot-").len(), 1);
        assert!(files(dir.path(), "log-").len() <= 2);
        assert_eq!(files(&dir.path().join("volumes"), "").len(), 3);
    }
}

#[test]
fn a_blob_leaves_memory_and_is_written_once_and_missed_if_it_is_damaged() {
    let damages: [fn(&Path); 3] = [
        |path| flip(path, 5000),
        |path| open_file(path).set_len(0).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for damage in damages {
        let (dir, snapshots) = (tempdir().unwrap(), [8, 9].map(|index| with_blobs(index, 10)));
        let early = snapshots[0].blobs[0].clone();
        let path = dir.path().join("volumes").join(early.id().to_string());
        let mut folder = Folder::open(dir.path(), BANK).unwrap().0;
        folder.write([Write::Blob(early.clone())]).unwrap();
        assert!(early.is_in_file());
        folder.write([Write::Install(snapshots[0].clone())]).unwrap();
        let written_at = fs::metadata(&path).unwrap().modified().unwrap();
        folder.write([Write::Install(snapshots[1].clone())]).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().modified().unwrap(), written_at);
        assert!(snapshots.iter().flat_map(|it| &it.blobs).all(Blob::is_in_file));
        drop(folder);

        assert!(Folder::open(dir.path(), BANK).unwrap().1.snapshot == Some(snapshots[1].clone()));
        damage(&path);
        assert!(Folder::open(dir.path(), BANK).unwrap().1.is_blank());
    }
}

#[test]
fn a_start_does_not_wait_for_many_blobs_and_their_damage_is_found_all_the_same() {
    let large = || {
        let mut snapshot = snapshot(8, 10);
        snapshot.blobs = (0..10).map(|n| Blob::new(vec![n; 4 << 20].into())).collect();
        snapshot.blobs.sort_by_key(Blob::id);
        snapshot
    };
    let (dir, snapshot) = (tempdir().unwrap(), large());
    let last = dir.path().join("volumes").join(snapshot.blobs[9].id().to_string());
    let open = || Folder::open(dir.path(), BANK).unwrap();
    open().0.write([Write::Install(snapshot.clone())]).unwrap();
    let read = open().1.snapshot.unwrap();
    assert!(read == snapshot && read.blobs[9].read_all() == snapshot.blobs[9].read_all());

    flip(&last, 5000);
    let (mut folder, saved) = open();
    assert!(!saved.is_blank(), "it has read every blob");
    let found = (0..6000).find_map(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        assert!(folder.is_checking());
        folder.write([]).err()
    });
    assert!(matches!(found, Some(allback_replica::Error::DamagedBlob(file)) if file == last));
    drop(folder);
    assert!(open().1.is_blank());

    // A file that ends after a whole block has no checksum that fails.
    open().0.write([Write::Install(large())]).unwrap();
    let (mut folder, saved) = open();
    assert!(!saved.is_blank());
    while folder.is_checking() {
        std::thread::sleep(std::time::Duration::from_millis(10));
        folder.write([]).unwrap();
    }
    drop((folder, saved));
    open_file(&last).set_len(1 << 20).unwrap();
    assert!(open().1.is_blank());
}

#[test]
fn a_blob_that_is_damaged_while_in_use_gives_no_bytes_and_is_not_taken_for_a_sound_one() {
    let (dir, first, second) = (tempdir().unwrap(), blob(1), blob(1));
    let mut folder = Folder::open(dir.path(), BANK).unwrap().0;
    let mut with = |index, blob: &Blob| {
        let mut snapshot = snapshot(index, 10);
        snapshot.blobs.push(blob.clone());
        folder.write([Write::Install(snapshot)]).unwrap();
    };
    with(8, &first);
    flip(&files(&dir.path().join("volumes"), "")[0], 5000);
    let read = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| first.read_all()));
    assert!(read.is_err_and(|cause| cause.is::<DamagedBlob>()));
    with(9, &second);
    assert!(second.is_in_file() && second.read_all() == blob(1).read_all());
}

#[test]
fn what_is_not_the_replicas_own_stays_where_it_is() {
    let dir = tempdir().unwrap();
    fs::create_dir_all(dir.path().join("volumes/photos")).unwrap();
    let foreign = ["volumes/thesis.pdf", "volumes/2024", "snapshot-2024", "log-1"];
    foreign.iter().for_each(|name| fs::write(dir.path().join(name), name).unwrap());
    fill(dir.path(), 1..=2, 10);
    assert_eq!(indices(dir.path()), [1, 2]);
    fs::remove_file(dir.path().join(END)).unwrap();
    assert!(indices(dir.path()).is_empty());
    assert!(foreign.iter().all(|name| dir.path().join(name).exists()));
}

#[test]
fn starts_that_get_nowhere_take_no_room() {
    let dir = tempdir().unwrap();
    fill(dir.path(), 1..=2, 10);
    let size = || files(dir.path(), "").iter().map(|it| it.metadata().unwrap().len()).sum::<u64>();
    let before = size();
    for _ in 0..5 {
        let (mut folder, Saved { term, commit, .. }) = Folder::open(dir.path(), BANK).unwrap();
        folder.write([Write::Append(Append { term, commit, entries: Vec::new() })]).unwrap();
    }
    assert!(size() <= before);
    assert_eq!(indices(dir.path()), [1, 2]);
}

#[test]
fn a_torn_last_record_is_dropped_and_nothing_else() {
    let tears: [fn(&fs::File, u64); 3] = [
        |file, start| file.set_len(start + 100).unwrap(),
        |file, start| file.write_all_at(&[0; 512], start).unwrap(),
        |file, start| file.write_all_at(&[0; 512], start + BLOCK).unwrap(),
    ];
    for tear in tears {
        let dir = tempdir().unwrap();
        fill(dir.path(), 1..=2, 6000);
        // A write that is torn was never confirmed.
        let confirmed = fs::read(dir.path().join(END)).unwrap();
        Folder::open(dir.path(), BANK).unwrap().0.write([append(3, 6000)]).unwrap();
        fs::write(dir.path().join(END), confirmed).unwrap();
        // The first record is a block without entries, and each of the others takes two.
        tear(&open_file(&files(dir.path(), "log-")[0]), 5 * BLOCK);
        assert_eq!(indices(dir.path()), [1, 2]);
        fill(dir.path(), 3..=4, 10);
        assert_eq!(indices(dir.path()), [1, 2, 3, 4]);
    }
}

#[test]
fn a_flipped_bit_in_a_confirmed_record_is_never_skipped() {
    // Headers and payloads, in an old segment and in the newest, their last records too.
    for (segment, block) in [(0, 0), (0, 1), (0, 2), (1, 0), (1, 1), (1, 2)] {
        for byte in 0..16 {
            let dir = tempdir().unwrap();
            fill(dir.path(), 1..=2, 100);
            fill(dir.path(), 3..=4, 100);
            flip(&files(dir.path(), "log-")[segment], block * BLOCK + byte);
            assert_refused(dir.path());
        }
    }
}

/// Otherwise a power loss could leave a confirmed record that the note does not cover.
#[test]
fn no_write_is_confirmed_before_the_note_of_its_end_is_synced() {
    let dir = tempdir().unwrap();
    let (mut folder, _) = Folder::open(dir.path(), BANK).unwrap();
    fail_syncs_of_the_note(dir.path());
    let error = folder.write([append(1, 10)]).unwrap_err();
    assert!(error.to_string().contains(END), "{error}");
}

fn fail_syncs_of_the_note(dir: &Path) {
    let note = dir.join(END).canonicalize().unwrap();
    let mut descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let found = descriptors.find(|it| fs::read_link(it.path()).is_ok_and(|to| to == note));
    let descriptor = found.unwrap().file_name().to_str().unwrap().parse().unwrap();
    // This file takes every write, and fails every sync.
    let null = open_file("/dev/null".as_ref());
    // SAFETY: the descriptor stays open, and stays the folder's.
    assert_eq!(unsafe { libc::dup2(null.as_raw_fd(), descriptor) }, descriptor);
}

#[test]
fn a_missing_or_damaged_file_is_refused() {
    let harms: [fn(&Path); 12] = [
        |dir| fs::remove_file(&files(dir, "log-")[2]).unwrap(),
        |dir| open_file(&files(dir, "log-")[2]).set_len(2 * BLOCK).unwrap(),
        |dir| open_file(&files(dir, "log-")[2]).set_len(0).unwrap(),
        |dir| fs::remove_file(dir.join(END)).unwrap(),
        |dir| flip(&dir.join(END), 9),
        |dir| {
            let all = [files(dir, "log-"), files(dir, "snapshot-")].concat();
            all.iter().for_each(|file| fs::remove_file(file).unwrap())
        },
        |dir| fs::remove_file(&files(dir, "log-")[0]).unwrap(),
        |dir| fs::remove_file(&files(dir, "log-")[1]).unwrap(),
        |dir| files(dir, "log-").iter().for_each(|file| fs::remove_file(file).unwrap()),
        |dir| open_file(&files(dir, "log-")[1]).set_len(2 * BLOCK).unwrap(),
        |dir| fs::remove_file(&files(dir, "snapshot-")[0]).unwrap(),
        |dir| flip(&files(dir, "snapshot-")[0], 500),
    ];
    for harm in harms {
        let dir = tempdir().unwrap();
        let (mut folder, _) = Folder::open(dir.path(), BANK).unwrap();
        folder.write([Write::Install(snapshot(10, 1000)), append(11, 100)]).unwrap();
        drop(folder);
        fill(dir.path(), 12..=13, 100);
        fill(dir.path(), 14..=15, 100);
        harm(dir.path());
        let restored = restore_folder(dir.path(), Restoration::named("again"));
        assert!(matches!(restored, Err(Error::DamagedBackup(_))), "{restored:?}");
        assert_refused(dir.path());
    }
}

#[test]
fn a_folder_in_use_or_of_another_bank_is_refused_and_no_bank_is_created_twice() {
    let dir = tempdir().unwrap();
    let options = CreateOptions { dir: dir.path().into(), bank: 0, peers: vec!["a:1".into()] };
    create(&options).unwrap();
    assert!(matches!(create(&options), Err(Error::Exists(_))));
    assert!(matches!(Folder::open(dir.path(), BankId(1)), Err(Error::OtherBank { .. })));
    let _open = Folder::open(dir.path(), BANK).unwrap();
    assert!(matches!(Folder::open(dir.path(), BANK), Err(Error::InUse(_))));
}

#[test]
fn a_snapshot_that_would_not_fit_is_left_out_and_a_smaller_one_is_saved() {
    let dir = tempdir().unwrap();
    let compact = |index, bytes| {
        fill(dir.path(), index..=index, 10);
        let (mut folder, _) = Folder::open(dir.path(), BANK).unwrap();
        folder.write([append(index + 1, 10), Write::Compact(snapshot(index, bytes))]).unwrap();
        // A blob waits for the snapshot, and so for any error of that.
        folder.write([Write::Blob(blob(0))]).unwrap();
        drop(folder);
        let found = Folder::open(dir.path(), BANK).unwrap().1;
        (found.snapshot.map(|it| it.position.index), found.entries.len())
    };
    // The disk goes with its thread, so that the folder can be deleted afterwards.
    std::thread::scope(|threads| {
        threads.spawn(|| {
            if !mount_small_disk(dir.path()) {
                return eprintln!("skipped: this user may not mount a file system");
            }
            assert_eq!(compact(1, 80 << 20), (None, 2));
            assert_eq!(compact(3, 1 << 20), (Some(3), 1));
        });
    });
}

/// Gives this thread a disk of 64 MiB at `dir`. That takes root.
fn mount_small_disk(dir: &Path) -> bool {
    let (dir, none) = (CString::new(dir.to_str().unwrap()).unwrap(), std::ptr::null());
    let (tmpfs, size) = (c"tmpfs".as_ptr(), c"size=64m".as_ptr().cast());
    // SAFETY: the strings outlive the calls, and nothing is mounted but in a namespace of our own.
    unsafe {
        libc::unshare(libc::CLONE_NEWNS) == 0
            && libc::mount(none, c"/".as_ptr(), none, libc::MS_REC | libc::MS_PRIVATE, none.cast())
                == 0
            && libc::mount(tmpfs, dir.as_ptr(), tmpfs, 0, size) == 0
    }
}

/// The limit on file size holds for a whole process, so this test runs itself in another.
#[test]
fn a_full_disk_is_an_error_that_loses_nothing_confirmed() {
    if let Some(dir) = std::env::var_os("FULL_DISK") {
        let (mut folder, _) = Folder::open(dir.as_ref(), BANK).unwrap();
        for index in 1.. {
            if let Err(error) = folder.write([append(index, 100_000)]) {
                assert!(matches!(error, Error::Disk { .. }));
                return println!("confirmed={} {error}", index - 1);
            }
        }
    }
    let dir = tempdir().unwrap();
    let output = std::process::Command::new("sh")
        .args(["-c", r#"trap "" XFSZ; ulimit -f 2048; exec "$0" a_full_disk --nocapture"#])
        .arg(std::env::current_exe().unwrap())
        .env("FULL_DISK", dir.path())
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    let said = stdout.split_once("confirmed=").expect(&stdout).1;
    assert!(said.contains("log-") && said.contains("make room"), "{said}");
    let confirmed: u64 = said.split(' ').next().unwrap().parse().unwrap();
    assert!(confirmed > 5);
    assert_eq!(indices(dir.path()), Vec::from_iter(1..=confirmed));
}

#[track_caller]
fn assert_refused(dir: &Path) {
    let before: usize = ["log-", "snapshot-", END].iter().map(|it| files(dir, it).len()).sum();
    assert_eq!(
        Folder::open(dir, BANK).unwrap().1,
        Saved { past: Some(Past::Damaged), ..Saved::default() }
    );
    assert_eq!(files(&files(dir, "damaged-")[0], "").len(), before, "every file is kept");
}

/// Starts a segment, and gives each entry a record.
fn fill(dir: &Path, indices: impl Iterator<Item = u64>, bytes: usize) {
    let (mut folder, found) = Folder::open(dir, BANK).unwrap();
    if !found.is_blank() {
        folder.start_segment().unwrap();
    }
    indices.for_each(|index| folder.write([append(index, bytes)]).unwrap());
}

fn indices(dir: &Path) -> Vec<u64> {
    Folder::open(dir, BANK).unwrap().1.entries.iter().map(|entry| entry.position.index).collect()
}

fn append(index: u64, bytes: usize) -> Write {
    Write::Append(Append { term: 1, commit: index - 1, entries: vec![entry(1, index, bytes)] })
}

fn entry(term: u64, index: u64, bytes: usize) -> Entry {
    let mut entry = Saved::new_bank(0, &["a:1".into()]).unwrap().entries.remove(0);
    (entry.position, entry.data) = (Position { term, index }, vec![index as u8 | 1; bytes].into());
    entry
}

/// Only consensus makes snapshots. Their encoding begins with the position, and zeros will do for
/// the rest.
fn snapshot(index: u64, bytes: usize) -> Snapshot {
    let encoded = codec::encode(&(Position { term: 1, index }, [0u8; 16]));
    let mut snapshot: Snapshot = codec::decode(&encoded).unwrap();
    snapshot.data = vec![index as u8; bytes].into();
    snapshot
}

/// Snapshots that follow each other share some.
fn with_blobs(index: u64, bytes: usize) -> Snapshot {
    let mut snapshot = snapshot(index, bytes);
    snapshot.blobs = (index / 8..index / 8 + 3).map(blob).collect();
    snapshot.blobs.sort_by_key(Blob::id);
    snapshot
}

fn blob(n: u64) -> Blob {
    Blob::new(n.to_le_bytes().repeat(1000).into())
}

fn files(dir: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
    let named = entries.filter(|entry| entry.file_name().to_str().unwrap().starts_with(prefix));
    let mut paths: Vec<_> = named.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

fn open_file(path: &Path) -> fs::File {
    fs::File::options().read(true).write(true).open(path).unwrap()
}

fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (open_file(path), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
}
