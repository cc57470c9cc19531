//! The work that a bank does by itself in each entry, once the commands are applied.
//!
//! One **chore** may give work to any other: a scope closes, so a graph goes on, which cancels a scope, whose tasks
//! are then dropped. So the chores go round until none is left that can run, and no order among them is needed.
//!
//! An entry has one budget for all. Those that are due get equal parts of it, so that an entry takes no longer when
//! many are, and none starves another. What is left over waits for the next entry, and keeps its credit until then.

use allback_credit::{Bundle, Share};
use allback_sched::tuning::SPANS_MS;

use super::accounts::task_report::TaskReport;
use super::budget::Budget;
use super::deferred::{Deferred, SHARES_PER_ITEM, UNREAD_UNITS};
use super::lifecycle::cancel;
use super::suspend::CutView;
use super::tables::CleanupJobs;
use super::tasks::job_part::Has;
use super::{Bank, Effect, escrows, resume};

/// Closing an account takes about as long as dropping this many tasks.
const CLOSING_UNITS: usize = 4;
/// While a verdict may wait for a sweep, closings that none waits for go so many times more slowly.
const YIELDING: usize = 4;

#[derive(Clone, Copy)]
enum Chore {
    PlaceDisplaced,
    MoveSticky,
    PlaceChildren,
    LookUpGoals,
    DoDeferred,
    ReleaseLoads,
    RouteSteps,
    ReviewEscrows,
    Sweep,
    ClearDisk,
    ClearScrap,
    CloseAccounts,
    AdvanceGraphs,
    CopyCuts,
}

impl Chore {
    /// In this order, the fewest rounds are needed.
    const ALL: [Chore; 14] = [
        Chore::PlaceDisplaced,
        Chore::MoveSticky,
        Chore::PlaceChildren,
        Chore::LookUpGoals,
        Chore::ReviewEscrows,
        Chore::DoDeferred,
        Chore::ReleaseLoads,
        Chore::RouteSteps,
        Chore::Sweep,
        Chore::ClearDisk,
        Chore::ClearScrap,
        Chore::CloseAccounts,
        Chore::AdvanceGraphs,
        Chore::CopyCuts,
    ];

    fn is_due(self, bank: &Bank) -> bool {
        match self {
            Chore::PlaceDisplaced => bank.queues.has_displaced(&bank.parts),
            Chore::MoveSticky => {
                bank.queues.can_move_sticky(&bank.parts, &bank.directory, &bank.channels)
            }
            Chore::PlaceChildren => bank.parts.any(Has::Unplaced),
            Chore::LookUpGoals => bank.parts.any(Has::GoalsToLookUp),
            Chore::DoDeferred => bank.deferred.has_items(),
            Chore::ReleaseLoads => bank.loads.has_ending(),
            Chore::RouteSteps => bank.shared.has_steps(),
            Chore::ReviewEscrows => bank.escrows.needs_review(),
            Chore::Sweep => bank.cancelled.needs_sweeping(),
            // While a cancellation still spreads, this would move millions of tasks that are about to die.
            Chore::ClearDisk if bank.cancelled.needs_sweeping() => false,
            Chore::ClearDisk => bank.parts.has_untidy_disk(|it| bank.queues.is_displaced(it)),
            Chore::ClearScrap => !bank.parts.scrap.is_empty() || bank.parts.any(Has::DeadScopes),
            Chore::CloseAccounts => bank.ledger.is_unsettled() || bank.deferred.has_closings(),
            Chore::AdvanceGraphs => bank.shared.has_busy_graphs(),
            Chore::CopyCuts => bank.suspensions.is_copying(),
        }
    }

    fn run(self, bank: &mut Bank, budget: &mut Budget, effects: &mut Vec<Effect>) {
        match self {
            Chore::PlaceDisplaced => bank.place_displaced(budget),
            Chore::MoveSticky => bank.move_sticky(budget),
            Chore::PlaceChildren => bank.place_unplaced(budget),
            Chore::LookUpGoals => bank.sift_goals(budget),
            Chore::DoDeferred => work_off(bank, budget),
            Chore::ReleaseLoads => resume::release(bank, budget),
            Chore::RouteSteps => bank.route_steps(budget),
            Chore::ReviewEscrows => escrows::review(bank, budget),
            Chore::Sweep => cancel::sweep(bank, budget),
            Chore::ClearDisk => {
                let is_moving = |queue| bank.queues.is_displaced(queue);
                bank.parts.tidy_disk(is_moving, bank.position, budget, &mut bank.deferred);
            }
            Chore::CopyCuts => super::suspend::copy(&mut CutView!(bank), budget),
            Chore::ClearScrap => cancel::clear_scrap(bank, budget),
            Chore::CloseAccounts => close_accounts(bank, budget, effects),
            Chore::AdvanceGraphs => bank.advance_graphs(budget),
        }
    }
}

/// How many chores have work to do.
pub(crate) fn due(bank: &Bank) -> usize {
    Chore::ALL.into_iter().filter(|chore| chore.is_due(bank)).count()
}

/// Does as much as one entry may.
pub(crate) fn run(bank: &mut Bank, effects: &mut Vec<Effect>) {
    let mut chores = Chore::ALL.map(|chore| (chore, bank.budget()));
    let mut has_any_run = true;
    while std::mem::take(&mut has_any_run) {
        for (chore, budget) in &mut chores {
            if !budget.is_spent() && chore.is_due(bank) {
                chore.run(bank, budget, effects);
                // One that has left work undone has met some limit. Each run costs something, so the rounds end.
                budget.spend(if chore.is_due(bank) { budget.left() } else { 1 }, 0);
                has_any_run = true;
            }
        }
    }
    // A bank that retires hands over its books, and one that is empty would never close at its successor.
    settle(bank);
}

/// Finds the accounts whose credit is all back.
fn settle(bank: &mut Bank) {
    for account in bank.ledger.settle() {
        let can_wait =
            bank.catalog.contains(account) || bank.scopes.is_dropped(&bank.parts, account);
        bank.deferred.close(account, can_wait);
    }
}

/// Closes those, and the ones that close as a result.
fn close_accounts(bank: &mut Bank, budget: &mut Budget, effects: &mut Vec<Effect>) {
    let mut cleanups = CleanupJobs::new();
    settle(bank);
    while !budget.is_spent()
        && let Some((account, can_wait)) = bank.deferred.next_closing()
    {
        let inside = bank.contents.get(account).map_or(0, |it| it.shares().count());
        let yields = can_wait && bank.cancelled.needs_sweeping();
        budget.spend((CLOSING_UNITS + inside) * if yields { YIELDING } else { 1 }, 0);
        effects.extend(bank.close(account, &mut cleanups));
        settle(bank);
    }
    cleanups.into_values().for_each(|share| bank.ledger.give_back(share));
    settle(bank);
}

impl Bank {
    /// Whether earlier entries have left work, so that it needs another though nobody asks.
    pub fn is_behind(&self) -> bool {
        self.has_deferred_work()
            || self.can_advance_removals()
            || self.queues.must_spill(&self.parts, &self.cancelled)
    }

    /// Whether credit is still to move here, though nothing new comes.
    pub(crate) fn has_deferred_work(&self) -> bool {
        due(self) > 0 || self.channels.has_parked(&self.directory)
    }

    /// Divides this entry's budget among the [chores] that are due once its commands are applied.
    pub(crate) fn divide_budget(&mut self) {
        let is_removing = self.can_advance_removals() || self.channels.has_parked(&self.directory);
        self.deferred.busy_kinds = due(self) + usize::from(is_removing);
    }

    /// One kind's part of this entry's budget.
    pub(crate) fn budget(&self) -> Budget {
        Budget::new((self.rules.work_per_entry as usize).div_ceil(self.deferred.busy_kinds.max(1)))
    }

    /// In how many milliseconds the bank needs an entry, to end a pause or a spell.
    pub fn wakes_in_ms(&self) -> Option<u64> {
        let now_ms = self.clock.now_ms();
        let ends = self.queues.set_aside.due_at().into_iter().chain(self.standings.review_at());
        let ends = ends.chain(self.suspensions.due_at(now_ms));
        let ends = ends.chain(self.loads.first_due().map(|(at_ms, _)| at_ms));
        let ends = ends.chain(self.loads.first_hold_ends());
        // The time since the last entry goes with its leader, and a job of long tasks would pass for new.
        let young = self.jobs.least_age_ms(now_ms).filter(|&age_ms| age_ms < 2 * SPANS_MS.1);
        let tick = young.map(|age_ms| (age_ms / 64).max(250));
        ends.map(|at| at.saturating_sub(now_ms))
            .chain(tick)
            .chain(self.settings.wakes_in_ms(&self.removals, &self.clock, &self.events))
            .min()
    }
}

pub(crate) fn work_off(bank: &mut Bank, budget: &mut Budget) {
    let size = |report: &TaskReport| {
        let bytes = report.outputs.iter().map(|output| output.payload.len()).sum();
        (1 + report.outputs.len() + report.tables.len(), bytes)
    };
    while !budget.is_spent()
        && let Some(item) = bank.deferred.next_item()
    {
        let (items, bytes) = match &item {
            Deferred::Send(report) | Deferred::Undo(report) => size(report),
            Deferred::Unstow { .. } => (1, 0),
            Deferred::Discard(_) => (UNREAD_UNITS, 0),
            Deferred::GiveBack(shares) => (shares.len(), 0),
            Deferred::Spend(sums) | Deferred::Abandon(sums) => (sums.len().min(SHARES_PER_ITEM), 0),
            Deferred::Unmap(_) => (4 * SHARES_PER_ITEM, 0),
        };
        budget.spend(items, bytes);
        match item {
            Deferred::Send(report) => bank.send_home(report),
            Deferred::Undo(report) => report.discard(&mut bank.ledger),
            Deferred::Discard(children) => {
                let holdings = children.scrap(&mut bank.parts.scrap);
                bank.deferred.add(holdings.discard(&mut bank.ledger));
            }
            Deferred::GiveBack(all) => all.into_iter().for_each(|it| bank.ledger.give_back(it)),
            Deferred::Spend(bundle) => spend(bank, bundle, Deferred::Spend, |bank, share| {
                bank.ledger.give_back(share);
            }),
            Deferred::Abandon(bundle) => {
                spend(bank, bundle, Deferred::Abandon, Bank::abandon_scope)
            }
            Deferred::Unmap(blobs) => drop(blobs),
            Deferred::Unstow { report, results, counts: true } => {
                let report = TaskReport { outputs: bank.jobs.files.unstow(results), ..report };
                let (items, bytes) = size(&report);
                budget.spend(items, bytes);
                bank.send_home(report);
            }
            Deferred::Unstow { report, results, counts: false } => {
                bank.jobs.files.discard(results);
                report.discard(&mut bank.ledger);
            }
        }
    }
}

/// Gives back a part of a bundle, and has `end` deal with the last unit of each sum.
fn spend(
    bank: &mut Bank,
    mut sums: Bundle,
    rest: fn(Bundle) -> Deferred,
    end: fn(&mut Bank, Share),
) {
    for _ in 0..SHARES_PER_ITEM {
        let Some(share) = sums.spend(&mut bank.ledger) else { return };
        end(bank, share);
    }
    bank.deferred.add([rest(sums)]);
}
