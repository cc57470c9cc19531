//! Banks whose machines get notice and go for good, and the nodes that must still find them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use allback::Client;
use allback::status::ReplicaStatus;

use crate::harness::*;
use crate::tasks::Do;

/// Banks of three seats. Each replica has an address, a host and a folder that no other ever has.
struct Fleet<'a> {
    turn: &'a Turn,
    /// The first bank's first addresses.
    founders: String,
    /// By address, each with its bank.
    replicas: BTreeMap<String, (u16, Process)>,
    flags: &'static str,
}

impl<'a> Fleet<'a> {
    fn start(turn: &'a Turn, banks: u16, flags: &'static str) -> (Fleet<'a>, Client) {
        let seats = Vec::from_iter((0..banks).map(|_| [(); 3].map(|()| free_address())));
        let founders = seats[0].join(",");
        let mut fleet =
            Fleet { turn, founders: founders.clone(), replicas: BTreeMap::new(), flags };
        for (bank, seats) in (0..).zip(seats) {
            let mut create = allback(&format!(
                "bank create --json --bank {bank} --peers {} --dir",
                seats.join(",")
            ));
            run(create.arg(turn.path(&seats[0]))).json();
            seats.iter().for_each(|address| fleet.run(bank, address, &founders));
        }
        let client = connect(&founders);
        crate::stops::expect_voters(&client, 3 * u64::from(banks));
        (fleet, client)
    }

    /// For `--join`: a file that lists the replicas of the first bank.
    fn list(&self) -> String {
        format!("@{}", self.turn.path("list").display())
    }

    fn run(&mut self, bank: u16, address: &str, join: &str) {
        let flags = self.flags;
        let mut command = allback(&format!(
            "bank --bank {bank} --listen {address} --host-label host-{address} --replace-after-ms 600000 {flags}"
        ));
        command.args(["--join", join, "--dir"]).arg(self.turn.path(address));
        command.stderr(fs::File::create(self.turn.path(&format!("{address}.log"))).unwrap());
        self.replicas.insert(address.into(), (bank, Process::start(&mut command)));
        let first = self.replicas.iter().filter(|(_, (bank, _))| *bank == 0);
        let list = String::from_iter(first.map(|(address, _)| format!("{address}\n")));
        fs::write(self.turn.path("list.new"), list).unwrap();
        fs::rename(self.turn.path("list.new"), self.turn.path("list")).unwrap();
    }

    fn start_spare(&mut self, bank: u16) -> String {
        let address = free_address();
        self.run(bank, &address, &self.list());
        address
    }

    fn add_spare(&mut self, bank: u16, client: &Client) -> String {
        let address = self.start_spare(bank);
        expect_listed(client, bank, &address);
        address
    }

    fn signal(&self, address: &str, number: i32) {
        signal(self.replicas[address].1.pid(), number);
    }

    /// Waits until it has exited so, and gives its warnings.
    #[track_caller]
    fn expect_exit(&mut self, address: &str, code: i32) -> String {
        let (_, mut process) = self.replicas.remove(address).unwrap();
        eventually("the replica has exited", || !process.is_running());
        assert_eq!(process.finish().code, Some(code));
        fs::read_to_string(self.turn.path(&format!("{address}.log"))).unwrap()
    }

    /// Has new machines take over from so many of the bank's `old` ones at once, the leader's first.
    fn replace(&mut self, bank: u16, old: &BTreeSet<String>, count: usize, client: &Client) {
        (0..count).for_each(|_| drop(self.add_spare(bank, client)));
        let mut leavers = replicas(client, bank);
        leavers.retain(|it| it.voter && old.contains(&it.address));
        leavers.sort_by_key(|it| !it.leads);
        leavers[..count].iter().for_each(|it| self.signal(&it.address, libc::SIGTERM));
        for ReplicaStatus { address, .. } in &leavers[..count] {
            let log = self.expect_exit(address, 0);
            assert!(!log.contains("keep its folder"), "{log}");
            fs::remove_dir_all(self.turn.path(address)).unwrap();
        }
        assert!(seats(client, bank).iter().all(|it| self.replicas.contains_key(it)));
    }

    fn replace_all(&mut self, bank: u16, counts: &[usize], client: &Client) {
        let old = seats(client, bank);
        counts.iter().for_each(|&count| self.replace(bank, &old, count, client));
        assert!(seats(client, bank).is_disjoint(&old));
    }

    fn worker(&self, name: &str, bank: u16, join: &str) -> Process {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "tasks::worker_program", "--ignored", "--nocapture"]);
        command.envs([("ALLBACK_JOIN", join), ("ALLBACK_SLOTS", "4"), ("ALLBACK_DOMAIN", name)]);
        command.env("ALLBACK_BANK", bank.to_string()).env("ALLBACK_DIR", self.turn.path(name));
        Process::start(&mut command)
    }

    fn ask(&self, args: &str) -> Ran {
        run(allback(args).args(["--join", &self.list()]))
    }
}

fn replicas(client: &Client, bank: u16) -> Vec<ReplicaStatus> {
    let mut found = None;
    eventually("the bank answers", || {
        found = client.status().unwrap().banks.into_iter().find(|it| it.id.0 == bank);
        found.is_some()
    });
    found.unwrap().replicas
}

fn seats(client: &Client, bank: u16) -> BTreeSet<String> {
    replicas(client, bank).into_iter().filter(|it| it.voter).map(|it| it.address).collect()
}

fn is_listed(client: &Client, bank: u16, address: &str) -> bool {
    replicas(client, bank).iter().any(|it| it.address == address && it.healthy)
}

#[track_caller]
fn expect_listed(client: &Client, bank: u16, address: &str) {
    eventually("the leader hears the replica", || is_listed(client, bank, address));
}

#[track_caller]
fn expect_joined(client: &Client, worker: &Process, has_joined: bool) {
    eventually("the worker has come or gone", || {
        let is_it = |it: &&allback::status::WorkerStatus| it.pid == worker.pid();
        total(client, |bank| bank.workers.iter().filter(is_it).count() as u64)
            == u64::from(has_joined)
    });
}

#[test]
fn a_job_is_exact_though_every_replica_is_replaced_three_times_and_up_to_three_at_once() {
    let turn = Turn::take();
    let (mut fleet, client) = Fleet::start(&turn, 2, "--wait-for-spare --drain-timeout 2m");
    let _workers = [0, 1].map(|bank| fleet.worker(&format!("w{bank}"), bank, &fleet.founders));
    let page = free_address();
    let _monitor =
        Process::start(&mut allback(&format!("monitor --http {page} --join {}", fleet.founders)));
    // This one opens no line to the second bank until that has moved.
    let idle = connect(&fleet.founders);
    let name = (0..).map(|n| format!("job {n}")).find(|it| client.home_of(it).unwrap().0 == 1);
    let job = client.submit(&name.unwrap(), &Orchard(turn.path("enough"))).unwrap();

    for counts in [&[1, 1, 1][..], &[2, 1], &[3]] {
        for bank in 0..2 {
            fleet.replace_all(bank, counts, &client);
            let finished = job.status().unwrap().tally.finished;
            eventually("the job goes on", || job.status().unwrap().tally.finished > finished);
        }
    }
    fs::write(turn.path("enough"), "").unwrap();
    let counters = done(&idle.job(job.name()).unwrap()).counters;
    assert_eq!(counters["tasks"], 63 * counters["trees"]);
    assert_eq!(counters["sum"], 31 * 32 / 2 * counters["trees"]);
    eventually("the monitor shows the new seats", || {
        let view = run(Command::new("curl").args(["-s", &format!("http://{page}/view.json")]));
        (0..2).flat_map(|bank| seats(&client, bank)).all(|it| view.stdout.contains(&it))
    });
    assert_eq!(fleet.ask("stop --json").json()["banks"], 2);
}

/// Grows one tree after another until the file exists, and adds up their results.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Orchard(std::path::PathBuf);

impl allback::Task for Orchard {
    const NAME: &'static str = "orchard";

    fn run(self, cx: &mut allback::Context) -> Result<(), allback::TaskError> {
        let sum = cx.results::<u64>().map_or(0, |all| all.iter().sum());
        cx.add("sum", sum);
        if !self.0.exists() {
            cx.add("trees", 1);
            cx.scope(&self, |cx| cx.spawn(&Do::tree(5, 5)))?;
        }
        Ok(())
    }
}

#[test]
fn nodes_that_restart_wake_up_or_are_new_find_a_bank_whose_first_addresses_are_all_gone() {
    let turn = Turn::take();
    let (mut fleet, client) = Fleet::start(&turn, 1, "--wait-for-spare --drain-timeout 2m");
    let (founders, list) = (fleet.founders.clone(), fleet.list());
    let (restarted, sleeper) = (fleet.worker("a", 0, &founders), fleet.worker("b", 0, &list));
    [&restarted, &sleeper].iter().for_each(|it| expect_joined(&client, it, true));
    signal(sleeper.pid(), libc::SIGSTOP);
    fleet.replace_all(0, &[3], &client);

    eventually("the worker has noted the seats", || {
        let note = fs::read_to_string(turn.path("a/banks.json")).unwrap();
        seats(&client, 0).iter().all(|it| note.contains(it))
    });
    drop(restarted);
    expect_joined(&client, &sleeper, false);
    signal(sleeper.pid(), libc::SIGCONT);
    for worker in [sleeper, fleet.worker("a", 0, &founders), fleet.worker("new", 0, &list)] {
        expect_joined(&client, &worker, true);
    }

    let spare = fleet.add_spare(0, &client);
    eventually("the spare has noted the seats", || turn.path(&spare).join("seats").exists());
    fleet.replicas.remove(&spare);
    eventually("the spare is missed", || !is_listed(&client, 0, &spare));
    fleet.run(0, &spare, &founders);
    expect_listed(&client, 0, &spare);
    assert_eq!(seats(&connect(&spare), 0), seats(&client, 0), "a spare shows the way");

    fs::remove_file(turn.path("list")).unwrap();
    fleet.ask("status").assert_error("cannot read any address from the file");
}

#[test]
#[ignore = "this is the client of the next test"]
fn client_program() {
    let Ok(join) = std::env::var("SLEEPERS_JOIN") else { return };
    let client = connect(&join);
    fs::write("connected", "").unwrap();
    eventually("it is to go on", || fs::exists("go").unwrap());
    // Only a put gives it an identity, which has a link of its own.
    eventually("it can put", || client.put("a table").is_ok());
    done(&client.submit("after", &Do::Count).unwrap());
}

#[test]
fn a_client_that_sleeps_as_it_joins_finds_a_bank_whose_addresses_are_all_gone() {
    let turn = Turn::take();
    let (mut fleet, client) = Fleet::start(&turn, 1, "--copies 1");
    let _worker = fleet.worker("a", 0, &fleet.list());
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "seats::client_program", "--ignored"]).current_dir(turn.path(""));
    let mut sleeper = Process::start(command.env("SLEEPERS_JOIN", fleet.list()));
    eventually("it has connected", || turn.path("connected").exists());

    // Its identity begins to dial, and gets no answer.
    fleet.replicas.keys().for_each(|it| fleet.signal(it, libc::SIGSTOP));
    fs::write(turn.path("go"), "").unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    signal(sleeper.pid(), libc::SIGSTOP);
    fleet.replicas.keys().for_each(|it| fleet.signal(it, libc::SIGCONT));
    crate::stops::expect_voters(&client, 3);
    // News of the first move may still reach its sockets.
    (0..2).for_each(|_| fleet.replace_all(0, &[3], &client));

    signal(sleeper.pid(), libc::SIGCONT);
    eventually("the client has ended", || !sleeper.is_running());
    assert_eq!(sleeper.finish().code, Some(0));
    done(&client.job("after").unwrap());
}

#[test]
fn a_drained_replica_stays_until_a_spare_has_its_seat() {
    let turn = Turn::take();
    let (mut fleet, client) = Fleet::start(&turn, 1, "");
    let old = Vec::from_iter(seats(&client, 0));
    fleet.ask(&format!("drain host-{} --wait", old[0])).assert_error("bank 0 has no spare");
    crate::stops::expect_voters(&client, 3);
    let first = fleet.start_spare(0);
    fleet.expect_exit(&old[0], 7);

    let second = fleet.add_spare(0, &client);
    assert_eq!(fleet.ask(&format!("drain {} --wait --json", old[1])).json()["replicas"], 1);
    assert_eq!(seats(&client, 0), [first, second, old[2].clone()].into());
    fleet.expect_exit(&old[1], 7);
}

#[test]
fn without_a_spare_or_at_an_interrupt_a_replica_ends_and_keeps_its_seat() {
    let turn = Turn::take();
    let (mut fleet, client) = Fleet::start(&turn, 1, "--drain-timeout 1h");
    let before = seats(&client, 0);
    for address in &before {
        fleet.signal(address, libc::SIGTERM);
        assert!(fleet.expect_exit(address, 10).contains("ends without handing over a seat"));
        fleet.run(0, address, &fleet.list());
        crate::stops::expect_voters(&client, 3);
    }
    let (address, _) = (before.first().unwrap(), fleet.add_spare(0, &client));
    fleet.signal(address, libc::SIGINT);
    assert!(fleet.expect_exit(address, 10).contains("keep its folder"));
    assert_eq!(seats(&client, 0), before);

    let all = Vec::from_iter(fleet.replicas.keys().cloned());
    all.iter().for_each(|it| fleet.signal(it, libc::SIGTERM));
    let mut released = 0;
    for address in all {
        let code = fleet.replicas.remove(&address).unwrap().1.finish().code;
        let log = fs::read_to_string(turn.path(&format!("{address}.log"))).unwrap();
        assert_eq!(code, Some(if log.contains("keep its folder") { 10 } else { 0 }));
        released += usize::from(code == Some(0));
    }
    assert!(released <= 1, "three of the four have a seat");
}

#[test]
fn a_whole_bank_with_notice_waits_for_spares_that_start_later() {
    let turn = Turn::take();
    let (mut fleet, client) = Fleet::start(&turn, 1, "--wait-for-spare --drain-timeout 1h");
    let (job, old) = (client.submit_json("kept", "unknown", "0").unwrap(), seats(&client, 0));
    for address in &old {
        fleet.signal(address, libc::SIGTERM);
        let log = || fs::read_to_string(turn.path(&format!("{address}.log"))).unwrap();
        eventually("it says what it waits for", || log().contains("waits for a spare"));
    }
    let new = BTreeSet::from([(); 3].map(|()| fleet.start_spare(0)));
    old.iter().for_each(|it| drop(fleet.expect_exit(it, 0)));
    assert_eq!(seats(&client, 0), new);
    assert_eq!(connect(&fleet.list()).job("kept").unwrap().id(), job.id());
}

#[test]
fn a_replica_that_waits_for_a_spare_in_vain_ends_in_time_and_says_so() {
    let turn = Turn::take();
    let (mut fleet, client) = Fleet::start(&turn, 1, "--wait-for-spare --drain-timeout 1s");
    let address = seats(&client, 0).pop_first().unwrap();
    fleet.signal(&address, libc::SIGTERM);
    assert!(fleet.expect_exit(&address, 1).contains("keep its folder"));
}

#[test]
fn an_interrupt_does_not_make_a_success_of_a_wait_for_a_spare() {
    let turn = Turn::take();
    let (mut fleet, client) = Fleet::start(&turn, 1, "--wait-for-spare --drain-timeout 1h");
    let address = seats(&client, 0).pop_first().unwrap();
    fleet.signal(&address, libc::SIGTERM);
    let log = || fs::read_to_string(turn.path(&format!("{address}.log"))).unwrap();
    eventually("it says what it waits for", || log().contains("waits for a spare"));
    fleet.signal(&address, libc::SIGINT);
    assert!(fleet.expect_exit(&address, 1).contains("keep its folder"));
}
