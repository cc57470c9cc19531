//! A scheduler that tosses coins, to show that no promise rests on the real one.

use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::queue::End;
use allback_protocol::task::Label;
use allback_sched::{Admission, Arrival, Home, News, Outlets, Policy, Route, Shed, Situation};
use fastrand::Rng;

use crate::{ms, one_in, pick};

/// Gives any answer to any question. Only its delays are bounded, so that verdicts are still on time.
pub(crate) struct Dice {
    rng: Rng,
    /// Questions that cannot change the policy get what was drawn at the last commit.
    commit_after: Duration,
    term: Duration,
}

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice { rng: Rng::with_seed(seed), commit_after: ms(0), term: ms(0) }
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.rng.f64().powi(3))
    }
}

impl Policy for Dice {
    fn pick(&mut self, _: JobId, _: &Situation) -> End {
        pick(&mut self.rng, &[End::Next, End::Last, End::Worst])
    }

    fn outlets(&mut self, _: &Label, _: usize, _: &Situation, _: Time) -> Outlets {
        Outlets { lends: !one_in(&mut self.rng, 4), room: self.rng.usize(..3) }
    }

    fn route(&mut self, _: &Label, home: Home, _: &Situation, _: Time) -> Route {
        let to_home =
            if let Home::At(worker, _) = home { Route::Lend(worker) } else { Route::Stay };
        pick(&mut self.rng, &[to_home, Route::Stay, Route::LendToAnyone, Route::Bank])
    }

    fn stays_in_bank(&mut self, _: &Label, _: &Situation) -> bool {
        self.rng.bool()
    }

    fn record_loan(&mut self, _: &Situation, _: Time) {}

    fn admit(&mut self, _: &Arrival, _: &Situation, _: Time) -> Admission {
        let hold = one_in(&mut self.rng, 4).then(|| self.up_to(ms(500)));
        Admission { forwards: one_in(&mut self.rng, 3), hold }
    }

    fn asks_for_tasks(&self, _: &Situation) -> bool {
        self.term > self.commit_after
    }

    fn sheds_at_once(&self, _: &Situation) -> bool {
        self.term < self.commit_after
    }

    fn shed(&mut self, asked: usize, _: &Situation, _: Time) -> Shed {
        Shed { tasks: self.rng.usize(..=2 * asked), even_keyed: self.rng.bool() }
    }

    fn term(&self, _: &Situation) -> Duration {
        self.term
    }

    fn commit_at(&self, _: &News, here: &Situation) -> Time {
        here.bank.committed_at() + self.commit_after
    }

    fn patience(&self, _: &News, _: &Situation) -> Duration {
        self.commit_after / 2
    }

    fn record_commit(&mut self, _: &Situation, _: Time) {
        (self.commit_after, self.term) = (self.up_to(ms(50)), self.up_to(ms(250)));
    }

    fn horizon(&self, _: &Situation) -> Duration {
        2 * self.commit_after
    }
}
