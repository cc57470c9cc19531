//! A bank is lost, and the others find out what went with it while they go on working.
//!
//! This is Chandy and Lamport's snapshot. Each bank stops listening to the lost one, counts its credit
//! and says so in every lane. It then adds the credit that arrives in a lane before the same word
//! does. The first bank adds up the counts, and tells each account's home what is missing.
//!
//! Missing credit keeps its account open meanwhile, so nothing has to pause. If a second bank is
//! lost, the census starts over.

use std::collections::BTreeSet;

use allback_credit::{Loss, Recount, Surplus};
use allback_protocol::BankId;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::pack::View;
use allback_protocol::status::{EventKind, Verdict};
use serde::{Deserialize, Serialize};

use super::Notice;
use crate::bank::channel::Item;
use crate::bank::task::Task;
use crate::{Bank, Halt};

/// How many books one notice counts, so that it fits in a batch.
const BOOKS_PER_NOTICE: usize = 10_000;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Census {
    /// Tells it from those that a later loss has overtaken.
    number: usize,
    /// This bank's own count, until it is complete.
    own: Recount,
    /// The packed tasks that it had at the cut. They may be millions, so they are read a few at a time.
    unread: Vec<View<Task>>,
    /// The lanes whose items were on their way at the cut, and are still to be counted.
    awaited: BTreeSet<(BankId, Lane)>,
    /// At the first bank: the sum of the counts so far, and whose are complete.
    total: Recount,
    reported: BTreeSet<BankId>,
}

impl Census {
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }
}

impl Bank {
    pub(super) fn begin_census(&mut self) {
        let mut own = Recount::default();
        self.ledger.credit_out().for_each(|credit| own.count_out(credit));
        self.visit_unpacked_credit(|credit, _, _| own.count_held(credit));
        self.channels.parked().for_each(|(_, item)| count(&mut own, &item));

        let membership = self.directory.membership();
        let (number, counted) = (membership.losses(), Notice::Counted(membership.clone()).into());
        for bank in self.directory.ids().filter(|&bank| bank != self.id) {
            self.channels.push_in_both_lanes(bank, &counted);
        }
        let (awaited, (total, reported)) = (self.incoming_lanes().collect(), Default::default());
        let unread = self.packs().map(|(pack, _)| pack.view()).collect();
        self.removals.census = Some(Census { number, own, unread, awaited, total, reported });
        self.report_if_complete();
        self.identities.abandon_errands();
    }

    pub(super) fn count_packs(&mut self) {
        let mut allowance = self.allowance();
        let Some(census) = self.removals.census.as_mut().filter(|it| it.has_unread()) else {
            return;
        };
        while !allowance.is_spent()
            && let Some(pack) = census.unread.pop()
        {
            pack.visit(|task| {
                allowance.spend(1, task.payload.len());
                task.shares().for_each(|share| census.own.count_held(share.credit()));
            });
        }
        self.report_if_complete();
    }

    /// Counts an item that has just arrived, if its sender had not counted it.
    pub(in crate::bank) fn count_in_transit(&mut self, from: BankId, lane: Lane, item: &Item) {
        if let Some(census) = &mut self.removals.census
            && census.awaited.contains(&(from, lane))
        {
            count(&mut census.own, item);
        }
    }

    pub(super) fn handle_counted(&mut self, from: BankId, lane: Lane, number: usize) {
        if self.census(number).is_some_and(|census| census.awaited.remove(&(from, lane))) {
            self.report_if_complete();
        }
    }

    fn report_if_complete(&mut self) {
        let is_complete = |it: &&mut Census| it.awaited.is_empty() && !it.has_unread();
        let Some(census) = self.removals.census.as_mut().filter(is_complete) else {
            return;
        };
        let (number, parts) =
            (census.number, std::mem::take(&mut census.own).into_parts(BOOKS_PER_NOTICE));
        for part in parts.into_iter().map(Some).chain([None]) {
            self.tell_first_bank(Notice::Count { number, part });
        }
    }

    pub(super) fn handle_count(&mut self, from: BankId, number: usize, part: Option<Recount>) {
        let Some(census) = self.census(number) else { return };
        match part {
            Some(part) => census.total.merge(part),
            None => _ = census.reported.insert(from),
        }
    }

    /// At the first bank: once every member has reported, takes over from the lost banks.
    pub(super) fn conclude_census(&mut self) {
        let is_complete =
            |census: &mut Census| self.directory.ids().all(|bank| census.reported.contains(&bank));
        let Some(Census { total, .. }) = self.removals.census.take_if(is_complete) else { return };
        let lost: Vec<_> = self.directory.membership().at(Removal::Recounting).collect();
        let losses = match total.conclude(&mut self.ledger, &lost) {
            Ok(losses) => losses,
            Err(surplus) => return self.halt_for(surplus),
        };
        for account in losses.iter().map(Loss::account).filter(|id| lost.contains(&id.home())) {
            // Nobody is left who knows whether it is a table, a scope or a job of clean-ups.
            if !self.catalog.contains(account) && !self.scopes.contains(account) {
                self.catalog.adopt(account, None);
            }
        }
        self.decide(&lost, Removal::WrittenOff);
        for loss in losses {
            match self.directory.heir(loss.account().home()) {
                BankId::FIRST => self.bear(loss, &lost),
                // In the lane of returns, so that the return of a new pledge cannot overtake it.
                home => {
                    let notice = Notice::Loss(loss, lost.clone());
                    self.channels.with(home).push(Lane::Credit, &notice.into());
                }
            }
        }
    }

    /// At an account's home: makes sure that nothing takes its closing for a success, and only then
    /// takes the lost credit off the books. A table is held back first: the lost shares may have
    /// covered loans to workers that are live.
    pub(super) fn bear(&mut self, loss: Loss, banks: &[BankId]) {
        let account = loss.account();
        let banks = banks.iter().map(BankId::to_string).collect::<Vec<_>>().join(" or ");
        let reason = format!("some of its work was lost with bank {banks}, which was written off");
        if self.jobs.by_id.contains_key(&account) {
            self.end_early(account, Verdict::Failed { reason });
        } else if self.scopes.contains(account) {
            self.fail_scope(account, reason);
        } else if self.catalog.contains(account) || self.catalog.is_orphan(account) {
            self.epochs.hold_back_for_another(self.ledger.issue(account));
        } else {
            self.events.push(EventKind::CleanupFailed { error: reason });
        }
        if let Err(surplus) = self.ledger.write_off(loss) {
            self.halt_for(surplus);
        }
    }

    fn census(&mut self, number: usize) -> Option<&mut Census> {
        self.removals.census.as_mut().filter(|census| census.number == number)
    }

    fn halt_for(&mut self, Surplus(account): Surplus) {
        let proof = format!("more credit of {account} is held than went out");
        self.halt = Some(Halt(format!("some bank has lost state that it acknowledged ({proof})")));
    }
}

fn count(recount: &mut Recount, item: &Item) {
    item.credit_held().into_iter().for_each(|credit| recount.count_held(credit));
    item.credit_out().into_iter().for_each(|credit| recount.count_out(credit));
}
