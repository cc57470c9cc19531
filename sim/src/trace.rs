//! Shows frames to whoever replays a seed.

use allback_protocol::codec;
use allback_protocol::commit::Commit;
use allback_protocol::link::{LinkEvent, LinkId};
use allback_protocol::message::{FromBank, ToBank};

use crate::Machine;
use crate::network::Port;
use crate::shared::Shared;

/// Prints what a machine is about to read, except for consensus.
pub(crate) fn trace(shared: &Shared, machine: Machine, (port, event): &(Port, LinkEvent)) {
    let (link, what) = match event {
        _ if *port == Port::Consensus => return,
        LinkEvent::Sound(link) => (link, "sound".into()),
        LinkEvent::Progress(link) => (link, "a part of a frame".into()),
        LinkEvent::Closed(link) => (link, "closed".into()),
        LinkEvent::Frame(link @ LinkId::Dialed(_), frame) => (link, from_bank(frame)),
        LinkEvent::Frame(link @ LinkId::Accepted(_), frame) => (link, to_bank(frame)),
    };
    shared.trace(format_args!("m{machine} {port:?} {link:?}: {what}"));
}

fn from_bank(frame: &[u8]) -> String {
    match codec::decode::<FromBank>(frame) {
        Ok(message) => format!("{message:?}"),
        Err(error) => error.to_string(),
    }
}

fn to_bank(frame: &[u8]) -> String {
    match codec::decode(frame) {
        Ok(ToBank::Commit { seq, commit, .. }) => {
            format!("Commit {seq} {:?}", codec::decode::<Commit>(commit).ok())
        }
        Ok(ToBank::Batch { lane, seq, .. }) => format!("Batch {lane:?} {seq}"),
        Ok(message) => format!("{message:?}"),
        Err(error) => error.to_string(),
    }
}
