//! Tasks that wait without holding a thread.

use std::time::{Duration, Instant};

use allback::status::Verdict;

use crate::harness::*;
use crate::scheduling::Chore;
use crate::slots::Wide;
use crate::tasks::Do;

fn children(count: usize, child: Do) -> Do {
    Do::All(vec![Do::Spawn(child.into()); count])
}

fn threads(pid: u32) -> usize {
    std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().count()
}

#[test]
fn thousands_of_tasks_wait_at_once_on_a_few_threads() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 2 --slots 1000");
    let twice = Do::After(500, Do::Await(500, Do::Count.into()).into());
    let began = Instant::now();
    let job = up.client().submit("job", &children(2000, twice)).unwrap();
    assert_eq!(done(&job).counters["tasks"], 2000);
    assert!(began.elapsed() >= Duration::from_secs(1), "the tasks did not wait");
    for pid in up.pids("worker") {
        assert!(threads(pid) < 200, "{} threads", threads(pid));
    }
}

#[test]
fn threads_end_when_they_are_idle_and_start_again_when_they_are_needed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 100");
    let (client, worker) = (up.client(), up.pids("worker")[0]);
    for name in ["first", "second"] {
        let job = client.submit(name, &children(300, Do::tree(0, 500))).unwrap();
        eventually("every slot has a thread", || threads(worker) >= 100);
        done(&job);
        eventually("the threads have ended", || threads(worker) < 15);
    }
}

#[test]
fn what_a_task_did_before_it_paused_counts_once_though_its_worker_is_killed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 8");
    let child =
        Do::All(vec![Do::Count, Do::Spawn(Do::Count.into()), Do::After(100, Do::Count.into())]);
    let job = up.client().submit("job", &children(1000, child)).unwrap();
    eventually("the job is under way", || job.status().unwrap().tally.finished > 200);
    up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGKILL));
    let status = done(&job);
    assert_eq!(status.counters["tasks"], 3000);
    assert!(status.tally.requeued > 0);
}

#[test]
fn a_paused_task_can_fail_or_be_cancelled() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 2");
    let client = up.client();
    for (task, words) in
        [(Do::After(1, Do::Fail.into()), "lemma is false"), (Do::PanicInFuture, "bleak")]
    {
        let reason = failure(&client.submit(words, &task).unwrap());
        assert!(reason.contains(words) && reason.contains("`do`"), "{reason}");
    }
    let job = client.submit("long", &Do::After(3_600_000, Do::Count.into())).unwrap();
    assert_eq!(job.wait_timeout(Duration::from_millis(300)).unwrap().verdict, None);
    job.cancel().unwrap();
    assert_eq!(job.wait().unwrap().verdict, Some(Verdict::Cancelled));
}

#[test]
fn a_panic_in_a_future_is_laid_to_its_task_whatever_its_thread_ran_meanwhile() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 2");
    let client = up.client();
    client.submit("of another type", &Chore::Endless { ms: 1 }).unwrap();
    for n in 0..10 {
        let reason = failure(&client.submit(&n.to_string(), &Do::PanicInFuture).unwrap());
        assert!(reason.contains("task `do`"), "{reason}");
    }
}

#[test]
fn a_task_that_paused_with_a_table_mapped_does_not_wait_for_itself() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(
        &turn,
        "--banks 1 --workers 1 --memory-budget 3MB --cache-disk-budget 0",
    );
    let client = up.client();
    let put = || client.put(vec![7; 2_000_000]).unwrap();
    let job = client.submit("job", &Do::Overfill(put(), put())).unwrap();
    assert_eq!(job.wait_timeout(Duration::from_secs(20)).unwrap().verdict, Some(Verdict::Done));
}

#[test]
fn a_task_that_was_hindered_before_it_paused_is_not_blamed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let task = Do::All(vec![Do::Excuse, Do::After(1, Do::Fail.into())]);
    let job = up.client().submit("job", &task).unwrap();
    assert_eq!(job.wait_timeout(Duration::from_secs(2)).unwrap().verdict, None);
}

#[test]
fn a_task_cannot_wait_while_it_fills_a_scope() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1");
    let client = up.client();
    for (name, wait) in [("delay", Do::After as fn(_, _) -> Do), ("future", Do::Await)] {
        let members = wait(1, Do::Spawn(Do::Count.into()).into());
        let job = client.submit(name, &Do::InScope(members.into())).unwrap();
        assert!(failure(&job).contains("wait before it or after it"));
    }
}

#[test]
fn a_run_that_is_cancelled_during_its_delay_frees_its_slot_without_a_restart() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 2");
    let client = up.client();
    let worker =
        || client.status().unwrap().banks[0].workers.iter().find(|it| it.slots > 0).map(|it| it.id);
    let steps =
        vec![Do::Spawn(Do::Count.into()), Do::Flush(1), Do::After(3_600_000, Do::Count.into())];
    let (before, job) = (worker(), client.submit("long", &Do::All(steps)).unwrap());
    eventually("it has begun", || job.status().unwrap().tally.finished > 0);
    job.cancel().unwrap();
    done(&client.submit("both slots", &Wide(2, Vec::new())).unwrap());
    assert_eq!(worker(), before);
}
