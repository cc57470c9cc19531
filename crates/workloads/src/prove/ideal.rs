//! The same search under an ideal scheduler: one queue, no delays, each goal run once and at its best
//! waiter's priority, and no goal started that nobody wants.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::graph::{Goal, Graph, Proof, Way};

#[derive(Default)]
pub struct Ideal {
    pub runs: u64,
    /// All goals take equally long, so the slots go in step.
    pub rounds: u64,
    /// The goals that have run, and are not decided.
    open: BTreeMap<Goal, Vec<Way>>,
    proved: Proof,
    is_proved: FxHashMap<Goal, bool>,
}

impl Ideal {
    pub fn search(graph: Graph, slots: usize) -> Ideal {
        let mut ideal = Ideal::default();
        while !ideal.is_proved.contains_key(&graph.root()) {
            let mut wanted = ideal.wanted(graph.root());
            wanted.sort_unstable_by(|a, b| a.1.total_cmp(&b.1).then(b.0.cmp(&a.0)));
            wanted.truncate(slots);
            (ideal.runs, ideal.rounds) = (ideal.runs + wanted.len() as u64, ideal.rounds + 1);
            ideal.open.extend(wanted.into_iter().map(|(goal, _)| (goal, graph.ways(goal))));
            ideal.decide();
        }
        assert_eq!(graph.accepts(&ideal.proved), graph.has_proof, "the graph is not as planted");
        ideal
    }

    /// The goals that are wanted and have not run, each with the cost of its cheapest path.
    fn wanted(&self, root: Goal) -> Vec<(Goal, f32)> {
        let (mut costs, mut wanted) = (BTreeMap::from([(root, 0.0)]), Vec::new());
        // Level by level, so a goal comes after all of its waiters.
        while let Some((goal, cost)) = costs.pop_first() {
            let Some(ways) = self.open.get(&goal) else {
                wanted.push((goal, cost));
                continue;
            };
            for way in ways.iter().filter(|way| !has_failed(way, &self.is_proved)) {
                for &premise in way.premises.iter().filter(|it| !self.is_proved.contains_key(it)) {
                    let best = costs.entry(premise).or_insert(f32::INFINITY);
                    *best = best.min(cost + way.cost);
                }
            }
        }
        wanted
    }

    /// Decides all that can be, from the deepest level up.
    fn decide(&mut self) {
        let Ideal { open, proved, is_proved, .. } = self;
        for (&goal, ways) in open.iter().rev() {
            let holds = |way: &Way| way.premises.iter().all(|it| is_proved.get(it) == Some(&true));
            if let Some(way) = ways.iter().position(holds) {
                proved.insert((goal, way));
                is_proved.insert(goal, true);
            } else if ways.iter().all(|way| has_failed(way, is_proved)) {
                is_proved.insert(goal, false);
            }
        }
        open.retain(|goal, _| !is_proved.contains_key(goal));
    }
}

fn has_failed(way: &Way, is_proved: &FxHashMap<Goal, bool>) -> bool {
    way.premises.iter().any(|premise| is_proved.get(premise) == Some(&false))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_slots_take_fewer_rounds_and_a_spoiled_proof_is_refused() {
        for (seed, has_proof) in (0..20).zip([true, false].into_iter().cycle()) {
            let graph = Graph { seed, depth: 5, width: 100, has_proof };
            let [one, all] = [1, usize::MAX].map(|slots| Ideal::search(graph, slots));
            assert_eq!((one.rounds, all.rounds), (one.runs, 6));
            let mut proof = one.proved;
            proof.retain(|(goal, _)| goal.level != 3);
            assert!(!graph.accepts(&proof));
        }
    }
}
