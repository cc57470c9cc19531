//! Tells a ring that has much of its graph's edges, in the order in which those lie in memory.
//!
//! To take an edge out of the list of the node that it leads to, a processor must wait for that node and for
//! two other edges, which may be anywhere. For millions of edges that takes longer than P5 allows. So here the
//! ring's nodes forget those lists, and one pass over all edges of the graph removes the waits inside the ring, and
//! lists the others again. Nothing else is done with the graph meanwhile, unless it is ending.

use serde::{Deserialize, Serialize};

use super::needs::Needs;
use super::nodes::{Edge, EdgeId, NodeId, Nodes};
use super::rings::Ring;

/// To pass over so many edges takes about as long as to remove one in the usual way.
const PASSED_PER_REMOVED: usize = 16;
const EDGES_PER_STEP: usize = 8;
const WORD_BITS: usize = u64::BITS as usize;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct LargeRing {
    /// A bit for each node of the ring, by its index.
    members: Vec<u64>,
    stage: Stage,
}

/// Each has the last node or edge that it is done with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Stage {
    Nodes(Option<NodeId>),
    Edges(Option<EdgeId>),
    Reviews(Option<NodeId>),
}

pub(super) enum Progress {
    Telling,
    /// The whole ring has been told, and this node of it is to be reviewed. It may have gone since.
    Review(NodeId),
}

impl LargeRing {
    /// Gives none if the ring is better told edge by edge.
    pub fn of(ring: &Ring, nodes: &Nodes) -> Option<LargeRing> {
        if ring.edges? * PASSED_PER_REMOVED < nodes.edge_span() {
            return None;
        }
        let mut members = vec![0; ring.nodes.iter().max()?.index() / WORD_BITS + 1];
        for index in ring.nodes.iter().map(|id| id.index()) {
            members[index / WORD_BITS] |= 1 << (index % WORD_BITS);
        }
        Some(LargeRing { members, stage: Stage::Nodes(None) })
    }

    /// Takes one step, unless it has finished.
    pub fn advance(&mut self, nodes: &mut Nodes, needs: &mut Needs) -> Option<Progress> {
        self.stage = match self.stage {
            Stage::Nodes(last) => match self.member_after(last) {
                Some(id) => {
                    self.prepare(id, nodes, needs);
                    Stage::Nodes(Some(id))
                }
                None => Stage::Edges(None),
            },
            Stage::Edges(last) => self.pass_some(last, nodes),
            Stage::Reviews(last) => {
                let id = self.member_after(last)?;
                self.stage = Stage::Reviews(Some(id));
                return Some(Progress::Review(id));
            }
        };
        Some(Progress::Telling)
    }

    /// Does for a node what the removal of each wait that leads to it from inside the ring would.
    fn prepare(&self, id: NodeId, nodes: &mut Nodes, needs: &mut Needs) {
        let need = &nodes[id].need;
        for by in [need.wanted_by, need.priority_from].into_iter().flatten() {
            let edge = nodes.edge(by);
            if self.is_inside(&edge) {
                needs.note_removed(by, edge, nodes);
            }
        }
        nodes.forget_waiters(id);
    }

    fn pass_some(&self, mut last: Option<EdgeId>, nodes: &mut Nodes) -> Stage {
        for _ in 0..EDGES_PER_STEP {
            let Some(id) = nodes.edge_after(last) else { return Stage::Reviews(None) };
            let edge = nodes.edge(id);
            last = Some(id);
            if let Some(role) = edge.role.filter(|_| self.is_inside(&edge)) {
                nodes.unlink_unlisted(id);
                nodes[edge.from].note_unresolved(role, edge.times);
            } else if self.contains(edge.to) {
                // This does wait for memory, so it is enough for one step.
                nodes.list_again(id);
                break;
            }
        }
        Stage::Edges(last)
    }

    /// Whether it is a wait inside the ring. No edge leads out of that.
    fn is_inside(&self, edge: &Edge) -> bool {
        edge.role.is_some() && self.contains(edge.from)
    }

    fn contains(&self, id: NodeId) -> bool {
        let word = self.members.get(id.index() / WORD_BITS);
        word.is_some_and(|word| word >> (id.index() % WORD_BITS) & 1 == 1)
    }

    fn member_after(&self, last: Option<NodeId>) -> Option<NodeId> {
        let mut index = last.map_or(0, |last| last.index() + 1);
        loop {
            match self.members.get(index / WORD_BITS)? >> (index % WORD_BITS) {
                0 => index = (index + 1).next_multiple_of(WORD_BITS),
                bits => return Some(NodeId::at(index + bits.trailing_zeros() as usize)),
            }
        }
    }
}
