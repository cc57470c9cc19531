//! Needs and rings are kept up to date a step at a time. This holds both against a plain search of
//! the whole graph, while that changes at random.

use std::collections::BTreeSet;

use allback_protocol::scope::Role;
use allback_protocol::task::rank;
use fastrand::Rng;

use super::large_ring::{LargeRing, Progress};
use super::needs::Needs;
use super::nodes::{EdgeId, Interest, NodeId, Nodes, Owner, WaitNode, Way};
use super::probes::Probes;
use super::rings::RingSearch;

/// Every goal's task was spawned with this priority, and no wait has a higher one.
const FIRST_PRIORITY: f64 = 0.0;

#[derive(Default)]
struct Trial {
    nodes: Nodes,
    needs: Needs,
    rings: RingSearch,
    /// The first is the root.
    ids: Vec<NodeId>,
    rings_found: usize,
    rings_swept: usize,
    is_probed: bool,
    is_swept: bool,
}

impl Trial {
    fn edges(&self, id: NodeId, way: Way) -> Vec<EdgeId> {
        let next = |&edge: &EdgeId| self.nodes.edge(edge).next(way);
        std::iter::successors(self.nodes[id].first(way), next).collect()
    }

    fn reach(&self, from: NodeId) -> BTreeSet<NodeId> {
        let (mut reached, mut next) = (BTreeSet::from([from]), vec![from]);
        while let Some(id) = next.pop() {
            let targets = self.edges(id, Way::Out).into_iter().map(|it| self.nodes.edge(it).to);
            next.extend(targets.filter(|&to| reached.insert(to)));
        }
        reached
    }

    fn closed_ring_of(&self, id: NodeId) -> Option<BTreeSet<NodeId>> {
        let is_inside = |&it: &NodeId| self.nodes[it].is_blocked() && self.reach(it).contains(&id);
        Some(self.reach(id)).filter(|ring| ring.iter().all(is_inside))
    }

    fn review(&mut self, id: NodeId) {
        if self.nodes[id].is_blocked() {
            self.rings.suspect(id, &mut self.nodes);
        }
    }

    fn unlink(&mut self, id: EdgeId) {
        let edge = self.nodes.unlink(id);
        self.needs.note_removed(id, edge, &mut self.nodes);
        self.rings.note_removed(id, edge, &mut self.nodes);
        self.review(edge.from);
    }

    fn change(&mut self, rng: &mut Rng, most_nodes: usize) {
        let at = rng.usize(..self.ids.len());
        let (id, other) = (self.ids[at], self.ids[rng.usize(..self.ids.len())]);
        match rng.u8(..20) {
            0..3 if self.ids.len() < most_nodes => {
                let need = Interest::unwanted(rank(FIRST_PRIORITY));
                self.ids.push(self.nodes.insert(WaitNode::new(Owner::Nobody, None, need)));
            }
            3..14 if other != self.ids[0] => {
                self.rings.note_change(id);
                let priority = rank(FIRST_PRIORITY - f64::from(rng.u8(..5)));
                self.needs.note_added(self.nodes.link(id, other, Some(Role::Plain), priority));
                self.nodes[id].open_parts = (rng.u8(..8) == 0).into();
                self.review(id);
            }
            14..16 => {
                self.nodes[id].open_parts = 0;
                self.review(id);
            }
            16..18 => {
                rng.choice(self.edges(id, Way::Out)).into_iter().for_each(|it| self.unlink(it))
            }
            18 if at > 0 => {
                for way in [Way::Out, Way::In] {
                    self.edges(id, way).into_iter().for_each(|edge| self.unlink(edge));
                }
                self.rings.note_gone(id);
                self.nodes.remove(self.ids.swap_remove(at));
            }
            _ => {}
        }
    }

    fn search(&mut self) {
        // Probes are seldom made in graphs as small as these.
        let mut probes = Probes::default();
        probes.note_waste(1000);
        probes.suspect(self.ids[self.rings_found % self.ids.len()]);
        if let Some((_, Some(ring))) = probes.make_one(&self.nodes).filter(|_| self.is_probed) {
            self.tell(ring);
        }
        let (_, Some(ring)) = self.rings.advance(&mut self.nodes) else { return };
        let Some(mut large) = LargeRing::of(&ring, &self.nodes).filter(|_| self.is_swept) else {
            return self.tell(ring.nodes);
        };
        let members = BTreeSet::from_iter(ring.nodes.iter().copied());
        assert_eq!(self.closed_ring_of(ring.nodes[0]).as_ref(), Some(&members));
        (self.rings_found, self.rings_swept) = (self.rings_found + 1, self.rings_swept + 1);
        let (mut expected, mut reviewed) = (self.shape(), BTreeSet::new());
        let told = BTreeSet::from_iter(members.iter().flat_map(|&id| self.edges(id, Way::Out)));
        for (lists, unresolved) in &mut expected {
            *unresolved += lists[Way::Out as usize].intersection(&told).count() as u32;
            lists.iter_mut().for_each(|list| list.retain(|edge| !told.contains(edge)));
        }
        while let Some(progress) = large.advance(&mut self.nodes, &mut self.needs) {
            if let Progress::Review(id) = progress {
                assert!(reviewed.insert(id) && self.shape() == expected);
            }
        }
        assert_eq!(reviewed, members);
    }

    /// Each node's lists of edges, and how many of its waits were unresolved.
    fn shape(&self) -> Vec<([BTreeSet<EdgeId>; 2], u32)> {
        let lists = |id| [Way::Out, Way::In].map(|way| BTreeSet::from_iter(self.edges(id, way)));
        self.ids.iter().map(|&id| (lists(id), self.nodes[id].closing.unresolved)).collect()
    }

    fn tell(&mut self, ring: Vec<NodeId>) {
        assert_eq!(self.closed_ring_of(ring[0]), Some(ring.iter().copied().collect()));
        self.rings_found += 1;
        for id in ring {
            self.edges(id, Way::Out).into_iter().for_each(|edge| self.unlink(edge));
        }
    }

    /// However long the losses wait, all that is waited for is wanted.
    fn settle_without_losses(&mut self) {
        while !self.needs.is_settled() {
            self.needs.settle_some(&mut self.nodes);
        }
        assert!(self.reach(self.ids[0]).iter().all(|&id| self.nodes[id].need.priority.is_some()));
    }

    fn expect_right_needs(&mut self) {
        while !self.needs.is_settled() || self.needs.has_losses() || self.needs.has_rises() {
            if self.needs.has_losses() && !self.needs.is_settling() {
                self.needs.begin_losses();
            } else if self.needs.is_settled() {
                self.needs.begin_rise();
            }
            self.needs.settle_some(&mut self.nodes);
        }
        let mut best = std::collections::BTreeMap::from([(self.ids[0], 0.0)]);
        for &id in self.ids.iter().cycle().take(self.ids.len().pow(2)) {
            let Some(&own) = best.get(&id) else { continue };
            for edge in self.edges(id, Way::Out).into_iter().map(|it| self.nodes.edge(it)) {
                let offered = own + allback_protocol::task::unrank(edge.priority);
                best.entry(edge.to).and_modify(|it| *it = offered.max(*it)).or_insert(offered);
            }
        }
        for id in &self.ids[1..] {
            let (need, best) = (&self.nodes[*id].need, best.get(id).copied().map(rank));
            assert_eq!((need.is_wanted, need.priority), (best.is_some(), best));
        }
    }
}

#[test]
fn needs_and_rings_are_those_of_a_plain_search() {
    let (mut rings_found, mut rings_swept) = (0, 0);
    for seed in 0..800 {
        let (rng, mut trial) = (&mut Rng::with_seed(seed), Trial::default());
        trial.ids.push(trial.nodes.insert(WaitNode::new(Owner::Job, None, Interest::of_root())));
        (trial.is_probed, trial.is_swept) = (seed % 3 == 0, seed >= 400);
        let (most_nodes, most_steps) = (rng.usize(3..20), rng.usize(2..30));
        for _ in 0..20 {
            for _ in 0..30 {
                trial.change(rng, most_nodes);
                if seed % 2 == 1 {
                    trial.settle_without_losses();
                }
                (0..rng.usize(..most_steps)).for_each(|_| trial.search());
            }
            trial.expect_right_needs();
            while !trial.rings.is_idle() {
                trial.search();
            }
            assert!(trial.ids.iter().all(|&id| trial.closed_ring_of(id).is_none()), "{seed}");
        }
        rings_found += trial.rings_found;
        rings_swept += trial.rings_swept;
    }
    assert!(rings_found > 10_000 && rings_swept > 2000, "{rings_found} and {rings_swept}");
}

/// An entry's budget counts steps, so each must be short.
#[test]
fn the_search_reads_few_edges_for_each_step_however_many_a_goal_has() {
    let mut trial = Trial::default();
    let node = || WaitNode::new(Owner::Nobody, None, Interest::default());
    let ids = Vec::from_iter((0..5000).map(|_| trial.nodes.insert(node())));
    for (at, k) in (0..ids.len()).flat_map(|at| (1..=150).map(move |k| (at, k))) {
        trial.nodes.link(ids[at], ids[(at * 7 + k) % ids.len()], Some(Role::Plain), 0);
    }
    trial.review(ids[0]);
    while !trial.rings.is_idle() {
        (0..1000).for_each(|_| _ = trial.rings.advance(&mut trial.nodes));
        assert!(trial.nodes.prefetched.take() <= 5000);
    }
}
