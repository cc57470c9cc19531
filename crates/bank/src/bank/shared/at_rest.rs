//! A graph that has nothing to do, as the records of a [suspended](crate::bank::suspend) job.

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};

use allback_credit::Share;
use allback_protocol::ScopeId;
use allback_protocol::suspension::records;

use super::arena::Key;
use super::nodes::{Edge, NodeId, Nodes, Owner, WaitNode};

/// All else in such a graph can be worked out from this.
#[derive(Clone, Copy)]
pub(crate) struct AtRest<'a> {
    pub(super) nodes: &'a Nodes,
    pub(super) parts: &'a BTreeSet<(NodeId, ScopeId)>,
}

impl<'a> AtRest<'a> {
    /// The nodes after `last`, each with its task's share of the job.
    pub fn nodes(
        self,
        last: Option<u64>,
    ) -> impl Iterator<Item = (records::Node, Option<&'a Share>)> {
        let ids =
            successors(self.nodes.id_after(last.map(key)), |&id| self.nodes.id_after(Some(id)));
        ids.map(|id| (node(id, &self.nodes[id]), self.nodes[id].task.as_ref().map(|it| &it.job)))
    }

    /// The edges after `last`, each with its own number.
    pub fn edges(self, last: Option<u64>) -> impl Iterator<Item = (u64, records::Edge)> {
        let first = self.nodes.edge_after(last.map(key));
        successors(first, |&id| self.nodes.edge_after(Some(id))).map(|id| {
            let Edge { from, to, role, times, priority, previous: _, next: _ } =
                self.nodes.edge(id);
            (
                number(id),
                records::Edge { from: number(from), to: number(to), role, times, priority },
            )
        })
    }

    /// The parts after that of this node and scope.
    pub fn parts(self, last: Option<(u64, ScopeId)>) -> impl Iterator<Item = records::Part> {
        let after = last.map_or(Unbounded, |(node, scope)| Excluded((key(node), scope)));
        let rest = self.parts.range((after, Unbounded));
        rest.map(|&(node, scope)| records::Part { scope, node: number(node) })
    }
}

fn node(id: NodeId, node: &WaitNode) -> records::Node {
    let &WaitNode {
        owner,
        ref task,
        ref results,
        closing,
        is_refuted,
        is_over_limit,
        has_canceller,
        ref need,
        open_parts: _,
        rank: _,
        visit: _,
        likely_waiters: _,
        first: _,
    } = node;
    let owner = match owner {
        Owner::Job => records::Owner::Job,
        Owner::Node(outer) => records::Owner::Node(number(outer)),
        Owner::Waiters(key) => records::Owner::Waiters(key),
        // No action is left, so a goal that has finished has no waiter.
        Owner::Finished | Owner::Nobody => records::Owner::Nobody,
    };
    records::Node {
        id: number(id),
        owner,
        task: task.as_ref().map(|task| task.record(None)),
        results: results.record(),
        closing,
        is_refuted,
        is_over_limit,
        has_canceller,
        first_priority: need.first_priority,
    }
}

fn number(key: Key) -> u64 {
    key.index() as u64
}

fn key(number: u64) -> Key {
    Key::at(number as usize)
}
