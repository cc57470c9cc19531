//! A node that is started either gets going, or says in its log what it waits for.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use crate::harness::*;

#[test]
fn a_start_that_hangs_has_named_the_step_in_its_last_line() {
    let turn = Turn::take();
    // Opening one of these pipes blocks for ever, as a disk may.
    for pipe in ["stuck/ca.pem", "stuck/lock"].map(|name| turn.path(name)) {
        fs::create_dir_all(pipe.parent().unwrap()).unwrap();
        assert!(Command::new("mkfifo").arg(pipe).status().unwrap().success());
    }
    let [stuck, sound] = ["stuck", "sound"].map(|name| turn.path(name).display().to_string());
    let replica = format!("bank --listen {}", free_address());
    let worker = format!("worker --connect-timeout 10m --join {}", free_address());
    for (args, step) in [
        (format!("{replica} --dir {sound} --credentials {stuck}"), "reading the credentials"),
        (format!("{worker} --dir {sound} --credentials {stuck}"), "reading the credentials"),
        (format!("{replica} --dir {stuck}"), "reading the data folder"),
        (format!("{worker} --dir {stuck}"), "reading the data folder"),
        (format!("{worker} --dir {sound}"), "still trying"),
    ] {
        let node = Node::start(&args, turn.path("log"));
        eventually(step, || node.log().lines().last().is_some_and(|line| line.contains(step)));
    }
}

#[test]
fn nodes_start_on_whatever_a_kill_and_a_torn_write_have_left() {
    let turn = Turn::take();
    let addresses = [(); 3].map(|()| free_address());
    let (join, dir) = (addresses.join(","), |n: usize| turn.path(&format!("node-{n}")));
    let created = run(allback(&format!("bank create --peers {join} --dir")).arg(dir(0)));
    assert_eq!(created.code, Some(0));
    let end_of_log = dir(0).join("end-of-log");
    let early_end = fs::read(&end_of_log).unwrap();
    let start = |n: usize| {
        let args = match addresses.get(n) {
            Some(address) => format!("bank --listen {address} --copies 1"),
            None => format!("worker --join {join} --connect-timeout 10m"),
        };
        Node::start(&format!("{args} --dir {}", dir(n).display()), turn.path(&format!("{n}.log")))
    };
    let mut nodes: Vec<_> = (0..4).map(|n| Some(start(n))).collect();
    let _load =
        Process::start(&mut allback(&format!("bench chain --depth 1000000000 --join {join}")));
    let client = connect(&join);
    let _tables: Vec<_> = (0..20).map(|_| client.put(vec![7; 100_000]).unwrap()).collect();

    // A worker that is killed again and again might never get the first task.
    let logged = || total(&client, |bank| bank.totals.tasks_logged);
    eventually("there is load", || logged() > 0);

    // One replica and the worker take all the damage, so the bank must work throughout.
    let mut rng = seeded();
    for round in 0..60 {
        let (n, is_up) = if round % 3 == 0 { (3, "joined") } else { (0, "a replica listens") };
        thread::sleep(Duration::from_millis(rng.u64(..100)));
        nodes[n] = None;
        tear(&if n == 0 { dir(n) } else { dir(n).join("tables") }, &mut rng);
        // Only beyond that note is a broken record a tear, and not damage. A power loss leaves it behind.
        if round % 3 == 1 {
            fs::write(&end_of_log, &early_end).unwrap();
        }
        let doomed = start(n);
        thread::sleep(Duration::from_micros(rng.u64(..20_000)));
        drop(doomed);
        let node = nodes[n].insert(start(n));
        within(30, is_up, || node.log().contains(is_up));
    }
    eventually("every replica has its seat again", || {
        total(&client, |bank| bank.replicas.iter().filter(|it| it.healthy).count() as u64) == 3
    });
    let so_far = logged();
    eventually("the load goes on", || logged() > so_far);
}

struct Node {
    _process: Process,
    log: PathBuf,
}

impl Node {
    fn start(args: &str, log: PathBuf) -> Node {
        let mut command = allback(&format!("{args} --log info"));
        Node { _process: Process::start(command.stderr(File::create(&log).unwrap())), log }
    }

    fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }
}

/// Cuts off or zeroes the end of the file that was written last.
fn tear(dir: &Path, rng: &mut fastrand::Rng) {
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
    let is_note = |it: &fs::DirEntry| it.file_name() == "lock" || it.file_name() == "end-of-log";
    let files = entries.filter(|entry| entry.path().is_file() && !is_note(entry));
    let Some(last) = files.max_by_key(|file| file.metadata().unwrap().modified().unwrap()) else {
        return;
    };
    let bytes = fs::read(last.path()).unwrap();
    let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1);
    let most = rng.choice([100, 10_000, used]).unwrap();
    let from = used.saturating_sub(rng.usize(..=most));
    let file = File::options().write(true).open(last.path()).unwrap();
    match rng.u8(..3) {
        0 => file.set_len(from as u64),
        1 => file.write_all_at(&vec![0; used - from], from as u64),
        _ => file.write_all_at(&[0; 512], from as u64),
    }
    .unwrap();
}

#[test]
fn a_cluster_is_ready_only_once_its_banks_trade() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 4 --replicas 1 --workers 4");
    assert_eq!(total(&up.client(), |bank| bank.trades.into()), 4);
}

#[test]
fn up_restarts_and_guards_its_processes_after_their_group_is_killed_and_their_logs_are_deleted() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1");
    let pids = || [up.pids("bank"), up.pids("worker")].concat();
    fs::remove_dir_all(up.dir.join("logs")).unwrap();
    for _ in 0..3 {
        let before = pids();
        // SAFETY: getpgid touches no memory.
        let groups = [0, 1].map(|n| unsafe { libc::getpgid(before[n] as i32) });
        assert_ne!(groups[0], groups[1], "a task that kills its group would kill the bank");
        for group in groups {
            // SAFETY: nor does killpg.
            assert_eq!(unsafe { libc::killpg(group, libc::SIGKILL) }, 0);
        }
        eventually("both are back", || {
            pids().iter().filter(|it| !before.contains(it)).count() == 2
        });
    }
    let last = pids();
    signal(up.process.pid(), libc::SIGKILL);
    within(10, "none is left", || last.iter().all(|&pid| is_gone(pid)));
}

#[test]
fn a_python_worker_whose_interpreter_lacks_the_package_says_so_in_json() {
    let mut worker = allback("worker --python tasks --json --join 127.0.0.1:1");
    let error = run(worker.env("ALLBACK_PYTHON", "true")).json_lines(1).remove(0);
    assert!(error["error"].as_str().unwrap().contains("this version of allback"), "{error}");
}
