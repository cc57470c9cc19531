//! Runs the example as its README does, on a real cluster.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use allback::{Client, ClientOptions};
use serde_json::Value;
use tempfile::TempDir;

const CUBES: &str = env!("CARGO_BIN_EXE_cubes");

#[test]
fn four_sum_free_colours_reach_44_and_not_45() {
    let cluster = Cluster::start();
    let model = finish(cluster.solve("schur 4 44", 300)).model.expect("44 has a colouring");
    let colour = |n: usize| (0..4).find(|colour| model[(n - 1) * 4 + colour]).unwrap();
    for (a, b) in (1..44).flat_map(|a| (a..=44 - a).map(move |b| (a, b))) {
        assert!(colour(a) != colour(b) || colour(a) != colour(a + b), "{a} + {b}");
    }
    let answer = finish(cluster.solve("schur 4 45", 1000));
    assert!(answer.model.is_none() && answer.split > 0, "{answer:?}");
    cluster.expect_nothing_left();
}

#[test]
fn van_der_waerdens_w_2_5_is_178_even_while_workers_are_killed() {
    let cluster = Cluster::start();
    let model = finish(cluster.solve("waerden 5 177", 10_000)).model.expect("177 has a colouring");
    for (first, step) in (0..177).flat_map(|a| (1..=(176 - a) / 4).map(move |step| (a, step))) {
        assert!((1..5).any(|i| model[first + i * step] != model[first]), "{first}, {step}");
    }

    let solving = cluster.solve("waerden 5 178", 10_000);
    for (victims, after_cubes) in [(1, 10), (3, 40)] {
        within(120, "cubes are being solved", || {
            cluster.client.jobs().unwrap().iter().any(|job| job.tally.finished >= after_cubes)
        });
        for pid in cluster.workers().into_iter().take(victims) {
            // SAFETY: kill touches no memory.
            unsafe { libc::kill(pid, libc::SIGKILL) };
        }
    }
    let answer = finish(solving);
    assert!(answer.model.is_none() && answer.requeued > 0, "{answer:?}");
    cluster.expect_nothing_left();
}

#[test]
fn every_proof_is_checked_on_another_host_while_a_worker_is_killed() {
    let cluster = Cluster::start();
    let solving = cluster.solve_with("schur 4 45", "--checked --conflicts 2000");
    within(120, "a check waits for another host", || {
        cluster
            .client
            .status()
            .unwrap()
            .waits
            .iter()
            .any(|it| it.to_string().contains("another host"))
    });
    assert!(!cluster.client.jobs().unwrap()[0].counters.contains_key("refuted"));
    let _second = cluster.second_host("");
    // SAFETY: kill touches no memory.
    unsafe { libc::kill(cluster.workers()[0], libc::SIGKILL) };
    let answer = finish(solving);
    assert!(answer.model.is_none() && answer.split > 0 && answer.rejected == 0, "{answer:?}");
    assert!(
        answer.text.contains("cover everything") && answer.text.contains("  second\n"),
        "{answer:?}"
    );
    cluster.expect_nothing_left();
}

#[test]
fn a_host_that_calls_every_cube_refuted_changes_no_checked_answer() {
    let cluster = Cluster::start();
    let _liar = cluster.second_host("--lie");
    within(60, "it has joined", || cluster.client.status().unwrap().banks[0].workers.len() == 4);
    let answer = finish(cluster.solve_with("schur 4 45", "--checked --conflicts 2000"));
    assert!(answer.model.is_none() && answer.rejected > 0, "{answer:?}");
    assert!(finish(cluster.solve_with("schur 4 44", "--checked --conflicts 300")).model.is_some());
}

/// Cubes alone did not finish this in a minute.
#[test]
fn a_formula_that_only_an_unsplit_solver_finds_easy_is_solved() {
    let cluster = Cluster::start();
    assert!(finish(cluster.solve_with("adder 128", "")).model.is_none());
    cluster.expect_nothing_left();
}

struct Worker(Child);

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct Cluster {
    up: Child,
    dir: TempDir,
    join: String,
    client: Client,
}

#[derive(Debug)]
struct Answer {
    model: Option<Vec<bool>>,
    split: u64,
    requeued: u64,
    rejected: u64,
    text: String,
}

impl Cluster {
    fn start() -> Cluster {
        let allback = Path::new(CUBES).with_file_name("allback");
        assert!(allback.exists(), "run `cargo build --bin allback` first");
        let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut up = Command::new(allback);
        up.args("up --json --workers 3 --banks 1 --slots 1 --dir".split(' ')).arg(dir.path());
        let mut up = up.args(["--", CUBES, "worker"]).stdout(Stdio::piped()).spawn().unwrap();
        let ready = BufReader::new(up.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let join: String =
            serde_json::from_str::<Value>(&ready).unwrap()["join"].as_str().unwrap().into();
        let client = Client::connect(ClientOptions::new(join.split(','))).unwrap();
        Cluster { up, dir, join, client }
    }

    /// With cubes alone, so that the answer rests on their scope's end.
    fn solve(&self, problem: &str, conflicts: u32) -> Child {
        self.solve_with(problem, &format!("--cubes-only --conflicts {conflicts}"))
    }

    fn solve_with(&self, problem: &str, flags: &str) -> Child {
        let file = self.dir.path().join(problem);
        let dimacs = Command::new(CUBES).args(problem.split(' ')).output().unwrap().stdout;
        fs::write(&file, dimacs).unwrap();
        let flags = format!("solve {flags} --join {}", self.join);
        Command::new(CUBES)
            .args(flags.split_whitespace())
            .arg(file)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    }

    fn second_host(&self, flags: &str) -> Worker {
        let words =
            format!("worker --slots 1 --host-label second --join {} {flags} --dir", self.join);
        let dir = self.dir.path().join("second");
        Worker(Command::new(CUBES).args(words.split_whitespace()).arg(dir).spawn().unwrap())
    }

    fn workers(&self) -> Vec<i32> {
        let json = fs::read(self.dir.path().join("cluster.json")).unwrap();
        let cluster: Value = serde_json::from_slice(&json).unwrap();
        let processes = cluster["processes"].as_array().unwrap().iter();
        let workers = processes.filter(|process| process["role"] == "worker");
        workers.map(|worker| worker["pid"].as_i64().unwrap() as i32).collect()
    }

    fn expect_nothing_left(&self) {
        assert!(self.client.jobs().unwrap().is_empty());
        within(30, "the tables are freed", || {
            self.client.status().unwrap().banks.first().is_some_and(|bank| bank.tables_live == 0)
        });
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // SAFETY: kill touches no memory.
        unsafe { libc::kill(self.up.id() as i32, libc::SIGTERM) };
        let _ = self.up.wait();
    }
}

fn finish(mut solving: Child) -> Answer {
    within(600, "there is an answer", || solving.try_wait().unwrap().is_some());
    let output = solving.wait_with_output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let numbers = |line: &str| line.split(' ').flat_map(str::parse).collect::<Vec<i64>>();
    let counts = numbers(text.lines().find(|line| line.contains("split")).expect(&text));
    let literals = text.lines().filter(|line| line.starts_with("v ")).flat_map(numbers);
    let model = match output.status.code() {
        Some(10) => Some(literals.map(|literal| literal > 0).collect()),
        Some(20) => None,
        _ => panic!("{}: {text}", output.status),
    };
    Answer {
        model,
        split: counts[0] as u64,
        requeued: counts[2] as u64,
        rejected: counts[3] as u64,
        text,
    }
}

fn within(seconds: u64, what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed().as_secs() < seconds, "waited {seconds} s in vain until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}
