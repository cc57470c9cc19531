//! Owners, weights, limits on slots, deadlines, and credentials that are confined to one owner's jobs.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, SystemTime};

use allback::{
    Client, ClientOptions, Context, Deadline, Error, Job, JobOptions, Place, Refusal, Task,
    TaskError, Weight,
};
use allback_net::{Security, Service};
use allback_protocol::commit::Request;
use allback_protocol::credential::Role;
use allback_protocol::message::{Answer, Caller, FromBank, Hello, Query, ToBank};
use allback_protocol::suspension::{Mode, Order};
use allback_protocol::{BankId, codec};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::harness::*;
use crate::scheduling::Chore;

/// A tree of this depth, of which each task emits when it began and ended. Half of them go by key.
#[derive(Serialize, Deserialize)]
pub struct Clocked(u32);

impl Task for Clocked {
    const NAME: &'static str = "clocked";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let began = SystemTime::now();
        thread::sleep(Duration::from_millis(20));
        cx.log("a secret");
        cx.emit(&(began, SystemTime::now()))?;
        if let Some(depth) = self.0.checked_sub(1) {
            cx.spawn(&Clocked(depth))?;
            cx.spawn_at(Place::Key(fastrand::u64(..)), &Clocked(depth))?;
        }
        Ok(())
    }
}

/// The most tasks of a job of [`Clocked`] that ran at once.
fn most_at_once(job: &Job) -> i32 {
    let runs = job.results::<(SystemTime, SystemTime)>().map(Result::unwrap);
    let mut changes = Vec::from_iter(runs.flat_map(|(began, ended)| [(began, 1), (ended, -1)]));
    changes.sort();
    let running = changes.into_iter().scan(0, |running, (_, change)| {
        *running += change;
        Some(*running)
    });
    running.max().unwrap()
}

fn finished(job: &Job) -> u64 {
    job.status().unwrap().tally.finished
}

/// Waits until `job` has had about this `part` of 600 tasks, beside the `others`.
#[track_caller]
fn expect_part(job: &Job, others: &[Job], part: f64) {
    let count = || [finished(job), others.iter().chain([job]).map(finished).sum()];
    eventually("the job has its part", || {
        let before = count();
        eventually("tasks have run", || count()[1] > before[1] + 600);
        let after = count();
        let had = (after[0] - before[0]) as f64 / (after[1] - before[1]) as f64;
        eprintln!("it had {had:.2} of the tasks");
        (had - part).abs() < 0.08
    });
}

fn refusal<T>(result: Result<T, Error>) -> Option<Refusal> {
    if let Err(Error::Refused(refusal)) = result { Some(refusal) } else { None }
}

#[test]
fn owners_share_evenly_however_many_jobs_they_have_until_one_is_given_more_weight() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 2");
    let client = up.client();
    let submit = |owner: &str, n| {
        let client = client.with_job_options(JobOptions::new().owner(owner));
        client.submit(&format!("{owner}{n}"), &Chore::Endless { ms: 10 }).unwrap()
    };
    let many = Vec::from_iter((0..9).map(|n| submit("bob", n)));
    let one = submit("alice", 0);
    expect_part(&one, &many, 0.5);
    assert_eq!(up.run("update alice0 --weight 3 --json").json()["settings"]["weight"], 3.0);
    expect_part(&one, &many, 0.75);
}

#[test]
fn a_job_never_has_more_than_its_most_slots_on_three_banks_while_nodes_die() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 3 --workers 6 --slots 2");
    let client = up.client();
    up.run("submit job clocked 8 --max-slots 4 --json").json();
    let job = client.job("job").unwrap();
    eventually("it is under way", || finished(&job) > 60);
    up.kill_worker_and_leader(&client, 0, job.id().home().0.into());
    assert_eq!(done(&job).tally.finished, 511);
    assert_eq!(most_at_once(&job), 4);
    up.run("update job --max-slots 1").assert_error("the job has ended");
}

#[test]
fn settings_outlast_a_repeated_submission_a_stop_and_a_suspension() {
    let (turn, flags) = (Turn::take(), "--banks 2 --workers 3 --slots 2");
    let up = Up::with_test_tasks(&turn, flags);
    let submit = "ALLBACK_OWNER=acme submit job clocked 5 --max-slots 0 --deadline 1h --json";
    up.run(submit).json();
    up.run("update job --weight 2.5 --deadline 2100-01-01T00:00:00Z --json").json();
    let settings = json!({
        "owner": "acme", "weight": 2.5, "owner_weight": 2.5, "max_slots": 0,
        "deadline_unix_ms": 4_102_444_800_000_u64, "updates": 1,
    });
    assert_eq!(up.run(submit).json()["settings"], settings);
    up.run("submit job clocked 5 --owner other").assert_error("already submitted");
    up.run("update job").assert_error("--max-slots");
    up.run("update job --weight 0").assert_error("from 0.001 to 1000");
    up.run("update job --deadline soon").assert_error("expected a time");
    up.run(&format!("submit long clocked 0 --owner {}", "x".repeat(257))).assert_error("256 bytes");
    up.run("stop --json").json();
    assert_eq!(up.process.finish().code, Some(0));

    let up = Up::with_test_tasks(&turn, flags);
    let client = up.client();
    assert_eq!(up.run("status job --json").json()["settings"], settings);
    done(&client.submit("other", &Clocked(3)).unwrap());
    assert!(up.run("status job").stdout.contains("job job: paused"));
    assert!(up.run("explain job").stdout.contains("allback update JOB --max-slots N"));
    assert_eq!(total(&client, |bank| bank.tasks_waiting.values().sum()), 0);
    let before = client.job("job").unwrap().status().unwrap().settings;
    client.suspend("job", turn.path("copy")).unwrap();
    let job = client.resume(turn.path("copy")).unwrap();
    assert_eq!(job.status().unwrap().settings, allback::JobSettings { updates: 0, ..before });
    assert_eq!(finished(&job), 0);
    job.update(JobOptions::new().max_slots(1)).unwrap();
    assert_eq!((done(&job).tally.finished, most_at_once(&job)), (63, 1));
}

#[test]
fn a_running_job_is_paused_and_goes_on_and_fails_at_its_deadline() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2 --slots 2");
    let client = up.client();
    let job = client.submit("job", &Chore::Endless { ms: 1 }).unwrap();
    eventually("it is under way", || finished(&job) > 200);
    up.run("update job --max-slots 0 --json").json();
    eventually("no worker has a task", || total(&client, |bank| bank.tasks_held) == 0);
    let paused_at = finished(&job);
    up.run("update job --max-slots none --json").json();
    eventually("it goes on", || finished(&job) > paused_at + 1000);
    job.update(JobOptions::new().deadline(Deadline::In(Duration::from_millis(300)))).unwrap();
    assert!(failure(&job).contains("it was not done by its deadline, 20"));

    let late = client.with_job_options(JobOptions::new().deadline(Deadline::AtUnixMs(0)));
    assert!(failure(&late.submit("late", &Clocked(0)).unwrap()).contains("deadline, 1970"));
    up.run("submit early clocked 0 --deadline 1h --wait --json").json();
}

#[test]
fn a_resume_past_its_deadline_is_refused_and_leaves_the_suspended_job() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let (client, copy) = (up.client(), turn.path("copy"));
    let paused = client.with_job_options(JobOptions::new().max_slots(0));
    let job = paused.submit("job", &Clocked(0)).unwrap();
    client.suspend("job", copy.clone()).unwrap();
    let resume = |deadline| {
        let options = JobOptions::new().max_slots(None).deadline(deadline);
        client.with_job_options(options).resume(copy.clone())
    };
    assert!(matches!(resume(Deadline::AtUnixMs(1)), Err(Error::NotResumed(_))));
    assert_eq!(job.status().unwrap().verdict.unwrap().word(), "suspended");
    done(&resume(Deadline::Never).unwrap());
}

#[test]
fn an_owners_name_stays_text_on_a_terminal_and_in_the_page() {
    let (turn, owner) = (Turn::take(), "<b>acme</b>\u{1b}[2J");
    let up = Up::with_test_tasks(&turn, "--workers 1");
    let client = up.client().with_job_options(JobOptions::new().owner(owner).max_slots(0));
    client.submit("job", &Clocked(0)).unwrap();
    for command in ["status", "status job"] {
        assert!(up.run(command).stdout.contains(r"<b>acme</b>\u001b[2J"));
    }
    if skips_unless("chromedriver --version") {
        return;
    }
    let browser = crate::browser::Browser::open(&turn, &up.status_page());
    browser.expect("body", "of <b>acme</b>");
}

fn folder(up: &Up, name: &str) -> PathBuf {
    up.dir.join("credentials").join(name)
}

fn client_of(up: &Up, name: &str) -> Client {
    let credentials = Some(folder(up, name));
    Client::connect(ClientOptions { credentials, ..ClientOptions::new(up.join.split(',')) })
        .unwrap()
}

/// A bank's answer to a query that [`Client`] would never put, since it has not found the job.
fn ask(up: &Up, name: &str, bank: BankId, query: &Query) -> Answer {
    let security = Security::load(Some(&folder(up, name)), &Role::ALL).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = client_of(up, name);
    let attempt = || {
        let leader = client.status().unwrap().banks.into_iter().find(|it| it.id == bank)?.leader?;
        runtime.block_on(async {
            let mut link = allback_net::connect(&leader, Service::Bank, &security).await.ok()?;
            let hello = Hello { cluster: None, bank, position: 0, caller: Caller::Reader };
            link.send(&codec::encode(&ToBank::Hello(hello))).await.ok()?;
            let question = codec::encode(&ToBank::Query { id: 0, query: query.clone() });
            loop {
                match codec::decode(&link.recv().await.ok()?).unwrap() {
                    FromBank::Welcome { .. } => link.send(&question).await.ok()?,
                    FromBank::Answer { answer, .. } => return Some(answer),
                    _ => {}
                }
            }
        })
    };
    std::iter::repeat_with(attempt).flatten().next().unwrap()
}

#[test]
fn a_confined_client_has_its_own_jobs_and_can_neither_see_nor_touch_those_of_others() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 2 --tls");
    let add = |flags| {
        run(allback(&format!("credentials --json --own-jobs {flags}")).arg(folder(&up, "")))
    };
    add("--add alice --role client").json();
    add("--add bob --role client").json();
    add("--add eve --role operator").assert_error("only a client or a watcher");
    let [operator, alice, bob] = ["operator", "alice", "bob"].map(|name| client_of(&up, name));
    let as_bob = |args: &str| run(up.command(args).arg("--credentials").arg(folder(&up, "bob")));

    let over = alice.submit("over", &Clocked(5)).unwrap();
    assert_eq!(done(&over).settings.owner, "alice");
    eventually("every bank shows her its lines", || over.logs(false).count() == 63);
    let paused = JobOptions::new().max_slots(0).weight(Weight::new(9.0).unwrap());
    let open = alice.with_job_options(paused).submit("open", &Clocked(0)).unwrap();
    assert_eq!(open.status().unwrap().settings.owner_weight, Weight::default());
    done(&bob.submit("his", &Clocked(0)).unwrap());
    assert_eq!(done(&operator.submit("its", &Clocked(0)).unwrap()).settings.owner, "operator");
    assert_eq!([&operator, &alice, &bob].map(|it| it.jobs().unwrap().len()), [4, 2, 1]);

    for command in ["status", "wait", "logs", "cancel", "delete", "retry", "update --weight 2"] {
        as_bob(&format!("{command} open")).assert_error("no such job");
    }
    as_bob("submit over clocked 5").assert_error("already submitted");
    as_bob("submit new clocked 0 --owner alice").assert_error("cannot be given that owner");
    as_bob("events").assert_error("only for their owner's jobs");
    let requests = [
        (&open, Request::Cancel(open.id())),
        (&open, Request::Update(open.id(), JobOptions::new().max_slots(1).into())),
        (&open, Request::Suspend(open.id(), Order::Cut { call: 1, mode: Mode::KeepRunning })),
        (&over, Request::Delete(over.id())),
    ];
    for (job, request) in requests {
        let answer = ask(&up, "bob", job.id().home(), &Query::Request(request.into()));
        assert!(matches!(answer, Answer::Refused(Refusal::NoSuchJob)), "{answer:?}");
    }
    let (job, after) = (over.id(), Default::default());
    let results = ask(&up, "bob", job.home(), &Query::Outputs { job, from: 0 });
    assert!(matches!(&results, Answer::Jobs(jobs) if jobs.is_empty()), "{results:?}");
    for bank in [0, 1].map(BankId) {
        let lines = ask(&up, "bob", bank, &Query::Lines { job, after });
        assert!(matches!(&lines, Answer::Lines(lines, _) if lines.is_empty()), "{lines:?}");
        assert!(matches!(ask(&up, "bob", bank, &Query::Activity(vec![job])), Answer::Refused(_)));
    }

    // These go through a client's own bank, and with so many names some go on to the other.
    let table = alice.put(b"hers".to_vec()).unwrap();
    for name in (0..8).map(|n| format!("alice/{n}")) {
        alice.pin(&name, &table).unwrap();
        assert_eq!(refusal(bob.pinned(&name)), Some(Refusal::Confined));
        assert_eq!(refusal(bob.unpin(&name)), Some(Refusal::Confined));
    }
    assert_eq!([&alice, &bob].map(|it| total(it, |bank| bank.pins.len() as u64)), [8, 0]);
    alice.suspend("open", turn.path("copy")).unwrap();
    assert_eq!(refusal(bob.resume(turn.path("copy"))), Some(Refusal::NameTaken));
    let unlimited = alice.with_job_options(JobOptions::new().max_slots(None));
    assert_eq!(done(&unlimited.resume(turn.path("copy")).unwrap()).settings.owner, "alice");
    over.delete().unwrap();
}
