//! Keeps a message from leaving before the writes that it vouches for are durable.

use std::collections::VecDeque;

use allback_protocol::link::Time;

use crate::seating::Id;
use crate::wire::Message;
use crate::{Term, Write};

/// The writes on their way to the disk, and what waits for them.
#[derive(Default)]
pub struct Disk {
    pub queue: VecDeque<Write>,
    pub issued: u64,
    pub written: u64,
    /// When it last finished a write, or had none to do.
    pub moved_at: Time,
    /// The term of the last write.
    pub term: Term,
    /// Each is released once `written` reaches its number.
    pub held: VecDeque<(u64, Held)>,
}

pub enum Held {
    Ready(u64),
    Letter(Id, Message),
}

impl Disk {
    pub fn write(&mut self, write: Write) {
        self.queue.push_back(write);
        self.issued += 1;
    }

    /// Holds something back until every write so far is durable.
    pub fn hold(&mut self, held: Held) {
        self.held.push_back((self.issued, held));
    }

    pub fn is_idle(&self) -> bool {
        self.written == self.issued
    }
}
