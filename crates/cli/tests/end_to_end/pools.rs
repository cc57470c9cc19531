//! Tasks that ask for a pool of workers, and tasks that are spawned by name.

use std::process::Command;

use allback::{Context, DynamicTask, Error, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::programs::ship;
use crate::time_limits::lone_worker;

/// Counts under its `name` and its worker's pool.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Visit {
    name: String,
    pool: Option<String>,
    children: Vec<Visit>,
    table: Option<TableRef>,
    /// It takes a checkpoint, and leaves the rest to a task that names no pool.
    pauses: bool,
    /// Before that it takes one whose task names this pool.
    moves_to: Option<String>,
}

fn visit(name: &str, pool: Option<&str>, children: Vec<Visit>) -> Visit {
    Visit { name: name.into(), pool: pool.map(String::from), children, ..Visit::default() }
}

impl Task for Visit {
    const NAME: &'static str = "pools.visit";

    fn pool(&self) -> Option<&str> {
        self.pool.as_deref()
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let here = std::env::var("ALLBACK_POOL").unwrap_or("none".into());
        cx.add(&format!("{} in {here}", self.name), 1);
        if let Some(pool) = &self.moves_to {
            cx.checkpoint(&visit("overtaken", Some(pool), Vec::new()))?;
        }
        if self.pauses {
            cx.checkpoint(&visit("rest", None, Vec::new()))?;
            return Err("it pauses".into());
        }
        if let Some(table) = self.table {
            // Its bytes are the next task.
            let json = String::from_utf8(cx.map(&table)?.to_vec())?;
            let tables = cx.references(&table)?;
            let next = DynamicTask { tables, ..DynamicTask::json(Visit::NAME, &json) };
            cx.spawn(&next.with_pool(Some("gpu".into())))?;
            cx.flush(0)?;
        }
        Ok(self.children.iter().try_for_each(|child| cx.spawn(child))?)
    }
}

#[test]
fn each_task_runs_in_its_own_pool_and_stays_there_after_a_checkpoint() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 3 --banks 2 --slots 1 --pools gpu");
    let client = up.client();
    let counted = |job| format!("{:?}", done(&job).counters);
    let there_and_back = |_| visit("out", None, vec![visit("back", Some("gpu"), Vec::new())]);
    let mut children = Vec::from_iter((0..500).map(there_and_back));
    children.push(Visit { pauses: true, ..visit("long", Some("gpu"), Vec::new()) });
    assert_eq!(
        counted(client.submit("all", &visit("first", Some("gpu"), children)).unwrap()),
        r#"{"back in gpu": 500, "first in gpu": 1, "long in gpu": 1, "out in none": 500, "rest in gpu": 1}"#
    );

    let last = client.put(r#"{"name": "c"}"#).unwrap();
    let table = Some(client.put_with("{\"table\": \0, \"name\": \"b\"}", &[last]).unwrap());
    let by_name = client.submit("by name", &Visit { table, ..visit("a", None, Vec::new()) });
    assert_eq!(counted(by_name.unwrap()), r#"{"a in none": 1, "b in gpu": 1, "c in gpu": 1}"#);

    assert_eq!(up.run(r#"submit typed pools.visit {"name":"it"} --pool gpu"#).code, Some(0));
    assert_eq!(counted(client.job("typed").unwrap()), r#"{"it in gpu": 1}"#);
    let bad = client.submit("bad", &visit("", Some("a,b"), Vec::new()));
    assert!(matches!(bad, Err(Error::BadPool(_))));
    up.run("worker --pool a/b").assert_error("a pool's name");
}

#[test]
fn a_second_checkpoint_keeps_the_pool_that_the_first_has_named() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 2 --banks 1 --slots 1 --pools gpu");
    let task = Visit { pauses: true, moves_to: Some("gpu".into()), ..visit("a", None, Vec::new()) };
    let counters = done(&up.client().submit("moves", &task).unwrap()).counters;
    assert_eq!(format!("{counters:?}"), r#"{"a in none": 1, "rest in gpu": 1}"#);
}

#[test]
fn tasks_whose_pool_has_no_worker_are_named_even_after_a_stop_and_wait_for_one() {
    let (turn, flags) = (Turn::take(), "--workers 1 --banks 1");
    let expect_waiting = |up: &Up| {
        let words = "no worker in the pool `gpu` knows that type, only those in `default`";
        eventually("the status names the pool", || up.run("status three").stdout.contains(words));
        let metrics =
            || run(Command::new("curl").args(["-s", &format!("{}metrics", up.status_page())]));
        let series = r#"allback_tasks_waiting{type="pools.visit",pool="gpu"} 3"#;
        eventually("the gauge does", || metrics().stdout.contains(series));
    };
    let up = Up::with_test_tasks(&turn, flags);
    let children = (0..3).map(|_| visit("child", Some("gpu"), Vec::new())).collect();
    up.client().submit("three", &visit("first", None, children)).unwrap();
    expect_waiting(&up);
    assert_eq!(up.run("stop").code, Some(0));
    signal(up.process.pid(), libc::SIGTERM);
    up.process.finish();

    let up = Up::with_test_tasks(&turn, flags);
    expect_waiting(&up);
    let _worker = Process::start(lone_worker(&up).env("ALLBACK_POOL", "tpu,gpu"));
    assert_eq!(done(&up.client().job("three").unwrap()).counters["child in tpu,gpu"], 3);
}

const PROVER: &str = r#"
echo allback 2 hop
while read -r _ id _ _ _ left; do
    echo "$id add $left@$ALLBACK_POOL 1"
    case $left in
        2) echo "$id spawn hop : 1" ;;
        1) echo "$id spawn hop pool=gpu : 0" ;;
    esac
    echo "$id done"
done
"#;

#[test]
fn a_shipped_prover_asks_for_a_pool() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 2 --banks 1 --pools gpu");
    let folder = turn.path("it");
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("it.sh"), PROVER).unwrap();
    // The second is a repeat.
    for _ in 0..2 {
        assert_eq!(ship(&up, "it hop 2 --pool gpu", &folder, &["sh", "it.sh"]).code, Some(0));
    }
    let counters = done(&up.client().job("it").unwrap()).counters;
    assert_eq!(Vec::from_iter(counters.keys()), ["0@gpu", "1@", "2@gpu"]);
}

/// Flushes its first child and takes a checkpoint. The next run flushes the second under the same name.
#[derive(Serialize, Deserialize)]
pub struct Reflush {
    /// Each is a [`Visit`] in JSON.
    children: Vec<String>,
    by_name: bool,
}

impl Task for Reflush {
    const NAME: &'static str = "pools.reflush";

    fn run(mut self, cx: &mut Context) -> Result<(), TaskError> {
        let child = self.children.remove(0);
        match self.by_name {
            true => cx.spawn(&DynamicTask::json(Visit::NAME, &child))?,
            false => cx.spawn(&serde_json::from_str::<Visit>(&child)?)?,
        }
        if let Err(error) = cx.flush(0) {
            return Ok(cx.emit(&error.to_string())?);
        }
        if self.children.is_empty() {
            return Ok(());
        }
        cx.checkpoint(&self)?;
        Err("it pauses".into())
    }
}

#[test]
fn a_repeated_flush_compares_the_whole_of_a_child_that_is_in_a_pool_or_in_json() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 2 --banks 1 --pools gpu");
    let first = r#"{"name": "a", "pool": "gpu", "children": []}"#;
    let equal = r#"{"children": [], "pool": "gpu", "name": "a"}"#;
    let other = r#"{"name": "a", "pool": "gpu", "children": [{"name": "b"}]}"#;
    for (by_name, second) in [(false, equal), (false, other), (true, equal), (true, other)] {
        let task = Reflush { children: vec![first.into(), second.into()], by_name };
        let outcome = up.client().run::<String>(&task).unwrap();
        assert_eq!(outcome.results.len(), usize::from(second == other), "{by_name} {second}");
    }
}
