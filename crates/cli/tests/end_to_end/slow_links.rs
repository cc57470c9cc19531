//! Links on which one frame needs longer than a link may be silent.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use allback::status::{Event, EventKind};

use crate::harness::*;

/// Spawns a child of 1 MB that must go through the bank, and so up the link and down again.
const PROVER: &str = r#"echo allback 2 root leaf
while read -r _ id type _; do
    if [ "$type" = root ]; then
        printf "$id once tag leaf : %01000000d\n" 0
    else
        echo "$id add leaves 1"
    fi
    echo $id done
done
"#;

/// What a slow link carries in a second.
const SLOW_BYTES: u32 = 320_000;

fn trickle(mut from: TcpStream, mut to: TcpStream, bytes_per_s: u32) {
    let mut bytes = [0; 8000];
    while let Ok(read @ 1..) = from.read(&mut bytes)
        && to.write_all(&bytes[..read]).is_ok()
    {
        thread::sleep(Duration::from_secs(read as u64) / bytes_per_s);
    }
    let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}

/// Passes connections on to `real`, slowly. Once it `is_shut`, it takes no new ones.
fn relay(proxy: TcpListener, real: String, is_shut: Arc<AtomicBool>) {
    relay_at(SLOW_BYTES, proxy, real, is_shut);
}

pub fn relay_at(bytes_per_s: u32, proxy: TcpListener, real: String, is_shut: Arc<AtomicBool>) {
    thread::spawn(move || {
        for near in proxy.incoming().flatten().filter(|_| !is_shut.load(Relaxed)) {
            let Ok(far) = TcpStream::connect(&real) else { continue };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || trickle(from, to, bytes_per_s));
            }
        }
    });
}

#[test]
fn on_links_of_just_over_2_mb_a_second_a_large_task_has_its_verdict_in_time() {
    assert!(time_of_a_large_task_at(2_100_000) < Duration::from_secs(5));
}

#[test]
fn on_links_of_250_kb_a_second_a_large_task_runs_once() {
    let took = time_of_a_large_task_at(250_000);
    // Its bytes take 4 s each to the leader, to a follower and to the worker. Each task has P5's time too.
    assert!(took < Duration::from_secs(3 * 4 + 2 * 5), "{took:?}");
}

/// Every link to each of three replicas is so slow, those between them too.
fn time_of_a_large_task_at(bytes_per_s: u32) -> Duration {
    let turn = Turn::take();
    let known = [(); 3].map(|()| free_address());
    let (join, dir) = (known.join(","), |n| turn.path(&format!("bank-{n}")));
    assert_eq!(
        run(allback(&format!("bank create --peers {join} --dir")).arg(dir(0))).code,
        Some(0)
    );
    let _replicas = [0, 1, 2].map(|n| {
        let (real, proxy) = (free_address(), TcpListener::bind(&known[n]).unwrap());
        relay_at(bytes_per_s, proxy, real.clone(), Arc::default());
        let mut replica = allback(&format!("bank --listen {real} --advertise {} --dir", known[n]));
        Process::start(replica.arg(dir(n)))
    });
    let _worker =
        Process::start(allback(&format!("worker --join {join} --slots 1 -- sh -c")).arg(PROVER));
    let client = connect(&join);
    done(&client.submit_json("warm", "leaf", "0").unwrap());
    let (job, began) = (client.submit_json("job", "root", "0").unwrap(), Instant::now());
    let status = done(&job);
    assert_eq!((status.counters["leaves"], status.tally.finished), (1, 2));
    began.elapsed()
}

#[test]
fn a_bank_that_only_the_operator_cannot_reach_is_not_written_off() {
    let turn = Turn::take();
    let (proxy, is_shut) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicBool>::default());
    let (first, real, slow) =
        (free_address(), free_address(), proxy.local_addr().unwrap().to_string());
    relay(proxy, real.clone(), is_shut.clone());
    let _banks = [(0, &first, &first), (1, &real, &slow)].map(|(bank, listen, known)| {
        let dir = turn.path(&format!("bank{bank}"));
        let mut create = allback(&format!("bank create --bank {bank} --peers {known} --dir"));
        assert_eq!(run(create.arg(&dir)).code, Some(0));
        let args = format!(
            "bank --bank {bank} --listen {listen} --advertise {known} --join {first} {ONE_HOME} --dir"
        );
        Process::start(allback(&args).arg(&dir))
    });
    // The first bank has the job, so it trades with the bank of the only worker.
    let mut worker = allback(&format!("worker --join {first} --bank 1 --slots 1 -- sh -c"));
    let _worker = Process::start(worker.arg(PROVER));
    done(&connect(&first).submit_json("job", "leaf", "0").unwrap());

    is_shut.store(true, Relaxed);
    run(&mut allback(&format!("write-off bank 1 --join {first}")))
        .assert_error("so it is not lost");
}

#[test]
fn a_submit_that_is_fenced_once_it_has_put_its_program_puts_that_anew() {
    const NAME: &str = "the-name-of-the-job";
    // The job's name is sent earlier too, to find its home.
    const TYPE: &str = "the-type-of-its-task";
    let turn = Turn::take();
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let (slow, real, dir) =
        (proxy.local_addr().unwrap().to_string(), free_address(), turn.path("bank"));
    assert_eq!(run(allback(&format!("bank create --peers {slow} --dir")).arg(&dir)).code, Some(0));
    let _bank = Process::start(
        allback(&format!("bank --listen {real} --advertise {slow} --dir")).arg(&dir),
    );
    let _workers = ["a", "b", "c"].map(|name| {
        let mut worker = allback(&format!("worker --join {slow} --slots 1 --domain {name} --dir"));
        Process::start(worker.arg(turn.path(name)).args(["--", "sh", "-c", PROVER]))
    });
    std::fs::write(turn.path("prover"), "").unwrap();
    let mut submit = allback(&format!("submit {NAME} {TYPE} --join {slow} --program"));
    let submit = Process::capture(submit.arg(turn.path("prover")));
    let (pid, has_paused) = (submit.pid(), Arc::<AtomicBool>::default());
    let shared = has_paused.clone();
    thread::spawn(move || {
        for mut near in proxy.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&real) else { continue };
            let has_paused = shared.clone();
            let (from, to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(|| trickle(from, to, SLOW_BYTES));
            thread::spawn(move || {
                let mut bytes = [0; 8000];
                while let Ok(read @ 1..) = near.read(&mut bytes) {
                    let has_task =
                        bytes[..read].windows(TYPE.len()).any(|it| it == TYPE.as_bytes());
                    if has_task && !has_paused.load(Relaxed) {
                        signal(pid, libc::SIGSTOP);
                        return has_paused.store(true, Relaxed);
                    }
                    _ = far.write_all(&bytes[..read]);
                }
            });
        }
    });
    within(60, "it has been paused as it submits", || has_paused.load(Relaxed));
    let client = connect(&slow);
    let is_fence = |it: Result<Event, _>| matches!(it.unwrap().kind, EventKind::Fenced { .. });
    eventually("it has been fenced", || client.events(false).any(is_fence));
    signal(pid, libc::SIGCONT);
    let ran = submit.finish();
    assert_eq!(ran.code, Some(0), "{ran:?}");
    client.job(NAME).unwrap();
}

#[test]
fn a_commit_and_a_delivery_that_outlast_a_lease_on_their_way_both_arrive() {
    let turn = Turn::take();
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let slow = proxy.local_addr().unwrap().to_string();
    let real = free_address();
    let dir = turn.path("bank");
    assert_eq!(run(allback(&format!("bank create --peers {slow} --dir")).arg(&dir)).code, Some(0));
    let mut bank = allback(&format!("bank --listen {real} --advertise {slow} --dir"));
    let _bank = Process::start(bank.arg(&dir));
    relay(proxy, real, Arc::default());
    let mut worker = allback(&format!("worker --join {slow} --slots 1 -- sh -c"));
    let _worker = Process::start(worker.arg(PROVER));

    let client = connect(&slow);
    assert_eq!(run(&mut allback(&format!("submit job root --join {slow}"))).code, Some(0));
    let status = done(&client.job("job").unwrap());
    assert_eq!((status.counters["leaves"], status.tally.requeued), (1, 0));
}

#[test]
fn the_credential_of_a_bank_that_only_the_operator_cannot_reach_is_not_revoked() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1 --tls");
    let (all, dir) = (up.dir.join("credentials"), turn.path("bank"));
    run(allback("credentials --json --add own --role replica").arg(&all)).json();
    let (proxy, is_shut) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicBool>::default());
    let (real, slow) = (free_address(), proxy.local_addr().unwrap().to_string());
    relay(proxy, real.clone(), is_shut.clone());
    let mut create = allback(&format!("bank create --bank 1 --peers {slow} --dir"));
    assert_eq!(run(create.arg(&dir)).code, Some(0));
    let mut bank = up.command(&format!("bank --bank 1 --listen {real} --advertise {slow}"));
    let _bank =
        Process::start(bank.arg("--dir").arg(&dir).arg("--credentials").arg(all.join("own")));
    let command = |args| up.command(&format!("{args} --credentials {}", all.display()));
    let _worker =
        Process::start(command("worker --bank 1 --slots 1").args(["--", "sh", "-c", PROVER]));
    run(&mut command("submit job leaf 0 --wait --json")).json();

    is_shut.store(true, Relaxed);
    run(command("revoke").arg(all.join("own"))).assert_error("out of this machine's reach");
}

#[test]
fn a_bank_that_no_worker_can_reach_takes_none_away() {
    let turn = Turn::take();
    let (proxy, is_shut) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicBool>::default());
    let (first, real, slow) =
        (free_address(), free_address(), proxy.local_addr().unwrap().to_string());
    relay(proxy, real.clone(), is_shut.clone());
    let bank = |bank: u16, listen: &str, known: &str| {
        let dir = turn.path(&format!("bank{bank}"));
        let mut create = allback(&format!("bank create --bank {bank} --peers {known} --dir"));
        assert_eq!(run(create.arg(&dir)).code, Some(0));
        let args = format!(
            "bank --bank {bank} --listen {listen} --advertise {known} --join {first} {ONE_HOME} --dir"
        );
        Process::start(allback(&args).arg(&dir))
    };
    let worker = |flags: &str, prover: &str| {
        let mut worker = allback(&format!("worker --join {first} --slots 1 {flags} -- sh -c"));
        Process::start(worker.arg(prover))
    };
    let _first_bank = bank(0, &first, &first);
    let (client, _old) = (connect(&first), [(); 3].map(|()| worker("", PROVER)));
    let serials = || -> Vec<_> {
        client.status().unwrap().banks[0].workers.iter().map(|it| it.id.serial).collect()
    };
    eventually("the workers join", || serials().len() == 3);

    // Whoever has a link to the new bank by the time that it runs a job keeps that.
    let _new_bank = bank(1, &real, &slow);
    let _witness = worker("--bank 1", &PROVER.replace("root leaf", "there"));
    done(&client.submit_json("job", "there", "0").unwrap());
    is_shut.store(true, Relaxed);
    let (before, _new) = (serials(), worker("", PROVER));
    within(60, "one that was sent there comes back, and the new one comes too", || {
        let now = serials();
        now.len() == 4 && !before.iter().all(|it| now.contains(it))
    });
}

#[test]
fn a_worker_whose_own_bank_is_retired_is_not_lost_to_one_that_it_cannot_reach() {
    let turn = Turn::take();
    let (proxy, is_shut) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicBool>::default());
    let (first, real, slow) =
        (free_address(), free_address(), proxy.local_addr().unwrap().to_string());
    relay(proxy, real.clone(), is_shut.clone());
    let bank = |bank: u16, listen: &str, known: &str| {
        let dir = turn.path(&format!("bank{bank}"));
        let mut create = allback(&format!("bank create --bank {bank} --peers {known} --dir"));
        assert_eq!(run(create.arg(&dir)).code, Some(0));
        let args = format!(
            "bank --bank {bank} --listen {listen} --advertise {known} --join {first} {ONE_HOME} --dir"
        );
        Process::start(allback(&args).arg(&dir))
    };
    // Referrals go by the number of disks.
    let worker = |name: &str, bank: u16, types: &str| {
        let mut worker = allback(&format!("worker --join {first} --slots 1 --bank {bank} --dir"));
        worker.arg(turn.path(name)).args(["--", "sh", "-c"]);
        Process::start(worker.arg(PROVER.replace("root leaf", types)))
    };
    let _first_bank = bank(0, &first, &first);
    let (client, _old) = (connect(&first), ["a", "b", "c"].map(|it| worker(it, 0, "root leaf")));
    let workers = || client.status().unwrap().banks[0].workers.len();
    eventually("the workers join", || workers() == 3);

    let own = free_address();
    let _banks = (bank(1, &real, &slow), bank(2, &own, &own));
    let (_witness, leaver) = (worker("witness", 1, "there"), worker("leaver", 2, "here"));
    done(&client.submit_json("there", "there", "0").unwrap());
    done(&client.submit_json("here", "here", "0").unwrap());
    drop(leaver);
    assert_eq!(run(&mut allback(&format!("retire 2 --join {first}"))).code, Some(0));
    done(&client.submit_json("again", "there", "0").unwrap());

    is_shut.store(true, Relaxed);
    let _new = worker("new", 2, "root leaf");
    within(60, "it joins the first bank", || workers() == 4);
}
