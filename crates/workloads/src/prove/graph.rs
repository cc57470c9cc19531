//! The AND/OR graph that `prove` searches, and the checker of its proofs.

use std::collections::BTreeSet;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::answer::mix;

/// One goal in so many has a proof.
const PROVABLE_ONE_IN: u32 = 4;
/// The guide takes a way that leads to no proof for this much dearer. Its noise is up to 1.
const PENALTY: f32 = 0.9;

/// A graph in levels, whose premises are all one level down. So a search without sharing ends too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Graph {
    pub seed: u64,
    pub depth: u32,
    pub width: u32,
    pub has_proof: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Goal {
    pub level: u32,
    pub index: u32,
}

/// One way to prove a goal. It needs all of its premises.
pub struct Way {
    pub premises: Vec<Goal>,
    /// What the guide makes of it.
    pub cost: f32,
}

/// Goals, each with the number of a way that proves it.
pub type Proof = BTreeSet<(Goal, usize)>;

impl Graph {
    pub fn root(self) -> Goal {
        Goal { level: 0, index: (!self.has_proof).into() }
    }

    /// A provable goal has one way whose premises all are. Every other way has a premise that is not.
    pub fn ways(self, goal: Goal) -> Vec<Way> {
        let is_provable = goal.index.is_multiple_of(PROVABLE_ONE_IN);
        if goal.level == self.depth {
            return Vec::from_iter(is_provable.then_some(Way { premises: Vec::new(), cost: 0.0 }));
        }
        let rng = &mut Rng::with_seed(mix(self.seed, goal.key()));
        let count = rng.usize(2..=4);
        let planted = is_provable.then(|| rng.usize(..count));
        let way = |way| {
            let is_planted = planted == Some(way);
            let premises = (0..rng.u32(1..=3)).map(|premise| {
                let is_provable = is_planted || premise > 0 && rng.bool();
                self.draw_goal(goal.level + 1, is_provable, rng)
            });
            let mut premises = Vec::from_iter(premises);
            rng.shuffle(&mut premises);
            Way { premises, cost: rng.f32() + if is_planted { 0.0 } else { PENALTY } }
        };
        (0..count).map(way).collect()
    }

    /// Whether `proof` proves the root. It knows nothing of what was planted.
    pub fn accepts(self, proof: &Proof) -> bool {
        let has = |&goal: &Goal| proof.range((goal, 0)..(goal, usize::MAX)).next().is_some();
        let is_sound = |&(goal, way): &(Goal, usize)| {
            let is_met = |way: &Way| way.premises.iter().all(has);
            self.ways(goal).get(way).is_some_and(is_met)
        };
        has(&self.root()) && proof.iter().all(is_sound)
    }

    /// By Zipf's law, so low numbers come up most often. They are the lemmas that many goals need.
    fn draw_goal(self, level: u32, is_provable: bool, rng: &mut Rng) -> Goal {
        let group = f64::from(self.width / PROVABLE_ONE_IN + 1).powf(rng.f64()) as u32 - 1;
        let member = if is_provable { 0 } else { rng.u32(1..PROVABLE_ONE_IN) };
        Goal { level, index: group * PROVABLE_ONE_IN + member }
    }
}

impl Goal {
    pub fn key(self) -> u64 {
        u64::from(self.level) << 32 | u64::from(self.index)
    }
}
