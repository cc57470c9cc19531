//! Hands the ready queue out to workers and to other banks. No promise depends on any choice made here.

use allback_protocol::BankId;
use allback_protocol::message::Lane;
use allback_protocol::task::{Kind, Place};
use allback_sched::standing::Standings;

use super::apart;
use super::heavy_jobs::HeavyJobs;
use crate::Rules;
use crate::bank::budget::{BYTES_PER_UNIT, Budget};
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::queue::queues::Queues;
use crate::bank::queue::ready_queue::ReadyQueue;
use crate::bank::settings::KnownSettings;
use crate::bank::steady_clock::SteadyClock;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;
use crate::bank::view::view;
use crate::bank::workers::identities::{Identities, Identity};
use crate::bank::workers::windows::Windows;

/// One entry hands out so much to fill workers' queues. All of it may have to be read from the disk.
pub(crate) const FED_BYTES: usize = 32 << 20;

view! {
    /// What it takes to hand out waiting tasks. It moves them, and neither makes nor ends any.
    pub(crate) struct FeedingView {
        copies { id: BankId, position: u64 }
        reads {
            rules: Rules,
            clock: SteadyClock,
            directory: Directory,
            windows: Windows,
            heavy: HeavyJobs,
            standings: Standings,
            settings: KnownSettings,
        }
        changes { identities: Identities, queues: Queues, parts: JobParts, channels: Channels }
    }
}

impl Identity {
    pub(crate) fn holds_few(&self) -> bool {
        (self.load().tasks as usize) < self.demand.least_waiting()
    }

    /// What a worker holds cannot go to disk. It is given half of what it may keep, so that nothing comes straight back.
    pub(crate) fn has_memory_for(&self, task: &Task, windows: &Windows) -> bool {
        let bytes = self.tasks.sizes().total() + task.memory_size().1;
        windows.news().waiting_bytes.is_none_or(|most| bytes <= most / 2) || self.holds_few()
    }
}

impl Channels {
    /// Large tasks are paid a few at a time. What has been sent calls for another entry when it arrives.
    fn pay_owed(
        &mut self,
        queues: &Queues,
        parts: &mut JobParts,
        (windows, heavy): (&Windows, &HeavyJobs),
        directory: &Directory,
        has_workers: bool,
        (position, mut budget): (u64, Budget),
    ) {
        for tasks in Vec::from_iter(queues.in_place().filter(|it| !it.is_empty(parts))) {
            let mut staying = Vec::new();
            let mut creditors = self.creditors();
            // They take turns to go first, or one could have the whole budget every time.
            let first = position as usize % creditors.len().max(1);
            creditors.rotate_left(first);
            for bank in creditors {
                let mut channel = self.with(bank);
                while *channel.owed() > 0
                    && !budget.is_spent()
                    && let Some(task) = heavy.pop(tasks, parts, |it| tasks.pop_spare(it, windows))
                {
                    if !directory.get(bank).is_some_and(|to| to.can_run(task.class())) {
                        // It would only come back, and so would most of those behind it.
                        tasks.push(parts, task);
                        break;
                    }
                    *channel.owed() -= 1;
                    if task.born.away && task.born.worker().bank == bank && has_workers {
                        staying.push(task);
                    } else {
                        budget.spend(0, task.payload.len());
                        channel.push(Lane::Work, &Item::Task(Place::Anywhere, task));
                    }
                }
            }
            staying.into_iter().for_each(|task| tasks.push(parts, task));
        }
    }
}

/// Fills workers evenly and the emptiest first. If the tasks are of one `kind`, only those that know it.
///
/// Gives back the tasks that came up for the very worker that they are to keep away from.
pub(super) fn feed_from(
    tasks: ReadyQueue,
    parts: &mut JobParts,
    kind: Option<Kind>,
    (windows, heavy): (&Windows, &HeavyJobs),
    identities: &mut Identities,
    limit: impl Fn(&Identity) -> u32,
    budget: &mut Budget,
) -> Vec<Task> {
    let is_hungry = |identity: &Identity| {
        identity.load().tasks < limit(identity)
            && !identity.standing.is_doubted()
            && kind.is_none_or(|kind| identity.profile.types.contains(kind))
    };
    let mut hungry: Vec<_> = identities.live.iter_mut().filter(|(_, it)| is_hungry(it)).collect();
    // Among equals, whoever was given least so far, so that short jobs spread out.
    hungry.sort_by_key(|(_, identity)| (identity.load().tasks, identity.tasks.delivered()));
    let mut left = tasks.ready(parts, windows)
        + hungry.iter().map(|(_, identity)| identity.load().tasks as usize).sum::<usize>();
    let (mut others, mut homecoming) = (hungry.len(), Vec::new());
    for (&worker, identity) in hungry {
        let has = identity.load().tasks as usize;
        let level = left.div_ceil(others).min(limit(identity) as usize).max(has);
        for _ in has..level {
            if budget.is_spent() && !identity.holds_few() {
                break;
            }
            let Some(task) = heavy.pop(tasks, parts, |it| tasks.pop_ready(it, windows)) else {
                break;
            };
            if !identity.has_memory_for(&task, windows) {
                tasks.put_back(parts, task);
                break;
            }
            budget.spend(0, task.payload.len());
            if task.born.away && task.born.worker() == worker {
                homecoming.push(task);
            } else {
                identity.tasks.deliver(task, false);
            }
        }
        (left, others) = (left.saturating_sub(level), others - 1);
    }
    homecoming
}

impl Identities {
    /// Fills workers up to `limit`.
    fn feed(
        &mut self,
        queues: &Queues,
        parts: &mut JobParts,
        (windows, heavy): (&Windows, &HeavyJobs),
        position: u64,
        limit: impl Fn(&Identity) -> u32,
    ) {
        let mut queues: Vec<_> = queues.small().filter(|(_, it)| !it.is_empty(parts)).collect();
        // They take turns to go first, or one could starve the rest.
        let first = position as usize % queues.len().max(1);
        queues.rotate_left(first);
        let (mut homecoming, mut budget) = (Vec::new(), Budget::new(FED_BYTES / BYTES_PER_UNIT));
        for (kind, tasks) in queues {
            homecoming.extend(feed_from(
                tasks,
                parts,
                kind,
                (windows, heavy),
                self,
                &limit,
                &mut budget,
            ));
        }
        for (n, task) in (position..).zip(homecoming) {
            let worker = self
                .workers_from(n as usize, Some(task.born.worker()), &task)
                .next()
                .map_or(task.born.worker(), |(worker, _)| worker);
            self.live.get_mut(&worker).expect("it was just seen").tasks.deliver(task, true);
        }
    }
}

impl FeedingView<'_> {
    /// Hands out the ready queue: to idle slots here, to banks that are owed, then to fill queues here.
    pub(crate) fn hand_out_ready_tasks(&mut self) {
        self.feed_large();
        apart::feed(self, apart::is_idle);
        let (now_ms, position) = (self.clock.now_ms(), self.position);
        let FeedingView {
            identities, queues, parts, windows, standings, directory, channels, ..
        } = self;
        queues.sticky.feed(identities, parts, windows, now_ms);
        let (any, heavy) = (&HeavyJobs::default(), self.heavy);
        let feed = |identities: &mut Identities,
                    parts: &mut JobParts,
                    heavy,
                    limit: fn(&Identity) -> u32| {
            identities.feed(queues, parts, (windows, heavy), position, limit);
            if standings.review_at().is_some() {
                identities.feed_doubted(queues, parts, windows, now_ms, limit);
            }
        };
        // Heavy jobs have the first claim to idle slots. A light job's run counts as being in a kept slot, wherever it
        // began, so a flood would use up the vacant ones in this way.
        if heavy.is_contended() {
            feed(identities, parts, heavy, |identity| identity.demand.width);
        }
        // Any job may have what they leave, but a light one must not wait behind others.
        feed(identities, parts, any, |identity| identity.demand.width);
        let has_workers = identities.scattered(0).any(|(_, it)| !it.standing.is_doubted());
        let turn = (position, Budget::new(self.rules.work_per_entry as usize));
        channels.pay_owed(queues, parts, (windows, heavy), directory, has_workers, turn);
        feed(identities, parts, heavy, |identity| identity.demand.want);
        apart::feed(self, apart::is_short);
    }
}
