//! Finds the runs that **hang**: the kernel holds one of their threads, and the others do next to nothing.
//!
//! A run that sleeps or waits for a socket does not hang, since it may be meant to. See journal/hung-machines.md.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use allback_sched::memory::RunId;

use super::Seat;
use super::children::age;

const INTERVAL: Duration = Duration::from_secs(2);
/// A run that gets more than this part of a core is at work, whatever one of its threads does.
const IDLE_SHARE: u32 = 50;

#[derive(Default)]
pub(super) struct Hangs {
    looked_at: Option<Instant>,
    by_run: BTreeMap<RunId, Sample>,
}

#[derive(Default)]
struct Sample {
    /// The processor time of all its threads.
    used: Duration,
    /// Those that are held, by their folders in `/proc`.
    held: BTreeMap<String, Held>,
}

struct Held {
    way: &'static str,
    used: Duration,
    /// For how long it has not run.
    time: Duration,
}

impl Hangs {
    /// Now and then gives the runs that hang, with for how long and in what way. It leaves out those that the worker
    /// itself holds, which are `braked`.
    pub fn look(
        &mut self,
        seats: &BTreeMap<RunId, Seat>,
        braked: &[RunId],
    ) -> Vec<(RunId, Duration, &'static str)> {
        if self.looked_at.is_some_and(|it| it.elapsed() < INTERVAL) {
            return Vec::new();
        }
        // The worker may have been paused together with its runs.
        let passed = self.looked_at.map_or(INTERVAL, |it| it.elapsed()).min(2 * INTERVAL);
        self.looked_at = Some(Instant::now());
        let mut earlier = std::mem::take(&mut self.by_run);
        for (run, seat) in seats {
            if seat.began.elapsed() >= INTERVAL && !braked.contains(run) {
                let before = earlier.remove(run).unwrap_or_default();
                self.by_run.insert(*run, Sample::of(seat).after(&before, passed));
            }
        }
        let longest = |(run, sample): (&RunId, &Sample)| {
            let held = sample.held.values().max_by_key(|it| it.time)?;
            Some((*run, held.time, held.way))
        };
        self.by_run.iter().filter_map(longest).collect()
    }
}

impl Sample {
    fn of(seat: &Seat) -> Sample {
        let mut sample = Sample::default();
        let own = seat.brake.iter().map(|it| format!("/proc/self/task/{}", it.thread));
        let mut unread = Vec::from_iter(own.flat_map(|it| sample.add(it)));
        // An earlier run on this thread may have left them.
        unread.retain(|&pid| age(pid).is_some_and(|age| age <= seat.began.elapsed()));
        unread.extend(seat.process.filter(|it| !unread.contains(it)));
        while let Some(pid) = unread.pop() {
            for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten()
            {
                unread.extend(sample.add(thread.path().display().to_string()));
            }
        }
        sample
    }

    /// Adds the `thread` that has this folder, and gives the processes that it has started.
    fn add(&mut self, thread: String) -> Vec<u32> {
        let read = |name| fs::read(format!("{thread}/{name}")).unwrap_or_default();
        let read = |name| String::from_utf8_lossy(&read(name)).into_owned();
        let children = read("children").split_whitespace().flat_map(str::parse).collect();
        // Without this figure nobody can tell whether it has run.
        let Some(Ok(nanos)) = read("schedstat").split(' ').next().map(str::parse) else {
            return children;
        };
        let used = Duration::from_nanos(nanos);
        self.used += used;
        // Its state follows its name, which may have any signs.
        let way = match read("stat").rsplit(") ").next().and_then(|it| it.chars().next()) {
            Some('D') => "waiting for a disk, a file system or a device",
            Some('T') => "stopped by a signal",
            Some('S') if read("wchan") == "request_wait_answer" => "waiting for FUSE",
            Some('S') if read("wchan") == "do_freezer_trap" => "frozen in its control group",
            _ => return children,
        };
        self.held.insert(thread, Held { way, used, time: Duration::ZERO });
        children
    }

    /// Counts the time that has `passed` since the sample `before` for the threads that have not run in it.
    fn after(mut self, before: &Sample, passed: Duration) -> Sample {
        let is_idle = self.used.abs_diff(before.used) <= passed / IDLE_SHARE;
        for (thread, held) in &mut self.held {
            let same = before.held.get(thread).filter(|it| is_idle && it.used == held.used);
            held.time = same.map_or(Duration::ZERO, |it| it.time + passed);
        }
        self
    }
}

#[test]
fn a_run_hangs_only_if_a_thread_is_held_and_no_other_works() {
    use std::os::unix::process::CommandExt;

    let hangs = |script: &str, is_stopped: bool| {
        let mut sh = std::process::Command::new("sh");
        let mut child = sh.args(["-c", script]).process_group(0).spawn().unwrap();
        let seat = Seat { began: Instant::now(), brake: None, process: Some(child.id()) };
        while is_stopped && !Sample::of(&seat).held.values().any(|it| it.way.contains("stopped")) {}
        let before = Sample::of(&seat);
        let is_busy = || Sample::of(&seat).used > before.used + 2 * INTERVAL / IDLE_SHARE;
        while script.contains("while") && !is_busy() {}
        let hang = |before: Sample| Sample::of(&seat).after(&before, INTERVAL);
        let mut sample = hang(before);
        if is_stopped && !script.contains("while") {
            // The kernel adds a thread's last time slice only just after it has stopped.
            while sample.held.values().all(|it| it.time.is_zero()) {
                sample = hang(sample);
            }
        }
        // SAFETY: killpg touches no memory.
        unsafe { libc::killpg(child.id() as i32, libc::SIGKILL) };
        child.wait().unwrap();
        sample.held.values().any(|it| it.time >= INTERVAL && it.way.contains("stopped"))
    };
    assert!(hangs("sh -c 'kill -STOP $$'; :", true));
    assert!(!hangs("sh -c 'kill -STOP $$' & while :; do :; done", true));
    assert!(!hangs("sleep 1000", false));
}
