//! Keeps a message from leaving before the writes that it vouches for are durable.

use std::collections::VecDeque;
use std::time::Duration;

use allback_protocol::link::Time;

use crate::configuration::Id;
use crate::wire::Message;
use crate::{Position, Term, Write};

/// The writes on their way to the disk, and what waits for them.
#[derive(Default)]
pub struct Disk {
    pub queue: VecDeque<Write>,
    pub issued: u64,
    pub written: u64,
    /// When it last finished a write, or had none to do.
    pub moved_at: Time,
    /// How long it took, the last two times.
    pub took: [Duration; 2],
    /// The term of the last write.
    pub term: Term,
    /// Each is released once `written` reaches its number.
    pub held: VecDeque<(u64, Held)>,
    /// The end of the log that is durable.
    pub last: Position,
}

pub enum Held {
    Ready(u64),
    /// The log on disk now ends here.
    Last(Position),
    /// It is now only this snapshot.
    Installed(Position),
    /// A start would now apply the last change of configuration.
    Seats,
    Message(Id, Message),
}

impl Disk {
    pub fn write(&mut self, write: Write) {
        let last = match &write {
            Write::Append(append) => append.entries.last().map(|it| Held::Last(it.position)),
            Write::Install(snapshot) => Some(Held::Installed(snapshot.position)),
            Write::Compact(_) | Write::Blob(_) | Write::Past(_) | Write::Probe => None,
        };
        self.queue.push_back(write);
        self.issued += 1;
        self.held.extend(last.map(|last| (self.issued, last)));
    }

    /// Notes that the entries after `kept` are about to be replaced. A kill may come before or after
    /// that is durable, so only what both logs have can be counted on. No leader needs the rest.
    pub fn give_up_after(&mut self, kept: Position) {
        let cut = |last: &mut Position| *last = if last.index > kept.index { kept } else { *last };
        for (_, held) in self.held.iter_mut().rev() {
            match held {
                Held::Last(last) => cut(last),
                // What comes before that is another log.
                Held::Installed(_) => return,
                _ => {}
            }
        }
        cut(&mut self.last);
    }

    /// The first snapshot that is on its way to replace the log.
    pub fn installing(&self) -> Option<Position> {
        self.held.iter().find_map(|(_, held)| match held {
            Held::Installed(position) => Some(*position),
            _ => None,
        })
    }

    /// Whether a power loss would take the replica back to an earlier configuration.
    pub fn has_unsaved_seats(&self) -> bool {
        self.held.iter().any(|(_, held)| matches!(held, Held::Seats | Held::Installed(_)))
    }

    /// Holds something back until every write so far is durable.
    pub fn hold(&mut self, held: Held) {
        self.held.push_back((self.issued, held));
    }

    /// Notes that so many more writes are durable.
    pub fn finish(&mut self, count: usize, now: Time) {
        self.written += count as u64;
        assert!(self.written <= self.issued, "more writes reported than were asked for");
        if count > 0 {
            (self.took, self.moved_at) = ([self.took[1], now - self.moved_at], now);
        }
    }

    /// How long to wait for a write: `least`, or more if this disk has shown that it needs more. One
    /// slow write shows nothing, since it may have been a hang that is over.
    pub fn patience(&self, least: Duration) -> Duration {
        least.max(2 * self.took[0].min(self.took[1]))
    }

    pub fn is_idle(&self) -> bool {
        self.written == self.issued
    }
}
