//! `uts`: the Unbalanced Tree Search benchmark, whose trees have published sizes.

use std::time::Instant;

use allback::{Context, Task, TaskError};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, count_task};
use crate::{Bench, BenchError, Report};

/// Which `uts` to run.
#[derive(Clone, Debug, clap::Args)]
pub struct Uts {
    /// The tree to count
    #[arg(long, value_enum, ignore_case = true, default_value = "T1")]
    tree: Tree,
    // It gains only a figure to compare with: rayon took about 92 ns a node. Off, since it counts
    // the tree again. Turn it on for the ratio. See journal/tiny-tasks.md.
    /// Afterwards, count it with plain rayon on the same cores, and report the ratio
    #[arg(long)]
    rayon: bool,
}

impl Uts {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (tasks, max_depth) = self.tree.published();
        bench.run_job(&self.tree.root(), Answer { tasks, max_depth, ..Answer::default() }).map(drop)
    }

    /// With `--rayon`, counts the tree in this process, and adds the ratio to the cluster's report.
    pub fn compare(&self, report: &mut Report) {
        if self.rayon {
            let began = Instant::now();
            let rate = count_with_rayon(self.tree.root()) as f64 / began.elapsed().as_secs_f64();
            report.figure("rayon_tasks_per_s", rate);
            report.figure("ratio_to_rayon", report.tasks_per_s / rate);
        }
    }
}

/// One node of a tree.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Node {
    tree: Tree,
    #[serde(with = "serde_bytes")]
    state: [u8; 20],
}

impl Task for Node {
    const NAME: &'static str = "uts";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        for n in 0..self.children(cx.depth()) {
            cx.spawn(&self.child(n))?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
#[value(rename_all = "UPPER")]
enum Tree {
    T1,
    T3,
    T1l,
    T3l,
    T3xxl,
}

enum Shape {
    Geometric { b: f64, d: u32 },
    Binomial { q: f64, m: u32 },
}

impl Tree {
    fn shape(self) -> Shape {
        match self {
            Tree::T1 => Shape::Geometric { b: 4.0, d: 10 },
            Tree::T3 => Shape::Binomial { q: 0.124875, m: 8 },
            Tree::T1l => Shape::Geometric { b: 4.0, d: 13 },
            Tree::T3l => Shape::Binomial { q: 0.200014, m: 5 },
            Tree::T3xxl => Shape::Binomial { q: 0.499995, m: 2 },
        }
    }

    fn root(self) -> Node {
        let seed: u32 = match self {
            Tree::T1 => 19,
            Tree::T3 => 42,
            Tree::T1l => 29,
            Tree::T3l => 7,
            Tree::T3xxl => 316,
        };
        Node { tree: self, state: sha1(&[0; 16], seed) }
    }

    /// Its nodes and its depth.
    fn published(self) -> (u64, u64) {
        match self {
            Tree::T1 => (4_130_071, 10),
            Tree::T3 => (4_112_897, 1_572),
            Tree::T1l => (102_181_082, 13),
            Tree::T3l => (111_345_631, 17_844),
            Tree::T3xxl => (2_793_220_501, 99_049),
        }
    }
}

impl Node {
    #[inline]
    fn children(&self, depth: u32) -> u32 {
        let [.., a, b, c, d] = self.state;
        let u = f64::from(u32::from_be_bytes([a & 0x7f, b, c, d])) / f64::from(1u32 << 31);
        match self.tree.shape() {
            Shape::Geometric { b, d } if depth < d => {
                (((1.0 - u).ln() / (1.0 - 1.0 / (1.0 + b)).ln()) as u32).min(100)
            }
            Shape::Binomial { .. } if depth == 0 => 2000,
            Shape::Binomial { q, m } if u < q => m,
            _ => 0,
        }
    }

    #[inline]
    fn child(&self, n: u32) -> Node {
        Node { tree: self.tree, state: sha1(&self.state, n) }
    }
}

/// The SHA-1 of `prefix` and `n`. They fit in one block, which is padded here to skip the buffering.
#[inline]
fn sha1<const LEN: usize>(prefix: &[u8; LEN], n: u32) -> [u8; 20] {
    let mut block = [0; 64];
    block[..LEN].copy_from_slice(prefix);
    block[LEN..LEN + 4].copy_from_slice(&n.to_be_bytes());
    block[LEN + 4] = 0x80;
    block[63] = 8 * (LEN as u8 + 4);
    let mut state = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476, 0xc3d2_e1f0];
    sha1::block_api::compress(&mut state, &[block]);
    let mut digest = [0; 20];
    digest.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    digest
}

fn count_with_rayon(root: Node) -> u64 {
    fn count(node: Node, depth: u32) -> u64 {
        match node.children(depth) {
            0 => 1,
            children => {
                let below = (0..children).into_par_iter().map(|n| count(node.child(n), depth + 1));
                1 + below.sum::<u64>()
            }
        }
    }
    // The recursion is as deep as the tree, and deeper where a waiting thread steals.
    let pool = rayon::ThreadPoolBuilder::new().stack_size(1 << 30).build();
    pool.expect("threads can be started").install(|| count(root, 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_root_is_the_published_one() {
        let root = Tree::T1.root();
        let hex: String = root.state.iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(hex, "c6988ab70cc9559ae4d6cba254e29a845a85f86b");
        assert_eq!(root.children(0), 5);
    }

    #[test]
    fn both_shapes_have_their_published_size() {
        for tree in [Tree::T1, Tree::T3] {
            assert_eq!(count_with_rayon(tree.root()), tree.published().0);
        }
    }
}
