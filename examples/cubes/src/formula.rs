//! Formulas in conjunctive normal form.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};

/// A variable's number, negated if the variable is false.
pub type Literal = i32;

/// Clauses, each ended by 0.
#[derive(Default)]
pub struct Formula(Vec<Literal>);

impl Formula {
    /// Reads DIMACS. Like most solvers, it needs the header but does not hold the file to its counts.
    pub fn parse(dimacs: &str) -> Result<Formula> {
        let (mut literals, mut has_header) = (Vec::new(), false);
        for (line, number) in dimacs.lines().zip(1..) {
            match line.trim_start().bytes().next() {
                None | Some(b'c') => {}
                // The SATLIB benchmarks end like this.
                Some(b'%') => break,
                _ if line.split_whitespace().take(2).eq(["p", "cnf"]) => has_header = true,
                _ if !has_header => bail!("line {number} comes before `p cnf`"),
                _ => {
                    for word in line.split_whitespace() {
                        let literal = word.parse().ok().filter(|&literal| literal != Literal::MIN);
                        literals.push(
                            literal
                                .with_context(|| format!("line {number}: bad literal {word}"))?,
                        );
                    }
                }
            }
        }
        ensure!(has_header, "there is no line `p cnf`");
        ensure!(literals.last().is_none_or(|&last| last == 0), "the last clause lacks its 0");
        Ok(Formula(literals))
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clauses_may_span_and_share_lines() {
        let formula = Formula::parse("c hi\np  cnf 3 3\n1 -2\n 3 0 -1 0\n\nc\n0\n%\n0\n").unwrap();
        assert_eq!(formula.to_string(), "p cnf 3 3\n1 -2 3 0\n-1 0\n0\n");
    }

    #[test]
    fn other_files_are_refused() {
        for text in ["", "1 0", "p cnf 1 1\n1", "p cnf 1 1\nx 0", "p cnf 1 1\n-2147483648 0"] {
            assert!(Formula::parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_wrong_or_short_model_does_not_pass() {
        let formula = Formula::parse("p cnf 2 2\n1 2 0\n-1 0").unwrap();
        assert!(formula.is_satisfied_by(&[-1, 2]));
        assert!(!formula.is_satisfied_by(&[1, 2]) && !formula.is_satisfied_by(&[-1]));
    }
}
