//! Banks are retired, and lost banks and disks are written off.

use std::process::Command;

use allback::{Client, Error, Job, Refusal, StoreError, TableRef};
use serde_json::Value;

use crate::api::expect_tree;
use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};
use crate::time_limits::lone_worker;

/// With one worker at each bank, a task that must run away runs at another bank. The third bank
/// is neither the first nor the one that goes, and must take part all the same.
const ONE_WORKER_EACH: &str = "--banks 3 --workers 3 --slots 8";

#[test]
fn a_bank_is_retired_while_jobs_run_and_nothing_is_lost() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, ONE_WORKER_EACH);
    let client = up.client();
    let (maker, table) = put_at_another_bank(&client);
    let bank = table.id().home().0;
    let (waiting, gate) = hold_at(&turn, &up, &client, bank, "waiting", &Do::Count);
    let pid = gate.first_arrival();
    let tree = client.submit("tree", &Do::tree(11, 30)).unwrap();
    eventually("the job is under way", || tree.status().unwrap().tally.finished > 200);

    // The order stands though its command is killed, and the first bank's leader with it.
    let interrupted = Process::capture(&mut up.command(&format!("retire {bank}")));
    eventually("the retirement has begun", || !client.membership().unwrap().removals.is_empty());
    drop(interrupted);
    let leader = client.status().unwrap().banks.swap_remove(0).leader.unwrap();
    signal(pids(&up, |process| process["address"] == leader)[0], libc::SIGKILL);
    assert_eq!(up.run("status --json").json()["removals"][bank.to_string()], "draining");
    gate.open();
    assert_eq!(up.run(&format!("retire {bank} --json")).json()["stage"], "retired");
    assert_eq!(tree.status().unwrap().verdict, None, "the job was meant to outlast the bank");

    eventually("its replicas have stopped", || replicas(&up, bank).is_empty());
    expect_tree(&tree, 11);
    assert_eq!(done(&waiting).tally.requeued, 0);
    assert_eq!(gate.arrived(), [pid], "the running task was left to finish");
    assert_eq!(total(&client, |bank| bank.workers.len() as u64), 3, "its worker has moved");

    // Its table outlives it, and a restart of the whole cluster too.
    drop((table, client, maker, tree, waiting));
    signal(up.process.pid(), libc::SIGTERM);
    up.process.finish();
    let up = Up::with_test_tasks(&turn, ONE_WORKER_EACH);
    let client = up.client();
    let maker = client.job("maker").unwrap();
    let table: TableRef = maker.results().next().unwrap().unwrap();
    assert_eq!(*client.map(&table).unwrap(), pattern(1000));
    assert_eq!(done(&client.submit("read", &Do::Read(table)).unwrap()).counters["bytes"], 1000);
    maker.delete().unwrap();
    up.expect_no_tables(&client);
}

#[test]
fn a_lost_bank_is_written_off_and_only_what_depended_on_it_fails() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, &format!("{ONE_WORKER_EACH} {ONE_HOME}"));
    let client = up.client();
    let (maker, orphan) = put_at_another_bank(&client);
    let (bank, shared) = (orphan.id().home().0, client.put(pattern(2000)).unwrap());
    let (spared, here) = hold_at(&turn, &up, &client, 0, "spared", &Do::Read(shared.clone()));
    let (doomed, there) = hold_at(&turn, &up, &client, bank, "doomed", &Do::Read(shared.clone()));
    let is_held_there = || client.status().unwrap().banks[usize::from(bank)].tasks_held == 1;
    eventually("the bank holds the task", is_held_there);
    up.run(&format!("write-off bank {bank}")).assert_error("answers, so it is not lost");
    up.run("write-off bank 0").assert_error("the first bank cannot be removed");
    up.run("retire 9").assert_error("no such bank");
    drop((shared, orphan));

    // The bank is gone, and the first restarts. It then waits for the lost one to vouch for it.
    let lost = replicas(&up, bank);
    lost.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    replicas(&up, 0).into_iter().for_each(|pid| signal(pid, libc::SIGKILL));
    let command = format!("`allback write-off bank {bank}`");
    eventually("status names the command", || up.run("status").stdout.contains(&command));
    assert!(up.run("explain doomed").stdout.contains(&command));
    assert_eq!(doomed.status().unwrap().verdict, None);

    assert_eq!(up.run(&format!("write-off bank {bank} --json")).json()["stage"], "written_off");
    assert!(failure(&doomed).contains(&format!("lost with bank {bank}, which was written off")));
    eventually("its worker has moved", || total(&client, |bank| bank.workers.len() as u64) == 3);
    expect_tree(&client.submit("new", &Do::tree(6, 0)).unwrap(), 6);
    assert!(client.status().unwrap().waits.is_empty());

    // What it was home to is lost, and says so.
    let orphan: TableRef = maker.results().next().unwrap().unwrap();
    assert!(matches!(client.map(&orphan), Err(Error::Table(StoreError::Lost(_)))));
    assert!(matches!(client.references(&orphan), Err(Error::Refused(Refusal::ContentsLost(_)))));

    // If it comes back after all, it stops, and changes nothing.
    lost.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    eventually("its replicas have stopped", || replicas(&up, bank).is_empty());
    there.open();
    assert_eq!(up.table_files(), 6, "no table is freed under a live reference");
    here.open();
    assert_eq!(done(&spared).counters["bytes"], 2000);
    drop(orphan);
    maker.delete().unwrap();
    up.expect_no_tables(&client);
}

#[test]
fn a_cluster_that_waits_for_a_lost_bank_starts_once_that_is_written_off() {
    let turn = Turn::take();
    let Up { process, dir, join } = Up::new(&turn, "--banks 2 --workers 1");
    signal(process.pid(), libc::SIGTERM);
    process.finish();
    (0..3).for_each(|seat| std::fs::remove_dir_all(dir.join(format!("bank-1-{seat}"))).unwrap());
    _ = std::fs::remove_file(dir.join("cluster.json"));

    let _up = Process::start(allback("up --dir").arg(&dir));
    eventually("the bank is missed", || connect(&join).status().unwrap().unreachable.len() == 1);
    assert_eq!(
        run(&mut allback(&format!("write-off bank 1 --replicas-are-stopped --join {join}"))).code,
        Some(0)
    );
    within(60, "the cluster is ready", || dir.join("cluster.json").exists());
}

#[test]
fn a_worker_that_must_move_outlasts_an_outage_in_which_only_a_wrong_address_answers() {
    let turn = Turn::take();
    let (up, gate) = (Up::new(&turn, "--workers 1 --banks 2"), Gate::new(&turn, "gate"));
    let client = up.client();
    let other = client.status().unwrap().banks.into_iter().find(|it| it.id.0 == 1).unwrap();
    let join = format!("{},{}", other.replicas[0].address, up.join);
    let mut worker =
        Process::start(lone_worker(&up).env("ALLBACK_BANK", "1").env("ALLBACK_JOIN", join));
    let job = client.submit("job", &Do::Wait(gate.clone())).unwrap();
    gate.first_arrival();
    let _retire = Process::start(&mut up.command("retire 1"));
    eventually("the bank is retiring", || !client.membership().unwrap().removals.is_empty());
    std::thread::sleep(std::time::Duration::from_secs(1));

    let first = up.processes().into_iter().filter(|it| it["role"] == "bank" && it["bank"] == 0);
    let first = Vec::from_iter(first.map(|it| it["pid"].as_u64().unwrap() as u32));
    first.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    gate.open();
    std::thread::sleep(std::time::Duration::from_secs(4));
    first.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    assert!(worker.is_running());
    done(&job);
    done(&client.submit("next", &Do::Count).unwrap());
}

#[test]
fn a_task_waits_for_lost_disks_until_they_are_written_off() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let client = up.client();
    let tables = [1000, 2000].map(|len| client.put(pattern(len)).unwrap());
    up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGSTOP));
    let mut reader = Command::new(std::env::current_exe().unwrap());
    reader.args(["--exact", "tasks::worker_program", "--ignored"]);
    let _reader = Process::start(reader.env("ALLBACK_JOIN", &up.join).env("ALLBACK_SLOTS", "2"));
    eventually("the others are fenced", || total(&client, |bank| bank.totals.fenced) >= 3);
    let read = |name, table: &TableRef| client.submit(name, &Do::Read(table.clone())).unwrap();
    let (first, second) = (read("first", &tables[0]), read("second", &tables[1]));

    let mut waits = Vec::new();
    eventually("status says what is missing", || {
        waits = client.status().unwrap().waits;
        waits.iter().filter(|wait| wait.kind() == "copy").count() == 2
    });
    let remedy = waits[0].remedy();
    let command = remedy.split('`').find(|part| part.starts_with("allback write-off disks"));
    let command = command.unwrap().strip_prefix("allback ").unwrap();
    assert!(up.run("explain first").stdout.contains(command));

    // While one of its disks is still waited for, so is a table. Unless it is written off itself.
    up.run(&format!("{} --json", command.rsplit_once(' ').unwrap().0)).json();
    up.run(&format!("write-off tables {} --json", tables[0].id())).json();
    assert!(failure(&first).contains(&format!("table {} is lost", tables[0].id())));
    assert_eq!(second.status().unwrap().verdict, None);
    up.run(&format!("{command} --json")).json();
    assert!(failure(&second).contains(&format!("table {} is lost", tables[1].id())));
}

#[test]
fn a_write_off_fails_for_an_id_that_no_bank_knows_and_takes_the_others() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --replicas 1 --workers 4");
    let client = up.client();
    let (_job, table) = put_at_another_bank(&client);
    let id = table.id();
    for (order, wrong) in
        [("disks".into(), "0123456789abcdef"), (format!("tables {id}"), "1.12345678")]
    {
        let said = up.run(&format!("write-off {order} {wrong}"));
        assert!(said.code == Some(1) && said.stderr.contains(wrong), "{}", said.stderr);
    }
    let written_off = client.membership().unwrap().written_off;
    assert_eq!((written_off.disks.len(), written_off.tables), (0, [id].into()));
    up.run(&format!("write-off tables {id} --json")).json();

    // A bank that is down may be the one that knows it.
    signal(up.pids("bank")[1], libc::SIGSTOP);
    up.run("write-off disks 0123456789abcdef --json").json();
}

fn away(task: Do) -> Do {
    Do::Away(task.into())
}

/// A finished job, and its result: a table whose home is not the first bank.
fn put_at_another_bank(client: &Client) -> (Job, TableRef) {
    let mut table = None::<TableRef>;
    // Until the first bank has heard that the others have workers, it keeps its tasks.
    eventually("a task runs at another bank", || {
        _ = client.job("maker").and_then(|earlier| earlier.delete());
        let maker = client.submit("maker", &away(Do::Put { len: 1000 })).unwrap();
        done(&maker);
        table.insert(maker.results().next().unwrap().unwrap()).id().home().0 != 0
    });
    (client.job("maker").unwrap(), table.unwrap())
}

/// A job whose task waits at a gate on a worker of `bank`, and `then` goes on.
fn hold_at(turn: &Turn, up: &Up, client: &Client, bank: u16, name: &str, then: &Do) -> (Job, Gate) {
    // Steps away would not do: with one key they go to and fro between two of the banks.
    for key in 0..20 {
        let gate = Gate::new(turn, &format!("{name}-{key}"));
        let task = Do::All(vec![Do::Wait(gate.clone()), then.clone()]);
        let job = client.submit(name, &Do::Keyed(key, task.into())).unwrap();
        if bank_of(up, gate.first_arrival()) == bank {
            return (job, gate);
        }
        gate.open();
        done(&job);
        job.delete().unwrap();
    }
    panic!("no task ran at bank {bank}");
}

fn bank_of(up: &Up, pid: u32) -> u16 {
    let process = up.processes().into_iter().find(|process| process["pid"] == pid);
    process.unwrap()["bank"].as_u64().unwrap() as u16
}

fn replicas(up: &Up, bank: u16) -> Vec<u32> {
    pids(up, |process| process["role"] == "bank" && process["bank"] == bank)
}

fn pids(up: &Up, which: impl Fn(&Value) -> bool) -> Vec<u32> {
    let processes = up.processes().into_iter().filter(which);
    processes.map(|process| process["pid"].as_u64().unwrap() as u32).collect()
}
