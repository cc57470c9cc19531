//! What `docs/loans.md` promises of runs that never count, on workers that are live.

use std::collections::HashMap;

use allback::Verdict;

use super::history::History;
use super::report::{Promise, Report, seconds};
use crate::record::{End, Entry, SECOND, Time};

const ABANDONED_WITHIN: Time = 5 * SECOND;

/// Their references are judged with all others, under P3.
pub fn judge(history: &History, report: &mut Report) {
    for (number, run) in &history.runs {
        let job = &history.jobs[&run.job];
        let Some((done, Verdict::Done)) = job.first_verdict() else { continue };
        let lost = run.end.is_some_and(|end| end != End::Erred)
            && !run.replaced
            && !job.readings.is_empty()
            && !history.counted.contains(number)
            && !job.may_drop(run.index);
        if lost && history.was_live(run.worker, run.until) {
            report.orphans += 1;
            report.late_orphans += u64::from(run.until > done);
        }
    }
    let mut escrows = HashMap::new();
    for line in history.lines {
        if let Entry::Banks { banks } = &line.entry {
            escrows.extend(banks.iter().map(|bank| (bank.id, bank.escrows)));
        }
    }
    report.escrows = escrows.values().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    for line in history.lines {
        let &Entry::Unaware { run, until } = &line.entry else { continue };
        let Some(run) = history.runs.get(&run) else { continue };
        // Whatever runs after its job's verdict has been an orphan at least since then.
        let Some((verdict, _)) = history.jobs[&run.job].first_verdict() else { continue };
        let unaware = history.timeline.longest_healed(verdict, until);
        if unaware > ABANDONED_WITHIN && history.was_live(run.worker, until) {
            let what =
                format!("job {}'s orphan was not cancelled in {} s", run.job, seconds(unaware));
            report.broken(Promise::Service, until, what);
        }
    }
}
