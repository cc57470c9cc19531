//! Serves the orders of a client that resumes a job, and ends the loads that are over.

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::commit::Refusal;
use allback_protocol::limits::{Limit, MAX_NAME_BYTES};
use allback_protocol::names::Name;
use allback_protocol::resumption::{Head, Order, Progress, SILENCE_MS};
use allback_protocol::settings::JobSettings;
use allback_protocol::status::{SharedTally, Verdict};
use allback_protocol::suspension::records;

use super::Fault;
use super::load::Load;
use crate::bank::accounts::jobs::FirstTask;
use crate::bank::accounts::jobs::resumed::Resumed;
use crate::bank::budget::Budget;
use crate::bank::lifecycle::rewind;
use crate::bank::settings::SettingsView;
use crate::bank::tasks::marks;
use crate::bank::{Bank, settings};

/// The `shares` are those of the tables that a page names.
pub(crate) fn serve(
    bank: &mut Bank,
    order: Order,
    shares: &mut [Share],
) -> Result<Progress, Refusal> {
    match order {
        Order::Look(head) => bank.loads.look(&head, &bank.jobs, &bank.directory, &bank.clock),
        Order::Begin(head) => {
            match bank.loads.look(&head, &bank.jobs, &bank.directory, &bank.clock)? {
                Progress::Absent => begin(bank, *head),
                Progress::Waiting if head.rewinds.is_none() => {
                    let replaced = bank.jobs.named(&head.job.name).expect("it is waited for");
                    // Two calls that did not wait would cancel each other's jobs for ever.
                    let load = bank.loads.by_job.get(&replaced);
                    if load.is_none_or(|it| bank.clock.now_ms() >= it.heard_ms + SILENCE_MS) {
                        bank.end_early(replaced, Verdict::Cancelled);
                    }
                    Ok(Progress::Waiting)
                }
                progress => Ok(progress),
            }
        }
        Order::Protect(job) => bank.at_home(|home| rewind::protect(home, job)),
        Order::BackedUp(job, era) => Ok(bank.at_home(|home| rewind::note_backup(home, job, era))),
        Order::Trouble(job, trouble) => Ok(rewind::note_trouble(&mut bank.jobs, job, &trouble)),
        Order::Lost(job) => {
            bank.at_home(|home| rewind::strand(home, job));
            Ok(Progress::Whole(job))
        }
        Order::Confirm(job) => {
            bank.at_home(|home| rewind::confirm(home, job));
            Ok(Progress::Whole(job))
        }
        Order::Ask(job) => advance(bank, job, |_, _| Ok(())),
        Order::Abandon(job) => {
            if let Progress::Loading { .. } =
                bank.loads.progress_of(job, &bank.jobs, &bank.directory)?
            {
                // By this the client tells its own doing from somebody's `cancel`.
                bank.end_early(job, cut_short());
            }
            bank.loads.progress_of(job, &bank.jobs, &bank.directory)
        }
        Order::Add(job, parcel) => advance(bank, job, |load, bank| load.add(bank, &parcel, shares)),
        Order::Finish(job, pages) => advance(bank, job, |load, bank| {
            load.finish(&mut bank.shared, &mut bank.parts, pages)?;
            let resumed =
                bank.jobs.resumed_mut(job).and_then(Option::as_mut).expect("it has a load");
            resumed.is_whole = true;
            if let Some(replaced) = resumed.replaces.take() {
                bank.at_home(|home| home.delete(replaced))
                    .expect("it had its verdict when the load began");
            }
            bank.at_home(|home| rewind::take_over(home, job));
            Ok(())
        }),
    }
}

/// Has a job's load take one `step`, if it is ready for that.
fn advance(
    bank: &mut Bank,
    job: JobId,
    step: impl FnOnce(&mut Load, &mut Bank) -> Result<(), Fault>,
) -> Result<Progress, Refusal> {
    bank.loads.by_job.entry(job).and_modify(|load| load.heard_ms = bank.clock.now_ms());
    if let Progress::Loading { is_busy: false, .. } =
        bank.loads.progress_of(job, &bank.jobs, &bank.directory)?
    {
        let mut load = bank.loads.by_job.remove(&job).expect("it is loading");
        if let Err(fault) = step(&mut load, bank) {
            bank.end_early(job, Verdict::Failed { reason: fault.to_string() });
        }
        bank.loads.by_job.insert(job, load);
        // A cancellation in that step could not find the load.
        if bank.cancelled.contains(&job)
            || bank.loads.progress_of(job, &bank.jobs, &bank.directory)? == Progress::Whole(job)
        {
            bank.loads.end(job);
        }
    }
    bank.loads.progress_of(job, &bank.jobs, &bank.directory)
}

/// Fails the jobs whose clients are gone. Nothing else would give them a verdict. Protected jobs just go on.
pub(crate) fn give_up_silent(bank: &mut Bank) {
    bank.loads.held.retain(|_, until_ms| *until_ms > bank.clock.now_ms());
    while let Some((_, job)) = bank.loads.first_due().filter(|it| it.0 <= bank.clock.now_ms()) {
        bank.end_early(job, cut_short());
        bank.loads.end(job);
    }
}

fn cut_short() -> Verdict {
    Verdict::Failed { reason: "its `resume` was cut short: repeat that".into() }
}

/// Gives back the shares of loads that have ended. They may be millions.
pub(crate) fn release(bank: &mut Bank, budget: &mut Budget) {
    while !budget.is_spent()
        && let Some(job) = bank.loads.ending.pop_first()
    {
        let load = bank.loads.by_job.remove(&job).expect("only a load ends");
        if let Some(rest) = load.release(bank, budget) {
            bank.loads.by_job.insert(job, rest);
            bank.loads.end(job);
        }
    }
}

fn begin(
    bank: &mut Bank,
    Head { copy, job: mut record, call: owner, mut program, mut options, rewinds }: Head,
) -> Result<Progress, Refusal> {
    if let Some(leading) = rewinds {
        if !bank.at_home(|home| rewind::prepare(home, leading, &mut record)) {
            return Ok(Progress::Whole(leading));
        }
        program = bank.jobs.get(leading).and_then(|it| it.resumed()?.program);
        options = Default::default();
    }
    let named = bank.jobs.named(&record.name).and_then(|it| bank.jobs.get(it));
    // The suspended job that a failed load was to replace is about to get its name back.
    if let Some(suspended) = named.and_then(|it| bank.jobs.get(it.resumed()?.replaces?)) {
        suspended.check_successor(&record)?;
    }
    let first = FirstTask::recorded(&record);
    let records::Job { name, keeps_lemmas, counters, .. } = record;
    if counters.keys().chain([&name, &first.type_name]).any(|name| name.len() > MAX_NAME_BYTES) {
        return Err(Refusal::Oversized);
    }
    let mut settings = JobSettings { updates: 0, ..record.settings }
        .with(&options, bank.clock.wall_ms(&bank.events))?;
    // The copy may be from before a host was outvoted, and have unchecked runs of it.
    let earlier = named.filter(|it| it.origin() == first.call);
    settings.barred.extend(earlier.into_iter().flat_map(|it| it.settings.barred.clone()));
    bank.jobs.check_room(&first, &bank.rules)?;
    if keeps_lemmas && bank.lemmas.is_full(&bank.rules) {
        return Err(Refusal::OverLimit(Limit::Lemmas));
    }
    if let Some(Ok(Progress::Ended(failed))) =
        bank.jobs.named(&name).map(|it| bank.loads.progress_of(it, &bank.jobs, &bank.directory))
    {
        bank.at_home(|home| home.delete(failed))?;
    }
    let replaces = bank.jobs.named(&name).filter(|_| rewinds.is_none());
    if bank.jobs.named(&name).is_none() {
        bank.names.add(bank.id, Name::Job(name.clone()));
    }

    let mut share = bank.ledger.open();
    let job = share.account();
    // The sum is taken as it was recorded, so a task that went missing on the way here keeps the job from being done.
    let mut report = marks::report(bank.ledger.split(&mut share), record.marks + -first.mark());
    (report.tally, report.by_host) = (record.tally, record.by_host);
    report.slot_us = record.slot_us;
    report.findings = record.findings;
    counters.iter().for_each(|(name, &counter)| report.counters.count(name, counter));
    bank.jobs.open(job, name, first, settings, record.submitted_unix_ms);
    bank.jobs.set_rewinds(job, record.rewinds);
    match rewinds {
        Some(leading) => bank.at_home(|home| rewind::cast(home, job, leading)),
        None if options.is_protected => {
            bank.at_home(|home| rewind::protect_resumed(home, job, copy))
        }
        None => {}
    }
    settings::adopt(&mut SettingsView!(bank), job);
    *bank.jobs.resumed_mut(job).expect("it is open") =
        Some(Resumed { copy, is_whole: false, replaces, program, memory_mib: 0 });
    bank.jobs.start_clock(job, bank.clock.now_ms(), record.age_ms);
    // Each finished goal counts as its lemma comes, so a job that ends before that claims none that it lacks.
    bank.jobs.count_shared(job, SharedTally { finished: 0, ..record.shared });
    bank.loads.by_job.insert(job, Load::new(share, owner, bank.clock.now_ms()).into());
    bank.send_home(report);
    bank.loads.progress_of(job, &bank.jobs, &bank.directory)
}
