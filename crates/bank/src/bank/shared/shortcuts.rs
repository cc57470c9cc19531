//! Lets a long line of nested scopes be lifted in many places at once.
//!
//! A scope knows only the one around it, which may be at another bank. So a line of 50,000 would be lifted
//! in as many hops, while no task runs. But some scopes are **landmarks**, and fewer of those are of each
//! higher rank, as in a skip list. As one is opened, a scout goes outwards to the next of at least its rank,
//! and reports that as its **shortcut**. A landmark that is lifted has its shortcut lifted at once, which
//! would have been in the end anyway.
//!
//! These messages hold no credit. One that is lost costs only time.

use allback_protocol::ScopeId;
use allback_protocol::fleet::mix;
use allback_protocol::message::Lane;
use serde::{Deserialize, Serialize};

use super::{GraphMessage, Step};
use crate::Bank;
use crate::bank::scopes::JobScopes;

/// One scope in so many is a landmark, and one in so many of each rank is of a higher one.
const SPACING: u32 = 32;
const HIGHEST_RANK: u32 = 4;

/// What the home of a scope is asked to do with it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::bank) enum Errand {
    /// Go on from here to find a shortcut for this landmark.
    Scout(ScopeId),
    /// Note that this is its shortcut.
    Report(ScopeId),
    Lift,
}

impl Bank {
    /// Sends out a scout if a new scope is a landmark.
    pub(in crate::bank) fn find_shortcut(&mut self, id: ScopeId) {
        if self.landmark_rank(id) > 0
            && let Some(scope) = self.scopes.get(&self.parts, id)
            && let Some(outer) = scope.continuation.scope()
        {
            self.run_errand(outer, Errand::Scout(id));
        }
    }

    pub(in crate::bank) fn run_errand(&mut self, mut id: ScopeId, errand: Errand) {
        while self.scopes.contains(id) {
            match errand {
                Errand::Scout(landmark)
                    if self.landmark_rank(id) >= self.landmark_rank(landmark) =>
                {
                    return self.run_errand(landmark, Errand::Report(id));
                }
                Errand::Scout(_) => {
                    let Some(scope) = self.scopes.get(&self.parts, id) else { return };
                    let Some(outer) = scope.continuation.scope() else { return };
                    // The shortcut of a lower rank passes over none that the scout looks for.
                    id = scope.shortcut.unwrap_or(outer);
                }
                Errand::Report(shortcut) => {
                    let note = |all: &mut JobScopes| all.set_shortcut(id, shortcut).then_some(());
                    // The landmark may have been lifted while its scout was out.
                    if self.scopes.change(&mut self.parts, id, note).is_some() {
                        self.run_errand(shortcut, Errand::Lift);
                    }
                    return;
                }
                Errand::Lift => {
                    let task = self.scopes.change(&mut self.parts, id, |all| {
                        all.idle_member(id, self.events.now(), &mut self.ledger)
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
}
