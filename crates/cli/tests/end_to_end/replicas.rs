//! Banks whose replicas are started and stopped one by one, as on separate machines.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::browser::Browser;
use crate::harness::*;

#[test]
fn a_bank_without_a_leader_says_what_it_waits_for_even_if_it_is_the_first() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (page, client) = (free_address(), connect(&site.join()));
    let _monitor =
        Process::start(&mut allback(&format!("monitor --http {page} --join {}", site.join())));
    let job = client.submit_json("stuck", "unknown", "0").unwrap();
    let browser = Browser::open(&turn, &format!("http://{page}/"));
    browser.expect("#health", "Every bank is healthy");

    (0..3).for_each(|seat| site.stop(1, seat));
    site.expect_wait("status", "any_replica");
    site.run(1, 0);
    for command in ["status", "explain stuck"] {
        let wait = site.expect_wait(command, "replicas");
        assert!(wait["what"].as_str().unwrap().contains(&site.addresses[1][2]), "{wait}");
        assert!(site.ask(command).stdout.contains("`allback bank --bank 1"));
    }
    browser.expect("#waits code", "allback bank --bank 1");

    (1..3).for_each(|seat| site.stop(0, seat));
    site.expect_wait("status --connect-timeout 2s", "replicas");
    browser.expect("#waits", "bank 0 has no leader");

    (1..3).for_each(|seat| site.run(0, seat));
    (1..3).for_each(|seat| site.run(1, seat));
    eventually("nothing waits", || client.explain(job.id()).unwrap().waits.is_empty());
    browser.expect("#health", "Every bank is healthy");
    eventually("the page has no wait", || browser.eval("all('#waits p').length") == 0);
}

#[test]
fn with_one_replica_off_the_others_may_restart_but_not_on_an_old_disk() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    let _workers = [0, 1, 2].map(|n| site.worker(n));
    let (client, old) = (connect(&site.join()), turn.path("old"));
    let _load = Process::start(&mut site.command("bench chain --depth 1000000000"));
    site.stop(0, 0);
    for round in 0..10 {
        let logged = total(&client, |bank| bank.totals.tasks_logged);
        site.stop(0, 1 + round % 2);
        if round == 0 {
            copy(&site.dir(0, 1), &old);
        }
        site.run(0, 1 + round % 2);
        assert_eq!(site.ask("status").code, Some(0));
        eventually("tasks run", || total(&client, |bank| bank.totals.tasks_logged) > logged + 20);
    }

    let job = client.submit_json("saved", "unknown", "0").unwrap();
    site.stop(0, 1);
    fs::remove_dir_all(site.dir(0, 1)).unwrap();
    copy(&old, &site.dir(0, 1));
    site.run(0, 1);
    site.expect_wait("status --connect-timeout 2s", "replicas");
    site.run(0, 0);
    assert_eq!(client.job("saved").unwrap().id(), job.id());
}

#[test]
fn one_command_has_a_spare_take_over_from_a_disk_that_is_gone() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    let client = connect(&site.join());
    let job = client.submit_json("saved", "unknown", "0").unwrap();
    let command = format!("bank disk-gone {} --json --peers {}", site.addresses[0][0], site.join());
    site.ask(&command).assert_error("its disk is not gone");

    (0..3).for_each(|seat| site.stop(0, seat));
    site.addresses[0].push(free_address());
    // Elsewhere, a folder is as after a restart of its machine: nothing shows that it is not old.
    site.generation += 1;
    for seat in 1..3 {
        copy(&turn.path(&format!("bank-0-{seat}-0")), &site.dir(0, seat));
    }
    (1..4).for_each(|seat| site.run(0, seat));
    let wait = site.expect_wait("status --connect-timeout 2s", "replicas");
    let remedy = format!("`allback bank disk-gone {}", site.addresses[0][0]);
    assert!(wait["remedy"].as_str().unwrap().contains(&remedy), "{wait}");

    assert_eq!(site.ask(&command).json()["replaced"], true);
    site.ask(&command).assert_error("has no seat at");
    site.stop(0, 1);
    assert_eq!(client.job("saved").unwrap().id(), job.id());
}

#[test]
fn leaders_end_up_spread_evenly_and_stay_put() {
    let turn = Turn::take();
    let machines = if full_size() { 10 } else { 3 };
    let hosts: Vec<_> = (0..machines).map(|_| host(&free_address())).collect();
    let address = |bank, seat| format!("{}:{}", hosts[(3 * bank + seat) % machines], 7400 + bank);
    let seats = |bank| (0..3).map(|seat| address(bank, seat)).collect();
    let mut site = Site::at(&turn, (0..2 * machines).map(seats).collect());
    let client = connect(&site.join());
    let _workers = [0, 1, 2, 3].map(|n| site.worker(n));
    let _load = Process::start(&mut site.command("bench chain --depth 1000000000"));

    let leaders = || -> Vec<_> {
        client.status().unwrap().banks.into_iter().filter_map(|bank| bank.leader).collect()
    };
    let is_even = |leaders: &[String]| {
        hosts.iter().all(|name| leaders.iter().filter(|it| host(it) == *name).count() == 2)
    };
    within(60, "each machine has two leaders", || is_even(&leaders()));

    let doomed: Vec<_> = (site.running.keys().copied())
        .filter(|&(bank, seat)| host(&site.addresses[bank][seat]) == hosts[0])
        .collect();
    doomed.iter().for_each(|&(bank, seat)| site.stop(bank, seat));
    eventually("others lead", || leaders().len() == 2 * machines);
    doomed.iter().for_each(|&(bank, seat)| site.run(bank, seat));
    let began = Instant::now();
    within(60, "each machine has two leaders again", || is_even(&leaders()));
    println!("even again after {:?}", began.elapsed());

    let settled = leaders();
    std::thread::sleep(Duration::from_secs(8));
    assert_eq!(leaders(), settled);
    assert_eq!(total(&client, |bank| bank.totals.fenced), 0);
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn host(address: &str) -> String {
    address.split_once(':').unwrap().0.into()
}

/// Banks of three seats each.
struct Site<'a> {
    turn: &'a Turn,
    /// By bank and seat.
    addresses: Vec<Vec<String>>,
    running: BTreeMap<(usize, usize), Process>,
    /// Names the data folders in use.
    generation: u32,
}

impl<'a> Site<'a> {
    fn start(turn: &'a Turn, banks: usize) -> Site<'a> {
        Site::at(turn, (0..banks).map(|_| (0..3).map(|_| free_address()).collect()).collect())
    }

    fn at(turn: &'a Turn, addresses: Vec<Vec<String>>) -> Site<'a> {
        let banks = addresses.len();
        let mut site = Site { turn, addresses, running: BTreeMap::new(), generation: 0 };
        for bank in 0..banks {
            let peers = site.addresses[bank].join(",");
            let mut create = allback(&format!("bank create --bank {bank} --peers {peers} --dir"));
            assert_eq!(run(create.arg(site.dir(bank, 0))).code, Some(0));
            (0..3).for_each(|seat| site.run(bank, seat));
        }
        let client = connect(&site.join());
        eventually("every bank is listed", || total(&client, |_| 1) == banks as u64);
        site
    }

    fn join(&self) -> String {
        self.addresses[0].join(",")
    }

    fn dir(&self, bank: usize, seat: usize) -> PathBuf {
        self.turn.path(&format!("bank-{bank}-{seat}-{}", self.generation))
    }

    fn run(&mut self, bank: usize, seat: usize) {
        let (address, peers) = (&self.addresses[bank][seat], self.addresses[bank].join(","));
        let mut command = allback(&format!(
            "bank --bank {bank} --listen {address} --peers {peers} --join {} --dir",
            self.join()
        ));
        self.running.insert((bank, seat), Process::start(command.arg(self.dir(bank, seat))));
    }

    fn stop(&mut self, bank: usize, seat: usize) {
        self.running.remove(&(bank, seat));
    }

    fn worker(&self, n: usize) -> Process {
        let mut command = self.command(&format!("worker --slots 2 --domain d{n} --dir"));
        Process::start(command.arg(self.turn.path(&format!("worker-{n}-{}", self.generation))))
    }

    fn command(&self, args: &str) -> Command {
        let mut command = allback(args);
        command.env("ALLBACK_JOIN", self.join());
        command
    }

    fn ask(&self, args: &str) -> Ran {
        run(&mut self.command(args))
    }

    /// Waits until the command shows a wait of this kind.
    #[track_caller]
    fn expect_wait(&self, command: &str, kind: &str) -> Value {
        let mut found = None;
        within(60, kind, || {
            let json: Value =
                serde_json::from_str(&self.ask(&format!("{command} --json")).stdout).unwrap();
            let mut waits = json["waits"].as_array().into_iter().flatten();
            found = waits.find(|wait| wait["kind"] == kind).cloned();
            found.is_some()
        });
        found.unwrap()
    }
}
