//! A job or pin is lost only with its own home, and only once that is written off. From then on that bank confirms nothing.

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Entry, SECOND, Time};

const REMOVED: i32 = 7;

pub fn judge(history: &History, report: &mut Report) {
    judge_losses(history, report);
    judge_the_lost_bank(history, report);
}

fn judge_the_lost_bank(history: &History, report: &mut Report) {
    let Some(lost) = history.write_off else { return };
    let mut has_answered = false;
    for line in history.lines {
        match &line.entry {
            Entry::Confirmed { bank, since, call } if *bank == lost.bank => {
                has_answered = true;
                if history.surely_before(lost.to, *since) {
                    let what = format!("bank {bank} confirmed {call} after its write-off");
                    report.broken(Promise::P7, line.at, what);
                }
            }
            Entry::Returned { exits } => {
                if !has_answered {
                    let what = "the client behind the cut was never answered".into();
                    report.broken(Promise::Evidence, line.at, what);
                }
                for (node, code) in exits.iter().filter(|it| it.1 != Some(REMOVED)) {
                    let what = format!("{node} was written off, and came back to {code:?}");
                    report.broken(Promise::Service, line.at, what);
                }
            }
            _ => {}
        }
    }
}

fn judge_losses(history: &History, report: &mut Report) {
    for line in history.lines.iter().filter(|line| history.must_remember(line.at)) {
        let (what, lost, confirmed) = match &line.entry {
            Entry::JobGone { job, why } => {
                let it = &history.jobs[job];
                (format!("job {job} ({why})"), history.loss_of_job(it), it.confirmed)
            }
            Entry::PinGone { table, why } => (
                format!("pin {table} ({why})"),
                history.loss_of_pin(table),
                pinned_at(history, table),
            ),
            _ => continue,
        };
        if lost.is_none_or(|lost| history.surely_before(line.at, lost.from)) {
            report.broken(Promise::P7, line.at, format!("{what} was confirmed, and is gone"));
        } else if what.contains("may have been lost")
            && confirmed.is_some_and(|at| must_be_listed(history, at))
        {
            report.broken(Promise::P7, line.at, format!("{what} is lost, and was not listed"));
        }
    }
}

fn pinned_at(history: &History, name: &str) -> Option<Time> {
    let is_it = |entry: &Entry| matches!(entry, Entry::Pinned { table } if table == name);
    history.lines.iter().find(|line| is_it(&line.entry)).map(|line| line.at)
}

/// Only a name that its bank took in its last moments may be unknown to the first.
fn must_be_listed(history: &History, confirmed: Time) -> bool {
    history.timeline.faults.iter().any(|it| it.kind == "WriteOff" && confirmed + SECOND < it.from)
}
