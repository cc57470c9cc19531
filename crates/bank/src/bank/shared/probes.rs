//! Looks for a ring close to where the graph has just changed.
//!
//! Telling one ring can cut the next one loose from a huge group, and that one the next. The
//! [search of the whole graph](super::rings) would go through all of that group for each. A **probe** starts
//! from a node that has just lost an edge, and stops after a few steps. If it has found nothing by then,
//! the node waits for a longer probe. This is the lock-step search of Chatterjee and Henzinger (SODA 2011).
//!
//! The other search finds every ring in the end. So probes take only as many steps as that has wasted, and
//! more for as long as they find rings.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::nodes::{NodeId, Nodes, Way};

/// How many steps a probe of each length may take.
const LENGTHS: [usize; 5] = [16, 128, 1 << 10, 8 << 10, 64 << 10];
/// Only the latest so many nodes wait for a probe of each length.
const MOST_WAITING: usize = 4096;
/// A probe that finds a ring pays for so many more of each length, up to that which the ring needs.
const PROBES_PER_RING: usize = 16;
const MOST_SAVED_STEPS: usize = 1 << 20;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Probes([Level; LENGTHS.len()]);

/// The probes of one length.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Level {
    /// These may have gone since.
    waiting: VecDeque<NodeId>,
    saved_steps: usize,
}

enum Outcome {
    /// With the number of steps that were taken inside it.
    Ring(Vec<NodeId>, usize),
    WayOut,
    TooShort,
}

impl Level {
    fn push(&mut self, id: NodeId) {
        if self.waiting.len() == MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back(id);
    }

    fn earn(&mut self, steps: usize) {
        self.saved_steps = MOST_SAVED_STEPS.min(self.saved_steps + steps);
    }
}

impl Probes {
    pub fn suspect(&mut self, id: NodeId) {
        self.0[0].push(id);
    }

    pub fn note_waste(&mut self, steps: usize) {
        self.0.iter_mut().for_each(|level| level.earn(steps / LENGTHS.len()));
    }

    /// Makes one probe, if any is due. Gives the number of its steps, and the ring that it has found.
    pub fn make_one(&mut self, nodes: &Nodes) -> Option<(usize, Option<Vec<NodeId>>)> {
        let at = (0..LENGTHS.len())
            .find(|&at| self.0[at].saved_steps >= LENGTHS[at] && !self.0[at].waiting.is_empty())?;
        let id = self.0[at].waiting.pop_back()?;
        let (steps, outcome) = probe(id, LENGTHS[at], nodes);
        self.0[at].saved_steps -= steps;
        match outcome {
            Outcome::Ring(ring, inside) => {
                let needed = LENGTHS.partition_point(|&length| length < inside);
                let earned = PROBES_PER_RING * LENGTHS[needed];
                self.0[..=needed].iter_mut().for_each(|level| level.earn(earned));
                return Some((steps, Some(ring)));
            }
            Outcome::WayOut => {}
            // While a graph grows every node becomes blocked. Long probes from those would outlast the search.
            Outcome::TooShort if !nodes[id].visit.has_lost_an_edge => {}
            Outcome::TooShort => self.0.iter_mut().skip(at + 1).take(1).for_each(|it| it.push(id)),
        }
        Some((steps, None))
    }
}

/// Gabow's search, up to its first component. It is made in one go, so nothing changes under it.
fn probe(start: NodeId, length: usize, nodes: &Nodes) -> (usize, Outcome) {
    let (mut stack, mut groups, mut path) = (Vec::new(), Vec::new(), Vec::new());
    let (mut positions, mut next) = (FxHashMap::default(), Some(start));
    for steps in 1..=length {
        match next.map(|id| (id, positions.get(&id))) {
            Some((_, Some(position))) => {
                while groups.pop_if(|first| *first > *position).is_some() {}
            }
            Some((id, None)) => {
                let Some(node) = nodes.get(id).filter(|node| node.is_blocked()) else {
                    return (steps, Outcome::WayOut);
                };
                positions.insert(id, stack.len());
                groups.push(stack.len());
                path.push((stack.len(), steps, node.first(Way::Out)));
                stack.push(id);
            }
            None => {
                if let Some((first, began, _)) =
                    path.pop().filter(|(at, ..)| groups.last() == Some(at))
                {
                    return (steps, Outcome::Ring(stack.split_off(first), steps - began + 1));
                }
            }
        }
        let (.., next_edge) = path.last_mut().expect("the first node ends a component");
        let edge = next_edge.map(|edge| nodes.edge(edge));
        (*next_edge, next) = (edge.and_then(|it| it.next(Way::Out)), edge.map(|it| it.to));
    }
    (length, Outcome::TooShort)
}
