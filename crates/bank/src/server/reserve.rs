//! Shows [the scheduler](allback_sched::reserve) what each job has and wants, and has slots kept and tasks passed as it says.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use allback_protocol::link::Time;
use allback_protocol::message::FromBank;
use allback_protocol::pace::Pace;
use allback_protocol::reserve::{Keep, Kept};
use allback_protocol::settings::Stake;
use allback_protocol::summary::Pass;
use allback_protocol::{JobId, WorkerId, pool};
use allback_sched::reserve::{Demand, Reserve, Seat};
use allback_sched::tuning::{PLAN_COST, SURVEY_SAVINGS};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::ServerState;
use super::attendance::{Keeping, Workers};
use super::proposals::Proposals;
use crate::Bank;
use crate::bank::ReadyQueue;
use crate::command::Command;

/// A reserve for each group of workers that know the same types. One for all might keep only slots that the
/// light jobs cannot use, or the only ones that a heavy job can.
#[derive(Default)]
pub(super) struct Reserves {
    groups: BTreeMap<Group, Reserve>,
    /// The passes that have been proposed, each with the position at which it will have been applied.
    passes: Vec<(u64, Pass)>,
    /// The queues whose light jobs are passed to kept slots.
    served: Vec<ReadyQueue>,
    /// Whether any worker has been asked for anything.
    is_in_use: bool,
    /// Whether word has come of light jobs at another bank, or under an earlier leader, since the last plan.
    expects_light_jobs: bool,
    is_stale: bool,
    pace: Pace,
}

/// A hash of a worker's types.
type Group = u64;

/// One group, as it is just now.
#[derive(Default)]
struct View {
    seats: Vec<Seat>,
    demands: FxHashMap<JobId, Demand>,
    queues: Vec<ReadyQueue>,
}

impl View {
    fn demand(&mut self, bank: &Bank, job: JobId) -> &mut Demand {
        self.demands.entry(job).or_insert_with(|| {
            let Stake { owner, weight } = bank.parts.stake(job);
            let (owner, weight) = (owner.into(), weight.into());
            let is_heavy = bank.heavy.jobs().contains(&job);
            Demand { job, owner, weight, is_heavy, tasks: 0, running: 0, waiting: 0 }
        })
    }

    fn slots(&self) -> usize {
        self.seats.iter().map(|seat| seat.slots as usize).sum()
    }

    /// With its only slot kept, a heavy job would stand still.
    fn can_keep(&self, bank: &Bank) -> bool {
        let has_several = |it: &Seat| bank.identities.live[&it.worker].profile.slots > 1;
        self.seats.len() > 1 || self.seats.iter().any(has_several)
    }
}

impl Reserves {
    /// Whether the tasks of light jobs in `queue` will be passed to kept slots.
    pub fn serves(&self, queue: ReadyQueue) -> bool {
        self.served.contains(&queue)
    }

    pub fn have_had_light_jobs(&self, now: Time) -> bool {
        self.groups.values().any(|reserve| reserve.has_had_light_jobs(now))
    }

    pub fn expect_light_jobs(&mut self) {
        self.expects_light_jobs = true;
    }

    pub fn remembered(&self) -> usize {
        self.groups.values().map(Reserve::remembered).sum::<usize>() + self.passes.len()
    }

    pub fn handle_report(&mut self, keeping: &mut Keeping, Kept { slots, runs }: Kept) {
        if !keeping.is_told {
            (keeping.order.slots, keeping.has_old_order) = (slots, true);
            self.expects_light_jobs |= slots > 0;
        }
        keeping.kept = slots.min(keeping.order.slots);
        let group = keeping.group.filter(|it| self.groups.contains_key(it)).or(keeping.wider_group);
        if let Some(reserve) = group.and_then(|group| self.groups.get_mut(&group)) {
            runs.into_iter().for_each(|runs| reserve.record(runs));
        }
        self.is_stale = true;
    }

    /// While no light job is about, a look at each tick is enough.
    pub fn handle_applied(&mut self, bank: &Bank) {
        let has_light = |(_, queue)| bank.heavy.light_tasks(queue, &bank.parts, &bank.windows) > 0;
        self.is_stale = self.is_stale || self.is_in_use || bank.queues.small().any(has_light);
    }

    pub fn handle_tick(&mut self) {
        self.is_stale = true;
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_stale { self.pace.ready_at() } else { Time::MAX }
    }

    /// Has slots kept and tasks passed, if that is due.
    pub fn plan(
        &mut self,
        state: &mut ServerState,
        workers: &mut Workers,
        proposals: &mut Proposals,
        now: Time,
    ) {
        if self.poll_timeout() > now {
            return;
        }
        let bank = &state.bank;
        self.passes.retain(|&(position, _)| position > bank.position);
        let mut views = look_at_workers(bank, workers);
        look_at_queues(bank, &mut views);
        self.passes.iter().for_each(|(_, pass)| expect(bank, &mut views, pass));
        let looked = views.values().map(|it| it.seats.len() + it.demands.len()).sum::<usize>();
        self.pace.spend(PLAN_COST * looked as u32, SURVEY_SAVINGS, now);

        self.groups.retain(|group, _| views.contains_key(group));
        self.served.clear();
        self.is_stale = false;
        let expects_light_jobs = std::mem::take(&mut self.expects_light_jobs);
        let mut orders = BTreeMap::new();
        for (group, View { mut seats, demands, queues }) in views {
            let reserve = self.groups.entry(group).or_default();
            if expects_light_jobs && queues.contains(&bank.queues.common()) {
                reserve.expect_light_jobs(now);
            }
            let mut demands = Vec::from_iter(demands.into_values());
            for pass in reserve.plan(&mut demands, &mut seats, now) {
                proposals.push(&Command::Pass(pass));
                self.passes.push((bank.position + proposals.unapplied(), pass));
            }
            if reserve.is_contended() {
                // The workers may all have tasks that cannot leave, and never keep a slot.
                if seats.iter().any(|seat| seat.kept > 0) {
                    self.served.extend(queues);
                }
                // With no slot to be kept, a light task that is handed back would only lose its place on its worker.
                if seats.iter().any(|seat| seat.asked > 0) {
                    orders.extend(seats.iter().map(|seat| (seat.worker, order_for(bank, seat))));
                }
            }
        }
        for (_, Pass { job, to, .. }) in &self.passes {
            orders.entry(*to).and_modify(|order| order.light.push(*job));
        }
        let heavy = self.groups.values().flat_map(Reserve::heavy).collect();
        let finding = bank.heavy.compare(&heavy, self.groups.values().any(Reserve::is_contended));
        finding.into_iter().for_each(|it| proposals.push(&Command::Heavy(it)));
        self.give_orders(state, workers, orders);
    }

    fn give_orders(
        &mut self,
        state: &mut ServerState,
        workers: &mut Workers,
        mut orders: BTreeMap<WorkerId, Keep>,
    ) {
        self.is_in_use = false;
        for (worker, attendance) in workers.iter_mut() {
            let Some(line) = &mut attendance.line else { continue };
            let (keeping, mut order) =
                (&mut line.keeping, orders.remove(worker).unwrap_or_default());
            order.light.sort_unstable();
            order.light.dedup();
            if std::mem::take(&mut keeping.has_old_order) || order != keeping.order {
                state.links.send(line.link, &FromBank::Keep(order.clone()));
                keeping.kept = keeping.kept.min(order.slots);
                (keeping.order, keeping.is_told) = (order, true);
            }
            self.is_in_use |= keeping.is_in_use();
        }
    }
}

/// The groups that can keep slots, with the tasks that their workers have.
fn look_at_workers(bank: &Bank, workers: &mut Workers) -> BTreeMap<Group, View> {
    let mut views = BTreeMap::<Group, View>::new();
    for (&worker, identity) in &bank.identities.live {
        // A large task takes any slot that comes free, so none can be kept beside it.
        let has_large = identity.tasks.large().next().is_some();
        let is_leaving = identity.absence.is_some() || identity.is_draining;
        let is_unfit = is_leaving || identity.standing.is_doubted() || has_large;
        // Sticky tasks can run nowhere else, so one slot is left to them.
        let has_sticky = identity.tasks.sticky() > 0 || bank.queues.wait_for(worker);
        let most = identity.profile.slots.min(u16::MAX.into()).saturating_sub(has_sticky.into());
        if is_unfit || most == 0 || !identity.profile.runs_tasks() {
            continue;
        }
        // One that has yet to call a new leader counts too, or that would find no job to be heavy.
        let line = workers.get_mut(&worker).and_then(|it| it.line.as_mut());
        let mut unlinked = Keeping::default();
        let keeping = line.map_or(&mut unlinked, |line| &mut line.keeping);
        let group =
            keeping.group.get_or_insert_with(|| FxBuildHasher.hash_one(&identity.profile.types));
        let view = views.entry(*group).or_default();
        let (mut asked, mut kept) = (keeping.order.slots.min(most), keeping.kept.min(most));
        let (slots, mut taken) = (identity.demand.width.saturating_add(kept).min(most), 0);
        for (job, tasks) in identity.tasks.counts().iter() {
            let (demand, tasks) = (view.demand(bank, job), tasks as u32);
            demand.tasks = demand.tasks.saturating_add(tasks);
            demand.running += tasks.min(slots);
            if !demand.is_heavy {
                taken += tasks;
            } else if keeping.order.light.binary_search(&job).is_ok() {
                // It has just become heavy. Its slots would pass for vacant, and the truly vacant ones be given up.
                (asked, kept) = (asked.saturating_sub(tasks), kept.saturating_sub(tasks));
            }
        }
        keeping.kept = kept;
        view.seats.push(Seat { worker, slots, asked, kept, taken: taken.min(slots) });
    }
    let lone = Vec::from_iter(views.extract_if(.., |_, view| !view.can_keep(bank)));
    lone.into_iter().for_each(|(_, view)| join_by_default_pool(bank, workers, &mut views, view));
    views.retain(|_, view| view.can_keep(bank));
    views
}

/// Has a worker of one slot that is `alone` in its group join the others that differ from it only in their further pools.
/// It stays out while tasks wait that need those, since its slot may be the only one for them.
fn join_by_default_pool(
    bank: &Bank,
    workers: &mut Workers,
    views: &mut BTreeMap<Group, View>,
    alone: View,
) {
    let worker = alone.seats[0].worker;
    let types = &bank.identities.live[&worker].profile.types;
    let unpooled = Vec::from_iter(types.unpooled());
    let is_needed = bank.queues.small().any(|(kind, queue)| {
        kind.is_some_and(|kind| types.contains(kind) && !unpooled.contains(&kind))
            && !queue.is_empty(&bank.parts)
    });
    if is_needed || unpooled.is_empty() {
        return;
    }
    let group = FxBuildHasher.hash_one((unpooled, pool::DEFAULT));
    if let Some(line) = workers.get_mut(&worker).and_then(|it| it.line.as_mut()) {
        line.keeping.wider_group = Some(group);
    }
    let view = views.entry(group).or_default();
    view.seats.extend(alone.seats);
    view.seats.sort_unstable_by_key(|seat| seat.worker);
    for (job, Demand { tasks, running, .. }) in alone.demands {
        let demand = view.demand(bank, job);
        (demand.tasks, demand.running) =
            (demand.tasks.saturating_add(tasks), demand.running + running);
    }
}

/// Adds the tasks that wait at the bank, each to the largest group that can run it.
fn look_at_queues(bank: &Bank, views: &mut BTreeMap<Group, View>) {
    for (kind, queue) in bank.queues.small() {
        let knows = |seat: &Seat| {
            kind.is_none_or(|kind| bank.identities.live[&seat.worker].profile.types.contains(kind))
        };
        let able = views.values_mut().filter(|view| view.seats.iter().all(knows));
        let Some(view) = able.max_by_key(|view| view.slots()) else { continue };
        view.queues.push(queue);
        let is_light =
            |job: &JobId| !bank.heavy.jobs().contains(job) && !bank.windows.is_shut(*job);
        // A flood may have thousands of jobs. So many are enough to know it for one, and to fill its share.
        let most = view.slots() + 1;
        let first = queue.by_owner(&bank.parts).flat_map(|jobs| jobs.filter(is_light).take(most));
        let waits = |&job: &JobId| queue.of(&bank.parts, job).is_some();
        for job in first.chain(bank.heavy.jobs().iter().copied().filter(waits)) {
            view.demand(bank, job);
        }
        for (&job, demand) in view.demands.iter_mut().filter(|it| !bank.windows.is_shut(*it.0)) {
            let tasks = queue.of(&bank.parts, job).map_or(0, |it| it.len().min(1 << 30) as u32);
            demand.tasks = demand.tasks.saturating_add(tasks);
            demand.waiting = demand.waiting.saturating_add(tasks);
        }
    }
}

/// Counts a pass as made that has yet to be applied, or its slot and its tasks would be given twice.
fn expect(bank: &Bank, views: &mut BTreeMap<Group, View>, pass: &Pass) {
    for view in views.values_mut() {
        if let Ok(nth) = view.seats.binary_search_by_key(&pass.to, |seat| seat.worker) {
            view.seats[nth].taken += 1;
            let demand = view.demand(bank, pass.job);
            demand.running += 1;
            demand.waiting = demand.waiting.saturating_sub(pass.tasks);
        }
    }
}

fn order_for(bank: &Bank, seat: &Seat) -> Keep {
    let jobs = bank.identities.live[&seat.worker].tasks.counts().iter().map(|(job, _)| job);
    Keep { slots: seat.asked, light: jobs.filter(|it| !bank.heavy.jobs().contains(it)).collect() }
}

#[test]
fn the_slot_of_a_job_that_has_just_become_heavy_never_passes_for_vacant() {
    let mut server = super::caller_stories::leader_with_a_task();
    let (bank, workers) = (&mut server.state.bank, &mut server.leader.as_mut().unwrap().workers);
    let (&worker, identity) = bank.identities.live.first_key_value().unwrap();
    let (job, _) = identity.tasks.counts().iter().next().unwrap();
    let finding = bank.heavy.compare(&[job].into(), true).unwrap();
    bank.apply(&allback_protocol::codec::encode(&Command::Heavy(finding)));
    workers.get_mut(&worker).unwrap().line.as_mut().unwrap().keeping.kept = 1;
    // The second order has left the job out, and the worker has yet to answer it.
    for light in [vec![job], vec![]] {
        let line = workers.get_mut(&worker).unwrap().line.as_mut().unwrap();
        line.keeping.order = Keep { slots: 3, light };
        let seat = look_at_workers(bank, workers).pop_first().unwrap().1.seats[0];
        assert_eq!((seat.kept, seat.taken), (0, 0));
    }
}
