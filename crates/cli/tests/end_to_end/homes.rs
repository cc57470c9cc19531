//! No bank is special: workers join, and clients go on, while any one is down.

use std::time::Duration;

use allback::status::Verdict;
use allback::{BankId, Client, Error, Job, Refusal, TableRef};
use allback_protocol::names::Shelf;
use serde_json::json;

use crate::api::expect_tree;
use crate::bounds::Bid;
use crate::harness::*;
use crate::replicas::Site;
use crate::shared::Share;
use crate::tasks::{Do, Gate, pattern};

#[test]
fn workers_join_and_clients_connect_while_the_first_bank_is_down() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (early, folder) = (connect(&site.join()), turn.path("worker"));
    let old_worker = |site: &Site| Process::start(site.command("worker --dir").arg(&folder));
    let worker = old_worker(&site);
    eventually("the worker has noted the banks", || {
        std::fs::read_to_string(folder.join("banks.json")).is_ok_and(|it| it.ends_with(']'))
    });
    drop(worker);

    // A replica without a majority still shows the way.
    (0..2).for_each(|seat| site.stop(0, seat));
    eventually("bank 0 is missed", || early.status().unwrap().unreachable == [BankId::FIRST]);
    assert_eq!(connect(&site.join()).status().unwrap().unreachable, [BankId::FIRST]);

    site.stop(0, 2);
    let both = site.addresses.concat().join(",");
    let workers =
        [old_worker(&site), Process::start(&mut allback(&format!("worker --join {both}")))];
    for client in [early, connect(&both)] {
        eventually("both workers have joined bank 1", || {
            let joined = client.status().unwrap().banks.into_iter().flat_map(|bank| bank.workers);
            joined.filter(|it| workers.iter().any(|worker| worker.pid() == it.pid)).count() == 2
        });
    }
}

#[test]
fn after_a_power_loss_workers_go_back_to_the_bank_that_they_were_at() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let folders = ["a", "b"].map(|name| turn.path(name));
    let worker = |it| Process::start(site.command("worker --bank 1 --dir").arg(it));
    let workers = folders.each_ref().map(worker);
    eventually("they have noted their bank", || {
        folders.iter().all(|it| ["own-bank.json", "banks.json"].iter().all(|n| it.join(n).exists()))
    });
    drop(workers);
    let client = connect(&site.join());
    eventually("no bank lists their disks", || total(&client, |it| it.workers.len() as u64) == 0);

    // They must need no other bank, so nothing answers at their `--join` any more.
    let deaf = free_address();
    for folder in &folders {
        let note = std::fs::read_to_string(folder.join("own-bank.json")).unwrap();
        let mut note: serde_json::Value = serde_json::from_str(&note).unwrap();
        note["join"] = json!([deaf]);
        std::fs::write(folder.join("own-bank.json"), note.to_string()).unwrap();
        std::fs::remove_file(folder.join("banks.json")).unwrap();
    }
    (0..6).for_each(|n| site.stop(n / 3, n % 3));
    let worker = |it| Process::start(allback(&format!("worker --join {deaf} --dir")).arg(it));
    let _workers = folders.each_ref().map(worker);
    site.run_all();
    eventually("both are back", || {
        client.status().unwrap().banks.iter().any(|it| it.id == BankId(1) && it.workers.len() == 2)
    });
}

#[test]
fn reads_are_not_logged() {
    let turn = Turn::take();
    let site = Site::start(&turn, 1);
    let client = connect(&site.join());
    let job = client.submit_json("waiting", "unknown", "{}").unwrap();
    let before = total(&client, |bank| bank.position);
    (0..1000).for_each(|_| assert_eq!(job.status().unwrap().verdict, None));
    eventually("the job ages all the same", || job.status().unwrap().elapsed_ms > 1500);
    // An election, or the bank's own upkeep, may take a few.
    assert!(total(&client, |bank| bank.position) < before + 100);
}

const THREE_BANKS: &str = "--banks 3 --replicas 1 --workers 6 --slots 4";

#[test]
fn a_job_of_a_fresh_name_runs_whichever_bank_is_down_and_a_name_of_that_bank_waits() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, THREE_BANKS);
    let all = up.processes().into_iter().filter(|it| it["role"] == "bank");
    let join = Vec::from_iter(all.map(|it| it["address"].as_str().unwrap().to_owned())).join(",");
    for (bank, pid) in (0..2).zip(up.pids("bank")) {
        let name = name_at(&up.client(), bank, "kept");
        let kept = done(&up.client().submit(&name, &Do::Count).unwrap()).id;
        signal(pid, libc::SIGSTOP);

        let status = run(&mut allback(&format!("status --json --join {join}"))).json();
        assert_eq!(status["jobs_missing"], json!([bank]));
        run(&mut allback(&format!("status {name} --connect-timeout 5s --join {join}")))
            .assert_error("the bank that keeps that name has not answered");
        let client = connect(&join);
        let repeat = std::thread::spawn({
            let client = client.clone();
            move || client.submit(&name, &Do::Count).unwrap().id()
        });
        for _ in 0..6 {
            let task = Do::Read(client.put(pattern(100)).unwrap());
            let job = client.submit(&client.fresh_name("any").unwrap(), &task).unwrap();
            assert_eq!(done(&job).counters["bytes"], 100);
        }
        assert!(!repeat.is_finished(), "only the bank that is down can know of that name");
        signal(pid, libc::SIGCONT);
        assert_eq!(repeat.join().unwrap(), kept);
        assert_eq!(client.jobs().unwrap().len(), 7 * (usize::from(bank) + 1));
        eventually("every worker is back", || total(&client, |it| it.workers.len() as u64) == 6);
    }
}

#[test]
fn a_name_means_the_same_job_after_banks_were_added() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --replicas 1 --workers 3");
    let submit = |client: &Client| {
        Vec::from_iter((0..30).map(|n| client.submit(&n.to_string(), &Do::Count).unwrap().id()))
    };
    let before = submit(&up.client());
    signal(up.process.pid(), libc::SIGTERM);
    up.process.finish();

    let up = Up::with_test_tasks(&turn, THREE_BANKS);
    let client = up.client();
    (1..3).for_each(|bank| drop(name_at(&client, bank, "new")));
    assert_eq!(submit(&client), before);
}

#[test]
fn a_bank_that_retires_hands_over_its_jobs_and_pins() {
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, THREE_BANKS), Gate::new(&turn, "gate"));
    let client = up.client();
    let name = |prefix| name_at(&client, 1, prefix);
    let pin = name("pin");
    client.pin(&pin, &client.put(pattern(10)).unwrap()).unwrap();
    let results = client.submit(&name("results"), &Do::tree(13, 0)).unwrap();
    let maker = client.submit(&name("maker"), &Do::Put { len: 20 }).unwrap();
    let bound = client.submit(&name("bound"), &Bid::MinWithTable(7)).unwrap();
    let goal = Share::Wait("goal".into(), Share::Do(Do::Put { len: 30 }).into());
    let waits = Share::Scope(Share::Count("end".into()).into(), vec![goal]);
    let lemmas = client.submit_keeping_lemmas(&name("lemmas"), &waits).unwrap();
    let finished = [&results, &maker, &bound, &lemmas].map(done);
    let parked = client.parking_failures().submit(&name("parked"), &Do::Fail).unwrap();
    eventually("its task is parked", || parked.status().unwrap().parked.tasks == 1);
    let steps = Do::All(vec![Do::tree(0, 0), Do::Flush(0), Do::Wait(gate.clone()), Do::tree(3, 0)]);
    let task = At(2, 0, steps);
    let running = client.submit(&name("running"), &task).unwrap();
    gate.first_arrival();

    assert_eq!(up.run("retire 1 --json").json()["stage"], "retired");
    for before in finished {
        let after = up.client().job(&before.name).unwrap().status().unwrap();
        assert_eq!(json!(after), json!(before));
    }
    expect_tree(&results, 13);
    let bytes = |table: &TableRef| client.map(table).unwrap().to_vec();
    assert_eq!(bytes(&client.pinned(&pin).unwrap()), pattern(10));
    assert_eq!(bytes(&maker.results().next().unwrap().unwrap()), pattern(20));
    assert_eq!(bytes(&bound.best("best").unwrap().unwrap().result), b"7");
    assert_eq!(bytes(&lemmas.lemma("goal").unwrap().unwrap().results[0]), pattern(30));
    assert_eq!(parked.status().unwrap().parked.tasks, 1);
    parked.cancel().unwrap();
    assert_eq!(parked.wait().unwrap().verdict, Some(Verdict::Cancelled));
    assert_eq!(client.submit(running.name(), &task).unwrap().id(), running.id());
    gate.open();
    assert_eq!(done(&running).results, 9);

    let jobs = client.jobs().unwrap();
    assert_eq!(jobs.len(), 6);
    jobs.iter().for_each(|job| client.job_with_id(job.id).unwrap().delete().unwrap());
    client.unpin(&pin).unwrap();
    up.expect_no_tables(&client);
}

#[test]
fn a_retirement_says_that_it_waits_for_a_job_with_shared_goals_and_waits_for_no_later_one() {
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, THREE_BANKS), Gate::new(&turn, "gate"));
    let client = up.client();
    let waits = |gate: &Gate| {
        let goal = Share::Wait("goal".into(), Share::Do(Do::Wait(gate.clone())).into());
        Share::Scope(Share::Count("end".into()).into(), vec![goal])
    };
    let job = client.submit(&name_at(&client, 1, "job"), &waits(&gate)).unwrap();
    gate.first_arrival();
    client.retire_bank(BankId(1)).unwrap();
    let words = format!("the retirement of bank 1 waits for job {}", job.id());
    eventually("the status says why", || up.run("status").stdout.contains(&words));

    // If a new job on the same shelf came to that bank, such jobs could keep it for ever.
    let mut names = (0..).map(|n| format!("next{n}"));
    let name = names.find(|name| Shelf::of(name) == Shelf::of(job.name())).unwrap();
    eventually("the shelf has left", || client.home_of(&name).unwrap() == BankId::FIRST);
    let later = Gate::new(&turn, "later");
    let next = client.submit(&name, &waits(&later)).unwrap();
    later.first_arrival();
    assert_eq!(up.client().submit(job.name(), &waits(&gate)).unwrap().id(), job.id());
    gate.open();
    assert_eq!(up.run("retire 1 --json").json()["stage"], "retired");
    later.open();
    assert_eq!([&job, &next].map(|job| done(job).counters["end"]), [1, 1]);
}

#[test]
fn a_write_off_names_the_jobs_and_pins_that_it_loses_and_ends_their_tasks() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, THREE_BANKS);
    let client = up.client();
    let (pin, table) = (name_at(&client, 1, "pin"), client.put(pattern(10)).unwrap());
    let (late, other) = (name_at(&client, 1, "late"), client.put(pattern(11)).unwrap());
    let endless =
        client.submit(&name_at(&client, 1, "job"), &At(2, 0, Do::Forever(table))).unwrap();
    eventually("it is under way", || endless.status().unwrap().tally.finished > 1000);
    client.pin(&pin, &other).unwrap();
    drop(other);
    client.submit(&late, &Do::Count).unwrap();
    await_a_witness(&client);
    signal(up.pids("bank")[1], libc::SIGSTOP);

    eventually("the bank is missed", || !client.bank_answers(BankId(1)).unwrap());
    let report = up.run("write-off bank 1 --json").json();
    assert_eq!(
        [&report["lost_jobs"], &report["lost_pins"]],
        [&json!([endless.name(), late]), &json!([pin])]
    );
    let is_lost = |error| matches!(error, Error::Refused(Refusal::Lost(BankId(1))));
    assert!(endless.wait_timeout(Duration::from_secs(60)).is_err_and(is_lost));
    assert!(client.job(endless.name()).is_err_and(is_lost));
    assert!(client.pinned(&pin).is_err_and(is_lost) && client.job(&late).is_err_and(is_lost));
    // Its tasks at the other banks would hold the table for ever.
    up.expect_no_tables(&client);

    let again: Job = client.submit(endless.name(), &Do::Count).unwrap();
    assert_eq!(client.job(endless.name()).unwrap().id(), done(&again).id);
}

#[test]
fn a_pin_whose_home_is_lost_between_its_reply_and_its_confirmation_is_made_anew() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, THREE_BANKS);
    let client = up.client();
    let (name, table) = (name_at(&client, 1, "pin"), client.put(pattern(10)).unwrap());
    await_a_witness(&client);
    let banks = up.pids("bank");
    let pin = std::thread::scope(|scope| {
        signal(banks[0], libc::SIGSTOP);
        let pin = scope.spawn(|| client.pin(&name, &table));
        // The two banks run in turns: the home is found, bank 0 passes the request on, the home replies, and bank 0
        // tells the client. On a busy machine the home may stop at an earlier step, which must end in the same way.
        for (stops, goes) in [(1, 0), (0, 1), (1, 0)] {
            std::thread::sleep(Duration::from_millis(200));
            signal(banks[stops], libc::SIGSTOP);
            signal(banks[goes], libc::SIGCONT);
        }
        eventually("it is written off", || up.run("write-off bank 1").code == Some(0));
        pin.join().unwrap()
    });
    pin.unwrap();
    assert_eq!(client.pinned(&name).unwrap().id(), table.id());
}

#[test]
fn a_job_that_its_home_confirmed_alone_is_not_called_unknown_after_a_write_off() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 3);
    let client = connect(&site.addresses.concat().join(","));
    let names = Vec::from_iter((0..20).map(|n| name_at(&client, 1, &format!("job {n}"))));
    let unused = name_at(&client, 2, "unused");
    await_a_witness(&client);
    (0..3).for_each(|seat| site.stop(0, seat));
    for name in &names {
        client.submit_json(name, "unknown", "{}").unwrap();
    }
    (0..3).for_each(|seat| site.stop(1, seat));
    (0..3).for_each(|seat| site.run(0, seat));

    eventually("it is written off", || run(&mut site.command("write-off bank 1")).code == Some(0));
    // Whichever bank keeps such a name next must know that it cannot tell.
    eventually("bank 2 has some of the names", || {
        names.iter().any(|name| client.home_of(name).unwrap() == BankId(2))
    });
    for name in &names {
        let error = client.job(name).err().unwrap().to_string();
        assert!(error.contains("may have been lost with bank 1"), "{error}");
    }
    assert!(matches!(client.job(&unused), Err(Error::Refused(Refusal::NoSuchJob))));
}

#[test]
fn a_bank_that_was_written_off_during_a_pause_answers_for_no_job() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let client = connect(&site.addresses.concat().join(","));
    let name = name_at(&client, 1, "job");
    let lost = client.submit_json(&name, "unknown", "{}").unwrap();
    lost.cancel().unwrap();
    lost.wait().unwrap();
    site.signal(1, libc::SIGSTOP);
    eventually("it is written off", || {
        run(&mut site.command("write-off bank 1 --replicas-are-stopped")).code == Some(0)
    });
    (0..3).for_each(|seat| site.stop(0, seat));
    site.signal(1, libc::SIGCONT);

    let status =
        format!("status {name} --connect-timeout 5s --join {}", site.addresses[1].join(","));
    let answer = run(&mut allback(&status));
    assert!(answer.code != Some(0) && answer.stdout.is_empty(), "{}", answer.stdout);
}

/// Leaves out of the monotonic clock as many seconds as the file `$SLEPT` has bytes, as a suspended machine does.
const SLEEPING_CLOCK: &str = r#"
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long slept(void) {
    struct stat about;
    return stat(getenv("SLEPT"), &about) ? 0 : about.st_size;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    long seconds, failed;
    do {
        seconds = slept();
        failed = syscall(SYS_clock_gettime, clock, time);
    } while (seconds != slept());
    if (clock == CLOCK_MONOTONIC) time->tv_sec -= seconds;
    return failed;
}
"#;

#[test]
fn a_bank_that_was_written_off_while_its_machines_slept_answers_for_no_job() {
    let turn = Turn::take();
    let (library, slept) = (preloadable(&turn, SLEEPING_CLOCK), turn.path("slept"));
    std::fs::write(&slept, "").unwrap();
    let mut site = Site::start(&turn, 2);
    for seat in 0..3 {
        site.stop(1, seat);
        site.run_with(1, seat, &[("LD_PRELOAD", library.clone()), ("SLEPT", slept.clone())]);
    }
    let client = connect(&site.addresses.concat().join(","));
    let name = name_at(&client, 1, "job");
    let lost = client.submit_json(&name, "unknown", "{}").unwrap();
    lost.cancel().unwrap();
    lost.wait().unwrap();
    site.signal(1, libc::SIGSTOP);
    let began = std::time::Instant::now();
    eventually("it is written off", || {
        run(&mut site.command("write-off bank 1 --replicas-are-stopped")).code == Some(0)
    });
    (0..3).for_each(|seat| site.stop(0, seat));
    std::fs::write(&slept, vec![0; began.elapsed().as_secs() as usize - 1]).unwrap();
    site.signal(1, libc::SIGCONT);

    let status =
        format!("status {name} --connect-timeout 5s --join {}", site.addresses[1].join(","));
    let answer = run(&mut allback(&status));
    assert!(answer.code != Some(0) && answer.stdout.is_empty(), "{}", answer.stdout);
}

#[test]
fn a_bank_that_returns_while_its_write_off_is_paused_is_kept() {
    let turn = Turn::take();
    let site = Site::start(&turn, 3);
    let client = connect(&site.join());
    let job = client.submit_json(&name_at(&client, 1, "job"), "unknown", "{}").unwrap();
    await_a_witness(&client);
    site.signal(1, libc::SIGSTOP);
    eventually("it may be written off", || client.bank_may_serve_for(BankId(1)).unwrap().is_zero());
    // It looks three times, and each look waits 2 s for that bank. This is amid the last.
    let order = Process::capture(&mut site.command("write-off bank 1"));
    std::thread::sleep(Duration::from_secs(5));
    signal(order.pid(), libc::SIGSTOP);
    assert!(client.membership().unwrap().removals.is_empty(), "it was paused too late");
    site.signal(1, libc::SIGCONT);
    eventually("it trades", || client.bank_may_serve_for(BankId(1)).unwrap().as_secs() >= 12);
    eventually("it is a home", || job.status().is_ok());
    signal(order.pid(), libc::SIGCONT);
    let ran = order.finish();
    assert!(ran.code == Some(1) && ran.stderr.contains("answers"), "{ran:?}");
    assert!(client.membership().unwrap().removals.is_empty());
}

#[test]
fn the_write_off_of_the_only_other_bank_waits_for_its_lease_and_says_so() {
    let turn = Turn::take();
    let site = Site::start(&turn, 2);
    let client = connect(&site.join());
    name_at(&client, 1, "job");
    site.signal(1, libc::SIGSTOP);
    let order = Process::capture(&mut site.command("write-off bank 1"));
    client.wait_until_missed(BankId(1)).unwrap();
    std::thread::sleep(Duration::from_secs(8));
    assert!(client.membership().unwrap().removals.is_empty());
    site.signal(1, libc::SIGCONT);
    let ran = order.finish();
    assert!(ran.stderr.contains("--replicas-are-stopped"), "{ran:?}");
    assert!(ran.code == Some(1) && ran.stderr.contains("answers again"), "{ran:?}");
}

#[test]
fn a_bank_that_returns_while_its_write_off_waits_is_kept() {
    let turn = Turn::take();
    let site = Site::start(&turn, 2);
    let client = connect(&site.join());
    name_at(&client, 1, "job");
    let began = std::time::Instant::now();
    site.signal(1, libc::SIGSTOP);
    let order = std::thread::spawn(move || client.write_off_bank(BankId(1)));
    std::thread::sleep(Duration::from_secs(6));
    site.signal(1, libc::SIGCONT);
    let outcome = order.join().unwrap();
    // On a starved machine the bank may be back too late.
    let is_late = began.elapsed() >= allback::membership::SILENCE_OF_THE_LOST;
    assert!(matches!(outcome, Err(Error::BankIsBack(_))) || is_late, "{outcome:?}");
}

/// Tries keys until it is at this bank, and does the rest there. An endless task stays there.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct At(u16, u64, Do);

impl allback::Task for At {
    const NAME: &'static str = "at";

    fn run(self, cx: &mut allback::Context) -> Result<(), allback::TaskError> {
        match self {
            At(bank, key, rest) if cx.worker().bank.0 != bank => {
                Ok(cx.spawn_at(allback::Place::Key(key), &At(bank, key + 1, rest))?)
            }
            At(_, _, Do::Forever(_)) => {
                std::thread::sleep(Duration::from_millis(1));
                Ok(cx.spawn(&self)?)
            }
            At(_, _, rest) => rest.run(cx),
        }
    }
}

/// Until bank 2 has reached bank 1, only the end of its lease would allow a write-off of bank 1.
fn await_a_witness(client: &Client) {
    let wait = || client.bank_may_serve_for(BankId(1)).unwrap();
    eventually("bank 2 has reached bank 1", || wait() <= allback::membership::SILENCE_OF_THE_LOST);
}

/// A name whose home is `bank`, once that has any.
pub fn name_at(client: &Client, bank: u16, prefix: &str) -> String {
    let mut name = String::new();
    eventually("the bank keeps names", || {
        name = client.fresh_name(prefix).unwrap();
        // In a cluster's first moments, the first bank also has the shelves that it is about to lend.
        let banks = client.status().unwrap().banks.into_iter().map(|it| it.id);
        Shelf::of(&name).best_of(banks) == Some(BankId(bank))
            && client.home_of(&name).unwrap().0 == bank
    });
    name
}
