//! What must never be true of a state, and what must be true of some.

use std::collections::BTreeMap;

use allback_credit::{Issuer, Return, Share};

use super::bank::{JOB, Parcel, Progress, Task};
use super::world::World;

/// Something that can be true of a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fact {
    /// The job is done, but a task has not finished (P1).
    EarlyDone,
    /// The table is freed, but a task or a live worker refers to it (P3).
    EarlyFree,
    /// The job is done, but a result is not at home (P6).
    ResultAfterVerdict,
    /// A task's effects were applied twice.
    CountedTwice,
    /// For some account and issuer, the credit that exists is not what the books say is out.
    NotConserved,
    /// A live worker that kept the rules had its commit refused.
    HonestCommitRefused,
    /// Nothing more has to happen, but an account is open or a book is left (P2, P5).
    NeverCloses,
    /// The job is done and the table is freed.
    AllClosed,
    /// Both banks have notes of the job out.
    BothBanksPledge,
    /// A zombie has sent the finish of a task that a live worker is running again.
    ZombieRacesRerun,
    /// A rerun is about to flush a child that was accepted before.
    RerunFlushesAgain,
}

impl Fact {
    /// Those that must never be true.
    pub const VIOLATIONS: [Fact; 7] = [
        Fact::EarlyDone,
        Fact::EarlyFree,
        Fact::ResultAfterVerdict,
        Fact::CountedTwice,
        Fact::NotConserved,
        Fact::HonestCommitRefused,
        Fact::NeverCloses,
    ];
}

impl World {
    pub fn facts(&self) -> impl Iterator<Item = Fact> {
        let seen = &self.seen;
        let (live, zombies) = self.workers.split_at(self.banks.len());
        let unfinished = seen.finishes.contains(&0) || self.tasks().next().is_some();
        let table_in_use =
            live.iter().any(|worker| worker.holds_handle || worker.running.is_some());
        let books = || self.banks.iter().flat_map(|bank| bank.ledger.credit_out());
        let all_closed = seen.done && seen.freed && books().next().is_none();
        let issues =
            books().filter(|&(account, issuer, _)| account == JOB && issuer != Issuer::Account);
        let is_quiet = self.actions().iter().all(|action| action.is_optional());

        let is_rerunning = |progress| live.iter().any(|worker| worker.running == Some(progress));
        let mut late = zombies.iter().filter_map(|zombie| zombie.unanswered?.progress);
        let races = late.any(|step| matches!(step, Progress::Finished(_)) && is_rerunning(step));
        let reflushes =
            self.tasks().any(|t| t.has_flushed && is_rerunning(Progress::Flushed(t.id)));
        [
            (Fact::EarlyDone, seen.done && unfinished),
            (Fact::EarlyFree, seen.freed && (unfinished || table_in_use)),
            (Fact::ResultAfterVerdict, seen.done && seen.results.contains(&0)),
            (Fact::CountedTwice, seen.finishes.iter().chain(&seen.results).any(|&n| n > 1)),
            (Fact::NotConserved, !self.is_conserved()),
            (Fact::HonestCommitRefused, seen.honest_commit_refused),
            (Fact::NeverCloses, is_quiet && !all_closed),
            (Fact::AllClosed, all_closed),
            (Fact::BothBanksPledge, issues.count() == 2),
            (Fact::ZombieRacesRerun, races),
            (Fact::RerunFlushesAgain, reflushes),
        ]
        .into_iter()
        .filter_map(|(fact, holds)| holds.then_some(fact))
    }

    /// At banks and between them.
    fn tasks(&self) -> impl Iterator<Item = &Task> {
        let moving = self.parcels.iter().filter_map(|(_, parcel)| match parcel {
            Parcel::Task(task) => Some(task),
            _ => None,
        });
        self.banks.iter().flat_map(|bank| &bank.tasks).chain(moving)
    }

    fn is_conserved(&self) -> bool {
        let credit = |share: &Share| (share.account(), share.issuer(), share.units().into());
        let mut held: Vec<_> = self.tasks().flat_map(|task| &task.shares).map(credit).collect();
        for bank in &self.banks {
            held.extend(bank.handle.iter().map(credit).chain(bank.ledger.credit_held()));
        }
        for (_, parcel) in &self.parcels {
            match parcel {
                Parcel::Result(result) => held.extend(result.share.iter().map(credit)),
                Parcel::Returns(returns) => held.extend(returns.iter().map(Return::credit)),
                Parcel::Task(_) => {}
            }
        }
        let mut sums = BTreeMap::new();
        for (account, issuer, units) in held {
            *sums.entry((account, issuer)).or_default() += units;
        }
        let out = self.banks.iter().flat_map(|bank| bank.ledger.credit_out());
        sums == out.map(|(account, issuer, units)| ((account, issuer), units)).collect()
    }
}
