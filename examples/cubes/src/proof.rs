//! Checks a refutation, with no code of the solver's or of the splitter's.

use crate::formula::{Formula, Literal};

/// Whether `proof` shows that no model of `formula` has all the literals of `cube`.
///
/// A proof is a list of clauses (RUP). Each must follow from all before it by unit propagation, and so must a
/// contradiction at the end.
pub fn refutes(formula: &Formula, cube: &[Literal], proof: &Formula) -> bool {
    let variables = cube.iter().map(|it| it.unsigned_abs() as usize).max().unwrap_or(0);
    let variables = variables.max(formula.variables() as usize);
    let is_known = |literal: &Literal| literal.unsigned_abs() as usize <= variables;
    if cube.contains(&0) || !proof.clauses().flatten().all(is_known) {
        return false;
    }
    let mut known = Clauses::new(variables);
    cube.chunks(1).chain(formula.clauses()).for_each(|clause| known.add(clause));
    let mut steps = proof.clauses().chain([&[][..]]);
    steps.all(|clause| known.implies(clause).then(|| known.add(clause)).is_some())
}

/// Whether every assignment is in one of the `cubes`. They must have come from halving, in the order of their literals.
pub fn covers(cubes: Vec<&[Literal]>) -> bool {
    if cubes.iter().any(|cube| cube.is_empty()) {
        return true;
    }
    let half = |literal| cubes.iter().filter_map(|cube| cube.strip_prefix(&[literal])).collect();
    cubes.first().is_some_and(|cube| covers(half(cube[0])) && covers(half(-cube[0])))
}

/// Clauses, and the literals that follow from them.
struct Clauses {
    all: Vec<Vec<Literal>>,
    /// For each literal's [`index`], the clauses that have it as one of their first two.
    watchers: Vec<Vec<usize>>,
    holds: Vec<bool>,
    /// The literals that hold, in the order in which they were found.
    trail: Vec<Literal>,
    is_contradictory: bool,
}

impl Clauses {
    fn new(variables: usize) -> Clauses {
        let (watchers, holds) =
            (vec![Vec::new(); 2 * variables + 2], vec![false; 2 * variables + 2]);
        Clauses { all: Vec::new(), watchers, holds, trail: Vec::new(), is_contradictory: false }
    }

    fn add(&mut self, clause: &[Literal]) {
        let mut open = Vec::from_iter(clause.iter().copied().filter(|&it| !self.holds[index(-it)]));
        open.sort_unstable();
        open.dedup();
        match open[..] {
            [] => self.is_contradictory = true,
            [unit] => self.is_contradictory |= !self.assume([unit]),
            [first, second, ..] => {
                [first, second]
                    .iter()
                    .for_each(|&it| self.watchers[index(it)].push(self.all.len()));
                self.all.push(open);
            }
        }
    }

    fn implies(&mut self, clause: &[Literal]) -> bool {
        let before = self.trail.len();
        let follows = self.is_contradictory || !self.assume(clause.iter().map(|it| -it));
        self.trail.drain(before..).for_each(|literal| self.holds[index(literal)] = false);
        follows
    }

    /// Makes `literals` hold, with all that follows by unit propagation. Says no if that is a contradiction.
    fn assume(&mut self, literals: impl IntoIterator<Item = Literal>) -> bool {
        let mut next = self.trail.len();
        let mut is_sound = literals.into_iter().all(|literal| self.set(literal));
        while is_sound && let Some(&literal) = self.trail.get(next) {
            next += 1;
            let mut watchers = std::mem::take(&mut self.watchers[index(-literal)]);
            watchers.retain(|&at| {
                let clause = &mut self.all[at];
                if clause[0] == -literal {
                    clause.swap(0, 1);
                }
                let other = clause[0];
                if !is_sound || self.holds[index(other)] {
                    return true;
                }
                let spare = (2..clause.len()).find(|&it| !self.holds[index(-clause[it])]);
                match spare {
                    Some(spare) => {
                        clause.swap(1, spare);
                        self.watchers[index(clause[1])].push(at);
                    }
                    None => is_sound = self.set(other),
                }
                spare.is_none()
            });
            self.watchers[index(-literal)] = watchers;
        }
        is_sound
    }

    /// Says no if its negation holds.
    fn set(&mut self, literal: Literal) -> bool {
        if !std::mem::replace(&mut self.holds[index(literal)], true) {
            self.trail.push(literal);
        }
        !self.holds[index(-literal)]
    }
}

fn index(literal: Literal) -> usize {
    2 * literal.unsigned_abs() as usize + usize::from(literal < 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn formula(clauses: &[&[Literal]]) -> Formula {
        let mut formula = Formula::default();
        clauses.iter().for_each(|clause| formula.add(clause.iter().copied()));
        formula
    }

    #[test]
    fn a_proof_needs_every_step() {
        let all_four = formula(&[&[1, 2, 2], &[1, -2], &[-1, 2], &[-1, -2]]);
        assert!(
            refutes(&all_four, &[], &formula(&[&[1]])) && refutes(&all_four, &[2], &formula(&[]))
        );
        for wrong in [formula(&[]), formula(&[&[]]), formula(&[&[7], &[1]])] {
            assert!(!refutes(&all_four, &[], &wrong));
        }
    }

    #[test]
    fn no_proof_refutes_a_formula_that_has_a_model() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut draw = |clauses, len| {
            let mut formula = Formula::default();
            for _ in 0..clauses {
                formula.add((0..len).map(|_| rng.i32(1..=5) * [1, -1][rng.usize(..2)]));
            }
            formula
        };
        let model = |bits: i32| {
            Vec::from_iter((1..=5).map(|v| if bits >> (v - 1) & 1 == 1 { v } else { -v }))
        };
        let mut refuted = 0;
        for _ in 0..20_000 {
            let (formula, proof) = (draw(20, 3), draw(2, 1));
            if refutes(&formula, &[], &proof) {
                assert!((0..32).all(|bits| !formula.is_satisfied_by(&model(bits))), "{formula}");
                refuted += 1;
            }
        }
        assert!(refuted > 1000, "{refuted}");
    }

    #[test]
    fn a_cover_needs_every_leaf() {
        let leaves: [&[Literal]; 4] = [&[1, 2], &[-1], &[1, -2, 3], &[1, -2, -3]];
        assert!(covers(leaves.into()) && !covers(Vec::new()) && !covers(vec![&[1], &[-2]]));
        for missing in leaves {
            assert!(!covers(leaves.into_iter().filter(|it| *it != missing).collect()));
        }
    }
}
