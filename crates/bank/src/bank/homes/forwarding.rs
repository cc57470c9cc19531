//! A client's tables are held for it at its own bank, which takes them to the home of a job or pin and back.

use allback_credit::Share;
use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::limits::MAX_REQUESTS;
use allback_protocol::message::Lane;
use allback_protocol::{BankId, WorkerId, resumption};
use serde::{Deserialize, Serialize};

use crate::Bank;
use crate::bank::channel::Item;
use crate::bank::remote_call::{Purpose, RemoteCall};
use crate::bank::rewind::stand_ins;

/// While so much waits to go to a bank, no request is added to it. Clients could fill this one's memory otherwise.
const MAX_UNTAKEN_BYTES: usize = 256 << 20;

/// What a [`Request::Forward`] says beside its request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::bank) struct Envelope {
    pub home: BankId,
    pub made_by: u64,
    pub call: u64,
}

/// A request on its way to the home of its job or pin.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::bank) struct Forwarded {
    client: WorkerId,
    envelope: Envelope,
    request: Request,
    pub tables: Vec<Share>,
}

impl Envelope {
    pub fn purpose(self) -> Purpose {
        Purpose::Request(self.home, self.call)
    }
}

/// Serves a client's request about a job or pin here, or sends it on, or gives the reply that has come for it.
pub(in crate::bank) fn ask_home(
    bank: &mut Bank,
    client: WorkerId,
    envelope: Envelope,
    request: Request,
) -> Result<Reply, Refusal> {
    let (home, purpose) = (envelope.home, envelope.purpose());
    let calls = &mut bank.identities.committing(client).remote_calls;
    let (reply, tables) = if calls.has_begun(purpose) {
        calls.collect_reply(purpose).unwrap_or((Reply::Later, Vec::new()))
    } else {
        let is_full = calls.len() >= 4 * MAX_REQUESTS
            || bank.channels.untaken_bytes(home) > MAX_UNTAKEN_BYTES;
        // The client looks for the home anew, after a pause.
        if home != bank.id && (is_full || !bank.knows(home)) {
            return Err(Refusal::Elsewhere(BankId::FIRST));
        }
        let tables = split_tables(bank, client, &request)?;
        let forwarded = Forwarded { client, envelope, request, tables };
        if home != bank.id {
            bank.identities.committing(client).remote_calls.begin(purpose);
            let call = RemoteCall::Request(forwarded.into());
            bank.channels.with(home).push(Lane::Work, &Item::RemoteCall(call));
            return Ok(Reply::Later);
        } else if stand_ins::are_changed_by(bank, &forwarded.request) {
            bank.identities.committing(client).remote_calls.begin(purpose);
            answer(bank, forwarded);
            return Ok(Reply::Later);
        }
        serve(bank, forwarded)
    };
    tables.into_iter().for_each(|share| _ = bank.hand_out(client, share));
    Ok(reply)
}

/// Serves a request, and sends the reply through a channel. That to a change of a stand-in follows it to the first bank.
pub(in crate::bank) fn answer(bank: &mut Bank, forwarded: Forwarded) {
    let (client, purpose) = (forwarded.client, forwarded.envelope.purpose());
    let (next, lane) = match stand_ins::are_changed_by(bank, &forwarded.request) {
        true => (BankId::FIRST, Lane::Credit),
        false => (client.bank, Lane::Work),
    };
    let (reply, tables) = serve(bank, forwarded);
    let call = RemoteCall::Reply(client, purpose, reply, tables);
    bank.channels.with(next).push(lane, &Item::RemoteCall(call));
}

fn serve(bank: &mut Bank, forwarded: Forwarded) -> (Reply, Vec<Share>) {
    let Forwarded { client, envelope, request, mut tables } = forwarded;
    // It may have been passed on to the successor of its home, whose positions are others.
    let served = match envelope.home == bank.id {
        true => bank.serve_at_home(client, request, envelope.made_by, &mut tables),
        false => Err(Refusal::Elsewhere(bank.id)),
    };
    tables.into_iter().for_each(|unused| bank.ledger.give_back(unused));
    let (reply, table) = served.unwrap_or_else(|refusal| (Reply::Refused(refusal), None));
    (reply, table.into_iter().collect())
}

fn split_tables(
    bank: &mut Bank,
    client: WorkerId,
    request: &Request,
) -> Result<Vec<Share>, Refusal> {
    let named = match request {
        Request::Submit { tables, .. } => &tables[..],
        Request::Resume(resumption::Order::Add(_, parcel)) => &parcel.tables,
        Request::Pin { table, .. } | Request::SetProgram { table, .. } => {
            std::slice::from_ref(table)
        }
        _ => &[],
    };
    let identity = bank.identities.committing(client);
    let is_held =
        |table| identity.handles.contains_key(table) && !identity.unfilled.contains(table);
    if request.payload_bytes().max(10 * named.len()) > request.most_payload_bytes() {
        return Err(Refusal::Oversized);
    } else if !named.iter().all(is_held) {
        return Err(Refusal::NoSuchTable);
    }
    named.iter().map(|&table| bank.split_handle(client, table)).collect()
}
