//! How long an abandoned run may go on: for as long as it would take to replace its process.
//!
//! Nobody knows when the run would end. By this rule the worst case costs twice what the better choice would have.
//! See journal/warm-solvers.md.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use allback::Context;
use parking_lot::Mutex;

use crate::family;
use crate::process::Process;

/// What takes less is not worth a wait, or a measurement.
const NEGLIGIBLE: Duration = Duration::from_millis(100);
/// A slot must be free within a minute, and a job's tables within 30 s.
const LONGEST: Duration = Duration::from_secs(20);
/// A process has loaded something if it keeps a quarter more memory than ever, and at least this much more.
const LEAST_GROWTH: u64 = 16 << 20;
/// However often waiting was in vain, it is tried again after two to this power of abandoned runs.
const MOST_MISSES: u32 = 6;

/// What it has taken to make a process what it is.
#[derive(Default)]
pub(crate) struct Warmth {
    start: Duration,
    /// The time of the runs that have left it larger.
    loading: Duration,
    /// How far a run had come when it last found `cx.kept` empty. It is filled only after its content has been made.
    keeping: Duration,
    /// The task types that it has seen through.
    types: HashSet<String>,
    /// The most that it has had between two runs, and when that was last measured.
    largest: Option<(Size, Instant)>,
}

#[derive(Clone, Copy)]
struct Size {
    processes: usize,
    bytes: u64,
}

/// What a worker has learnt of a program's task types. It outlasts the processes.
#[derive(Default)]
pub(crate) struct Habits(Mutex<HashMap<String, Habit>>);

#[derive(Default)]
struct Habit {
    /// For how long the type's first run in a process has loaded, the last time that one ended. One that was killed
    /// as it loaded has shown that it takes longer than it had.
    loading: Duration,
    /// How many runs in a row were waited for in vain, and how many more get no grace for that.
    misses: u32,
    skips: u32,
}

/// That of one run.
pub(crate) struct Grace<'a> {
    habits: &'a Habits,
    task: &'a str,
    warmth: Warmth,
    /// Whether the process is of no use to another job.
    serves_one_job: bool,
    began: Instant,
    pid: u32,
    /// How often the run has found `cx.kept` empty. Whoever fills it does so twice: to look, and to store.
    empty_finds: u32,
    abandoned_at: Cell<Option<Instant>>,
    /// The most that it has been worth waiting. A loader that has just exited must not take that back.
    cost: Cell<Duration>,
    /// Whether the run is waited for, once that has been decided.
    is_granted: Cell<Option<bool>>,
}

impl Warmth {
    /// That of a process which has just become ready, after this long.
    pub fn new(pid: u32, start: Duration) -> Warmth {
        Warmth { start, largest: Some((Size::of(pid), Instant::now())), ..Warmth::default() }
    }

    /// How long a new process would take to become like this one.
    pub fn cost(&self) -> Duration {
        self.start + self.loading.max(self.keeping)
    }

    /// Whether the process has more than ever before. It is to be asked between two runs.
    fn has_grown(&mut self, pid: u32, now: Instant) -> bool {
        let Some((most, _)) = self.largest.filter(|it| now - it.1 >= NEGLIGIBLE) else {
            return false;
        };
        let own @ Size { processes, bytes } = Size::of(pid);
        let size = Size { processes: processes.max(most.processes), bytes: bytes.max(most.bytes) };
        self.largest = Some((size, now));
        own.exceeds(most)
    }
}

impl Size {
    fn exceeds(self, old: Size) -> bool {
        self.processes > old.processes || self.bytes > old.bytes + LEAST_GROWTH.max(old.bytes / 4)
    }

    fn of(pid: u32) -> Size {
        // A mapped table is the worker's, and outlasts the process.
        let own_pages = |pid: &u32| {
            let pages = procfs::process::Process::new(*pid as i32).ok()?.statm().ok()?;
            Some(pages.resident.saturating_sub(pages.shared))
        };
        let family = family::of(pid);
        let pages: u64 = family.iter().filter_map(own_pages).sum();
        Size { processes: family.len(), bytes: pages * procfs::page_size() }
    }
}

impl Habits {
    fn with<T>(&self, task: &str, work: impl FnOnce(&mut Habit) -> T) -> T {
        work(self.0.lock().entry(task.into()).or_default())
    }
}

impl Habit {
    fn grants(&mut self) -> bool {
        let skips = self.skips;
        self.skips = skips.saturating_sub(1);
        skips == 0
    }

    fn note_wait(&mut self, has_paid: bool) {
        self.misses = if has_paid { 0 } else { MOST_MISSES.min(self.misses + 1) };
        // One miss says little, since some runs of most types are long.
        self.skips = (1 << self.misses.saturating_sub(1)) - 1;
    }
}

impl<'a> Grace<'a> {
    /// For a run that begins now.
    pub fn new(
        habits: &'a Habits,
        task: &'a str,
        process: &mut Process,
        serves_one_job: bool,
    ) -> Grace<'a> {
        Grace {
            habits,
            task,
            warmth: std::mem::take(&mut process.warmth),
            serves_one_job,
            began: Instant::now(),
            pid: process.pid(),
            empty_finds: 0,
            abandoned_at: Cell::new(None),
            cost: Cell::default(),
            is_granted: Cell::new(None),
        }
    }

    /// The run has asked for `cx.kept`, which is empty.
    pub fn note_keeping(&mut self) {
        self.warmth.keeping = self.began.elapsed();
        self.empty_finds = self.empty_finds.saturating_add(1);
    }

    /// Whether the run is abandoned, and its process should now be killed.
    pub fn is_over(&self, cx: &Context) -> bool {
        if !cx.is_cancelled() {
            return false;
        }
        let since = self.abandoned_at.get().unwrap_or_else(Instant::now);
        self.abandoned_at.set(Some(since));
        let cost = self.cost_of_replacing(since).clamp(self.cost.get(), LONGEST);
        self.cost.set(cost);
        if cost <= NEGLIGIBLE || since.elapsed() >= cost || !cx.linger(self.serves_one_job) {
            return true;
        }
        let is_granted = self.is_granted.get();
        let is_granted = is_granted.unwrap_or_else(|| self.habits.with(self.task, Habit::grants));
        self.is_granted.set(Some(is_granted));
        !is_granted
    }

    /// The process has not run the task after all.
    pub fn withdraw(self) -> Warmth {
        self.warmth
    }

    /// The run has ended, and its process may have been spared.
    pub fn end(mut self, is_spared: bool) -> Warmth {
        if self.is_granted.get() == Some(true) {
            self.habits.with(self.task, |it| it.note_wait(is_spared));
        }
        if !is_spared {
            if self.abandoned_at.get().is_some() && self.is_filling() {
                let so_far = self.began.elapsed();
                self.habits.with(self.task, |it| it.loading = it.loading.max(so_far));
            }
            return Warmth::default();
        }
        let (now, warmth) = (Instant::now(), &mut self.warmth);
        let kept = if self.empty_finds > 0 { warmth.keeping } else { Duration::ZERO };
        let has_grown = warmth.has_grown(self.pid, now);
        let loading = if has_grown && kept < NEGLIGIBLE { now - self.began } else { kept };
        if has_grown {
            warmth.loading += loading;
        }
        if !warmth.types.contains(self.task) {
            warmth.types.insert(self.task.into());
            self.habits.with(self.task, |it| it.loading = loading);
        }
        self.warmth
    }

    /// Whether the run has found `cx.kept` empty, and seems to be making what it will store there.
    fn is_filling(&self) -> bool {
        let has_grown = |(most, _)| Size::of(self.pid).exceeds(most);
        self.empty_finds == 1 && self.warmth.largest.is_some_and(has_grown)
    }

    fn cost_of_replacing(&self, abandoned_at: Instant) -> Duration {
        let Warmth { start, loading, keeping, types, .. } = &self.warmth;
        // Otherwise a process that loses every race while it loads would never get warm.
        let is_loading = !types.contains(self.task);
        let usual = is_loading.then(|| self.habits.with(self.task, |it| it.loading));
        let so_far = self.is_filling().then(|| abandoned_at - self.began);
        *start + usual.max(so_far).unwrap_or_default().max(*loading).max(*keeping)
    }
}

#[test]
fn runs_that_never_end_in_time_are_seldom_waited_for_until_one_does() {
    let mut habit = Habit::default();
    let mut wait_in_vain = |_: &u32| habit.grants().then(|| habit.note_wait(false)).is_some();
    let waits = Vec::from_iter((0..100).filter(&mut wait_in_vain));
    assert_eq!(waits, [0, 1, 3, 7, 15, 31, 63, 95]);
    habit.note_wait(true);
    assert!(habit.grants());
}
