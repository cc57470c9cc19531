//! Reading tables that are large beside the memory budget, on several workers of one machine.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use allback::{Client, Context, Mapped, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::{
    ALLBACK, Process, Turn, Up, done, eventually, failure, seeded, signal, total, within,
};
use crate::tasks::{Gate, pattern};

pub const MB: usize = 1_000_000;

/// Every task of these tests.
#[derive(Clone, Serialize, Deserialize)]
pub enum Reader {
    /// Spawns these.
    Many(Vec<Reader>),
    /// Maps these tables one by one, and checks them once it has them all. Counts `sets`.
    Hold(Vec<TableRef>),
    /// Comes to the gate, maps the table, and comes to the second gate however that ended.
    Between(Gate, TableRef, Gate),
    /// Computes for this many milliseconds, after it has mapped the table if there is one. Counts the
    /// most tasks that did so `at_once`.
    Compute(Option<TableRef>, u64),
    /// Maps the table while it holds a lock that all such tasks want.
    Locked(TableRef),
    /// Gives the file of a table that it has mapped this length, the first time that it comes to the gate.
    Vandal(Gate, TableRef, u64),
    /// Changes the file of the mapping that is kept, the first time that it comes to the gate.
    SpoilKept(Gate),
    /// Reads the mapping that is kept, which it makes if there is none.
    ReadKept(TableRef),
    /// Changes the file of a table like a vandal, and keeps a copy of its bytes for the next run.
    KeepCopy(Gate, TableRef),
    /// Passes the table down a line of so many steps, of which only the last maps it. Counts whether
    /// that has `moved` from the process of the step before, which is given, and whether the table is `saved_here`.
    Rare(TableRef, u32, u32),
    /// Counts the table's `first` byte, while the disk in this image has a wrong one.
    WrongDisk(TableRef, PathBuf),
    /// Holds the table for so many milliseconds, counts that among the `reads`, and spawns itself.
    Endless(TableRef, u64),
    /// Spawns so many tasks under one key. Each maps the table, works a little, and counts itself under its process.
    Hot(TableRef, u32),
}

impl Task for Reader {
    const NAME: &'static str = "reader";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Reader::Many(readers) => readers.iter().try_for_each(|reader| cx.spawn(reader))?,
            Reader::Hold(tables) => {
                let mut held = Vec::new();
                for table in &tables {
                    held.push(cx.map(table)?);
                    std::thread::sleep(Duration::from_millis(5));
                }
                cx.add("wrong", held.iter().any(|bytes| **bytes != pattern(bytes.len())).into());
                cx.add("sets", 1);
            }
            Reader::Between(before, table, after) => {
                before.pass();
                let mapped = cx.map(&table);
                after.pass();
                let bytes = mapped?;
                cx.add("wrong", (*bytes != pattern(bytes.len())).into());
            }
            Reader::Compute(table, ms) => {
                static AT_ONCE: AtomicU64 = AtomicU64::new(0);
                table.map(|table| cx.map(&table)).transpose()?;
                cx.max("at_once", AT_ONCE.fetch_add(1, SeqCst) + 1);
                std::thread::sleep(Duration::from_millis(ms));
                AT_ONCE.fetch_sub(1, SeqCst);
                cx.add("computed", 1);
            }
            Reader::Locked(table) => {
                let lock = cx.kept::<parking_lot::Mutex<()>>();
                let _locked = lock.lock();
                cx.map(&table)?;
            }
            Reader::Rare(table, 0, before) => {
                let bytes = cx.map(&table)?;
                cx.add("wrong", (*bytes != pattern(bytes.len())).into());
                cx.add("moved", (before != std::process::id()).into());
                let folder = PathBuf::from(std::env::var_os("ALLBACK_DIR").unwrap_or_default());
                cx.add("saved_here", folder.join(format!("tables/{}", table.id())).exists().into());
            }
            Reader::Rare(table, steps, _) => {
                std::thread::sleep(Duration::from_millis(1));
                cx.spawn(&Reader::Rare(table, steps - 1, std::process::id()))?;
            }
            Reader::WrongDisk(table, image) => {
                let first = crate::locking::first_byte_from_a_wrong_disk(&cx.map(&table)?, &image)?;
                cx.max("first", first.into());
            }
            Reader::Endless(table, ms) => {
                let _bytes = cx.map(&table)?;
                std::thread::sleep(Duration::from_millis(ms));
                cx.add("reads", 1);
                cx.spawn(&Reader::Endless(table, ms))?;
            }
            Reader::Hot(table, 0) => {
                cx.map(&table)?;
                std::thread::sleep(Duration::from_millis(50));
                cx.add(&std::process::id().to_string(), 1);
            }
            Reader::Hot(table, readers) => {
                let reader = Reader::Hot(table, 0);
                (0..readers).try_for_each(|_| cx.spawn_at(Place::Key(0), &reader))?
            }
            Reader::SpoilKept(gate) => {
                let is_first = gate.arrived().is_empty();
                gate.pass();
                if let Some(bytes) = cx.kept::<OnceLock<Mapped>>().get().filter(|_| is_first) {
                    cut_short(&bytes.path().unwrap(), bytes.len() as u64 - 1)?;
                }
            }
            Reader::ReadKept(table) => {
                let (kept, new) = (cx.kept::<OnceLock<Mapped>>(), cx.map(&table)?);
                let bytes = kept.get_or_init(|| new);
                cx.add("wrong", (**bytes != pattern(bytes.len())).into());
            }
            Reader::KeepCopy(gate, table) => {
                let (bytes, is_first) = (cx.map(&table)?, gate.arrived().is_empty());
                gate.pass();
                if is_first {
                    cut_short(&bytes.path().unwrap(), bytes.len() as u64 - 1)?;
                }
                let kept = cx.kept::<OnceLock<Vec<u8>>>();
                cx.add("wrong", (*kept.get_or_init(|| bytes.to_vec()) != pattern(MB)).into());
            }
            Reader::Vandal(gate, table, len) => {
                let (bytes, is_first) = (cx.map(&table)?, gate.arrived().is_empty());
                gate.pass();
                if is_first {
                    cut_short(&bytes.path().unwrap(), len)?;
                }
                cx.add("wrong", (*bytes != pattern(bytes.len())).into());
            }
        }
        Ok(())
    }
}

/// Does what the kernel would allow after 45 s: takes this process's lease away, and cuts the file.
fn cut_short(path: &Path, len: u64) -> std::io::Result<()> {
    let descriptor = path.file_name().unwrap().to_str().unwrap().parse().unwrap();
    // SAFETY: the call touches no memory.
    unsafe { libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_UNLCK) };
    fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
    fs::File::options().write(true).open(path)?.set_len(len)
}

pub fn put(client: &Client, tables: usize, len: usize) -> Vec<TableRef> {
    (0..tables).map(|_| client.put(pattern(len)).unwrap()).collect()
}

/// Runs `tasks` tasks that each hold three of twelve tables.
fn hold_three_each(flags: &str, tasks: u64) {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, &format!("--banks 1 {flags}"));
    hold_three_each_on(&up.client(), 2 * MB, tasks);
}

pub fn hold_three_each_on(client: &Client, len: usize, tasks: u64) {
    let (tables, mut rng) = (put(client, 12, len), seeded());
    let sets = (0..tasks).map(|_| {
        let mut set = rng.choose_multiple(tables.iter().cloned(), 3);
        rng.shuffle(&mut set);
        Reader::Hold(set)
    });
    let status = done(&client.submit("job", &Reader::Many(sets.collect())).unwrap());
    assert_eq!((status.counters["sets"], status.counters["wrong"]), (tasks, 0));
}

#[test]
fn tasks_that_each_fit_in_memory_all_finish() {
    hold_three_each("--workers 1 --slots 16 --memory-budget 8MB", 192);
}

#[test]
fn tasks_that_each_only_just_fit_on_the_machine_all_finish() {
    hold_three_each("--workers 4 --slots 4 --memory-budget 1MB --cache-disk-budget 6MB", 48);
}

#[test]
fn a_rare_reader_goes_to_a_large_table_and_fetches_a_small_one() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let client = up.client();
    // Each of these stands for a machine, since it shares its cache with nobody.
    let machine = |n: u32| {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "tasks::worker_program", "--ignored", "--nocapture"]);
        let command = command.env("ALLBACK_JOIN", &up.join);
        Process::start(command.env("ALLBACK_CACHE_NAME", n.to_string()))
    };
    let _machines: Vec<_> = (0..5).map(machine).collect();
    eventually("all have joined", || total(&client, |bank| bank.workers.len() as u64) == 8);
    let moves = |len: usize| {
        let job = |n| {
            let line = Reader::Rare(client.put(pattern(len)).unwrap(), 20, 0);
            let counters = done(&client.submit(&format!("{len} {n}"), &line).unwrap()).counters;
            assert_eq!(counters["wrong"], 0);
            counters["moved"]
        };
        (0..8).map(job).sum::<u64>()
    };
    assert!(moves(64 * MB) > 0);
    assert_eq!(moves(1000), 0);
}

#[test]
fn a_reader_that_goes_to_a_table_finds_a_saved_copy_there_at_any_bank() {
    let (turn, this) = (Turn::take(), std::env::current_exe().unwrap());
    let worker =
        "ALLBACK_CACHE_NAME=$ALLBACK_DOMAIN exec $0 --exact tasks::worker_program --ignored";
    let program = ["sh", "-c", worker, this.to_str().unwrap()];
    let up = Up::with_program(&turn, "--banks 2 --workers 12 --slots 1", &program);
    let client = up.client();
    let moves = (0..100).filter_map(|n| {
        let line = Reader::Rare(client.put(pattern(32 * MB)).unwrap(), 20, 0);
        let counters = done(&client.submit(&n.to_string(), &line).unwrap()).counters;
        (counters["moved"] == 1).then_some(counters["saved_here"])
    });
    // By chance three would. A few may not, as when the banks have yet to meet.
    let found: u64 = moves.take(12).sum();
    assert!(found >= 9, "{found} of 12");
}

#[test]
fn a_task_whose_tables_could_never_fit_fails_its_job() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 1 --memory-budget 4MB --cache-disk-budget 5MB";
    let up = Up::with_test_tasks(&turn, flags);
    let client = up.client();
    let reason = failure(&client.submit("job", &Reader::Hold(put(&client, 5, 2 * MB))).unwrap());
    assert!(reason.contains("at once") && reason.contains("disk"), "{reason}");
}

#[test]
fn a_task_can_map_more_than_the_memory_budget() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --memory-budget 8MB");
    let client = up.client();
    let tables = [put(&client, 5, 2 * MB), put(&client, 1, 20 * MB)].concat();
    let status = done(&client.submit("job", &Reader::Hold(tables)).unwrap());
    assert_eq!(status.counters["wrong"], 0);
    let peak = total(&client, |bank| bank.workers[0].usage.peak_memory_bytes);
    assert!(peak <= 8 * MB as u64, "{peak}");
}

#[test]
fn copies_on_disk_leave_a_worker_some_descriptors() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let (mut reader, client) = (crate::time_limits::lone_worker(&up), up.client());
    // SAFETY: this is a plain system call.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(&mut reader, || {
            libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: 128, rlim_max: 128 });
            Ok(())
        })
    };
    let _reader = Process::start(reader.env("ALLBACK_MEMORY_BUDGET", "0"));
    let status = done(&client.submit("job", &Reader::Hold(put(&client, 200, 300_000))).unwrap());
    assert_eq!(status.counters["wrong"], 0);
}

#[test]
fn a_worker_that_maps_more_tables_than_it_may_open_files_keeps_to_its_budget() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let (mut reader, client) = (crate::time_limits::lone_worker(&up), up.client());
    // SAFETY: this is a plain system call.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(&mut reader, || {
            libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: 256, rlim_max: 256 });
            Ok(())
        })
    };
    let _reader = Process::start(reader.env("ALLBACK_MEMORY_BUDGET", "0"));
    let tables = put(&client, 300, 300_000);
    let status = done(&client.submit("job", &Reader::Hold(tables.clone())).unwrap());
    assert_eq!(status.counters["wrong"], 0);
    let on_disk =
        || total(&client, |bank| bank.workers.iter().map(|it| it.usage.overflow_bytes).sum());
    eventually("most are cached on disk", || on_disk() > 280 * 300_000);
}

#[test]
fn keyed_readers_fetch_each_table_once_for_the_machine() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 12 --slots 2");
    for puts in [0, 2] {
        let size = format!("--tables 4 --table-bytes 8MB --tasks 20000 --pending-puts {puts}");
        let report = up.run(&format!("bench library {size} --json")).json();
        assert!(report["bytes_fetched"].as_u64() <= report["bytes_needed"].as_u64(), "{report}");
    }
}

/// A table whose only copy is on a worker that is paused, and more workers of one slot on its machine.
struct OutOfReach {
    up: Up,
    client: Client,
    table: TableRef,
    readers: Vec<Process>,
}

impl OutOfReach {
    fn new(turn: &Turn, len: usize, readers: usize) -> OutOfReach {
        // The keeper knows none of these tasks. If it filled the cache itself, a test that pauses
        // the filler would pause the only copy too, and nobody could take over.
        let up = Up::new(turn, "--banks 1 --workers 1");
        let client = up.client();
        let table = client.put(pattern(len)).unwrap();
        signal(up.pids("worker")[0], libc::SIGSTOP);
        let reader = |_| {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command.args(["--exact", "tasks::worker_program", "--ignored", "--nocapture"]);
            Process::start(command.env("ALLBACK_JOIN", &up.join).env("ALLBACK_SLOTS", "1"))
        };
        let readers: Vec<_> = (0..readers).map(reader).collect();
        eventually("only the readers are live", || {
            let workers = client.status().unwrap().banks.remove(0).workers.into_iter();
            let pids: Vec<_> = workers.map(|worker| worker.pid).collect();
            pids.len() == readers.len() && readers.iter().all(|it| pids.contains(&it.pid()))
        });
        OutOfReach { up, client, table, readers }
    }

    fn bring_back(&self) {
        signal(self.up.pids("worker")[0], libc::SIGCONT);
    }
}

fn open_gate(turn: &Turn, name: &str) -> Gate {
    let gate = Gate::new(turn, name);
    gate.open();
    gate
}

#[test]
fn a_task_that_waits_for_bytes_leaves_its_slot_and_ends_when_it_is_cancelled() {
    let turn = Turn::take();
    let cluster = OutOfReach::new(&turn, MB, 1);
    let (before, after) = (open_gate(&turn, "before"), open_gate(&turn, "after"));
    let task = Reader::Between(before.clone(), cluster.table.clone(), after.clone());
    let waiting = cluster.client.submit("waiting", &task).unwrap();
    before.first_arrival();
    done(&cluster.client.submit("other", &Reader::Compute(None, 0)).unwrap());
    assert!(after.arrived().is_empty());
    waiting.cancel().unwrap();
    within(2, "the task has given up", || !after.arrived().is_empty());
    cluster.bring_back();
}

#[test]
fn tasks_that_have_their_bytes_wait_for_a_slot() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 1");
    let client = up.client();
    let tables = put(&client, 8, 2 * MB).into_iter();
    let tasks = tables.flat_map(|table| [Some(table), None]).map(|it| Reader::Compute(it, 20));
    let status = done(&client.submit("job", &Reader::Many(tasks.collect())).unwrap());
    assert_eq!((status.counters["computed"], status.counters["at_once"]), (16, 1));
}

#[test]
fn a_task_may_hold_a_lock_while_it_waits_for_bytes() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 1");
    let client = up.client();
    let tasks = vec![Reader::Locked(client.put(pattern(20 * MB)).unwrap()); 4];
    done(&client.submit("job", &Reader::Many(tasks)).unwrap());
}

#[test]
fn another_worker_takes_over_from_one_that_dies_or_pauses_while_it_fills_the_cache() {
    for fault in [libc::SIGKILL, libc::SIGSTOP] {
        // A busy machine may keep this thread off its core for the whole of a fill.
        assert!((0..5).any(|_| strikes_a_filler(fault)), "no filler was ever seen");
    }
}

/// Sends `fault` to the worker that fills the cache. Says no if the table was there before that was seen.
fn strikes_a_filler(fault: i32) -> bool {
    let turn = Turn::take();
    let cluster = OutOfReach::new(&turn, 200 * MB, 2);
    let (before, after) = (open_gate(&turn, "before"), open_gate(&turn, "after"));
    let task = Reader::Between(before.clone(), cluster.table.clone(), after.clone());
    let job = cluster.client.submit("job", &Reader::Many(vec![task; 10])).unwrap();
    eventually("both readers wait", || before.arrived().len() == 2);
    let maps = |pid| fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
    let fills =
        |pid: &u32| maps(*pid).lines().any(|it| it.contains("rw-s") && it.contains("memfd:table"));
    let workers = || cluster.readers.iter().map(Process::pid).chain(cluster.up.pids("worker"));
    let workers: Vec<_> = workers().collect();
    cluster.bring_back();
    let filler = loop {
        if let Some(&filler) = workers.iter().find(|pid| fills(pid)) {
            break filler;
        }
        if !after.arrived().is_empty() {
            return false;
        }
    };
    signal(filler, fault);
    assert_eq!(done(&job).counters["wrong"], 0);

    signal(filler, libc::SIGCONT);
    job.delete().unwrap();
    drop((job, cluster.table));
    within(30, "no copy is left", || workers.iter().all(|&pid| !maps(pid).contains("memfd:table")));
    true
}

#[test]
fn a_mapped_file_that_is_cut_short_costs_only_a_rerun() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --memory-budget 0");
    let client = up.client();
    let log = || fs::read_to_string(up.dir.join("logs/worker-0.log")).unwrap();
    // Within its last page the task reads zeros. Before that, it cannot go on.
    for (len, is_fatal) in [(MB as u64 - 1, false), (0, true)] {
        let gate = open_gate(&turn, &len.to_string());
        let task = Reader::Vandal(gate.clone(), client.put(pattern(MB)).unwrap(), len);
        assert_eq!(done(&client.submit(&len.to_string(), &task).unwrap()).counters["wrong"], 0);
        assert_eq!(gate.arrived().len(), 1 + usize::from(is_fatal));
        assert_eq!(log().contains("the file was cut short"), is_fatal);
    }
}

#[test]
fn a_mapping_that_is_kept_and_then_changed_misleads_no_later_run() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --memory-budget 0");
    let client = up.client();
    let read = Reader::ReadKept(client.put(pattern(MB)).unwrap());
    done(&client.submit("keep", &read).unwrap());
    done(&client.submit("spoil", &Reader::SpoilKept(open_gate(&turn, "gate"))).unwrap());
    assert_eq!(done(&client.submit("read", &read).unwrap()).counters["wrong"], 0);
}

#[test]
fn what_a_misled_run_has_kept_misleads_no_later_one() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --memory-budget 0");
    let client = up.client();
    let task = Reader::KeepCopy(open_gate(&turn, "gate"), client.put(pattern(MB)).unwrap());
    assert_eq!(done(&client.submit("job", &task).unwrap()).counters["wrong"], 0);
}

/// Runs `library` on twelve workers of one slot that each have a cache of their own.
fn library_on_twelve_machines(flags: &str, size: &str) -> impl Fn(&str) -> f64 + use<> {
    let turn = Turn::take();
    let worker = format!("ALLBACK_CACHE_NAME=$ALLBACK_DOMAIN exec {ALLBACK} worker {flags}");
    let up = Up::with_program(&turn, "--banks 1 --workers 12 --slots 1", &["sh", "-c", &worker]);
    let report = up.run(&format!("bench library {size} --json")).json();
    move |figure| report[figure].as_f64().unwrap()
}

#[test]
fn keyed_readers_stay_with_their_table_while_that_is_quicker_than_a_fetch() {
    let figure =
        library_on_twelve_machines("", "--tables 2 --table-bytes 100MB --tasks 200 --task-ms 2");
    assert!(figure("bytes_fetched") <= 2.0 * figure("bytes_needed"), "{}", figure("bytes_fetched"));
}

#[test]
fn a_key_that_is_hot_with_real_work_spreads() {
    let figure =
        library_on_twelve_machines("", "--tables 1 --table-bytes 10MB --tasks 1200 --task-ms 50");
    assert!(
        figure("read_seconds") < 20.0,
        "{} s, where one worker takes 60",
        figure("read_seconds")
    );
}

#[test]
fn the_readers_of_a_hot_table_are_dealt_to_the_workers_of_other_banks() {
    let program = std::env::current_exe().unwrap().display().to_string();
    for cache in ["shared", "$ALLBACK_DOMAIN"] {
        let turn = Turn::take();
        let worker = format!(
            "ALLBACK_CACHE_NAME={cache} exec {program} --exact tasks::worker_program --ignored"
        );
        let up = Up::with_program(&turn, "--banks 2 --workers 4 --slots 1", &["sh", "-c", &worker]);
        let client = up.client();
        let job = client.submit("hot", &Reader::Hot(client.put(pattern(4 * MB)).unwrap(), 200));
        let counters = done(&job.unwrap()).counters;
        assert!(counters.values().filter(|&&runs| runs >= 10).count() > 2, "{counters:?}");
    }
}

#[test]
fn readers_that_wait_for_bytes_in_their_slots_are_not_taken_for_slow() {
    let size = "--tables 2 --table-bytes 100MB --tasks 200 --task-ms 2";
    let figure = library_on_twelve_machines("--waiting-tasks 0", size);
    assert!(figure("bytes_fetched") <= 2.0 * figure("bytes_needed"), "{}", figure("bytes_fetched"));
}

/// A line of 300 tasks passes a table from worker to worker. A few late ones map it, and note in `$1` that they ask.
const SELDOM_READS: &str = r#"echo allback 2 hop
while read -r _ n _ tables _ left; do
    if [ "$tables" = 0 ]; then echo "$n put 40000000"; head -c 40000000 /dev/zero; read -r _; fi
    if [ "$left" -lt 100 -a $((left % 10)) = 0 ]; then
        echo "$left" >> "$1"; echo "$n map 0"; read -r _ _ _ path || exit
        echo "$n add bytes $(wc -c < "$path")"
    fi
    [ "$left" = 0 ] || echo "$n spawn hop tables=0 key=$left : $((left - 1))"
    echo "$n done"
done
"#;

#[test]
fn a_provers_task_that_seldom_reads_goes_to_its_table() {
    let turn = Turn::take();
    let (up, asked) = (Up::new(&turn, "--banks 1 --workers 3"), turn.path("asked"));
    let _provers = [0, 1, 2, 3].map(|n| {
        let cache = format!("ALLBACK_CACHE_NAME=prover{n}");
        let mut worker = up.command(&format!("{cache} worker --slots 1"));
        Process::start(worker.args(["--", "sh", "-c", SELDOM_READS, "sh"]).arg(&asked))
    });
    let (client, mut names) = (up.client(), 0..);
    // On a busy machine a run may have taken so long that the fetch is the cheaper.
    eventually("a task has asked again elsewhere", || {
        std::fs::write(&asked, "").unwrap();
        let job = client.submit_json(&names.next().unwrap().to_string(), "hop", "300").unwrap();
        assert_eq!(done(&job).counters["bytes"], 10 * 40_000_000);
        std::fs::read_to_string(&asked).unwrap().lines().count() > 10
    });
}
