//! The windows that hold producers back (journal/window.md).
//!
//! One worker runs three tasks of a job whose home is another bank. Each makes a few units, of results or of waits.
//! The first run does not end before the second has, and then does not count: it
//! stands for one that waits for a rival, and is stopped by its time limit. The other bank may go down, for a while or for good.

use stateright::{Model, Property};

/// While both banks are up, something can happen until every task has ended and all that it made has been taken.
pub const NO_DEADLOCK: &str = "no deadlock";
/// No more is under way than a pile's limit, two windows and a unit, however many runs there are.
pub const BOUNDED: &str = "what is under way is bounded";
/// Once the last run has ended, no more is under way than a pile's limit and a window, but for what a full home refused.
pub const PROMPT: &str = "little is left after the last run";

/// The runs of the job whose home is the other bank.
const RUNS: usize = 3;

/// The size of the model. All amounts are in units.
#[derive(Clone, Copy, Debug)]
pub struct WindowModel {
    /// What each run makes.
    pub made: u8,
    /// The size of the worker's window.
    pub window: u8,
    /// The limit of each pile, and the room for results at the home.
    pub limit: u8,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get it wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A home that is full shuts the window, as any other pile does.
    FullHomeShuts,
    /// No task starts while the window is used up by what runs keep.
    KeptBytesStopStarts,
    /// The graph takes waits only as tasks are started.
    GraphNeedsTasks,
    /// Bytes return only with a receipt, and not when the window opens again.
    OnlyReceiptsReturn,
    /// When it opens, even the bytes of a commit return that the bank has not seen.
    OpeningReturnsAll,
    /// A run goes on as soon as its own bank has its bytes.
    SenderDoesNotWait,
    /// A run sends ahead though the window is shut, and does not wait.
    RunsIgnoreShut,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Queued,
    Running,
    /// What it has is to go into a commit.
    Sending,
    /// It is in one.
    Committed,
    /// The bank has it.
    Taken,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    stage: Stage,
    made: u8,
    unsent: u8,
    /// How much of that it has taken from the window.
    kept: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct News {
    is_shut: bool,
    is_full: bool,
}

/// Everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Whether the units are results, which stay at the home for as long as the first run lasts. Waits are taken there.
    are_results: bool,
    runs: [Run; RUNS],
    /// At the worker: what ended runs have left for the next commit, and what has been committed and has not returned.
    next: u8,
    owed: u8,
    worker_knows: News,
    commit: Option<u8>,
    channel: u8,
    bank_has_shut: bool,
    bank_knows: News,
    arrived: u8,
    home_says: News,
    is_home_down: bool,
    /// What runs have kept beyond the window, because the home was full.
    refused: u8,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// This run takes its next step.
    Advance(usize),
    /// The worker makes a commit.
    Cut,
    /// Its bank applies that, and sends the news and the receipt.
    Apply,
    /// The worker hears the news.
    TellWorker,
    /// The channel carries a unit.
    Carry,
    /// The home deals with one.
    Take,
    /// The worker's bank hears from the home.
    TellBank,
    /// The home goes down, or comes back.
    Toggle,
}

impl News {
    /// Whether a run gets back the results that it was sending ahead.
    fn hands_back(self) -> bool {
        self.is_full && !self.is_shut
    }
}

impl State {
    fn has_ended(&self) -> bool {
        self.runs.iter().all(|run| run.stage == Stage::Ended)
    }

    fn under_way(&self) -> u8 {
        self.next + self.commit.unwrap_or(0) + self.channel
    }

    fn kept(&self) -> u8 {
        self.runs.iter().map(|run| run.kept).sum()
    }
}

impl WindowModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn can_start(&self, state: &State) -> bool {
        let kept = if self.has(Flaw::KeptBytesStopStarts) { state.kept() } else { 0 };
        !state.worker_knows.is_shut && state.next + state.owed + kept < self.window
    }

    fn advance(&self, state: &mut State, n: usize) -> Option<Run> {
        let run = state.runs[n];
        let waits = !self.has(Flaw::SenderDoesNotWait) && !self.has(Flaw::RunsIgnoreShut);
        Some(match run.stage {
            Stage::Queued if self.can_start(state) => Run { stage: Stage::Running, ..run },
            Stage::Running if run.made < self.made => {
                let (made, unsent) = (run.made + 1, run.unsent + 1);
                let used = state.next + state.owed + state.kept() - run.kept;
                if state.worker_knows.is_full {
                    Run { made, unsent, kept: 0, ..run }
                } else if used + unsent <= self.window {
                    Run { made, unsent, kept: unsent, ..run }
                } else {
                    Run { stage: Stage::Sending, made, unsent, kept: 0 }
                }
            }
            Stage::Running if n > 0 || state.runs[1].stage == Stage::Ended => {
                if n > 0 {
                    state.next += run.unsent;
                    state.refused += run.unsent - run.kept;
                }
                Run { stage: Stage::Ended, ..Run::default() }
            }
            Stage::Sending if state.worker_knows.hands_back() => {
                Run { stage: Stage::Running, ..run }
            }
            Stage::Taken if run.unsent > 0 => Run { stage: Stage::Sending, ..run },
            Stage::Taken if !(waits && state.worker_knows.is_shut) => {
                Run { stage: Stage::Running, ..run }
            }
            _ => return None,
        })
    }

    /// A commit has room for what one run sends ahead, unless that has kept more for a full home.
    fn cut(&self, state: &mut State) -> Option<()> {
        let is_open = !state.worker_knows.is_shut || self.has(Flaw::RunsIgnoreShut);
        let mut units = std::mem::take(&mut state.next);
        for run in state.runs.iter_mut().filter(|run| run.stage == Stage::Sending) {
            if !state.worker_knows.hands_back()
                && (is_open || state.owed + run.unsent < self.window)
            {
                let part = run.unsent.min(self.window + 1);
                (units, run.unsent) = (units + part, run.unsent - part);
                run.stage = Stage::Committed;
                break;
            }
        }
        state.owed += units;
        (units > 0 && state.commit.replace(units).is_none()).then_some(())
    }

    fn tell_worker(&self, state: &mut State) {
        if state.worker_knows.is_shut && !state.bank_has_shut && !self.has(Flaw::OnlyReceiptsReturn)
        {
            state.owed = state.commit.filter(|_| !self.has(Flaw::OpeningReturnsAll)).unwrap_or(0);
        }
        state.worker_knows = News { is_shut: state.bank_has_shut, ..state.bank_knows };
    }

    /// What both banks work out at the end of each entry.
    fn review(&self, state: &mut State) {
        let is_over = |pile, was_shut| pile > if was_shut { self.limit / 2 } else { self.limit };
        let shuts = !state.are_results || self.has(Flaw::FullHomeShuts);
        state.home_says = News {
            is_shut: shuts && is_over(state.arrived, state.home_says.is_shut),
            is_full: !shuts && state.arrived > self.limit,
        };
        state.bank_has_shut = is_over(state.channel, state.bank_has_shut)
            || state.bank_knows.is_shut && !state.is_home_down;
    }

    fn can_go_on(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        actions.into_iter().any(|it| it != Action::Toggle && self.next_state(state, it).is_some())
    }
}

impl Model for WindowModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        [false, true].map(|are_results| State { are_results, ..State::default() }).into()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..RUNS).map(Advance));
        actions.extend([Cut, Apply, TellWorker, Carry, Take, TellBank, Toggle]);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Advance(n) => state.runs[n] = self.advance(&mut state, n)?,
            Action::Cut => self.cut(&mut state)?,
            Action::Apply => {
                state.channel += state.commit.take()?;
                self.review(&mut state);
                self.tell_worker(&mut state);
                state.owed *= u8::from(state.worker_knows.is_shut);
                let committed = state.runs.iter_mut().filter(|run| run.stage == Stage::Committed);
                committed.for_each(|run| run.stage = Stage::Taken);
            }
            Action::TellWorker => self.tell_worker(&mut state),
            Action::Toggle => state.is_home_down ^= true,
            _ if state.is_home_down => return None,
            Action::Carry => {
                (state.channel, state.arrived) = (state.channel.checked_sub(1)?, state.arrived + 1)
            }
            Action::Take if state.are_results && state.runs[0].stage != Stage::Ended => {
                return None;
            }
            Action::Take if self.has(Flaw::GraphNeedsTasks) && state.bank_has_shut => return None,
            Action::Take => state.arrived = state.arrived.checked_sub(1)?,
            Action::TellBank => state.bank_knows = state.home_says,
        }
        self.review(&mut state);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_DEADLOCK, |model: &Self, state: &State| {
                let is_over = state.has_ended() && state.under_way() + state.arrived == 0;
                state.is_home_down || is_over || model.can_go_on(state)
            }),
            Property::always(BOUNDED, |model: &Self, state: &State| {
                state.under_way() <= model.limit + 2 * model.window + 1 + state.refused
            }),
            Property::always(PROMPT, |model: &Self, state: &State| {
                !state.has_ended()
                    || state.under_way() <= model.limit + model.window + state.refused
            }),
        ]
    }
}
