//! Recognises chains: loops whose every step spawns some side work, and then the next step.
//!
//! A job takes at least as long as its longest chain, however many workers it has. Nobody says which
//! tasks those are, but a loop spawns its next step from the same line each time. So it shows as a
//! long run of last children, or of first ones, which a bushy tree seldom has.

use serde::{Deserialize, Serialize};

/// For how many generations a task's line has been last children (positive) or first (negative).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Streak(i8);

/// A line in a random tree is about half as likely, or less, to get each generation further.
const CHAIN: i8 = 24;
/// A chain must be served before it is sure, or its own side work would bury it at its start.
const LIKELY: i8 = 4;

impl Streak {
    /// Whether the task is a step of a chain, which is never made to wait for a batch.
    pub fn is_chain(self) -> bool {
        self.0.unsigned_abs() >= CHAIN as u8
    }

    /// Whether it may turn out to be one. That is enough to go first in a queue, which costs nothing.
    pub fn may_be_chain(self) -> bool {
        self.0.unsigned_abs() >= LIKELY as u8
    }

    /// Continues the streak of a task in its `children`, whose own streaks are still the default.
    #[inline]
    pub fn pass_on<T>(self, children: &mut [T], streak_of: impl Fn(&mut T) -> &mut Streak) {
        let as_first = Streak(self.0.clamp(1 - CHAIN, 0) - 1);
        let as_last = Streak(self.0.clamp(0, CHAIN - 1) + 1);
        match children {
            [] => {}
            [only] => *streak_of(only) = if self.0 < 0 { as_first } else { as_last },
            [first, .., last] => (*streak_of(first), *streak_of(last)) = (as_first, as_last),
        }
    }
}

/// The streak at the end of a line whose generations are each the `nth` of so many `children`.
#[cfg(test)]
pub(crate) fn follow(pattern: &[(usize, usize)]) -> Streak {
    pattern.iter().cycle().take(1000).fold(Streak::default(), |parent, &(nth, children)| {
        let mut children = vec![Streak::default(); children];
        parent.pass_on(&mut children, |streak| streak);
        children[nth - 1]
    })
}

#[test]
fn a_chain_keeps_to_one_end_of_its_siblings() {
    assert!(follow(&[(3, 3), (1, 1)]).is_chain());
    assert!(follow(&[(1, 3), (1, 1)]).is_chain());
    assert!(!follow(&[(1, 2), (2, 2)]).is_chain());
    assert!(!follow(&[(2, 3)]).is_chain());
}
