//! What waits on the saving of this worker's tables: runs, and the copies that its bank has yet to record.

use allback_protocol::TableId;
use allback_protocol::tables::Copies;

use crate::Handle;
use crate::ticket::Ticket;

/// A new table's copies are recorded once: they go in one commit, and count from its receipt.
#[derive(Default)]
pub(crate) struct Saves {
    /// For the next commit.
    unrecorded: Vec<Copies>,
    in_flight: Vec<TableId>,
    /// The runs that wait until a stub is saved.
    waiting: Vec<(Ticket, Handle)>,
    /// How many saves of [early puts](crate::EarlyPuts) have yet to end.
    pub early: u32,
    /// The puts that wait to hear how much may be unsaved.
    pub lack_allowance: Vec<Ticket>,
}

impl Saves {
    pub fn record(&mut self, copies: Copies) {
        self.unrecorded.push(copies);
    }

    pub fn has_unrecorded(&self) -> bool {
        !self.unrecorded.is_empty()
    }

    pub fn take_for_commit(&mut self) -> Vec<Copies> {
        self.in_flight = self.unrecorded.iter().map(|copies| copies.table).collect();
        std::mem::take(&mut self.unrecorded)
    }

    /// The tables whose copies that commit has recorded.
    pub fn handle_receipt(&mut self) -> Vec<TableId> {
        std::mem::take(&mut self.in_flight)
    }

    pub fn wait_for(&mut self, stub: Handle, ticket: Ticket) {
        self.waiting.push((ticket, stub));
    }

    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Ends the waits for the `chosen` stubs.
    pub fn wake(&mut self, chosen: impl Fn(&Handle) -> bool) -> impl Iterator<Item = Ticket> {
        self.waiting.extract_if(.., move |(_, stub)| chosen(stub)).map(|(ticket, _)| ticket)
    }
}
