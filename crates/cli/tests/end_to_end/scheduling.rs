//! Priorities within a job, and the fair share between jobs.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use allback::{Context, Job, Place, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;

const EIGHT_SLOTS: &str = "--banks 2 --workers 4 --slots 2";

#[derive(Clone, Serialize, Deserialize)]
pub enum Chore {
    /// Sleeps, counts `ms` and the `us` that this really took, and spawns two more like it: a search
    /// that keeps any fleet busy.
    Endless { ms: u64 },
    /// Spawns so many of each.
    Spawn(Vec<(u64, Chore)>),
    /// Sleeps, and counts itself under its name.
    Leaf { name: String, ms: u64, priority: i32 },
    /// Emits when it ran.
    Stamp { priority: i32 },
    /// Spawns this by key.
    Keyed(u64, Box<Chore>),
    /// Counts on which worker it ran for its key, and goes on under another. The keys are Zipf-hot.
    Hop { key: Option<u64>, left: u32 },
    /// Opens so many scopes, one inside the other.
    Nest(u32),
    /// Makes a file in this folder, and holds its slot until that is deleted.
    Hold(PathBuf),
}

impl Task for Chore {
    const NAME: &'static str = "chore";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Chore::Endless { ms } => {
                let began = Instant::now();
                thread::sleep(Duration::from_millis(ms));
                cx.add("ms", ms);
                cx.add("us", began.elapsed().as_micros() as u64);
                cx.spawn(&self).and(cx.spawn(&self))?;
            }
            Chore::Spawn(chores) => {
                for (count, chore) in chores {
                    (0..count).try_for_each(|_| cx.spawn(&chore))?;
                }
            }
            Chore::Leaf { name, ms, .. } => {
                thread::sleep(Duration::from_millis(ms));
                cx.add(&name, 1);
            }
            Chore::Stamp { priority } => cx.emit(&(std::time::SystemTime::now(), priority))?,
            Chore::Keyed(key, chore) => cx.spawn_at(Place::Key(key), &*chore)?,
            Chore::Nest(0) => {}
            Chore::Nest(n) => cx.scope(&Chore::Nest(0), |cx| cx.spawn(&Chore::Nest(n - 1)))?,
            Chore::Hold(folder) => {
                let file = folder.join(fastrand::u64(..).to_string());
                fs::write(&file, "")?;
                while file.exists() && !cx.is_cancelled() {
                    thread::sleep(Duration::from_millis(10));
                }
            }
            Chore::Hop { key, left } => {
                thread::sleep(Duration::from_millis(1));
                key.inspect(|key| cx.add(&format!("{key} {}", cx.worker()), 1));
                if let Some(left) = left.checked_sub(1) {
                    let key = (6.0 * fastrand::f64()).exp2() as u64;
                    cx.spawn_at(Place::Key(key), &Chore::Hop { key: Some(key), left })?;
                }
            }
        }
        Ok(())
    }

    fn priority(&self) -> i32 {
        match self {
            Chore::Leaf { priority, .. } | Chore::Stamp { priority } => *priority,
            _ => 0,
        }
    }
}

fn counter(job: &Job, name: &str) -> u64 {
    job.status().unwrap().counters.get(name).copied().unwrap_or(0)
}

/// The part of the slots' time that `second` gets while both jobs count 16 s more. It goes by the clock,
/// since on a busy machine a short sleep holds its slot for much longer than it asks.
fn share_of_second(first: &Job, second: &Job) -> f64 {
    let used = || [first, second].map(|job| counter(job, "us"));
    let wait_for = |ms: u64| {
        let before = used();
        eventually("the jobs have run", || {
            used().iter().sum::<u64>() > before.iter().sum::<u64>() + 1000 * ms
        });
        let after = used();
        [0, 1].map(|job| (after[job] - before[job]) as f64)
    };
    wait_for(16_000);
    let [first, second] = wait_for(16_000);
    second / (first + second)
}

#[test]
fn a_late_job_gets_its_share_of_a_busy_cluster_however_long_the_tasks_are() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, EIGHT_SLOTS);
    let client = up.client();
    let first = client.submit("first", &Chore::Endless { ms: 10 }).unwrap();
    eventually("every worker is busy", || counter(&first, "ms") > 8000);
    let shares = [10, 2, 50].map(|ms| {
        let second = client.submit(&format!("{ms} ms"), &Chore::Endless { ms }).unwrap();
        let share = share_of_second(&first, &second);
        second.cancel().unwrap();
        share
    });
    println!("the late jobs got {shares:.2?} of the time");
    assert!(shares.iter().all(|share| (0.4..0.6).contains(share)), "{shares:?}");
}

#[test]
fn a_short_job_is_not_held_up_by_an_endless_one() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, EIGHT_SLOTS);
    let client = up.client();
    let endless = client.submit("endless", &Chore::Endless { ms: 10 }).unwrap();
    eventually("every worker is busy", || counter(&endless, "ms") > 8000);
    let before = counter(&endless, "ms");
    let leaf = Chore::Leaf { name: "leaves".into(), ms: 10, priority: 0 };
    let short = client.submit("short", &Chore::Spawn(vec![(1600, leaf)])).unwrap();
    assert_eq!(done(&short).counters["leaves"], 1600);
    let meanwhile = counter(&endless, "ms") - before;
    println!("the endless job got {meanwhile} ms while the short one got 16000");
    assert!((8000..32_000).contains(&meanwhile), "{meanwhile}");
}

/// The huge job's tasks end only when the test says so. Without kept slots, each of a small job's 21 tasks needs such an end.
#[test]
fn small_jobs_run_without_waiting_for_long_tasks_to_end() {
    for (size, slots) in
        [("--banks 1 --workers 4 --slots 1", 4), ("--banks 2 --workers 2 --slots 4", 8)]
    {
        let turn = Turn::take();
        let up = Up::with_test_tasks(&turn, size);
        let (client, folder) = (up.client(), turn.path("held"));
        fs::create_dir(&folder).unwrap();
        let held = || Vec::from_iter(fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()));
        let tasks = Chore::Spawn(vec![(10_000, Chore::Hold(folder.clone()))]);
        let huge = client.submit("huge", &tasks).unwrap();
        eventually("a job that is alone has every slot", || held().len() == slots);

        let mut jobs = (0..).map(|n| client.submit(&format!("{n}"), &Chore::Nest(10)).unwrap());
        eventually("ten small jobs are done, and no long task has ended meanwhile", || {
            held().into_iter().for_each(|file| fs::remove_file(file).unwrap());
            jobs.by_ref().take(10).all(|job| {
                let status = job.wait_timeout(Duration::from_secs(2)).unwrap();
                status.verdict.is_some() && done(&job).tally.finished == 21
            })
        });
        eventually("the huge job has most slots still", || held().len() >= slots / 2);
        huge.cancel().unwrap();
    }
}

#[test]
fn one_slot_runs_tasks_in_the_order_of_their_priority() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 1");
    let stamps = (0..1000).map(|n| (1, Chore::Stamp { priority: n * 7919 % 1000 - 500 }));
    let job = up.client().submit("job", &Chore::Spawn(stamps.collect())).unwrap();
    done(&job);
    let mut stamps: Vec<(std::time::SystemTime, i32)> = job.results().map(Result::unwrap).collect();
    stamps.sort_by_key(|&(time, priority)| (time, -priority));
    assert!(stamps.iter().map(|stamp| stamp.1).eq((-500..500).rev()));
}

#[test]
fn the_whole_cluster_works_on_the_best_tasks_first() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, EIGHT_SLOTS);
    let client = up.client();
    let leaf = |name: &str, priority| Chore::Leaf { name: name.into(), ms: 10, priority };
    // The good tasks are born with the poor ones, or on one worker when all are busy with those.
    let at = |key, count, leaf| (1, Chore::Keyed(key, Chore::Spawn(vec![(count, leaf)]).into()));
    let together = Chore::Spawn(vec![(8000, leaf("poor", -1)), (1600, leaf("good", 1))]);
    let busy = (0..16).map(|key| at(key, 2000, leaf("poor", -1)));
    let apart = Chore::Spawn(busy.chain([at(0, 1600, leaf("good", 1))]).collect());
    let poor = [("together", together), ("apart", apart)].map(|(name, first)| {
        let job = client.submit(name, &first).unwrap();
        eventually("the good tasks are done", || counter(&job, "good") == 1600);
        let poor = counter(&job, "poor");
        job.cancel().unwrap();
        poor
    });
    println!("{poor:?} poor tasks ran before the last of 1600 good ones");
    assert!(poor.iter().all(|&poor| poor < 800), "{poor:?}");
}

#[test]
fn keyed_tasks_run_on_their_keys_worker_while_that_has_a_free_slot() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 6 --slots 16");
    let client = up.client();
    // No more lines than a worker has slots, so one is always free.
    let lines = Chore::Spawn(vec![(16, Chore::Hop { key: None, left: 200 })]);
    let mut names = (0..).map(|n| format!("hops {n}"));
    // Keys move while the cluster's banks are still finding each other.
    eventually("95% of a job's tasks run on their key's worker", || {
        let counters = done(&client.submit(&names.next().unwrap(), &lines).unwrap()).counters;
        let mut at_home = BTreeMap::new();
        for (name, &runs) in &counters {
            let most = at_home.entry(name.split_once(' ').unwrap().0).or_insert(0);
            *most = runs.max(*most);
        }
        100 * at_home.values().sum::<u64>() >= 95 * counters.values().sum::<u64>()
    });
}

#[test]
fn a_second_job_starts_beside_one_whose_large_tasks_fill_the_worker() {
    const PROVER: &str = r#"
echo allback 2 search small
large=$(printf '1%050000d' 0) runs=0
while read -r _ n type _; do
    if [ "$type" = search ]; then
        runs=$((runs + 1))
        for _ in $(seq $((runs <= 100 ? 4 : 1))); do echo "$n spawn search : $large"; done
        sleep 0.02
    fi
    echo "$n done"
done
"#;
    let turn = Turn::take();
    let prover = [ALLBACK, "worker", "--", "sh", "-c", PROVER];
    let up = Up::with_program(&turn, "--banks 1 --workers 1 --slots 2", &prover);
    up.run("submit wide search 0");
    let wide = up.client().job("wide").unwrap();
    eventually("the search is wide", || wide.status().unwrap().tally.finished > 250);
    up.run("submit small small 0");
    let small = up.client().job("small").unwrap();
    eventually("the small job ends", || small.status().unwrap().verdict.is_some());
    done(&small);
}
