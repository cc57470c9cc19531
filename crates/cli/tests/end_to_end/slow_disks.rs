//! Replicas whose syncs are slow. Up to 250 ms a verdict is in time, and beyond that it is still right.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use allback::Client;

use crate::harness::*;

/// While the file `$SLOW` exists, a sync takes as many milliseconds as that says.
/// If it goes on with a size, that holds only for files of that size, and a third number for the others.
const SLOW_SYNC: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    FILE *file;
    struct stat about;
    long size;
    int others = 0;
    for (int waited = 0, ms = 1; waited < ms && (file = fopen(getenv("SLOW"), "re")); waited += 40) {
        if (fscanf(file, "%d", &ms) != 1) ms = 0;
        int is_other = fscanf(file, "%ld", &size) == 1 && !fstat(fd, &about) && about.st_size != size;
        if (fscanf(file, "%d", &others) != 1) others = 0;
        fclose(file);
        if (is_other) return usleep(1000 * others);
        usleep(40000);
    }
    return syscall(SYS_fdatasync, fd);
}
"#;

/// `root` opens a scope, whose steps go on until there is a file `enough`. `gated` waits for that too.
const PROVER: &str = r#"echo allback 2 root step gated last
while read -r _ id type _; do
    touch "$type"
    case $type in
    root) printf "$id scope last : 0\n$id spawn step : 0\n$id end\n" ;;
    step) sleep 0.1 && [ ! -e enough ] && echo "$id spawn step : 0" || echo "$id add ends 1" ;;
    gated) until [ -e enough ]; do sleep 0.05; done; echo "$id once tag last : 0" ;;
    last) echo "$id add lasts 1" ;;
    esac
    echo $id done
done
"#;

#[test]
fn with_syncs_just_under_250_ms_a_verdict_is_in_time() {
    assert!(time_to_end_with_syncs_of(240) < Duration::from_secs(5));
}

#[test]
fn with_syncs_just_under_250_ms_a_verdict_is_in_time_after_a_leader_and_a_worker_have_died() {
    let mut rig = Rig::new(&[3]);
    let doomed = rig.worker(0);
    let job = rig.client.submit_json("job", "gated", "0").unwrap();
    rig.await_a_run_of("gated");
    let _heir = rig.worker(0);
    eventually("both have joined", || total(&rig.client, |it| it.workers.len() as u64) == 2);
    let leader = rig.client.status().unwrap().banks[0].leader.clone().unwrap();
    (0..3).for_each(|n| rig.slow(0, n, 240));
    rig.replicas.retain(|(address, _)| *address != leader);
    signal(doomed.pid(), libc::SIGKILL);
    fs::remove_file(rig.turn.path("gated")).unwrap();
    let killed = Instant::now();
    rig.await_a_run_of("gated");
    let (idle, began) = (killed.elapsed(), Instant::now());
    fs::write(rig.turn.path("enough"), "").unwrap();
    let status = done(&job);
    println!("{idle:?} until the rerun, and {:?} from there to the verdict", began.elapsed());
    assert_eq!((status.counters["lasts"], status.tally.finished), (1, 2));
    assert!(idle.max(began.elapsed()) < Duration::from_secs(5));
}

#[test]
fn with_syncs_of_three_seconds_a_job_goes_on_and_is_right() {
    time_to_end_with_syncs_of(3000);
}

#[test]
fn quick_disks_confirm_nothing_before_the_end_of_the_log_is_noted() {
    assert_nothing_is_confirmed_without_a_note(0);
}

#[test]
fn slow_disks_confirm_nothing_before_the_end_of_the_log_is_noted() {
    assert_nothing_is_confirmed_without_a_note(150);
}

fn assert_nothing_is_confirmed_without_a_note(record_ms: u64) {
    let rig = Rig::new(&[3]);
    let switches = [0, 1, 2].map(|n| rig.turn.path(&format!("slow-0-{n}")));
    let note = fs::metadata(rig.turn.path("bank-0-0/end-of-log")).unwrap();
    let setting = format!("600000 {} {record_ms}", note.len());
    switches.iter().for_each(|it| fs::write(it, &setting).unwrap());
    let client = rig.client.clone();
    let submitting = std::thread::spawn(move || {
        ["a", "b", "c"].map(|name| client.submit_json(name, "unknown", "0").unwrap().id())
    });
    std::thread::sleep(Duration::from_millis(2000 + 30 * record_ms));
    assert!(!submitting.is_finished(), "damage to those records would pass for a tear");
    switches.iter().for_each(|it| fs::remove_file(it).unwrap());
    submitting.join().unwrap();
}

fn time_to_end_with_syncs_of(ms: u32) -> Duration {
    let rig = Rig::new(&[5]);
    let _worker = rig.worker(0);
    let job = rig.client.submit_json("job", "gated", "0").unwrap();
    rig.await_a_run_of("gated");
    (0..5).for_each(|n| rig.slow(0, n, ms));
    let began = Instant::now();
    fs::write(rig.turn.path("enough"), "").unwrap();
    let status = done(&job);
    assert_eq!((status.counters["lasts"], status.tally.finished), (1, 2));
    assert!(began.elapsed().as_millis() >= ms.into(), "the disks were not slow");
    began.elapsed()
}

#[test]
fn an_election_among_slow_disks_of_which_one_stays_slow_ends_and_loses_nothing() {
    let mut rig = Rig::new(&[5]);
    let _worker = rig.worker(0);
    let leader = rig.client.status().unwrap().banks[0].leader.clone().unwrap();
    let leader = rig.replicas.iter().position(|(address, _)| *address == leader).unwrap();
    (0..5).for_each(|n| rig.slow(0, n, 3000));
    // After two such writes, a replica takes that for the pace of its disk.
    let jobs = ["one", "two"].map(|name| rig.client.submit_json(name, "gated", "0").unwrap());
    rig.replicas.remove(leader);
    std::thread::sleep(Duration::from_secs(2));
    (0..5).filter(|&n| n != usize::from(leader == 0)).for_each(|n| rig.slow(0, n, 0));
    fs::write(rig.turn.path("enough"), "").unwrap();
    for status in jobs.iter().map(done) {
        assert_eq!((status.counters["lasts"], status.tally.finished), (1, 2));
    }
}

#[test]
fn a_scope_goes_on_and_is_right_while_a_slow_bank_holds_up_the_retirement_of_its_own() {
    let rig = Rig::new(&[1, 1, 1]);
    let first = rig.worker(1);
    let job = rig.client.submit_json("job", "root", "0").unwrap();
    rig.await_a_run_of("step");
    eventually("the scope is open", || job.status().unwrap().tally.finished > 0);
    let _second = rig.worker(0);
    signal(first.pid(), libc::SIGTERM);
    rig.slow(2, 0, 2000);
    rig.client.retire_bank(allback::BankId(1)).unwrap();
    let is_there =
        |status: allback::status::ClusterStatus| status.banks.len() + status.unreachable.len() == 3;
    eventually("the bank is retired", || !is_there(rig.client.status().unwrap()));
    fs::write(rig.turn.path("enough"), "").unwrap();
    let status = done(&job);
    assert_eq!((status.counters["ends"], status.counters["lasts"]), (1, 1));
}

struct Rig {
    client: Client,
    replicas: Vec<(String, Process)>,
    turn: Turn,
}

impl Rig {
    /// Starts banks with so many seats each.
    fn new(seats: &[usize]) -> Rig {
        let turn = Turn::take();
        let (source, library) = (turn.path("slow.c"), turn.path("slow.so"));
        fs::write(&source, SLOW_SYNC).unwrap();
        let built =
            run(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source));
        assert_eq!(built.code, Some(0), "{built:?}");
        let addresses = |&seats: &usize| Vec::from_iter((0..seats).map(|_| free_address()));
        let banks = Vec::from_iter(seats.iter().map(addresses));
        let (join, mut replicas) = (banks[0].join(","), Vec::new());
        for (bank, peers) in banks.into_iter().enumerate() {
            let dir = |n| turn.path(&format!("bank-{bank}-{n}"));
            let create = format!("bank create --bank {bank} --peers {} --dir", peers.join(","));
            assert_eq!(run(allback(&create).arg(dir(0))).code, Some(0));
            for (n, address) in peers.into_iter().enumerate() {
                let args = format!("bank --bank {bank} --listen {address} --join {join} --dir");
                let mut replica = allback(&args);
                replica.arg(dir(n)).env("LD_PRELOAD", &library).env("ALLBACK_ONE_HOME", "true");
                replica.env("SLOW", turn.path(&format!("slow-{bank}-{n}")));
                replicas.push((address, Process::start(&mut replica)));
            }
        }
        let client = connect(&join);
        eventually("every replica is ready", || {
            let ready = total(&client, |bank| {
                bank.replicas.iter().filter(|it| it.healthy && bank.trades).count() as u64
            });
            ready == replicas.len() as u64
        });
        Rig { client, replicas, turn }
    }

    fn worker(&self, bank: u16) -> Process {
        let args = format!("worker --bank {bank} --slots 2 --join {} -- sh -c", self.replicas[0].0);
        let worker = Process::start(allback(&args).arg(PROVER).current_dir(self.turn.path("")));
        eventually("the worker joins", || {
            total(&self.client, |it| (it.id.0 == bank && !it.workers.is_empty()).into()) == 1
        });
        worker
    }

    fn slow(&self, bank: u16, replica: usize, ms: u32) {
        fs::write(self.turn.path(&format!("slow-{bank}-{replica}")), ms.to_string()).unwrap();
    }

    fn await_a_run_of(&self, task: &str) {
        eventually("the task runs", || self.turn.path(task).exists());
    }
}
