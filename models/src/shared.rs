//! Shared results: scopes that wait for keyed goals (journal/shared-results.md).
//!
//! The program is an AND/OR graph, and every graph of the given size is tried. A goal's task opens a
//! scope that waits for its successors, and the continuation emits a proof or nothing. Two scopes
//! outside the goals wait for goals 0 and 1, and the second may be cancelled at any moment.
//!
//! Messages overtake each other freely, and the search for rings looks at one node at a time while all
//! else goes on. A task and its commit are one step: the model of credit shows that crashes cannot
//! separate them.
//!
//! A goal that is wanted is queued, and may be taken back from the queue at any moment until a worker
//! starts it. That covers whatever priorities may call for. Parking and lemmas are modelled in more
//! [detail](Detail) on request, since together they would multiply the states.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

/// A proof is always right. So is "no proof", unless it is provisional and the waits had no roles.
pub const RIGHT: &str = "right answers";
/// Only the waits inside a ring that waits for nothing outside it are told `unresolved`.
pub const ONLY_RINGS: &str = "only rings are told";
/// No goal is expanded twice while some scope outside the goals waits.
pub const ONCE: &str = "each goal is expanded once";
/// What rests on an unresolved wait is never passed on as final.
pub const MARKED: &str = "provisional results say so";
/// When nothing more can happen, the job is done.
pub const ENDS: &str = "the job ends";

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct SharedModel {
    /// How many goals there are.
    pub goals: u8,
    /// How many edges a graph has at most.
    pub edges: u32,
    /// How many scopes wait from outside: one or two.
    pub roots: u8,
    /// Whether waits are alternatives and premises, so that the first that decides cancels its scope.
    pub has_roles: bool,
    /// What else can happen.
    pub detail: Detail,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// What is modelled beside waits and rings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    /// The graph always knows what is wanted, and has every lemma at hand.
    Nothing,
    /// It [learns](crate::needs) late what is wanted. It recalls a goal that is not by a message, which
    /// may come too late, and whose answer may find the goal wanted again, or dropped.
    Parking,
    /// A lemma goes to disk at any moment, its key is forgotten at another, and a wait for it is answered
    /// only after a read. The whole job may be cancelled, and its lemmas stay.
    Lemmas,
}

/// Ways to get it wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A wait gives back its share of its scope before the graph has it.
    WaitHoldsNoShare,
    /// A node counts as blocked though a part of it is open.
    RunningCountsAsBlocked,
    /// Whoever waits for a ring is told too.
    TellsUpstream,
    /// A ring is told though it also waits for something that is running.
    TellsRingWithAWayOut,
    /// Nobody looks for rings.
    RingsNotSought,
    /// A result that rests on `unresolved` is shared as final.
    UnresolvedIsFinal,
    /// A goal is dropped as soon as any of its waiters is cancelled.
    CancelTakesGoal,
    /// A goal is dropped as soon as its last waiter is cancelled.
    DropsWhatIsNotWanted,
    /// A goal that is dropped keeps its mark, with the results that it has so far.
    SharesPartOfResults,
    /// Goals that are set aside are kept when the last scope outside has closed.
    KeepsGoalsAfterTheSearch,
    /// A goal is taken back though a worker has had its task.
    TakesBackWhatHasRun,
    /// The part of a goal that was taken back closes as if its task had run.
    TakenBackCountsAsRun,
    /// A goal that has not started counts as blocked, like one that waits for its ring.
    ParkedCountsAsBlocked,
    /// A parked goal has no part and no edge, and so is taken for finished.
    ParkedCountsAsFinished,
    /// The graph takes a goal for unstarted as soon as it has sent for it.
    RecallCannotFail,
    /// A recall takes any task of the goal, even its continuation.
    RecallTakesContinuation,
    /// A recalled task gives back its share of its part before the graph has it.
    RecalledHoldsNoShare,
    /// A recalled task is dropped if its goal is wanted again by the time it comes.
    RecalledIsLost,
    /// A goal whose key is still in memory is taken for unfinished.
    TrustsStaleKey,
    /// Only the lemmas in memory are looked up.
    LemmaOnDiskMissed,
    /// A lemma on disk does not say that it is provisional.
    DiskForgetsProvisional,
    /// A wait gives back its share of its scope while its lemma is read.
    ReadHoldsNoShare,
    /// The parts that the job's cancellation empties finish their goals.
    CutShortIsLemma,
}

/// A goal of the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Rule {
    is_and: bool,
    /// A bit for each goal that it waits for.
    successors: u8,
}

/// Names a node. The second number counts the times that the goal was dropped before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Id {
    /// A scope outside the goals, which waits for the goal of the same number.
    Root(u8),
    /// A goal.
    Goal(u8, u8),
    /// The scope that a goal's task opens.
    Scope(u8, u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Outcome {
    is_proved: bool,
    is_provisional: bool,
    /// The truth about that, which only the check knows.
    rests_on_ring: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// How many accounts with tasks of this node are open.
    parts: u8,
    /// The goals that it waits for, and the scope nested in it.
    edges: BTreeSet<Id>,
    outcome: Outcome,
    /// What the graph believes.
    is_wanted: bool,
    is_unstarted: bool,
    /// Whether it has been sent for since it was last queued.
    is_recalled: bool,
    is_cancelled: bool,
    is_dropped: bool,
}

/// A task, or a message for the graph. Each holds a share of the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Work {
    /// The task that opens this scope.
    Open(Id),
    /// The continuation of a goal's scope, and whether it finds a proof.
    Conclude(Id, bool),
    /// A scope's continuation, on its way to the graph with a share of the enclosing scope.
    Lift(Id),
    /// A wait, with a share of its scope.
    Wait(Id, u8),
    /// A part of the node has closed. That of a continuation says whether it has a proof.
    Closed(Id, Option<bool>),
    /// Asks for a goal's task, from whoever has it.
    Recall(Id),
    /// That task on its way back, with its share of the goal's part.
    Unstarted(Id),
    /// A wait whose lemma is being read, with a share of its scope.
    Read(Id, u8),
}

/// Everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    rules: Vec<Rule>,
    work: BTreeSet<Work>,
    nodes: BTreeMap<Id, Node>,
    finished: BTreeMap<u8, Outcome>,
    on_disk: BTreeSet<u8>,
    /// Finished goals whose keys still name the nodes that they had.
    stale_keys: BTreeSet<u8>,
    drops: BTreeMap<u8, u8>,
    /// What the search for rings has seen so far, each at its own moment.
    seen: BTreeMap<Id, BTreeSet<Id>>,
    expanded: BTreeSet<u8>,
    broken: Option<&'static str>,
    is_unmarked: bool,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A task runs, or a message arrives.
    Do(Work),
    /// The search for rings looks at a node.
    Look(Id),
    /// The second scope outside is cancelled.
    Cancel,
    /// A goal's task is taken back from the queue.
    TakeBack(u8),
    /// The graph works out what is wanted.
    Settle,
    /// A lemma goes to disk.
    Spill(u8),
    /// A finished goal's key leaves the graph.
    ForgetKey(u8),
    /// The whole job is cancelled.
    CancelJob,
}

impl State {
    /// The oracle: the goals that have a finite proof, as bits.
    fn provable(&self) -> u8 {
        self.rules.iter().fold(0, |proved, _| {
            let holds = |Rule { is_and, successors }: Rule| match is_and {
                true => successors & !proved == 0,
                false => successors & proved != 0,
            };
            (0..).zip(&self.rules).map(|(n, &rule)| u8::from(holds(rule)) << n).sum()
        })
    }

    fn rule(&self, scope: Id) -> Rule {
        match scope {
            Id::Root(goal) => Rule { is_and: false, successors: 1 << goal },
            Id::Goal(goal, _) | Id::Scope(goal, _) => self.rules[goal as usize],
        }
    }

    fn goal(&self, goal: u8) -> Id {
        Id::Goal(goal, self.drops.get(&goal).copied().unwrap_or(0))
    }

    fn node(&mut self, id: Id) -> &mut Node {
        self.nodes.get_mut(&id).expect("a node stays while anything names it")
    }

    fn edges(&self) -> BTreeMap<Id, BTreeSet<Id>> {
        self.nodes.iter().map(|(&id, node)| (id, node.edges.clone())).collect()
    }

    fn roots(&self) -> impl Iterator<Item = Id> {
        self.nodes.keys().copied().filter(|id| matches!(id, Id::Root(_)))
    }

    /// The nodes that are wrong about being wanted.
    fn unsettled(&self) -> Vec<Id> {
        let mut wanted = reach(&self.edges(), self.roots());
        wanted.extend(self.roots());
        let wrong = self.nodes.iter().filter(|(id, node)| node.is_wanted != wanted.contains(id));
        wrong.map(|(&id, _)| id).collect()
    }

    fn settle(&mut self) {
        self.unsettled().into_iter().for_each(|id| self.node(id).is_wanted ^= true);
    }

    /// Whether the node is in a ring of blocked nodes that waits for nothing outside it.
    fn is_deadlocked(&self, id: Id) -> bool {
        let edges = self.edges();
        let is_stuck = |to: &Id| reach(&edges, [*to]).contains(&id) && self.nodes[to].parts == 0;
        let ring = reach(&edges, [id]);
        !ring.is_empty() && ring.iter().all(is_stuck)
    }
}

/// What is one or more edges away.
fn reach(edges: &BTreeMap<Id, BTreeSet<Id>>, from: impl IntoIterator<Item = Id>) -> BTreeSet<Id> {
    let (mut reached, mut next) = (BTreeSet::new(), Vec::from_iter(from));
    while let Some(id) = next.pop() {
        next.extend(edges.get(&id).into_iter().flatten().filter(|&&to| reached.insert(to)));
    }
    reached
}

fn parent(scope: Id) -> Option<Id> {
    if let Id::Scope(goal, drops) = scope { Some(Id::Goal(goal, drops)) } else { None }
}

impl SharedModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// A wait stays aside until its scope is in the graph, and an account closes when no share is out.
    fn is_possible(&self, state: &State, work: Work) -> bool {
        let holds = |other: &Work, id| match *other {
            Work::Wait(scope, _) => scope == id && !self.has(Flaw::WaitHoldsNoShare),
            Work::Lift(scope) => scope == id || parent(scope) == Some(id),
            Work::Read(scope, _) => scope == id && !self.has(Flaw::ReadHoldsNoShare),
            Work::Unstarted(goal) => goal == id && !self.has(Flaw::RecalledHoldsNoShare),
            _ => false,
        };
        match work {
            Work::Wait(scope, _) => state.nodes.contains_key(&scope),
            Work::Closed(id, _) => !state.work.iter().any(|other| holds(other, id)),
            _ => true,
        }
    }

    fn perform(&self, state: &mut State, work: Work) {
        match work {
            Work::Open(scope) => {
                if let Some(goal @ Id::Goal(n, _)) = parent(scope) {
                    if !state.node(goal).is_dropped && !state.expanded.insert(n) {
                        state.broken = Some(ONCE);
                    }
                    state.work.insert(Work::Closed(goal, None));
                }
                let successors = state.rule(scope).successors;
                let waits = (0..self.goals).filter(|goal| successors >> goal & 1 == 1);
                state.work.extend(waits.map(|goal| Work::Wait(scope, goal)));
                state.work.extend([Work::Lift(scope), Work::Closed(scope, None)]);
            }
            Work::Conclude(goal, is_proved) => {
                _ = state.work.insert(Work::Closed(goal, Some(is_proved)))
            }
            Work::Lift(scope) => {
                let is_dropped = parent(scope).is_some_and(|goal| state.node(goal).is_dropped);
                let outcome = Outcome { is_proved: state.rule(scope).is_and, ..Outcome::default() };
                state
                    .nodes
                    .insert(scope, Node { parts: 1, is_dropped, outcome, ..Node::default() });
                if let Some(goal) = parent(scope).filter(|_| !is_dropped) {
                    state.node(goal).edges.insert(scope);
                }
            }
            Work::Wait(scope, _) | Work::Read(scope, _)
                if state.nodes.get(&scope).is_none_or(|it| it.is_cancelled || it.is_dropped) => {}
            Work::Wait(scope, goal) => self.wait(state, scope, goal),
            Work::Read(scope, goal) => {
                let mut outcome = state.finished[&goal];
                outcome.is_provisional &= !self.has(Flaw::DiskForgetsProvisional);
                self.answer(state, scope, outcome);
            }
            Work::Recall(id) => {
                let is_taken = |work: &&Work| match **work {
                    Work::Open(scope) => parent(scope) == Some(id),
                    Work::Conclude(of, _) => of == id && self.has(Flaw::RecallTakesContinuation),
                    _ => false,
                };
                if let Some(&task) = state.work.iter().find(is_taken) {
                    state.work.remove(&task);
                    state.work.extend([Work::Unstarted(id), Work::Closed(id, None)]);
                }
            }
            Work::Unstarted(id) => {
                if let Some(node) = state.nodes.get_mut(&id).filter(|node| !node.is_dropped) {
                    node.is_unstarted = !(self.has(Flaw::RecalledIsLost) && node.is_wanted);
                }
            }
            Work::Closed(id, is_proved) => {
                state.node(id).parts -= 1;
                state.node(id).outcome.is_proved |= is_proved == Some(true);
            }
        }
    }

    fn wait(&self, state: &mut State, scope: Id, goal: u8) {
        let (id, is_on_disk) = (state.goal(goal), state.on_disk.contains(&goal));
        let is_missed = is_on_disk && self.has(Flaw::LemmaOnDiskMissed);
        match state.finished.get(&goal).filter(|_| !is_missed) {
            Some(_) if self.has(Flaw::TrustsStaleKey) && state.stale_keys.contains(&goal) => {
                state.node(scope).edges.insert(id);
            }
            Some(_) if is_on_disk => _ = state.work.insert(Work::Read(scope, goal)),
            Some(&outcome) => self.answer(state, scope, outcome),
            None => {
                state.nodes.entry(id).or_insert(Node { is_unstarted: true, ..Node::default() });
                state.node(scope).edges.insert(id);
            }
        }
    }

    fn answer(&self, state: &mut State, scope: Id, answer: Outcome) {
        let is_decisive = answer.is_proved != state.rule(scope).is_and;
        let outcome = &mut state.node(scope).outcome;
        outcome.is_provisional |= answer.is_provisional;
        outcome.rests_on_ring |= answer.rests_on_ring;
        if is_decisive {
            outcome.is_proved = answer.is_proved;
            if self.has_roles {
                self.cancel(state, scope);
            }
        }
    }

    fn cancel(&self, state: &mut State, scope: Id) {
        state.node(scope).is_cancelled = true;
        for goal in std::mem::take(&mut state.node(scope).edges) {
            let is_last = !state.nodes.values().any(|node| node.edges.contains(&goal));
            if self.has(Flaw::CancelTakesGoal) || self.has(Flaw::DropsWhatIsNotWanted) && is_last {
                self.drop_node(state, goal);
            }
        }
    }

    fn drop_node(&self, state: &mut State, id: Id) {
        let Some(node) = state.nodes.get_mut(&id).filter(|node| !node.is_dropped) else { return };
        (node.is_dropped, node.is_unstarted) = (true, false);
        node.edges.clear();
        if let Id::Goal(goal, drops) = id {
            if self.has(Flaw::SharesPartOfResults) {
                state.finished.insert(goal, node.outcome);
            }
            state.drops.insert(goal, drops + 1);
            self.drop_node(state, Id::Scope(goal, drops));
        }
    }

    /// Does all that follows within the graph. Only what it takes for wanted starts.
    fn review(&self, state: &mut State) {
        loop {
            if self.detail != Detail::Parking {
                state.settle();
            }
            let is_due = |(id, node): &(&Id, &Node)| {
                let is_parked = node.is_unstarted && !self.has(Flaw::ParkedCountsAsFinished);
                let starts_nothing = matches!(id, Id::Goal(..)) && !is_parked;
                let may = node.is_wanted || node.is_dropped || starts_nothing;
                node.parts == 0 && node.edges.is_empty() && may
            };
            let Some((&id, _)) = state.nodes.iter().find(is_due) else { break };
            self.complete(state, id);
        }
        // The graph cannot know whether a goal has started.
        for (&id, node) in state.nodes.iter_mut().filter(|_| self.detail == Detail::Parking) {
            let is_out = matches!(id, Id::Goal(..)) && node.parts > 0 && !node.is_unstarted;
            if is_out && !node.is_wanted && !std::mem::replace(&mut node.is_recalled, true) {
                state.work.insert(Work::Recall(id));
                node.is_unstarted = self.has(Flaw::RecallCannotFail) && !node.is_dropped;
            }
        }
    }

    /// Drops the job's tasks, and its graph with them. What is left is its lemmas.
    fn cancel_job(&self, state: &mut State) {
        for work in std::mem::take(&mut state.work) {
            if let Work::Open(Id::Scope(goal, drops)) = work
                && self.has(Flaw::CutShortIsLemma)
            {
                self.perform(state, Work::Closed(Id::Goal(goal, drops), None));
                self.review(state);
            }
        }
        let (rules, finished, broken) = (state.rules.clone(), state.finished.clone(), state.broken);
        *state = State { rules, finished, broken, ..State::default() };
    }

    fn complete(&self, state: &mut State, id: Id) {
        let node = state.nodes.remove(&id).expect("it was just found");
        match id {
            _ if node.is_dropped => {}
            Id::Goal(goal, drops) if node.is_unstarted && node.is_wanted => {
                state.nodes.insert(id, Node { parts: 1, is_wanted: true, ..Node::default() });
                state.work.insert(Work::Open(Id::Scope(goal, drops)));
            }
            Id::Goal(goal, _) => {
                self.judge(state, goal, node.outcome);
                state.finished.insert(goal, node.outcome);
                state.stale_keys.extend((self.detail == Detail::Lemmas).then_some(goal));
                for waiter in Vec::from_iter(state.nodes.keys().copied()) {
                    if state.node(waiter).edges.remove(&id) {
                        self.answer(state, waiter, node.outcome);
                    }
                }
            }
            Id::Scope(goal, drops) => {
                let parent = state.node(Id::Goal(goal, drops));
                parent.edges.remove(&id);
                parent.parts += 1;
                parent.outcome.is_provisional |= node.outcome.is_provisional;
                parent.outcome.rests_on_ring |= node.outcome.rests_on_ring;
                state.work.insert(Work::Conclude(Id::Goal(goal, drops), node.outcome.is_proved));
            }
            Id::Root(goal) => {
                if node.outcome.is_proved || !node.is_cancelled {
                    self.judge(state, goal, node.outcome);
                }
                if state.roots().next().is_none() && !self.has(Flaw::KeepsGoalsAfterTheSearch) {
                    (0..self.goals).for_each(|goal| self.drop_node(state, state.goal(goal)));
                    state.expanded.retain(|goal| state.finished.contains_key(goal));
                }
            }
        }
    }

    fn judge(&self, state: &mut State, goal: u8, outcome: Outcome) {
        let may_miss = outcome.is_provisional && !outcome.is_proved && !self.has_roles;
        if outcome.is_proved != (state.provable() >> goal & 1 == 1) && !may_miss {
            state.broken = Some(RIGHT);
        }
        state.is_unmarked |= outcome.rests_on_ring && !outcome.is_provisional;
    }

    fn is_blocked(&self, state: &State, id: Id) -> bool {
        state.nodes.get(&id).is_some_and(|node| {
            !node.edges.is_empty() && (node.parts == 0 || self.has(Flaw::RunningCountsAsBlocked))
        })
    }

    /// The task of a goal that can be taken back.
    fn queued(&self, state: &State, goal: u8) -> Option<Work> {
        let id @ Id::Goal(_, drops) = state.goal(goal) else { return None };
        let task = Work::Open(Id::Scope(goal, drops));
        let has_run = self.has(Flaw::TakesBackWhatHasRun) && state.expanded.contains(&goal);
        let is_started = state.nodes.get(&id).is_some_and(|node| !node.is_unstarted);
        (is_started && (state.work.contains(&task) || has_run)).then_some(task)
    }

    /// The goal's part closes afterwards, in its own time.
    fn take_back(&self, state: &mut State, goal: u8) {
        let (id, task) = (state.goal(goal), self.queued(state, goal).expect("it was offered"));
        if state.work.remove(&task) {
            state.work.insert(Work::Closed(id, None));
        }
        state.node(id).is_unstarted = !self.has(Flaw::TakenBackCountsAsRun);
    }

    /// The search gives up at the first node that is not blocked. It trusts what it saw earlier.
    fn look(&self, state: &mut State, id: Id) {
        if self.is_blocked(state, id) {
            state.seen.insert(id, state.nodes[&id].edges.clone());
        } else if self.has(Flaw::TellsRingWithAWayOut)
            || self.has(Flaw::ParkedCountsAsBlocked)
                && state.nodes.get(&id).is_some_and(|node| node.is_unstarted)
        {
            state.seen.values_mut().for_each(|edges| _ = edges.remove(&id));
        } else {
            state.seen.clear();
        }
        if unseen(state).is_some() {
            return;
        }
        let seen = std::mem::take(&mut state.seen);
        let is_told = |&&id: &&Id| {
            let comes_back = |&to: &Id| reach(&seen, [to]).contains(&id);
            self.has(Flaw::TellsUpstream) || reach(&seen, [id]).iter().all(comes_back)
        };
        // The whole ring is gone if its goals were dropped meanwhile.
        let is_live = |id: &&Id| state.nodes.get(id).is_some_and(|node| !node.is_dropped);
        let ring: Vec<_> = seen.keys().filter(is_told).filter(is_live).copied().collect();
        if !ring.iter().all(|&id| state.is_deadlocked(id)) {
            state.broken = Some(ONLY_RINGS);
        }
        for scope in ring.into_iter().filter(|id| !matches!(id, Id::Goal(..))) {
            state.node(scope).edges.clear();
            let is_provisional = !self.has(Flaw::UnresolvedIsFinal);
            self.answer(
                state,
                scope,
                Outcome { is_proved: false, is_provisional, rests_on_ring: true },
            );
        }
    }
}

fn unseen(state: &State) -> Option<Id> {
    state.seen.values().flatten().copied().find(|id| !state.seen.contains_key(id))
}

impl Model for SharedModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let bits = self.goals + 1;
        let rules = |graph: u32| {
            let rule = |goal: u8| graph >> (goal * bits) & ((1 << bits) - 1);
            let rule =
                |goal| Rule { is_and: rule(goal) & 1 == 1, successors: rule(goal) as u8 >> 1 };
            Vec::from_iter((0..self.goals).map(rule))
        };
        let edges = |rules: &[Rule]| rules.iter().map(|it| it.successors.count_ones()).sum::<u32>();
        let work = BTreeSet::from_iter((0..self.roots).map(|root| Work::Open(Id::Root(root))));
        let graphs = (0..1 << (self.goals * bits)).map(rules).filter(|it| edges(it) <= self.edges);
        graphs.map(|rules| State { rules, work: work.clone(), ..State::default() }).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let possible = state.work.iter().filter(|&&work| self.is_possible(state, work));
        actions.extend(possible.map(|&work| Action::Do(work)));
        if state.nodes.get(&Id::Root(1)).is_some_and(|root| !root.is_cancelled) {
            actions.push(Action::Cancel);
        }
        let queued = (0..self.goals).filter(|&goal| self.queued(state, goal).is_some());
        actions.extend(queued.map(Action::TakeBack));
        actions.extend((!state.unsettled().is_empty()).then_some(Action::Settle));
        if self.detail == Detail::Lemmas && !state.nodes.is_empty() {
            let in_memory = state.finished.keys().filter(|goal| !state.on_disk.contains(goal));
            actions.extend(in_memory.copied().map(Action::Spill));
            actions.extend(state.stale_keys.iter().copied().map(Action::ForgetKey));
            actions.push(Action::CancelJob);
        }
        match unseen(state) {
            Some(id) => actions.push(Action::Look(id)),
            None if self.has(Flaw::RingsNotSought) => {}
            // Every ring has a goal in it.
            None => {
                let goals = (0..self.goals).map(|goal| state.goal(goal));
                let starts = goals.filter(|&id| self.is_blocked(state, id));
                actions.extend(starts.map(Action::Look));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.broken.is_none().then(|| before.clone())?;
        match action {
            Action::Do(work) => {
                state.work.remove(&work);
                self.perform(&mut state, work);
            }
            Action::Look(id) => self.look(&mut state, id),
            Action::TakeBack(goal) => self.take_back(&mut state, goal),
            Action::Cancel => self.cancel(&mut state, Id::Root(1)),
            Action::Settle => state.settle(),
            Action::Spill(goal) => _ = state.on_disk.insert(goal),
            Action::ForgetKey(goal) => _ = state.stale_keys.remove(&goal),
            Action::CancelJob => self.cancel_job(&mut state),
        }
        self.review(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RIGHT, |_, state: &State| state.broken != Some(RIGHT)),
            Property::always(ONLY_RINGS, |_, state: &State| state.broken != Some(ONLY_RINGS)),
            Property::always(ONCE, |_, state: &State| state.broken != Some(ONCE)),
            Property::always(MARKED, |_, state: &State| !state.is_unmarked),
            Property::always(ENDS, |model: &Self, state: &State| {
                let is_told = |&id| !model.has(Flaw::RingsNotSought) && state.is_deadlocked(id);
                state.nodes.is_empty()
                    || !state.unsettled().is_empty()
                    || state.work.iter().any(|&work| model.is_possible(state, work))
                    || state.nodes.keys().any(is_told)
            }),
        ]
    }
}
