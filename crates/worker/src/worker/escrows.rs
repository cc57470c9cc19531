//! Runs that end before their large tables are saved, and runs that wait for their [escrow](allback_protocol::escrow).

use std::collections::VecDeque;

use allback_protocol::commit::Request;
use allback_protocol::escrow::Deposit;
use allback_protocol::link::Time;
use allback_protocol::mark::Mark;
use allback_protocol::scope::Piece;
use allback_protocol::task::{Members, Place};
use allback_protocol::{EscrowId, TableId, codec};

use super::Worker;
use crate::{Call, Effects, Emitted, FULL_LINE, Handles, Run, Ticket};

/// The most that a task and its results may take together if they are to wait in a deposit.
const DEPOSIT_BYTES: usize = 256 << 10;
/// To forget an escrow costs only another request.
const REMEMBERED: usize = 256;

/// The escrows that the bank has lately called firm, oldest first.
#[derive(Default)]
pub(super) struct Firm(VecDeque<EscrowId>);

/// The escrows of a worker's runs.
pub struct Escrows<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The escrows of a worker's runs.
    pub fn escrows(&mut self) -> Escrows<'_> {
        Escrows { worker: self }
    }
}

impl Escrows<'_> {
    /// Whether a copy of the task of `run` could stand in for it, with `results` of so many bytes. If not, its puts had
    /// better wait.
    pub fn may_open(&self, run: &Run, results: usize) -> bool {
        let task = &self.worker.tasks[run.0];
        !task.failure.puts_wait && !task.is_sticky && task.call.bytes() + results <= DEPOSIT_BYTES
    }

    /// Whether `run` is within the bounds on the escrows of its [line](crate::line) and of its bank.
    pub(super) fn have_room(&mut self, run: &Run) -> bool {
        let label = self.worker.tasks[run.0].call.label;
        let is_full = |escrow: &_| {
            label.enclosure.line_weight() >= FULL_LINE && !self.worker.firm.0.contains(escrow)
        };
        let Some(full) = label.escrow.filter(is_full) else {
            return !self.worker.tasks.windows.news().puts_wait;
        };
        // A line that stays on this worker keeps its label for ever, so only a question can end its waits.
        if !self.worker.requests.any(|it| matches!(*it, Request::AwaitFirm(id) if id == full)) {
            self.worker.bank_link().ask(Ticket::OWN, Request::AwaitFirm(full), Handles::new());
        }
        false
    }

    /// Puts all the `effects` of a run that has returned into a new escrow, behind an understudy with this new `mark`.
    /// Its `unsaved` tables give it this [`weight`](crate::escrow_weight). The run must be no part of a burst, and must have counted its task.
    ///
    /// If it says no, it has changed nothing, and the run must wait for the `unsaved` tables before it finishes.
    #[must_use]
    pub fn open(
        &self,
        run: &Run,
        effects: &mut Effects,
        (unsaved, weight): (Vec<TableId>, u8),
        mark: Mark,
    ) -> bool {
        let (task, Some(putter)) = (&self.worker.tasks[run.0].call, self.worker.session.id())
        else {
            return false;
        };
        let results = effects.emitted.iter().map(Emitted::bytes).sum::<usize>();
        let is_final = effects.has_sent_ahead
            || effects.children.iter().any(|child| child.place.is_goal())
            || effects.emitted.iter().any(|result| result.bound.is_some());
        let names_unsaved =
            |result: &Emitted| result.tables.iter().any(|it| unsaved.contains(&it.table()));
        if !self.may_open(run, results) || is_final || effects.emitted.iter().any(names_unsaved) {
            return false;
        }
        let Ok(count) = u32::try_from(effects.children.len()) else { return false };

        let emitted = std::mem::take(&mut effects.emitted);
        let pieces =
            emitted.iter().map(|it| Piece { tables: it.tables.len(), payload: &it.payload });
        let deposit = Deposit {
            putter,
            unsaved,
            task: Piece { tables: task.tables.len(), payload: &task.payload },
            tally: std::mem::take(&mut effects.tally),
            counters: std::mem::take(&mut effects.counters),
            results: pieces.collect(),
            cancels: std::mem::take(&mut effects.cancels),
        };
        let tables = task.tables.iter().chain(emitted.iter().flat_map(|it| &it.tables));
        let understudy = Call {
            label: task.label,
            mark,
            place: Place::After(Members { is_escrow: true, weight, ..Members::new(count) }),
            tables: tables.cloned().collect(),
            payload: codec::encode(&deposit)[..].into(),
        };
        effects.children.insert(0, understudy);
        true
    }

    /// Asks the bank to say when `escrow` is firm, unless it has. Call [`Escrows::note_firm`] if the answer is `Ok`.
    pub fn await_firm(&mut self, escrow: EscrowId, now: Time) -> Option<Ticket> {
        if self.worker.firm.0.contains(&escrow) {
            return None;
        }
        // A bank never answers about an escrow that it has forgotten, as an orphan's may be.
        let Worker { tasks, requests, .. } = &mut *self.worker;
        let mut stale = requests
            .withdraw(|it| matches!(*it, Request::AwaitFirm(id) if !tasks.has_member_of(id)));
        stale.retain(|&ticket| ticket != Ticket::OWN);
        self.worker.bank_link().refuse_flushes(stale);
        Some(self.worker.bank_link().request(Request::AwaitFirm(escrow), Handles::new(), now))
    }

    /// The bank has said that `escrow` is firm.
    pub fn note_firm(&mut self, escrow: EscrowId) {
        let Firm(firm) = &mut self.worker.firm;
        if !firm.contains(&escrow) {
            firm.push_back(escrow);
            firm.drain(..firm.len().saturating_sub(REMEMBERED));
        }
    }
}
