//! `allback get`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use allback::{Context, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};

/// Emits each of these tables, and offers the first.
#[derive(Serialize, Deserialize)]
pub struct Proof(Vec<TableRef>);

impl Task for Proof {
    const NAME: &'static str = "proof";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        self.0.iter().try_for_each(|table| cx.emit(&("step", table)))?;
        let witness = cx.put_with(b"best".to_vec(), &self.0[..1])?;
        Ok(cx.offer_min("size", 7, &witness)?)
    }
}

fn lines(path: &Path) -> Vec<Value> {
    let text = fs::read_to_string(path).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn names_in(dir: &Path) -> Vec<String> {
    let names = fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    std::collections::BTreeSet::from_iter(names).into_iter().collect()
}

#[test]
fn it_writes_each_table_once_with_what_it_contains_and_overwrites_nothing() {
    let turn = Turn::take();
    let (up, dir) = (Up::with_test_tasks(&turn, "--banks 2 --workers 4"), turn.path("out"));
    let client = up.client();
    let [empty, large] = [0, 3_000_001].map(|len| client.put(pattern(len)).unwrap());
    let inner = client.put_with(b"inner".to_vec(), &[large.clone(), empty]).unwrap();
    let outer = client.put_with(b"outer".to_vec(), &[inner.clone(), large, inner.clone()]).unwrap();
    client.submit("proof", &Proof(vec![outer, inner])).unwrap();

    let get = || run(up.command("get proof --json").arg("--out").arg(&dir));
    let all = json!({ "name": "proof", "verdict": "done", "results": 3, "tables": 5, "bytes": 3_000_015 });
    assert_eq!(get().json(), all);
    assert_eq!(names_in(&dir), ["results.jsonl", "tables", "tables.jsonl"]);
    let (results, index) = (lines(&dir.join("results.jsonl")), lines(&dir.join("tables.jsonl")));
    let index =
        BTreeMap::from_iter(index.iter().map(|it| (it["file"].as_str(), &it["references"])));
    let bytes = |file: &Value| fs::read(dir.join(file.as_str().unwrap())).unwrap();
    let [outer, inner, best] = [0, 1, 2].map(|n| &results[n]["tables"][0]);
    assert_eq!([outer, inner, best].map(bytes), [&b"outer"[..], b"inner", b"best"]);
    assert_eq!((&results[0]["result"][0], &results[2]["value"]), (&json!("step"), &json!(7)));
    let [large, empty] = [0, 1].map(|n| &index[&inner.as_str()][n]);
    assert!(bytes(large) == pattern(3_000_001) && bytes(empty).is_empty());
    assert_eq!(*index[&outer.as_str()], json!([inner, large, inner]));

    get().assert_error("has `results.jsonl` already");
    assert_eq!(names_in(&dir.join("tables")).len(), 5);
}

#[test]
fn its_exit_code_tells_a_job_that_runs_or_has_failed() {
    let turn = Turn::take();
    let (up, dir) = (Up::with_test_tasks(&turn, "--banks 1 --workers 2"), turn.path("out"));
    let get = |args| run(up.command(args).arg("--out").arg(&dir));
    get("get missing").assert_error("no such job");
    up.client().submit("wrong", &Do::Fail).unwrap().wait().unwrap();
    up.client().submit("held", &Do::Wait(Gate::new(&turn, "gate"))).unwrap();
    assert!(get("get held --timeout 0").code == Some(5) && !dir.exists());
    assert_eq!(get("get wrong --json").json_lines(3)[0]["verdict"], "failed");
}

#[test]
fn a_folder_that_cannot_be_used_is_refused_before_the_verdict() {
    let turn = Turn::take();
    let (up, dir) = (Up::with_test_tasks(&turn, "--banks 1 --workers 1"), turn.path("out"));
    up.client().submit("held", &Do::Wait(Gate::new(&turn, "gate"))).unwrap();
    fs::create_dir(&dir).and_then(|()| fs::write(dir.join("tables"), "mine")).unwrap();
    let get = |dir: &Path| run(up.command("get held --timeout 0").arg("--out").arg(dir));
    get(&dir).assert_error("out: it has `tables` already");
    get(&dir.join("tables/below")).assert_error("below: Not a directory");
}

#[test]
fn a_kill_leaves_nothing_that_looks_whole_and_a_fence_only_costs_time() {
    const LEN: usize = 150 << 20;
    let turn = Turn::take();
    let (up, dir) = (Up::with_test_tasks(&turn, "--banks 1 --workers 1"), turn.path("out"));
    let client = up.client();
    done(&client.submit("large", &Do::Put { len: LEN }).unwrap());
    // While the only worker is stopped, no download can end.
    let worker = up.pids("worker")[0];
    signal(worker, libc::SIGSTOP);
    let has_event = |event: &str, key: &str, value: Value| {
        let mut events = up.run("events --json").json_lines(0).into_iter();
        events.find(|it| it["event"] == event && it[key] == value).map(|it| it["worker"].clone())
    };
    let start = || {
        let get = Process::capture(up.command("get large --json").arg("--out").arg(&dir));
        eventually("it has joined", || has_event("joined", "pid", get.pid().into()).is_some());
        get
    };
    let first = start();
    run(up.command("get large").arg("--out").arg(&dir)).assert_error("another download");
    drop(first);
    assert_eq!(names_in(&dir), ["download.partial"]);

    let mut get = start();
    let identity = has_event("joined", "pid", get.pid().into()).unwrap();
    signal(get.pid(), libc::SIGSTOP);
    eventually("it is fenced", || has_event("fenced", "worker", identity.clone()).is_some());
    [worker, get.pid()].into_iter().for_each(|pid| signal(pid, libc::SIGCONT));
    let (process, mut peak_kb) = (procfs::process::Process::new(get.pid() as i32).unwrap(), None);
    eventually("it has ended", || {
        peak_kb =
            peak_kb.max(process.status().ok().and_then(|it| Some(it.rssanon? + it.rssshmem?)));
        !get.is_running()
    });
    assert_eq!(get.finish().json()["bytes"], LEN);
    assert!(peak_kb < Some(LEN as u64 / 2 / 1024), "it took {peak_kb:?} KiB");
    let table = dir.join("tables").join(&names_in(&dir.join("tables"))[0]);
    assert!(fs::read(table).unwrap() == pattern(LEN));
}

#[test]
fn its_timeout_holds_while_the_home_of_a_job_with_a_parked_task_is_away() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --replicas 1 --workers 1 --slots 2");
    let client = up.client().parking_failures();
    let tasks = [Do::Fail, Do::Forever(client.put(vec![0]).unwrap())];
    let job = client.submit("job", &Do::All(tasks.map(|it| Do::Spawn(it.into())).into())).unwrap();
    eventually("a task is parked", || job.status().unwrap().parked.tasks > 0);
    let (mut get, said) = (up.command("get job --timeout 5s"), turn.path("said"));
    let mut get = Process::start(
        get.arg("--out").arg(turn.path("out")).stderr(fs::File::create(&said).unwrap()),
    );
    eventually("it has found the job", || fs::read_to_string(&said).unwrap().contains("verdict"));
    let bank = up.pids("bank")[0];
    signal(bank, libc::SIGSTOP);
    within(60, "it gives up", || !get.is_running());
    signal(bank, libc::SIGCONT);
    assert_eq!(get.finish().code, Some(5));
}
