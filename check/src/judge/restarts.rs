//! What `docs/banks.md` demands of a bank that cannot trust its disks.

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Conduct, Entry, Time};

pub fn judge(history: &History, report: &mut Report) {
    for line in history.lines {
        let &Entry::Demand { bank, ref conduct, from, to } = &line.entry else { continue };
        let span = Span { history, bank, from, to };
        let breach = match conduct {
            Conduct::Waits => span.confirmation().or_else(|| span.trade()),
            Conduct::KeepsApart => span.trade(),
            Conduct::Halts { replicas } => span.no_halt(replicas),
        };
        if let Some(what) = breach {
            report.broken(Promise::P7, to, format!("bank {bank} {what}"));
        }
    }
}

struct Span<'a> {
    history: &'a History<'a>,
    bank: u16,
    from: Time,
    to: Time,
}

impl Span<'_> {
    fn covers(&self, cause: Time, effect: Time) -> bool {
        self.history.surely_before(self.from, cause) && self.history.surely_before(effect, self.to)
    }

    /// Only its home confirms a job.
    fn confirmation(&self) -> Option<String> {
        let mut jobs = self.history.jobs.iter().filter(|(_, job)| job.home == self.bank);
        let (number, _) =
            jobs.find(|(_, job)| job.confirmed.is_some_and(|at| self.covers(job.since, at)))?;
        Some(format!("confirmed job {number} before it had heard from every seat"))
    }

    /// A task that was spawned on one side of the bank's border, and began on the other.
    fn trade(&self) -> Option<String> {
        let runs = &self.history.runs;
        let readings = self.history.jobs.values().filter_map(|job| job.readings.first());
        readings.flat_map(|(_, results)| *results).find_map(|result| {
            let (parent, child) = (runs.get(&result.parent?)?, runs.get(&result.run)?);
            let crossed = (parent.bank()? == self.bank) != (child.bank()? == self.bank);
            (crossed && self.covers(parent.began, child.began))
                .then(|| format!("traded task {} of job {} while in doubt", child.index, child.job))
        })
    }

    fn no_halt(&self, replicas: &[String]) -> Option<String> {
        let halted = self.history.lines.iter().any(|line| match &line.entry {
            Entry::Exited { node, how, .. } => {
                let says_why = ["the bank has halted", "confirmed data is lost"];
                replicas.contains(node)
                    && (self.from..=self.to).contains(&line.at)
                    && says_why.iter().any(|words| how.contains(words))
            }
            _ => false,
        });
        (!halted).then(|| "was rolled back, and did not halt and say so".into())
    }
}
