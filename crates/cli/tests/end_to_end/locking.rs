//! Tables that outgrow the memory budget, for workers that cannot lock them in memory.

use std::fs;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use allback::{Client, Job, Mapped};

use crate::harness::{Process, Turn, Up, allback, done, eventually, failure, total};
use crate::reading::{MB, Reader, hold_three_each_on, put};
use crate::tasks::pattern;
use crate::time_limits::lone_worker;

const MARK: &[u8] = b"a mark on the first page";
const USUAL_LIMIT: u64 = 8 << 20;

/// Gives the first byte of `bytes` while the disk in this `image` has a wrong one, and its pages have been dropped.
pub fn first_byte_from_a_wrong_disk(bytes: &Mapped, image: &Path) -> std::io::Result<u8> {
    let file = fs::File::open(bytes.path().unwrap())?;
    file.sync_all()?;
    // As the kernel does when memory is short.
    // SAFETY: the pages of a shared mapping come back when they are touched.
    let drop_pages = || unsafe {
        libc::madvise(bytes.as_ptr() as _, bytes.len(), libc::MADV_DONTNEED);
        libc::posix_fadvise(
            std::os::fd::AsRawFd::as_raw_fd(&file),
            0,
            0,
            libc::POSIX_FADV_DONTNEED,
        );
    };
    let at =
        fs::read(image)?.chunks(4096).position(|it| it.starts_with(MARK)).unwrap() as u64 * 4096;
    let image = fs::File::options().write(true).open(image)?;
    drop_pages();
    image.write_all_at(b"A", at)?;
    // SAFETY: the table is not empty.
    let byte = unsafe { bytes.as_ptr().read_volatile() };
    image.write_all_at(b"a", at)?;
    drop_pages();
    Ok(byte)
}

/// Leaves a worker the rights of an ordinary user, with this `ulimit -l`.
fn limit_locks(worker: &mut Command, bytes: u64) -> &mut Command {
    const CAP_IPC_LOCK: libc::c_ulong = 14;
    // SAFETY: these are plain system calls.
    unsafe {
        worker.pre_exec(move || {
            libc::prctl(libc::PR_CAPBSET_DROP, CAP_IPC_LOCK, 0, 0, 0);
            libc::setrlimit(
                libc::RLIMIT_MEMLOCK,
                &libc::rlimit { rlim_cur: bytes, rlim_max: bytes },
            );
            Ok(())
        })
    }
}

fn ordinary_worker(up: &Up, budget: &str, slots: &str) -> Command {
    let mut worker = lone_worker(up);
    worker.envs([("ALLBACK_MEMORY_BUDGET", budget), ("ALLBACK_SLOTS", slots)]);
    limit_locks(worker.env_remove("ALLBACK_STOP_TIMEOUT"), USUAL_LIMIT);
    worker
}

/// A worker that caches on a loop device, and takes the file `meminfo` for the kernel's. That needs root.
fn worker_with_an_image(turn: &Turn, up: &Up) -> Option<Command> {
    fs::write(turn.path("meminfo"), fs::read("/proc/meminfo").unwrap()).unwrap();
    let alone = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-ec", script, "-"]).current_dir(turn.path(""));
        command
    };
    let mount = "mount -o loop image cache; mount --bind meminfo /proc/meminfo";
    let make = format!("truncate -s 32M image; mkfs.ext4 -q -b 4096 image; mkdir cache; {mount}");
    if !alone(&make).status().is_ok_and(|it| it.success()) {
        eprintln!("skipped: this user may not mount a file system");
        return None;
    }
    let (plain, mut worker) = (lone_worker(up), alone(&format!(r#"{mount}; exec "$@""#)));
    worker.arg(plain.get_program()).args(plain.get_args()).env("ALLBACK_JOIN", &up.join);
    worker.envs([("ALLBACK_MEMORY_BUDGET", "1MB"), ("ALLBACK_CACHE_DIR", "cache")]);
    Some(worker)
}

fn read_from_a_wrong_disk(turn: &Turn, client: &Client) -> Job {
    let table = client.put([MARK, &vec![0; 4 * MB]].concat()).unwrap();
    client.submit("job", &Reader::WrongDisk(table, turn.path("image"))).unwrap()
}

#[test]
fn a_disk_that_is_wrong_for_a_moment_misleads_a_worker_that_trusts_it() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let Some(mut worker) = worker_with_an_image(&turn, &up) else { return };
    let _worker =
        Process::start(limit_locks(&mut worker, 0).env("ALLBACK_TRUST_CACHE_DISK", "true"));
    assert_eq!(
        done(&read_from_a_wrong_disk(&turn, &up.client())).counters["first"],
        u64::from(b'A')
    );
}

#[test]
fn a_table_that_may_not_be_locked_and_is_over_the_budget_fails_its_job_with_the_cures() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let (_worker, client) = (Process::start(&mut ordinary_worker(&up, "8MB", "1")), up.client());
    let reason = failure(&client.submit("job", &Reader::Hold(put(&client, 1, 20 * MB))).unwrap());
    for cure in ["`read`", "--memory-budget", "ulimit -l", "--trust-cache-disk"] {
        assert!(reason.contains(cure), "{reason}");
    }
}

#[test]
fn a_table_waits_for_the_memory_to_lock_it_and_a_wrong_disk_then_misleads_nobody() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let Some(mut worker) = worker_with_an_image(&turn, &up) else { return };
    let leave = |kib: u64| {
        let figures = format!("MemTotal: 8000000 kB\nMemAvailable: {kib} kB\n");
        fs::write(turn.path("meminfo"), figures).unwrap()
    };
    leave(4000);
    let (_worker, client) = (Process::start(limit_locks(&mut worker, USUAL_LIMIT)), up.client());
    eventually("it has joined", || total(&client, |bank| bank.workers.len() as u64) == 2);
    let job = read_from_a_wrong_disk(&turn, &client);
    assert_eq!(job.wait_timeout(Duration::from_secs(2)).unwrap().verdict, None);
    leave(4_000_000);
    assert_eq!(done(&job).counters["first"], u64::from(b'a'));
}

#[test]
fn a_worker_that_trusts_its_disk_maps_more_than_it_may_lock_and_keeps_to_its_budget() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let (mut worker, client) = (ordinary_worker(&up, "8MB", "1"), up.client());
    let _worker = Process::start(worker.env("ALLBACK_TRUST_CACHE_DISK", "true"));
    let tables = put(&client, 1, 20 * MB);
    let status = done(&client.submit("job", &Reader::Hold(tables.clone())).unwrap());
    assert_eq!(status.counters["wrong"], 0);
    let on_disk =
        || total(&client, |bank| bank.workers.iter().map(|it| it.usage.overflow_bytes).sum());
    eventually("it is cached on disk", || on_disk() > 0);
}

/// Three tables fit in memory. One more of the smaller may be locked, and none of the larger.
#[test]
fn tasks_that_each_hold_a_table_and_want_another_all_finish_within_the_budget() {
    for (len, budget) in [(9 * MB, 32), (5 * MB, 18)] {
        let turn = Turn::take();
        let up = Up::new(&turn, "--banks 1 --workers 1");
        let worker = || Process::start(&mut ordinary_worker(&up, &format!("{budget}MB"), "4"));
        let (_workers, client) = ([worker(), worker()], up.client());
        hold_three_each_on(&client, len, 24);
        let workers = client.status().unwrap().banks.remove(0).workers;
        assert!(workers.iter().all(|it| it.usage.peak_memory_bytes <= budget * MB as u64));
    }
}

#[test]
fn a_large_table_gets_room_though_readers_never_leave_a_small_one_idle() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let worker = || Process::start(&mut ordinary_worker(&up, "32MB", "8"));
    let (_workers, client) = ([worker(), worker()], up.client());
    let (small, large) = (put(&client, 1, 9 * MB).remove(0), put(&client, 1, 24 * MB));
    let lines = (0..6).map(|n| Reader::Endless(small.clone(), 100 + 37 * n));
    let endless = client.submit("small", &Reader::Many(lines.collect())).unwrap();
    let reads = || endless.status().unwrap().counters.get("reads").copied().unwrap_or(0);
    eventually("the small table is read", || reads() > 12);
    assert_eq!(done(&client.submit("large", &Reader::Hold(large)).unwrap()).counters["wrong"], 0);
    let before = reads();
    eventually("its readers go on", || reads() > before + 12);
}

/// Linux before 5.1 has no `F_SEAL_FUTURE_WRITE`.
#[test]
fn a_worker_whose_kernel_cannot_seal_a_file_still_maps_tables() {
    use seccompiler::SeccompAction::{Allow, Errno};
    use seccompiler::{
        BpfProgram, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
    };

    let seals = libc::F_ADD_SEALS as u64;
    let seals = SeccompCondition::new(1, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, seals).unwrap();
    let rules = [(libc::SYS_fcntl, vec![SeccompRule::new(vec![seals]).unwrap()])].into();
    let processor = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(rules, Allow, Errno(libc::EINVAL as u32), processor);
    let filter = BpfProgram::try_from(filter.unwrap()).unwrap();

    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let mut worker = lone_worker(&up);
    // SAFETY: these are plain system calls.
    unsafe {
        worker.pre_exec(move || seccompiler::apply_filter(&filter).map_err(std::io::Error::other))
    };
    let (_worker, client) = (Process::start(&mut worker), up.client());
    let read = Reader::Hold(vec![client.put(pattern(10 * MB)).unwrap()]);
    let counters = done(&client.submit("job", &read).unwrap()).counters;
    assert_eq!((counters["sets"], counters["wrong"]), (1, 0));
}

#[test]
fn a_prover_makes_way_for_the_tables_that_its_tasks_put() {
    let turn = Turn::take();
    let (up, runs) = (Up::new(&turn, "--workers 1 --banks 1"), turn.path("runs"));
    let prover = r#"echo allback 2 step; while read -r _ n _ _ _ left; do
        printf . >>"$0"; echo $n put 3000000; head -c 3000000 /dev/zero; read -r _ table
        echo $n map $table; read -r _; echo $n unmap $table; echo $n emit tables=$table : 0
        [ $left = 0 ] || echo $n spawn step : $((left - 1)); echo $n done; done"#;
    let mut worker = allback(&format!("worker --join {} --slots 1 --memory-budget 0", up.join));
    worker.env("ALLBACK_DIR", turn.path("worker")).args(["--", "sh", "-c", prover]).arg(&runs);
    let _worker = Process::start(limit_locks(&mut worker, USUAL_LIMIT));
    done(&up.client().submit_json("job", "step", "5").unwrap());
    assert_eq!(fs::read(runs).unwrap().len(), 6, "a run has waited for room in vain");
}
