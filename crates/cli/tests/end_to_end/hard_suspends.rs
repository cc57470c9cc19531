//! Suspends and resumes that cannot go the usual way: each must end, and lose nothing.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use allback::{Client, Context, Error, Job, Place, Task, TaskError};
use allback_place::{Draft, Index, Saved, Storage};
use allback_protocol::BankId;
use allback_protocol::suspension::records::Page;
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::slow_links::relay_at;
use crate::spill::mount_small_disk;
use crate::tasks::{Do, Gate, pattern};

const SMALL: &str = "--banks 1 --replicas 1 --workers 2 --slots 2";

/// Keeps large scopes open at all banks, until the gate opens.
#[derive(Serialize, Deserialize)]
pub enum Hoard {
    Root(u64, Gate),
    Branch(Gate),
    Member(Gate),
    End(String),
}

impl Task for Hoard {
    const NAME: &'static str = "hoard";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Hoard::Root(scopes, gate) => (0..scopes)
                .try_for_each(|n| cx.spawn_at(Place::Key(n), &Hoard::Branch(gate.clone())))?,
            Hoard::Branch(gate) => {
                cx.add("branches", 1);
                cx.scope(&Hoard::End("x".repeat(800_000)), |cx| cx.spawn(&Hoard::Member(gate)))?
            }
            Hoard::Member(ref gate) if !gate.is_open() => {
                cx.after_delay(Duration::from_millis(200), move |cx| Ok(cx.spawn(&self)?))?
            }
            Hoard::Member(_) => {}
            Hoard::End(_) => cx.add("ends", 1),
        }
        Ok(())
    }

    /// Or else the members that wait would keep the last branches from running.
    fn priority(&self) -> i32 {
        -i32::from(matches!(self, Hoard::Member(_)))
    }
}

#[test]
fn a_job_does_not_end_for_a_copy_whose_scopes_its_cluster_could_not_resume() {
    let turn = Turn::take();
    let flags = "--banks 4 --replicas 1 --workers 4 --slots 2 ALLBACK_FRONTIER_MB=64";
    let up = Up::with_test_tasks(&turn, flags);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let job = client.submit("job", &Hoard::Root(100, gate.clone())).unwrap();
    eventually("all are open", || job.status().unwrap().counters.get("branches") == Some(&100));
    let error = client.suspend("job", turn.path("copy")).unwrap_err().to_string();
    assert!(error.contains("--frontier-mb"), "{error}");
    client.back_up("job", turn.path("copy")).unwrap();
    gate.open();
    assert_eq!(done(&job).counters["ends"], 100);
}

/// Eight pages take longer than a cut is kept without a word from its client.
#[test]
fn a_job_is_suspended_over_a_slow_link() {
    let prover = r#"echo allback 2 root leaf
        read -r _ id _
        for n in $(seq 20); do printf "$id spawn leaf slots=9 : %0800000d\n" $n; done
        echo $id done; read -r _"#;
    let (turn, known, real) = (Turn::take(), free_address(), free_address());
    let dir = turn.path("bank");
    assert_eq!(run(allback(&format!("bank create --peers {known} --dir")).arg(&dir)).code, Some(0));
    relay_at(1_000_000, TcpListener::bind(&known).unwrap(), real.clone(), Arc::default());
    let mut bank = allback(&format!("bank --listen {real} --advertise {known} --dir"));
    let _bank = Process::start(bank.arg(&dir));
    let mut worker = allback(&format!("worker --join {real} --slots 1 -- sh -c"));
    let _worker = Process::start(worker.arg(prover));
    let job = connect(&known).submit_json("job", "root", "0").unwrap();
    eventually("its tasks wait", || job.status().unwrap().tally.finished == 1);
    let ran =
        run(allback(&format!("suspend job --json --join {known} --to")).arg(turn.path("copy")));
    ran.json();
    assert!(!ran.stderr.contains("starting over"), "{ran:#?}");
}

#[test]
fn a_suspend_that_is_no_longer_wanted_lets_its_job_go_on() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let first = Do::All(vec![Do::Wait(gate.clone()), Do::Spawn(Do::Count.into())]);
    let job = client.submit("job", &first).unwrap();
    eventually("it runs", || gate.arrived().len() == 1);
    let (place, began) = (turn.path("copy").into(), std::time::Instant::now());
    let is_wanted = || began.elapsed() < Duration::from_secs(1);
    let outcome = client.copy_job_while("job", place, Some(Duration::from_secs(30)), &is_wanted);
    assert!(matches!(outcome, Err(Error::Cancelled)), "{outcome:?}");
    gate.open();
    assert_eq!(done(&job).counters["tasks"], 1);
}

#[test]
fn what_a_dead_try_has_left_does_not_keep_the_next_from_fitting() {
    let turn = Turn::take();
    let place = turn.path("copy");
    let test = || {
        if !mount_small_disk(&place) {
            return eprintln!("skipped: this user may not mount a file system");
        }
        assert_eq!(
            run(Command::new("mount").args(["-o", "remount,size=30m"]).arg(&place)).code,
            Some(0)
        );
        let up = Up::with_test_tasks(&turn, SMALL);
        let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
        let read = Do::Read(client.put(pattern(20 << 20)).unwrap());
        client.submit("job", &Do::All(vec![Do::Wait(gate.clone()), read])).unwrap();
        let back_up =
            || run(up.command("suspend job --keep-running --json").arg("--to").arg(&place)).json();
        back_up();
        // So it is if a try dies just before its end.
        fs::rename(place.join("manifests"), place.join("claims")).unwrap();
        back_up();
        gate.open();
        let mut resume = up.command("resume --name again --wait --json");
        assert_eq!(run(resume.arg(&place)).json()["counters"]["bytes"], 20 << 20);
    };
    // The disk goes with its thread, so that the folder can be deleted afterwards.
    std::thread::scope(|threads| _ = threads.spawn(test));
}

#[test]
fn a_copy_with_a_record_that_no_link_would_carry_is_refused() {
    let turn = Turn::take();
    let sound = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/suspended/format-2");
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut saved = Saved::open(&Storage::open(sound.into()).await.unwrap()).await.unwrap();
        let first = saved.next_page().await.unwrap().unwrap();
        let Ok(Page::Job(mut job)) = ciborium::from_reader(&first[..]) else { panic!("no job") };
        job.first_task.payload = vec![0; 40 << 20];
        let mut page = Vec::new();
        ciborium::into_writer(&Page::Job(job), &mut page).unwrap();
        let storage = Storage::create(turn.path("copy").into()).await.unwrap();
        let mut draft = Draft::begin(&storage, "job", b"").await.unwrap();
        draft.add_page(0, &page).await.unwrap();
        draft.seal(&Index::default()).await.unwrap();
    });
    let up = Up::with_test_tasks(&turn, SMALL);
    run(up.command("resume").arg(turn.path("copy"))).assert_error("too large");
}

#[test]
fn a_table_without_a_live_copy_does_not_keep_its_job_paused() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let client = up.client();
    let table = client.put(pattern(300_000)).unwrap();
    up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGSTOP));
    eventually("they are fenced", || total(&client, |bank| bank.workers.len() as u64) == 0);
    let job = client.submit("job", &Do::Read(table)).unwrap();
    let outcome = up.client().suspend("job", turn.path("copy"));
    up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGCONT));
    assert!(
        matches!(&outcome, Err(Error::NotSuspended(why)) if why.contains("out of reach")),
        "{outcome:?}"
    );
    assert_eq!(done(&job).counters["bytes"], 300_000);
}

/// Suspends a job with many pages that name a table. Its home is not its client's bank, which comes last.
fn suspend_many_pages(turn: &Turn) -> (Up, Client, Job, BankId) {
    let prover = r#"echo allback 2 root leaf
        read -r _ id _; printf "$id put 1\nx"; read -r _
        for n in $(seq 100); do printf "$id spawn leaf tables=0 slots=9 : %0800000d\n" $n; done
        echo $id done; read -r _"#;
    let flags = "--banks 2 --replicas 1 --workers 4 --slots 1";
    let up = Up::with_program(turn, flags, &[ALLBACK, "worker", "--", "sh", "-c", prover]);
    let client = up.client();
    let own = client.put(vec![0]).unwrap().account().home();
    let name = (0..).map(|n| format!("job{n}")).find(|it| client.home_of(it).unwrap() != own);
    let old = client.submit_json(&name.unwrap(), "root", "0").unwrap();
    eventually("its tasks wait", || old.status().unwrap().tally.finished == 1);
    client.suspend(old.name(), turn.path("copy")).unwrap();
    (up, client, old, own)
}

/// Pages that name a table go through the client's bank, and the home gives up a load after a minute's silence.
#[test]
fn a_resume_outlasts_a_long_outage_of_its_clients_bank() {
    let turn = Turn::take();
    let (up, client, old, own) = suspend_many_pages(&turn);
    let bank = up.pids("bank")[usize::from(own.0)];
    std::thread::scope(|threads| {
        let resume = threads.spawn(|| client.resume(turn.path("copy")));
        while !resume.is_finished() && client.job(old.name()).unwrap().id() == old.id() {}
        signal(bank, libc::SIGSTOP);
        std::thread::sleep(Duration::from_secs(68));
        signal(bank, libc::SIGCONT);
        assert_eq!(resume.join().unwrap().unwrap().status().unwrap().verdict, None);
    });
}

#[test]
fn a_call_that_has_lost_its_own_bank_leaves_its_job_to_another() {
    let turn = Turn::take();
    let (up, client, old, own) = suspend_many_pages(&turn);
    let _stalled = Process::capture(up.command("resume").arg(turn.path("copy")));
    eventually("it has begun", || client.job(old.name()).unwrap().id() != old.id());
    signal(up.pids("bank")[usize::from(own.0)], libc::SIGSTOP);
    let (first, place) = (client.job(old.name()).unwrap(), turn.path("copy"));
    let other = client.clone();
    std::thread::spawn(move || other.resume(place));
    within(60, "the second call ends the first one's job", || {
        first.status().is_err() || first.status().is_ok_and(|it| it.verdict.is_some())
    });
    signal(up.pids("bank")[usize::from(own.0)], libc::SIGCONT);
}

#[test]
fn a_resume_that_is_fenced_starts_over_unless_its_job_was_cancelled() {
    for cancels in [false, true] {
        let turn = Turn::take();
        let (up, client, old, _) = suspend_many_pages(&turn);
        let resume = Process::capture(up.command("resume").arg(turn.path("copy")));
        eventually("it has begun", || client.job(old.name()).unwrap().id() != old.id());
        signal(resume.pid(), libc::SIGSTOP);
        if cancels {
            client.job(old.name()).unwrap().cancel().unwrap();
        }
        std::thread::sleep(Duration::from_secs(5));
        signal(resume.pid(), libc::SIGCONT);
        let (ran, job) = (resume.finish(), client.job(old.name()).unwrap());
        if cancels {
            eventually("it stays ended", || job.status().unwrap().verdict.is_some());
        } else {
            assert_eq!((ran.code, job.status().unwrap().verdict), (Some(0), None), "{ran:#?}");
        }
    }
}
