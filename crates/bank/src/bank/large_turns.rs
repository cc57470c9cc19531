//! Whose [large](super::large) task a worker gets next.
//!
//! A worker shares its time among the jobs that wait on it, but it holds no more large tasks than can run. So for those
//! its bank keeps the account, by the same [rule](FairShare), whatever their size and whether or not they are sticky.
//! Each worker has its own. In one for the whole bank, an owner that is busy elsewhere would never have the only worker
//! that can run its task.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use allback_protocol::fleet::mix;
use allback_protocol::settings::OwnerKey;
use allback_protocol::size::{Class, Needs};
use allback_protocol::{JobId, WorkerId};
use allback_sched::FairShare;
use serde::{Deserialize, Serialize};

use super::Bank;
use super::identities::Identity;
use super::large::Prospect;
use super::ready_queue::ReadyQueue;
use super::task::Task;

/// So many owners of each queue compete at a time, with so many jobs each. A job that gets a task goes to the back.
const RIVALS: (usize, usize) = (16, 4);

/// For how long jobs have had one worker's slots for their large tasks, while others waited.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct LargeTurns {
    share: FairShare,
    /// The job and the slots of each task that has had its place since `since_ms`.
    seated: Vec<(JobId, u32)>,
    since_ms: u64,
}

/// A job's tasks in one queue.
#[derive(Clone, Copy)]
struct Rival {
    job: JobId,
    owner: OwnerKey,
    queue: ReadyQueue,
    /// None if the tasks are sticky.
    class: Option<Class>,
    /// Those of its next task.
    needs: Needs,
}

/// Gives the workers as many large tasks as they have room for.
pub(super) fn feed(bank: &mut Bank) {
    // A worker leaves a task to a better one, which may then take another.
    while feed_in_turn(bank) {}
}

/// The roomiest has the next turn. Says whether any has got a task.
fn feed_in_turn(bank: &mut Bank) -> bool {
    let has_any = bank.queues.large().next().is_some() || bank.queues.sticky.has_large();
    let mut line = BinaryHeap::new();
    for (&worker, identity) in &mut bank.identities.live {
        if has_any && identity.demand.want > 0 {
            line.push(place_in_line(worker, identity));
        } else {
            identity.large_turns = None;
        }
    }
    let (mut plain, mut has_fed) = (plain_rivals(bank), false);
    while let Some((.., worker)) = line.pop() {
        let identity = &bank.identities.live[&worker];
        let mut rivals = Vec::from_iter(plain.iter().copied().filter(|it| it.suits(identity)));
        let sticky = bank.queues.sticky.large_for(worker);
        rivals.extend(sticky.into_iter().flat_map(|queue| rivals_in(bank, queue, None)));
        if let Some(task) = take_turn(bank, worker, rivals) {
            if task.sticks_to().is_some() {
                let identity = bank.identities.committing(worker);
                bank.queues.sticky.deliver((worker, identity), task, bank.clock.now_ms());
            } else {
                bank.place_large(task, worker);
                plain = plain_rivals(bank);
            }
            line.push(place_in_line(worker, &bank.identities.live[&worker]));
            has_fed = true;
        }
    }
    has_fed
}

fn place_in_line(worker: WorkerId, identity: &Identity) -> (i64, Reverse<u64>, WorkerId) {
    (identity.free_slots(), Reverse(identity.tasks.delivered()), worker)
}

fn plain_rivals(bank: &Bank) -> Vec<Rival> {
    bank.queues.large().flat_map(|(class, queue)| rivals_in(bank, queue, Some(class))).collect()
}

fn rivals_in(bank: &Bank, queue: ReadyQueue, class: Option<Class>) -> impl Iterator<Item = Rival> {
    let owners = queue.by_owner(&bank.parts).take(RIVALS.0);
    let jobs = owners.flat_map(|jobs| jobs.filter(|&it| !bank.windows.is_shut(it)).take(RIVALS.1));
    jobs.filter_map(move |job| {
        let needs = queue.of(&bank.parts, job)?.example(Task::needs)?;
        Some(Rival { job, owner: bank.parts.stake(job).owner, queue, class, needs })
    })
}

/// Takes the next task for `worker`. A job whose task cannot go there is passed over, and stays owed its time.
fn take_turn(bank: &mut Bank, worker: WorkerId, mut rivals: Vec<Rival>) -> Option<Task> {
    let Bank { identities, parts, standings, clock, position, .. } = bank;
    let kept = identities.committing(worker).large_turns.take();
    let identity = &identities.live[&worker];
    if rivals.is_empty() {
        return None;
    }
    let (mut turns, seated) = (kept.unwrap_or_default(), identity.seated_large());
    let has_room = rivals.iter().any(|it| identity.room_for(it.needs).is_some());
    if has_room || seated != turns.seated {
        // This comes first, since the bank forgets whose a job was as soon as that has ended.
        turns.charge(&rivals, seated, clock.now_ms());
        let held = turns.seated.iter().map(|it| it.0);
        let present = BTreeSet::from_iter(rivals.iter().map(|it| it.job).chain(held));
        turns.share.forget_stakes();
        present.iter().for_each(|&job| turns.share.set_stake(job, parts.stake(job)));
        turns.share.set_slots(&turns.seated);
        turns.share.retain(present.into_iter());
        turns.share.shuffle(worker.serial.into());
    }
    // A job's queues take turns to go first. Entries may come in a fixed rhythm.
    let draw = mix(*position ^ identity.tasks.delivered()) as usize % rivals.len();
    rivals.rotate_left(draw);
    let mut taken = None;
    while has_room
        && taken.is_none()
        && let Some(nth) = turns.choose(&rivals, identity)
    {
        let Rival { job, queue, .. } = rivals.remove(nth);
        // If it were given to a better worker from here, it would overtake the jobs whose turn it is there.
        taken = queue.pop_as_turn(parts, job, |task| match task.sticks_to() {
            Some(_) => identity.prospect(task).is_some(),
            None => identities.soonest_for(task, standings) == Some(worker),
        });
        taken.iter().for_each(|_| turns.share.start(job));
    }
    identities.committing(worker).large_turns = Some(turns);
    taken
}

impl Rival {
    fn suits(&self, Identity { profile, .. }: &Identity) -> bool {
        self.class.is_none_or(|Class { kind, size }| {
            profile.types.contains(kind) && size.is_none_or(|it| profile.size().covers(it))
        })
    }
}

impl LargeTurns {
    /// Charges for the time since the last call, and begins to count for those that are `seated` now.
    fn charge(&mut self, rivals: &[Rival], seated: Vec<(JobId, u32)>, now_ms: u64) {
        let since_ms = std::mem::replace(&mut self.since_ms, now_ms);
        let time = Duration::from_millis(now_ms.saturating_sub(since_ms));
        for (job, slots) in std::mem::replace(&mut self.seated, seated) {
            if rivals.iter().any(|it| it.job != job) {
                self.share.charge(job, time * slots);
            }
        }
    }

    /// Which of the `rivals` goes next, if the worker has room for any.
    fn choose(&mut self, rivals: &[Rival], identity: &Identity) -> Option<usize> {
        let LargeTurns { share, seated, .. } = self;
        let prospect = |it: &Rival| identity.room_for(it.needs);
        let must_queue = |it: &Rival| prospect(it) == Some(Prospect::AfterLarge);
        // A task that gets in line keeps all others out. So it must be owed time, and not only have fewer slots just now.
        let next_in_line = |share: &mut FairShare, among: &dyn Fn(&Rival) -> bool| {
            let any = rivals.iter().any(|it| among(it) && must_queue(it));
            any.then(|| pick(share, &[], rivals, among))?.filter(|&nth| must_queue(&rivals[nth]))
        };
        next_in_line(share, &|_| true).or_else(|| {
            let fits =
                pick(share, seated, rivals, &|it| prospect(it) > Some(Prospect::AfterLarge))?;
            // An owner that keeps getting turns for tasks that fit may never be the one that is owed most.
            next_in_line(share, &|it| it.owner == rivals[fits].owner).or(Some(fits))
        })
    }
}

/// Whose turn it is `among` some of the `rivals`, if these jobs have so many `slots`.
fn pick(
    share: &mut FairShare,
    slots: &[(JobId, u32)],
    rivals: &[Rival],
    among: &dyn Fn(&Rival) -> bool,
) -> Option<usize> {
    share.set_slots(slots);
    let jobs = BTreeSet::from_iter(rivals.iter().filter(|it| among(it)).map(|it| it.job));
    let job = share.choose(jobs.into_iter())?;
    rivals.iter().position(|it| it.job == job && among(it))
}
