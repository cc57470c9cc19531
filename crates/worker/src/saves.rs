//! The runs that wait on the saving of this worker's tables.

use std::time::Duration;

use crate::Handle;
use crate::ticket::Ticket;

#[derive(Default)]
pub(crate) struct Saves {
    /// The runs that wait until a stub is saved.
    waiting: Vec<(Ticket, Handle)>,
    /// How many saves of [early puts](crate::EarlyPuts) have yet to end.
    pub early: u32,
    /// The longest that the run of any of those had worked before its put.
    pub early_work: Duration,
    /// The puts that wait to hear how much may be unsaved.
    pub lack_allowance: Vec<Ticket>,
}

impl Saves {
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
