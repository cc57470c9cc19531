//! An AND/OR graph with cycles, which a simulated job searches with shared goals, and its oracle.

use std::time::Duration;

use fastrand::Rng;

use crate::{ms, one_in, pick};

/// Names a goal of one search.
pub type GoalNo = usize;

/// What to search, and how.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// For each goal, its ways. It is proved if all the premises of any one way are.
    pub goals: Vec<Vec<Vec<GoalNo>>>,
    /// The scopes that wait from outside.
    pub questions: Vec<Question>,
    /// Whether the first wait that decides a scope cancels the rest of it.
    pub has_roles: bool,
    /// Whether one scope encloses all the questions, so that no goal may be expanded twice.
    pub is_enclosed: bool,
    /// The longest that a task takes.
    pub work: Duration,
    /// Whether proofs are tables.
    pub has_tables: bool,
    /// Whether a goal with a way that needs no premises also tries one that never ends.
    pub has_endless_ways: bool,
    /// A goal whose task always errs.
    pub doomed: Option<GoalNo>,
    /// Beside the graph there is one ring of so many goals. They wait without scopes of their own, so
    /// that no task runs while they are told.
    pub ring: u32,
    /// Whether its tasks and waits have priorities.
    pub has_priorities: bool,
    /// Beside the graph there is a scope that one of its tasks cancels with a result, while its premise
    /// fails and other tasks run on. Each takes up to so long.
    pub race: Option<Duration>,
    /// That task comes at the end of a line of so many that each put a large table.
    pub race_puts: u8,
}

/// A scope outside the goals that waits for one of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Question {
    /// What it waits for.
    pub goal: GoalNo,
    /// How long after the search has begun.
    pub after: Duration,
    /// When a task in it cancels it, if one does.
    pub quits_after: Option<Duration>,
}

impl Search {
    pub(crate) fn draw(rng: &mut Rng) -> Search {
        let count = pick(rng, &[2, 4, 8, 25]);
        let (axiom_rarity, is_acyclic) = (pick(rng, &[2, 5, 12]), one_in(rng, 6));
        let goals = (0..count).map(|goal| {
            let lowest = if is_acyclic { goal + 1 } else { 0 };
            let ways = (0..pick(rng, &[0, 1, 1, 2, 2, 2, 3])).map(|_| {
                let is_axiom = lowest == count || one_in(rng, axiom_rarity);
                let premises = if is_axiom { 0 } else { pick(rng, &[1, 1, 2, 3]) };
                (0..premises).map(|_| rng.usize(lowest..count)).collect()
            });
            ways.collect()
        });
        let goals = goals.collect();
        let (work, has_roles) = (ms(pick(rng, &[0, 2, 20, 100])), !one_in(rng, 3));
        let questions = (0..pick(rng, &[1, 2, 5])).map(|_| Question {
            goal: rng.usize(..count),
            after: work.mul_f64(4.0 * rng.f64()),
            quits_after: one_in(rng, 3).then(|| (work + ms(10)).mul_f64(4.0 * rng.f64())),
        });
        Search {
            goals,
            questions: questions.collect(),
            has_roles,
            is_enclosed: !one_in(rng, 3),
            work,
            has_tables: one_in(rng, 3),
            has_endless_ways: has_roles && one_in(rng, 3),
            doomed: one_in(rng, 25).then(|| rng.usize(..count)),
            // From a copy of the generator, which leaves the rest of every seed as it is.
            ring: pick(&mut rng.clone(), &[0, 0, 0, 0, 0, 0, 7, 60]),
            has_priorities: rng.clone().u8(..).is_multiple_of(2),
            race: None,
            race_puts: 0,
        }
    }

    /// The oracle: for each goal, whether it has a finite proof.
    pub(crate) fn provable(&self) -> Vec<bool> {
        self.least_fixed_point(|ways, known| ways.iter().any(|way| way.iter().all(|&it| known[it])))
    }

    /// Whether `goal` may have to wait for `other`, however indirectly.
    pub(crate) fn leads_to(&self, goal: GoalNo, other: GoalNo) -> bool {
        self.least_fixed_point(|ways, known| {
            ways.iter().flatten().any(|&premise| premise == other || known[premise])
        })[goal]
    }

    /// Whether `goal` may have to wait for a ring.
    pub(crate) fn leads_to_cycle(&self, goal: GoalNo) -> bool {
        !self.least_fixed_point(|ways, known| ways.iter().flatten().all(|&it| known[it]))[goal]
    }

    fn least_fixed_point(&self, holds: impl Fn(&[Vec<GoalNo>], &[bool]) -> bool) -> Vec<bool> {
        let mut known = vec![false; self.goals.len()];
        loop {
            let next: Vec<_> = self.goals.iter().map(|ways| holds(ways, &known)).collect();
            if next == known {
                return known;
            }
            known = next;
        }
    }
}
