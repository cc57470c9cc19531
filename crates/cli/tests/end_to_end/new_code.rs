//! New code for a job that runs. Python's is tested in `python/tests/test_new_code.py`.

use std::fs;
use std::process::Command;

use allback::{Context, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

use crate::harness::*;

/// Counts the leaves of a tree under the name `$1`, and has `leaf` in the version `$2`. Unless `$3` is `mended`,
/// it crashes at every node of height 3.
const TREE: &str = r#"echo allback 2 tree leaf@$2
while read -r _ n type _ _ height; do
    if [ "$type" = leaf ]; then echo "$n add $1 1"
    elif [ "$height" = 3 -a "$3" != mended ]; then kill -SEGV $$
    elif [ "$height" = 0 ]; then echo "$n spawn leaf"
    else echo "$n spawn tree key=$n : $((height - 1))"; echo "$n spawn tree : $((height - 1))"
    fi
    echo "$n done"
done
"#;

/// Its first task spawns a leaf of version 1, which always errs.
const BAD_LEAF: &str = r#"echo allback 2 tree leaf@1
while read -r _ n type _; do
    if [ "$type" = leaf ]; then echo "$n error : no luck"; else echo "$n spawn leaf"; echo "$n done"; fi
done
"#;

fn with_program(turn: &Turn, up: &Up, command: &str, script: &str, words: &str) -> Ran {
    let folder = turn.path("program");
    fs::create_dir_all(&folder).and(fs::write(folder.join("run.sh"), script)).unwrap();
    let mut command = up.command(command);
    run(command.arg("--program").arg(folder).args(["--", "sh", "run.sh"]).args(words.split(' ')))
}

#[test]
fn parked_tasks_and_their_descendants_run_in_a_mended_program_on_workers_that_come_later_too() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--workers 3 --banks 2");
    let start = |bank| {
        Process::start(&mut up.command(&format!("worker --allow-programs --slots 2 --bank {bank}")))
    };
    let workers = [0, 1].map(start);
    let submit = "submit job tree 6 --on-failure park --wait --json";
    let stalled = with_program(&turn, &up, submit, TREE, "old 1").json_lines(5).pop().unwrap();
    assert_eq!(stalled["parked"]["tasks"], 8);
    with_program(&turn, &up, "retry job --json", TREE, "second 1").json();
    let job = up.client().job("job").unwrap();
    eventually("they are parked again", || job.status().unwrap().parked.tasks == 8);

    drop(workers);
    let retry = with_program(&turn, &up, "retry job --json", TREE, "third 1 mended");
    assert_eq!(retry.json()["retried"], 8);
    up.kill_worker_and_leader(&up.client(), 0, job.id().home().0.into());
    let _workers = [0, 1].map(start);
    let status = done(&job);
    assert_eq!((status.counters, status.tally.finished), ([("third".into(), 64)].into(), 127 + 64));
    assert!(status.bounds.is_empty());
    up.expect_no_tables(&up.client());
}

#[test]
fn a_task_is_read_only_by_a_program_that_has_its_version() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 3 --banks 1");
    let submit = "submit job tree 0 --on-failure park --wait --json";
    with_program(&turn, &up, submit, BAD_LEAF, "").json_lines(5);
    with_program(&turn, &up, "retry job --json", TREE, "misread 2").json();
    let job = up.client().job("job").unwrap();
    let reasons = || job.status().unwrap().parked.reasons.concat();
    eventually("it says why", || reasons().contains("`leaf` runs in its old program"));
    with_program(&turn, &up, "retry job --json", TREE, "read 1").json();
    assert_eq!(done(&job).counters, [("read".into(), 1)].into());

    up.run("submit installed unknown");
    with_program(&turn, &up, "retry installed", TREE, "").assert_error("no program to replace");
}

/// Its first task has the version `$1`, and flushes 12 cases in batches of that size. It errs at case `$2`.
const BATCHES: &str = r#"echo allback 2 split@$1 case
while read -r _ n type _; do
    [ "$type" = case ] && echo "$n add cases 1" && echo "$n done" && continue
    for i in $(seq 12); do
        [ $i = $2 ] && echo "$n error : a bug in version $1" && continue 2
        echo "$n spawn case"
        [ $((i % $1)) = 0 ] && echo "$n flush $((i / $1))" && read -r _
    done
    echo "$n done"
done
"#;

#[test]
fn a_first_task_stays_with_the_version_of_whichever_program_flushed() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 3 --banks 1");
    let submit = "submit job split --on-failure park --wait --json";
    with_program(&turn, &up, submit, BATCHES, "2 1").json_lines(5);
    let job = up.client().job("job").unwrap();
    let parks = |words, reason| {
        with_program(&turn, &up, "retry job --json", BATCHES, words).json();
        eventually(reason, || {
            let status = job.status().unwrap();
            assert_eq!(status.verdict, None, "{:?}", status.counters);
            status.parked.reasons.concat().contains(reason)
        });
    };
    parks("3 5", "a bug in version 3");
    // Neither the new program nor the task's own has the batches of the one that flushed.
    parks("4 never", "has flushed under another version");
    with_program(&turn, &up, "retry job --json", BATCHES, "3 never").json();
    assert_eq!(done(&job).counters["cases"], 12);
}

/// Flushes a child of its own shape, and then goes on only if its worker has both shapes.
#[derive(Serialize, Deserialize)]
struct OldGoal {
    height: u32,
}

#[derive(Serialize, Deserialize)]
struct Goal {
    hint: Option<String>,
    height: u32,
}

impl Task for OldGoal {
    const NAME: &'static str = "goal";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        cx.add("old", 1);
        if let Some(height) = self.height.checked_sub(1) {
            cx.spawn(&OldGoal { height }).and(cx.flush(0))?;
            eventually("the workers are replaced", || std::env::var_os("BOTH").is_some());
        }
        Ok(cx.spawn(&Goal { hint: None, height: self.height })?)
    }
}

impl Task for Goal {
    const NAME: &'static str = "goal";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        cx.add("new", 1);
        Ok(())
    }
}

#[test]
#[ignore = "not a test: these tests run it as a worker"]
fn worker_program() {
    let old = Worker::new().task::<OldGoal>();
    crate::tasks::work(if std::env::var_os("BOTH").is_some() { old.task::<Goal>() } else { old });
}

#[test]
fn a_worker_with_two_shapes_finishes_an_old_job_and_starts_new_ones_in_the_last() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let (client, mut worker) = (up.client(), Command::new(std::env::current_exe().unwrap()));
    worker.args(["--exact", "new_code::worker_program", "--ignored"]);
    worker.env("ALLBACK_JOIN", &up.join).env("ALLBACK_SLOTS", "2");
    let old_worker = Process::start(&mut worker);
    let submit = |name| client.submit_json(name, "goal", r#"{"height": 1}"#).unwrap();
    let old = submit("old");
    eventually("its first task has flushed", || old.status().unwrap().tally.finished == 1);
    drop(old_worker);

    let _both = Process::start(worker.env("BOTH", ""));
    assert_eq!(done(&old).counters, [("old".into(), 2), ("new".into(), 2)].into());
    assert_eq!(done(&submit("new")).counters, [("new".into(), 1)].into());
}
