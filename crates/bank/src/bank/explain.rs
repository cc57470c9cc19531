//! Says who at this bank holds an account's credit. It reads all the state, so it is for people.

use std::collections::BTreeMap;

use allback_protocol::explain::{AccountKind, Explanation, Holder, HolderKind, Suspect};
use allback_protocol::limits::FRONTIER_TASK_BYTES;
use allback_protocol::{AccountId, WorkerId};

use super::Bank;
use super::audit::{Spot, visit_waiting};
use super::events::Stamp;
use super::tasks::task::Waiting;
use super::workers::identities::Identity;

/// Reading this many tasks, tables or shares takes some 20 ms.
pub const QUICK_ITEMS: usize = 100_000;

impl Spot<'_> {
    fn describe(self, Bank { id: bank, identities, escrows, .. }: &Bank) -> (HolderKind, String) {
        let identity = |id: WorkerId| {
            // Results that are sent ahead wait at their job's home, for a worker of any bank.
            let Some(Identity { profile, .. }) = identities.live.get(&id) else {
                return format!("worker {id}");
            };
            let role = if profile.slots > 0 { "worker" } else { "client" };
            format!("{role} {id} (process {} on {})", profile.pid, profile.host)
        };
        match self {
            Spot::Task(id) => (HolderKind::Task, identity(id)),
            Spot::Scrap => (HolderKind::Queued, format!("bank {bank}, cancelled")),
            Spot::Queued | Spot::Holding => (HolderKind::Queued, format!("bank {bank}")),
            Spot::Pausing => (HolderKind::Queued, format!("bank {bank}, between two tries")),
            Spot::Parked => (HolderKind::Queued, format!("bank {bank}, parked")),
            Spot::Spilled => (HolderKind::Queued, format!("bank {bank}, on disk")),
            Spot::Load => (HolderKind::Staged, "a resume that has not finished".into()),
            Spot::Staged(id) => (HolderKind::Staged, identity(id)),
            Spot::Scope(id) => (HolderKind::Scope, format!("scope {id}")),
            Spot::Escrow(id) => (HolderKind::Escrow, escrows.describe(id)),
            Spot::Shared => (HolderKind::Scope, "shared goals, and the scopes that wait".into()),
            Spot::Handle(id) => (HolderKind::Handle, identity(id)),
            Spot::Cut(job) => (HolderKind::Pin, format!("the suspension of job {job}")),
            Spot::Pin(name) => (HolderKind::Pin, format!("pin {name}")),
            Spot::Result(name) => (HolderKind::Result, format!("job {name}")),
            Spot::Table(id) => (HolderKind::Table, format!("table {id}")),
            Spot::InTransit(to) => (HolderKind::InTransit, format!("bank {bank} to bank {to}")),
            Spot::HeldBack => (HolderKind::HeldBack, format!("bank {bank}")),
            Spot::Pledge => (HolderKind::Pledge, format!("bank {bank}")),
        }
    }
}

impl Bank {
    /// How many items an explanation reads, if that is quick enough to be done between two entries.
    pub fn quick_items(&self) -> Option<usize> {
        let handles: usize = self.identities.live.values().map(|it| it.handles.len()).sum();
        let bytes = self.frontier().bytes() + self.parts.scrap.bytes() + self.shared.bytes();
        let tasks = bytes / FRONTIER_TASK_BYTES;
        let named = self.jobs.items() + self.pins.iter().len() + self.identities.live.len();
        let inside: usize =
            self.contents.iter().take(QUICK_ITEMS).map(|(_, it)| it.references.len()).sum();
        let items = tasks + handles + named + inside + self.catalog.len();
        (items <= QUICK_ITEMS && self.deferred.len() == 0).then_some(items)
    }

    /// Who at this bank holds the credit of `account`.
    pub fn explain(&self, account: AccountId) -> Explanation {
        let now = self.events.now();
        let mut spots = BTreeMap::<Spot, (u64, Option<u32>)>::new();
        let mut count = |of, spot, since: Stamp| {
            if of == account && spot != Spot::Holding {
                let (shares, seconds) = spots.entry(spot).or_default();
                (*shares, *seconds) = (*shares + 1, since.seconds_until(now).max(*seconds));
            }
        };
        // Whatever has not been trimmed may still be on its way.
        self.visit_credit(|_, _| 0, |(of, ..), spot, since| count(of, spot, since));
        visit_waiting(self, |task, spot| {
            task.job.iter().for_each(|of| count(of, spot, task.since))
        });
        for (id, task) in self.parts.iter().flat_map(|(_, part)| part.scopes.continuations()) {
            count(task.job, Spot::Scope(id), task.since);
        }
        if let Some((shares, _)) = spots.get_mut(&Spot::Spilled) {
            *shares = self.bundles().map(|bundle| bundle.shares_of(account)).sum();
        }
        let (open_as, suspect) = (self.open_as(account), self.suspect(account));
        let mut explanation = Explanation { open_as, suspect, ..Explanation::new(account) };
        for (spot, (shares, seconds)) in spots {
            let (kind, name) = spot.describe(self);
            explanation.add(kind, Holder { bank: self.id, name, shares, seconds });
        }
        explanation
    }

    fn suspect(&self, account: AccountId) -> Option<Suspect> {
        let held = self.identities.live.values().flat_map(|identity| identity.tasks.values());
        let held = held.filter(|task| task.shares().any(|share| share.account() == account));
        let mut likeliest = held.filter_map(|task| task.suspect()).max();
        let holds = |task: &Waiting| {
            task.tables
                .iter()
                .map(|share| share.account())
                .chain(task.job.iter())
                .any(|of| of == account)
        };
        visit_waiting(self, |task, _| {
            likeliest = likeliest.max(task.suspect_in(task.job.id).filter(|_| holds(task)));
        });
        likeliest
    }

    fn open_as(&self, account: AccountId) -> Option<AccountKind> {
        (self.jobs.is_open(account).then_some(AccountKind::Job))
            .or(self.scopes.contains(account).then_some(AccountKind::Scope))
            .or(self.escrows.contains(account).then_some(AccountKind::Escrow))
            .or(self.catalog.contains(account).then_some(AccountKind::Table))
    }
}
