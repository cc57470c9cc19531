//! Machines leave for good, and take their disks with them.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use allback::{Client, TableRef, Worker};

use crate::harness::*;
use crate::spill::mount_small_disk;
use crate::time_limits::Timed;

/// Banks without workers of their own, and the machines that a test adds.
struct Fleet<'a> {
    turn: &'a Turn,
    up: Up,
    client: Client,
    machines: Vec<Machine>,
    started: usize,
}

struct Machine {
    name: String,
    process: Process,
    dir: PathBuf,
}

impl<'a> Fleet<'a> {
    fn new(turn: &'a Turn, banks: &str) -> Self {
        let up = Up::new(turn, &format!("{banks} --workers 3 --slots 1"));
        // Three workers have `up` keep three copies. It does not bring back those that were drained.
        up.run(&format!("drain {} --wait --json", allback_net::host_name())).json();
        Fleet { turn, client: up.client(), up, machines: Vec::new(), started: 0 }
    }

    fn add(&mut self, count: usize, flags: &str) {
        for n in self.started..self.started + count {
            let (name, dir) = (format!("m{n}"), self.turn.path(&format!("m{n}")));
            let own = format!("--host-label {name} --domain {name} --cache-name {name}");
            let mut command = self.up.command(&format!("worker --slots 2 {own} {flags}"));
            let process = Process::start(command.arg("--dir").arg(&dir));
            self.machines.push(Machine { name, process, dir });
        }
        self.started += count;
        let new = &self.machines[self.machines.len() - count..];
        eventually("they have joined", || {
            let banks = self.client.status().unwrap().banks;
            let workers = banks.iter().flat_map(|bank| &bank.workers);
            new.iter().all(|new| workers.clone().any(|worker| worker.host == new.name))
        });
    }

    fn put(&self, count: u8) -> Vec<TableRef> {
        (0..count).map(|n| self.client.put(contents(n)).unwrap()).collect()
    }

    #[track_caller]
    fn expect(&self, tables: &[TableRef]) {
        // A read of a lost table would wait for ever.
        let copies: usize = self.machines.iter().map(|it| table_files_in(&it.dir)).sum();
        assert!(
            copies >= tables.len() * self.machines.len().min(3),
            "only {copies} copies are left"
        );
        for (n, table) in tables.iter().enumerate() {
            assert!(*self.client.map(table).unwrap() == contents(n as u8));
        }
    }
}

/// Some go into packs, and some into files of their own.
fn contents(n: u8) -> Vec<u8> {
    vec![n; if n.is_multiple_of(10) { 1_500_000 } else { 3000 }]
}

fn give_notice(machines: &[Machine]) {
    machines.iter().for_each(|machine| signal(machine.process.pid(), libc::SIGTERM));
}

#[track_caller]
fn see_off(machines: Vec<Machine>) {
    for Machine { name, process, dir } in machines {
        assert_eq!(process.finish().code, Some(0), "{name}");
        fs::remove_dir_all(dir).unwrap();
    }
}

#[test]
fn no_table_is_lost_when_every_machine_is_replaced_three_times_during_a_job() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 2");
    fleet.add(6, "");
    let tables = fleet.put(60);
    let bench = "bench search --tasks 100000000 --depth 100 --task-ms 10";
    let _bench = Process::capture(&mut fleet.up.command(bench));
    let finished =
        |client: &Client| client.jobs().unwrap().first().map_or(0, |job| job.tally.finished);
    for at_once in [3, 3, 6, 2, 4] {
        let before = finished(&fleet.client);
        eventually("the job gets on", || finished(&fleet.client) > before + 50);
        fleet.add(at_once, "");
        let old = Vec::from_iter(fleet.machines.drain(..at_once));
        give_notice(&old);
        see_off(old);
    }
    fleet.expect(&tables);
}

#[test]
fn no_table_is_lost_when_a_third_of_the_fleet_gets_notice_as_its_leader_dies() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 1");
    fleet.add(12, "--tables-only --drain-timeout 10s");
    let tables = fleet.put(200);
    seeded().shuffle(&mut fleet.machines);
    let leaving = fleet.machines.split_off(8);
    let leader = fleet.client.status().unwrap().banks.remove(0).leader.unwrap();
    let leader = fleet.up.processes().into_iter().find(|process| process["address"] == leader);
    give_notice(&leaving);
    signal(leader.unwrap()["pid"].as_u64().unwrap() as u32, libc::SIGKILL);
    see_off(leaving);
    fleet.expect(&tables);
}

#[test]
fn a_worker_that_gets_notice_while_it_restarts_itself_hands_over() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 1 --replicas 1");
    let (dir, hold) = (turn.path("restarter"), turn.path("hold"));
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "leaving::slow_starter", "--ignored"]).env("HOLD", &hold);
    command.env("ALLBACK_JOIN", &fleet.up.join).env("ALLBACK_STOP_TIMEOUT", "200ms");
    let process = Process::start(command.env("ALLBACK_DIR", &dir));
    let restarter = vec![Machine { name: "restarter".into(), process, dir }];
    done(&fleet.client.submit("first", &Timed::Instead).unwrap());
    fleet.add(2, "");
    let tables = fleet.put(20);
    fleet.add(1, "");

    fs::write(&hold, "").unwrap();
    fleet.client.submit("stuck", &Timed::Within(50, vec![Timed::Forever])).unwrap();
    let said = || fs::read_to_string(&hold).unwrap();
    eventually("the new program runs, but not yet its worker", || said().ends_with('\n'));
    assert_eq!(said(), "SigBlk:\t0000000000000000\n", "what it starts must hear signals");
    give_notice(&restarter);
    fs::remove_file(&hold).unwrap();
    see_off(restarter);
    fleet.expect(&tables);
}

/// While the file `HOLD` exists, it says there which signals a child has blocked, and does not start its worker.
#[test]
#[ignore = "not a test, but the worker of one"]
fn slow_starter() {
    let Some(hold) = std::env::var_os("HOLD").map(PathBuf::from) else { return };
    if hold.exists() {
        let child = Command::new("grep").args(["SigBlk", "/proc/self/status"]).output();
        fs::write(&hold, child.unwrap().stdout).unwrap();
        eventually("it may start", || !hold.exists());
    }
    crate::tasks::work(Worker::new().task::<Timed>());
}

#[test]
fn a_signal_that_another_thread_catches_just_before_a_restart_is_not_lost() {
    let turn = Turn::take();
    let Fleet { up, client, .. } = &Fleet::new(&turn, "--banks 1 --replicas 1");
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "leaving::slow_catcher", "--ignored"]).env("SLOW_CATCHER", "");
    let mut worker =
        Process::start(command.env("ALLBACK_JOIN", &up.join).env("ALLBACK_STOP_TIMEOUT", "200ms"));
    client.submit("stuck", &Timed::Within(50, vec![Timed::Forever])).unwrap();
    eventually("the worker has ended", || !worker.is_running());
    assert_eq!(worker.finish().code, Some(0));
}

/// It gets SIGTERM just before it restarts, and the thread that catches it is held up as if it had lost its core.
#[test]
#[ignore = "not a test, but the worker of one"]
fn slow_catcher() {
    static IS_CAUGHT: AtomicBool = AtomicBool::new(false);
    if std::env::var_os("SLOW_CATCHER").is_none() {
        return;
    }
    let dawdle = || {
        IS_CAUGHT.store(true, SeqCst);
        std::thread::sleep(Duration::from_millis(500));
    };
    let signal_itself = || {
        signal(std::process::id(), libc::SIGTERM);
        eventually("it is caught", || IS_CAUGHT.load(SeqCst));
        Ok(())
    };
    let mut again = Command::new(std::env::current_exe().unwrap());
    // SAFETY: the handler only stores and sleeps, and no fork comes before this `exec`.
    unsafe {
        signal_hook::low_level::register(libc::SIGTERM, dawdle).unwrap();
        again.args(std::env::args().skip(1)).pre_exec(signal_itself);
    }
    crate::tasks::work(Worker::new().task::<Timed>().restart_with(again));
}

#[test]
fn the_tables_of_a_read_only_disk_go_to_others_and_puts_do_without_its_domain() {
    let turn = Turn::take();
    let story = || {
        if !mount_small_disk(&turn.path("unused")) {
            return eprintln!("skipped: this user may not mount a file system");
        }
        let mut fleet = Fleet::new(&turn, "--banks 1 --replicas 1");
        fleet.add(3, "");
        let old = fleet.put(1);
        // Three copies still need three disks.
        let mut fourth = fleet.up.command("worker --domain m0");
        let fourth = Process::start(fourth.arg("--dir").arg(turn.path("fourth")));
        let dir = &fleet.machines[2].dir;
        let mut mount = Command::new("mount");
        assert_eq!(run(mount.args(["--bind", "-o", "ro"]).args([dir, dir])).code, Some(0));
        eventually("a put succeeds", || fleet.client.put(contents(10)).is_ok());

        // It has the last copy now, and must still be read.
        signal(fourth.pid(), libc::SIGKILL);
        for machine in fleet.machines.drain(..2) {
            signal(machine.process.pid(), libc::SIGKILL);
        }
        fleet.add(1, "");
        eventually("that is copied", || table_files_in(&fleet.machines[1].dir) > 0);
        assert!(*fleet.client.map(&old[0]).unwrap() == contents(0));
    };
    // The mounts go with their thread, so that the folder can be deleted afterwards.
    std::thread::scope(|threads| _ = threads.spawn(story));
}

#[test]
fn the_last_workers_fail_if_nobody_comes_and_their_folders_still_serve() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 1 --replicas 1");
    fleet.add(1, "");
    fleet.add(2, "--count 1 --drain-timeout 500ms");
    let tables = fleet.put(5);
    fleet.up.run("drain m0 --wait --json").json();
    see_off(fleet.machines.drain(..1).collect());
    // The first of these would leave the tables in one domain, and the second in none.
    for last in fleet.machines.drain(..) {
        give_notice(std::slice::from_ref(&last));
        assert_eq!(last.process.finish().code, Some(1));
    }

    fleet.started = 2;
    fleet.add(1, "--count 1 --drain-timeout 500ms");
    fleet.up.run("drain m2 --wait").assert_error("5 tables still need the data folders on m2");
    fleet.machines[0].dir.push("worker-0");
    fleet.expect(&tables);
}

#[test]
fn no_worker_leaves_on_the_strength_of_copies_that_are_damaged_where_nobody_has_read() {
    for (leavers, successors) in [(1, 0), (2, 1)] {
        let turn = Turn::take();
        let mut fleet = Fleet::new(&turn, "--banks 1 --replicas 1");
        fleet.add(3, "--drain-timeout 5m");
        let bytes = contents(10);
        let _tables = Vec::from_iter((0..6).map(|_| fleet.client.put(bytes.clone()).unwrap()));
        let files = fs::read_dir(fleet.machines[2].dir.join("tables")).unwrap();
        let files = Vec::from_iter(files.map(|it| it.unwrap().path()));
        assert_eq!(files.len(), 6);
        for file in &files {
            let file = fs::File::options().write(true).open(file).unwrap();
            file.write_all_at(&[0; 100], 1_400_000).unwrap();
        }
        fleet.add(successors, "");
        give_notice(&fleet.machines[..leavers]);
        see_off(fleet.machines.drain(..leavers).collect());
        let sound = files.iter().filter(|it| fs::read(it).unwrap().starts_with(&bytes));
        assert_eq!(sound.count(), 6, "{leavers} have left, and {successors} came");
    }
}

#[test]
fn the_workers_of_a_stopped_cluster_end_at_once_and_say_that_their_folders_are_needed() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 2 --replicas 1");
    fleet.add(3, "--drain-timeout 1h");
    let _tables = fleet.put(5);
    fleet.up.run("stop --json").json();
    give_notice(&fleet.machines);
    within(20, "they have ended", || fleet.machines.iter().all(|it| is_gone(it.process.pid())));
    fleet.machines.into_iter().for_each(|it| assert_eq!(it.process.finish().code, Some(1)));
}

#[test]
fn workers_that_were_drained_before_a_stop_end_at_their_first_signal() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 1 --replicas 1");
    fleet.add(3, "--drain-timeout 1h");
    let _tables = fleet.put(5);
    fleet.up.run("drain m0 m1 m2 --json").json();
    std::thread::sleep(std::time::Duration::from_secs(1));
    fleet.up.run("stop --json").json();
    give_notice(&fleet.machines);
    within(20, "they have ended", || fleet.machines.iter().all(|it| is_gone(it.process.pid())));
    fleet.machines.into_iter().for_each(|it| assert_eq!(it.process.finish().code, Some(1)));
}

#[test]
fn drain_fails_if_a_dead_worker_of_its_host_may_have_the_only_copies() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 1 --replicas 1");
    fleet.add(3, "");
    let _tables = fleet.put(5);
    fleet.machines.clear();
    eventually("they are fenced", || total(&fleet.client, |bank| bank.workers.len() as u64) == 0);
    // With `--count`, the same host's new worker has another folder.
    fleet.started = 0;
    fleet.add(1, "--count 1");
    fleet.up.run("drain m0 --wait").assert_error("5 tables still need the data folders on m0");
}

#[test]
fn drain_does_not_wait_for_the_tables_of_dead_workers_on_other_hosts() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 2 --replicas 1");
    fleet.add(3, "");
    let _tables = fleet.put(5);
    fleet.machines.clear();
    eventually("they are fenced", || total(&fleet.client, |bank| bank.workers.len() as u64) == 0);
    fleet.add(1, "");
    assert_eq!(fleet.up.run("drain m3 --wait --timeout 60s --json").json()["workers"], 1);
}

#[test]
fn a_drained_worker_stays_without_tasks_for_as_long_as_it_has_the_only_copies() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 1 --replicas 1");
    fleet.add(3, "--count 1 --drain-timeout 100ms");
    fleet.machines.iter_mut().for_each(|it| it.dir.push("worker-0"));
    let tables = fleet.put(5);
    let workers = |client: &Client| {
        let all = client.status().unwrap().banks.into_iter().flat_map(|bank| bank.workers);
        BTreeMap::from_iter(all.map(|worker| (worker.pid, worker.id)))
    };
    let before = workers(&fleet.client);
    fleet.up.run("drain m0 m1 m2 --json").json();
    eventually("their time is up, and the same processes have joined again", || {
        let now = workers(&fleet.client);
        before.iter().all(|(pid, id)| now.get(pid).is_some_and(|new| new != id))
    });
    fleet.expect(&tables);
    fleet.add(3, "");
    see_off(fleet.machines.drain(..3).collect());
    fleet.expect(&tables);
}

#[test]
fn drain_ends_the_workers_of_the_hosts_that_it_names() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 2 --replicas 1");
    fleet.add(3, "--count 2");
    let tables = fleet.put(30);
    fleet.add(3, "");
    let workers = |client: &Client| total(client, |bank| bank.workers.len() as u64);
    eventually("all have joined", || workers(&fleet.client) == 9);
    fleet.up.run("drain m0 m77 --wait").assert_error("no worker runs on \"m77\"");
    assert_eq!(fleet.up.run("drain m0 m1 m2 --wait --json").json()["workers"], 6);
    assert_eq!(workers(&fleet.client), 3);
    see_off(fleet.machines.drain(..3).collect());
    fleet.expect(&tables);
}

#[test]
fn puts_go_on_without_a_zone_and_survive_the_loss_of_another() {
    let turn = Turn::take();
    let mut fleet = Fleet::new(&turn, "--banks 1 --replicas 1");
    for (zone, count) in [("a", 1), ("b", 3), ("c", 2)] {
        fleet.add(count, &format!("--domain {zone}"));
    }
    fleet.machines.truncate(4);
    let tables = fleet.put(30);
    assert!(fleet.machines.iter().map(|it| table_files_in(&it.dir)).sum::<usize>() >= 90);
    fleet.machines.truncate(1);
    fleet.expect(&tables);
}

/// Every copy moves, so that the time can be held against that of copying the old folders.
#[test]
#[ignore = "a measurement"]
fn how_long_a_whole_fleet_takes_to_hand_over() {
    for (count, len) in [(32, 1000), (20_000, 1000), (96, 2_000_000), (2, 200_000_000)] {
        let turn = Turn::take();
        let mut fleet = Fleet::new(&turn, "--banks 1");
        fleet.add(3, "--drain-timeout 5m");
        let (client, threads) = (&fleet.client, count.min(32));
        let put =
            || Vec::from_iter((0..count / threads).map(|_| client.put(vec![1; len]).unwrap()));
        let _tables = std::thread::scope(|scope| {
            let putters = Vec::from_iter((0..threads).map(|_| scope.spawn(put)));
            Vec::from_iter(putters.into_iter().map(|putter| putter.join().unwrap()))
        });
        let began = std::time::Instant::now();
        let copy = "for m in m?; do cat $m/tables/* | dd of=$m.copy bs=1M conv=fsync & done; wait";
        run(std::process::Command::new("sh").args(["-c", copy]).current_dir(turn.path("")));
        let plain = began.elapsed();
        (0..3).for_each(|n| fs::remove_file(turn.path(&format!("m{n}.copy"))).unwrap());

        fleet.add(3, "");
        let (old, began) = (Vec::from_iter(fleet.machines.drain(..3)), std::time::Instant::now());
        give_notice(&old);
        old.into_iter().for_each(|machine| assert_eq!(machine.process.finish().code, Some(0)));
        println!("{count} of {len} bytes: {:.2?}, and a plain copy {plain:.2?}", began.elapsed());
    }
}
