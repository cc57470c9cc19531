//! The results that a goal, or a scope that waits for goals, has so far.
//!
//! A goal's results go to all of its waiters, and on to theirs, while no task runs. So only small ones are
//! copied. Large ones are written to the job's [lemmas](super::lemmas) once, as a **lot**, and passed on as a link to that.

use allback_credit::{Ledger, Share};
use allback_protocol::limits::SHARED_RESULT_BYTES;
use allback_protocol::suspension::records;
use allback_protocol::task::Output;
use serde::{Deserialize, Serialize};

use super::results::Results;

/// Results that take more memory than this become a lot. Each lot costs a read when a task gets them.
const MOST_COPIED_BYTES: usize = 512;
/// What a link counts in memory.
const LINK_BYTES: usize = 16;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Gathered {
    own: Results,
    /// Most nodes have none.
    links: Option<Box<Links>>,
}

/// They hold no shares. The lemmas keep one of each table for longer than any node lasts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Links {
    /// Where the lots are among the lemmas. None is empty.
    pub places: Vec<u64>,
    /// What all of their results will add to a continuation.
    pub bytes: usize,
}

impl Links {
    /// What a suspended job keeps of some `links`, and the results beside them.
    pub fn record(links: Option<Box<Links>>, own: Vec<Output>) -> records::Gathered {
        let Links { places, bytes } = *links.unwrap_or_default();
        records::Gathered { own, lots: places, lots_bytes: bytes as u64 }
    }
}

impl Gathered {
    pub fn new(own: Results, links: Option<Box<Links>>) -> Gathered {
        Gathered { own, links }
    }

    /// What they will add to a continuation.
    pub fn bytes(&self) -> usize {
        self.own.bytes() + self.links.as_ref().map_or(0, |links| links.bytes)
    }

    pub fn memory(&self) -> usize {
        let links = self.links.as_ref().map_or(0, |links| links.places.len());
        self.own.bytes() + SHARED_RESULT_BYTES * self.own.len() + LINK_BYTES * links
    }

    pub fn is_large(&self) -> bool {
        self.memory() > MOST_COPIED_BYTES
    }

    /// How many are here, and not in lots.
    pub fn len(&self) -> usize {
        self.own.len()
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.links.is_none()
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.own.shares()
    }

    pub fn append(&mut self, more: Gathered) {
        self.own.append(more.own);
        match (&mut self.links, more.links) {
            (Some(links), Some(more)) => {
                links.places.extend(more.places);
                links.bytes += more.bytes;
            }
            (links @ None, more) => *links = more,
            (_, None) => {}
        }
    }

    /// The same results again, with shares of their own.
    pub fn copy(&mut self, ledger: &mut Ledger) -> Gathered {
        Gathered { own: self.own.copy(ledger), links: self.links.clone() }
    }

    pub fn record(&self) -> records::Gathered {
        let Gathered { own, links } = self;
        Links::record(links.clone(), own.record())
    }

    pub fn into_parts(self) -> (Results, Option<Box<Links>>) {
        (self.own, self.links)
    }

    pub fn discard(self, ledger: &mut Ledger) {
        self.own.discard(ledger);
    }
}
