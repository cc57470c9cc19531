//! While one bank is stopped, the work of the others keeps its pace and its disks' room.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use allback::status::BankStatus;
use allback::{Client, Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::harness::*;
use crate::homes::name_at;
use crate::tasks::{Do, Gate, pattern};

const CHAINS: u64 = 20;

/// Chains without an end. Each step reads the last one's table, and puts 8 KB for the next, elsewhere.
#[derive(Serialize, Deserialize)]
pub enum Chains {
    Begin,
    Step(u64, Option<TableRef>),
}

impl Task for Chains {
    const NAME: &'static str = "chains";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Chains::Step(key, last) = self else {
            return Ok((0..CHAINS).try_for_each(|n| cx.spawn(&Chains::Step(n << 32, None)))?);
        };
        let table = step(cx, last)?;
        Ok(cx.spawn_at(Place::Key(key), &Chains::Step(key + 1, Some(table)))?)
    }
}

fn step(cx: &mut Context, last: Option<TableRef>) -> Result<TableRef, TaskError> {
    if let Some(last) = last {
        assert_eq!(cx.map(&last)?.len(), 8000);
    }
    std::thread::sleep(Duration::from_millis(10));
    Ok(cx.put(pattern(8000))?)
}

/// What the first two banks have counted.
struct Sample {
    at: Instant,
    created: u64,
    freed: u64,
}

impl Sample {
    fn take(client: &Client) -> Sample {
        let up = |bank: &BankStatus| bank.id.0 < 2;
        let answers = std::iter::repeat_with(|| (Instant::now(), client.status().unwrap().banks));
        let mut answers =
            answers.map(|(at, banks)| (at, Vec::from_iter(banks.into_iter().filter(up))));
        let (at, banks) = answers.find(|(_, banks)| banks.len() == 2).unwrap();
        let created = banks.iter().map(|bank| bank.totals.tables_created).sum();
        Sample { at, created, freed: banks.iter().map(|bank| bank.totals.tables_freed).sum() }
    }
}

/// Where a test's job is at home.
#[derive(Clone, Copy)]
enum Home {
    /// At the first bank, with `--one-home`.
    Only,
    /// At this bank, while all keep names.
    At(u16),
}

impl Home {
    fn flags(self) -> &'static str {
        if let Home::Only = self { ONE_HOME } else { "" }
    }

    fn name(self, client: &Client) -> String {
        if let Home::At(bank) = self { name_at(client, bank, "chains") } else { "chains".into() }
    }
}

#[test]
fn chains_that_put_a_table_a_step_keep_their_pace_and_room_while_a_bank_is_stopped() {
    begin_without_the_last_bank(Home::At(1));
}

#[test]
fn so_do_they_with_one_home() {
    begin_without_the_last_bank(Home::Only);
}

fn begin_without_the_last_bank(home: Home) {
    // A longer run is in `journal/circles.md`.
    let seconds = std::env::var("OUTAGE_SECONDS").map_or(10, |it| it.parse().unwrap());
    let turn = Turn::take();
    let up =
        Up::with_test_tasks(&turn, &format!("--banks 3 --workers 6 --slots 8 {}", home.flags()));
    let client = up.client();
    // A bank that has just started trades with none until it has heard from all.
    eventually("the banks have all met", || {
        let status = client.status().unwrap();
        status.banks.len() == 3 && status.waits.is_empty()
    });
    let name = home.name(&client);
    let is_stopped = |it: &serde_json::Value| it["role"] == "bank" && it["bank"] == 2;
    let stopped = up.processes().into_iter().filter(is_stopped);
    let stopped: Vec<_> = stopped.map(|it| it["pid"].as_u64().unwrap() as u32).collect();
    stopped.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    // A task that went to that bank would wait for it, so let the others notice first.
    eventually("the bank is missed", || client.status().unwrap().unreachable.len() == 1);
    std::thread::sleep(Duration::from_secs(1));

    let job = client.submit(&name, &Chains::Begin).unwrap();
    let mut paces = Vec::new();
    let mut sample = |last: &Sample, seconds| {
        let (finished, since) = (job.status().unwrap().tally.finished, Instant::now());
        std::thread::sleep(Duration::from_secs(seconds));
        let tasks = job.status().unwrap().tally.finished - finished;
        let (pace, next) = (tasks as f64 / since.elapsed().as_secs_f64(), Sample::take(&client));
        let (live, files) = (next.created.saturating_sub(next.freed), up.table_files());
        println!("{:.0?}: {pace:.0} tasks/s, {live} tables, {files} files", next.at - last.at);
        paces.push(pace);
        next
    };
    let start = Sample::take(&client);
    let settled = sample(&start, 8);
    let mut end = sample(&start, 10);
    for _ in 1..seconds / 10 {
        end = sample(&start, 10);
    }
    // A table is held back for some seconds, so as many come as go only once those have passed.
    let (created, freed) = (end.created - settled.created, end.freed - settled.freed);
    assert!(created > 500, "only {created} tables were put");
    assert!(freed > created / 2, "{created} tables were put, and only {freed} were freed");
    // What was there 10 s ago has gone.
    let (due, gone) = (settled.created - start.created, end.freed - start.freed);
    assert!(gone >= due - due / 10, "only {gone} of {due} tables were freed in time");
    assert!(paces[paces.len() - 1] > paces[0] / 3.0, "tasks a second: {paces:.0?}");

    stopped.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    job.cancel().unwrap();
    job.wait_timeout(Duration::from_secs(120)).unwrap().verdict.unwrap();
    up.expect_no_tables(&client);
}

/// The same chains, for when nobody can be asked about them. They begin once their folder has a file
/// `go`, and each step adds a byte to `steps`.
#[derive(Serialize, Deserialize)]
pub enum Unattended {
    Spread(PathBuf),
    Await(PathBuf, u64),
    Step(PathBuf, u64, Option<TableRef>),
}

impl Task for Unattended {
    const NAME: &'static str = "unattended";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let (key, next) = match self {
            Unattended::Spread(folder) => {
                let mut start =
                    |n| cx.spawn_at(Place::Key(n), &Unattended::Await(folder.clone(), n));
                return Ok((0..CHAINS).try_for_each(&mut start)?);
            }
            Unattended::Await(folder, n) if folder.join("go").exists() => {
                (n << 32, Unattended::Step(folder, n << 32, None))
            }
            // A key finds its own bank only once the first has heard that the others have workers.
            Unattended::Await(folder, n) => {
                std::thread::sleep(Duration::from_millis(300));
                (n, Unattended::Await(folder, n))
            }
            Unattended::Step(folder, key, last) => {
                let steps =
                    fs::File::options().create(true).append(true).open(folder.join("steps"));
                steps?.write_all(b".")?;
                (key + 1, Unattended::Step(folder, key + 1, Some(step(cx, last)?)))
            }
        };
        Ok(cx.spawn_at(Place::Key(key), &next)?)
    }
}

#[test]
fn a_job_that_has_begun_keeps_its_pace_memory_and_room_without_the_first_bank() {
    carry_on_without(0, Home::At(1));
}

#[test]
fn a_job_that_has_begun_keeps_its_pace_memory_and_room_without_another_bank() {
    carry_on_without(1, Home::Only);
}

#[test]
fn a_job_that_has_begun_keeps_its_pace_memory_and_room_without_its_home() {
    carry_on_without(1, Home::At(1));
}

#[test]
fn a_job_that_has_begun_keeps_its_pace_memory_and_room_without_the_only_home() {
    carry_on_without(0, Home::Only);
}

fn carry_on_without(bank: u16, home: Home) {
    let periods = std::env::var("OUTAGE_SECONDS").map_or(20, |it| it.parse().unwrap()) / 10;
    let turn = Turn::take();
    let up =
        Up::with_test_tasks(&turn, &format!("--banks 3 --workers 6 --slots 20 {}", home.flags()));
    let client = up.client();
    let name = home.name(&client);
    client.submit(&name, &Unattended::Spread(turn.path(""))).unwrap();
    // A task that has only been lent is still in the first bank's state, and so needs that bank.
    eventually("each is in the state of its worker's bank", || {
        let banks = client.status().unwrap().banks;
        let held: Vec<u64> =
            banks.iter().map(|bank| bank.workers.iter().map(|it| it.tasks).sum()).collect();
        held.len() == 3 && held.iter().sum::<u64>() == CHAINS && !held.contains(&0)
    });

    let pid = |process: &Value| process["pid"].as_u64().unwrap() as u32;
    let replicas = up.processes().into_iter().filter(|it| it["role"] == "bank");
    let (stopped, others): (Vec<_>, _) = replicas.partition(|it| it["bank"] == bank);
    stopped.iter().for_each(|replica| signal(pid(replica), libc::SIGSTOP));
    // A task that went to that bank would wait for it, so let the others notice first.
    std::thread::sleep(Duration::from_secs(3));
    fs::write(turn.path("go"), "").unwrap();

    let watched: Vec<_> = others.iter().map(pid).chain(up.pids("worker")).collect();
    let steps = || fs::metadata(turn.path("steps")).map_or(0, |file| file.len());
    let sample = |n: u64| {
        let before = steps();
        std::thread::sleep(Duration::from_secs(10));
        let (pace, files) = ((steps() - before) / 10, up.table_files() as u64);
        let memory: Vec<_> = watched.iter().map(|&pid| resident_mb(pid)).collect();
        println!("without bank {bank}, {}0 s: {pace} tasks/s, {files} files, MB {memory:?}", n + 1);
        (pace, files, memory)
    };
    let (first_pace, _, first_memory) = sample(0);
    let later: Vec<_> = (1..periods).map(sample).collect();
    assert!(first_pace > 50, "only {first_pace} tasks a second");
    let fastest = later.iter().map(|(pace, ..)| *pace).fold(first_pace, u64::max);
    for (pace, files, memory) in later {
        assert!(pace > first_pace / 3, "the pace fell from {first_pace} to {pace} tasks a second");
        // Three copies of each table, for the seconds that it is held back.
        assert!(files < 3 * 12 * fastest, "{files} files, at up to {fastest} tasks a second");
        let grown = memory.iter().zip(&first_memory).map(|(now, then)| now.saturating_sub(*then));
        assert!(grown.max() < Some(64), "memory grew from {first_memory:?} to {memory:?} MB");
    }
    // Nobody could tell that bank's workers of a free.
    for worker in up.processes().iter().filter(|it| it["role"] == "worker" && it["bank"] == bank) {
        assert_eq!(table_files_in(worker["dir"].as_str().unwrap().as_ref()), 0, "{worker}");
    }

    stopped.iter().for_each(|replica| signal(pid(replica), libc::SIGCONT));
    let client = up.client();
    let job = client.job(&name).unwrap();
    job.cancel().unwrap();
    job.wait_timeout(Duration::from_secs(120)).unwrap().verdict.unwrap();
    up.expect_no_tables(&client);
}

fn resident_mb(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Builds a tower of tables at the second bank. Each of its `users` puts one more on it, or `opens` it.
#[derive(Serialize, Deserialize)]
pub enum Tower {
    Build {
        key: u64,
        users: u32,
        opens: bool,
        gates: [Gate; 2],
    },
    /// It passes the second gate if that call is cancelled.
    Use {
        tower: TableRef,
        opens: bool,
        gates: [Gate; 2],
    },
    /// Builds it for a roofer in every slot.
    ForRoofers(u64, Gate),
    /// Puts as much as may be unsaved, and then a small table that must so wait for its save.
    Roofer(TableRef, Gate),
}

impl Task for Tower {
    const NAME: &'static str = "tower";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Tower::Build { key, users, opens, gates } => {
                let Some(tower) = tower_at_second_bank(cx)? else {
                    let again = Tower::Build { key: key + 1, users, opens, gates };
                    return Ok(cx.spawn_at(Place::Key(key), &again)?);
                };
                let user = Tower::Use { tower, opens, gates };
                (0..users).try_for_each(|_| cx.spawn(&user))?;
                Ok(cx.flush(0)?)
            }
            Tower::ForRoofers(key, gate) => {
                let Some(tower) = tower_at_second_bank(cx)? else {
                    return Ok(cx.spawn_at(Place::Key(key), &Tower::ForRoofers(key + 1, gate))?);
                };
                let roofer = Tower::Roofer(tower, gate);
                (0..4).try_for_each(|_| cx.spawn(&roofer))?;
                Ok(cx.flush(0)?)
            }
            Tower::Roofer(tower, gate) => {
                gate.pass();
                Ok(cx.put_with("roof", &[tower]).map(drop)?)
            }
            Tower::Use { tower, opens, gates: [before, cancelled] } => {
                before.pass();
                let called = match opens {
                    true => cx.references(&tower).map(drop),
                    false => cx.put_with("roof", &[tower]).map(drop),
                };
                if let Err(allback::Error::Cancelled) = called {
                    cancelled.pass();
                }
                Ok(called?)
            }
        }
    }
}

/// Builds one, if this worker is of that bank.
fn tower_at_second_bank(cx: &mut Context) -> Result<Option<TableRef>, allback::Error> {
    let ground = cx.put("ground")?;
    if ground.id().home().0 != 1 {
        return Ok(None);
    }
    (0..70).try_fold(ground, |tower, _| cx.put_with("floor", &[tower])).map(Some)
}

fn replicas_of_second_bank(up: &Up) -> Vec<u32> {
    let replicas = up.processes().into_iter().filter(|it| it["role"] == "bank" && it["bank"] == 1);
    replicas.map(|it| it["pid"].as_u64().unwrap() as u32).collect()
}

#[test]
fn small_puts_whose_home_stops_while_their_copies_are_made_keep_no_slot() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 1");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let [tower, other] = ["tower", "other"].map(|it| name_at(&client, 0, it));
    client.submit(&tower, &Tower::ForRoofers(0, gate.clone())).unwrap();
    eventually("every slot is taken", || gate.arrived().len() == 4);
    let keepers = Vec::from_iter(client.status().unwrap().banks[1].workers.iter().map(|it| it.pid));
    let replicas = replicas_of_second_bank(&up);

    // The third copies come only after home has stopped, but before their puts would leave their slots.
    keepers.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    gate.open();
    std::thread::sleep(Duration::from_millis(150));
    replicas.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    keepers.iter().for_each(|&pid| signal(pid, libc::SIGCONT));

    eventually("the bank is missed", || client.status().unwrap().unreachable.len() == 1);
    std::thread::sleep(Duration::from_secs(1));
    done(&client.submit(&other, &Do::Count).unwrap());
    replicas.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
}

#[test]
fn puts_that_wait_for_a_stopped_bank_keep_no_slot_and_end_at_a_cancel() {
    wait_for_a_stopped_home(4, false);
}

#[test]
fn tasks_that_ask_a_stopped_bank_for_references_keep_no_slot_and_end_at_a_cancel() {
    wait_for_a_stopped_home(4, true);
}

#[test]
fn more_puts_that_wait_for_a_stopped_bank_than_may_leave_their_slots_stop_no_other_job() {
    wait_for_a_stopped_home(60, false);
}

fn wait_for_a_stopped_home(users: u32, opens: bool) {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 1");
    let (client, before, cancelled) = (up.client(), Gate::new(&turn, "a"), Gate::new(&turn, "b"));
    cancelled.open();
    let gates = [before.clone(), cancelled.clone()];
    let [tower, other] = ["tower", "other"].map(|it| name_at(&client, 0, it));
    let job = client.submit(&tower, &Tower::Build { key: 0, users, opens, gates }).unwrap();
    eventually("every slot is taken", || before.arrived().len() == 4);

    let stopped = replicas_of_second_bank(&up);
    stopped.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    before.open();
    // A task that went to that bank would wait for it, so let the other notice first.
    eventually("the bank is missed", || client.status().unwrap().unreachable.len() == 1);
    std::thread::sleep(Duration::from_secs(1));
    done(&client.submit(&other, &Do::Count).unwrap());

    job.cancel().unwrap();
    eventually("both calls at the first bank's workers end", || cancelled.arrived().len() >= 2);
    stopped.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
}

#[test]
fn more_readers_of_a_table_that_is_away_than_may_leave_their_slots_stop_no_other_job() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let (client, keeper, gate) = (up.client(), up.pids("worker")[0], Gate::new(&turn, "gate"));
    let table = client.put(pattern(1000)).unwrap();
    signal(keeper, libc::SIGSTOP);
    eventually("the only copy is away", || total(&client, |it| it.workers.len() as u64) == 0);
    let mut reader = std::process::Command::new(std::env::current_exe().unwrap());
    reader.args(["--exact", "tasks::worker_program", "--ignored", "--nocapture"]);
    reader.env("ALLBACK_JOIN", &up.join).env("ALLBACK_WAITING_TASKS", "0");
    let _reader = Process::start(reader.env("ALLBACK_SLOTS", "1"));

    gate.open();
    let read = Do::Spawn(Do::All(vec![Do::Wait(gate.clone()), Do::Read(table)]).into());
    let readers = client.submit("readers", &Do::All(vec![read; 5])).unwrap();
    eventually("a reader has the slot", || !gate.arrived().is_empty());
    done(&client.submit("other", &Do::Count).unwrap());

    signal(keeper, libc::SIGCONT);
    assert_eq!(done(&readers).counters["bytes"], 5000);
}

#[test]
fn events_says_which_bank_it_has_left_out() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --replicas 1 --workers 2");
    let last = up.processes().into_iter().find(|it| it["role"] == "bank" && it["bank"] == 1);
    signal(last.unwrap()["pid"].as_u64().unwrap() as u32, libc::SIGSTOP);
    let ran = up.run("events --json");
    assert!(ran.json_lines(0).iter().any(|event| event["bank"] == 0), "{ran:#?}");
    assert!(ran.stderr.contains("bank 1 does not answer"), "{ran:#?}");
}

#[test]
fn a_bank_that_is_stopped_does_not_delay_the_word_that_another_can_run_a_task() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --replicas 1 --workers 2");
    let client = up.client();
    signal(up.pids("bank")[1], libc::SIGSTOP);
    // A silent bank is waited for for 2 s, so the best of several shows whether it was.
    let times = (0..3).map(|_| {
        let since = Instant::now();
        assert!(client.can_run(&Chains::Begin).unwrap());
        since.elapsed()
    });
    assert!(times.min() < Some(Duration::from_secs(2)));
}
