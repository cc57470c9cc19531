//! Chooses how to split a hard cube.
//!
//! The parts always cover the cube, so a poor choice costs time and never the answer.

use crate::formula::{Formula, Literal};

/// Splits `cube` in two, and each half again, `times` over. It stops early where nothing is left to
/// choose, or where unit propagation refutes a part.
pub fn split(formula: &Formula, cube: &[Literal], times: u32) -> Vec<Vec<Literal>> {
    let splitter = Splitter::new(formula);
    let halves = |cube: Vec<Literal>| match splitter.choose(&cube) {
        Some(variable) => [variable, -variable].map(|half| [&cube[..], &[half]].concat()).into(),
        None => vec![cube],
    };
    (0..times).fold(vec![cube.into()], |cubes, _| cubes.into_iter().flat_map(halves).collect())
}

struct Splitter<'a> {
    formula: &'a Formula,
    /// For each literal's [`index`], the clauses that have it.
    clauses_with: Vec<Vec<&'a [Literal]>>,
}

impl<'a> Splitter<'a> {
    fn new(formula: &'a Formula) -> Self {
        let mut clauses_with = vec![Vec::new(); index(-formula.variables()) + 2];
        for clause in formula.clauses() {
            clause.iter().for_each(|&literal| clauses_with[index(literal)].push(clause));
        }
        Splitter { formula, clauses_with }
    }

    /// The variable that shortens the most short clauses in both halves (two-sided Jeroslow-Wang).
    fn choose(&self, cube: &[Literal]) -> Option<Literal> {
        let holds = self.propagate(cube)?;
        let mut weights = vec![0.0; holds.len()];
        for open in self.formula.clauses().filter_map(|clause| open_literals(clause, &holds)) {
            let weight = 0.25_f64.powi(open.len().min(64) as i32);
            open.iter().for_each(|&literal| weights[index(literal)] += weight);
        }
        let score = |variable: Literal| {
            let (yes, no) = (weights[index(variable)], weights[index(-variable)]);
            1024.0 * yes * no + yes + no
        };
        let variables = (1..=self.formula.variables()).filter(|&variable| score(variable) > 0.0);
        variables.max_by(|&a, &b| score(a).total_cmp(&score(b)))
    }

    /// Which literals follow from the cube, unless a contradiction does.
    fn propagate(&self, cube: &[Literal]) -> Option<Vec<bool>> {
        let mut holds = vec![false; self.clauses_with.len()];
        let units = self.formula.clauses().filter(|clause| clause.len() == 1).flatten();
        let mut pending: Vec<_> = units.chain(cube).copied().collect();
        while let Some(literal) = pending.pop() {
            if std::mem::replace(&mut holds[index(literal)], true) {
                continue;
            }
            for clause in &self.clauses_with[index(-literal)] {
                match open_literals(clause, &holds).as_deref() {
                    Some([]) => return None,
                    Some(&[unit]) => pending.push(unit),
                    _ => {}
                }
            }
        }
        Some(holds)
    }
}

/// The literals that could still satisfy a clause, unless one does.
fn open_literals(clause: &[Literal], holds: &[bool]) -> Option<Vec<Literal>> {
    let is_open = clause.iter().all(|&literal| !holds[index(literal)]);
    is_open.then(|| clause.iter().copied().filter(|&literal| !holds[index(-literal)]).collect())
}

fn index(literal: Literal) -> usize {
    2 * literal.unsigned_abs() as usize + usize::from(literal < 0)
}

#[test]
fn every_assignment_is_in_exactly_one_part() {
    let parts = split(&crate::problems::waerden(3, 9), &[5], 3);
    assert!(parts.len() > 2);
    for bits in 0..1 << 9 {
        let holds = |&literal: &Literal| (bits >> (literal.abs() - 1) & 1 == 1) == (literal > 0);
        let containing = parts.iter().filter(|part| part.iter().all(holds)).count();
        assert_eq!(containing, usize::from(holds(&5)));
    }
}
