//! Tells whose the worker's child processes are, and how much they have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allback_sched::memory::RunId;
use procfs::process::{Process, StatFlags};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use rustix::time::{ClockId, clock_gettime};

use super::Seat;
use crate::process::brood::kin;
use crate::process::memory::{children, joint_memory};

/// Whose a process is, with its descendants.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    /// It is one that [runs tasks](crate::Context::runs_in), one after another.
    Prover(u32),
    /// This run's thread has started it.
    Run(RunId),
    /// An earlier run has left it behind, and others may count on it.
    Nobody,
}

#[derive(Default)]
struct Family {
    pids: Vec<u32>,
    bytes: u64,
    /// The run that it works for, and the least that it has had since just before that began.
    run: Option<RunId>,
    floor: u64,
    has_just_grown: bool,
}

#[derive(Default)]
pub(super) struct Children {
    provers: BTreeSet<u32>,
    families: BTreeMap<Owner, Family>,
    held: BTreeSet<u32>,
}

impl Children {
    /// Says how much they all have. Some more processes have turned out to be `provers`.
    pub fn measure(
        &mut self,
        seats: &BTreeMap<RunId, Seat>,
        provers: BTreeSet<u32>,
        grain: u64,
    ) -> u64 {
        self.provers.extend(provers);
        let before = std::mem::take(&mut self.families);
        self.find(seats);
        self.find_orphans();
        self.provers.retain(|&pid| self.families.contains_key(&Owner::Prover(pid)));
        for (owner, family) in &mut self.families {
            family.bytes = joint_memory(&family.pids, grain);
            family.run = match *owner {
                Owner::Prover(pid) => {
                    seats.iter().find(|it| it.1.process == Some(pid)).map(|it| *it.0)
                }
                Owner::Run(run) => Some(run),
                Owner::Nobody => None,
            };
            let floor = |it: &Family| if it.run == family.run { it.floor } else { it.bytes };
            family.floor = before.get(owner).map_or(0, floor).min(family.bytes);
            family.has_just_grown = before.get(owner).is_none_or(|it| it.bytes < family.bytes);
        }
        self.families.values().map(|it| it.bytes).sum()
    }

    /// What the processes of a run have, and how much of that they have taken since it began.
    pub fn of(&self, run: RunId) -> (u64, u64) {
        self.families_of(run)
            .fold((0, 0), |sum, it| (sum.0 + it.bytes, sum.1 + it.bytes - it.floor))
    }

    /// Whether they have taken more since the last look, or are held.
    pub fn is_growing(&self, run: RunId) -> bool {
        self.holdable(run).any(|it| it.has_just_grown || self.held.contains(&it.pids[0]))
    }

    /// Stops the processes of these runs, and lets all others go on.
    pub fn hold(&mut self, runs: &[RunId]) {
        let families = runs.iter().flat_map(|&run| self.holdable(run));
        let held = BTreeSet::from_iter(families.flat_map(|it| it.pids.iter().copied()));
        send(Signal::STOP, held.difference(&self.held));
        send(Signal::CONT, self.held.difference(&held));
        self.held = held;
    }

    /// The bytes and the id of the largest prover that had no run.
    pub fn largest_idle(&self) -> Option<(u64, u32)> {
        let idle = self.families.iter().filter_map(|(owner, family)| match (owner, family.run) {
            (Owner::Prover(pid), None) => Some((family.bytes, *pid)),
            _ => None,
        });
        idle.max()
    }

    pub fn kill_prover(&self, pid: u32) {
        self.families.get(&Owner::Prover(pid)).into_iter().for_each(Family::kill);
    }

    pub fn kill_those_of(&self, run: RunId) {
        self.families_of(run).for_each(Family::kill);
    }

    /// Only a prover without children. A parent other than the worker, such as a shell with job control, may take a
    /// child that is stopped for one that has ended without an answer.
    fn holdable(&self, run: RunId) -> impl Iterator<Item = &Family> {
        self.families_of(run)
            .filter(|it| matches!(it.pids[..], [pid] if self.provers.contains(&pid)))
    }

    fn families_of(&self, run: RunId) -> impl Iterator<Item = &Family> {
        self.families.values().filter(move |it| it.run == Some(run))
    }

    fn find(&mut self, seats: &BTreeMap<RunId, Seat>) {
        // Most workers have none, and may have thousands of threads to ask.
        let only_ask = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        if waitid(WaitId::All, only_ask).is_err() {
            return;
        }
        let with_owner = |(thread, pid)| {
            let mut seats = seats.iter();
            let starter =
                seats.find(|(_, it)| it.brake.as_ref().is_some_and(|it| it.thread == thread));
            let starter =
                starter.filter(|(_, it)| age(pid).is_some_and(|age| age <= it.began.elapsed()));
            (pid, starter.map_or(Owner::Nobody, |(&run, _)| Owner::Run(run)))
        };
        let mut unread = Vec::from_iter(children(std::process::id()).into_iter().map(with_owner));
        // A command that is being started shows all of the worker's memory.
        unread.retain(|&(pid, _)| !is_starting(pid));
        while let Some((pid, owner)) = unread.pop() {
            let owner = if self.provers.contains(&pid) { Owner::Prover(pid) } else { owner };
            self.families.entry(owner).or_default().pids.push(pid);
            unread.extend(children(pid).into_iter().map(|(_, child)| (child, owner)));
        }
    }

    /// Adds what provers have started through a parent that has since ended.
    fn find_orphans(&mut self) {
        for &prover in &self.provers {
            let Some(family) = self.families.get_mut(&Owner::Prover(prover)) else { continue };
            let mut orphans = kin(prover);
            orphans.retain(|pid| !family.pids.contains(pid));
            family.pids.extend(&orphans);
            // A worker that is the first process of its container has become their parent.
            if let Some(strays) = self.families.get_mut(&Owner::Nobody) {
                strays.pids.retain(|pid| !orphans.contains(pid));
            }
        }
    }
}

impl Family {
    /// The parent goes first, so that it never takes its child's death for an answer.
    fn kill(&self) {
        send(Signal::KILL, &self.pids);
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        self.hold(&[]);
    }
}

fn send<'a>(signal: Signal, pids: impl IntoIterator<Item = &'a u32>) {
    let pids = pids.into_iter().filter_map(|&pid| Pid::from_raw(pid as i32));
    pids.for_each(|pid| _ = kill_process(pid, signal));
}

fn is_starting(pid: u32) -> bool {
    let stat = Process::new(pid as i32).and_then(|it| it.stat());
    stat.is_ok_and(|it| it.flags & StatFlags::PF_FORKNOEXEC.bits() != 0 && it.minflt < 1024)
}

/// The least time for which a process can have existed. The kernel gives its start only in ticks.
pub(super) fn age(pid: u32) -> Option<Duration> {
    let ticks = Process::new(pid as i32).ok()?.stat().ok()?.starttime + 1;
    let now = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
    Some(now.saturating_sub(Duration::from_millis(1000 * ticks / procfs::ticks_per_second())))
}
