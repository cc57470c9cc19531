//! The library's promises, with a user's own worker program.

use std::thread;
use std::time::Duration;

use allback::status::Verdict;
use allback::{Job, TableRef};

use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};

const TWO_BANKS: &str = "--banks 2 --workers 4 --slots 8";

/// Each task of the tree was counted once, and each leaf's result is there once.
#[track_caller]
pub fn expect_tree(job: &Job, depth: u32) {
    assert_eq!(done(job).counters["tasks"], (2 << depth) - 1);
    let mut leaves: Vec<u64> = job.results().map(Result::unwrap).collect();
    leaves.sort();
    assert_eq!(leaves, (0..1 << depth).collect::<Vec<_>>());
}

#[test]
fn a_wait_ends_in_time_while_the_first_bank_is_away() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let job = up.client().submit("long", &Do::After(3_600_000, Do::Count.into())).unwrap();
    let replicas = up.pids("bank");
    replicas.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    let (sender, waited) = std::sync::mpsc::channel();
    thread::spawn(move || _ = sender.send(job.wait_timeout(Duration::from_millis(100))));
    let status = waited.recv_timeout(Duration::from_secs(30));
    replicas.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    let status = status.expect("the wait goes on").unwrap();
    assert_eq!((status.name.as_str(), status.verdict), ("long", None));
}

#[test]
fn a_clients_calls_for_one_pin_take_effect_in_the_order_in_which_they_began() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --replicas 1 --workers 3");
    let (client, bank) = (&up.client(), up.pids("bank")[0]);
    let [old, new] = &["old", "new"].map(|bytes| client.put(bytes).unwrap());
    let names = Vec::from_iter((0..20).map(|n| format!("pin-{n}")));
    signal(bank, libc::SIGSTOP);
    // As in Python, where a call goes on after Ctrl-C.
    thread::scope(|threads| {
        names.iter().for_each(|name| _ = threads.spawn(|| client.pin(name, old).unwrap()));
        thread::sleep(Duration::from_millis(500));
        names[..10].iter().for_each(|name| _ = threads.spawn(|| client.pin(name, new).unwrap()));
        names[10..].iter().for_each(|name| _ = threads.spawn(|| client.unpin(name).unwrap()));
        thread::sleep(Duration::from_millis(200));
        signal(bank, libc::SIGCONT);
    });
    let pinned =
        Vec::from_iter(names.iter().map(|name| client.pinned(name).ok().map(|it| it.id())));
    assert_eq!(pinned, [[Some(new.id()); 10], [None; 10]].concat());
}

#[test]
fn many_jobs_run_at_once_and_stay_apart() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    let submit = |n: u32| client.submit(&format!("job-{n}"), &Do::tree(n % 8, 1)).unwrap();
    let jobs: Vec<_> = (0..200).map(submit).collect();
    (0..).zip(&jobs).for_each(|(n, job)| expect_tree(job, n % 8));
    assert_eq!(client.jobs().unwrap().len(), 200);
    jobs.iter().for_each(|job| job.delete().unwrap());
    assert!(client.jobs().unwrap().is_empty());
}

#[test]
fn a_client_goes_away_and_comes_back() {
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, TWO_BANKS), Gate::new(&turn, "gate"));
    let task = Do::All(vec![Do::Wait(gate.clone()), Do::tree(6, 0)]);
    let first = up.client().submit("job", &task).unwrap().id();
    gate.first_arrival();

    let again = up.client().submit("job", &task).unwrap();
    assert_eq!(again.id(), first);
    assert_eq!(again.wait_timeout(Duration::from_millis(300)).unwrap().verdict, None);
    drop(again);
    gate.open();
    expect_tree(&up.client().job("job").unwrap(), 6);
    expect_tree(&up.client().submit("job", &task).unwrap(), 6);
}

#[test]
fn results_stream_while_the_job_runs() {
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, TWO_BANKS), Gate::new(&turn, "gate"));
    let task = Do::All(vec![Do::Away(Do::Wait(gate.clone()).into()), Do::tree(0, 0)]);
    let job = up.client().submit("job", &task).unwrap();
    let mut results = job.results::<u64>();
    assert_eq!(results.next().unwrap().unwrap(), 0);
    assert_eq!(job.status().unwrap().verdict, None);
    gate.open();
    assert!(results.next().is_none());
    assert_eq!(job.status().unwrap().verdict, Some(Verdict::Done));
}

#[test]
fn a_rerun_does_not_double_flushed_children() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let gates = [Gate::new(&turn, "first"), Gate::new(&turn, "second")];
    let children = Do::All(vec![Do::Spawn(Do::Count.into()); 100]);
    let mut steps = Vec::new();
    for (name, gate) in (0..).zip(&gates) {
        steps.extend([children.clone(), Do::Flush(name), Do::Wait(gate.clone())]);
    }
    steps.push(children);
    let job = up.client().submit("job", &Do::All(steps)).unwrap();

    for (flushed, gate) in [100, 200].into_iter().zip(&gates) {
        let pid = gate.first_arrival();
        let counted = || job.status().unwrap().counters.get("tasks") == Some(&flushed);
        eventually("the flushed children finish while their parent waits", counted);
        signal(pid, libc::SIGKILL);
        eventually("the parent runs again", || gate.arrived().len() == 2);
        gate.open();
    }
    let status = done(&job);
    assert_eq!((status.counters["tasks"], status.tally.finished), (300, 301));
}

#[test]
fn a_run_cannot_flush_other_children_under_a_name_that_it_has_used() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let run = |name, steps| up.client().submit(name, &Do::All(steps)).unwrap();
    let child = || Do::Spawn(Do::Count.into());

    let twice = run("twice", vec![child(), Do::Flush(7), child(), Do::Flush(7)]);
    let verdict = twice.wait().unwrap().verdict;
    assert!(format!("{verdict:?}").contains("has flushed the name 7 already"), "{verdict:?}");
    let harmless = run("harmless", vec![child(), Do::Flush(7), Do::Flush(7), child()]);
    assert_eq!(done(&harmless).counters["tasks"], 2);
}

#[test]
fn killing_every_worker_at_once_loses_no_task() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let job = up.client().submit("job", &Do::tree(12, 20)).unwrap();
    for finished in [1000, 4000] {
        eventually("the job is under way", || job.status().unwrap().tally.finished > finished);
        up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGKILL));
    }
    expect_tree(&job, 12);
    assert!(done(&job).tally.requeued > 0);
}

#[test]
fn a_job_and_a_pin_survive_the_killing_of_everything() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    client.pin("lemmas", &client.put(pattern(100_000)).unwrap()).unwrap();
    let job = client.submit("job", &Do::tree(11, 20)).unwrap();
    eventually("the job is under way", || job.status().unwrap().tally.finished > 500);
    drop(up);

    run(allback("up --dir").arg(turn.path("cluster"))).assert_error("worker program");
    let up = Up::with_test_tasks(&turn, "--slots 8");
    expect_tree(&job, 11);
    let client = up.client();
    assert!(*client.map(&client.pinned("lemmas").unwrap()).unwrap() == pattern(100_000));
}

#[test]
fn a_table_stays_readable_after_its_creator_is_killed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let (creator, reader) = (Gate::new(&turn, "creator"), Gate::new(&turn, "reader"));
    creator.open();
    let task = Do::PutAndPass { len: 20_000_000, creator: creator.clone(), reader: reader.clone() };
    let client = up.client();
    let job = client.submit("job", &task).unwrap();
    reader.first_arrival();
    eventually("the creator's task counts", || job.status().unwrap().tally.finished > 0);

    // Its disk goes with it, so the bytes can only come from another worker.
    let pid = creator.first_arrival();
    let process = up.processes().into_iter().find(|process| process["pid"] == pid).unwrap();
    signal(pid, libc::SIGSTOP);
    std::fs::remove_dir_all(process["dir"].as_str().unwrap()).unwrap();
    signal(pid, libc::SIGKILL);
    eventually("the creator is fenced", || total(&client, |bank| bank.totals.fenced) > 0);
    reader.open();
    assert_eq!(done(&job).counters["bytes"], 20_000_000);
    assert_eq!(creator.arrived(), [pid], "the table was not made again");
    up.expect_no_tables(&client);
}

#[test]
fn a_kept_handle_holds_its_table_until_it_is_dropped_or_fenced() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let client = up.client();
    let keep = |name| {
        let job = client.submit(name, &Do::Keep(Some(client.put(pattern(5000)).unwrap()))).unwrap();
        done(&job);
        job.delete().unwrap();
        thread::sleep(Duration::from_secs(1));
        assert_eq!((total(&client, |bank| bank.tables_live), up.table_files()), (1, 1));
    };
    keep("keep");
    assert_eq!(done(&client.submit("read", &Do::ReadKept).unwrap()).counters["bytes"], 5000);
    done(&client.submit("drop", &Do::Keep(None)).unwrap());
    up.expect_no_tables(&client);

    keep("keep again");
    signal(up.pids("worker")[0], libc::SIGKILL);
    up.expect_no_tables(&client);
}

#[test]
fn a_pin_holds_its_table_after_the_client_has_gone() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    client.pin("lemmas", &client.put(pattern(300_000)).unwrap()).unwrap();
    drop(client);
    thread::sleep(Duration::from_secs(1));
    assert_eq!(up.table_files(), 3);

    let client = up.client();
    let job = client.submit("job", &Do::Read(client.pinned("lemmas").unwrap())).unwrap();
    assert_eq!(done(&job).counters["bytes"], 300_000);
    client.unpin("lemmas").unwrap();
    assert!(client.pinned("lemmas").is_err());
    up.expect_no_tables(&client);
}

#[test]
fn a_result_holds_its_table_until_the_job_is_deleted() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    let puts = (0..8).map(|n| Do::Away(Do::Put { len: 1000 + n }.into())).collect();
    let job = client.submit("job", &Do::All(puts)).unwrap();
    done(&job);
    thread::sleep(Duration::from_secs(1));
    let tables: Vec<TableRef> = job.results().map(Result::unwrap).collect();
    assert_eq!(tables.len(), 8);

    job.delete().unwrap();
    thread::sleep(Duration::from_secs(1));
    for table in tables {
        assert!(*client.map(&table).unwrap() == pattern(table.len() as usize));
    }
    up.expect_no_tables(&client);
}

#[test]
fn cancelling_ends_an_endless_job_and_frees_its_tables() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    let chains = vec![Do::Forever(client.put(pattern(1000)).unwrap()); 20];
    let job = client.submit("endless", &Do::All(chains)).unwrap();
    let other = client.submit("other", &Do::tree(9, 20)).unwrap();
    eventually("the job is under way", || job.status().unwrap().tally.finished > 200);
    job.cancel().unwrap();
    assert_eq!(job.wait().unwrap().verdict, Some(Verdict::Cancelled));
    up.expect_no_tables(&client);

    expect_tree(&other, 9);
    other.cancel().unwrap();
    assert_eq!(other.status().unwrap().verdict, Some(Verdict::Done), "a verdict never changes");
}

#[test]
fn a_task_that_keeps_erring_fails_its_job_and_no_other() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let (client, workers) = (up.client(), up.pids("worker"));
    let other = client.submit("other", &Do::tree(8, 5)).unwrap();
    for (task, words) in [(Do::Fail, "the lemma is false"), (Do::Panic, "the prover is confused")] {
        let endless = Do::Forever(client.put(pattern(1000)).unwrap());
        let task = Do::All(vec![endless, Do::Away(Do::Spawn(task.into()).into())]);
        let reason = failure(&client.submit(words, &task).unwrap());
        assert!(reason.contains(words) && reason.contains("do"), "{reason}");
    }

    let spawn = Do::Spawn(Do::Count.into());
    let unlucky = Do::All(vec![Do::Count, spawn, Do::FailOnce(turn.path("failed"))]);
    assert_eq!(done(&client.submit("unlucky", &unlucky).unwrap()).counters["tasks"], 2);
    expect_tree(&other, 8);
    up.expect_no_tables(&client);
    assert_eq!(up.pids("worker"), workers, "no worker died of it");
}

#[test]
fn a_task_may_block_for_much_longer_than_the_lease() {
    let turn = Turn::take();
    let (up, gate) =
        (Up::with_test_tasks(&turn, "--banks 1 --workers 2 --slots 1"), Gate::new(&turn, "gate"));
    let client = up.client();
    let job = client.submit("job", &Do::Wait(gate.clone())).unwrap();
    assert_eq!(job.wait_timeout(Duration::from_secs(8)).unwrap().verdict, None);
    gate.open();
    assert_eq!((done(&job).tally.requeued, gate.arrived().len()), (0, 1));
}

#[test]
fn tasks_leave_a_worker_that_hears_its_bank_but_cannot_reach_the_tables() {
    use crate::harness::{Process, free_address};
    let (turn, this) = (Turn::take(), std::env::current_exe().unwrap());
    let program = [this.to_str().unwrap(), "--exact", "tasks::worker_program", "--ignored"];
    // The only worker with a disk tells the others an address where nothing listens.
    let hidden = format!("ALLBACK_ADVERTISE={}", free_address());
    let up = Up::with_program(&turn, "--workers 1", &[&["env", &hidden], &program[..]].concat());
    let client = up.client();
    let put = client.submit("put", &Do::Put { len: 100 }).unwrap();
    done(&put);
    let table = put.results::<TableRef>().next().unwrap().unwrap();

    let mut command = std::process::Command::new(program[0]);
    let _cut_off = Process::start(command.args(&program[1..]).env("ALLBACK_JOIN", &up.join));
    eventually("it has joined", || total(&client, |bank| bank.workers.len() as u64) == 2);
    // Wherever the first task runs, each of these comes to both workers.
    let away = |task| Do::Away(Box::new(task));
    let uses = [Do::Read(table.clone()), Do::Read(table), Do::Put { len: 100 }];
    let tasks = uses.into_iter().flat_map(|task| [away(task.clone()), away(away(task))]);
    let job = client.submit("use", &Do::All(tasks.collect())).unwrap();
    let status = job.wait_timeout(Duration::from_secs(30)).unwrap();
    assert_eq!(status.verdict, Some(Verdict::Done));
}

#[test]
fn calls_work_from_async_code() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let (client, (sender, ended)) = (up.client(), std::sync::mpsc::channel());
    let calls = async move {
        // Tokio lets a task use its channels 128 times before it must yield.
        for _ in 0..130 {
            client.jobs().unwrap();
        }
        done(&client.submit("job", &Do::Count).unwrap());
        client.status().unwrap();
        let mut writer = client.writer().unwrap();
        (0..32).for_each(|_| std::io::Write::write_all(&mut writer, &[7; 1 << 20]).unwrap());
        assert_eq!(client.read(&client.put(writer).unwrap(), 5..6).unwrap()[..], [7]);
        sender.send(()).unwrap();
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    std::thread::spawn(move || runtime.block_on(calls));
    ended.recv_timeout(std::time::Duration::from_secs(120)).expect("a call hangs");
}
