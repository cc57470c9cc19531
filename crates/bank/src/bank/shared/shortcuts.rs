//! Lets a long line of nested scopes be lifted in many places at once.
//!
//! A scope knows only the one around it, which may be at another bank. So a line of 50,000 would be lifted
//! in as many hops, while no task runs. But some scopes are **landmarks**, and fewer of those are of each
//! higher rank, as in a skip list. As one is opened, a scout goes outwards to the next of at least its rank,
//! and reports that as its **shortcut**. A landmark that is lifted has its shortcut lifted at once, which
//! would have been in the end anyway.
//!
//! These messages hold no credit. One that is lost costs only time.

use allback_credit::Ledger;
use allback_protocol::fleet::mix;
use allback_protocol::message::Lane;
use allback_protocol::task::Label;
use allback_protocol::{BankId, ScopeId};

use super::message::Errand;
use super::{GraphMessage, Shared, Step};
use crate::Rules;
use crate::bank::accounts::scopes::{JobScopes, Scope, Scopes};
use crate::bank::events::Events;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::lifecycle::cancelled::Cancelled;
use crate::bank::tasks::early_payloads::EarlyPayloads;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::view::view;

/// One scope in so many is a landmark, and one in so many of each rank is of a higher one.
const SPACING: u32 = 32;
const HIGHEST_RANK: u32 = 4;

view! {
    /// What it takes to keep and lift scopes, and to tell other banks about graphs. It cancels nothing.
    pub(crate) struct ScopesView {
        copies { id: BankId }
        reads { rules: Rules, directory: Directory, events: Events }
        changes {
            scopes: Scopes,
            parts: JobParts,
            shared: Shared,
            ledger: Ledger,
            cancelled: Cancelled,
            early_payloads: EarlyPayloads,
            channels: Channels,
        }
    }
}

impl ScopesView<'_> {
    /// Sends out a scout if a new scope is a landmark.
    pub(crate) fn find_shortcut(&mut self, id: ScopeId) {
        if self.landmark_rank(id) > 0
            && let Some(scope) = self.scopes.get(self.parts, id)
            && let Some(outer) = scope.continuation.scope()
        {
            self.run_errand(outer, Errand::Scout(id));
        }
    }

    pub(crate) fn run_errand(&mut self, mut id: ScopeId, errand: Errand) {
        while self.scopes.contains(id) {
            match errand {
                Errand::Scout(landmark)
                    if self.landmark_rank(id) >= self.landmark_rank(landmark) =>
                {
                    return self.run_errand(landmark, Errand::Report(id));
                }
                Errand::Scout(_) => {
                    let Some(scope) = self.scopes.get(self.parts, id) else { return };
                    let Some(outer) = scope.continuation.scope() else { return };
                    // The shortcut of a lower rank passes over none that the scout looks for.
                    id = scope.shortcut.unwrap_or(outer);
                }
                Errand::Report(shortcut) => {
                    let note = |all: &mut JobScopes| all.set_shortcut(id, shortcut).then_some(());
                    // The landmark may have been lifted while its scout was out.
                    if self.scopes.change(self.parts, id, note).is_some() {
                        self.run_errand(shortcut, Errand::Lift);
                    }
                    return;
                }
                Errand::Lift => {
                    let task = self.scopes.change(self.parts, id, |all| {
                        all.idle_member(id, self.events.now(), self.ledger)
                    });
                    return task
                        .into_iter()
                        .for_each(|task| self.shared.route(Step::Idle { task }));
                }
            }
        }
        if !self.directory.answers_for(id) {
            self.send_graph_message(id.home(), Lane::Work, GraphMessage::Errand(id, errand));
        }
    }

    /// Zero for a scope that is no landmark. Where entries may do only a little, as in the simulator,
    /// short lines have landmarks too.
    fn landmark_rank(&self, id: ScopeId) -> usize {
        let spacing = u64::from(self.rules.work_per_entry.clamp(2, SPACING));
        // Banks that take turns count alike, so by their numbers alone landmarks would come in clumps.
        let hash = mix(mix(id.serial()) ^ u64::from(id.home().0));
        (1..=HIGHEST_RANK).take_while(|&rank| hash.is_multiple_of(spacing.pow(rank))).count()
    }

    pub(crate) fn keep_scope(&mut self, id: ScopeId, scope: Scope) {
        scope.enclosing().for_each(|account| self.cancelled.sweep_again(account));
        self.scopes.insert(self.parts, id, scope, self.ledger);
    }

    /// Makes a scope a part, unless it is one. Says no if its continuation is certain not to run.
    pub(crate) fn lift(&mut self, id: ScopeId) -> bool {
        let Some(&Scope { is_part, shortcut, .. }) = self.scopes.get(self.parts, id) else {
            return false;
        };
        if !is_part
            && let Some((part, mut continuation)) =
                self.scopes.lift(self.parts, id, self.events.now(), self.ledger)
        {
            // A task waits only once its escrow is firm, and then so are all around it, whether or not this bank has heard.
            continuation.leave_escrow().into_iter().for_each(|it| self.ledger.give_back(it));
            self.keep_scope(id, part);
            self.shared.route(Step::Lift { scope: id, continuation });
            shortcut.into_iter().for_each(|shortcut| self.run_errand(shortcut, Errand::Lift));
        }
        true
    }

    /// The graph cancels them all in the end, so a bank that is away is left out.
    pub(super) fn announce_unwanted(&mut self, part: ScopeId) {
        let others =
            self.directory.routes().iter().filter(|it| it.reachable && it.info.id != self.id);
        for bank in Vec::from_iter(others.map(|route| route.info.id)) {
            self.send_graph_message(bank, Lane::Credit, GraphMessage::Unwanted(part));
        }
        self.shared.unwanted.push(part);
    }

    /// Nobody knows where a goal has gone. No promise rests on this, so a bank that is away is left out.
    pub(super) fn recall(&mut self, labels: Vec<Label>) {
        if labels.is_empty() {
            return;
        }
        let others = self.directory.routes().iter().filter(|it| it.open && it.info.id != self.id);
        for bank in Vec::from_iter(others.map(|route| route.info.id)) {
            self.send_graph_message(bank, Lane::Work, GraphMessage::Recall(labels.clone()));
        }
        self.shared.recalled.extend(labels);
    }

    pub(super) fn send_graph_message(&mut self, to: BankId, lane: Lane, message: GraphMessage) {
        let item = self.early_payloads.make_lean(to, Item::Shared(Box::new(message)));
        self.channels.with(to).push(lane, &item);
    }
}
