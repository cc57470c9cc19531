//! How near an identity is to its end, and where the next should begin.
//!
//! Its [`Stage`] only rises, with one exception: a move to a bank with fewer workers may be given up.

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;

/// How long slots may stand idle for the first try to relocate. Each next has twice as long, so even a
/// worker whose tasks are long moves in the end.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    #[default]
    Working,
    /// Drains in order to join another bank, and may go back to work instead.
    Relocating,
    /// Starts no more tasks.
    Draining,
    /// Gives up its identity in the next commit.
    Leaving,
    Ended,
}

#[derive(Default)]
pub(crate) struct Lifecycle {
    stage: Stage,
    is_moving: bool,
    is_dismissed: bool,
    /// Whether its drain waits only for its saves, and not for its runs.
    is_hurried: bool,
    /// How long the next try to relocate may take. None if it must stay at its bank.
    patience: Option<Duration>,
    /// The bank that it was sent to, and when it gives that up.
    destination: Option<(BankId, Time)>,
}

impl Lifecycle {
    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn is_working(&self) -> bool {
        self.stage == Stage::Working
    }

    pub fn is_draining(&self) -> bool {
        matches!(self.stage, Stage::Relocating | Stage::Draining)
    }

    /// Goes on to `stage`, unless it is past that.
    pub fn advance(&mut self, stage: Stage) {
        self.stage = self.stage.max(stage);
    }

    /// The same, and the next identity must ask which bank to join.
    pub fn move_out(&mut self, stage: Stage) {
        self.is_moving = true;
        self.advance(stage);
    }

    /// Drains at its bank's order. The next identity may join the same bank.
    pub fn dismiss(&mut self) {
        self.is_dismissed = true;
        self.advance(Stage::Draining);
    }

    /// Drains without waiting for runs, unless it is draining for good already.
    pub fn hurry(&mut self) {
        self.is_hurried |= self.stage < Stage::Draining;
        self.advance(Stage::Draining);
    }

    pub fn is_hurried(&self) -> bool {
        self.is_hurried
    }

    pub fn must_leave(&self) -> bool {
        self.is_moving || self.is_dismissed
    }

    pub fn is_moving(&self) -> bool {
        self.is_moving
    }

    pub fn allow_relocation(&mut self) {
        self.patience = Some(FIRST_PATIENCE);
    }

    /// Tries to move to a bank that has fewer workers, at a moment when no task is running.
    pub fn relocate(&mut self, to: BankId, now: Time) {
        if let Some(patience) = self.patience.filter(|_| self.is_working()) {
            self.stage = Stage::Relocating;
            (self.patience, self.destination) = (Some(2 * patience), Some((to, now + patience)));
        }
    }

    pub fn destination(&self) -> Option<BankId> {
        self.destination.map(|(bank, _)| bank)
    }

    /// Goes back to work if the running tasks have not ended in time for a relocation.
    pub fn handle_timeout(&mut self, now: Time) {
        if self.stage == Stage::Relocating && self.destination.take_if(|it| it.1 <= now).is_some() {
            self.stage = Stage::Working;
        }
    }
}

#[test]
fn only_a_relocation_is_ever_given_up() {
    let (mut life, s) = (Lifecycle::default(), Time::from_secs);
    life.relocate(BankId(1), s(0));
    assert!(life.is_working(), "it must stay at its bank");

    life.allow_relocation();
    life.relocate(BankId(1), s(0));
    life.handle_timeout(s(1));
    assert!(life.is_working() && life.destination().is_none());

    life.relocate(BankId(1), s(1));
    life.handle_timeout(s(2));
    assert!(life.is_draining(), "the second try has longer");
    life.advance(Stage::Draining);
    life.handle_timeout(s(9));
    life.advance(Stage::Relocating);
    assert_eq!(life.stage(), Stage::Draining);
}

#[test]
fn a_dismissed_worker_drains_and_needs_no_other_bank() {
    let mut life = Lifecycle::default();
    life.dismiss();
    assert!(life.is_draining() && life.must_leave());
    assert!(!life.is_moving() && life.destination().is_none());
}
