//! The scopes that a bank is home to: accounts that run a task when their credit is all back.
//!
//! A task in a scope holds a share of it besides its share of the job. So counters, failures, turns
//! and the verdict are the job's, however deeply scopes nest.

use std::collections::{BTreeMap, BTreeSet};

use allback_credit::{Ledger, Share};
use allback_protocol::limits::{FRONTIER_LEVEL_BYTES, Limit, MAX_RESULTS_BYTES};
use allback_protocol::scope::Closing;
use allback_protocol::task::{Members, Place};
use allback_protocol::{AccountId, BankId, ScopeId};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::arrears::Allowance;
use super::footprints::{Footprint, Footprints};
use super::parcel::{Ending, Failure, Parcel};
use super::results::Results;
use super::shared::Step;
use super::task::{Placed, Task};

/// Ending a scope takes about as long as dropping this many tasks.
const SCOPE_UNITS: usize = 4;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Scopes {
    pub open: BTreeMap<ScopeId, Scope>,
    /// Each scope that has a continuation, under that task's job and under its scope.
    within: BTreeSet<(AccountId, ScopeId)>,
    /// Of the scopes that have a continuation.
    footprints: Footprints,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Scope {
    /// It holds a share of the enclosing scope. It is gone once it is certain not to run.
    pub continuation: Option<Task>,
    pub results: Results,
    ending: Option<Ending>,
    /// Whether its results go to a [graph of waits](super::shared), which has what follows it.
    is_part: bool,
}

/// The scopes whose members are being placed, outermost first, with how many are still to come.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Opening(Vec<(Share, u32)>);

impl Opening {
    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.0.iter().map(|(share, _)| share)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// No more members come, whatever their worker said.
    pub fn end(&mut self, ledger: &mut Ledger) {
        self.0.drain(..).for_each(|(share, _)| ledger.give_back(share));
    }

    /// Moves the next child into the innermost scope.
    pub fn enclose(&mut self, task: &mut Task, ledger: &mut Ledger) {
        let Some((scope, members)) = self.0.last_mut() else { return };
        let left = task.enter_scope(ledger.split_among(scope, members.saturating_add(1)));
        left.into_iter().for_each(|share| ledger.give_back(share));
        self.0.iter_mut().for_each(|(_, members)| *members = members.saturating_sub(1));
        while let Some((share, _)) = self.0.pop_if(|(_, members)| *members == 0) {
            ledger.give_back(share);
        }
    }
}

impl Scope {
    fn before(continuation: Task) -> Scope {
        let (results, ending, is_part) = Default::default();
        Scope { continuation: Some(continuation), results, ending, is_part }
    }

    /// The size of its continuation and its results.
    pub fn bytes(&self) -> usize {
        self.results.bytes() + self.continuation.as_ref().map_or(0, |task| task.payload.len())
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.continuation.iter().flat_map(Task::shares).chain(self.results.shares())
    }
}

impl Scopes {
    /// Gives up a scope, with its continuation and results.
    pub fn remove(&mut self, id: ScopeId) -> Option<Scope> {
        let continuation = self.take_continuation(id);
        Some(Scope { continuation, ..self.open.remove(&id)? })
    }

    pub fn contains(&self, scope: ScopeId) -> bool {
        self.open.contains_key(&scope)
    }

    pub fn remembered(&self) -> usize {
        self.open.len() + self.within.len() + self.footprints.total()
    }

    pub fn footprints(&self) -> &Footprints {
        &self.footprints
    }

    /// One of the continuations that belong to a job or scope.
    pub fn first_continuation(&mut self, outer: AccountId) -> Option<&mut Task> {
        let id = self.first_within(outer)?;
        self.open.get_mut(&id)?.continuation.as_mut()
    }

    fn first_within(&self, outer: AccountId) -> Option<ScopeId> {
        let first = self.within.range((outer, ScopeId::new(BankId::FIRST, 0))..).next();
        first.filter(|(found, _)| *found == outer).map(|&(_, id)| id)
    }

    fn take_continuation(&mut self, id: ScopeId) -> Option<Task> {
        let scope = self.open.get_mut(&id)?;
        let task = scope.continuation.take()?;
        self.footprints.remove(footprint(&task, scope.results.bytes()));
        enclosing(&task).for_each(|account| _ = self.within.remove(&(account, id)));
        Some(task)
    }
}

fn footprint(continuation: &Task, result_bytes: usize) -> Footprint {
    let (job, bytes) = continuation.footprint();
    (job, FRONTIER_LEVEL_BYTES + bytes + result_bytes)
}

fn enclosing(task: &Task) -> impl Iterator<Item = AccountId> + use<> {
    task.scope().into_iter().chain([task.job()])
}

impl Bank {
    /// Places children in the order of their spawning, and opens the scopes among them.
    pub(super) fn place_children(
        &mut self,
        children: impl IntoIterator<Item = Placed>,
        opening: &mut Opening,
    ) {
        for (place, mut task) in children {
            opening.enclose(&mut task, &mut self.ledger);
            match place {
                Place::After(Members(0)) => {
                    let scope = self.open_scope(task);
                    self.ledger.give_back(scope);
                }
                Place::After(Members(members)) => opening.0.push((self.open_scope(task), members)),
                place => self.place(place, task),
            }
        }
    }

    fn open_scope(&mut self, mut continuation: Task) -> Share {
        let share = self.ledger.open();
        continuation.since = self.events.now();
        self.keep_scope(share.account(), Scope::before(continuation));
        share
    }

    pub(super) fn keep_scope(&mut self, id: ScopeId, scope: Scope) {
        for account in scope.continuation.iter().flat_map(enclosing) {
            self.scopes.within.insert((account, id));
            self.cancelled.get(&account).inspect(|&&account| self.unswept.add(account));
        }
        if let Some(continuation) = &scope.continuation {
            self.scopes.footprints.add(footprint(continuation, scope.results.bytes()));
        }
        self.scopes.open.insert(id, scope);
    }

    /// The continuation must not run on the results that the scope has, so its job fails.
    pub(super) fn fail_scope(&mut self, id: ScopeId, error: String) {
        let Some(scope) = self.scopes.open.get_mut(&id) else { return };
        scope.ending = Some(Ending::Abandoned);
        if let Some(continuation) = &mut scope.continuation {
            let failure = Some(Failure { errors: 0, error });
            let job = self.ledger.split(&mut continuation.job);
            self.send_home(Parcel { failure, ..Parcel::empty(job) });
        }
    }

    /// Files a parcel's contents, and only then takes its share back.
    pub(super) fn file_for_scope(&mut self, parcel: Parcel) {
        let id = parcel.share.account();
        let scope = self.scopes.open.get_mut(&id).expect("the caller found it");
        let (Some(continuation), None | Some(Ending::Cancelled)) =
            (&mut scope.continuation, scope.ending)
        else {
            return parcel.discard(&mut self.ledger);
        };
        let results = Results::new(parcel.outputs, parcel.tables);
        self.scopes.footprints.add((continuation.job(), results.bytes()));
        scope.results.append(results);
        scope.ending = scope.ending.max(parcel.ending);
        self.ledger.give_back(parcel.share);

        if scope.results.bytes() > MAX_RESULTS_BYTES || parcel.has_overflowed {
            scope.ending = Some(Ending::Abandoned);
            let failure = Parcel::over_limit(continuation, Limit::ScopeResults, &mut self.ledger);
            self.send_home(failure);
        } else if parcel.ending == Some(Ending::Cancelled) && !self.cancelled.contains(&id) {
            self.cancel(id);
        }
    }

    /// Drops the continuations that wait here and belong to a cancelled job or scope.
    pub(super) fn drop_continuations(&mut self, cancelled: AccountId, allowance: &mut Allowance) {
        while !allowance.is_spent()
            && let Some(id) = self.scopes.first_within(cancelled)
        {
            let task = self.scopes.take_continuation(id).expect("it was just found");
            allowance.spend(SCOPE_UNITS, task.footprint().1);
            // A job's cancellation reaches its tasks at every depth by itself.
            if !self.cancelled.contains(&task.job()) && !self.cancelled.contains(&id) {
                self.cancel(id);
            }
            self.drop_task(task);
        }
    }

    /// The scope's account has closed: its continuation becomes a task like any other.
    pub(super) fn queue_continuation(&mut self, id: ScopeId) {
        let Scope { continuation, results, ending, is_part } =
            self.scopes.remove(id).expect("the caller found it");
        let was_cancelled = ending.is_some();
        match continuation {
            Some(task) if ending == Some(Ending::Abandoned) => {
                results.discard(&mut self.ledger);
                self.drop_task(task);
            }
            Some(Task { job, .. }) if is_part => {
                self.tell_graph(Step::Closed { part: id, job, results, was_cancelled })
            }
            Some(mut task) => {
                results.hand_to(&mut task, Closing { was_cancelled, ..Closing::default() });
                self.place_here(Place::Anywhere, task);
            }
            None => results.discard(&mut self.ledger),
        }
    }

    /// Makes a scope a part, unless it is one. Says no if its continuation is certain not to run.
    pub(super) fn lift(&mut self, id: ScopeId) -> bool {
        match self.scopes.open.get(&id) {
            Some(Scope { continuation: Some(_), is_part: false, .. }) => {}
            scope => return scope.is_some_and(|scope| scope.continuation.is_some()),
        }
        let mut scope = self.scopes.remove(id).expect("it was just found");
        let mut continuation = scope.continuation.take().expect("it was just found");
        let stand_in = Some(self.stand_in(&mut continuation));
        self.keep_scope(id, Scope { continuation: stand_in, is_part: true, ..scope });
        self.shared.route(Step::Lift { scope: id, continuation });
        true
    }

    /// Keeps the part that `first` has been put in.
    pub(super) fn open_part(&mut self, id: ScopeId, first: &mut Task) {
        let stand_in = self.stand_in(first);
        self.keep_scope(id, Scope { is_part: true, ..Scope::before(stand_in) });
    }

    /// What a part has in place of a continuation: a task that never runs, and holds a share of the job.
    fn stand_in(&mut self, of: &mut Task) -> Task {
        let job = self.ledger.split(&mut of.job);
        let first = Task::first(job, of.kind, Vec::new(), &[], of.born);
        Task { depth: of.depth, since: self.events.now(), ..first }
    }
}
