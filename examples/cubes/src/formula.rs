//! Formulas in conjunctive normal form.

use std::fmt;

/// A variable's number, negated if the variable is false.
pub type Literal = i32;

/// Clauses, each ended by 0.
#[derive(Default)]
pub struct Formula(Vec<Literal>);

impl Formula {
    pub fn add(&mut self, clause: impl IntoIterator<Item = Literal>) {
        self.0.extend(clause.into_iter().chain([0]));
    }

    pub fn clauses(&self) -> impl Iterator<Item = &[Literal]> {
        self.0.split_inclusive(|&literal| literal == 0).map(|clause| &clause[..clause.len() - 1])
    }

    pub fn variables(&self) -> Literal {
        self.0.iter().map(|literal| literal.abs()).max().unwrap_or(0)
    }

    /// `model` has one literal for each variable, in order.
    pub fn is_satisfied_by(&self, model: &[Literal]) -> bool {
        let holds =
            |literal: &Literal| model.get(literal.unsigned_abs() as usize - 1) == Some(literal);
        self.clauses().all(|clause| clause.iter().any(holds))
    }

    pub fn to_table(&self) -> Vec<u8> {
        to_table(&self.0)
    }

    pub fn from_table(bytes: &[u8]) -> Formula {
        Formula(from_table(bytes))
    }
}

/// DIMACS.
impl fmt::Display for Formula {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "p cnf {} {}", self.variables(), self.clauses().count())?;
        self.clauses().try_for_each(|clause| {
            clause.iter().try_for_each(|literal| write!(f, "{literal} "))?;
            writeln!(f, "0")
        })
    }
}

pub fn to_table(literals: &[Literal]) -> Vec<u8> {
    literals.iter().flat_map(|literal| literal.to_le_bytes()).collect()
}

pub fn from_table(bytes: &[u8]) -> Vec<Literal> {
    bytes.as_chunks().0.iter().copied().map(Literal::from_le_bytes).collect()
}

#[test]
fn a_wrong_or_short_model_does_not_pass() {
    let formula = Formula(vec![1, 2, 0, -1, 0]);
    assert!(formula.is_satisfied_by(&[-1, 2]));
    assert!(!formula.is_satisfied_by(&[1, 2]) && !formula.is_satisfied_by(&[-1]));
}
