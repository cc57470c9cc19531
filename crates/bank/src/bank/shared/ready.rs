//! The goals that are wanted and have not started, by priority.
//!
//! Only the best of them, a **window**, wait in the bank's queue, where all that hands out tasks sees
//! them. The graph holds the tasks of the rest, since a task in the queue needs an account of its own,
//! and to drop millions of those at the end of a search would delay its verdict for longer than P5 allows.

use std::collections::BTreeMap;

use allback_protocol::task::Label;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::nodes::NodeId;

/// Tasks beyond this many bytes go to the queue whatever its window, since that can put them on disk.
const MOST_HELD_BYTES: usize = 256 << 20;

/// A goal's priority and depth, and its node.
pub(super) type ReadyKey = ((i32, u32), NodeId);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ReadyGoals {
    window: usize,
    /// Each with the size of its task.
    held: BTreeMap<ReadyKey, usize>,
    held_bytes: usize,
    /// These were put in the queue. A worker may have had them since.
    queued: BTreeMap<ReadyKey, Label>,
    /// These have left the queue, and may or may not have started.
    handed_out: FxHashMap<ReadyKey, Label>,
}

/// What would bring the queue closer to having the best goals.
pub(super) enum Move {
    Queue(NodeId),
    TakeBack(NodeId),
}

impl ReadyGoals {
    pub fn new(window: usize) -> ReadyGoals {
        ReadyGoals { window, ..ReadyGoals::default() }
    }

    pub fn window(&self) -> usize {
        self.window
    }

    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn has_held(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn hold(&mut self, ticket: ReadyKey, bytes: usize) {
        self.held_bytes += bytes;
        self.held.insert(ticket, bytes);
    }

    pub fn note_queued(&mut self, ticket: ReadyKey, label: Label) {
        self.held_bytes -= self.held.remove(&ticket).expect("it was held");
        self.queued.insert(ticket, label);
    }

    pub fn note_handed_out(&mut self, ticket: ReadyKey, label: Label) {
        self.handed_out.insert(ticket, label);
    }

    /// Gives the label under which the goal's task was queued, if it was.
    pub fn remove(&mut self, ticket: ReadyKey) -> Option<Label> {
        self.handed_out.remove(&ticket).or_else(|| {
            self.held_bytes -= self.held.remove(&ticket).unwrap_or(0);
            self.queued.remove(&ticket)
        })
    }

    pub fn next_move(&self) -> Option<Move> {
        let (&((best, _), id), _) = self.held.last_key_value()?;
        if self.queued.len() < self.window || self.held_bytes > MOST_HELD_BYTES {
            return Some(Move::Queue(id));
        }
        let (&((worst, _), id), _) = self.queued.first_key_value()?;
        (best > worst).then_some(Move::TakeBack(id))
    }

    /// Makes room in the window where tasks have been handed out. The best always go first.
    pub fn forget_handed_out(&mut self, is_queued: impl Fn(&Label) -> bool) {
        while self.queued.last_key_value().is_some_and(|(_, label)| !is_queued(label)) {
            self.handed_out.extend(self.queued.pop_last());
        }
    }

    /// Forgets a little of a graph that is ending.
    pub fn forget_some(&mut self) {
        self.held.pop_last();
        self.handed_out = FxHashMap::default();
        self.queued.pop_last();
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.queued.is_empty() && self.handed_out.is_empty()
    }
}
