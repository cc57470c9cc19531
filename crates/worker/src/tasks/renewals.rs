//! Renewals: word to the claims along a line that it is still sound, so that it need not stop for the log.
//!
//! A line that has passed a large table on is seconds ahead of the log until that is saved, and has left
//! a claim on each worker that it came through. Renewals begin where the worker's own shares cover the
//! line: at a hold, or at a claim that is confirmed. Each claim passes them on to those that came of it.
//! If any worker on the way fails they stop, and all below it halts within a second.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::loan::{Claim, Datagram, Epoch, Renewal};
use allback_protocol::{TableId, WorkerId, codec};

use crate::fleet::Fleet;

use super::Tasks;
use crate::speculation::{CLAIM_PATIENCE, MAX_LEAD, Speculation, SpeculationId};

/// Claims are renewed once their line has used up this much of its lead. Most lines end sooner.
const RENEW_AFTER: Duration = Duration::from_millis(300);
/// A claim is renewed only if the log could reach it in this time, or its job's verdict might be late.
const MAX_CATCH_UP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Renewals {
    /// The current epoch, as this worker knows it.
    epoch: Epoch,
    /// When the claims in holds are next renewed.
    due_at: Time,
    /// By receiver and epoch.
    outbox: BTreeMap<(WorkerId, Epoch), Renewal>,
}

impl Renewals {
    fn add(&mut self, claim: Claim, epoch: Epoch, lead: Duration, catch_up: Duration) {
        let [lead_us, catch_up_us] = [lead, catch_up].map(|it| it.as_micros() as u32);
        let renewal = Renewal { claims: Vec::new(), epoch, lead_us, catch_up_us };
        self.outbox.entry((claim.borrower, epoch)).or_insert(renewal).claims.push(claim.serial);
    }
}

/// Sends and takes renewals for the speculations.
pub(crate) struct Renewer<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn renewer(&mut self) -> Renewer<'_> {
        Renewer { tasks: self }
    }
}

impl Renewer<'_> {
    /// Learns the current epoch, in which renewals begin.
    pub fn set_epoch(&mut self, epoch: Epoch) {
        self.tasks.renewals.epoch = epoch;
    }

    pub fn send_renewals(&mut self, fleet: &mut Fleet) {
        while let Some(((borrower, _), renewal)) = self.tasks.renewals.outbox.pop_first() {
            fleet.send(borrower, codec::encode(&Datagram::Renewal(renewal)));
        }
    }

    /// Renews a `claim` in `speculation`, whose task has these `tables`, if its line would halt much
    /// sooner than the speculation: at `halts_at`.
    pub fn renew(
        &mut self,
        speculation: Option<SpeculationId>,
        claim: Claim,
        tables: &[TableId],
        halts_at: Time,
        now: Time,
    ) {
        let speculation = speculation.map(|no| &self.tasks.speculations[no]);
        let lead = speculation.map_or(MAX_LEAD, |it| it.halts_at.saturating_sub(now).min(MAX_LEAD));
        let claimed = speculation.filter(|speculation| !speculation.is_hold());
        // Any other table may be kept by nothing but the claim's old epoch.
        let is_covered = |&table: &TableId| {
            self.tasks.tables.get(table).is_some_and(|it| it.is_backed())
                || claimed.is_some_and(|speculation| {
                    speculation.borrowed.iter().any(|it| it.table() == table)
                })
        };
        let (epoch, catch_up) = claimed
            .map_or((self.tasks.renewals.epoch, MAX_CATCH_UP), |it| (it.epoch, Duration::ZERO));
        if halts_at + RENEW_AFTER < now + lead {
            let epoch = if tables.iter().all(is_covered) { epoch } else { 0 };
            self.tasks.renewals.add(claim, epoch, lead, catch_up);
        }
    }

    /// Renews the claims in a speculation that has just been confirmed.
    pub fn renew_confirmed(&mut self, no: SpeculationId, now: Time) {
        self.renew_all(no, None, self.tasks.speculations[no].halts_at, now);
    }

    /// Keeps the lines below the holds going, for as long as the holds' own tasks may run. After that the
    /// renewals give no lead, and only keep the claims: a slow save must not have all below it run again.
    pub fn renew_holds(&mut self, now: Time) {
        if now >= self.tasks.renewals.due_at {
            self.tasks.renewals.due_at = now + RENEW_AFTER / 2;
            for no in self.tasks.speculations.select(Speculation::is_hold) {
                self.renew_all(no, Some(no), Time::ZERO, now);
            }
        }
    }

    /// Takes a renewal, and passes it on. The log takes a `stride` to get from one claim to the next.
    ///
    /// It may be late or from a fenced worker, and its line long dead. So it keeps no claim for longer
    /// that is in the way: of a worker that `is_draining` and runs no task of it, or of other tasks, by a flush
    /// that waits in its slot.
    pub fn handle_renewal(
        &mut self,
        renewal: Renewal,
        stride: Duration,
        is_draining: bool,
        now: Time,
    ) {
        let lead = Duration::from_micros(renewal.lead_us.into()).min(MAX_LEAD);
        let catch_up = Duration::from_micros(renewal.catch_up_us.into()).checked_sub(stride);
        let (current, epoch) =
            (self.tasks.renewals.epoch, renewal.epoch.min(self.tasks.renewals.epoch));
        for serial in renewal.claims {
            let Some(no) = self.tasks.speculations.claimed_as(serial) else { continue };
            let is_draining = is_draining && self.tasks.running_in(no).is_empty();
            let is_blocked = self
                .tasks
                .holds
                .staging()
                .any(|it| self.tasks.held[it.parent].speculation == Some(no));
            let speculation = &mut self.tasks.speculations[no];
            if epoch > speculation.epoch && speculation.is_renewable() {
                speculation.epoch = epoch;
            } else if now + lead < speculation.halts_at + RENEW_AFTER / 2 {
                continue;
            }
            // Its line may wait for a bank that is down, so a claim in an old epoch is never kept for longer. All frees
            // wait for that epoch.
            let is_stale = speculation.epoch < current;
            if !is_blocked && !is_draining && !is_stale {
                speculation.ends_at =
                    speculation.ends_at.max(now + lead + CLAIM_PATIENCE - MAX_LEAD);
            }
            for (catch_up, (claim, _)) in catch_up.iter().cycle().zip(&speculation.changes.claimed)
            {
                self.tasks.renewals.add(*claim, speculation.epoch, lead, *catch_up);
            }
            // A line that went on in an old epoch would soon have its loans and returns refused.
            if speculation.epoch == current {
                self.tasks.speculating().postpone_halt(no, now + lead, now);
            } else if !speculation.is_renewable() {
                speculation.reached.iter().for_each(|table| self.tasks.tables.want(table));
            }
        }
    }

    fn renew_all(
        &mut self,
        no: SpeculationId,
        covered_by: Option<SpeculationId>,
        halts_at: Time,
        now: Time,
    ) {
        let claimed = self.tasks.speculations[no].changes.claimed.iter();
        for (claim, tables) in
            Vec::from_iter(claimed.map(|(claim, it)| (*claim, it.spawn().tables)))
        {
            self.renew(covered_by, claim, &tables, halts_at, now);
        }
    }
}
