//! Banks whose replicas are started and stopped one by one, as on separate machines.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use allback::Error;
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::harness::*;

#[test]
fn a_bank_without_a_leader_says_what_it_waits_for_even_if_it_is_the_first() {
    let turn = Turn::take();
    let addresses = (0..2).map(|_| (0..3).map(|_| free_address()).collect()).collect();
    let mut site = Site::with_flags(&turn, addresses, ONE_HOME);
    let ((page, _monitor), client) = (site.monitor(), connect(&site.join()));
    let browser = Browser::open(&turn, &page);
    browser.expect("#health", "Every bank is healthy");
    let job = client.submit_json("stuck", "unknown", "0").unwrap();
    site.expect_wait("status stuck", "any_worker");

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
    job.cancel().unwrap();
    eventually("nothing waits", || client.explain(job.id()).unwrap().waits.is_empty());
    browser.expect("#health", "Every bank is healthy");
    eventually("the page has no wait", || browser.eval("all('#waits p').length") == 0);
}

#[test]
fn the_first_bank_is_missed_though_another_shows_the_way() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    (0..3).for_each(|seat| site.stop(0, seat));
    let status = format!("status --join {},{}", site.join(), site.addresses[1].join(","));
    assert_eq!(site.expect_wait(&status, "any_replica")["bank"], 0);
}

#[test]
fn a_monitor_that_starts_in_an_outage_trips_an_alert_and_waits() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    site.stop_all();
    let address = free_address();
    let flags = format!("monitor --connect-timeout 200ms --http {address}");
    let _monitor = Process::start(&mut site.command(&flags));
    let metrics = || run(Command::new("curl").args(["-s", &format!("{address}/metrics")])).stdout;
    eventually("it serves", || metrics().contains("allback_sample_time_seconds 0"));
    thread::sleep(Duration::from_secs(1));
    site.run_all();
    eventually("it has connected", || metrics().contains("allback_bank_up{bank=\"0\"} 1"));
}

#[test]
fn a_missing_bank_and_one_of_another_cluster_are_shown_as_waits() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let mut worker = site.command("worker --bank 7 --dir");
    let _worker = Process::start(worker.arg(turn.path("worker")));
    site.expect_wait("status", "bank");

    site.back_up();
    for seat in 0..3 {
        fs::remove_dir_all(site.dir(1, seat)).unwrap();
        let mut restore = allback("restore --name alone --dir");
        restore.args([site.dir(1, seat), turn.path(&format!("backup/bank-1-{seat}"))]);
        assert_eq!(run(&mut restore).code, Some(0));
    }
    site.run_all();
    assert_eq!(site.expect_wait("status", "right_cluster")["bank"], 1);
}

#[test]
fn a_bank_of_another_release_is_named_so_and_is_not_written_off() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let client = connect(&site.join());
    eventually("both banks answer", || client.status().is_ok_and(|it| it.banks.len() == 2));
    (0..3).for_each(|seat| site.stop(1, seat));
    let listener = TcpListener::bind(&site.addresses[1][0]).unwrap();
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            let mut hello = [0; 13];
            if caller.read_exact(&mut hello).is_ok() {
                // The version follows the name.
                hello[7] ^= 1;
                _ = caller.write_all(&hello);
            }
        }
    });
    assert_eq!(site.expect_wait("status", "same_release")["bank"], 1);
    let said = site.ask("status").stdout;
    assert!(!said.contains("write-off"), "{said}");
    site.ask("write-off bank 1").assert_error("runs another release");
}

#[test]
fn a_new_bank_whose_number_is_taken_and_one_that_has_halted_are_shown_as_waits() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (address, dir) = (free_address(), turn.path("duplicate-bank"));
    run(allback(&format!("bank create --bank 1 --peers {address} --dir")).arg(&dir));
    let mut duplicate_bank = site.command(&format!("bank --bank 1 --listen {address} --dir"));
    let duplicate_bank = Process::start(duplicate_bank.arg(&dir));
    assert!(site.expect_wait("status", "own_number")["what"].as_str().unwrap().contains(&address));
    drop(duplicate_bank);
    eventually("nothing waits", || site.ask("status --json").json()["waits"] == json!([]));

    site.back_up();
    site.run_all();
    let client = connect(&site.join());
    let mut worker = site.command("worker --bank 1 --dir");
    let _witness = Process::start(worker.arg(turn.path("worker")));
    eventually("the worker has joined", || total(&client, |bank| bank.workers.len() as u64) == 1);
    for seat in 0..3 {
        site.stop(1, seat);
        fs::remove_dir_all(site.dir(1, seat)).unwrap();
        copy(&turn.path(&format!("backup/bank-1-{seat}")), &site.dir(1, seat));
    }
    (0..3).for_each(|seat| site.run(1, seat));
    let wait = site.expect_wait("status", "halted");
    assert!(wait["remedy"].as_str().unwrap().contains("`allback write-off bank 1`"), "{wait}");
    (0..3).for_each(|seat| site.stop(1, seat));
    assert_eq!(site.ask("status --json").json()["waits"], json!([wait]));
    assert_eq!(site.ask("write-off bank 1 --replicas-are-stopped").code, Some(0));
    assert_eq!(site.ask("status --json").json()["waits"], json!([]));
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
    let before = site.root();
    site.generation += 1;
    fs::rename(before, site.root()).unwrap();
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
fn after_a_power_loss_a_damaged_log_needs_no_operator_and_an_empty_folder_does() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    let client = connect(&site.join());
    let job = client.submit_json("saved", "unknown", "0").unwrap();
    let lose_power = |site: &mut Site| {
        (0..3).for_each(|seat| site.stop(0, seat));
        let before = site.root();
        site.generation += 1;
        fs::rename(before, site.root()).unwrap();
    };
    crate::stops::expect_voters(&client, 3);
    lose_power(&mut site);
    fs::remove_file(site.dir(0, 1).join("end-of-log")).unwrap();
    (0..3).for_each(|seat| site.run(0, seat));
    crate::stops::expect_voters(&client, 3);

    lose_power(&mut site);
    fs::remove_dir_all(site.dir(0, 0)).unwrap();
    (0..3).for_each(|seat| site.run(0, seat));
    site.expect_wait("status --connect-timeout 2s", "seats_folders");
    let command = format!("bank disk-gone {} --json --peers {}", site.addresses[0][0], site.join());
    assert_eq!(site.ask(&command).json()["replaced"], true);
    crate::stops::expect_voters(&client, 3);
    assert_eq!(client.job("saved").unwrap().id(), job.id());
}

#[test]
fn disk_gone_waits_for_the_end_of_an_answer_that_comes_in_parts() {
    let turn = Turn::take();
    let site = Site::start(&turn, 1);
    drop(connect(&site.join()));
    let (relay, replica) = (TcpListener::bind("127.0.0.1:0").unwrap(), &site.addresses[0][0]);
    let command = format!("bank disk-gone {replica} --peers {}", relay.local_addr().unwrap());
    let pass_on = |mut caller: TcpStream, replica: &str| -> io::Result<()> {
        let (mut replica, mut buffer) = (TcpStream::connect(replica)?, [0; 4096]);
        let (mut from, mut to) = (caller.try_clone()?, replica.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        while let count @ 1.. = replica.read(&mut buffer)? {
            let (most, last) = buffer[..count].split_at(count.saturating_sub(2));
            for part in [most].into_iter().chain(last.chunks(1)) {
                caller.write_all(part)?;
                thread::sleep(Duration::from_millis(250));
            }
        }
        Ok(())
    };
    let replica = replica.clone();
    thread::spawn(move || {
        for caller in relay.incoming().flatten() {
            let replica = replica.clone();
            thread::spawn(move || pass_on(caller, &replica));
        }
    });
    site.ask(&command).assert_error("its disk is not gone");
}

/// Starts two banks and a worker of the second, and later moves every seat of the first to a spare.
fn move_the_first_bank(
    before: impl FnOnce(&mut Site),
    after: impl FnOnce(&mut Site, &allback::Client),
) {
    let turn = Turn::take();
    let addresses = [(); 2].map(|()| [(); 3].map(|()| free_address()).to_vec());
    let mut site = Site::with_flags(&turn, addresses.to_vec(), "--replace-after-ms 1000");
    let client = connect(&site.join());
    let _worker = Process::start(&mut site.command("worker --bank 1"));
    let bank = |id| client.status().unwrap().banks.into_iter().find(|it| it.id.0 == id);
    eventually("the worker has joined", || bank(1).is_some_and(|it| it.workers.len() == 1));
    let healthy = |are_voters_only: bool| {
        let replicas = bank(0).into_iter().flat_map(|it| it.replicas);
        let healthy = replicas.filter(|it| it.healthy && (it.voter || !are_voters_only));
        BTreeSet::from_iter(healthy.map(|it| it.address))
    };

    before(&mut site);
    for seat in 0..3 {
        site.addresses[0].push(free_address());
        site.run(0, seat + 3);
        eventually("the spare is there", || healthy(false).len() == 4);
        assert!(!site.ask("status").stdout.contains("/4 "), "a spare has no vote to count");
        site.stop(0, seat);
        let seats = BTreeSet::from_iter(site.addresses[0][seat + 1..].to_vec());
        eventually("it has the seat", || healthy(true) == seats);
    }

    after(&mut site, &client);
    within(30, "the worker has moved", || bank(0).is_some_and(|it| it.workers.len() == 1));
}

#[test]
fn workers_and_clients_find_a_first_bank_that_has_moved_when_they_next_need_it() {
    move_the_first_bank(
        |_| {},
        |site, client| {
            client.reconnect().unwrap().submit_json("new", "unknown", "0").unwrap();
            client.submit_json("old", "unknown", "0").unwrap();
            assert_eq!(site.ask("retire 1").code, Some(0));
        },
    );
}

#[test]
fn a_lost_banks_worker_finds_a_first_bank_that_has_moved_since_the_loss() {
    move_the_first_bank(
        |site| (0..3).for_each(|seat| site.stop(1, seat)),
        |site, _| assert_eq!(site.ask("write-off bank 1 --replicas-are-stopped").code, Some(0)),
    );
}

#[test]
fn a_spare_and_a_replica_that_was_down_learn_that_their_bank_is_retired() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    site.stop(1, 2);
    assert_eq!(site.ask("retire 1").code, Some(0));
    eventually("the others have exited", || {
        [0, 1].iter().all(|&seat| !site.running.get_mut(&(1, seat)).unwrap().is_running())
    });
    site.addresses[1].push(free_address());
    (2..4).for_each(|seat| site.run(1, seat));
    for seat in 2..4 {
        let mut replica = site.running.remove(&(1, seat)).unwrap();
        within(30, "it has exited", || !replica.is_running());
        assert_eq!(replica.finish().code, Some(7));
    }
}

#[test]
fn a_restored_replica_is_not_retired_by_a_first_bank_that_outlived_the_backup() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    eventually("bank 1 has been enrolled", || {
        let banks = connect(&site.join()).status().unwrap().banks;
        banks.len() == 2 && banks.iter().all(|bank| bank.trades)
    });
    let leader = connect(&site.join()).status().unwrap().banks.remove(1).leader;
    let seat = site.addresses[1].iter().position(|it| Some(it) == leader.as_ref()).unwrap();
    site.back_up();
    site.run_all();
    assert_eq!(site.ask("retire 1").code, Some(0));
    (0..3).for_each(|seat| site.stop(1, seat));

    site.generation += 1;
    let mut restore = allback("restore --name monday --dir");
    assert_eq!(run(restore.args([site.root(), turn.path("backup")])).code, Some(0));
    site.run(1, seat);
    // A spare of the old cluster starts later, and so hears later.
    std::thread::sleep(Duration::from_secs(1));
    // So does one of a bank that is somewhere else, and of which that first bank knows nothing.
    let mut old =
        std::mem::replace(&mut site.addresses[1], (0..5).map(|_| free_address()).collect());
    site.run(1, 4);
    std::thread::sleep(Duration::from_secs(1));
    old[seat] = free_address();
    site.addresses[1][..3].clone_from_slice(&old);
    site.run(1, 3);
    let mut has_exited = |seat| !site.running.get_mut(&(1, seat)).unwrap().is_running();
    within(30, "the spare has exited", || has_exited(3));
    assert!(!has_exited(seat));
    assert!(!has_exited(4), "the spare of another bank 1 has exited");
}

#[test]
fn an_address_that_has_passed_to_another_bank_shuts_nobody_out() {
    let turn = Turn::take();
    let site = Site::start(&turn, 2);
    let other = site.addresses[1].join(",");
    (0..20).for_each(|_| drop(connect(&format!("{other},{}", site.join()))));
    let status = run(&mut allback(&format!("status --json --join {other}"))).json();
    assert_eq!(status["banks"][0]["id"], 0, "the other bank shows the way");
}

#[test]
fn a_monitor_that_is_left_running_does_not_halt_banks_that_were_copied_back() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (page, _monitor) = site.monitor();
    connect(&site.join()).submit_json("before", "unknown", "0").unwrap();
    site.back_up();
    site.run_all();
    let client = connect(&site.join());
    client.submit_json("after", "unknown", "0").unwrap();
    (0..500).for_each(|_| drop(client.status()));
    drop(client);
    // A watcher learns how far the log is only when it connects.
    site.stop_all();
    site.run_all();
    connect(&site.join()).submit_json("last", "unknown", "0").unwrap();
    eventually("the page is up to date", || jobs_on(&page) == ["before", "after", "last"]);

    site.stop_all();
    site.generation += 1;
    copy(&turn.path("backup"), &site.root());
    site.run_all();
    eventually("the page has gone back too", || jobs_on(&page) == ["before"]);
    assert!(site.running.values_mut().all(Process::is_running));
}

#[test]
fn a_restored_cluster_has_what_was_backed_up_and_shuts_out_all_that_outlived_it() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (page, _monitor) = site.monitor();
    let workers = [0, 1, 2].map(|n| site.worker(n));
    let client = connect(&site.join());
    client.pin("library", &client.put("old lemmas").unwrap()).unwrap();
    let bench = Process::start(&mut site.command("bench chain --depth 10000"));
    eventually("the job is under way", || {
        client.jobs().unwrap().iter().any(|job| job.tally.finished > 0)
    });
    drop((bench, workers));
    let name = client.jobs().unwrap().remove(0).name;
    site.back_up();

    // Life goes on: the table is replaced and its copies are deleted, and a job ends.
    site.run_all();
    let _survivors = [0, 1, 2].map(|n| site.worker(n));
    client.pin("library", &client.put("new lemmas").unwrap()).unwrap();
    let finished = done(&client.job(&name).unwrap()).tally.finished;
    let lost = client.submit_json("lost", "unknown", "0").unwrap();
    eventually("the page has both jobs", || jobs_on(&page).len() == 2);

    site.stop_all();
    // A plain put starts over under the next identity, and the other cannot.
    let (one, other) = (client.clone(), client.clone());
    let waiting = [
        std::thread::spawn(move || one.put("meanwhile").map(drop)),
        std::thread::spawn(move || other.put_with("meanwhile", &[]).map(drop)),
    ];
    let outlived = site.dir(1, 2);
    site.generation += 1;
    let mut restore = allback("restore --json --name monday --dir");
    restore.args([site.root(), turn.path("backup")]);
    assert_eq!(run(&mut restore).json(), json!({ "replicas": 6, "workers": 3 }));
    run(&mut restore).assert_error("is not empty");

    // One replica's folder is forgotten. With the longest log, it would otherwise take its bank over.
    fs::rename(site.dir(1, 2), turn.path("forgotten")).unwrap();
    copy(&outlived, &site.dir(1, 2));
    site.run_all();
    site.expect_wait("status", "right_folder");
    site.stop(1, 2);
    fs::remove_dir_all(site.dir(1, 2)).unwrap();
    site.run(1, 2);

    assert!(matches!(lost.wait(), Err(Error::TurnedAway(_))));
    for result in waiting.map(|put| put.join().unwrap()) {
        assert!(matches!(result, Err(Error::TurnedAway(_))), "{result:?}");
    }
    assert!(matches!(client.put("more"), Err(Error::TurnedAway(_))));
    let (client, _workers) = (client.reconnect().unwrap(), [0, 1, 2].map(|n| site.worker(n)));
    assert_eq!(&client.map(&client.pinned("library").unwrap()).unwrap()[..], b"old lemmas");
    assert_eq!(done(&client.job(&name).unwrap()).tally.finished, finished);
    eventually("the page has gone back too", || jobs_on(&page) == [name.clone()]);
    eventually("no survivor has joined", || total(&client, |it| it.workers.len() as u64) == 3);
    assert!(site.running.values_mut().all(Process::is_running));
}

#[test]
fn a_second_restore_under_one_name_shuts_out_what_outlived_the_first() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let workers = [0, 1, 2].map(|n| site.worker(n));
    let client = connect(&site.join());
    client.pin("library", &client.put("old lemmas").unwrap()).unwrap();
    drop((client, workers));
    site.back_up();

    let mut restore = |job| {
        site.stop_all();
        site.generation += 1;
        let mut restore = allback("restore --name monday --dir");
        assert_eq!(run(restore.args([site.root(), turn.path("backup")])).code, Some(0));
        site.run_all();
        let (client, workers) = (connect(&site.join()), [0, 1, 2].map(|n| site.worker(n)));
        assert_eq!(&client.map(&client.pinned("library").unwrap()).unwrap()[..], b"old lemmas");
        let name = crate::homes::name_at(&client, 0, job);
        (client.submit_json(&name, "unknown", "0").unwrap(), client, workers)
    };
    let (lost, _, _survivors) = restore("lost");
    let (other, client, _workers) = restore("other");
    other.cancel().unwrap();
    let verdict = lost.wait();
    assert!(matches!(verdict, Err(Error::TurnedAway(_))), "{verdict:?}");
    eventually("no survivor has joined", || total(&client, |it| it.workers.len() as u64) == 3);
    client.put("new lemmas").unwrap();
    assert!(site.running.values_mut().all(Process::is_running));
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

/// The names of the jobs on a status page.
fn jobs_on(page: &str) -> Vec<String> {
    let view = run(Command::new("curl").arg("-s").arg(format!("{page}view.json"))).stdout;
    let view: Value = serde_json::from_str(&view).unwrap_or_default();
    let jobs = view["jobs"].as_array().into_iter().flatten();
    jobs.map(|job| job["name"].as_str().unwrap().into()).collect()
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn host(address: &str) -> String {
    address.split_once(':').unwrap().0.into()
}

/// Banks of three seats each.
pub struct Site<'a> {
    turn: &'a Turn,
    /// By bank and seat.
    pub addresses: Vec<Vec<String>>,
    pub running: BTreeMap<(usize, usize), Process>,
    /// Names the folder that has all the data folders.
    pub generation: u32,
    /// Given to each replica that starts.
    flags: &'static str,
}

impl<'a> Site<'a> {
    pub fn start(turn: &'a Turn, banks: usize) -> Site<'a> {
        Site::at(turn, (0..banks).map(|_| (0..3).map(|_| free_address()).collect()).collect())
    }

    fn at(turn: &'a Turn, addresses: Vec<Vec<String>>) -> Site<'a> {
        Site::with_flags(turn, addresses, "")
    }

    fn with_flags(turn: &'a Turn, addresses: Vec<Vec<String>>, flags: &'static str) -> Site<'a> {
        let banks = addresses.len();
        let mut site = Site { turn, addresses, running: BTreeMap::new(), generation: 0, flags };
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

    pub fn join(&self) -> String {
        self.addresses[0].join(",")
    }

    pub fn root(&self) -> PathBuf {
        self.turn.path(&format!("data-{}", self.generation))
    }

    pub fn dir(&self, bank: usize, seat: usize) -> PathBuf {
        self.root().join(format!("bank-{bank}-{seat}"))
    }

    pub fn run(&mut self, bank: usize, seat: usize) {
        self.run_with(bank, seat, &[]);
    }

    pub fn run_with(&mut self, bank: usize, seat: usize, variables: &[(&str, PathBuf)]) {
        let (address, peers) = (&self.addresses[bank][seat], self.addresses[bank].join(","));
        let mut command = allback(&format!(
            "bank --bank {bank} --listen {address} --peers {peers} --join {} {} --dir",
            self.join(),
            self.flags
        ));
        command.envs(variables.iter().cloned());
        self.running.insert((bank, seat), Process::start(command.arg(self.dir(bank, seat))));
    }

    pub fn stop(&mut self, bank: usize, seat: usize) {
        self.running.remove(&(bank, seat));
    }

    pub fn signal(&self, bank: usize, number: i32) {
        (0..3).for_each(|seat| signal(self.running[&(bank, seat)].pid(), number));
    }

    pub fn run_all(&mut self) {
        (0..3 * self.addresses.len()).for_each(|n| self.run(n / 3, n % 3));
    }

    fn stop_all(&mut self) {
        self.running.clear();
    }

    pub fn back_up(&mut self) {
        self.stop_all();
        copy(&self.root(), &self.turn.path("backup"));
    }

    /// Starts a monitor, and says where its page is.
    fn monitor(&self) -> (String, Process) {
        let address = free_address();
        let monitor = Process::start(&mut self.command(&format!("monitor --http {address}")));
        (format!("http://{address}/"), monitor)
    }

    fn worker(&self, n: usize) -> Process {
        let mut command = self.command(&format!("worker --slots 2 --domain d{n} --dir"));
        Process::start(command.arg(self.root().join(format!("worker-{n}"))))
    }

    /// A worker that knows the tasks of these tests.
    pub fn test_worker(&self) -> Process {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "tasks::worker_program", "--ignored", "--nocapture"]);
        Process::start(command.env("ALLBACK_JOIN", self.join()).env("ALLBACK_SLOTS", "4"))
    }

    pub fn command(&self, args: &str) -> Command {
        let mut command = allback(args);
        command.env("ALLBACK_JOIN", self.join());
        command
    }

    pub fn ask(&self, args: &str) -> Ran {
        run(&mut self.command(args))
    }

    /// Waits until the command shows a wait of this kind.
    #[track_caller]
    pub fn expect_wait(&self, command: &str, kind: &str) -> Value {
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

#[test]
fn a_restore_needs_a_name_and_a_folder_that_is_not_in_use() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    let (backup, new) = (site.root(), turn.path("new"));
    let restore = |name| run(allback("restore --dir").args([&new, &backup]).args(["--name", name]));
    restore("one").assert_error("a running node holds");
    site.stop_all();
    restore("").assert_error("--name is empty");
    assert_eq!(restore("one").code, Some(0));
}

#[test]
fn a_restore_copies_nothing_that_a_link_leads_to() {
    let turn = Turn::take();
    drop(Up::new(&turn, "--banks 1 --replicas 1 --workers 1 --tls"));
    let (backup, restored) = (turn.path("cluster"), turn.path("restored"));
    let links = [("../credentials/ca.key", "worker-0/key"), ("credentials", "keys")];
    for (target, link) in links {
        std::os::unix::fs::symlink(target, backup.join(link)).unwrap();
    }
    let ran = run(allback("restore --name one --dir").args([&restored, &backup]));
    assert!(restored.join("credentials/ca.key").exists());
    for (_, link) in links {
        assert!(!restored.join(link).exists() && ran.stderr.contains(link), "{link}");
    }
}

#[test]
fn a_restore_fails_if_a_link_may_have_stood_for_data() {
    let turn = Turn::take();
    drop(Up::new(&turn, "--banks 1 --replicas 1 --workers 1"));
    let (backup, restored) = (turn.path("cluster"), turn.path("restored"));
    let restore = || {
        _ = fs::remove_dir_all(&restored);
        run(allback("restore --json --name one --dir").args([&restored, &backup]))
    };
    std::os::unix::fs::symlink("lock", backup.join("worker-0/of-a-task")).unwrap();
    restore().json();
    fs::write(backup.join("worker-0/tables/0.99"), "").unwrap();
    for part in ["bank-0-0", "worker-0", "worker-0/tables", "worker-0/tables/0.99"] {
        let (link, elsewhere) = (backup.join(part), turn.path("elsewhere"));
        fs::rename(&link, &elsewhere).unwrap();
        std::os::unix::fs::symlink(&elsewhere, &link).unwrap();
        assert_eq!(restore().code, Some(1), "{part}");
        fs::remove_file(&link).and_then(|()| fs::rename(elsewhere, link)).unwrap();
    }
}

#[test]
fn a_restore_leaves_out_what_programs_have_left_and_writes_nothing_into_its_backup() {
    let turn = Turn::take();
    drop(Up::new(&turn, "--banks 1 --replicas 1 --workers 1"));
    let (backup, left) = (turn.path("cluster"), "worker-0/allback-program-x");
    fs::create_dir(backup.join(left)).unwrap();
    std::os::unix::fs::symlink(".", backup.join(left).join("here")).unwrap();
    let restore = |dir| run(allback("restore --json --name one --dir").args([&dir, &backup]));
    restore(turn.path("restored")).json();
    assert!(!turn.path("restored").join(left).exists());
    restore(backup.join("a/b")).assert_error("must not be inside");
    assert!(!backup.join("a").exists());
}
