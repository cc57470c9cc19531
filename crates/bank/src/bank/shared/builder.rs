//! Puts together the graph of a job that is [resumed](crate::bank::resume).
//!
//! The graph sleeps meanwhile, or it would finish a goal whose waits have yet to come. When it wakes, every node and
//! edge is new to it, so it works out by itself what is wanted, what is ready and where the rings are.

use allback_protocol::ScopeId;
use allback_protocol::suspension::records;

use super::graph::Graph;
use super::nodes::{Interest, NodeId, Owner, WaitNode};
use crate::bank::accounts::gathered::Gathered;
use crate::bank::tasks::task::Task;

pub(crate) struct Builder<'a>(pub(super) &'a mut Graph);

impl Builder<'_> {
    /// Gives no id if the graph has that goal already. It keeps the shares even then.
    pub fn add_node(
        &mut self,
        record: &records::Node,
        task: Option<Task>,
        results: Gathered,
    ) -> Option<NodeId> {
        let unwanted = Interest::unwanted(record.first_priority);
        let (owner, need) = match record.owner {
            records::Owner::Job => (Owner::Job, Interest::of_root()),
            records::Owner::Waiters(key) => (Owner::Waiters(key), unwanted),
            // A nested node gets its owner with its edge.
            records::Owner::Node(_) | records::Owner::Nobody => (Owner::Nobody, unwanted),
        };
        let mut node = WaitNode::new(owner, task, need);
        (node.results, node.closing, node.is_refuted) =
            (results, record.closing, record.is_refuted);
        (node.is_over_limit, node.has_canceller) = (record.is_over_limit, record.has_canceller);
        self.0.adopt(node)
    }

    pub fn nest(&mut self, inner: NodeId, outer: NodeId, priority: i32) {
        self.0.nodes[inner].owner = Owner::Node(outer);
        self.0.needs.note_added(self.0.nodes.link(outer, inner, None, priority));
    }

    /// Adds any other edge, unless no graph could have it.
    pub fn add_edge(&mut self, from: NodeId, to: NodeId, record: &records::Edge) -> bool {
        let Graph { nodes, needs, .. } = self.0;
        let is_possible = match nodes[to].owner {
            Owner::Waiters(_) => record.role.is_some(),
            Owner::Job | Owner::Node(_) | Owner::Finished | Owner::Nobody => false,
        };
        if is_possible {
            let edge = nodes.link(from, to, record.role, record.priority);
            nodes.set_times(edge, record.times);
            needs.note_added(edge);
        }
        is_possible
    }

    pub fn add_part(&mut self, node: NodeId, part: ScopeId) {
        self.0.add_part(node, part);
    }
}
