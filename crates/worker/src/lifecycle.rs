//! How near an identity is to its end, and where the next should begin.
//!
//! Its [`Stage`] only rises, with one exception: a drain that nobody has asked for may be given up, if it takes long.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::message::BankInfo;

/// How long slots may stand idle for the first try to relocate. Each next has twice as long, so even a
/// worker whose tasks are long moves in the end.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// The same for a worker that leaves after its saves. Those may wait for disks that are down.
const HURRIED_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    #[default]
    Working,
    /// Drains in order to join anew, and may go back to work instead.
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
    /// Since when it has been due to leave as soon as its saves have ended, whatever runs.
    hurried_since: Option<Time>,
    restarts_since: Option<Time>,
    /// How long the next try to relocate may take. None if it must stay at its bank.
    patience: Option<Duration>,
    /// The bank that it was sent to, and when it gives that up.
    destination: Option<(BankInfo, Time)>,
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

    /// Has it leave without waiting for runs, unless it is draining for good already. It drains only for a while.
    pub fn hurry(&mut self, now: Time) {
        if self.stage < Stage::Draining && !self.is_hurried() {
            (self.stage, self.hurried_since) = (Stage::Relocating, Some(now));
        }
    }

    pub fn is_hurried(&self) -> bool {
        self.hurried_since.is_some()
    }

    pub fn is_about_to_leave(&self) -> bool {
        self.is_draining() || self.is_working() && self.is_hurried()
    }

    pub fn restart(&mut self, now: Time) {
        self.restarts_since.get_or_insert(now);
        self.advance(Stage::Draining);
    }

    /// For how long it has drained in order to restart.
    pub fn restarting_for(&self, now: Time) -> Option<Duration> {
        self.restarts_since.map(|since| now.saturating_sub(since))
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
    pub fn relocate(&mut self, to: BankInfo, now: Time) {
        if let Some(patience) = self.patience.filter(|_| self.is_working()) {
            self.stage = Stage::Relocating;
            (self.patience, self.destination) = (Some(2 * patience), Some((to, now + patience)));
        }
    }

    pub fn destination(&self) -> Option<BankInfo> {
        self.destination.as_ref().map(|(bank, _)| bank.clone())
    }

    /// Goes back to work if the running tasks have not ended in time for a relocation, or the saves for a hurried one.
    pub fn handle_timeout(&mut self, now: Time) {
        if self.stage != Stage::Relocating {
            return;
        }
        self.destination.take_if(|it| it.1 <= now);
        let awaits_saves = self.hurried_since.is_some_and(|since| now < since + HURRIED_PATIENCE);
        if self.destination.is_none() && !awaits_saves {
            self.stage = Stage::Working;
        }
    }
}

#[test]
fn only_a_relocation_is_ever_given_up() {
    let (mut life, s) = (Lifecycle::default(), Time::from_secs);
    let other =
        || BankInfo { id: allback_protocol::BankId(1), nonce: 0, version: 0, replicas: Vec::new() };
    life.relocate(other(), s(0));
    assert!(life.is_working(), "it must stay at its bank");

    life.allow_relocation();
    life.relocate(other(), s(0));
    life.handle_timeout(s(1));
    assert!(life.is_working() && life.destination().is_none());

    life.relocate(other(), s(1));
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
