//! The work that a bank does by itself in each entry, once the commands are applied.
//!
//! One **chore** may give work to any other: a scope closes, so a graph goes on, which cancels a scope, whose tasks
//! are then dropped. So the chores go round until none is left that can run, and no order among them is needed.
//!
//! An entry has one budget for all. Those that are due get equal parts of it, so that an entry takes no longer when
//! many are, and none starves another. What is left over waits for the next entry, and keeps its credit until then.

use super::deferred::Budget;
use super::job_part::Has;
use super::tables::CleanupJobs;
use super::{Bank, Effect, cancel, deferred, escrows, resume, sticky};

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
            Chore::MoveSticky => sticky::can_move(bank),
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
            Chore::MoveSticky => sticky::move_on(bank, budget),
            Chore::PlaceChildren => bank.place_unplaced(budget),
            Chore::LookUpGoals => bank.sift_goals(budget),
            Chore::DoDeferred => deferred::work_off(bank, budget),
            Chore::ReleaseLoads => resume::release(bank, budget),
            Chore::RouteSteps => bank.route_steps(budget),
            Chore::ReviewEscrows => escrows::review(bank, budget),
            Chore::Sweep => cancel::sweep(bank, budget),
            Chore::ClearDisk => {
                let is_moving = |queue| bank.queues.is_displaced(queue);
                bank.parts.tidy_disk(is_moving, bank.position, budget, &mut bank.deferred);
            }
            Chore::CopyCuts => super::suspend::copy(bank, budget),
            Chore::ClearScrap => cancel::clear_scrap(bank, budget),
            Chore::CloseAccounts => close_accounts(bank, budget, effects),
            Chore::AdvanceGraphs => bank.advance_graphs(budget),
        }
    }
}

/// How many chores have work to do.
pub(super) fn due(bank: &Bank) -> usize {
    Chore::ALL.into_iter().filter(|chore| chore.is_due(bank)).count()
}

/// Does as much as one entry may.
pub(super) fn run(bank: &mut Bank, effects: &mut Vec<Effect>) {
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
