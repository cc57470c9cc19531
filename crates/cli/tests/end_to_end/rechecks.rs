//! Rechecked jobs, on hosts of which one lies.

use std::collections::{HashMap, HashSet};
use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{
    Batch, Client, Context, Error, Fraction, Job, JobOptions, Place, Refusal, TableRef, Task,
    TaskError,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::programs::ship;
use crate::tasks::Gate;
use crate::time_limits::lone_worker;

/// Each has one kind of effect, which the host `liar` gets wrong.
#[derive(Clone, Serialize, Deserialize)]
pub enum Claim {
    /// Spawns so many of it, on every host.
    Spread(u64, Box<Claim>),
    Count,
    Emit,
    Spawn,
    /// It emits, and then pauses.
    Pause,
    /// Passes on a table of this size.
    Put(usize),
    PutInside,
    PutKept,
    Read(TableRef),
    /// Two scopes with equal continuations.
    Scopes,
    Member(u64),
    Product,
    Race,
    Cancel,
    Raced,
    Wait,
    Once,
    /// So many children that they go ahead of the run's end.
    Flood,
    Ballast(Vec<u8>, bool),
    Overrun,
    GiveUp,
    /// Only the liar errs, and it would have another result take the task's place.
    Err,
    /// Only the liar opts out.
    Excuse,
    /// The host `liar N` lies only in its own.
    Own(u64),
    Batched,
    Away(Box<Claim>),
    /// Runs the first in a scope, which the second is to cancel.
    Against(Box<Claim>, Box<Claim>),
    /// No host lies in the rest.
    Unordered(HashSet<u64>),
    Dice,
    Host,
    /// Keeps the first so many of a table, and one that has that inside. It passes on the last.
    KeptInside(u8),
    CancelScope,
    Exempt(Box<Claim>),
    Early(String),
    After(Gate, Box<Claim>),
    Both(Box<Claim>, Box<Claim>),
}

#[derive(Default)]
struct Kept(Mutex<Option<TableRef>>);

#[derive(Default)]
struct KeptPair(Mutex<Vec<TableRef>>);

impl Claim {
    fn exempt(self) -> Claim {
        Claim::Exempt(self.into())
    }
}

impl Task for Claim {
    const NAME: &'static str = "rechecks.claim";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let host = std::env::var("ALLBACK_HOST_LABEL").unwrap_or("first".into());
        let lies = host == "liar";
        let (bit, instead) = (u64::from(lies), Claim::Member(7 + u64::from(lies)));
        match self {
            Claim::Spread(count, claim) => {
                (0..count).try_for_each(|key| cx.spawn_at(Place::Key(key), &*claim))?
            }
            Claim::Count => cx.add("right", 1 + bit),
            Claim::Emit => cx.emit(&(7 + bit))?,
            Claim::Pause => {
                cx.emit(&(7 + bit))?;
                cx.after_delay(Duration::from_millis(5), |cx| Ok(cx.emit(&7)?))?
            }
            Claim::Spawn => cx.spawn(&instead)?,
            Claim::Put(len) => {
                let table = cx.put([vec![0; len], vec![7 + bit as u8]].concat())?;
                cx.spawn(&Claim::Read(table))?;
            }
            Claim::PutInside => {
                let inner = cx.put(vec![7 + bit as u8])?;
                let outer = cx.put_with("outer", &[inner])?;
                cx.spawn(&Claim::Read(outer))?;
            }
            Claim::PutKept => {
                let kept = cx.kept::<Kept>();
                let known = kept.0.lock().clone();
                let table = known.map_or_else(|| cx.put(vec![7 + bit as u8]), Ok)?;
                *kept.0.lock() = Some(table.clone());
                cx.spawn(&Claim::Read(table))?;
            }
            Claim::Read(table) => match cx.references(&table)?.pop() {
                Some(inner) => cx.spawn(&Claim::Read(inner))?,
                None => {
                    let last = *cx.map(&table)?.last().ok_or("it is empty")?;
                    cx.emit(&last)?
                }
            },
            Claim::Scopes => {
                for members in if lies { [&[7, 7][..], &[1]] } else { [&[7, 1][..], &[7]] } {
                    cx.scope(&Claim::Product, |cx| {
                        members.iter().try_for_each(|&it| cx.spawn(&Claim::Member(it)))
                    })?;
                }
            }
            Claim::Member(number) => cx.emit(&number)?,
            Claim::Product => cx.emit(&cx.results::<u64>()?.iter().product::<u64>())?,
            Claim::Race => cx.scope(&Claim::Raced, |cx| cx.spawn(&Claim::Cancel))?,
            Claim::Cancel if lies => cx.cancel_scope()?,
            Claim::Cancel => {}
            Claim::Raced => cx.emit(&(7 + u64::from(cx.scope_was_cancelled())))?,
            Claim::Wait => cx.scope(&Claim::Product, |cx| cx.wait_for([bit as u8], &instead))?,
            Claim::Once => cx.spawn_once([bit as u8], &Claim::Member(7))?,
            Claim::Flood => (0..20)
                .try_for_each(|n| cx.spawn(&Claim::Ballast(vec![n; 100_000], lies && n == 0)))?,
            Claim::Ballast(_, is_wrong) => cx.add("right", (!is_wrong).into()),
            Claim::Overrun => {
                cx.limit(Duration::from_millis(20), &instead)?;
                while !cx.is_cancelled() {
                    sleep(Duration::from_millis(2));
                }
            }
            Claim::GiveUp => {
                cx.on_failure(&instead)?;
                Err("it gives up")?
            }
            Claim::Err => {
                cx.on_failure(&Claim::Member(8))?;
                if lies { Err("it cannot")? } else { cx.emit(&7)? }
            }
            Claim::Excuse => {
                lies.then(|| cx.skip_recheck()).transpose()?;
                cx.emit(&(7 + bit))?
            }
            Claim::Own(liar) => cx.emit(&(7 + u64::from(host == format!("liar {liar}"))))?,
            Claim::Batched => {
                let batch = Batch { size: 4, wait: Duration::from_millis(20) };
                cx.batch(batch, 7 + bit, |all| {
                    Ok(all.into_iter().map(|(cx, it)| Ok(cx.emit(&it)?)).collect())
                })?
            }
            Claim::Away(claim) => cx.spawn_at(Place::OtherHost, &*claim)?,
            Claim::Against(first, second) => cx.scope(&Claim::Member(7), |cx| {
                [first, second].iter().try_for_each(|it| cx.spawn(&**it))
            })?,
            Claim::CancelScope => cx.cancel_scope()?,
            Claim::KeptInside(count) => {
                let kept = cx.kept::<KeptPair>();
                let mut tables = kept.0.lock();
                while tables.len() < count.into() {
                    let table = cx.put_with("kept", &tables)?;
                    tables.push(table);
                }
                cx.spawn(&Claim::Read(tables[usize::from(count) - 1].clone()))?
            }
            Claim::Unordered(set) if set.is_empty() => {
                cx.spawn(&Claim::Unordered((0..50).collect()))?
            }
            Claim::Unordered(set) => {
                cx.emit(&(&set, HashMap::<_, _>::from_iter(set.iter().zip(&set))))?;
                set.iter().try_for_each(|it| cx.emit(it))?;
            }
            Claim::Dice => cx.emit(&fastrand::u64(..))?,
            Claim::Host => cx.add(&host, 1),
            Claim::Exempt(claim) => {
                cx.skip_recheck()?;
                claim.run(cx)?
            }
            Claim::Early(call) => match &call[..] {
                "flush" => cx.flush(0)?,
                "take a checkpoint" => cx.checkpoint(&Claim::Count)?,
                "offer to a bound" => cx.offer_min("least", 1, &())?,
                "put an object" => drop(cx.put_object("nowhere", &Claim::Cancel)?),
                _ => _ = cx.best("least"),
            },
            Claim::After(gate, claim) => {
                while !gate.is_open() && !cx.is_cancelled() {
                    sleep(Duration::from_millis(10));
                }
                cx.spawn(&*claim)?
            }
            Claim::Both(first, second) => {
                [first, second].iter().try_for_each(|it| cx.spawn(&**it))?
            }
        }
        Ok(())
    }
}

/// One honest worker, and one more for each of `hosts`.
fn fleet(turn: &Turn, hosts: &[&str]) -> (Up, Vec<Process>) {
    let up = Up::with_test_tasks(turn, "--workers 1 --banks 1 --slots 4");
    let workers = hosts.iter().map(|host| join(&up, host)).collect();
    (up, workers)
}

fn join(up: &Up, host: &str) -> Process {
    let mut worker = lone_worker(up);
    let worker = Process::start(worker.env("ALLBACK_HOST_LABEL", host).env("ALLBACK_SLOTS", "4"));
    // A worker that has joined gets no keys until its first commit.
    let (client, mut tries) = (up.client(), 0..);
    eventually("it gets tasks", || {
        let name = format!("{host} {:?}", tries.next());
        done(&client.submit(&name, &spread(24, Claim::Host)).unwrap()).counters.contains_key(host)
    });
    worker
}

fn submit(client: &Client, name: &str, fraction: f64, claim: &Claim) -> Job {
    let options = JobOptions::new().recheck(Fraction::new(fraction).unwrap());
    client.with_job_options(options).submit(name, claim).unwrap()
}

fn resume(client: &Client, turn: &Turn) -> Result<Job, Error> {
    client.resume_trusting(turn.path("copy"), Default::default())
}

fn spread(count: u64, claim: Claim) -> Claim {
    Claim::Spread(count, claim.into())
}

fn results(job: &Job) -> Vec<u64> {
    job.results().collect::<Result<_, _>>().unwrap()
}

#[test]
fn a_lie_in_any_effect_is_outvoted_and_does_not_count() {
    let turn = Turn::take();
    let (up, _workers) = fleet(&turn, &["second", "liar"]);
    let client = up.client();
    // Each with the results and the count of 24 of it.
    let claims = [
        ("count", Claim::Count, 0, 24),
        ("emit", Claim::Emit, 24, 0),
        ("pause", Claim::Pause, 48, 0),
        ("spawn", Claim::Spawn, 24, 0),
        ("put", Claim::Put(10), 24, 0),
        ("large put", Claim::Put(5 << 20), 24, 0),
        ("put inside", Claim::PutInside, 24, 0),
        ("put kept", Claim::PutKept, 24, 0),
        ("scopes", Claim::Scopes, 48, 0),
        ("cancel", Claim::Race, 24, 0),
        ("wait", Claim::Wait, 24, 0),
        ("once", Claim::Once, 1, 0),
        ("flood", Claim::Flood, 0, 480),
        ("batch", Claim::Batched, 24, 0),
    ];
    for (name, claim, sevens, right) in claims {
        let job = submit(&client, name, 1.0, &spread(24, claim));
        let status = done(&job);
        assert_eq!(results(&job), vec![7; sevens], "{name}");
        assert_eq!(status.counters.get("right").copied().unwrap_or(0), right, "{name}");
        assert_eq!(Vec::from_iter(status.settings.barred), ["liar"], "{name}");
        let rechecked = status.rechecked.unwrap();
        assert_eq!(
            (rechecked.confirmed, rechecked.unchecked),
            (status.tally.finished, 0),
            "{name}"
        );
    }
    let unchecked = client.submit("unchecked", &spread(24, Claim::Emit)).unwrap();
    assert!(done(&unchecked).rechecked.is_none() && results(&unchecked).contains(&8));
    assert!(up.run("status count").stdout.contains("hosts barred"));
    let report = up.run("report count --json").json();
    assert_eq!(
        (&report["rechecked"]["confirmed"], &report["barred"][0]),
        (&25.into(), &"liar".into())
    );
    assert!(
        up.run("report count").stdout.contains("1 of its tasks: 25 runs confirmed, 0 unchecked")
    );
    assert!(up.run("events").stdout.contains("job count: the host liar has computed wrongly"));
}

#[test]
fn the_task_that_a_limit_or_a_failure_names_is_confirmed_too() {
    let turn = Turn::take();
    let (up, _workers) = fleet(&turn, &["second", "liar"]);
    for (name, claim) in [("limit", Claim::Overrun), ("failure", Claim::GiveUp)] {
        let job = submit(&up.client(), name, 1.0, &spread(24, claim));
        assert_eq!((done(&job).tally.replaced, results(&job)), (24, vec![7; 24]), "{name}");
    }
}

/// A job in which runs of the liar have counted unchecked. Its checked tasks wait for the gate.
///
/// An opt-out counts with the run of its second host, so there must be no third that could take all of those.
fn trust_the_liar(up: &Up, gate: &Gate) -> Job {
    let later = Claim::After(gate.clone(), spread(24, Claim::Count).into());
    let both = Claim::Both(spread(24, Claim::Count.exempt()).into(), later.into());
    let job = submit(&up.client(), "job", 1.0, &both);
    eventually("the opt-outs have counted", || job.status().unwrap().tally.finished == 26);
    assert!(job.status().unwrap().counters["right"] > 24, "no lie has counted");
    job
}

#[test]
fn a_job_that_has_trusted_a_liar_fails_and_names_it() {
    let turn = Turn::take();
    let (up, _liar) = fleet(&turn, &["liar"]);
    let gate = Gate::new(&turn, "gate");
    let exempt = trust_the_liar(&up, &gate);
    let _second = join(&up, "second");
    gate.open();
    for job in [exempt, submit(&up.client(), "sampled", 0.2, &spread(600, Claim::Count))] {
        let reason = failure(&job);
        assert!(reason.contains("the host liar has computed wrongly"), "{reason}");
    }
}

#[test]
fn what_a_liar_was_trusted_with_outlasts_a_suspension_and_a_backup() {
    let turn = Turn::take();
    let (up, mut workers) = fleet(&turn, &["liar"]);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    trust_the_liar(&up, &gate);
    workers.push(join(&up, "second"));
    client.suspend("job", turn.path("copy")).unwrap();
    let other = client.with_job_options(JobOptions::new().recheck(Fraction::NONE));
    assert!(matches!(resume(&other, &turn), Err(Error::Refused(Refusal::OtherRecheck))));
    gate.open();
    assert!(failure(&resume(&client, &turn).unwrap()).contains("the host liar"));
    drop(workers);
    // Nothing would catch it again.
    let again = resume(&client, &turn).and_then(|it| it.wait());
    assert!(again.unwrap().verdict.unwrap().to_string().contains("the host liar"));
}

#[test]
fn a_backup_from_before_a_liar_was_caught_is_refused_and_names_it() {
    let turn = Turn::take();
    let (up, liar) = fleet(&turn, &["liar"]);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let later = Claim::After(gate.clone(), Claim::Count.into());
    let both = Claim::Both(spread(24, Claim::Emit.exempt()).into(), later.into());
    let job = submit(&client, "job", 1.0, &both);
    eventually("the liar has counted", || job.status().unwrap().tally.finished == 26);
    client.back_up("job", turn.path("copy")).unwrap();
    gate.open();
    await_hearings(&up, &job, 27);
    let _second = join(&up, "second");
    assert!(failure(&job).contains("the host liar has computed wrongly"));
    drop(liar);
    job.delete().unwrap();

    let refusal = client.resume(turn.path("copy")).err();
    assert!(matches!(refusal, Some(Error::UncheckedRuns(it)) if it.contains(&"liar".into())));
    let command = format!("resume {}", turn.path("copy").display());
    up.run(&command).assert_error("--trust-unchecked");
    assert_eq!(up.run(&format!("{command} --trust-unchecked")).code, Some(0));
}

/// Waits until so many of a job's tasks have `finished`, and another lacks a host.
fn await_hearings(up: &Up, job: &Job, finished: u64) {
    eventually("only tasks that lack a host are left", || {
        let why = up.run(&format!("explain {}", job.status().unwrap().name)).stdout;
        job.status().unwrap().tally.finished == finished && why.contains("another host")
    });
}

#[test]
fn a_suspension_keeps_the_witnesses_of_a_liar_that_is_gone_afterwards() {
    let turn = Turn::take();
    let (up, liar) = fleet(&turn, &["liar"]);
    let client = up.client();
    let both = Claim::Both(spread(24, Claim::Count.exempt()).into(), Claim::Count.into());
    let job = submit(&client, "job", 1.0, &both);
    await_hearings(&up, &job, 26);
    client.suspend("job", turn.path("copy")).unwrap();
    drop(liar);
    let _honest = ["second", "third"].map(|host| join(&up, host));
    let reason = failure(&resume(&client, &turn).unwrap());
    assert!(reason.contains("the host liar has computed wrongly"), "{reason}");
}

#[test]
fn a_dispute_that_is_never_settled_fails_a_job_that_has_trusted_either_host() {
    let turn = Turn::take();
    let (up, _liar) = fleet(&turn, &["liar"]);
    let client = up.client();
    for (name, is_trusting) in [("trusting", true), ("wary", false)] {
        let gate = Gate::new(&turn, name);
        let cancel = Claim::After(gate.clone(), Claim::CancelScope.into());
        let race = Claim::Against(Claim::Count.into(), cancel.into());
        let leaf = if is_trusting { Claim::Count.exempt() } else { Claim::Member(7) };
        let job = submit(&client, name, 1.0, &Claim::Both(spread(24, leaf).into(), race.into()));
        await_hearings(&up, &job, 27);
        gate.open();
        if is_trusting {
            let reason = failure(&job);
            assert!(reason.contains("have differed") && reason.contains("liar"), "{reason}");
        } else {
            assert_eq!(done(&job).rechecked.unwrap().unchecked, 0);
        }
    }
}

#[test]
fn a_liar_that_opts_out_where_others_do_not_is_outvoted_whether_it_runs_first_or_second() {
    let turn = Turn::take();
    let (up, _liar) = fleet(&turn, &["liar"]);
    let job = submit(&up.client(), "job", 1.0, &spread(24, Claim::Excuse));
    await_hearings(&up, &job, 1);
    let _second = join(&up, "second");
    let status = done(&job);
    assert_eq!((status.rechecked.unwrap().unchecked, results(&job)), (0, vec![7; 24]));
    assert_eq!(Vec::from_iter(status.settings.barred), ["liar"]);
}

#[test]
fn an_opt_out_waits_for_a_second_host() {
    let turn = Turn::take();
    let (up, _) = fleet(&turn, &[]);
    let job = submit(&up.client(), "job", 1.0, &Claim::Host.exempt());
    await_hearings(&up, &job, 0);
    let _second = join(&up, "second");
    assert_eq!(Vec::from_iter(done(&job).counters), [("second".into(), 1)]);
}

#[test]
fn kept_tables_that_runs_which_were_not_drawn_have_nested_are_compared_by_content() {
    let turn = Turn::take();
    let (up, _) = fleet(&turn, &[]);
    let client = up.client();
    for count in 1..=2 {
        done(&submit(&client, &format!("keep {count}"), 1e-6, &Claim::KeptInside(count)));
    }
    let _second = join(&up, "second");
    let job = submit(&client, "job", 1.0, &Claim::KeptInside(2));
    assert_eq!((done(&job).tally.finished, results(&job)), (3, vec![b't'.into()]));
}

#[test]
fn kept_tables_that_another_job_has_nested_get_no_host_barred() {
    let turn = Turn::take();
    let (up, _) = fleet(&turn, &[]);
    let client = up.client();
    for count in 1..=2 {
        done(&client.submit(&format!("keep {count}"), &Claim::KeptInside(count)).unwrap());
    }
    let _others = ["second", "third"].map(|host| join(&up, host));
    let status = done(&submit(&client, "job", 1.0, &spread(24, Claim::KeptInside(2))));
    assert_eq!(Vec::from_iter(status.settings.barred), [""; 0]);
}

#[test]
fn a_liar_that_errs_replaces_no_task_and_one_that_is_away_is_rechecked() {
    let turn = Turn::take();
    let (up, _workers) = fleet(&turn, &["second", "third", "liar"]);
    for (name, claim) in [("errs", Claim::Err), ("away", Claim::Away(Claim::Emit.into()))] {
        let job = submit(&up.client(), name, 1.0, &spread(24, claim));
        assert_eq!((done(&job).tally.replaced, results(&job)), (0, vec![7; 24]), "{name}");
    }
}

#[test]
fn a_job_goes_on_beside_more_barred_hosts_than_a_task_can_shun() {
    let turn = Turn::take();
    let liars = Vec::from_iter((0..6).map(|n| format!("liar {n}")));
    let hosts = Vec::from_iter(liars.iter().map(|it| &it[..]).chain(["second"]));
    let (up, _workers) = fleet(&turn, &hosts);
    let both = |rest, n| Claim::Both(spread(80, Claim::Own(n)).into(), Box::new(rest));
    let began = Instant::now();
    let job = submit(&up.client(), "job", 1.0, &(0..6).fold(Claim::Member(7), both));
    assert_eq!((Vec::from_iter(done(&job).settings.barred), results(&job)), (liars, vec![7; 481]));
    assert!(
        began.elapsed() < Duration::from_secs(30),
        "its tasks have gone round the barred hosts"
    );
}

#[test]
fn a_task_must_be_repeatable_or_opt_out() {
    let turn = Turn::take();
    let (up, _workers) = fleet(&turn, &["second", "third"]);
    let client = up.client();
    let reason = failure(&submit(&client, "dice", 1.0, &Claim::Dice));
    assert!(reason.contains("not repeatable") && reason.contains("`rechecks.claim`"), "{reason}");
    let exempt = done(&submit(&client, "exempt", 1.0, &Claim::Exempt(Claim::Dice.into())));
    assert_eq!(exempt.rechecked.map(|it| (it.confirmed, it.unchecked)), Some((0, 1)));
    let unordered = done(&submit(&client, "sets", 1.0, &Claim::Unordered(HashSet::new())));
    assert_eq!((unordered.results, unordered.settings.barred.len()), (51, 0));

    let calls = ["flush", "take a checkpoint", "offer to a bound", "put an object", "read a bound"];
    let jobs = calls.map(|call| {
        let early = Claim::Early(call.into());
        done(&submit(&client, &format!("may {call}"), 1.0, &Claim::Exempt(early.clone().into())));
        // Whether or not it is drawn.
        [1.0, 1e-6].map(|fraction| submit(&client, &format!("{call} {fraction}"), fraction, &early))
    });
    for (call, reason) in
        calls.iter().zip(jobs).flat_map(|(call, it)| it.map(|it| (call, failure(&it))))
    {
        assert!(reason.contains(&format!("cannot {call}, unless")), "{reason}");
    }
}

#[test]
fn a_drawn_task_waits_for_a_second_host_even_through_a_stop_and_the_fraction_is_fixed() {
    let turn = Turn::take();
    let (up, _) = fleet(&turn, &[]);
    assert_eq!(up.run(r#"submit job rechecks.claim "Emit" --recheck 1"#).code, Some(0));
    eventually("the status says why it waits", || up.run("explain job").stdout.contains("host"));
    up.run(r#"submit job rechecks.claim "Emit" --recheck 0.5"#).assert_error("a different job");
    up.run(r#"submit other rechecks.claim "Emit" --recheck 2"#).assert_error("from 0.000001 to 1");
    let update = up.client().job("job").unwrap().update(JobOptions::new().recheck(Fraction::NONE));
    assert!(matches!(update, Err(Error::Refused(Refusal::OtherRecheck))));
    assert_eq!(up.run("stop").code, Some(0));
    signal(up.process.pid(), libc::SIGTERM);
    up.process.finish();

    let (up, _workers) = fleet(&turn, &["second"]);
    let job = up.client().job("job").unwrap();
    assert_eq!((done(&job).rechecked.unwrap().confirmed, results(&job)), (1, vec![7]));
}

const PROVER: &str = r#"
echo allback 2 root leaf dice
while read -r _ id type _; do
    case $type-$ALLBACK_HOST_LABEL in
        root-*) for key in $(seq 24); do echo "$id spawn leaf key=$key : $key"; done ;;
        leaf-liar) echo "$id emit : {\"sat\": false, \"n\": 1}" ;;
        leaf-second) echo "$id emit : {\"n\": 1, \"sat\": true}" ;;
        leaf-*) echo "$id emit : {\"sat\": true, \"n\": 1}" ;;
        dice-*) echo "$id skip_recheck" && echo "$id emit : $$" ;;
    esac
    echo "$id done"
done
"#;

#[test]
fn a_prover_is_rechecked_by_its_values_and_can_opt_out() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 1 --banks 1");
    let _workers = ["second", "liar"].map(|host| {
        let mut worker = up.command("worker --allow-programs --slots 2");
        Process::start(worker.env("ALLBACK_HOST_LABEL", host))
    });
    let folder = turn.path("it");
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("it.sh"), PROVER).unwrap();
    let mut tries =
        (0..).map(|n| ship(&up, &format!("{n} root --wait"), &folder, &["sh", "it.sh"]));
    eventually("the liar gets tasks", || tries.next().unwrap().stdout.contains("false"));
    let run = |words| ship(&up, &format!("{words} --recheck 1 --wait"), &folder, &["sh", "it.sh"]);
    let ran = run("all root");
    assert_eq!((ran.code, ran.stdout.matches("true").count()), (Some(0), 24), "{}", ran.stdout);
    assert_eq!(Vec::from_iter(done(&up.client().job("all").unwrap()).settings.barred), ["liar"]);
    assert_eq!(run("one dice").code, Some(0));
}
