//! What jobs cost a replica: results are in files, and a deleted job leaves nothing.
//!
//! `ALLBACK_TEST_SCALE`, with `--nocapture`, gives the figures in `journal/results-in-files.md`.

use std::fs;
use std::time::Instant;

use allback::{Context, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::spill::mount_small_disk;
use crate::stalls::scaled;
use crate::tasks::Do;

/// Emits a result of a megabyte for each of these numbers, each in a task of its own.
#[derive(Serialize, Deserialize)]
pub struct Emitter {
    numbers: (u32, u32),
    ballast: String,
}

impl Emitter {
    fn of(megabytes: u32) -> Emitter {
        Emitter { numbers: (0, megabytes), ballast: String::new() }
    }
}

impl Task for Emitter {
    const NAME: &'static str = "emitter of megabytes";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let (first, end) = self.numbers;
        if end == first + 1 {
            return Ok(cx.emit(&result(first))?);
        }
        for number in first..end {
            cx.spawn(&Emitter { numbers: (number, number + 1), ballast: String::new() })?;
        }
        Ok(())
    }
}

fn result(number: u32) -> String {
    format!("{number:010}").repeat(100_000)
}

/// The size of the files that are directly in one of the cluster's folders.
fn bytes_in(turn: &Turn, folder: &str) -> u64 {
    let files = fs::read_dir(turn.path("cluster").join(folder)).into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

fn memory_kb(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn results_take_no_memory_and_outlast_a_kill_of_every_replica_and_a_stop() {
    let (turn, flags) = (Turn::take(), "--banks 1 --workers 1 --slots 2");
    let up = Up::with_test_tasks(&turn, flags);
    let (client, names) = (up.client(), Vec::from_iter((0..scaled(1)).map(|n| format!("job-{n}"))));
    names.iter().for_each(|name| _ = done(&client.submit(name, &Emitter::of(200)).unwrap()));
    eventually("the logs and snapshots are short", || {
        (0..3).all(|n| bytes_in(&turn, &format!("bank-0-{n}")) < 80 << 20)
    });

    let began = Instant::now();
    up.pids("bank").into_iter().for_each(|pid| signal(pid, libc::SIGKILL));
    done(&client.submit("small", &Emitter::of(0)).unwrap());
    println!("a job was done {:?} after the kill", began.elapsed());

    assert_eq!(up.run("stop").code, Some(0));
    up.process.finish();
    let up = Up::with_test_tasks(&turn, flags);
    assert!(up.pids("bank").into_iter().all(|pid| memory_kb(pid) < 100 << 10));
    let client = up.client();
    for job in names.iter().map(|name| client.job(name).unwrap()) {
        let mut results = Vec::from_iter(job.results::<String>().map(Result::unwrap));
        results.sort();
        assert!(results.into_iter().eq((0..200).map(result)));
        job.delete().unwrap();
    }
    eventually("the files are gone", || bytes_in(&turn, "bank-0-0/volumes") == 0);
}

#[test]
fn most_tasks_that_wait_are_in_files_which_no_start_reads_and_which_take_no_mappings() {
    const PROVER: &str = r#"echo allback 2 root
        while read -r _ id _; do printf "$id spawn unknown : %01000000d\n" $(seq 20); echo $id done; done"#;
    let (turn, program) = (Turn::take(), [ALLBACK, "worker", "--", "sh", "-c", PROVER]);
    let up = Up::with_program(&turn, "--banks 1 --replicas 1 --workers 1 --slots 1", &program);
    let client = up.client();
    (0..15).for_each(|n| _ = client.submit_json(&format!("job-{n}"), "root", "0").unwrap());
    eventually("all wait", || total(&client, |bank| bank.tasks_surplus) == 300);
    eventually("the log and the snapshot are short", || bytes_in(&turn, "bank-0-0") < 150 << 20);
    let mappings = fs::read_to_string(format!("/proc/{}/maps", up.pids("bank")[0])).unwrap();
    assert!(bytes_in(&turn, "bank-0-0/volumes") > 100 << 20 && !mappings.contains("/volumes/"));
}

#[test]
fn results_that_would_fill_a_disk_fail_their_job_and_end_no_replica() {
    let turn = Turn::take();
    let fill = || {
        let disk = turn.path("cluster/bank-0-0");
        if !mount_small_disk(&disk) {
            return eprintln!("skipped: this user may not mount a file system");
        }
        let up = Up::with_test_tasks(&turn, "--banks 1 --replicas 1 --workers 1 --slots 1");
        let mut take_most = std::process::Command::new("fallocate");
        assert_eq!(run(take_most.args(["-l", "780M"]).arg(disk.join("other"))).code, Some(0));
        let (client, replicas) = (up.client(), up.pids("bank"));
        let reason = failure(&client.submit("large", &Emitter::of(260)).unwrap());
        assert!(reason.contains("its disk, which is nearly full"), "{reason}");
        assert_eq!(done(&client.submit("small", &Emitter::of(1)).unwrap()).results, 1);
        assert_eq!(up.pids("bank"), replicas);
    };
    // The disk goes with its thread, so that the folder can be deleted afterwards.
    std::thread::scope(|threads| _ = threads.spawn(fill));
}

#[test]
fn a_replicas_memory_does_not_grow_with_the_jobs_that_it_has_deleted() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 2");
    let (client, task) = (up.client(), Emitter { ballast: "x".repeat(1000), ..Emitter::of(0) });
    let mut sizes = Vec::new();
    for round in 0..scaled(10) {
        let run_jobs = |thread| {
            for n in 0..50 {
                let job = client.submit(&format!("{round}-{thread}-{n}"), &task).unwrap();
                done(&job);
                job.delete().unwrap();
            }
        };
        std::thread::scope(|threads| (0..64).for_each(|n| _ = threads.spawn(move || run_jobs(n))));
        let each = Vec::from_iter(up.pids("bank").into_iter().map(memory_kb));
        println!("{} jobs: {each:?} KiB", (round + 1) * 64 * 50);
        sizes.push(each.iter().sum::<u64>() / 3);
    }
    // Their entries come to 35 MB. The events that are remembered take 3 MB, and are not all there at first.
    assert!(sizes[sizes.len() - 1] < sizes[0] + (12 << 10), "{sizes:?}");
}

#[test]
fn results_with_tables_are_read_in_few_commits_and_a_stream_left_lying_keeps_none() {
    const RESULTS: usize = 300;
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let client = up.client();
    let puts = Do::All((1..=RESULTS).map(|len| Do::Put { len }).collect());
    let job = client.submit("job", &puts).unwrap();
    done(&job);

    let commits = || total(&client, |bank| bank.totals.commits) as usize;
    let before = commits();
    let lengths = job.results::<TableRef>().map(|table| table.unwrap().len() as usize);
    assert!(lengths.eq(1..=RESULTS));
    assert!(commits() - before < RESULTS / 2, "{} commits", commits() - before);

    let mut stream = job.results::<TableRef>();
    assert_eq!(client.map(&stream.nth(6).unwrap().unwrap()).unwrap().len(), 7);
    job.delete().unwrap();
    up.expect_no_tables(&client);
    assert!(stream.next().unwrap().is_err());
}
