//! Problems whose answers are known.

use crate::formula::{Formula, Literal};

/// Colours 1..=n so that no colour has a, b and a + b. With four colours, n can be at most 44.
pub fn schur(colours: Literal, n: Literal) -> Formula {
    let has = |number, colour| (number - 1) * colours + colour;
    let mut formula = Formula::default();
    for a in 1..=n {
        formula.add((1..=colours).map(|colour| has(a, colour)));
        for colour in 1..=colours {
            for b in a..=n - a {
                formula.add([a, b, a + b].map(|number| -has(number, colour)));
            }
            // Colours can be renamed, so let them first appear in order.
            if colour > 1 {
                formula.add((1..a).map(|less| has(less, colour - 1)).chain([-has(a, colour)]));
            }
        }
    }
    formula
}

/// Colours 1..=n in two colours so that neither has an arithmetic progression of `length`. With a
/// length of 5, n can be at most 177.
pub fn waerden(length: Literal, n: Literal) -> Formula {
    let mut formula = Formula::default();
    for step in 1..n {
        for first in 1..=n - (length - 1) * step {
            let progression = (0..length).map(|i| first + i * step);
            formula.add(progression.clone());
            formula.add(progression.map(|number| -number));
        }
    }
    formula
}

/// Finds numbers of so many bits for which (a + b) + c is not a + (b + c). There are none. One solver
/// soon learns that, carry by carry, while cubes must each learn it anew.
pub fn adder(bits: Literal) -> Formula {
    let mut circuit = Circuit { formula: Formula::default(), variables: 3 * bits };
    let [a, b, c] = [0, 1, 2].map(|n| (1..=bits).map(|bit| n * bits + bit).collect::<Vec<_>>());
    let (ab, bc) = (circuit.sum(&a, &b), circuit.sum(&b, &c));
    let (left, right) = (circuit.sum(&ab, &c), circuit.sum(&a, &bc));
    let differences: Vec<_> = left.iter().zip(right).map(|(&x, y)| circuit.xor(x, y)).collect();
    circuit.formula.add(differences);
    circuit.formula
}

struct Circuit {
    formula: Formula,
    variables: Literal,
}

impl Circuit {
    /// A ripple-carry adder, which drops the last carry.
    fn sum(&mut self, a: &[Literal], b: &[Literal]) -> Vec<Literal> {
        let (mut sum, mut carry) = (vec![self.xor(a[0], b[0])], self.and(a[0], b[0]));
        for (&x, &y) in a.iter().zip(b).skip(1) {
            let half = self.xor(x, y);
            sum.push(self.xor(half, carry));
            let (generated, passed_on) = (self.and(x, y), self.and(half, carry));
            carry = -self.and(-generated, -passed_on);
        }
        sum
    }

    fn and(&mut self, x: Literal, y: Literal) -> Literal {
        self.gate(|out| vec![vec![-out, x], vec![-out, y], vec![out, -x, -y]])
    }

    fn xor(&mut self, x: Literal, y: Literal) -> Literal {
        self.gate(|out| {
            vec![vec![-out, x, y], vec![-out, -x, -y], vec![out, -x, y], vec![out, x, -y]]
        })
    }

    fn gate(&mut self, clauses: impl Fn(Literal) -> Vec<Vec<Literal>>) -> Literal {
        self.variables += 1;
        clauses(self.variables).into_iter().for_each(|clause| self.formula.add(clause));
        self.variables
    }
}
