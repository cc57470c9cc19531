//! Which shared goals are wanted, and at what priority (`crates/bank/src/bank/shared/needs.rs`).
//!
//! The bank does not trace the whole graph. Each node remembers the one edge that made it wanted, and the
//! one that gave it its priority. Here waits come and go in any order, a few between two settlings, and
//! rises are passed on late. What the nodes then believe is held against a trace from scratch.
//!
//! The [model of shared results](crate::shared) takes this for granted, and shows that the answers are
//! right however late it happens. The bank may also put off its losses, which only its own tests try.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stateright::{Model, Property};

/// A node is wanted, and has a priority, if and only if the root waits for it, however indirectly.
pub const WANTED: &str = "what is waited for is wanted";
/// Once all rises are passed on, each node has the priority of its best waiter.
pub const BEST: &str = "the best waiter's priority";
/// A node that waits for nothing is told of each change, so that it is parked or woken.
pub const TOLD: &str = "parked and woken";
/// The goals of a ring do not pass a loss or a rise around for ever.
pub const ENDS: &str = "settling ends";

const ROOT: u8 = 0;
/// Waits have a priority from 0 to this.
const HIGHEST: i8 = 2;
/// A settling that takes this many steps is going round in circles.
const MOST_STEPS: usize = 100;

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct NeedsModel {
    /// The priority that each goal was first asked for with.
    pub goals: &'static [i8],
    /// How many waits there are at a time, at most.
    pub edges: usize,
    /// How many may come or go between two settlings.
    pub changes: u8,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get it wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A goal stays wanted for as long as it has any waiter, even one in its own ring.
    CountsWaiters,
    /// A goal that has lost one waiter does not ask the others.
    OthersNotAsked,
    /// It asks them before all that hung on it have heard of the loss.
    AsksTooSoon,
    /// A better waiter is also taken for the one that made the goal wanted.
    BestWaiterIsTheReason,
    /// A goal keeps the priority of whoever asked first.
    KeepsFirstPriority,
    /// It keeps that of a waiter that has gone.
    NeverFalls,
    /// It does not pass a rise down.
    RiseNotPassedDown,
    /// A rise also moves the waits that are more urgent than the goal's own task.
    MovesUrgentWaits,
    /// A parked goal is not told that it is wanted again.
    NotWoken,
}

/// A waiter, and the goal that it waits for.
pub type Edge = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Need {
    wanted_by: Option<Edge>,
    priority: Option<i8>,
    priority_from: Option<Edge>,
}

/// Everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Each with the priority of its task.
    edges: BTreeMap<Edge, i8>,
    needs: Vec<Need>,
    /// The priority that each node had when it was last told. With none, it is parked.
    told: Vec<Option<i8>>,
    lost: Vec<u8>,
    new_edges: VecDeque<Edge>,
    gained: VecDeque<u8>,
    raised: BTreeSet<u8>,
    changes: u8,
    is_endless: bool,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A wait comes, with this priority.
    Link(Edge, i8),
    /// A wait is answered or withdrawn.
    Unlink(Edge),
    /// The bank works out what follows.
    Settle,
    /// It passes on the rise of this node.
    Rise(u8),
}

impl State {
    fn edges_where(&self, is_picked: impl Fn(Edge) -> bool) -> Vec<Edge> {
        self.edges.keys().copied().filter(|&edge| is_picked(edge)).collect()
    }

    fn is_wanted(&self, node: u8) -> bool {
        node == ROOT || self.needs[node as usize].wanted_by.is_some()
    }

    fn is_leaf(&self, node: u8) -> bool {
        self.edges.keys().all(|&(from, _)| from != node)
    }

    /// Only a node without edges can have a task to start.
    fn tell(&mut self, node: u8) {
        let priority = self.needs[node as usize].priority;
        self.told[node as usize] = priority.filter(|_| self.is_leaf(node));
    }
}

impl NeedsModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn nodes(&self) -> std::ops::RangeInclusive<u8> {
        1..=self.goals.len() as u8
    }

    /// The priority that a waiter which has the priority `now` gives to a wait whose task has `own`.
    fn passed(&self, waiter: u8, now: Option<i8>, own: i8) -> Option<i8> {
        if waiter == ROOT {
            return Some(own);
        }
        let (now, first) = (now?, self.goals[waiter as usize - 1]);
        let is_urgent = own > first && !self.has(Flaw::MovesUrgentWaits);
        Some(if is_urgent { own.max(now) } else { own + now - first })
    }

    /// The oracle: each node's priority, by a trace from scratch.
    fn trace(&self, state: &State) -> Vec<Option<i8>> {
        let mut best = vec![None; state.needs.len()];
        for _ in 0..state.edges.len() * state.edges.len() {
            for (&(from, to), &own) in &state.edges {
                let offered = self.passed(from, best[from as usize], own);
                best[to as usize] = best[to as usize].max(offered);
            }
        }
        best
    }

    /// Takes from a goal what it had through this edge, unless the edge still passes that on.
    fn withdraw(&self, state: &mut State, edge @ (from, to): Edge) {
        let passes_want = state.edges.contains_key(&edge) && state.is_wanted(from);
        let passes_priority = passes_want && state.needs[from as usize].priority.is_some();
        let other = state.edges.keys().copied().find(|other| other.1 == to);
        let need = &mut state.needs[to as usize];
        if !passes_want && need.wanted_by == Some(edge) {
            if self.has(Flaw::CountsWaiters) && other.is_some() {
                return need.wanted_by = other;
            }
            *need = Need::default();
        } else if !passes_priority && need.priority_from == Some(edge) {
            if self.has(Flaw::NeverFalls) {
                return;
            }
            (need.priority, need.priority_from) = (None, None);
        } else {
            return;
        }
        state.lost.push(to);
    }

    /// Gives a goal whatever it lacks, and the edge has.
    fn offer(&self, state: &mut State, edge @ (from, to): Edge) {
        let Some(&own) = state.edges.get(&edge).filter(|_| state.is_wanted(from)) else { return };
        let offered = self.passed(from, state.needs[from as usize].priority, own);
        let (was_wanted, need) = (state.is_wanted(to), &mut state.needs[to as usize]);
        let before = need.priority;
        if was_wanted && offered <= before || self.has(Flaw::KeepsFirstPriority) && before.is_some()
        {
            return;
        }
        if !was_wanted || self.has(Flaw::BestWaiterIsTheReason) {
            need.wanted_by = Some(edge);
        }
        (need.priority, need.priority_from) = (offered, offered.and(Some(edge)));
        if state.is_leaf(to) {
            if was_wanted || !self.has(Flaw::NotWoken) {
                state.tell(to);
            }
        } else if before.is_none() {
            state.gained.push_back(to);
        } else if !self.has(Flaw::RiseNotPassedDown) {
            state.raised.insert(to);
        }
    }

    /// No edge comes or goes meanwhile, so this is one step here, however many entries it takes.
    fn settle(&self, state: &mut State) {
        let mut asking = VecDeque::new();
        for _ in 0..MOST_STEPS {
            let is_hasty = self.has(Flaw::AsksTooSoon) && !asking.is_empty();
            let offers = if let Some(node) = state.lost.pop_if(|_| !is_hasty) {
                asking.push_back(node);
                for edge in state.edges_where(|(from, _)| from == node) {
                    self.withdraw(state, edge);
                }
                continue;
            } else if let Some(node) = asking.pop_front() {
                state.tell(node);
                state.edges_where(|(_, to)| to == node && !self.has(Flaw::OthersNotAsked))
            } else if let Some(edge) = state.new_edges.pop_front() {
                vec![edge]
            } else if let Some(node) = state.gained.pop_front() {
                state.edges_where(|(from, _)| from == node)
            } else {
                return state.changes = 0;
            };
            offers.into_iter().for_each(|edge| self.offer(state, edge));
        }
        state.is_endless = true;
    }

    /// Whether `holds` for each node, given its need and its true priority, once all is settled.
    fn each(&self, state: &State, holds: impl Fn(u8, Need, Option<i8>) -> bool) -> bool {
        state.changes > 0 || {
            let best = self.trace(state);
            self.nodes().all(|node| holds(node, state.needs[node as usize], best[node as usize]))
        }
    }
}

impl Model for NeedsModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let count = self.goals.len() + 1;
        let (needs, told) = (vec![Need::default(); count], vec![None; count]);
        vec![State { needs, told, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        match state.changes {
            0 => actions.extend(state.raised.iter().copied().map(Action::Rise)),
            _ => actions.push(Action::Settle),
        }
        let waiters = [ROOT].into_iter().chain(self.nodes());
        let edges = waiters.flat_map(|from| self.nodes().map(move |to| (from, to)));
        for edge in edges.filter(|(from, to)| from != to && state.changes < self.changes) {
            if state.edges.contains_key(&edge) {
                actions.push(Action::Unlink(edge));
            } else if state.edges.len() < self.edges {
                actions.extend((0..=HIGHEST).map(|own| Action::Link(edge, own)));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = (!before.is_endless).then(|| before.clone())?;
        state.changes += 1;
        match action {
            Action::Link(edge, own) => {
                state.edges.insert(edge, own);
                state.new_edges.push_back(edge);
                state.tell(edge.0);
            }
            Action::Unlink(edge) => {
                state.edges.remove(&edge);
                self.withdraw(&mut state, edge);
                state.tell(edge.0);
            }
            Action::Settle => self.settle(&mut state),
            Action::Rise(node) => {
                state.gained.extend(state.raised.take(&node));
                self.settle(&mut state);
            }
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.needs.iter().all(|need| need.priority <= Some(3 * HIGHEST))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WANTED, |model: &Self, state: &State| {
                model.each(state, |_, need, best| {
                    [need.wanted_by.is_some(), need.priority.is_some()] == [best.is_some(); 2]
                })
            }),
            Property::always(BEST, |model: &Self, state: &State| {
                !state.raised.is_empty() || model.each(state, |_, need, best| need.priority == best)
            }),
            Property::always(TOLD, |model: &Self, state: &State| {
                model.each(state, |node, need, _| {
                    !state.is_leaf(node) || state.told[node as usize] == need.priority
                })
            }),
            Property::always(ENDS, |_, state: &State| {
                !state.is_endless
                    && state.needs.iter().all(|need| need.priority <= Some(2 * HIGHEST))
            }),
        ]
    }
}
