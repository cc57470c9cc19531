//! What becomes of a task whose run has failed. The [policy](allback_sched::retry) is the scheduler's.
//!
//! It pauses at its bank, and is then sent where it has not failed yet. Only its job's home knows the job's age,
//! and so for how long to go on. A task that seems to have had enough goes there to be judged.

use allback_protocol::BankId;
use allback_protocol::commit::first_line;
use allback_protocol::fleet::mix;
use allback_protocol::limits::shorten;
use allback_protocol::message::Lane;
use allback_protocol::standing::{Blame, FailedRun};
use allback_protocol::status::EventKind;
use allback_protocol::task::Place;
use allback_sched::retry::{Site, awaits_process_until};
use allback_sched::tuning::RETRY_LOOKS;
use serde::{Deserialize, Serialize};

use super::Bank;
use super::channel::Item;
use super::escrows::{self, Fate};
use super::jobs::Job;
use super::queues::banks_that_run;
use super::rewind::doubts::{self, Doubt};
use super::task::Task;
use super::task_report::{Failure, TaskReport};

/// A worker is sent so many tasks to try again beyond twice what it wants. What it holds cannot go to disk.
const SPARE_ROOM: u32 = 256;
/// The pauses of a clean-up that has had its tries double from the first of these to the second.
const CLEANUP_PAUSES_MS: (u64, u64) = (2000, 3_600_000);
/// So many of those last a day.
const MOST_TIMES_PUT_OFF: u8 = 34;
/// A task that is to be given up looks so often whether its escrow has a fate.
const ESCROW_PAUSE_MS: u64 = 250;
const NOT_NAMED_AGAIN: &str = "\n  It was not replaced, since its last runs did not get to a call of `on_failure`. \
    A task that a checkpoint names must make that call itself.";

/// A sticky task is tried again on its own worker after so many errors. Any more, and it goes to others like any
/// task, since only that can tell a bad task from a sick worker.
const STICKY_ERRORS: u32 = 2;

/// What is next for a task that has failed, once it is out of the queue or channel that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Next {
    /// A try, at whichever bank is best.
    Try,
    /// A try at this bank. If it could be sent on, it might go round for ever.
    TryHere,
    /// It is given up, unless its job has run for so long that it deserves more tries.
    Judgement,
    /// It is given up.
    End,
    /// It was parked, and begins anew.
    Pardon,
}

/// Of a task that names another to take its place if it fails.
///
/// The bank never has that other task, whose tables may be lost with the run that crashed. It has the first run
/// once more, and its worker replaces it as soon as it has named the other again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Replacement {
    Named,
    Due,
}

/// What was lost with a run that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Cost {
    Run,
    Process,
}

impl Bank {
    /// Takes a task whose `run` has failed at `site`.
    pub(super) fn retry(&mut self, site: Site, mut task: Task, run: FailedRun, cost: Cost) {
        let FailedRun { blame, mut error, ran_ms, .. } = run;
        shorten(&mut error);
        if self.cancelled.covers(&task.label()) {
            return self.drop_task(task);
        }
        let (sort, job, now_ms) = (task.sort(), task.job(), self.clock.now_ms());
        let (repute, line) = (self.standings.repute(site, sort), first_line(&error));
        let sticks = task.sticks_to().is_some() && cost == Cost::Run;
        let history = task.history.get_or_insert_default();
        if sticks && blame == Blame::Task && history.errors < STICKY_ERRORS {
            // These weigh nothing, or one sick worker could get a task given up.
            (history.errors, history.error) = (history.errors + 1, line);
            let until_ms = history.tries.next_at(history.errors, false, now_ms);
            self.count_requeued(&mut task);
            return self.queues.set_aside.pause(&mut self.parts, task, until_ms);
        }
        match blame {
            Blame::Nobody | Blame::Final | Blame::Leftovers | Blame::Limit => {}
            Blame::Slowness => self.standings.note_late(site, sort, job, now_ms),
            _ if history.tries.reflects_on(site) => {
                self.standings.note_failure(site, sort, &line, now_ms)
            }
            _ => self.standings.note_repeated_failure(site, sort),
        }
        history.tries.note_cost(cost == Cost::Process);
        let mut weighed = false;
        match blame {
            Blame::Final => return self.fail_for_good(task, error),
            Blame::Limit => {
                history.errors = history.errors.saturating_add(1);
                if history.tries.note_over_limit(site) {
                    let reason = format!("{error} ({} attempts)", history.errors);
                    return self.fail_for_good(task, reason);
                }
                history.error = line;
                self.count_requeued(&mut task);
            }
            Blame::Leftovers => {
                let until_ms = awaits_process_until(history.needs.stops, now_ms);
                history.next = Some(Next::Try);
                return self.queues.set_aside.await_process(&mut self.parts, task, until_ms);
            }
            Blame::Worker | Blame::Nobody | Blame::Slowness => {
                history.tries.note_site(site);
                history.shuns_doubted |= blame == Blame::Slowness;
                history.hindered = (history.hindered.0.saturating_add(1), line);
                // The span begins with the first crash, though that proves nothing, or it would cost one more.
                if cost == Cost::Process {
                    history.tries.note_time(self.id, now_ms);
                    self.count_requeued(&mut task);
                }
            }
            Blame::Task => {
                if history.errors == 0 && cost == Cost::Run {
                    history.tries.restart_clock();
                }
                history.errors = history.errors.saturating_add(1);
                history.tries.note_time(self.id, now_ms);
                weighed = history.tries.note_error(site, repute, ran_ms.into());
                if weighed && history.tries.need_judgement(self.rules.max_attempts) {
                    history.error = error;
                    return self.go_on(Next::Judgement, task);
                }
                history.error = line;
                self.count_requeued(&mut task);
            }
        }
        self.pause(task, weighed);
    }

    /// Gives up a task for a `reason` that more tries would not change.
    pub(super) fn fail_for_good(&mut self, mut task: Task, reason: String) {
        if self.cancelled.covers(&task.label()) {
            return self.drop_task(task);
        }
        task.history.get_or_insert_default().error = reason;
        self.go_on(Next::End, task);
    }

    pub(super) fn go_on(&mut self, next: Next, mut task: Task) {
        escrows::shed(self, &mut task);
        let (job, fate) = (task.job(), task.escrow().map(|escrow| (escrow, self.fate(escrow))));
        let history = task.history.get_or_insert_default();
        match next {
            Next::End if history.replacement == Some(Replacement::Named) => {
                history.replacement = Some(Replacement::Due);
                history.tries.forgive();
                doubts::raise(self, &mut task);
                self.aim(task, true);
            }
            // A task that may turn out never to have been spawned cannot fail its job, or be parked.
            // Nor may the job stand idle until some save ends, so the wait is moved into a run of the putter.
            Next::End if matches!(fate, Some((_, Fate::Open | Fate::Void))) => {
                history.next = Some(next);
                let until_ms = (self.clock.now_ms() + 1).next_multiple_of(ESCROW_PAUSE_MS);
                task.escrow().inspect(|&escrow| escrows::ask_to_void(self, escrow));
                self.queues.set_aside.pause(&mut self.parts, task, until_ms);
            }
            Next::End if fate.is_some() => {
                let reason = fate.map(|(lost, _)| escrows::why_unknown(self, lost));
                let reason = reason.expect("it was just seen");
                escrows::fail_job(self, &mut task, reason);
                self.drop_task(task);
            }
            Next::Try | Next::TryHere => self.aim(task, next == Next::Try),
            Next::Pardon => {
                history.pardon();
                self.keep(task);
            }
            _ if !history.is_cleanup && self.directory.successor(job.home()) != self.id => {
                self.send_for(next, job.home(), task)
            }
            Next::Judgement => {
                history.tries.note_time(self.id, self.clock.now_ms());
                let age_ms = self.jobs.get(job).map(|job| job.age_ms(self.clock.now_ms()));
                history.tries.set_span(age_ms.unwrap_or(0));
                if history.tries.are_enough(self.rules.max_attempts) {
                    history.error +=
                        &format!(" ({} attempts)", history.errors.max(history.crashes));
                    if history.replacement == Some(Replacement::Due) {
                        history.error += NOT_NAMED_AGAIN;
                    }
                    // One that crashes would cost a worker at every try.
                    let errs = history.is_cleanup && history.errors > history.crashes;
                    if errs && history.times_put_off < MOST_TIMES_PUT_OFF {
                        return self.put_off(task);
                    }
                    return self.go_on(Next::End, task);
                }
                history.error = first_line(&history.error);
                self.count_requeued(&mut task);
                self.pause(task, true);
            }
            Next::End if self.jobs.get(job).is_some_and(Job::parks) => {
                (history.next, task.since) = (Some(Next::Pardon), self.events.now());
                // One that a load brings was judged when it was first parked.
                if !self.loads.contains(job) {
                    doubts::raise(self, &mut task);
                }
                self.queues.set_aside.park(&mut self.parts, task);
            }
            Next::End => {
                let failure = Failure { errors: 0, error: std::mem::take(&mut history.error) };
                let job = self.abandon(task);
                let (failure, doubt) = (Some(failure), Some(Doubt::Raised));
                self.send_home(TaskReport { failure, doubt, ..TaskReport::empty(job) });
            }
        }
    }

    fn pause(&mut self, mut task: Task, weighed: bool) {
        let history = task.history.get_or_insert_default();
        let failures = history.errors.saturating_add(history.hindered.0);
        let until_ms = history.tries.next_at(failures, weighed, self.clock.now_ms());
        history.next = Some(Next::Try);
        self.queues.set_aside.pause(&mut self.parts, task, until_ms);
    }

    /// Keeps a clean-up that has had its tries. It has no job that could be retried, and only it knows of its object.
    fn put_off(&mut self, mut task: Task) {
        let history = task.history.get_or_insert_default();
        if history.times_put_off == 0 {
            let error = format!("{}; it is tried again for a day", history.error);
            self.events.push(EventKind::CleanupFailed { error });
        }
        let pause_ms = (CLEANUP_PAUSES_MS.0 << history.times_put_off).min(CLEANUP_PAUSES_MS.1);
        // At a round time, so that all wait in a few queues.
        let until_ms = (self.clock.now_ms() + pause_ms).next_multiple_of(pause_ms / 8);
        history.times_put_off += 1;
        (history.error, history.next) = (first_line(&history.error), Some(Next::Try));
        self.queues.set_aside.put_off(&mut self.parts, task, until_ms);
    }

    /// Sends a task to the best place for its next try.
    fn aim(&mut self, mut task: Task, may_leave: bool) {
        self.draws += 1;
        let (sort, draw) = (task.sort(), mix(self.draws) as u32 as usize);
        let class = task.class();
        let history = task.history.get_or_insert_default();
        if history.errors > 0 || history.crashes > 0 {
            history.tries.note_time(self.id, self.clock.now_ms());
        }
        let tries = &task.history.as_ref().expect("it was just seen").tries;
        // One that takes no tasks just now counts too, or a sick worker might be taken for the only one.
        let able = self.identities.scattered(draw).filter(|(_, it)| it.can_run(&task));
        let choices = able.take(RETRY_LOOKS).filter_map(|(worker, identity)| {
            let (site, load) = (identity.standing.site?, identity.load());
            let risk = tries.risk(site, self.standings.repute(site, sort));
            Some((
                risk,
                load.tasks.checked_div(load.demand.width).unwrap_or(u32::MAX),
                worker,
                site,
            ))
        });
        let best = choices.min_by_key(|&(risk, rounds_to_wait, ..)| (risk, rounds_to_wait));

        let mut others = Vec::from_iter(banks_that_run(&self.directory, class));
        let first = draw % others.len().max(1);
        others.rotate_left(first);
        let bank = tries.better_bank(self.id, best.map(|(risk, ..)| risk), &others);
        best.inspect(|&(risk, _, _, site)| {
            task.history.get_or_insert_default().tries.aim_at(site, risk)
        });
        // A bank that is being removed must be done with all but the first.
        if let Some(bank) = bank.filter(|_| may_leave && self.removal(self.id).is_none()) {
            return self.send_for(Next::TryHere, bank, task);
        }

        let identity = best.and_then(|(.., worker, _)| self.identities.live.get_mut(&worker));
        let identity = identity.filter(|it| {
            let (keyed, want) = (it.tasks.keyed(), it.demand.want);
            let fits = !task.is_large() || it.prospect(&task).is_some();
            fits && want > 0 && keyed.saturating_sub(SPARE_ROOM) / 2 < want && it.takes(&task)
        });
        match identity.filter(|_| !self.windows.is_shut(task.job())) {
            Some(identity) => {
                (task.since, task.is_reader) = (self.events.now(), false);
                // As a keyed task, it is the last that its worker sheds.
                identity.tasks.deliver(task, true);
            }
            None => self.keep(task),
        }
    }

    fn send_for(&mut self, next: Next, bank: BankId, mut task: Task) {
        task.history.get_or_insert_default().next = Some(next);
        self.channels.with(bank).push(Lane::Work, &Item::Task(Place::Anywhere, task));
    }
}
