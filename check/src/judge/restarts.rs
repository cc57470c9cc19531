//! What `docs/banks.md` demands of a bank that cannot trust its disks.

use std::collections::HashMap;

use super::history::{History, Job, Run};
use super::report::{Promise, Report};
use crate::record::{Conduct, Counted, Entry, RunNumber, Time};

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

type ByRun<'a> = HashMap<RunNumber, &'a Counted>;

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

    /// Only the first bank confirms jobs.
    fn confirmation(&self) -> Option<String> {
        let mut jobs = self.history.jobs.iter().filter(|_| self.bank == 0);
        let (number, _) =
            jobs.find(|(_, job)| job.confirmed.is_some_and(|at| self.covers(job.since, at)))?;
        Some(format!("confirmed job {number} before it had heard from every seat"))
    }

    /// A task that a bank delivered on one side of the border, though its credit was on the other.
    ///
    /// A loan may cross, since no bank has a part in it. But its credit stays with its owner.
    fn trade(&self) -> Option<String> {
        self.history.jobs.iter().find_map(|(number, job)| {
            let (_, results) = job.readings.first()?;
            let by_run = HashMap::from_iter(results.iter().map(|result| (result.run, result)));
            let traded =
                results.iter().find(|task| self.was_traded(job, &by_run, task) == Some(true));
            Some(format!("traded task {} of job {number} while in doubt", traded?.index))
        })
    }

    fn was_traded(&self, job: &Job, by_run: &ByRun, task: &Counted) -> Option<bool> {
        let runs = &self.history.runs;
        // A job's first task, a flushed child, and a scope's first members and continuation.
        let is_never_lent = |task: &Counted| {
            task.parent.is_none_or(|parent| {
                let opens = |run: &Run| job.gatherings.iter().any(|g| g.scope.0 == run.index + 1);
                runs.get(&parent).is_some_and(opens)
            })
        };
        let run = runs.get(&task.run).filter(|run| self.covers(run.began, run.began))?;
        if !is_never_lent(task) {
            return None;
        }
        let parent = |task: &&Counted| by_run.get(&task.parent?).copied();
        let mut line = std::iter::successors(parent(&task), parent);
        let (bank, since) = match line.find(|task| is_never_lent(task)) {
            Some(ancestor) => {
                runs.get(&ancestor.run).and_then(|run| Some((run.bank()?, run.began)))?
            }
            None => (0, job.since),
        };
        let crossed = (bank == self.bank) != (run.bank()? == self.bank);
        Some(crossed && self.covers(since, run.began))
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
