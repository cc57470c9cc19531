//! A frontier that outgrows a bank's memory goes to disk.
//!
//! `ALLBACK_TEST_SCALE=5`, with `--nocapture`, gives the figures in `journal/spill.md`.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs;
use std::path::Path;
use std::time::Duration;

use allback::status::{BankStatus, Verdict};
use allback::{Client, Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::stalls::{Growth, many, scaled};
use crate::tasks::{Do, Gate};

/// A node of a tree that is searched breadth first. The last level is slow until the gate opens.
#[derive(Serialize, Deserialize)]
pub struct Breadth {
    number: u64,
    /// How many children each node has, on this level and those below.
    widths: Vec<u64>,
    ballast: String,
    gate: Gate,
}

impl Task for Breadth {
    const NAME: &'static str = "breadth";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Some((&width, widths)) = self.widths.split_first() else {
            if !self.gate.is_open() {
                std::thread::sleep(Duration::from_millis(20));
            }
            cx.add("leaves", 1);
            cx.add("sum", self.number);
            return Ok(());
        };
        let mut child = Breadth { widths: widths.to_vec(), ..self };
        for number in width * self.number..width * (self.number + 1) {
            child.number = number;
            cx.spawn(&child)?;
        }
        Ok(())
    }

    fn priority(&self) -> i32 {
        self.widths.len() as i32
    }
}

fn bank(client: &Client) -> BankStatus {
    let mut statuses = std::iter::repeat_with(|| client.status().unwrap());
    statuses.find_map(|status| status.banks.into_iter().next()).unwrap()
}

fn blob_bytes(up: &Up) -> u64 {
    let folders = fs::read_dir(&up.dir).unwrap().map(|entry| entry.unwrap().path());
    let files = folders.filter_map(|folder| fs::read_dir(folder.join("volumes")).ok()).flatten();
    files.filter_map(|file| file.ok()?.metadata().ok()).map(|file| file.len()).sum()
}

/// The most that any replica has had, without the pages of files, which the kernel can take back.
#[derive(Default)]
struct Peak(BTreeMap<&'static str, u64>);

impl Peak {
    fn look(&mut self, up: &Up) {
        for pid in up.pids("bank") {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
            let kb = |name| {
                let line = status.lines().find(|line| line.starts_with(name));
                line.map_or(0, |line| line.split_whitespace().nth(1).unwrap().parse().unwrap())
            };
            for (name, kb) in [("own", kb("RssAnon") + kb("RssShmem")), ("files", kb("RssFile"))] {
                let most = self.0.entry(name).or_default();
                *most = (*most).max(kb >> 10);
            }
        }
    }
}

#[test]
fn a_breadth_first_search_of_several_times_the_memory_is_exact_through_faults() {
    let (turn, limit_mb, widths) = (Turn::take(), 64, vec![scaled(10), 100, 500]);
    let flags = format!("--banks 1 --workers 2 --slots 2 ALLBACK_FRONTIER_MB={limit_mb}");
    let up = Up::with_test_tasks(&turn, &flags);
    let (client, gate, mut peak) = (up.client(), Gate::new(&turn, "gate"), Peak::default());
    let (leaves, ballast) = (widths.iter().product::<u64>(), "x".repeat(500));
    let root = Breadth { number: 0, widths, ballast, gate: gate.clone() };
    let job = client.submit("breadth", &root).unwrap();
    let mut until = |what: &str, condition: &dyn Fn(&BankStatus) -> bool| {
        within(400, what, || {
            peak.look(&up);
            let verdict = job.status().unwrap().verdict;
            assert!(verdict.iter().all(|it| *it == Verdict::Done), "{verdict:?}");
            condition(&bank(&client))
        });
        let BankStatus { frontier_bytes, frontier_disk_bytes, longest_stall, .. } = bank(&client);
        let (memory, disk) = (frontier_bytes >> 20, frontier_disk_bytes >> 20);
        println!("{what}: {memory} + {disk} MiB counted, {:?} MiB, {longest_stall:?}", peak.0);
        assert!(longest_stall.cpu_ms < 200, "{longest_stall:?}");
    };
    until("it has grown", &|bank| bank.frontier_disk_bytes > scaled(3 * (limit_mb << 20)));

    let voters = |b: &BankStatus| b.replicas.iter().filter(|it| it.voter && it.healthy).count();
    let leader = bank(&client).leader.unwrap();
    let mut replicas = up.processes().into_iter().filter(|it| it["role"] == "bank");
    let follower = replicas.find(|replica| replica["address"] != leader).unwrap();
    let pid = follower["pid"].as_u64().unwrap() as u32;
    signal(pid, libc::SIGSTOP);
    until("a replica is missed", &|bank| voters(bank) == 2);
    fs::remove_dir_all(up.dir.join(follower["name"].as_str().unwrap())).unwrap();
    signal(pid, libc::SIGKILL);
    until("it has caught up", &|bank| voters(bank) == 3);
    let explanation = client.explain(job.id()).unwrap().to_string();
    assert!(explanation.contains("on disk"), "{explanation}");

    up.kill_worker_and_leader(&client, 0, 0);
    gate.open();
    until("it is done", &|_| job.status().unwrap().verdict.is_some());
    let counters = done(&job).counters;
    assert_eq!((counters["leaves"], counters["sum"]), (leaves, leaves * (leaves - 1) / 2));
    eventually("the files are gone", || blob_bytes(&up) == 0);
}

#[test]
fn a_job_that_is_over_the_limit_on_disk_fails_and_one_that_is_cancelled_leaves_nothing() {
    let turn = Turn::take();
    let limits = "ALLBACK_FRONTIER_MB=128 ALLBACK_FRONTIER_DISK_MB=96";
    let up = Up::with_test_tasks(&turn, &format!("--banks 1 --workers 2 --slots 2 {limits}"));
    let client = up.client();
    let honest = client.submit("honest", &Do::tree(9, 5)).unwrap();
    let reason = failure(&client.submit("endless", &Growth::Endless("x".repeat(1000))).unwrap());
    assert!(reason.contains("on disk at bank 0 are over the limit of 96 MiB"), "{reason}");
    assert_eq!(done(&honest).counters["tasks"], 1023);

    // With a priority each, these count for twice the limit on memory.
    let job = client.submit("best first", &many(5, Growth::Waiters(100_000, 100_000))).unwrap();
    eventually("tasks are on disk", || bank(&client).tasks_on_disk > 100_000);
    job.cancel().unwrap();
    let verdict = job.wait_timeout(Duration::from_secs(120)).unwrap().verdict;
    assert_eq!(verdict, Some(Verdict::Cancelled));
    assert_eq!(total(&client, |bank| bank.frontier_bytes + bank.frontier_disk_bytes), 0);
    eventually("the files are gone", || blob_bytes(&up) == 0);
}

/// Gives this thread, and the processes that it starts, a small disk at `dir`. That takes root.
pub fn mount_small_disk(dir: &Path) -> bool {
    fs::create_dir_all(dir).unwrap();
    let (dir, none) = (CString::new(dir.to_str().unwrap()).unwrap(), std::ptr::null());
    let (tmpfs, size) = (c"tmpfs".as_ptr(), c"size=1g".as_ptr().cast());
    // SAFETY: the strings outlive the calls, and nothing is mounted but in a namespace of our own.
    unsafe {
        libc::unshare(libc::CLONE_NEWNS) == 0
            && libc::mount(none, c"/".as_ptr(), none, libc::MS_REC | libc::MS_PRIVATE, none.cast())
                == 0
            && libc::mount(tmpfs, dir.as_ptr(), tmpfs, 0, size) == 0
    }
}

#[test]
fn a_job_that_fills_the_disk_of_one_replica_fails_and_kills_none() {
    let turn = Turn::take();
    // The disk goes with its thread, so that the folder can be deleted afterwards.
    std::thread::scope(|threads| {
        _ = threads.spawn(|| fill_a_disk(&turn, "ALLBACK_FRONTIER_MB=128", 1000))
    });
}

#[test]
fn a_job_that_fills_it_with_the_log_and_snapshots_of_tasks_in_memory_kills_none_either() {
    let turn = Turn::take();
    std::thread::scope(|threads| {
        _ = threads.spawn(|| fill_a_disk(&turn, "ALLBACK_FRONTIER_DISK_MB=0", 100_000))
    });
}

fn fill_a_disk(turn: &Turn, setting: &str, task_bytes: usize) {
    if !mount_small_disk(&turn.path("cluster/bank-0-2")) {
        return eprintln!("skipped: this user may not mount a file system");
    }
    let up = Up::with_test_tasks(turn, &format!("--banks 1 --workers 2 --slots 2 {setting}"));
    let (client, replicas) = (up.client(), up.pids("bank"));
    let honest = client.submit("honest", &Do::tree(9, 5)).unwrap();
    let reason =
        failure(&client.submit("endless", &Growth::Endless("x".repeat(task_bytes))).unwrap());
    let small = up.processes().into_iter().find(|process| process["name"] == "bank-0-2").unwrap();
    let address = small["address"].as_str().unwrap();
    assert!(reason.contains(&format!("its disk, which is nearly full at {address}")), "{reason}");
    assert_eq!(done(&honest).counters["tasks"], 1023);
    eventually("the files are gone", || blob_bytes(&up) == 0);
    eventually("it has room", || bank(&client).replicas.iter().all(|it| !it.is_short_of_room));
    assert_eq!(up.pids("bank"), replicas);
}

#[test]
fn large_tasks_do_not_pile_up_on_workers_where_they_could_not_go_to_disk() {
    let turn = Turn::take();
    let flags = "--banks 1 --replicas 1 --workers 2 --slots 1 ALLBACK_FRONTIER_MB=128";
    let up = Up::with_test_tasks(&turn, flags);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    gate.open();
    let root = Breadth { number: 0, widths: vec![2; 14], ballast: "x".repeat(20_000), gate };
    assert_eq!(done(&client.submit("breadth", &root).unwrap()).counters["leaves"], 1 << 14);
}

#[test]
fn the_tasks_of_very_many_small_jobs_go_to_disk() {
    const PROVER: &str = r#"echo allback 2 root
        while read -r _ id _; do printf "$id spawn unknown : %01000d\n" $(seq 50); echo $id done; done"#;
    let turn = Turn::take();
    let flags = "--banks 1 --replicas 1 --workers 1 --slots 1 ALLBACK_FRONTIER_MB=16";
    let up = Up::with_program(&turn, flags, &[ALLBACK, "worker", "--", "sh", "-c", PROVER]);
    let client = up.client();
    (0..500).for_each(|n| _ = client.submit_json(&format!("job-{n}"), "root", "0").unwrap());
    eventually("all wait", || total(&client, |bank| bank.tasks_surplus) == 500 * 50);
    assert!(bank(&client).frontier_bytes < 16 << 20);
}
