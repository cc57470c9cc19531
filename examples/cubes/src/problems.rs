//! Two colouring problems whose answers are published.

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
