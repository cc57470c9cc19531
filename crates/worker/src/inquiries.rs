//! Inquiries about [stubs](crate::drafts): is the table saved by now, or will its saver send the bytes?
//!
//! An inquiry is one short try, and whoever still needs an answer makes another. So nothing here is
//! acknowledged or repeated, and nothing is left behind when a saver dies.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::loan::{Datagram, PIECE_BYTES};
use allback_protocol::{TableId, WorkerId, codec};
use bytes::Bytes;

use crate::fleet::Fleet;
use crate::{MAX_DRAFT_BYTES, Ticket};

/// An inquiry ends when nothing has come of it for this long.
const PATIENCE: Duration = Duration::from_millis(50);
/// How many pieces are on their way at once. More would overflow a socket of the usual size.
const WINDOW: u8 = 2;

#[derive(Default)]
pub(crate) struct Inquiries {
    open: BTreeMap<TableId, Inquiry>,
}

pub(crate) struct Inquiry {
    pub saver: WorkerId,
    /// The runs that wait for it. Only for their sake are the bytes fetched.
    pub readers: Vec<Ticket>,
    pieces: BTreeMap<u8, Bytes>,
    ends_at: Time,
}

impl Inquiries {
    /// Says whether none was open, so that home must be asked.
    pub fn begin(&mut self, table: TableId, saver: WorkerId, now: Time) -> bool {
        let is_new = !self.open.contains_key(&table);
        let (readers, pieces) = Default::default();
        self.open.entry(table).or_insert(Inquiry {
            saver,
            readers,
            pieces,
            ends_at: now + PATIENCE,
        });
        is_new
    }

    /// Has the open inquiry about `table` fetch its bytes too.
    pub fn add_reader(&mut self, table: TableId, reader: Ticket, fleet: &mut Fleet, me: WorkerId) {
        let inquiry = self.open.get_mut(&table).expect("it was just begun");
        if inquiry.readers.is_empty() {
            (0..WINDOW).for_each(|piece| inquiry.fetch(table, piece, fleet, me));
        }
        inquiry.readers.push(reader);
    }

    /// Takes a piece, and gives all the bytes if no other is missing.
    pub fn handle_piece(
        &mut self,
        (table, piece, bytes): (TableId, u8, &[u8]),
        fleet: &mut Fleet,
        me: WorkerId,
        now: Time,
    ) -> Option<Bytes> {
        let inquiry = self.open.get_mut(&table)?;
        let is_sound =
            bytes.len() <= PIECE_BYTES && usize::from(piece) <= MAX_DRAFT_BYTES / PIECE_BYTES;
        if !is_sound || inquiry.pieces.insert(piece, Bytes::copy_from_slice(bytes)).is_some() {
            return None;
        }
        inquiry.ends_at = now + PATIENCE;
        let (&last, bytes) = inquiry.pieces.last_key_value()?;
        if bytes.len() < PIECE_BYTES && inquiry.pieces.len() > usize::from(last) {
            return Some(Vec::from_iter(inquiry.pieces.values().map(|it| &it[..])).concat().into());
        }
        inquiry.fetch(table, piece + WINDOW, fleet, me);
        None
    }

    /// Ends the inquiry about `table`, and names those who waited for it.
    pub fn end(&mut self, table: TableId) -> Vec<Ticket> {
        self.open.remove(&table).map(|inquiry| inquiry.readers).unwrap_or_default()
    }

    /// Ends those that have come to nothing.
    pub fn take_due(&mut self, now: Time) -> Vec<(TableId, Inquiry)> {
        self.open.extract_if(.., |_, inquiry| inquiry.ends_at <= now).collect()
    }

    pub fn poll_timeout(&self) -> Time {
        self.open.values().map(|inquiry| inquiry.ends_at).min().unwrap_or(Time::MAX)
    }
}

impl Inquiry {
    fn fetch(&self, table: TableId, piece: u8, fleet: &mut Fleet, reader: WorkerId) {
        let fetch = Datagram::Fetch { table, piece, reader };
        fleet.send(self.saver, codec::encode(&fetch));
    }
}

/// That piece of `bytes`, unless they end before it.
pub(crate) fn piece_of(bytes: &[u8], piece: u8) -> Option<&[u8]> {
    let rest = bytes.get(usize::from(piece) * PIECE_BYTES..)?;
    Some(&rest[..rest.len().min(PIECE_BYTES)])
}
