//! Which nodes are wanted, and at what priority.
//!
//! A node is **wanted** while a scope outside the goals waits for it, however indirectly. Counting its
//! waiters would not do: those in a ring would keep each other wanted. So each node remembers the one
//! edge that made it wanted. When that edge goes, the node and all that were wanted through it are taken
//! for unwanted, and then each asks its other waiters. The same is done for the edge that gave a node its
//! priority. So a withdrawn wait costs only as much as hung on it.
//!
//! That can still be most of the graph, again and again. So such **losses** may wait, and are then worked
//! out together. Meanwhile a node may be wanted that should not be, but never the other way round.

use std::collections::{BTreeSet, VecDeque};

use allback_protocol::task::{rank, unrank};
use serde::{Deserialize, Serialize};

use super::nodes::{Edge, EdgeId, Interest, NodeId, Nodes, Owner, Way};

/// A node that has a priority again asks at most this many more waiters for a better one. Otherwise a
/// million waiters that withdraw in turn, the best first, would each have it ask all the rest.
const MOST_ASKED: u32 = 256;

/// The work to be done, in this order. It may name what has gone, or what has taken its key since: each
/// piece of work goes by the state that it finds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Needs {
    /// Whether it has begun on what follows. Edges must then stay as they are until it has finished.
    is_settling: bool,
    /// Whether that began with losses or a rise, and not only with new edges.
    is_revising: bool,
    /// Nodes that keep their want or their priority for now, though the edge that gave it has gone.
    losses: Vec<NodeId>,
    /// Those that this settling deals with.
    losing: Vec<NodeId>,
    sweep: Option<(EdgeSweep, EdgeId)>,
    /// Nodes that have lost their want or their priority, and have yet to pass that on.
    lost: Vec<NodeId>,
    /// Those that have, and have yet to ask their waiters.
    asking: VecDeque<NodeId>,
    new_edges: VecDeque<EdgeId>,
    /// Nodes that have gained one or the other, and have yet to pass that on.
    gained: VecDeque<NodeId>,
    /// Nodes without edges whose need may have changed. Only those can have a task to start.
    changed: Vec<NodeId>,
    /// Nodes whose priority has risen, and who have yet to pass that on. One rise can lead to very many
    /// and no promise rests on them, so nothing waits for these.
    raised: BTreeSet<(i32, NodeId)>,
}

/// What is being done with each edge in one of a node's lists.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum EdgeSweep {
    Lose,
    Ask { left: u32 },
    Offer,
}

impl Interest {
    /// That of a scope outside the goals. It leaves the priorities of its waits as they are.
    pub fn of_root() -> Interest {
        Interest { is_wanted: true, priority: Some(i32::MIN), ..Interest::unwanted(i32::MIN) }
    }

    pub fn unwanted(first_priority: i32) -> Interest {
        Interest { first_priority, ..Interest::default() }
    }

    /// The priority that this node gives to a wait whose task has the priority `own`.
    ///
    /// A goal that has risen or fallen moves its waits by as much. To give them all its own priority
    /// would end the order of a best-first search, in which the first goal is the best.
    fn passed_to(&self, own: i32) -> Option<i32> {
        let (now, first) = (self.priority?, self.first_priority);
        Some(match own {
            _ if now == first => own,
            _ if own == first => now,
            // Moving these as well would have the goals of a ring raise each other for ever.
            _ if own > first => own.max(now),
            _ => rank(unrank(now) - (unrank(first) - unrank(own))).min(now),
        })
    }
}

impl Needs {
    pub fn note_added(&mut self, edge: EdgeId) {
        self.new_edges.push_back(edge);
    }

    pub fn note_removed(&mut self, id: EdgeId, edge: Edge, nodes: &mut Nodes) {
        let need = &mut nodes[edge.to].need;
        let gone =
            [&mut need.wanted_by, &mut need.priority_from].map(|by| by.take_if(|it| *it == id));
        self.losses.extend((gone != [None; 2]).then_some(edge.to));
    }

    pub fn is_settling(&self) -> bool {
        self.is_settling
    }

    pub fn is_revising(&self) -> bool {
        self.is_revising
    }

    /// Whether every node that is wanted knows so.
    pub fn is_settled(&self) -> bool {
        !self.is_settling && self.new_edges.is_empty()
    }

    pub fn has_losses(&self) -> bool {
        !self.losses.is_empty()
    }

    /// Has the next settling work out all losses.
    pub fn begin_losses(&mut self) {
        self.losing = std::mem::take(&mut self.losses);
        (self.is_settling, self.is_revising) = (true, true);
    }

    pub fn has_rises(&self) -> bool {
        !self.raised.is_empty()
    }

    /// Has the next settling pass on the highest rise.
    pub fn begin_rise(&mut self) {
        self.gained.extend(self.raised.pop_last().map(|(_, node)| node));
        (self.is_settling, self.is_revising) = (true, true);
    }

    /// Takes one step toward being settled. The last ones name the nodes that should be reviewed.
    pub fn settle_some(&mut self, nodes: &mut Nodes) -> Option<NodeId> {
        self.is_settling = true;
        if let Some(id) = self.losing.pop() {
            self.lose(id, nodes);
        } else if let Some((sweep, edge)) = self.sweep.take() {
            self.sweep = self.sweep_one(sweep, edge, nodes);
        } else if let Some(id) = self.lost.pop() {
            self.asking.extend(nodes.get(id).map(|_| id));
            self.begin(EdgeSweep::Lose, id, Way::Out, nodes);
        } else if let Some(id) = self.asking.pop_front() {
            self.note_change(id, nodes);
            self.begin(EdgeSweep::Ask { left: MOST_ASKED }, id, Way::In, nodes);
        } else if let Some(edge) = self.new_edges.pop_front() {
            if nodes.has_edge(edge) {
                self.offer(edge, nodes);
            }
        } else if let Some(id) = self.gained.pop_front() {
            self.begin(EdgeSweep::Offer, id, Way::Out, nodes);
        } else {
            (self.is_settling, self.is_revising) = (!self.changed.is_empty(), false);
            return self.changed.pop();
        }
        None
    }

    /// Forgets a little of a graph that is ending. What it leaves can be dropped in no time.
    pub fn forget_some(&mut self) {
        self.raised.pop_last();
    }

    fn begin(&mut self, sweep: EdgeSweep, id: NodeId, way: Way, nodes: &Nodes) {
        self.sweep = nodes.get(id).and_then(|node| Some((sweep, node.first(way)?)));
    }

    fn sweep_one(
        &mut self,
        sweep: EdgeSweep,
        id: EdgeId,
        nodes: &mut Nodes,
    ) -> Option<(EdgeSweep, EdgeId)> {
        let edge = nodes.edge(id);
        match sweep {
            EdgeSweep::Lose => {
                self.withdraw(id, edge, nodes);
                Some((sweep, edge.next(Way::Out)?))
            }
            EdgeSweep::Ask { left } => {
                self.offer(id, nodes);
                let left = left.checked_sub(nodes[edge.to].need.priority.is_some().into())?;
                Some((EdgeSweep::Ask { left }, edge.next(Way::In)?))
            }
            EdgeSweep::Offer => {
                self.offer(id, nodes);
                Some((sweep, edge.next(Way::Out)?))
            }
        }
    }

    /// Takes from a node what no edge gives it. Only a root needs none.
    fn lose(&mut self, id: NodeId, nodes: &mut Nodes) {
        let Some(node) = nodes.get_mut(id).filter(|node| node.owner != Owner::Job) else { return };
        let need = &mut node.need;
        if need.is_wanted && need.wanted_by.is_none() {
            *need = Interest::unwanted(need.first_priority);
        } else if need.priority.is_some() && need.priority_from.is_none() {
            need.priority = None;
        } else {
            return;
        }
        self.lost.push(id);
    }

    /// Takes from the node that an edge leads to what it had through that, unless the edge still passes it on.
    fn withdraw(&mut self, edge: EdgeId, Edge { from, to, .. }: Edge, nodes: &mut Nodes) {
        let kept = &nodes[from].need;
        let (passes_want, passes_priority) = (kept.is_wanted, kept.priority.is_some());
        let need = &mut nodes[to].need;
        if !passes_want && need.wanted_by == Some(edge) {
            *need = Interest::unwanted(need.first_priority);
        } else if !passes_priority && need.priority_from == Some(edge) {
            (need.priority, need.priority_from) = (None, None);
        } else {
            return;
        }
        self.lost.push(to);
    }

    /// Gives the node that an edge leads to whatever it lacks, and the edge has.
    fn offer(&mut self, id: EdgeId, nodes: &mut Nodes) {
        let Edge { from, to, priority, .. } = nodes.edge(id);
        if !nodes[from].need.is_wanted {
            return;
        }
        let offered = nodes[from].need.passed_to(priority);
        let need = &mut nodes[to].need;
        let (was_wanted, before) = (need.is_wanted, need.priority);
        if was_wanted && offered <= before {
            return;
        }
        if !was_wanted {
            (need.is_wanted, need.wanted_by) = (true, Some(id));
        }
        (need.priority, need.priority_from) = (offered, offered.and(Some(id)));
        if nodes[to].first(Way::Out).is_none() {
            self.changed.push(to);
        } else if let Some((before, now)) = before.zip(offered) {
            self.raised.remove(&(before, to));
            self.raised.insert((now, to));
        } else {
            self.gained.push_back(to);
        }
    }

    fn note_change(&mut self, id: NodeId, nodes: &Nodes) {
        self.changed.extend(nodes[id].first(Way::Out).is_none().then_some(id));
    }
}
