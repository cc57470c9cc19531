//! The jobs. A task's children and their places depend on the seed alone, never on the scheme.

use std::fmt;

use fastrand::Rng;

#[derive(Clone, Copy)]
pub enum Tree {
    /// Each task spawns the next at a random bank, and a leaf at its own that takes up to `leaf_rounds`.
    Chain { depth: u32, leaf_rounds: usize },
    /// A full tree.
    Wide { children: usize, depth: u32 },
    /// Like UTS's T3: below the roots, a task has eight children or none.
    Deep { roots: usize, mean_children: f64 },
}

pub struct Task {
    pub depth: u32,
    /// Picks the bank that the task goes to. Without one it stays at its parent's.
    pub key: Option<u64>,
    /// How long it takes beyond the usual.
    pub extra_rounds: usize,
    seed: u64,
    is_leaf: bool,
}

/// As in the `search` workload.
const KEYED_FRACTION: f64 = 0.3;

impl Task {
    pub fn root(seed: u64) -> Self {
        Task { depth: 0, key: None, extra_rounds: 0, seed, is_leaf: false }
    }
}

impl Tree {
    pub fn spawn(self, parent: &Task, children: &mut Vec<Task>) {
        let mut rng = Rng::with_seed(parent.seed);
        let count = match self {
            Tree::Chain { depth, .. } if parent.depth < depth && !parent.is_leaf => 2,
            Tree::Wide { children, depth } if parent.depth < depth => children,
            Tree::Deep { roots, .. } if parent.depth == 0 => roots,
            Tree::Deep { mean_children, .. } if rng.f64() < mean_children / 8.0 => 8,
            _ => 0,
        };
        children.extend((0..count).map(|index| {
            let (keyed, is_leaf, extra_rounds) = match self {
                Tree::Chain { .. } if index == 0 => (true, false, 0),
                Tree::Chain { leaf_rounds, .. } => (false, true, rng.usize(..leaf_rounds)),
                _ => (rng.f64() < KEYED_FRACTION, false, 0),
            };
            let key = keyed.then(|| rng.u64(..));
            Task { depth: parent.depth + 1, key, extra_rounds, seed: rng.u64(..), is_leaf }
        }));
    }
}

impl fmt::Display for Tree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Tree::Chain { depth, leaf_rounds: 1 } => write!(f, "Chain of depth {depth}"),
            Tree::Chain { depth, leaf_rounds } => write!(
                f,
                "Chain of depth {depth}, with leaves that take up to {leaf_rounds} rounds"
            ),
            Tree::Wide { children, depth } => write!(f, "Wide tree of {children}^{depth} leaves"),
            Tree::Deep { roots, .. } => write!(f, "Deep, irregular tree from {roots} roots"),
        }
    }
}
