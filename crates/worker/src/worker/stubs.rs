//! What a worker does when it needs a [draft](crate::drafts) whose bytes stayed behind.
//!
//! If the saver dies first, the bytes are nowhere. The runs that were lent the stub are then strays, and
//! are abandoned. But one of them may have left its reference on the worker, for a run that counts. Such a
//! run can neither go on nor be blamed, and so the worker leaves: that voids all of its references.

use allback_protocol::link::Time;
use allback_protocol::loan::Datagram;
use allback_protocol::tables::ToCatalog;
use allback_protocol::{TableId, WorkerId, codec};

use super::{Event, Outcome, Worker};
use crate::inquiries::piece_of;
use crate::ticket::Ticket;
use crate::{Handle, Run};

impl Worker {
    /// Whether `table` can be read neither here nor, as far as is known, from a disk.
    pub fn is_stub(&self, table: &Handle) -> bool {
        self.tasks.tables.drafts.stub(table).is_some()
    }

    /// The stubs that `tables` reach. A run must [fetch](Worker::fetch) them before it makes a request
    /// that names those tables, or it might wait for ever.
    pub fn stubs_in(&self, tables: &[Handle]) -> Vec<Handle> {
        let reached = self.tasks.tables.drafts.closure(tables);
        reached.into_iter().filter(|table| self.is_stub(table)).collect()
    }

    /// Tries to make `table` readable for `run`, and answers soon. If it is still a stub then, the run
    /// should try again.
    pub fn fetch(&mut self, run: &Run, table: &Handle, now: Time) -> Ticket {
        let ticket = self.ticket();
        let stub = self.tasks.tables.drafts.stub(table);
        match self.uplink.id.zip(stub.map(|stub| stub.is_lost())) {
            _ if self.is_abandoned(run) => self.refuse_flushes(vec![ticket]),
            None => self.answer_readers(vec![ticket]),
            Some((me, is_lost)) => {
                if is_lost && self.tasks.is_own(run.0) {
                    self.leave();
                }
                self.inquire(table, now);
                self.inquiries.add_reader(table.table(), ticket, &mut self.fleet, me);
            }
        }
        ticket
    }

    /// Asks home whether the saver of a stub is done. It answers only if so.
    pub(super) fn inquire(&mut self, stub: &Handle, now: Time) {
        let (table, stub) = (stub.table(), self.tasks.tables.drafts.stub(stub));
        if stub.and_then(|it| it.saver).is_some_and(|saver| self.inquiries.begin(table, saver, now))
        {
            self.send_to_catalog(table.home(), ToCatalog::Find(table), now);
        }
    }

    /// Home has the copies of `table` on record, or has said that it is lost like its other tables.
    pub(super) fn handle_found(&mut self, table: TableId) {
        if let Some(stub) = self.tasks.tables.get(table).filter(|it| self.is_stub(it)) {
            self.tasks.tables.drafts.handle_copies_saved(&stub);
        }
        self.end_inquiry(table);
    }

    /// A saver keeps the bytes until their copies are recorded. So if they are gone, that is done.
    pub(super) fn send_piece(&mut self, table: TableId, piece: u8, reader: WorkerId) {
        let bytes = self.tasks.tables.get(table).and_then(|handle| self.draft_bytes(&handle));
        let answer = match &bytes {
            Some(bytes) => {
                piece_of(bytes, piece).map(|bytes| Datagram::Piece { table, piece, bytes })
            }
            None => Some(Datagram::Saved(table)),
        };
        answer.inspect(|answer| self.fleet.send(reader, codec::encode(answer)));
    }

    pub(super) fn handle_piece(&mut self, piece: (TableId, u8, &[u8]), me: WorkerId, now: Time) {
        let Some(bytes) = self.inquiries.handle_piece(piece, &mut self.fleet, me, now) else {
            return;
        };
        if let Some(stub) = self.tasks.tables.get(piece.0) {
            self.tasks.tables.drafts.complete(&stub, bytes);
        }
        self.end_inquiry(piece.0);
    }

    pub(super) fn tend_inquiries(&mut self, now: Time) {
        for (table, inquiry) in self.inquiries.take_due(now) {
            if let Some(stub) = self.tasks.tables.get(table)
                && !self.fleet.knows(inquiry.saver)
            {
                self.tasks.tables.drafts.handle_silence(&stub);
            }
            self.answer_readers(inquiry.readers);
        }
    }

    fn end_inquiry(&mut self, table: TableId) {
        let readers = self.inquiries.end(table);
        self.answer_readers(readers);
    }

    fn answer_readers(&mut self, readers: Vec<Ticket>) {
        self.events.extend(readers.into_iter().map(|it| Event::Answered(it, Outcome::Ok)));
    }
}
