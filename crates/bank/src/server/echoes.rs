//! A bank acts as a home only on a word from the others that is newer than the query.
//!
//! Its own clocks cannot tell it that it has been [absent](super::absence), if its machine was frozen with them. But no
//! member speaks to a bank that is written off. So each query about a job or pin waits for an **echo**, which is
//! [canvassed](super::canvass).

use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{Query, ToBank};

use super::canvass::Canvass;
use super::leader::Leader;
use super::{ServerState, queries};

/// With this much waiting, the link that brings more is closed. Its caller asks again.
const MAX_HELD_BYTES: usize = 64 << 20;
/// What a query counts toward that, beside its payload.
const QUERY_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Echoes {
    queries: Canvass<(LinkId, u64, Query)>,
    bytes: usize,
}

impl Echoes {
    /// Says whether there was room.
    pub fn hold(&mut self, link: LinkId, id: u64, query: Query) -> bool {
        let has_room = self.bytes < MAX_HELD_BYTES;
        if has_room {
            self.bytes += bytes(&query);
            self.queries.hold((link, id, query));
        }
        has_room
    }

    pub fn handle_echo(&mut self, from: allback_protocol::BankId, round: u64) {
        self.queries.handle_answer(from, round);
    }

    /// Forgets the queries that are `unwanted`. A request is carried out all the same, as it is at the first bank.
    pub fn forget(&mut self, unwanted: impl Fn(LinkId, u64) -> bool) {
        self.queries.retain(|(link, id, query)| {
            let stays = matches!(query, Query::Request(_)) || !unwanted(*link, *id);
            self.bytes -= if stays { 0 } else { bytes(query) };
            stays
        });
    }
}

impl Leader {
    /// Lets the queries go on whose echo has come, and calls for the next.
    pub fn tend_echoes(&mut self, state: &mut ServerState, now: Time) {
        if self.echoes.queries.len() == 0 {
            return;
        }
        let ready = match self.may_be_written_off(&state.bank, now) {
            // They are refused, and their callers then look for another home.
            true => self.echoes.queries.give_up(),
            false => self.echoes.queries.finish(&state.bank, &self.peers, now),
        };
        for (link, id, query) in ready {
            self.echoes.bytes -= bytes(&query);
            if state.links.is_open(link) {
                queries::take_echoed(self, state, link, id, query, now);
            }
        }
        self.echoes.queries.ask(ToBank::Echo, &mut self.peers, now);
    }
}

fn bytes(query: &Query) -> usize {
    QUERY_BYTES + if let Query::Request(request) = query { request.payload_bytes() } else { 0 }
}
