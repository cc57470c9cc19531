//! Goals that run once (docs/unique-tasks.md).
//!
//! Two tasks spawn the same goal. The second is in a scope that may be cancelled at any moment. A
//! worker may crash between running a task and committing it, and the key's bank between two entries.

use stateright::{Model, Property};

/// No two runs of the goal count.
pub const AT_MOST_ONCE: &str = "at most once";
/// When the job is done, the goal has run if any spawn of it counted.
pub const AT_LEAST_ONCE: &str = "at least once";
/// When nothing more can happen, the job is done.
pub const ENDS: &str = "the job ends";

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct OnceModel {
    /// How many crashes there may be.
    pub crashes: u8,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get it wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The spawner sets the seen key as it runs, before its commit.
    TokenWhileRunning,
    /// One entry sets the seen key, and the leader proposes another for the task.
    KeyAndTaskApart,
    /// The seen keys are in the leader's memory alone.
    KeysNotReplicated,
    /// The goal stays in the scope of the spawn that won.
    StaysInScope,
    /// A spawn that lost keeps its share of the job.
    LoserKeepsShare,
}

/// How far a spawner, and then its spawn, has come. All but the last hold a share of the job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Queued,
    Ran {
        has_spawned: bool,
    },
    InTransit,
    Marked,
    Accepted,
    GoalRan,
    Leaked,
    Over,
}

/// Everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    spawns: [Stage; 2],
    is_marked: bool,
    is_due: bool,
    runs_counted: u8,
    crashes: u8,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// This spawner or its spawn takes its next step.
    Advance(usize),
    /// The worker that has it crashes.
    CrashWorker(usize),
    /// The leader of the key's bank crashes.
    CrashLeader,
    /// The scope of the second spawner is cancelled.
    Cancel,
}

impl OnceModel {
    fn advance(&self, state: &mut State, stage: Stage) -> Option<Stage> {
        let mut seen_key = || !std::mem::replace(&mut state.is_marked, true);
        Some(match (stage, self.flaw) {
            (Stage::Queued, Some(Flaw::TokenWhileRunning)) => {
                Stage::Ran { has_spawned: seen_key() }
            }
            (Stage::Queued, _) => Stage::Ran { has_spawned: true },
            (Stage::Ran { has_spawned }, _) => {
                state.is_due = true;
                if has_spawned { Stage::InTransit } else { Stage::Over }
            }
            (Stage::InTransit, Some(Flaw::TokenWhileRunning)) => Stage::Accepted,
            (Stage::InTransit, flaw) => match (seen_key(), flaw) {
                (true, Some(Flaw::KeyAndTaskApart)) => Stage::Marked,
                (true, _) => Stage::Accepted,
                (false, Some(Flaw::LoserKeepsShare)) => Stage::Leaked,
                (false, _) => Stage::Over,
            },
            (Stage::Marked, _) => Stage::Accepted,
            (Stage::Accepted, _) => Stage::GoalRan,
            (Stage::GoalRan, _) => {
                state.runs_counted += 1;
                Stage::Over
            }
            (Stage::Leaked | Stage::Over, _) => return None,
        })
    }
}

impl Model for OnceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Advance(0), Action::Advance(1), Action::Cancel]);
        if state.crashes < self.crashes {
            actions.extend([Action::CrashWorker(0), Action::CrashWorker(1), Action::CrashLeader]);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Advance(n) => state.spawns[n] = self.advance(&mut state, before.spawns[n])?,
            Action::CrashWorker(n) => {
                state.crashes += 1;
                state.spawns[n] = match state.spawns[n] {
                    Stage::Ran { .. } => Stage::Queued,
                    Stage::GoalRan => Stage::Accepted,
                    _ => return None,
                };
            }
            Action::CrashLeader => {
                state.crashes += 1;
                state.is_marked &= self.flaw != Some(Flaw::KeysNotReplicated);
                // The next leader has only the spawn to go by.
                for stage in state.spawns.iter_mut().filter(|stage| **stage == Stage::Marked) {
                    *stage = Stage::InTransit;
                }
            }
            Action::Cancel => {
                let is_in_scope = matches!(state.spawns[1], Stage::Queued | Stage::Ran { .. })
                    || self.flaw == Some(Flaw::StaysInScope);
                state.spawns[1] = is_in_scope.then_some(Stage::Over)?;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, state: &State| state.runs_counted <= 1),
            Property::always(AT_LEAST_ONCE, |_, state: &State| {
                state.spawns != [Stage::Over; 2] || state.runs_counted >= u8::from(state.is_due)
            }),
            Property::always(ENDS, |_, state: &State| !state.spawns.contains(&Stage::Leaked)),
        ]
    }
}
