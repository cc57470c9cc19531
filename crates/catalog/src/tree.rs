//! Spreads a table that many want at once.

use std::hash::BuildHasher;

use allback_protocol::WorkerId;
use allback_protocol::link::Time;
use rustc_hash::FxBuildHasher;

/// The nodes that are reading one table at about the same time, and who feeds whom.
///
/// A reader is only ever fed by one that came before it, so nobody waits in a circle. Each node
/// feeds at most two readers in other failure domains and two in its own, and a domain is fed from
/// outside once. Chunks are passed on as they arrive, so the whole tree takes about twice as long
/// as one copy.
pub(crate) struct Tree {
    nodes: Vec<TreeNode>,
    pub last_joined: Time,
}

const FAN_OUT: u8 = 2;

/// A tree that has grown this large forgets some nodes, first those that can feed no more.
const MAX_NODES: usize = 4096;

struct TreeNode {
    worker: WorkerId,
    /// A hash: it is compared often, and a collision only makes for a worse tree.
    domain: u64,
    parent: Option<WorkerId>,
    near_children: u8,
    far_children: u8,
}

impl Tree {
    /// A tree that grows from the workers with saved copies.
    pub fn new<'a>(roots: impl Iterator<Item = (WorkerId, &'a str)>, now: Time) -> Tree {
        let nodes = roots.map(|(worker, domain)| TreeNode::new(worker, domain)).collect();
        Tree { nodes, last_joined: now }
    }

    /// Adds a reader, and returns who should feed it. Asking again gets the same answer.
    pub fn join(&mut self, reader: WorkerId, domain: &str, now: Time) -> Option<WorkerId> {
        if let Some(node) = self.nodes.iter().find(|node| node.worker == reader) {
            return node.parent;
        }
        if self.nodes.len() >= MAX_NODES {
            self.nodes.retain(|node| node.near_children < FAN_OUT || node.far_children < FAN_OUT);
            self.nodes.truncate(MAX_NODES * 3 / 4);
        }
        let mut new = TreeNode::new(reader, domain);
        let near = |node: &&mut TreeNode| node.domain == new.domain && node.near_children < FAN_OUT;
        if let Some(parent) = self.nodes.iter_mut().find(near) {
            parent.near_children += 1;
            // The nodes of a domain usually share one machine's network, so only its first sends out.
            new.far_children = FAN_OUT;
            new.parent = Some(parent.worker);
        } else if let Some(parent) = self.nodes.iter_mut().find(|node| node.far_children < FAN_OUT)
        {
            parent.far_children += 1;
            new.parent = Some(parent.worker);
        }
        self.last_joined = now;
        self.nodes.push(new);
        self.nodes.last()?.parent
    }
}

impl TreeNode {
    fn new(worker: WorkerId, domain: &str) -> TreeNode {
        let domain = FxBuildHasher.hash_one(domain);
        TreeNode { worker, domain, parent: None, near_children: 0, far_children: 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use allback_protocol::BankId;

    use super::*;

    fn worker(serial: u32) -> WorkerId {
        WorkerId { bank: BankId::FIRST, serial }
    }

    #[test]
    fn each_machine_receives_one_copy_and_sends_at_most_two() {
        let machine = |worker: WorkerId| worker.serial % 100;
        let roots = [(worker(0), "0"), (worker(1), "1"), (worker(2), "2")];
        let mut tree = Tree::new(roots.into_iter(), Time::ZERO);
        let mut readers: Vec<_> = (3..4000).map(worker).collect();
        fastrand::Rng::with_seed(1).shuffle(&mut readers);

        let (mut sent, mut received, mut depths) = ([0; 100], [0; 100], BTreeMap::new());
        for reader in readers {
            let domain = machine(reader).to_string();
            let parent = tree.join(reader, &domain, Time::ZERO).unwrap();
            assert_eq!(tree.join(reader, &domain, Time::ZERO), Some(parent));
            depths.insert(reader, depths.get(&parent).unwrap_or(&0) + 1);
            if machine(parent) != machine(reader) {
                sent[machine(parent) as usize] += 1;
                received[machine(reader) as usize] += 1;
            }
        }
        assert_eq!(sent.into_iter().max(), Some(2));
        assert_eq!(received.into_iter().max(), Some(1));
        assert!(depths.into_values().max() <= Some(12));
    }
}
