//! Jobs leave their clusters for a folder or an S3 server, and go on in others.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use allback::{Client, Context, Job, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::s3_server::{S3Server, SECRET};
use crate::tasks::{Do, Gate, pattern};

pub const SMALL: &str = "--banks 1 --replicas 1 --workers 2 --slots 2";
pub const LARGE: &str = "--banks 2 --workers 4 --slots 2";
const DEPTH: u32 = 6;
/// Some share an object, one fills several, and two have the same bytes.
const SIZES: [usize; 7] = [0, 1, 5000, 5000, 300_000, 15 << 20, (33 << 20) + 7];
const THROUGH_THE_CLIENT: &str = "go through this machine";

/// Adds up the numbers of a tree's leaves in scopes. Each level wraps the table of the one above in one of its own.
#[derive(Serialize, Deserialize)]
pub enum Quest {
    Split {
        depth: u32,
        number: u64,
        trail: TableRef,
        gate: Gate,
    },
    Join,
    /// Emits a table of so many more levels, and then waits.
    Wrap {
        levels: u64,
        inner: Vec<TableRef>,
        gate: Gate,
    },
}

impl Task for Quest {
    const NAME: &'static str = "quest";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if let Quest::Wrap { levels, mut inner, gate } = self {
            let Some(levels) = levels.checked_sub(1) else {
                return Ok(cx.emit(&inner[0]).and(cx.spawn(&Do::Wait(gate)))?);
            };
            for n in 0..15 {
                inner.push(cx.put(format!("{levels} {n}"))?);
            }
            let inner = vec![cx.put_with(levels.to_string(), &inner)?; 2];
            return Ok(cx.spawn_at(Place::Away(levels), &Quest::Wrap { levels, inner, gate })?);
        }
        let &Quest::Split { depth, number, ref trail, ref gate } = &self else {
            let sum: u64 = cx.results::<u64>()?.into_iter().sum();
            return Ok(cx.emit(&sum)?);
        };
        if depth == DEPTH && number % 4 == 0 && !gate.is_open() {
            std::thread::sleep(Duration::from_millis(20));
            return Ok(cx.spawn(&self)?);
        }
        cx.add("nodes", 1);
        if depth < DEPTH {
            let trail = cx.put_with(number.to_string(), std::slice::from_ref(trail))?;
            return cx.scope(&Quest::Join, |cx| {
                for number in [2 * number, 2 * number + 1] {
                    let (depth, trail, gate) = (depth + 1, trail.clone(), gate.clone());
                    cx.spawn_at(Place::Away(number), &Quest::Split { depth, number, trail, gate })?;
                }
                Ok(())
            });
        }
        let mut table = trail.clone();
        for up in 1..=DEPTH {
            assert_eq!(*cx.map(&table)?, *(number >> up).to_string().as_bytes());
            table = cx.references(&table)?.remove(0);
        }
        if number == 0 {
            for inner in cx.references(&table)? {
                cx.spawn(&Do::Read(inner))?;
            }
        }
        Ok(cx.emit(&number)?)
    }

    /// Or else the leaves that wait would keep all others from running.
    fn priority(&self) -> i32 {
        -i32::from(matches!(self, Quest::Split { depth: DEPTH, number, .. } if number % 4 == 0))
    }
}

/// Submits the job `quest`, which cannot end before the gate opens.
pub fn begin(turn: &Turn, client: &Client) -> (Job, Gate) {
    let (gate, library) =
        (Gate::new(turn, "gate"), SIZES.map(|it| client.put(pattern(it)).unwrap()));
    let trail = client.put_with("library", &library).unwrap();
    let first = Quest::Split { depth: 0, number: 0, trail, gate: gate.clone() };
    let job = client.submit("quest", &first).unwrap();
    eventually("it is under way", || job.status().unwrap().tally.finished > 20);
    (job, gate)
}

#[track_caller]
pub fn expect_the_answer(up: &Up) {
    let client = up.client();
    let (job, leaves) = (client.job("quest").unwrap(), 1 << DEPTH);
    let counters = done(&job).counters;
    assert_eq!(counters["nodes"], 2 * leaves - 1);
    assert_eq!(counters["bytes"], SIZES.iter().sum::<usize>() as u64);
    let results: Result<Vec<u64>, _> = job.results().collect();
    assert_eq!(results.unwrap(), [leaves * (leaves - 1) / 2]);
    up.expect_no_tables(&client);
}

/// Ends a cluster for good, and starts another.
pub fn replace(up: Up, turn: &Turn, flags: &str) -> Up {
    destroy(up);
    Up::with_test_tasks(turn, flags)
}

pub fn destroy(Up { process, dir, .. }: Up) {
    signal(process.pid(), libc::SIGTERM);
    process.finish();
    fs::remove_dir_all(dir).unwrap();
}

/// A command in the test's folder, where the place is called `copy`.
pub fn command(up: &Up, args: &str) -> Command {
    let mut command = up.command(&format!("{args} --json"));
    command.current_dir(up.dir.parent().unwrap());
    command
}

pub fn ask(up: &Up, args: &str) -> Ran {
    run(&mut command(up, args))
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let mut files =
        Vec::from_iter(entries.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }));
    files.sort();
    files
}

pub fn large_files(folder: &Path) -> Vec<PathBuf> {
    files(folder).into_iter().filter(|it| it.metadata().unwrap().len() > 8 << 20).collect()
}

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_job_moves_through_clusters_of_other_sizes_and_every_repeat_is_harmless() {
    let turn = Turn::take();
    let mut up = Up::with_test_tasks(&turn, LARGE);
    let gate = begin(&turn, &up.client()).1;
    for flags in [SMALL, "--banks 3 --replicas 1 --workers 3 --slots 2"] {
        let first = ask(&up, "suspend quest --to copy").json();
        let written = files(&turn.path("copy"));
        assert_eq!(ask(&up, "suspend quest --to copy/").json(), first);
        assert_eq!(files(&turn.path("copy")), written);
        ask(&up, "suspend quest --to other").assert_error("has ended as suspended to");
        let status = ask(&up, "wait quest").json_lines(9).pop().unwrap();
        assert_eq!((&status["verdict"], &status["place"]), (&"suspended".into(), &first["place"]));
        let results = Vec::from_iter(up.client().job("quest").unwrap().results::<u64>());
        assert!(matches!(results[..], [Err(allback::Error::Suspended(_))]), "{results:?}");
        let lemmas = Vec::from_iter(up.client().job("quest").unwrap().lemmas::<u64>());
        assert!(matches!(lemmas.last(), Some(Err(allback::Error::Suspended(_)))), "{lemmas:?}");
        up.expect_no_tables(&up.client());

        up = replace(up, &turn, flags);
        assert_eq!(ask(&up, "resume copy").json()["id"], ask(&up, "resume copy").json()["id"]);
    }
    let client = up.client();
    client.suspend("quest", turn.path("copy")).unwrap();
    client.resume(turn.path("copy")).unwrap();
    gate.open();
    expect_the_answer(&up);
    assert_eq!(
        ask(&up, "resume copy --wait").json()["id"],
        client.job("quest").unwrap().id().to_string()
    );
}

#[test]
fn backups_reuse_what_is_sound_and_outlive_the_cluster() {
    let turn = Turn::take();
    let (up, copy) = (Up::with_test_tasks(&turn, SMALL), turn.path("copy"));
    let gate = begin(&turn, &up.client()).1;
    ask(&up, "suspend quest --to copy --keep-running").json();
    let first = large_files(&copy);
    assert_eq!(first.len(), 3);
    flip_a_bit(&first[0]);
    fs::write(copy.join("objects/notes"), "not ours").unwrap();
    ask(&up, "suspend quest --to copy --keep-running").json();
    let second = large_files(&copy);
    assert!(second.len() == 3 && !second.contains(&first[0]), "{second:?}");
    assert!(first.iter().any(|it| second.contains(it)) && copy.join("objects/notes").exists());

    up.client().submit("other", &Do::Wait(gate.clone())).unwrap();
    ask(&up, "suspend other --to copy").assert_error("belongs to another job");
    ask(&up, "resume copy").assert_error("under that name");
    gate.open();
    expect_the_answer(&up);
    ask(&up, "suspend quest --to copy").assert_error("has ended as done");
    assert_eq!(ask(&up, "resume copy --name again --wait").json()["counters"]["nodes"], 127);

    let up = replace(up, &turn, LARGE);
    ask(&up, "resume copy").json();
    expect_the_answer(&up);
}

#[test]
fn a_damaged_or_partial_copy_is_refused_and_leaves_nothing() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let client = up.client();
    let (job, gate) = begin(&turn, &client);
    ask(&up, "suspend quest --to copy").json();
    job.delete().unwrap();
    gate.open();
    for file in files(&turn.path("copy")) {
        let name = file.file_name().unwrap().to_str().unwrap();
        flip_a_bit(&file);
        ask(&up, "resume copy --wait").assert_error(name);
        flip_a_bit(&file);
        fs::rename(&file, turn.path("aside")).unwrap();
        let is_object = file.parent().unwrap().ends_with("objects");
        ask(&up, "resume copy --wait").assert_error(if is_object { name } else { "no whole copy" });
        fs::rename(turn.path("aside"), &file).unwrap();
        assert!(client.jobs().unwrap().is_empty());
    }
    ask(&up, "resume nowhere").assert_error("nowhere");
    up.expect_no_tables(&client);
    ask(&up, "resume copy").json();
    expect_the_answer(&up);
}

#[test]
fn a_suspend_that_is_killed_leaves_the_job_running_and_no_copy() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let (job, gate) = begin(&turn, &up.client());
    // It cannot finish without the tables.
    let workers = up.pids("worker");
    workers.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    let mut suspend = command(&up, "suspend quest --to copy --grace 0");
    let suspend = Process::start(suspend.stderr(fs::File::create(turn.path("log")).unwrap()));
    eventually("it has its cut, and waits for a table", || {
        fs::read_to_string(turn.path("log")).unwrap().contains("table")
    });
    drop(suspend);
    workers.iter().for_each(|&pid| signal(pid, libc::SIGCONT));

    ask(&up, "resume copy --name again").assert_error("no whole copy");
    assert_eq!(job.status().unwrap().verdict, None);
    gate.open();
    expect_the_answer(&up);
}

#[test]
fn workers_leaders_and_the_client_may_die_while_tables_are_on_their_way() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, LARGE);
    let client = up.client();
    let gate = begin(&turn, &client).1;
    let mut suspend = Process::capture(&mut command(&up, "suspend quest --to copy"));
    eventually("it writes", || {
        !files(&turn.path("copy/objects")).is_empty() || !suspend.is_running()
    });
    signal(up.pids("worker")[1], libc::SIGKILL);
    up.kill_worker_and_leader(&client, 0, 0);
    suspend.finish().json();
    drop(client);

    let up = replace(up, &turn, LARGE);
    let client = up.client();
    // Too few are left to save a table, so the first resume gets no further than their accounts.
    let workers = up.pids("worker");
    workers[1..].iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    let resume = Process::capture(&mut command(&up, "resume copy"));
    eventually("it makes tables", || total(&client, |bank| bank.tables_live) > 0);
    drop(resume);
    workers.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    up.expect_no_tables(&client);

    let mut resume = Process::capture(&mut command(&up, "resume copy"));
    eventually("it saves tables", || up.table_files() > 0 || !resume.is_running());
    signal(workers[1], libc::SIGKILL);
    up.kill_worker_and_leader(&client, 0, 0);
    resume.finish().json();
    gate.open();
    expect_the_answer(&up);
}

#[test]
fn a_job_is_suspended_while_every_worker_has_notice_and_no_free_slot() {
    let turn = Turn::take();
    let flags = "ALLBACK_DRAIN_TIMEOUT=5m --banks 1 --replicas 1 --workers 3 --slots 1";
    let up = Up::with_test_tasks(&turn, flags);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let read =
        |len| Do::All(vec![Do::Wait(gate.clone()), Do::Read(client.put(pattern(len)).unwrap())]);
    let first = Do::All(SIZES.map(|len| Do::Spawn(read(len).into())).into());
    client.submit("busy", &first).unwrap();
    drop(first);
    eventually("every slot is taken", || gate.arrived().len() == 3);
    let workers = up.pids("worker");
    workers.iter().for_each(|&pid| signal(pid, libc::SIGTERM));

    ask(&up, "suspend busy --to copy --grace 500ms").json();
    // A run keeps its tables until it returns, even if it can no longer count.
    gate.open();
    eventually("nothing keeps the workers", || workers.iter().all(|&pid| is_gone(pid)));
    drop(client);
    let status = ask(&replace(up, &turn, SMALL), "resume copy --wait").json();
    assert_eq!(status["counters"]["bytes"], SIZES.iter().sum::<usize>());
}

#[test]
fn workers_move_the_tables_if_they_share_the_folder_and_else_the_client_does() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let gate = begin(&turn, &up.client()).1;
    let is_by_the_client = |args: &str| {
        let ran = ask(&up, args);
        ran.json();
        ran.stderr.contains(THROUGH_THE_CLIENT)
    };
    // On a machine that is overloaded, the workers may all be silent for too long.
    let mut names = (0..).map(|n| format!("shared-{n}"));
    eventually("the workers do it all", || {
        let name = names.next().unwrap();
        !is_by_the_client(&format!("suspend quest --to {name} --keep-running"))
            && !is_by_the_client(&format!("resume {name} --name {name}"))
    });
    // Each process has another folder under this path.
    assert!(is_by_the_client("suspend quest --to /proc/self/cwd/copy"));
    assert!(is_by_the_client("resume /proc/self/cwd/copy"));
    gate.open();
    expect_the_answer(&up);
}

#[test]
fn workers_with_a_replica_of_the_place_do_not_vouch_for_its_objects() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let gate = begin(&turn, &up.client()).1;
    // The workers have this test's working folder, and the command has another.
    let (replica, real) = (tempfile::tempdir_in(".").unwrap(), turn.path("real"));
    let name = replica.path().file_name().unwrap().to_str().unwrap();
    let ask = |args: &str| run(command(&up, args).current_dir(&real)).json();
    fs::create_dir(&real).unwrap();
    ask(&format!("suspend quest --to {name} --keep-running"));
    run(Command::new("cp").arg("-r").arg(real.join(name)).arg("."));
    flip_a_bit(&large_files(&real)[0]);
    ask(&format!("suspend quest --to /proc/self/cwd/{name}"));
    ask(&format!("resume {name}"));
    gate.open();
    expect_the_answer(&up);
}

#[test]
fn a_job_goes_on_if_its_place_is_unusable_or_it_has_an_object_with_a_clean_up() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let object = client.put_object("elsewhere", &Do::Count).unwrap();
    let outer = client.put_with(pattern(9), &[object]).unwrap();
    let job =
        client.submit("job", &Do::All(vec![Do::Wait(gate.clone()), Do::Read(outer)])).unwrap();
    fs::write(turn.path("file"), "").unwrap();
    ask(&up, "suspend job --to file").assert_error("Not a directory");
    ask(&up, "suspend job --to ftp://host/x").assert_error("s3://BUCKET");
    ask(&up, "suspend typo --to copy").assert_error("no such job");
    ask(&up, "suspend job --to copy --grace 0").assert_error("clean-up");
    assert_eq!(files(&turn.path("copy")), [] as [PathBuf; 0]);
    gate.open();
    assert_eq!(done(&job).counters["bytes"], 9);
}

#[test]
fn a_shipped_program_travels_along_and_can_be_mended_on_the_way() {
    let turn = Turn::take();
    let prover = |fifth| {
        format!(
            "#!/bin/sh\necho allback 2 count\nwhile read -r _ id _ _ _ n; do\n\
             if [ $n = 5 ]; then {fifth}; fi\n\
             echo $id add total $n; [ $n = 0 ] || echo $id spawn count : $((n - 1)); echo $id done\ndone\n"
        )
    };
    fs::write(turn.path("broken"), prover("echo $id error : no; continue")).unwrap();
    fs::write(turn.path("mended"), prover("true")).unwrap();
    let flags = format!("--allow-programs {SMALL}");
    let up = Up::new(&turn, &flags);
    ask(&up, "submit job count 10 --program broken --on-failure park --wait").json_lines(5);
    for _ in 0..2 {
        ask(&up, "retry job --program broken").json();
    }
    ask(&up, "suspend job --to copy").json();
    ask(&up, "retry job").assert_error("allback resume");
    destroy(up);
    fs::remove_file(turn.path("broken")).unwrap();

    let up = Up::new(&turn, &flags);
    let stalled = ask(&up, "resume copy --name as-it-was --wait").json_lines(5).pop().unwrap();
    assert_eq!(stalled["parked"]["tasks"], 1);
    ask(&up, "cancel as-it-was").json();
    ask(&up, "resume copy --name as-it-was --program mended").assert_error("delete that job first");
    ask(&up, "resume copy --program mended").json();
    assert_eq!(done(&up.client().job("job").unwrap()).counters["total"], 55);
    ask(&up, "resume copy --program mended").json();
    fs::write(turn.path("other"), prover("false")).unwrap();
    ask(&up, "resume copy --program other").assert_error("delete that job first");
}

#[test]
fn commands_that_overlap_all_succeed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let gate = begin(&turn, &up.client()).1;
    for args in ["suspend quest --to copy --keep-running", "suspend quest --to copy", "resume copy"]
    {
        let all = [(); 3].map(|()| Process::capture(&mut command(&up, args)));
        all.into_iter().for_each(|it| _ = it.finish().json());
    }
    gate.open();
    expect_the_answer(&up);
}

#[test]
fn a_deep_and_wide_structure_of_small_tables_comes_back_as_it_was() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, LARGE);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let job = client.submit("job", &Quest::Wrap { levels: 100, inner: Vec::new(), gate }).unwrap();
    let read = |client: &Client, job: Job| {
        let tables = client.read_nested(&job.results().next().unwrap().unwrap()).unwrap();
        // Positions depend on the order in which the homes answer.
        let bytes = |&at: &usize| tables[at].bytes.clone();
        BTreeSet::from_iter(
            tables
                .iter()
                .map(|it| (it.bytes.clone(), Vec::from_iter(it.references.iter().map(bytes)))),
        )
    };
    let before = read(&client, job);
    assert_eq!(before.len(), 100 * 16);
    client.back_up("job", turn.path("copy")).unwrap();
    assert!(files(&turn.path("copy")).len() < 20);
    drop(client);

    let up = replace(up, &turn, SMALL);
    let client = up.client();
    assert!(read(&client, client.resume(turn.path("copy")).unwrap()) == before);
}

#[test]
fn a_job_moves_through_an_s3_server_whose_secret_is_saved_and_shown_nowhere() {
    let turn = Turn::take();
    let (s3, up) = (S3Server::start(&turn), Up::with_test_tasks(&turn, LARGE));
    let ask = |up: &Up, args: &str, secret: &str| {
        let mut command = command(up, &format!("{args} --log debug"));
        let ran = run(s3.point(&mut command).env("AWS_SECRET_ACCESS_KEY", secret));
        assert!(!ran.stdout.contains(secret) && !ran.stderr.contains(secret), "{ran:#?}");
        ran
    };
    let expect_no_secret = |up: &Up| {
        let found = run(Command::new("grep").args(["-rlF", SECRET]).arg(&up.dir));
        assert_eq!(found.stdout, "");
    };
    let names = |folder: &str| {
        let entries = fs::read_dir(s3.bucket.join("a/b").join(folder)).unwrap();
        Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()))
    };
    let gate = begin(&turn, &up.client()).1;
    ask(&up, "suspend quest --to s3://jobs/a/b", "mistaken").assert_error("SignatureDoesNotMatch");
    ask(&up, "suspend quest --to s3://typo/a/b", SECRET).assert_error("NoSuchBucket");
    ask(&up, "resume s3://jobs/a/b", SECRET).assert_error("no whole copy");

    ask(&up, "suspend quest --to s3://jobs/a/b --keep-running", SECRET).json();
    let object = names("objects").remove(0);
    assert!(s3.put(&format!("a/b/objects/{object}"), "damaged"));
    ask(&up, "resume s3://jobs/a/b --name again", SECRET).assert_error(&object);
    ask(&up, "suspend quest --to s3://jobs/a/b", SECRET).json();
    assert!(names("manifests").len() == 1 && !names("objects").contains(&object));
    expect_no_secret(&up);

    let up = replace(up, &turn, SMALL);
    gate.open();
    ask(&up, "resume s3://jobs/a/b/", SECRET).json();
    expect_the_answer(&up);
    expect_no_secret(&up);
}
