//! `allback stop`, and the starts that follow it.

use std::fs;
use std::path::Path;
use std::thread;
use std::time::Duration;

use allback::Client;
use serde_json::json;

use crate::harness::*;
use crate::replicas::Site;
use crate::tasks::Do;
use crate::{annex, estate};

const FLAGS: &str = "--banks 2 --workers 2 --slots 4 ALLBACK_FRONTIER_MB=8";

fn is_saved(dir: &Path) -> bool {
    dir.join("portable-state").exists()
}

fn saved_in(cluster: &Path) -> usize {
    fs::read_dir(cluster).unwrap().filter(|it| is_saved(&it.as_ref().unwrap().path())).count()
}

pub fn expect_voters(client: &Client, count: u64) {
    eventually("every replica votes", || {
        total(client, |b| b.replicas.iter().filter(|it| it.voter && it.healthy).count() as u64)
            == count
    });
}

#[test]
fn jobs_go_on_exactly_after_a_stop_an_interrupt_and_a_restore() {
    let turn = Turn::take();
    let held = format!("{FLAGS} {}=1", estate::HOLD);
    let up = Up::with_test_tasks(&turn, &held);
    annex::fill(&up.client());
    estate::fill(&up.client());
    assert_eq!(up.run("stop --json").json()["banks"], 2);
    let mut again = up.command("stop");
    assert_eq!(up.process.finish().code, Some(0));
    run(&mut again).assert_error("bank 0 does not answer, or is stopped");

    let up = Up::with_test_tasks(&turn, &held);
    assert_eq!(saved_in(&up.dir), 0);
    signal(up.process.pid(), libc::SIGINT);
    assert_eq!(up.process.finish().code, Some(0));
    assert!(saved_in(&up.dir) >= 4);

    fs::rename(&up.dir, turn.path("backup")).unwrap();
    let restored =
        run(allback("restore --json --name one --dir").args([&up.dir, &turn.path("backup")]));
    assert_eq!(restored.json(), json!({ "replicas": 6, "workers": 2 }));
    let up = Up::with_test_tasks(&turn, FLAGS);
    annex::check(&up.client());
    estate::check(&up.client());
    up.expect_no_tables(&up.client());
}

#[test]
fn damage_to_the_last_blob_of_a_saved_state_is_found_and_costs_no_result() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, &format!("{FLAGS} {}=1", estate::HOLD));
    annex::fill(&up.client());
    expect_voters(&up.client(), 6);
    up.run("stop --json").json();
    assert_eq!(up.process.finish().code, Some(0));
    let harms: [fn(&mut Vec<u8>); 2] = [|it| _ = it.pop(), |it| *it.last_mut().unwrap() ^= 1];
    let harmed = [0, 1].map(|bank| {
        let mut seats = (0..3).map(|seat| up.dir.join(format!("bank-{bank}-{seat}")));
        let replica = seats.find(|it| is_saved(it)).unwrap();
        let mut state = fs::read(replica.join("portable-state")).unwrap();
        harms[bank](&mut state);
        fs::write(replica.join("portable-state"), state).unwrap();
        replica
    });

    let up = Up::with_test_tasks(&turn, FLAGS);
    annex::check(&up.client());
    assert!(harmed.iter().all(|it| it.join("damaged-000000000001/portable-state").exists()));
}

#[test]
fn replicas_that_are_killed_around_the_barrier_cost_no_task() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (client, _workers) = (connect(&site.join()), [site.test_worker(), site.test_worker()]);
    let mut jobs = Vec::new();
    for round in 0..12 {
        expect_voters(&client, 6);
        jobs.push(client.submit(&format!("tree {round}"), &Do::tree(7, 10)).unwrap());
        let stop = Process::capture(&mut site.command("stop --json"));
        let (bank, seat) = (round % 2, round % 3);
        // The kills sweep the stop from its start on, and the last come when the state has just been saved.
        if round < 8 {
            thread::sleep(Duration::from_millis(25 * round as u64));
        } else {
            let is_over =
                |site: &mut Site| !site.running.get_mut(&(bank, seat)).unwrap().is_running();
            eventually("it has saved", || is_saved(&site.dir(bank, seat)) || is_over(&mut site));
        }
        site.stop(bank, seat);
        site.run(bank, seat);
        stop.finish().json();
        site.running.clear();
        site.run_all();
    }
    for job in jobs {
        assert_eq!(done(&job).counters["tasks"], 255);
        assert_eq!(job.results::<u64>().map(Result::unwrap).sum::<u64>(), 127 * 128 / 2);
    }
}

#[test]
fn a_replica_that_misses_the_barrier_or_whose_state_is_damaged_catches_up() {
    catches_up_after(|state| _ = state.pop());
}

#[test]
fn a_state_whose_first_line_is_damaged_does_not_pass_for_a_later_releases() {
    catches_up_after(|state| {
        let end = state.iter().position(|&byte| byte == b'\n').unwrap();
        state[end - 1] = b'9';
    });
}

fn catches_up_after(damage: fn(&mut Vec<u8>)) {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    let (client, _worker) = (connect(&site.join()), site.test_worker());
    expect_voters(&client, 3);
    site.stop(0, 0);
    let job = client.submit("tree", &Do::tree(8, 10)).unwrap();
    assert_eq!(site.ask("stop --json").json()["missed"], json!([site.addresses[0][0]]));
    assert_eq!(site.running.remove(&(0, 1)).unwrap().finish().code, Some(8));
    let file = site.dir(0, 1).join("portable-state");
    let mut state = fs::read(&file).unwrap();
    damage(&mut state);
    fs::write(&file, state).unwrap();

    site.running.clear();
    site.run_all();
    expect_voters(&client, 3);
    assert!(site.dir(0, 1).join("damaged-000000000001/portable-state").exists());
    site.stop(0, 2);
    assert_eq!(done(&job).counters["tasks"], 511);
}

#[test]
fn the_address_of_one_follower_is_enough() {
    let turn = Turn::take();
    let site = Site::start(&turn, 1);
    let (join, client) = (site.join(), connect(&site.join()));
    eventually("all three vote", || {
        total(&client, |it| it.replicas.iter().filter(|it| it.voter && it.healthy).count() as u64)
            == 3
    });
    let leader = client.status().unwrap().banks.remove(0).leader.unwrap();
    let follower = join.split(',').find(|address| *address != leader).unwrap();
    assert_eq!(run(&mut allback(&format!("stop --json --join {follower}"))).json()["banks"], 1);
}

#[test]
fn the_address_of_any_bank_is_enough() {
    let turn = Turn::take();
    let site = Site::start(&turn, 2);
    expect_voters(&connect(&site.join()), 6);
    let stopped = run(&mut allback(&format!("stop --json --join {}", site.addresses[1][0])));
    assert_eq!(stopped.json()["banks"], 2);
}

#[test]
fn banks_can_be_stopped_one_by_one() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (client, _workers) = (connect(&site.join()), [site.test_worker(), site.test_worker()]);
    expect_voters(&client, 6);
    let job = client.submit("tree", &Do::tree(8, 10)).unwrap();
    assert_eq!(site.ask("stop --json --bank 0").json()["banks"], 1);
    assert!((0..3).all(|seat| !is_saved(&site.dir(1, seat))));
    run(&mut allback(&format!("stop --json --bank 1 --join {}", site.addresses[1][0]))).json();
    assert!(saved_in(&site.root()) >= 4);
    site.running.clear();
    site.run_all();
    assert_eq!(done(&job).counters["tasks"], 511);
}

#[test]
fn up_stops_its_other_banks_once_one_is_stopped() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --replicas 1 --workers 1");
    up.run("stop --bank 0 --json").json();
    assert_eq!(up.process.finish().code, Some(0));
    assert_eq!(saved_in(&up.dir), 2);
}

#[test]
fn a_stop_ends_without_a_replica_whose_disk_hangs() {
    let turn = Turn::take();
    let site = Site::start(&turn, 1);
    expect_voters(&connect(&site.join()), 3);
    let stuck = site.dir(0, 0).join("portable-state.new");
    assert_eq!(run(std::process::Command::new("mkfifo").arg(stuck)).code, Some(0));
    let mut stop = Process::capture(&mut site.command("stop --json --connect-timeout 5s"));
    within(60, "the stop has ended", || !stop.is_running());
    assert_eq!(stop.finish().json()["missed"], json!([site.addresses[0][0]]));
}

#[test]
fn a_cluster_that_lacks_a_bank_is_not_stopped() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    (0..3).for_each(|seat| site.stop(1, seat));
    site.ask("stop --connect-timeout 3s").assert_error("bank 1 does not answer");
    assert!(saved_in(&site.root()) == 0 && site.running.values_mut().all(Process::is_running));
}

#[test]
fn a_stop_that_is_interrupted_is_called_off() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    let (client, _worker) = (connect(&site.join()), site.test_worker());
    expect_voters(&client, 3);
    // This replica never finishes saving, so the stop waits for it.
    let stuck = site.dir(0, 0).join("portable-state.new");
    assert_eq!(run(std::process::Command::new("mkfifo").arg(stuck)).code, Some(0));
    let stop = Process::start(&mut site.command("stop"));
    eventually("the others have saved", || saved_in(&site.root()) == 2);
    drop(stop);
    site.stop(0, 0);
    assert_eq!(done(&client.submit("tree", &Do::tree(3, 0)).unwrap()).counters["tasks"], 15);
}

#[test]
fn the_state_of_a_later_release_is_refused_and_left_as_it_is() {
    let turn = Turn::take();
    let (dir, state) = (turn.path("bank"), "allback portable state 4000\nanything");
    fs::create_dir(&dir).unwrap();
    fs::write(dir.join("portable-state"), state).unwrap();
    let mut start = allback(&format!("bank --listen {} --dir", free_address()));
    run(start.arg(&dir)).assert_error("a later release has written");
    assert_eq!(fs::read_to_string(dir.join("portable-state")).unwrap(), state);
}

#[test]
fn up_ends_though_its_banks_hang() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let replicas = up.pids("bank");
    replicas[1..].iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    signal(up.process.pid(), libc::SIGTERM);
    within(20, "it has ended", || is_gone(up.process.pid()));
    assert!(replicas.into_iter().all(is_gone) && saved_in(&up.dir) == 0);
}

#[test]
fn after_a_stop_a_worker_exits_at_once_and_keeps_its_tables() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    let start = |site: &Site| {
        [0, 1, 2].map(|n| {
            let mut worker =
                site.command(&format!("worker --drain-timeout 1h --domain d{n} --dir"));
            Process::start(worker.arg(turn.path(&format!("w{n}"))))
        })
    };
    let (workers, client) = (start(&site), connect(&site.join()));
    eventually("they have joined", || total(&client, |bank| bank.workers.len() as u64) == 3);
    client.pin("kept", &client.put(vec![7; 1000]).unwrap()).unwrap();
    site.ask("stop --json").json();
    for worker in workers {
        signal(worker.pid(), libc::SIGTERM);
        eventually("it has exited", || is_gone(worker.pid()));
        assert_eq!(worker.finish().code, Some(1), "0 would say that its folder can go");
    }
    site.running.clear();
    site.run_all();
    let _workers = start(&site);
    assert_eq!(*client.map(&client.pinned("kept").unwrap()).unwrap(), [7; 1000]);
}
