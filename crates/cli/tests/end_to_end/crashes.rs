//! Tasks that end the process of their worker.

use std::hint::black_box;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use allback::status::EventKind;
use allback::{Client, Context, Place, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{self, Do, Gate};

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Poison {
    Abort,
    Segfault,
    /// It allocates and asks the worker something at every level, as a real search would.
    Overflow,
    Exit,
    /// As C code does by `_exit`, which runs no handler.
    ExitAtOnce,
    /// Sends the signal to its process as a whole.
    Signal,
    OnItsOwnThread,
    AfterAPause,
    /// Ends a chain of tiny tasks that are never logged, and is never the same twice.
    Buried {
        depth: u32,
        random: u64,
    },
    /// Ends a chain whose every step is on another worker, and may only be on loan there.
    Afar(u32),
    /// Aborts until it has left this many files in the folder.
    Times(usize, PathBuf),
    /// Finishes, and leaves a thread behind that aborts.
    TimeBomb,
}

impl Task for Poison {
    const NAME: &'static str = "poison";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Poison::Abort | Poison::Buried { depth: 0, .. } => std::process::abort(),
            // SAFETY: it is not safe, which is the point.
            Poison::Segfault => unsafe {
                std::ptr::without_provenance_mut::<u8>(8).write_volatile(1)
            },
            Poison::Overflow => _ = descend(cx),
            Poison::Exit => std::process::exit(0),
            // SAFETY: it touches no memory.
            Poison::ExitAtOnce => unsafe { libc::_exit(0) },
            Poison::Signal => {
                signal(std::process::id(), libc::SIGABRT);
                thread::sleep(Duration::from_secs(60));
            }
            Poison::OnItsOwnThread => _ = thread::spawn(|| std::process::abort()).join(),
            Poison::AfterAPause => {
                cx.after_delay(Duration::from_millis(1), |cx| Poison::Abort.run(cx))?
            }
            Poison::Buried { depth, .. } => {
                cx.spawn(&Poison::Buried { depth: depth - 1, random: fastrand::u64(..) })?
            }
            Poison::Afar(0) => std::process::abort(),
            Poison::Afar(hops) => cx.spawn_at(Place::Away(hops.into()), &Poison::Afar(hops - 1))?,
            Poison::Times(times, folder) if fs::read_dir(&folder)?.count() < times => {
                fs::write(folder.join(std::process::id().to_string()), "")?;
                std::process::abort();
            }
            Poison::Times(..) => cx.add("survived", 1),
            Poison::TimeBomb => drop(thread::spawn(|| {
                thread::sleep(Duration::from_millis(200));
                std::process::abort()
            })),
        }
        Ok(())
    }
}

fn descend(cx: &Context) -> usize {
    let goal = black_box(vec![0_u8; 2000]);
    if cx.is_cancelled() { 0 } else { descend(cx) + goal.len() }
}

#[test]
#[ignore = "not a test: these tests run it as a worker"]
fn worker_program() {
    // SAFETY: prctl touches no memory. Core dumps would be slow, and fill the disk.
    unsafe { libc::prctl(libc::PR_SET_DUMPABLE, 0) };
    // A thread of the program itself, which aborts when a test asks.
    thread::spawn(|| {
        while fs::remove_file(abort_request(std::process::id())).is_err() {
            thread::sleep(Duration::from_millis(20));
        }
        std::process::abort()
    });
    tasks::work(Worker::new().task::<Poison>().task::<Do>());
}

fn abort_request(pid: u32) -> PathBuf {
    PathBuf::from(format!("{}/abort-{pid}", env!("CARGO_TARGET_TMPDIR")))
}

fn cluster(turn: &Turn, flags: &str) -> (Up, Client) {
    let this = std::env::current_exe().unwrap();
    let program = [this.to_str().unwrap(), "--exact", "crashes::worker_program", "--ignored"];
    let up = Up::with_program(turn, flags, &program);
    let client = up.client();
    (up, client)
}

fn crashes(client: &Client) -> usize {
    let is_crash =
        |kind: &_| matches!(kind, EventKind::Fenced { reason, .. } if reason.contains("crashed"));
    client.events(false).filter(|event| is_crash(&event.as_ref().unwrap().kind)).count()
}

/// It takes four crashes on workers that succeed with such tasks, and six on any.
fn crashes_in(reason: &str) -> usize {
    (4..=6).find(|n| reason.contains(&format!("crashed its worker {n} times"))).expect(reason)
}

#[test]
fn each_way_of_crashing_fails_its_job_by_name_after_four_to_six_crashes() {
    let turn = Turn::take();
    let (_up, client) = cluster(&turn, "--banks 2 --workers 6 --slots 4");
    let mut charged = 0;
    for (poison, words) in [
        (Poison::Abort, "SIGABRT"),
        (Poison::Segfault, "SIGSEGV"),
        (Poison::Overflow, "stack overflow"),
        (Poison::Exit, "exit"),
        (Poison::ExitAtOnce, "exit"),
        (Poison::Signal, "SIGABRT"),
        (Poison::OnItsOwnThread, "SIGABRT"),
        (Poison::AfterAPause, "SIGABRT"),
        (Poison::Buried { depth: 1000, random: 0 }, "depth 1000"),
    ] {
        let bystander = client.submit(&format!("beside {poison:?}"), &Do::tree(7, 5)).unwrap();
        let reason = failure(&client.submit(&format!("{poison:?}"), &poison).unwrap());
        for words in ["task `poison`", "ran alone", words] {
            assert!(reason.contains(words), "{poison:?}: {reason}");
        }
        assert_eq!(done(&bystander).counters["tasks"], 255);
        charged += crashes_in(&reason);
        assert_eq!(crashes(&client), charged, "{poison:?}");
    }
}

#[test]
fn a_task_that_crashes_workers_which_it_was_lent_to_fails_its_job_too() {
    let turn = Turn::take();
    let (_up, client) = cluster(&turn, "--banks 2 --workers 6 --slots 4");
    done(&client.submit("warm-up", &Do::tree(7, 5)).unwrap());
    let reason = failure(&client.submit("afar", &Poison::Afar(20)).unwrap());
    assert!(reason.contains("task `poison` at depth 20"), "{reason}");
    assert_eq!(crashes(&client), crashes_in(&reason));
}

#[test]
fn two_crashes_are_forgiven_and_a_suspect_does_not_wait_for_a_long_task_while_a_worker_is_idle() {
    let turn = Turn::take();
    let (_up, client) = cluster(&turn, "--banks 1 --workers 2 --slots 2");
    let (gate, folder) = (Gate::new(&turn, "gate"), turn.path("crashes"));
    fs::create_dir(&folder).unwrap();
    let long = client.submit("long", &Do::Wait(gate.clone())).unwrap();
    gate.first_arrival();
    let status = done(&client.submit("twice", &Poison::Times(2, folder)).unwrap());
    assert_eq!((status.counters["survived"], crashes(&client)), (1, 2));
    gate.open();
    done(&long);
}

#[test]
fn an_innocent_task_is_not_blamed_for_signals_from_outside_or_for_threads_not_its_own() {
    let turn = Turn::take();
    let (up, client) = cluster(&turn, "--banks 1 --workers 1 --slots 2");
    let gate = Gate::new(&turn, "gate");
    let innocent = client.submit("innocent", &Do::Wait(gate.clone())).unwrap();
    let at_the_gate = || {
        let alive = || gate.arrived().into_iter().find(|&pid| !is_gone(pid));
        eventually("it runs again", || alive().is_some());
        alive().unwrap()
    };
    let kill = |how| {
        let pid = at_the_gate();
        signal(pid, how);
        eventually("its worker has gone", || is_gone(pid));
    };
    kill(libc::SIGABRT);
    assert_eq!(crashes(&client), 0);

    // This makes it a suspect, and so from now on it runs alone.
    let pid = at_the_gate();
    done(&client.submit("bomb", &Poison::TimeBomb).unwrap());
    eventually("the thread aborts", || is_gone(pid));
    [libc::SIGKILL, libc::SIGSEGV, libc::SIGKILL, libc::SIGABRT].into_iter().for_each(kill);
    for _ in 0..3 {
        let pid = at_the_gate();
        fs::write(abort_request(pid), "").unwrap();
        eventually("the program's own thread aborts", || is_gone(pid));
    }
    at_the_gate();
    gate.open();
    done(&innocent);
    assert_eq!(crashes(&client), 4);
    assert!(up.run("events").stdout.contains("its process crashed: an abort"));
}
