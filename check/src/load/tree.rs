//! The tree of a job, which tasks in Rust and provers grow alike.

use std::path::PathBuf;
use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::{WIDEST, lines};
use crate::record::{self, Counted, Entry, JobNumber, Members, RunNumber, Shape};

/// Task `index` of a job. Its subtree is the tasks `index..index + span`.
#[derive(Serialize, Deserialize, Clone, Copy)]
pub struct Branch {
    pub job: JobNumber,
    pub shape: Shape,
    pub size: u32,
    /// Whether its tasks [put large tables](super::laden).
    pub is_laden: bool,
    pub index: u32,
    span: u32,
    pub parent: Option<RunNumber>,
    /// The innermost scope that it is in.
    scope: Option<Members>,
    /// The scope whose continuation it is, and whose results it passes on.
    pub gathers: Option<Members>,
    pub duty: Duty,
}

/// What a task does about its scope.
#[derive(Serialize, Deserialize, Clone, Copy, PartialEq)]
pub enum Duty {
    Work,
    Cancel,
    /// It never finishes, so its job ends only if a sibling's cancel really drops it.
    Straggle,
    /// It runs in place of a task that was given up.
    StandIn,
}

impl Branch {
    pub fn root(job: JobNumber, shape: Shape, size: u32) -> Branch {
        let (parent, scope, gathers, duty) = (None, None, None, Duty::Work);
        Branch {
            job,
            shape,
            size,
            is_laden: false,
            index: 0,
            span: size,
            parent,
            scope,
            gathers,
            duty,
        }
    }

    pub fn laden_if(self, is_laden: bool) -> Branch {
        Branch { is_laden, ..self }
    }

    /// Every run of a task draws the same numbers, so it has the same children.
    pub fn rng(&self) -> Rng {
        Rng::with_seed(self.job.rotate_left(20) ^ u64::from(self.index))
    }

    /// Whether a fickle task flushes a leaf. All its runs must agree on that, as the first flush wins.
    fn flushes_a_leaf(&self) -> bool {
        self.shape.is_fickle() && self.rng().u8(..40) == 0
    }

    pub fn is_last(&self) -> bool {
        self.index + 1 == self.size
    }

    pub fn is_leaf(&self) -> bool {
        self.span == 1
    }

    pub fn children(&self, run: RunNumber, rng: &mut Rng) -> Vec<Branch> {
        let (mut children, mut index) = (Vec::new(), self.index + 1);
        while index < self.index + self.span {
            let left = self.index + self.span - index;
            let span = match (self.shape, children.len()) {
                (Shape::Chain | Shape::Layered, 0) => 1,
                (_, 0) if self.flushes_a_leaf() => 1,
                (Shape::Hops, 0) if rng.u8(..4) == 0 => 1,
                (shape, 0) if shape.is_line() && lines::has_leaf(self, rng) => 1,
                (Shape::Hops | Shape::Lingering, _) => left,
                (shape, _) if shape.is_relay() || shape.is_line() => left,
                (Shape::Layered, _) => (left - 1).max(1),
                (Shape::Tower, _) => left,
                (Shape::Chain, _) | (_, 3) => left,
                _ => rng.u32(1..=left),
            };
            let (parent, gathers, duty) = (Some(run), None, Duty::Work);
            children.push(Branch { index, span, parent, gathers, duty, ..*self });
            index += span;
        }
        children
    }

    /// Chooses how to spawn the children, and tells them.
    pub fn arrange(&self, children: &mut [Branch], plain: bool, rng: &mut Rng) -> Spawn {
        let scopes = if self.shape == Shape::Pruned { 5 } else { 1 };
        match (rng.u8(..10), children) {
            (_, [leaf, rest, then]) if self.shape == Shape::Layered => {
                then.gathers = Some(Members(leaf.index, then.index));
                (leaf.scope, rest.scope) = (then.gathers, then.gathers);
                if rng.u8(..100) == 0 {
                    leaf.duty = Duty::Cancel;
                }
                Spawn::LastGathers
            }
            // A flush outlasts its own run, but never the line that the task descends from.
            (_, [first, ..]) if self.flushes_a_leaf() => {
                first.parent = self.parent;
                Spawn::FlushFirst
            }
            _ if self.shape.is_fickle() && (self.shape != Shape::Coins || rng.bool()) => {
                Spawn::Plainly
            }
            (0, [first, ..]) if !plain && !self.shape.is_fickle() => {
                first.parent = None;
                Spawn::FlushFirst
            }
            (draw, [members @ .., then]) if !plain && draw <= scopes => {
                then.gathers = Some(Members(self.index + 1, then.index));
                members.iter_mut().for_each(|member| member.scope = then.gathers);
                if let (Shape::Pruned, [first, second, ..]) = (self.shape, members)
                    && rng.u8(..24) == 0
                {
                    (first.duty, second.duty) = (Duty::Straggle, Duty::Cancel);
                }
                Spawn::LastGathers
            }
            _ => Spawn::Plainly,
        }
    }

    /// The scope that it cancels, if any.
    pub fn cancels(&self, rng: &mut Rng) -> Option<Members> {
        let by_chance = self.shape == Shape::Pruned && rng.u8(..10) == 0;
        self.scope.filter(|_| by_chance || self.duty == Duty::Cancel)
    }

    pub fn priority(&self) -> i32 {
        match self.shape {
            Shape::Ranked | Shape::Pruned => self.rng().fork().i32(-3..=3),
            _ => 0,
        }
    }

    /// How long it works.
    pub fn length(&self, rng: &mut Rng) -> Duration {
        Duration::from_millis(match self.shape {
            Shape::Slow if self.is_last() => 3_000,
            Shape::Waiting if self.is_last() && rng.u8(..8) == 0 => 3_000,
            Shape::Abandoned if self.is_last() => 7_000,
            // Late, so that the cancel has many levels to reach.
            Shape::Layered if self.duty == Duty::Cancel => rng.u64(..500),
            Shape::Short if self.is_last() => rng.u64(2..10),
            Shape::Short | Shape::Chain | Shape::Tower | Shape::Layered => rng.u64(..2),
            Shape::Tiny | Shape::Hops | Shape::Relay | Shape::Freight | Shape::Cargo => 0,
            Shape::Lingering if self.is_last() => rng.u64(50..200),
            Shape::Lingering => 0,
            Shape::Line | Shape::KeptLine if self.is_leaf() => lines::leaf_ms(self, rng),
            Shape::Line | Shape::KeptLine => 0,
            Shape::Coins => rng.u64(..3),
            _ => rng.u64(..15),
        })
    }

    /// Whether this run is to err. It does so late, which shows whether its effects are dropped.
    pub fn errs(&self) -> bool {
        let is_planned = match self.shape {
            Shape::Parked => self.is_bad() && !mended(self.job).exists(),
            // Some succeed at about the try at which they would be given up.
            Shape::Fallback => self.is_bad() && (self.index == 1 || fastrand::u8(..8) > 0),
            shape => shape == Shape::Doomed && self.is_last(),
        };
        is_planned || fastrand::u32(..500) == 0
    }

    /// Whether it is meant to be parked or replaced.
    pub fn is_bad(&self) -> bool {
        let is_chosen = self.is_last() || self.is_leaf() && self.index % 5 == 2;
        match self.shape {
            Shape::Parked => is_chosen,
            // A replacement would not get a continuation's results.
            Shape::Fallback if self.duty == Duty::StandIn || self.gathers.is_some() => false,
            Shape::Fallback => is_chosen || self.index == 1,
            _ => false,
        }
    }

    pub fn slots(&self) -> u32 {
        match self.shape {
            Shape::Wide if self.index.is_multiple_of(3) => self.rng().fork().u32(2..=WIDEST),
            _ => 1,
        }
    }

    /// Notes which run opened the scope that `run` continues.
    pub fn note_opener(&self, run: RunNumber) {
        self.parent.into_iter().for_each(|opener| record::write(Entry::Continues { run, opener }));
    }

    pub fn counted(&self, run: RunNumber) -> Counted {
        Counted { index: self.index, run, parent: self.parent }
    }
}

/// The file that ends the errors of a job with parked tasks.
pub fn mended(job: JobNumber) -> PathBuf {
    format!("/run/mended-{job}").into()
}

/// How a task spawns its children.
pub enum Spawn {
    Plainly,
    FlushFirst,
    /// The last is the continuation of a scope that the others are in.
    LastGathers,
}
