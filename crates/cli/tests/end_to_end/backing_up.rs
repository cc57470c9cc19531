//! A job is backed up again and again, while workers and clients die.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use crate::harness::*;
use crate::suspending::{
    LARGE, SMALL, ask, begin, command, expect_the_answer, files, large_files, replace,
};
use crate::tasks::{Do, Gate, pattern};

const BACK_UP: &str = "suspend quest --to copy --keep-running";

#[test]
fn two_clients_back_up_without_a_pause_while_workers_die_and_no_large_table_is_written_twice() {
    let turn = Turn::take();
    let (up, copy) = (Up::with_test_tasks(&turn, LARGE), turn.path("copy"));
    let gate = begin(&turn, &up.client()).1;
    ask(&up, BACK_UP).json();
    let (first, is_over) = (large_files(&copy), AtomicBool::new(false));
    let back_up = || {
        let (client, mut most_copies) = (up.client(), 0);
        while !is_over.load(Relaxed) {
            client.back_up("quest", &copy).unwrap();
            most_copies = most_copies.max(files(&copy.join("manifests")).len());
        }
        most_copies
    };
    thread::scope(|threads| {
        let clients = [(); 2].map(|()| threads.spawn(back_up));
        for worker in (0..4).cycle().take(8) {
            signal(up.pids("worker")[worker], libc::SIGKILL);
            thread::sleep(Duration::from_secs(2));
        }
        is_over.store(true, Relaxed);
        clients.into_iter().for_each(|it| assert!(it.join().unwrap() <= 3));
    });
    assert_eq!((large_files(&copy), files(&copy.join("manifests")).len()), (first, 1));

    let up = replace(up, &turn, SMALL);
    ask(&up, "resume copy").json();
    gate.open();
    expect_the_answer(&up);
}

#[test]
fn a_resume_gets_a_whole_copy_while_others_replace_it() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let (client, is_over) = (up.client(), AtomicBool::new(false));
    let (job, gate) = begin(&turn, &client);
    ask(&up, BACK_UP).json();
    thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Relaxed) {
                client.back_up("quest", turn.path("copy")).unwrap();
            }
        });
        let resumes = [0, 1].map(|n| ask(&up, &format!("resume copy --name again{n}")));
        is_over.store(true, Relaxed);
        resumes.into_iter().for_each(|it| _ = it.json());
    });
    gate.open();
    for name in ["again0", "again1"] {
        assert_eq!(
            done(&client.job(name).unwrap()).counters["bytes"],
            done(&job).counters["bytes"]
        );
    }
}

#[test]
fn a_row_of_killed_backups_does_not_fill_the_place() {
    let turn = Turn::take();
    let (up, copy) = (Up::with_test_tasks(&turn, SMALL), turn.path("copy"));
    let gate = begin(&turn, &up.client()).1;
    // Each file's name begins with the edition of its try. Workers may still finish one of the last try.
    let edition = |file: &PathBuf| file.file_name().unwrap().to_str().unwrap()[..40].to_owned();
    let tries = || BTreeSet::from_iter(files(&copy.join("objects")).iter().map(edition));
    for _ in 0..3 {
        let (before, backup) = (tries(), Process::capture(&mut command(&up, BACK_UP)));
        eventually("it writes", || !tries().is_subset(&before));
        drop(backup);
        // So it is even if the kill came too late.
        for manifest in files(&copy.join("manifests")) {
            fs::rename(&manifest, copy.join("claims").join(manifest.file_name().unwrap())).unwrap();
        }
        files(&copy.join("seals")).into_iter().for_each(|it| fs::remove_file(it).unwrap());
        assert!(tries().is_disjoint(&before));
    }
    gate.open();
    expect_the_answer(&up);
}

#[test]
fn a_backup_soon_fails_for_a_table_without_a_copy_and_the_last_one_stays() {
    // The table's home may not know yet that the workers have gone.
    for is_known in [true, false] {
        let turn = Turn::take();
        let up = Up::with_test_tasks(&turn, SMALL);
        let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
        let read = Do::Read(client.put(pattern(300_000)).unwrap());
        client.submit("quest", &Do::All(vec![Do::Wait(gate.clone()), read])).unwrap();
        let before = is_known.then(|| ask(&up, BACK_UP).json()).map(|_| files(&turn.path("copy")));

        let workers = up.pids("worker");
        workers.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
        let live = || total(&client, |bank| bank.workers.len() as u64);
        eventually("they are fenced", || !is_known || live() == 0);
        let (began, backup) = (Instant::now(), ask(&up, BACK_UP));
        let took = began.elapsed();
        workers.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
        backup.assert_error("keeps its last whole copy");
        backup.assert_error("no live worker has a copy");
        assert!(took < Duration::from_secs(20), "{took:?}");
        assert_eq!(files(&turn.path("copy")), before.unwrap_or_default());

        gate.open();
        if is_known {
            let resumed = ask(&up, "resume copy --name again --wait").json();
            assert_eq!(resumed["counters"]["bytes"], 300_000);
        }
    }
}
