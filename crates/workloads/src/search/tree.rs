//! The shape of a search, as a pure function of its seed. Tasks and the plain run both follow it.
//!
//! A node knows how many tasks and tables its subtree has, and deals them out among its children,
//! so the totals are exact. The root starts a few **chains**, which reach the full depth. All else
//! is **bushes**: shallow, irregular subtrees that grow from the root and all along the chains.

use std::convert::Infallible;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, mix};

/// What all nodes of a tree have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tree {
    pub seed: u64,
    pub depth: u32,
}

/// One task's place in the tree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Its subtree is numbered from here on.
    number: u64,
    /// The tasks in its subtree, itself included.
    tasks: u64,
    /// The tables that they create.
    tables: u64,
    kind: Kind,
    /// Names the tables that it carries: first a long-lived one, then a recent one.
    pub carried: [u32; 2],
}

/// What a task does, apart from spawning.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// Which of its two references it replaces by a new table, for itself and its children.
    pub creates: [bool; 2],
    /// The tables that it carries after that.
    pub carried: [u32; 2],
    /// Which of the two it reads.
    pub reads: Option<usize>,
    /// Whether it is where the needle would be.
    pub at_needle: bool,
    pub checksum: u64,
    /// Its subtree, less itself.
    below: Rest,
    chains: Chains,
    draws: u64,
}

impl Tree {
    /// The root of a tree with `depth < tasks` and `tables <= tasks`.
    pub fn root(self, tasks: u64, tables: u64) -> Node {
        Node { number: 0, tasks, tables, kind: Kind::Root, carried: [0; 2] }
    }

    /// What `node` does.
    pub fn step(self, node: &Node, depth: u32) -> Step {
        let mut rng = Rng::with_seed(mix(self.seed, node.number));
        let creates = node.creates(self.depth - depth, &mut rng);
        let carried = [0, 1].map(|n| if creates[n] { rng.u32(..) } else { node.carried[n] });
        // A search with one table carries it twice.
        let carried =
            if node.kind == Kind::Root && !creates[1] { [carried[0]; 2] } else { carried };
        let has_tables = carried != [0; 2];
        let created = creates.iter().filter(|&&creates| creates).count() as u64;
        let chains = match node.kind {
            Kind::Root => Chains::Start,
            Kind::Chain { needle } if depth < self.depth => Chains::Continue { needle },
            _ => Chains::None,
        };
        Step {
            creates,
            carried,
            reads: (has_tables && one_in(1000, &mut rng)).then(|| rng.usize(..2)),
            at_needle: node.kind == Kind::Chain { needle: true } && depth == self.depth,
            checksum: mix(rng.u64(..) ^ u64::from(carried[0] ^ !carried[1] >> 1), depth.into()),
            below: Rest {
                number: node.number + 1,
                tasks: node.tasks - 1,
                tables: node.tables - created,
            },
            chains,
            draws: rng.u64(..),
        }
    }

    /// Calls `each` with every child, the chains' last.
    pub fn children<E>(
        self,
        step: &Step,
        depth: u32,
        mut each: impl FnMut(Node) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut rng = Rng::with_seed(step.draws);
        let room = u64::from(self.depth - depth);
        let mut rest = step.below;
        let (chains, in_bushes) = match step.chains {
            Chains::None => (0, rest.tasks),
            Chains::Start => {
                let chains = (rest.tasks / (4 * room)).clamp(1, MAX_CHAINS);
                let spare = rest.tasks - chains * room;
                (chains, if room == 1 { spare } else { spare / 4 })
            }
            Chains::Continue { .. } => (1, side_work(rest.tasks - room, room, &mut rng)),
        };

        let mut bushes = rest.take(in_bushes, &mut rng);
        for left in (1..=fan_out(in_bushes, room, &mut rng)).rev() {
            let spare = bushes.tasks - left;
            let part = if left == 1 { 1.0 } else { 2.0 * rng.f64() / left as f64 };
            let bush = bushes.take(1 + (spare as f64 * part) as u64, &mut rng);
            each(bush.node(Kind::Bush, step.carried))?;
        }
        for left in (1..=chains).rev() {
            let needle = match step.chains {
                Chains::Continue { needle } => needle,
                _ => left - 1 == self.seed % chains,
            };
            each(
                rest.take(rest.tasks / left, &mut rng).node(Kind::Chain { needle }, step.carried),
            )?;
        }
        Ok(())
    }

    /// The same children, in a random order.
    pub fn shuffled_children(self, step: &Step, depth: u32) -> Vec<Node> {
        let mut children = Vec::new();
        let Ok(()) = self.children::<Infallible>(step, depth, |child| {
            children.push(child);
            Ok(())
        });
        Rng::with_seed(step.checksum).shuffle(&mut children);
        children
    }

    /// The key of a child that goes to another node, as `percent` in 100 do. Keys are Zipf-hot.
    pub fn key(self, child: &Node, percent: u8) -> Option<u64> {
        let mut rng = Rng::with_seed(mix(!self.seed, child.number));
        (rng.u8(..100) < percent).then(|| mix(self.seed, (KEY_BITS * rng.f64()).exp2() as u64))
    }

    /// How long `node` works: Pareto with shape 1.5, from 0.36 to 91 times the mean.
    pub fn work(self, node: &Node, mean: Duration) -> Duration {
        const CUT: f64 = 256.0;
        let tail = CUT.powf(-1.5);
        let unscaled_mean = 3.0 * (1.0 - CUT.powf(-0.5)) / (1.0 - tail);
        let u = Rng::with_seed(mix(self.seed.rotate_left(32) ^ 1, node.number)).f64();
        mean.mul_f64((1.0 - u * (1.0 - tail)).powf(-1.0 / 1.5) / unscaled_mean)
    }

    /// Walks the whole tree in this process, on every core. `results` counts the needle.
    pub fn answer(self, root: Node) -> Answer {
        let total = Mutex::default();
        rayon::scope(|scope| self.walk(root, 0, scope, &total));
        total.into_inner()
    }

    fn walk<'a>(self, top: Node, depth: u32, scope: &rayon::Scope<'a>, total: &'a Mutex<Answer>) {
        let mut answer = Answer::default();
        let mut stack = vec![(top, depth)];
        while let Some((node, depth)) = stack.pop() {
            let step = self.step(&node, depth);
            answer = answer.merge(Answer {
                tasks: 1,
                checksum: step.checksum,
                max_depth: depth.into(),
                tables_created: u64::from(step.creates[0]) + u64::from(step.creates[1]),
                tables_read: step.reads.is_some().into(),
                results: step.at_needle.into(),
            });
            let Ok(()) = self.children::<Infallible>(&step, depth, |child| {
                match child.tasks {
                    ..5_000 => stack.push((child, depth + 1)),
                    _ => scope.spawn(move |scope| self.walk(child, depth + 1, scope, total)),
                }
                Ok(())
            });
        }
        let mut total = total.lock();
        *total = total.merge(answer);
    }
}

const MAX_CHAINS: u64 = 4;

/// There are a million keys, and the hottest is drawn one time in 20.
const KEY_BITS: f64 = 20.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Root,
    Chain { needle: bool },
    Bush,
}

#[derive(Clone, Copy, Debug)]
enum Chains {
    None,
    Start,
    Continue { needle: bool },
}

/// Tasks and tables that have yet to be dealt out.
#[derive(Clone, Copy, Debug)]
struct Rest {
    number: u64,
    tasks: u64,
    tables: u64,
}

impl Node {
    /// How many its subtree has, with itself.
    pub fn tasks(&self) -> u64 {
        self.tasks
    }

    /// A number for the chain that it is a step of, if any. Each step comes last in its parent's subtree, so all end alike.
    pub fn chain(&self) -> Option<u64> {
        matches!(self.kind, Kind::Chain { .. }).then_some(self.number + self.tasks)
    }

    /// A table is as popular as its creator's subtree is large, and the sizes of subtrees follow
    /// Zipf's law. Most tables are created where a subtree is down to its last one.
    fn creates(&self, room: u32, rng: &mut Rng) -> [bool; 2] {
        let must = self.tables >= self.tasks;
        let (creates, long_lived) = match self.kind {
            _ if self.tables == 0 => (false, false),
            Kind::Root => return [true, self.tables > 1],
            Kind::Bush => (must || self.tables == 1 || one_in(8, rng), one_in(4, rng)),
            // A chain keeps an eighth of its tables for itself, of which a few stay for long.
            Kind::Chain { .. } => {
                let creates =
                    must || rng.u64(..8 * u64::from(room + 1)) < self.tables.min(u64::from(room));
                (creates, rng.u64(..self.tables.min(room.into()) + 16) < 4)
            }
        };
        [creates && long_lived, creates && !long_lived]
    }
}

impl Rest {
    /// Takes `tasks` tasks, and their fair part of the tables, rounded at random.
    fn take(&mut self, tasks: u64, rng: &mut Rng) -> Rest {
        let tables = match self.tables {
            0 => 0,
            all => {
                let scaled =
                    u128::from(all) * u128::from(tasks) + u128::from(rng.u64(..self.tasks));
                (scaled / u128::from(self.tasks)) as u64
            }
        };
        let taken = Rest { number: self.number, tasks, tables };
        *self = Rest {
            number: self.number + tasks,
            tasks: self.tasks - tasks,
            tables: self.tables - tables,
        };
        taken
    }

    fn node(self, kind: Kind, carried: [u32; 2]) -> Node {
        Node { number: self.number, tasks: self.tasks, tables: self.tables, kind, carried }
    }
}

/// How many of a chain's `spare` tasks grow from this level. The last levels get none, since a bush
/// needs room below it.
fn side_work(spare: u64, room: u64, rng: &mut Rng) -> u64 {
    match room.saturating_sub(32) {
        0 | 1 => spare,
        levels => ((2.0 * rng.f64() * spare as f64 / levels as f64 + rng.f64()) as u64).min(spare),
    }
}

/// One to five bushes, or more where `tasks` would not fit in `room` levels otherwise.
fn fan_out(tasks: u64, room: u64, rng: &mut Rng) -> u64 {
    match room {
        _ if tasks <= 1 => tasks,
        1 => tasks,
        2..24 => rng.u64(1..=5).max((tasks as f64).powf(1.0 / room as f64) as u64).min(tasks),
        _ => rng.u64(1..=5).min(tasks),
    }
}

fn one_in(n: u32, rng: &mut Rng) -> bool {
    rng.u32(..n) == 0
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    fn visit(tree: Tree, root: Node, mut each: impl FnMut(&Node, &Step, u32)) {
        let mut stack = vec![(root, 0)];
        while let Some((node, depth)) = stack.pop() {
            let step = tree.step(&node, depth);
            each(&node, &step, depth);
            let Ok(()) = tree.children::<Infallible>(&step, depth, |child| {
                stack.push((child, depth + 1));
                Ok(())
            });
        }
    }

    fn hottest_first<K>(counts: HashMap<K, u64>) -> Vec<u64> {
        let mut counts: Vec<_> = counts.into_values().collect();
        counts.sort_by(|a, b| b.cmp(a));
        counts
    }

    #[test]
    fn tasks_depth_and_tables_are_exact_at_every_size() {
        let mut rng = Rng::with_seed(1);
        let mut up_to = |max: u64| (max as f64 + 1.0).powf(rng.f64() * 1.1).min(max as f64) as u64;
        for seed in 0..3000 {
            let tasks = 1 + up_to(20_000);
            let (depth, tables) = (up_to(tasks - 1), up_to(tasks + 1) - 1);
            let tree = Tree { seed, depth: depth as u32 };
            let got = tree.answer(tree.root(tasks, tables));
            let got = (got.tasks, got.max_depth, got.tables_created, got.results);
            assert_eq!(got, (tasks, depth, tables, 1), "seed {seed}");
        }
    }

    #[test]
    fn each_seed_gives_its_own_checksum() {
        let checksum = |seed| {
            let tree = Tree { seed, depth: 100 };
            tree.answer(tree.root(50_000, 10)).checksum
        };
        assert_eq!(checksum(1), checksum(1));
        assert_ne!(checksum(1), checksum(2));
    }

    #[test]
    fn the_mix_is_the_one_described() {
        let (tasks, tables) = (2_000_000, 3_000);
        let tree = Tree { seed: 7, depth: 5_000 };
        let (mut keys, mut popularity) = (HashMap::new(), HashMap::new());
        let (mut reads, mut deepest) = (0, 0);
        let (mut work, mut longest) = (Duration::ZERO, Duration::ZERO);
        let (mut tasks_by_tenth, mut tables_by_tenth) = ([0; 10], [0; 10]);
        visit(tree, tree.root(tasks, tables), |node, step, depth| {
            if let Some(key) = tree.key(node, 30) {
                *keys.entry(key).or_default() += 1;
            }
            step.carried.iter().for_each(|&table| *popularity.entry(table).or_default() += 1);
            reads += u64::from(step.reads.is_some());
            deepest += u64::from(depth == tree.depth);
            let time = tree.work(node, Duration::from_millis(1));
            (work, longest) = (work + time, longest.max(time));
            let tenth = (depth as usize / 500).min(9);
            tasks_by_tenth[tenth] += 1;
            tables_by_tenth[tenth] += u64::from(step.creates.contains(&true));
        });

        let keys = hottest_first(keys);
        assert!((595_000..605_000).contains(&keys.iter().sum::<u64>()));
        assert!((29_000..31_000).contains(&keys[0]) && keys[9] < keys[0] / 5);
        let popularity = hottest_first(popularity);
        let mean = 2 * tasks / tables;
        println!("{:?}", [0, 1, 3, 9, 29, 99, 299, 999, 1499].map(|rank| popularity[rank]));
        assert!(popularity[0] > 100 * mean && popularity[popularity.len() / 2] < mean / 2);
        assert!((1_800..2_200).contains(&reads));
        assert_eq!(deepest, MAX_CHAINS);
        assert!((work.as_secs_f64() / 2_000.0 - 1.0).abs() < 0.01);
        assert!((80..92).contains(&longest.as_millis()));
        assert!(tasks_by_tenth.iter().all(|&n| n > tasks / 20), "{tasks_by_tenth:?}");
        assert!(tables_by_tenth.iter().all(|&n| n > tables / 20), "{tables_by_tenth:?}");
    }
}
