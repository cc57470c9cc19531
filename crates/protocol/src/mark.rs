//! Marks: a second witness that a job or scope is over, which shares nothing with credit.
//!
//! Credit says that nobody holds a task any more. It cannot say that the tasks which finished are those
//! that were spawned. So each spawn draws a random **mark**, which travels with the payload. The mark is added
//! to the sum of the task's scope, or else of its job, and the run that counts takes it away again. A task
//! that is lost or counts twice leaves a sum that is not zero. `journal/marks.md` has the reasons.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg, SubAssign};

use serde::{Deserialize, Serialize};

/// A task's mark, or a sum of marks. Sums wrap. With xor, a task that counted three times would not show.
///
/// The default is zero, which is also the mark of a task that was stored before there were any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(#[serde(with = "postcard::fixint::le")] pub u32);

/// What a run adds to the two sums that it can change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunMarks {
    /// For the task's scope, or else its job.
    pub own: Mark,
    /// For its job in any case: a unique task is in no scope.
    pub job: Mark,
}

impl Mark {
    /// The sum of a job or scope in which every task has finished exactly once.
    pub const ZERO: Mark = Mark(0);
}

impl Add for Mark {
    type Output = Mark;

    #[inline]
    fn add(self, other: Mark) -> Mark {
        Mark(self.0.wrapping_add(other.0))
    }
}

impl Neg for Mark {
    type Output = Mark;

    #[inline]
    fn neg(self) -> Mark {
        Mark(self.0.wrapping_neg())
    }
}

impl AddAssign for Mark {
    #[inline]
    fn add_assign(&mut self, other: Mark) {
        *self = *self + other;
    }
}

impl SubAssign for Mark {
    #[inline]
    fn sub_assign(&mut self, other: Mark) {
        self.0 = self.0.wrapping_sub(other.0);
    }
}

impl Sum for Mark {
    #[inline]
    fn sum<I: Iterator<Item = Mark>>(marks: I) -> Mark {
        marks.fold(Mark::ZERO, Add::add)
    }
}

impl AddAssign for RunMarks {
    #[inline]
    fn add_assign(&mut self, other: RunMarks) {
        self.own += other.own;
        self.job += other.job;
    }
}
