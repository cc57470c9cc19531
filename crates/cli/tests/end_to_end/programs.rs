//! Programs that travel with their jobs. Those in Python are tested in `python/tests/test_shipping.py`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::*;

const QUEENS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/prover/queens.c");

/// A prover whose tasks make a binary tree, and whose leaves each count what a file beside it says.
const TREE: &str = r#"#!/bin/sh
echo allback 2 tree fail
while read -r _ id type _ _ depth; do
    if [ "$type" = fail ]; then
        echo "looking at $depth" >&2
        echo "$id error : no luck"
        continue
    elif [ "$depth" = 0 ]; then
        echo "$id add leaves $(cat data/weight)"
    else
        echo "$id spawn tree : $((depth - 1))"
        echo "$id spawn tree : $((depth - 1))"
    fi
    echo $id done
done
"#;

fn write_tree(turn: &Turn, weight: u32) -> PathBuf {
    let folder = turn.path("program");
    fs::create_dir_all(folder.join("data")).unwrap();
    fs::write(folder.join("tree.sh"), TREE).unwrap();
    fs::write(folder.join("data/weight"), weight.to_string()).unwrap();
    folder
}

pub fn ship(up: &Up, words: &str, program: &Path, command: &[&str]) -> Ran {
    let mut submit = up.command(&format!("submit {words}"));
    submit.env("ALLBACK_PROGRAM_DIR", up.dir.join("programs"));
    run(submit.arg("--program").arg(program).arg("--").args(command))
}

fn unpacked(up: &Up) -> usize {
    let folders =
        fs::read_dir(&up.dir).unwrap().flatten().filter_map(|it| it.path().read_dir().ok());
    let names = folders.flatten().flatten().map(|entry| entry.file_name());
    names.filter(|name| name.to_string_lossy().starts_with("allback-program-")).count()
}

#[test]
fn an_executable_counts_queens_while_workers_and_a_leader_are_killed_and_then_goes() {
    let turn = Turn::take();
    let queens = turn.path("queens");
    assert!(
        Command::new("cc").args(["-O2", QUEENS, "-o"]).arg(&queens).status().unwrap().success()
    );
    let up = Up::new(&turn, "--allow-programs --workers 3 --banks 1 --slots 2");
    let client = up.client();
    let limit = time_for_15_queens(|| {
        assert_eq!(ship(&up, "trial board 14", &queens, &[]).code, Some(0));
        client.job("trial").unwrap()
    });
    assert_eq!(ship(&up, "queens board 15", &queens, &[]).code, Some(0));
    fs::remove_file(queens).unwrap();

    let job = client.job("queens").unwrap();
    eventually("the search is under way", || job.status().unwrap().tally.finished > 1000);
    assert!(unpacked(&up) > 0);
    up.kill_worker_and_leader(&client, 0, 0);
    signal(up.pids("worker")[1], libc::SIGKILL);
    let status = done_without_a_stall(&job, limit);
    assert_eq!(status.counters["solutions"], 2_279_184);
    assert!(status.tally.requeued > 0, "the kills came too late");
    within(30, "the files are gone, those of the killed workers too", || unpacked(&up) == 0);
    up.expect_no_tables(&client);
}

#[test]
fn versions_of_a_folder_run_side_by_side_and_outlast_a_restart_of_the_cluster() {
    let turn = Turn::take();
    let flags = "--allow-programs --workers 3 --banks 2 --slots 1";
    let up = Up::new(&turn, flags);
    let tree = |name, weight| {
        ship(&up, &format!("{name} tree 11"), &write_tree(&turn, weight), &["sh", "tree.sh"])
    };
    assert_eq!([tree("one", 1), tree("two", 2), tree("two", 2)].map(|ran| ran.code), [Some(0); 3]);
    tree("two", 3).assert_error("name");
    let pids = [up.pids("worker"), up.pids("bank")].concat();
    drop(up);
    eventually("the cluster is gone", || pids.iter().all(|&pid| is_gone(pid)));

    let up = Up::new(&turn, flags);
    for (name, weight) in [("one", 1), ("two", 2)] {
        assert_eq!(done(&up.client().job(name).unwrap()).counters["leaves"], weight << 11);
    }
}

#[test]
fn a_program_waits_until_an_operator_allows_it_and_explains_its_failures() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--workers 1 --banks 1");
    let (client, folder) = (up.client(), write_tree(&turn, 1));
    ship(&up, "tree tree 3", &folder, &["sh", "tree.sh"]);
    eventually("the wait is explained", || up.run("status").stdout.contains("--allow-programs"));
    assert_eq!(
        (client.job("tree").unwrap().status().unwrap().tally.finished, unpacked(&up)),
        (0, 0)
    );

    // It has no data folder.
    let _worker =
        Process::start(up.command("worker --allow-programs").env("TMPDIR", turn.path("")));
    assert_eq!(done(&client.job("tree").unwrap()).counters["leaves"], 8);

    let subsets = Path::new(ALLBACK).with_file_name("examples/subsets");
    for (job, program, command, words) in [
        (
            "a fail 42",
            &folder,
            &["sh", "tree.sh"][..],
            "task `fail` at depth 0: no luck\n  with the arguments 42",
        ),
        ("b misspelt", &folder, &["sh", "tree.sh"], "no such task type, but only fail, tree"),
        ("c tree", &folder, &["./missing"], "cannot start the prover"),
        ("d subsets", &subsets, &[], "only a prover can be shipped"),
    ] {
        let ran = ship(&up, &format!("{job} --wait"), program, command);
        assert!(ran.code == Some(3) && ran.stdout.contains(words), "{ran:#?}");
    }
    eventually("its standard error is its output", || {
        up.run("logs a")
            .stdout
            .lines()
            .any(|it| it.contains("[fail w0.") && it.ends_with("] looking at 42"))
    });
    ship(&up, "e tree", &turn.path("nothing"), &[]).assert_error("cannot read");
}

#[test]
fn a_disk_that_fails_under_a_program_does_not_fail_its_job() {
    let turn = Turn::take();
    // The disk goes with its thread, so that the folder can be deleted afterwards.
    std::thread::scope(|threads| _ = threads.spawn(|| fail_a_program_s_disk(&turn)));
}

fn fail_a_program_s_disk(turn: &Turn) {
    let (disk, program) = (turn.path("disk"), turn.path("write.sh"));
    if !crate::spill::mount_small_disk(&disk) {
        return eprintln!("skipped: this user may not mount a file system");
    }
    let (dir, once) = (disk.display(), turn.path("once"));
    let script = format!(
        "#!/bin/sh\necho allback 2 write\nwhile read -r _ id _; do\n\
         mkdir {once:?} 2>/dev/null && mount -o remount,ro {dir}\n\
         touch {dir}/note && echo $id done || echo $id 'error : cannot write'\ndone\n"
    );
    fs::write(&program, script).unwrap();
    let up = Up::new(turn, "--allow-programs --workers 1 --banks 1");
    let mut submit = up.command("submit job write 0");
    submit.env("ALLBACK_PROGRAM_DIR", &disk).arg("--program").arg(&program);
    assert_eq!(run(submit.args(["--", "sh", "write.sh"])).code, Some(0));
    let job = up.client().job("job").unwrap();
    eventually("it is said to be hindered", || {
        let status = up.run("status job --json").json();
        !status["verdict"].is_null() || status["waits"][0]["kind"] == "hindered"
    });
    assert_eq!(run(Command::new("mount").args(["-o", "remount,rw"]).arg(&disk)).code, Some(0));
    done(&job);
}

#[test]
fn a_shipped_prover_may_spawn_its_own_type_with_its_version() {
    let turn = Turn::take();
    let program = turn.path("go.sh");
    let script = "echo allback 2 go@2\nwhile read -r _ id _ _ _ n; do\n\
                  [ $n = 1 ] || echo $id 'spawn go@2 : 1'; echo $id done\ndone\n";
    fs::write(&program, script).unwrap();
    let up = Up::new(&turn, "--allow-programs --workers 1 --banks 1");
    assert_eq!(ship(&up, "job go 0", &program, &["sh", "go.sh"]).code, Some(0));
    assert_eq!(done(&up.client().job("job").unwrap()).tally.finished, 2);
}

/// As when Slurm ends an allocation, and signals all of its processes.
#[test]
fn a_run_whose_child_is_stopped_with_its_worker_is_not_charged() {
    let turn = Turn::take();
    let (program, note) = (turn.path("solve.sh"), turn.path("note"));
    let script = format!(
        "echo allback 2 solve\nwhile read -r _ id _; do\n\
         sleep 60 & echo $PPID $! >>{note:?}\n\
         [ $(wc -l <{note:?}) = 4 ] || wait $! && echo $id done || echo $id 'error : no solver'\ndone\n"
    );
    fs::write(&program, script).unwrap();
    let up = Up::new(&turn, "--allow-programs --workers 4 --banks 1");
    assert_eq!(ship(&up, "job solve 0", &program, &["sh", "solve.sh"]).code, Some(0));
    for round in 0..3 {
        let line = || Some(fs::read_to_string(&note).ok()?.lines().nth(round)?.to_owned());
        eventually("the task runs", || line().is_some());
        let pids: Vec<u32> = line().unwrap().split(' ').map(|it| it.parse().unwrap()).collect();
        signal(pids[0], libc::SIGTERM);
        std::thread::sleep(std::time::Duration::from_millis(100));
        signal(pids[1], libc::SIGTERM);
    }
    done(&up.client().job("job").unwrap());
}

#[test]
fn a_worker_that_cannot_start_a_sound_program_does_not_fail_its_job() {
    let turn = Turn::take();
    let (program, python) = (turn.path("tasks.py"), turn.path("python"));
    fs::write(&program, "").unwrap();
    let worker = format!("ALLBACK_PYTHON={python:?} exec {ALLBACK} worker --allow-programs");
    let up = Up::with_program(&turn, "--workers 1 --banks 1", &["sh", "-c", &worker]);
    assert_eq!(ship(&up, "job tree 0", &program, &[]).code, Some(0));
    eventually("it is said to be hindered", || {
        let status = up.run("status job --json").json();
        !status["verdict"].is_null() || status["waits"][0]["kind"] == "hindered"
    });
    let script = turn.path("script");
    let text = include_str!("unlucky_python.py")
        .replace("GREETING", allback_prover::python::wire::GREETING);
    fs::write(&script, text).unwrap();
    assert_eq!(run(Command::new("install").arg(&script).arg(&python)).code, Some(0));
    done(&up.client().job("job").unwrap());
}

#[test]
fn a_prover_does_not_take_what_has_stayed_behind_for_missing() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 1 --banks 1");
    let folder = write_tree(&turn, 1);
    fs::write(folder.join(".axioms"), "p").unwrap();
    let look = |name, look| {
        let task = format!("{look} .axioms; echo $id emit : $?; echo $id done");
        let prover = format!("echo allback 2 look; while read -r _ id _; do {task}; done");
        ship(&up, &format!("{name} look 0 --wait"), &folder, &["sh", "-c", &prover])
    };
    assert!(look("size", "test -s").stdout.starts_with("0\n"));
    let read = look("read", "grep -q p");
    assert_ne!(read.code, Some(0));
    assert!((read.stdout + &read.stderr).contains(".axioms has not travelled"));
}

#[test]
fn a_worker_whose_shared_memory_keeps_no_times_still_notices_a_look() {
    let mounts =
        "mount -t tmpfs -o noatime tmpfs /dev/shm && mount -t tmpfs tmpfs /run && exec \"$@\"";
    let wrapper = ["unshare", "--mount", "sh", "-c", mounts, "-"];
    if run(Command::new(wrapper[0]).args(&wrapper[1..]).arg("true")).code != Some(0) {
        return eprintln!("skipped, since only root can mount");
    }
    let turn = Turn::take();
    let worker = [&wrapper[..], &[env!("CARGO_BIN_EXE_allback"), "worker"]].concat();
    let up = Up::with_program(&turn, "--allow-programs --workers 1 --banks 1", &worker);
    let folder = write_tree(&turn, 1);
    // So many names are not outlined, and their folder becomes a link.
    fs::create_dir(folder.join(".many")).unwrap();
    fs::write(folder.join(".allback-ignore"), ".many").unwrap();
    (0..3000).for_each(|n| fs::write(folder.join(format!(".many/{n}")), "").unwrap());
    let look = |name, path| {
        let task = format!("test -f {path}; echo $id emit : $?; echo $id done");
        let prover = format!("echo allback 2 look; while read -r _ id _; do {task}; done");
        ship(&up, &format!("{name} look 0"), &folder, &["sh", "-c", &prover]);
        up.client().job(name).unwrap()
    };
    done(&look("sound", "tree.sh"));
    assert!(failure(&look("misled", ".many/7")).contains("has not travelled"));
}

/// Submits a job whose prover does `work` for each task, whose argument is in `$it`.
fn ship_script(up: &Up, turn: &Turn, words: &str, work: &str) -> allback::Job {
    let prover =
        format!("echo allback 2 work; while read -r _ id _ _ _ it; do {work}; echo $id done; done");
    let ran = ship(up, words, &write_tree(turn, 1), &["sh", "-c", &prover]);
    assert_eq!(ran.code, Some(0), "{}", ran.stderr);
    up.client().job(words.split(' ').next().unwrap()).unwrap()
}

#[test]
fn find_does_not_pass_over_a_large_folder_that_the_first_task_is_given() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 1 --banks 1");
    // So it lies outside the project.
    fs::create_dir_all(turn.path("program/.git")).unwrap();
    fs::create_dir(turn.path("problems")).unwrap();
    (0..2500).for_each(|n| fs::write(turn.path(&format!("problems/{n}")), "").unwrap());
    let job = ship_script(&up, &turn, r#"job work "../problems""#, "eval find $it >/dev/null");
    assert!(failure(&job).contains("problems has not travelled"));
}

#[test]
fn an_ended_job_leaves_its_device_to_the_next() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 1 --banks 2 --slots 1");
    let work = format!("exec 9>{}; flock -n 9 || exit 1", turn.path("device").display());
    for name in ["a", "b", "c", "d"] {
        done(&ship_script(&up, &turn, &format!("{name} work 0"), &work));
    }
    // Those that nobody has said to be over stay for 15 s.
    within(14, "their copies are gone", || unpacked(&up) == 0);
}

#[test]
fn a_task_that_fetches_its_program_does_not_go_on_without_a_slot() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 4 --banks 1 --slots 1");
    let slot = turn.path("slot-$PPID");
    let (spawn, slot) = ("for _ in $(seq 12); do echo $id spawn work : 1; done", slot.display());
    let sit = format!("mkdir {slot} || echo $id add crowded 1; sleep 1.5; rmdir {slot}");
    let work = format!("if [ $it = 0 ]; then {spawn}; else {sit}; fi");
    assert_eq!(done(&ship_script(&up, &turn, "job work 0", &work)).counters.get("crowded"), None);
}

#[test]
fn a_task_whose_solver_hangs_on_a_live_worker_runs_again() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 2 --banks 1");
    let work = format!("mkdir {} && sh -c 'kill -STOP $$'", turn.path("hung").display());
    done(&ship_script(&up, &turn, "job work 0", &work));
}
