//! The policy that workers use: each task goes where it would start soonest.

use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::pace::Pace;
use allback_protocol::queue::End;
use allback_protocol::task::Label;

use crate::order::{self, Turns};
use crate::tuning::*;
use crate::{Admission, Arrival, Home, News, Outlets, Policy, Prospect, Route, Shed, Situation};

/// The policy that workers use.
///
/// Whether a task is new, keyed or borrowed, it moves by one rule: if the wait here, times the chance
/// of finding an idle slot elsewhere, is more than the move costs.
#[derive(Default)]
pub struct Soonest {
    turns: Turns,
    /// How many tasks have started since a family last had its turn.
    starts: usize,
    loans: Pace,
    /// The pace of the commits that tasks wait for.
    commits: Pace,
    /// Callers are rare, so they have a pace of their own and seldom wait at all.
    calls: Pace,
    /// The longest interval, as of the last commit. If it followed every run, each would have to set a timer anew.
    routine: Duration,
}

/// How this worker and the cluster look to one task.
#[derive(Clone, Copy)]
struct Outlook {
    /// How many of the tasks that wait here it might have to wait for.
    rivals: usize,
    /// The chance that it would start at once on a worker drawn at random.
    idle: f64,
}

impl Outlook {
    /// To a task that [goes before](order) the rest of its job, the slots that the rest has are as good
    /// as idle, since it would get the next of them.
    fn of(label: &Label, here: &Situation) -> Outlook {
        let (queue, few) = (here.queue, long_queue(here));
        let narrow = || {
            (here.tasks.gap() >= FAMILY_TURN).then(|| order::rivals_if_narrow(queue, label, few))?
        };
        let ahead = || order::rivals_if_ahead(queue, label, few).or_else(narrow);
        let idle = f64::from(here.bank.idle.cluster.min(100)) / 100.0;
        match (here.tasks.run() >= WORTH_A_BUSY_SLOT).then(ahead).flatten() {
            Some(rivals) => Outlook { rivals, idle: 1.0 },
            None => Outlook { rivals: here.queue.len(), idle },
        }
    }

    /// How many more such tasks should stay, if it takes `cost` to try so many other workers.
    fn room(self, cost: Duration, tries: usize, here: &Situation) -> usize {
        let chance = 1.0 - (1.0 - self.idle).powi(tries as i32);
        if chance == 0.0 {
            return usize::MAX;
        }
        let queue = here.tasks.starts_within(cost.div_f64(chance));
        here.free_slots.saturating_add(queue).saturating_sub(self.rivals)
    }
}

impl Policy for Soonest {
    fn pick(&mut self, job: JobId, here: &Situation) -> End {
        // Tiny tasks get through any subtree quickly, and cost less deepest first.
        if here.tasks.is_brisk() {
            return order::pick(here.queue, job, 2 * here.width);
        }
        let few = SHORT_QUEUE.max(2 * here.width);
        self.starts += 1;
        if self.starts < here.tasks.starts_within(FAMILY_TURN) {
            return order::pick(here.queue, job, few);
        }
        self.starts = 0;
        self.turns.pick(here.queue, job, few)
    }

    /// A loan saves time only for a task that somebody is waiting for. If every slot in the cluster
    /// is busy and more of its rivals wait here, nobody is.
    fn outlets(&mut self, parent: &Label, keyed: usize, here: &Situation, now: Time) -> Outlets {
        let would_wait_anyway = is_cluster_full(here) && here.tasks.gap() >= SLOW_GAP;
        if would_wait_anyway || here.tasks.is_crowded() || here.tasks.are_too_long_to_lend() {
            return Outlets::NONE;
        }
        let outlook = Outlook::of(parent, here);
        let most = if outlook.idle > 0.0 { long_queue(here) } else { 0 };
        if outlook.rivals > most && here.queue.count(parent.job, None, most + 1) > most {
            return Outlets::NONE;
        }
        if self.loans.ready_at() <= now {
            return Outlets {
                lends: true,
                room: outlook.room(move_cost(false, here), TRIES, here),
            };
        }
        if self.loans.ready_at() < now + LOAN_SAVINGS {
            self.loans.spend(
                (loan_interval(here) * keyed as u32).min(LOAN_SAVINGS),
                LOAN_SAVINGS,
                now,
            );
        }
        Outlets::NONE
    }

    fn route(&mut self, task: &Label, home: Home, here: &Situation, now: Time) -> Route {
        let (outlook, lends) = (Outlook::of(task, here), self.loans.ready_at() <= now);
        match home {
            Home::Anywhere if lends => Route::LendToAnyone,
            Home::Anywhere => Route::Stay,
            Home::Here if outlook.room(move_cost(true, here), TRIES, here) > 0 => Route::Stay,
            Home::At(worker, Prospect::Ready) if lends => Route::Lend(worker),
            Home::At(_, Prospect::Busy) if here.free_slots > here.queue.len() => Route::Stay,
            Home::Here | Home::At(_, Prospect::Busy) if lends && outlook.idle > 0.0 => {
                Route::LendToAnyone
            }
            _ => Route::Bank,
        }
    }

    /// A job's first levels spread it over the banks. After that a crossing only costs its line two logs, unless the
    /// other banks have more slots to offer.
    fn stays_in_bank(&mut self, task: &Label, here: &Situation) -> bool {
        task.depth > SPREADING_LEVELS && here.bank.idle.bank >= here.bank.idle.cluster / 2
    }

    fn record_loan(&mut self, here: &Situation, now: Time) {
        self.loans.spend(loan_interval(here), LOAN_SAVINGS, now);
    }

    /// Holds a lender to its fair part of what this worker can run. A hot key's worker would
    /// otherwise do nothing but read thousands of lenders' datagrams. A worker that is busy only by
    /// chance loses little, since the same lender seldom has another task for it in that time.
    fn admit(&mut self, loan: &Arrival, here: &Situation, now: Time) -> Admission {
        let (outlook, cost) = (Outlook::of(&loan.label, here), move_cost(loan.keyed, here));
        // A key's own worker was not drawn at random, so it does not count as a try.
        let tries = TRIES.saturating_sub(loan.forwards + usize::from(!loan.keyed));
        let is_swamped =
            loan.keyed && outlook.rivals > here.free_slots + here.tasks.starts_within(2 * cost);
        let hold = is_swamped.then(|| {
            let part = 2 * here.tasks.gap() * here.workers as u32;
            part.max(here.tasks.wait(here.spare(), now)).min(MAX_HOLD)
        });
        Admission { forwards: outlook.room(cost, tries, here) == 0, hold }
    }

    /// While most slots are idle, few others have a task to spare, and those find a slot by themselves.
    fn asks_for_tasks(&self, here: &Situation) -> bool {
        here.free_slots > here.queue.len()
            && here.tasks.gap() >= SLOW_GAP
            && !here.tasks.are_too_long_to_lend()
            && here.bank.idle.bank < MOSTLY_IDLE_PERCENT
    }

    /// Unless a slot is idle, the tasks would only wait elsewhere.
    fn sheds_at_once(&self, here: &Situation) -> bool {
        here.bank.idle.cluster > 0
    }

    fn shed(&mut self, asked: usize, here: &Situation, now: Time) -> Shed {
        // Moving the only tiny task would cost far more than running it.
        let spare = here.spare().saturating_sub(here.tasks.is_brisk().into());
        Shed { tasks: asked.min(spare), even_keyed: here.tasks.wait(spare, now) > LAZY }
    }

    /// A line is passed through the banks once a term, so it must be longer than that takes, or the
    /// log would fall ever further behind.
    fn term(&self, here: &Situation) -> Duration {
        (2 * here.bank.detour()).clamp(TERMS.0, TERMS.1)
    }

    fn commit_at(&self, news: &News, here: &Situation) -> Time {
        // The bank can send work, or announce the verdict, only if it knows that we ran dry.
        let is_heeded = here.running == 0 || news.was_fed && here.free_slots > 0;
        let ran_dry = news.has_finished && here.queue.is_empty() && is_heeded;
        // And it can ask for work only if it knows that we have some.
        let has_spare = news.has_born && !news.told_spare && here.spare() > 0;
        let (last, paced) = (here.bank.committed_at(), self.commits.ready_at());
        let routine = if is_routine(news, here) { self.routine } else { Duration::ZERO };
        let due_at = last + routine.max(lazy_interval(here));
        if news.has_caller {
            paced.min(self.calls.ready_at()).min(due_at)
        } else if news.is_pressing || ran_dry || has_spare {
            paced.min(due_at)
        } else if news.has_sent {
            paced.max(last + slack(news, here)).min(due_at)
        } else {
            due_at
        }
    }

    /// In a full cluster, a task that this commit sends will wait about as long again for a slot.
    fn patience(&self, news: &News, here: &Situation) -> Duration {
        let is_dry = here.free_slots > here.queue.len();
        let is_awaited = news.has_caller || news.is_pressing || is_dry || !is_routine(news, here);
        if is_awaited || !is_cluster_full(here) {
            return Duration::ZERO;
        }
        (here.tasks.gap() / 2).min(MAX_PATIENCE)
    }

    fn record_commit(&mut self, here: &Situation, now: Time) {
        self.routine = longest_interval(here);
        // A commit that was due anyway is free, or those would use up the pace of the urgent ones.
        if now < here.bank.committed_at() + lazy_interval(here) {
            let pace =
                if self.commits.ready_at() > now { &mut self.calls } else { &mut self.commits };
            pace.spend(here.bank.interval, COMMIT_SAVINGS, now);
        }
    }

    /// A best-first search commits sooner, but needs its stock all the same: with a shorter one it ran
    /// more poor tasks, not fewer (journal/lemmas.md).
    fn horizon(&self, here: &Situation) -> Duration {
        2 * longest_interval(here).max(LAZY)
    }
}

/// What it costs to lend a task. A keyed one also loses what its key's worker may have ready for it.
fn move_cost(is_keyed: bool, here: &Situation) -> Duration {
    let locality = if is_keyed { here.tasks.run() / 2 } else { Duration::ZERO };
    TRIPS_PER_LOAN * here.bank.trip() + locality
}

/// What one loan uses up of the pace.
fn loan_interval(here: &Situation) -> Duration {
    if here.running < MANY_RUNS { LOAN_INTERVAL } else { 2 * LOAN_INTERVAL }
}

/// Whether as good as no slot is idle. A few always are, for the time that it takes to feed them.
fn is_cluster_full(here: &Situation) -> bool {
    here.bank.idle.cluster <= FULL_IDLE_PERCENT
}

/// Whether no scope, other job or best-first search waits for this commit.
fn is_routine(news: &News, here: &Situation) -> bool {
    (news.is_one_job || here.queue.is_empty()) && !news.has_members && !is_best_first(here)
}

/// A worker with more tasks waiting than this is not short of time, but of slots.
fn long_queue(here: &Situation) -> usize {
    4 * here.tasks.slots() as usize
}

/// In such a search, a task that is committed late lets worse ones run in the meantime on all the
/// other workers.
fn is_best_first(here: &Situation) -> bool {
    !here.tasks.is_tiny() && here.queue.is_ranked()
}

/// The time between commits that no task waits for, though a scope or another job may.
fn lazy_interval(here: &Situation) -> Duration {
    if is_best_first(here) { here.bank.round.min(LAZY) } else { LAZY }.max(here.bank.interval)
}

/// The time between commits that only bound the work which a crash would waste.
fn longest_interval(here: &Situation) -> Duration {
    let routine = (RUNS_PER_COMMIT * here.tasks.gap()).max(here.tasks.run() / COMMITS_PER_RUN.0);
    lazy_interval(here).max(if is_best_first(here) {
        Duration::ZERO
    } else {
        routine.min(MAX_LAZY)
    })
}

/// How long the new tasks that leave can wait for a commit. While the cluster is busy with their job, they
/// will wait elsewhere about as long as its tasks do here, and fewer commits leave more of the cores to tasks.
fn slack(news: &News, here: &Situation) -> Duration {
    let least = here.tasks.run() / COMMITS_PER_RUN.1;
    if here.bank.idle.cluster == 0 && news.is_one_job {
        (here.tasks.gap() * here.spare() as u32).max(least)
    } else {
        least
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;
    use allback_protocol::message::Idleness;
    use allback_protocol::queue::Queue;
    use allback_protocol::task::Kind;

    use super::*;
    use crate::{BankStats, TaskStats};

    /// Whether a worker lends, and how long its commit with this `news` can wait. All of its slots are busy.
    fn ask(slots: u32, percent_idle: u8, news: News) -> (bool, Duration) {
        let (mut tasks, mut bank) = (TaskStats::new(slots, 1), BankStats::default());
        let run = Duration::from_millis(32);
        (0..100).for_each(|_| tasks.record(run, run, 1));
        bank.record_idle(Idleness { cluster: percent_idle, bank: percent_idle });
        let (queue, width) = (&Queue::by_family(), slots as usize);
        let (tasks, bank) = (&tasks, &bank);
        let here =
            Situation { queue, tasks, bank, width, running: width, free_slots: 0, workers: 99 };
        let (label, mut policy) =
            (Label::first(JobId::new(BankId::FIRST, 0), Kind(0)), Soonest::default());
        (policy.outlets(&label, 1, &here, Time::from_secs(1)).lends, policy.patience(&news, &here))
    }

    #[test]
    fn a_slow_worker_neither_lends_nor_hurries_its_bank_unless_a_slot_is_idle_or_somebody_waits() {
        let (news, ms) = (News::default(), Duration::from_millis);
        assert_eq!(ask(1, 0, news), (false, ms(16)));
        assert_eq!(ask(1, 10, news), (true, ms(0)));
        assert_eq!(ask(16, 0, news), (true, ms(1)));
        assert_eq!(ask(1, 0, News { has_caller: true, ..news }).1, ms(0));
        assert_eq!(ask(1, 0, News { is_pressing: true, ..news }).1, ms(0));
        assert_eq!(ask(1, 0, News { has_members: true, ..news }).1, ms(0));
    }
}
