//! How the I/O-free cores see the network and the clock.
//!
//! A **link** is one connection: it carries whole frames in order until it closes, and may lose any
//! suffix of them. Only [bulk](LinkCommand::SendBulk) may be overtaken. A core is fed [`LinkEvent`]s and asked for [`LinkCommand`]s, by real sockets or
//! by the simulator.

use bytes::Bytes;

/// A moment, as the time since some start on the node's own monotonic clock.
pub type Time = std::time::Duration;

/// Where a node listens, as `host:port`.
pub type Address = String;

/// Names a link to one core. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LinkId {
    /// The core asked for it, and chose the number.
    Dialed(u64),
    /// Another node opened it. The core learns of it from its first frame.
    Accepted(u64),
}

/// What the network tells a core.
#[derive(Clone, Debug)]
pub enum LinkEvent {
    /// A frame arrived.
    Frame(LinkId, Bytes),
    /// More has come of a frame or a handshake that is long on its way, so the link is slow and not silent.
    /// Only links to a bank's server say this.
    Progress(LinkId),
    /// Answers a [probe](LinkCommand::Probe): the peer's machine takes what is sent on the link, whether or not
    /// the peer reads it.
    Sound(LinkId),
    /// The link broke, or could not be made. A silent link may never say so: time it out.
    Closed(LinkId),
}

impl LinkEvent {
    /// The link on which it happened.
    pub fn link(&self) -> LinkId {
        let (LinkEvent::Frame(link, _)
        | LinkEvent::Progress(link)
        | LinkEvent::Sound(link)
        | LinkEvent::Closed(link)) = self;
        *link
    }
}

/// What a core asks of the network. Commands for a link that has closed are ignored.
#[derive(Clone, Debug)]
pub enum LinkCommand {
    /// Opens a link. Frames may be sent on it at once.
    Dial(LinkId, Address),
    /// Sends a frame.
    Send(LinkId, Bytes),
    /// Sends a frame that makes way: until it sets out, later ones overtake it, unless they too are sent so.
    SendBulk(LinkId, Bytes),
    /// Asks whether a link that was dialed to a bank is [sound](LinkEvent::Sound). If it is not, no answer comes.
    Probe(LinkId),
    /// Has a link to a bank [break](LinkEvent::Closed) if the name that was dialed leads elsewhere by now.
    Verify(LinkId),
    /// Closes a link, after a brief attempt to send what is queued on it.
    Close(LinkId),
}
