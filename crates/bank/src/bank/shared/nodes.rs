//! The nodes of a graph, and the edges between them.
//!
//! Each edge is in two linked lists, one for each of its ends, so adding or removing it needs no search.
//! That matters because no task runs while a large ring is found and told, and P5 gives that 5 s.

use std::ops::{Index, IndexMut};

use allback_credit::Ledger;
use allback_protocol::goal::GoalKey;
use allback_protocol::scope::{Closing, Role};
use serde::{Deserialize, Serialize};

use super::arena::{Arena, Key};
use crate::bank::accounts::gathered::Gathered;
use crate::bank::tasks::task::Task;

/// The most edges that are worth reading ahead at once.
const PREFETCHED_EDGES: usize = 256;
/// What so many waiters touch still fits in the cache.
const MOST_LIKELY_WAITERS: usize = 1024;

pub(crate) type NodeId = Key;
pub(super) type EdgeId = Key;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Nodes {
    nodes: Arena<WaitNode>,
    edges: Arena<Edge>,
    /// How far [`Nodes::give_up_some`] has come with each of those.
    given_up: [Option<Key>; 2],
    #[cfg(test)]
    #[serde(skip)]
    pub prefetched: std::cell::Cell<usize>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct WaitNode {
    pub owner: Owner,
    /// A scope's continuation, or a goal's own task while that is in no queue.
    pub task: Option<Box<Task>>,
    pub open_parts: u32,
    pub results: Gathered,
    pub closing: Closing,
    /// Whether a premise has failed, so that it ends without results.
    pub is_refuted: bool,
    /// Whether it was stopped since its results are too large. The job fails once its parts have closed,
    /// unless it turns out that a member had cancelled one of them.
    pub is_over_limit: bool,
    /// Whether it has the results of a task that has cancelled it.
    pub has_canceller: bool,
    /// The priority and depth at which a goal is [ready](super::ready), until its first part closes.
    pub rank: Option<(i32, u32)>,
    pub need: Interest,
    pub visit: Visit,
    /// The newest edge of each of its lists.
    pub(super) first: [Option<EdgeId>; 2],
    /// Most of the edges that have led to it. They are only [read ahead](Nodes::prefetch_waiters), so a wrong or missing one costs only time.
    #[serde(default)]
    pub(super) likely_waiters: Vec<EdgeId>,
}

/// Who gets what comes of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Owner {
    Job,
    /// The node that it is nested in. The only edge that leads to it comes from there.
    Node(NodeId),
    Waiters(GoalKey),
    /// It is a goal that has finished, and stays only until its waiters have their answers.
    Finished,
    /// It was dropped, and stays only until its parts have closed.
    Nobody,
}

/// What [`Needs`](super::needs::Needs) knows of a node.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Interest {
    pub is_wanted: bool,
    /// The edge through which it came to be wanted. Following these leads to a root, or to a node whose
    /// loss has yet to be worked out.
    pub wanted_by: Option<EdgeId>,
    pub priority: Option<i32>,
    /// The edge that gave it that priority.
    pub priority_from: Option<EdgeId>,
    /// The priority that the task of its goal was spawned with.
    pub first_priority: i32,
}

/// What the [search for rings](super::rings::RingSearch) knows of a node.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Visit {
    /// The number of the last search that came to it.
    pub search: u64,
    /// The first edge that this search is not done with.
    pub next_edge: Option<EdgeId>,
    /// The number of the last pass during which it became a suspect.
    pub suspected_in: Option<u64>,
    /// Only then can it have come loose from a group.
    pub has_lost_an_edge: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Edge {
    pub from: NodeId,
    pub to: NodeId,
    /// An edge to a nested node has none.
    pub role: Option<Role>,
    /// How many waits it stands for.
    pub times: u32,
    /// The priority of the task that came with the wait.
    pub priority: i32,
    pub(super) previous: [Option<EdgeId>; 2],
    pub(super) next: [Option<EdgeId>; 2],
}

/// One of a node's lists of edges.
#[derive(Clone, Copy)]
pub(super) enum Way {
    Out,
    In,
}

impl WaitNode {
    pub fn new(owner: Owner, task: Option<Task>, need: Interest) -> WaitNode {
        let (open_parts, results, closing, is_refuted, rank, visit, first) = Default::default();
        let (task, is_over_limit, has_canceller) = (task.map(Box::new), false, false);
        WaitNode {
            owner,
            task,
            open_parts,
            results,
            closing,
            is_refuted,
            is_over_limit,
            has_canceller,
            rank,
            need,
            visit,
            first,
            likely_waiters: Vec::new(),
        }
    }

    pub fn first(&self, way: Way) -> Option<EdgeId> {
        self.first[way as usize]
    }

    /// Whether it takes no more waits, answers or nested nodes.
    pub fn is_stopped(&self) -> bool {
        self.closing.was_cancelled || self.owner == Owner::Nobody
    }

    /// Whether only what it waits for can get it any further. A goal that has not started has no edge,
    /// so it is never blocked, however long it is parked.
    pub fn is_blocked(&self) -> bool {
        self.open_parts == 0 && self.first(Way::Out).is_some()
    }

    /// So many of its waits were inside a ring.
    pub fn note_unresolved(&mut self, role: Role, times: u32) {
        self.closing.unresolved = self.closing.unresolved.saturating_add(times);
        self.closing.is_provisional = true;
        decide(self, role, false);
    }

    /// A copy of its results, and whether they are provisional.
    pub fn outcome(&mut self, ledger: &mut Ledger) -> (Gathered, bool) {
        (self.results.copy(ledger), self.closing.is_provisional)
    }

    pub fn discard(self, ledger: &mut Ledger) {
        self.task.into_iter().for_each(|task| task.discard(ledger));
        self.results.discard(ledger);
    }
}

impl Edge {
    pub fn next(&self, way: Way) -> Option<EdgeId> {
        self.next[way as usize]
    }
}

impl Nodes {
    /// How many nodes and edges there are.
    pub fn counts(&self) -> (usize, usize) {
        (self.nodes.len(), self.edges.len())
    }

    pub fn insert(&mut self, node: WaitNode) -> NodeId {
        self.nodes.insert(node)
    }

    pub fn remove(&mut self, id: NodeId) -> WaitNode {
        let node = self.nodes.remove(id);
        assert!(node.first == [None; 2], "a node outlasts its edges");
        node
    }

    pub fn get(&self, id: NodeId) -> Option<&WaitNode> {
        self.nodes.get(id)
    }

    pub fn get_mut(&mut self, id: NodeId) -> Option<&mut WaitNode> {
        self.nodes.get_mut(id)
    }

    pub fn id_after(&self, id: Option<NodeId>) -> Option<NodeId> {
        self.nodes.key_after(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &WaitNode> {
        self.nodes.values()
    }

    pub fn has_edge(&self, id: EdgeId) -> bool {
        self.edges.get(id).is_some()
    }

    #[inline]
    pub fn edge(&self, id: EdgeId) -> Edge {
        self.edges[id]
    }

    pub fn edge_after(&self, id: Option<EdgeId>) -> Option<EdgeId> {
        self.edges.key_after(id)
    }

    /// How many steps it takes to go through all edges with that.
    pub fn edge_span(&self) -> usize {
        self.edges.span()
    }

    /// Reads what the search will touch when it comes back to these nodes. In these loops the processor
    /// waits for all of that memory at once, and otherwise it would for one node after another.
    pub fn prefetch_for_search<const N: usize>(&self, ids: [NodeId; N]) {
        let next_edges = ids.map(|id| self.get(id).filter(|it| it.is_blocked())?.visit.next_edge);
        for edge in next_edges.into_iter().filter_map(|edge| self.edges.get(edge?)) {
            std::hint::black_box(edge.to);
            #[cfg(test)]
            self.prefetched.set(self.prefetched.get() + 1);
        }
    }

    /// The same for removing a node's edges.
    pub fn prefetch(&self, id: NodeId) {
        for edge in self.out_edges(self[id].first(Way::Out)).take(PREFETCHED_EDGES) {
            let to = &self[edge.to];
            let beside =
                [edge.previous, edge.next].map(|it| Some(self.edges[it[Way::In as usize]?].to));
            std::hint::black_box((to.need.wanted_by, to.first, beside));
        }
    }

    /// The same for answering a node's waiters. Their edges are all over the memory, and their list gives only one at a time.
    pub fn prefetch_waiters(&mut self, id: NodeId) {
        for ids in std::mem::take(&mut self[id].likely_waiters).chunks(64) {
            let edges = || ids.iter().filter_map(|&id| self.edges.get(id));
            edges().for_each(|edge| _ = std::hint::black_box(*edge));
            for edge in edges() {
                let beside = [edge.previous, edge.next]
                    .map(|it| self.edges.get(it[Way::Out as usize]?).copied());
                std::hint::black_box(beside);
            }
            for from in edges().map(|edge| &self[edge.from]) {
                std::hint::black_box((
                    from.first,
                    from.is_stopped(),
                    from.visit.suspected_in,
                    from.results.bytes(),
                ));
            }
        }
    }

    fn out_edges(&self, first: Option<EdgeId>) -> impl Iterator<Item = &Edge> {
        let next = |edge: &&Edge| Some(&self.edges[edge.next(Way::Out)?]);
        std::iter::successors(first.map(|edge| &self.edges[edge]), next)
    }

    pub fn link(&mut self, from: NodeId, to: NodeId, role: Option<Role>, priority: i32) -> EdgeId {
        let (previous, next) = Default::default();
        let id = self.edges.insert(Edge { from, to, role, times: 1, priority, previous, next });
        self.join_list(id, from, Way::Out);
        let node = &mut self[to];
        // Most nodes have one waiter, and need no list.
        if node.first(Way::In).is_some() && node.likely_waiters.len() < MOST_LIKELY_WAITERS {
            node.likely_waiters.push(id);
        }
        self.join_list(id, to, Way::In);
        id
    }

    pub fn set_times(&mut self, id: EdgeId, times: u32) {
        self.edges[id].times = times;
    }

    pub fn unlink(&mut self, id: EdgeId) -> Edge {
        let edge = self.unlink_unlisted(id);
        // Otherwise waits that come and go would take memory that no limit counts.
        let likely = &mut self[edge.to].likely_waiters;
        likely.pop();
        likely.shrink_to(4 * likely.len());
        self.leave_list(edge, edge.to, Way::In);
        edge
    }

    /// Forgets which edges lead to a node. Each of those must be [listed again](Nodes::list_again) or
    /// [removed](Nodes::unlink_unlisted) before anything else is done with the graph.
    pub fn forget_waiters(&mut self, id: NodeId) {
        self[id].first[Way::In as usize] = None;
    }

    pub fn list_again(&mut self, id: EdgeId) {
        self.join_list(id, self.edges[id].to, Way::In);
    }

    #[inline]
    pub fn unlink_unlisted(&mut self, id: EdgeId) -> Edge {
        let edge = self.edges.remove(id);
        self.leave_list(edge, edge.from, Way::Out);
        edge
    }

    fn join_list(&mut self, id: EdgeId, end: NodeId, way: Way) {
        let way = way as usize;
        let (next, edge) = (self[end].first[way].replace(id), &mut self.edges[id]);
        (edge.previous[way], edge.next[way]) = (None, next);
        if let Some(next) = next {
            self.edges[next].previous[way] = Some(id);
        }
    }

    #[inline]
    fn leave_list(&mut self, edge: Edge, end: NodeId, way: Way) {
        let way = way as usize;
        match edge.previous[way] {
            Some(previous) => self.edges[previous].next[way] = edge.next[way],
            None => self[end].first[way] = edge.next[way],
        }
        if let Some(next) = edge.next[way] {
            self.edges[next].previous[way] = edge.previous[way];
        }
    }

    /// Takes a node and an edge out of a graph that is ending. Its lists are of no use afterwards.
    pub fn give_up_some(&mut self) -> Option<WaitNode> {
        let [node, edge] = &mut self.given_up;
        self.edges.remove_after(edge);
        self.nodes.remove_after(node)
    }
}

impl Index<NodeId> for Nodes {
    type Output = WaitNode;

    fn index(&self, id: NodeId) -> &WaitNode {
        &self.nodes[id]
    }
}

impl IndexMut<NodeId> for Nodes {
    fn index_mut(&mut self, id: NodeId) -> &mut WaitNode {
        &mut self.nodes[id]
    }
}

/// Cancels a node if the outcome of one wait decides it.
pub(super) fn decide(node: &mut WaitNode, role: Role, has_results: bool) {
    let is_refuted = role == Role::Premise && !has_results;
    node.is_refuted |= is_refuted;
    node.closing.was_cancelled |= is_refuted || role == Role::Alternative && has_results;
}
