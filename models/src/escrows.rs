//! Escrows among scopes, with putters that die (journal/escrows.md).
//!
//! `Root` is the only member of a scope that `End` follows. It puts a table, spawns `Link`, and opens a scope of `Leaf` that
//! `Then` follows. `Link` puts another, and spawns `Tip`. So there is an escrow in a scope, and in it a scope and an escrow.
//! Each task counts itself, emits one result, and reads all the tables of its ancestors.
//!
//! Any task may be at any bank, which may hear of a fate at any later time. So each step that needs such news is possible
//! from then on, and never forced. Credit is exact: an account closes when nothing names it.
//! Reports arrive at once: one on its way holds its shares, and so could only put off a closing.

use stateright::{Model, Property};

/// At the verdict each task has counted once.
pub const EXACT: &str = "counts are exact";
/// No continuation is queued with other than all of its results, or with marks that do not add up.
pub const WHOLE: &str = "continuations get all results";
/// Only a task that will be void names a table whose bytes are lost.
pub const NO_LOSS: &str = "no accepted task lacks a table";
/// Until the verdict, something can happen that is neither a save nor a death.
pub const NO_WAIT: &str = "the verdict waits for no save";

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct EscrowModel {
    /// How many putters may die before their save.
    pub deaths: u8,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get it wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The members of a scope inside an escrow count straight to the job.
    InnerScopeLeaks,
    /// Results for a scope outside an escrow do not wait in it.
    ResultsSkipEscrow,
    /// An escrow is firm once its own table is saved.
    FirmIgnoresOuter,
    /// A save that is recorded after the void makes the escrow firm.
    LateSaveCounts,
    /// A void member leaves a scope inside its escrow without a warning.
    NoWarning,
    /// It warns the scope outside too.
    WarnsOuterScope,
    /// A paid escrow skips the one around it.
    PaysJob,
    /// An escrow ends only by a save or a death.
    NeverPaid,
    /// An escrow outlives the void of the one around it.
    VoidSparesInner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Root,
    Link,
    Tip,
    Leaf,
    Then,
    End,
}

const KINDS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Task {
    kind: Kind,
    scope: Option<usize>,
    escrow: Option<usize>,
    has_own_scope: bool,
    /// A bit for each escrow whose table it reads.
    tables: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Report {
    /// It is for the job if it has none.
    scope: Option<usize>,
    escrow: Option<usize>,
    counted: Option<Kind>,
    results: u8,
    marks: i8,
    abandons: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fate {
    Open,
    Firm,
    Paid,
    Void,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Escrow {
    fate: Fate,
    /// It has shares only while the escrow is open.
    understudy: Task,
    held: Vec<Report>,
    is_saved: bool,
    is_putter_dead: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Scope {
    /// Until the scope closes.
    continuation: Option<Task>,
    results: u8,
    marks: i8,
    is_abandoned: bool,
}

/// Everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    tasks: Vec<Task>,
    /// Empty between steps.
    reports: Vec<Report>,
    escrows: Vec<Escrow>,
    scopes: Vec<Scope>,
    counts: [u8; KINDS],
    has_closed_in_part: bool,
}

/// Each names a task, escrow or scope by its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    Run(usize),
    Strip(usize),
    Drop(usize),
    Save(usize),
    Die(usize),
    Decide(usize, bool),
    Pay(usize),
    Close(usize),
}

impl Task {
    fn escrow_of_results(&self) -> Option<usize> {
        self.escrow.filter(|_| !self.has_own_scope)
    }
}

impl State {
    fn open_escrows(&self) -> impl Iterator<Item = &Escrow> {
        self.escrows.iter().filter(|it| it.fate == Fate::Open)
    }

    /// All that have shares.
    fn all_tasks(&self) -> impl Iterator<Item = Task> {
        let understudies = self.open_escrows().map(|it| it.understudy);
        let continuations = self.scopes.iter().filter_map(|it| it.continuation);
        self.tasks.iter().copied().chain(understudies).chain(continuations)
    }

    fn has_members(&self, escrow: usize) -> bool {
        self.all_tasks().any(|it| it.escrow == Some(escrow))
    }

    fn is_scope_in_use(&self, scope: usize) -> bool {
        let reports = self.open_escrows().flat_map(|it| &it.held);
        let scopes = self.all_tasks().map(|it| it.scope);
        scopes.chain(reports.map(|it| it.scope)).any(|it| it == Some(scope))
    }

    fn is_done(&self) -> bool {
        self.all_tasks().next().is_none()
    }

    fn fate(&self, escrow: Option<usize>) -> Option<Fate> {
        escrow.map(|it| self.escrows[it].fate)
    }

    fn lacks_table(&self, task: &Task) -> bool {
        let is_lost = |it: &Escrow| it.is_putter_dead && !it.is_saved;
        self.escrows.iter().enumerate().any(|(n, it)| task.tables >> n & 1 == 1 && is_lost(it))
    }

    /// Whether all the escrows around such a task are firm.
    fn is_accepted(&self, task: &Task) -> bool {
        self.fate(task.escrow).is_none_or(|fate| fate == Fate::Firm)
    }
}

impl EscrowModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn run(&self, state: &mut State, mut task: Task) {
        if let Kind::Root | Kind::Link = task.kind {
            // Its own mark goes, and that of the understudy comes. From here on it is as if that had run.
            let (id, fate, held) = (state.escrows.len(), Fate::Open, Vec::new());
            let (is_saved, is_putter_dead) = (false, false);
            state.escrows.push(Escrow { fate, understudy: task, held, is_saved, is_putter_dead });
            let tables = task.tables | 1 << id;
            task = Task { escrow: Some(id), has_own_scope: false, tables, ..task };
        }
        let children = match task.kind {
            Kind::Root => {
                let (scope, continuation) = (state.scopes.len(), Task { kind: Kind::Then, ..task });
                let leaf =
                    Task { kind: Kind::Leaf, scope: Some(scope), has_own_scope: true, ..task };
                state.scopes.push(Scope {
                    continuation: Some(continuation),
                    marks: 1,
                    ..Scope::default()
                });
                state.tasks.extend([Task { kind: Kind::Link, ..task }, leaf]);
                2
            }
            Kind::Link => {
                state.tasks.push(Task { kind: Kind::Tip, ..task });
                1
            }
            _ => 0,
        };
        let leaks = task.has_own_scope && self.has(Flaw::InnerScopeLeaks);
        let escrow = task.escrow.filter(|_| !leaks);
        state.reports.push(Report { escrow, counted: Some(task.kind), ..Report::default() });
        if task.scope.is_some() {
            let escrow = task.escrow_of_results().filter(|_| !self.has(Flaw::ResultsSkipEscrow));
            let (scope, results, marks) = (task.scope, 1, children - 1);
            state.reports.push(Report { scope, escrow, results, marks, ..Report::default() });
        }
    }

    /// Ends a member of a void escrow.
    fn drop_void(&self, state: &mut State, task: Task) {
        if task.has_own_scope && !self.has(Flaw::NoWarning) || self.has(Flaw::WarnsOuterScope) {
            state.reports.push(Report { scope: task.scope, abandons: true, ..Report::default() });
        }
    }

    fn deliver(&self, state: &mut State, report: Report) {
        match (report.escrow.map(|it| &mut state.escrows[it]), report.scope) {
            (Some(Escrow { fate: Fate::Open, held, .. }), _) => {
                held.push(report);
                held.sort();
            }
            (Some(Escrow { fate: Fate::Void, .. }), _) => {}
            (_, None) => report.counted.into_iter().for_each(|it| state.counts[it as usize] += 1),
            (_, Some(scope)) => {
                let scope = &mut state.scopes[scope];
                (scope.results, scope.marks) =
                    (scope.results + report.results, scope.marks + report.marks);
                scope.is_abandoned |= report.abandons;
            }
        }
    }

    /// Whether the escrow may now be found firm, or else void.
    fn may_decide(&self, state: &State, escrow: &Escrow, is_firm: bool) -> bool {
        let is_outer_firm =
            state.is_accepted(&escrow.understudy) || self.has(Flaw::FirmIgnoresOuter);
        let is_outer_void = state.fate(escrow.understudy.escrow) == Some(Fate::Void);
        match (escrow.fate, is_firm) {
            (Fate::Open, true) => escrow.is_saved && is_outer_firm,
            (Fate::Void, true) => escrow.is_saved && self.has(Flaw::LateSaveCounts),
            (Fate::Open, false) => {
                escrow.is_putter_dead && !escrow.is_saved
                    || is_outer_void && !self.has(Flaw::VoidSparesInner)
            }
            _ => false,
        }
    }

    fn end(&self, state: &mut State, id: usize, fate: Fate) {
        let escrow = &mut state.escrows[id];
        let (understudy, held) = (escrow.understudy, std::mem::take(&mut escrow.held));
        escrow.fate = fate;
        if fate == Fate::Void {
            // If the escrow around it is void, it is dropped like any other member.
            return state.tasks.push(understudy);
        }
        state.reports.extend(held.into_iter().map(|report| {
            let outer = if report.scope.is_some() {
                understudy.escrow_of_results()
            } else {
                understudy.escrow
            };
            Report {
                escrow: outer.filter(|_| fate == Fate::Paid && !self.has(Flaw::PaysJob)),
                ..report
            }
        }));
    }

    fn close(&self, state: &mut State, id: usize) {
        let Scope { continuation, results, marks, is_abandoned } =
            std::mem::take(&mut state.scopes[id]);
        let task = continuation.expect("it is open");
        if is_abandoned {
            return self.drop_void(state, task);
        }
        let all = if task.kind == Kind::Then { 1 } else { 4 };
        state.has_closed_in_part |= (results, marks) != (all, 0);
        state.tasks.push(task);
    }
}

impl Model for EscrowModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let end =
            Task { kind: Kind::End, scope: None, escrow: None, has_own_scope: false, tables: 0 };
        let scopes = vec![Scope { continuation: Some(end), marks: 1, ..Scope::default() }];
        vec![State {
            tasks: vec![Task { kind: Kind::Root, scope: Some(0), ..end }],
            scopes,
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut offer = |is_possible: bool, action| actions.extend(is_possible.then_some(action));
        for (n, task) in state.tasks.iter().enumerate() {
            offer(!state.lacks_table(task), Action::Run(n));
            offer(state.fate(task.escrow) == Some(Fate::Firm), Action::Strip(n));
            offer(state.fate(task.escrow) == Some(Fate::Void), Action::Drop(n));
        }
        let deaths = state.escrows.iter().filter(|it| it.is_putter_dead).count();
        for (n, escrow) in state.escrows.iter().enumerate() {
            let is_saving = escrow.fate == Fate::Open && !escrow.is_saved;
            // A save that was on its way may be recorded after its putter's death.
            let is_late =
                escrow.fate == Fate::Void && !escrow.is_saved && self.has(Flaw::LateSaveCounts);
            offer(is_saving || is_late, Action::Save(n));
            offer(
                is_saving && !escrow.is_putter_dead && deaths < self.deaths.into(),
                Action::Die(n),
            );
            for is_firm in [true, false] {
                offer(self.may_decide(state, escrow, is_firm), Action::Decide(n, is_firm));
            }
            let is_paid = escrow.fate == Fate::Open && !state.has_members(n);
            offer(is_paid && !self.has(Flaw::NeverPaid), Action::Pay(n));
        }
        for (n, scope) in state.scopes.iter().enumerate() {
            offer(scope.continuation.is_some() && !state.is_scope_in_use(n), Action::Close(n));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Run(n) => {
                next.tasks.remove(n);
                self.run(&mut next, state.tasks[n]);
            }
            Action::Strip(n) => (next.tasks[n].escrow, next.tasks[n].has_own_scope) = (None, false),
            Action::Drop(n) => {
                next.tasks.remove(n);
                self.drop_void(&mut next, state.tasks[n]);
            }
            Action::Save(n) => next.escrows[n].is_saved = true,
            Action::Die(n) => next.escrows[n].is_putter_dead = true,
            Action::Decide(n, is_firm) => {
                self.end(&mut next, n, if is_firm { Fate::Firm } else { Fate::Void })
            }
            Action::Pay(n) => self.end(&mut next, n, Fate::Paid),
            Action::Close(n) => self.close(&mut next, n),
        }
        next.tasks.sort();
        std::mem::take(&mut next.reports).into_iter().for_each(|it| self.deliver(&mut next, it));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACT, |_, state: &State| {
                !state.is_done() || state.counts == [1; KINDS]
            }),
            Property::always(WHOLE, |_, state: &State| !state.has_closed_in_part),
            Property::always(NO_LOSS, |_, state: &State| {
                state.all_tasks().all(|it| !state.lacks_table(&it) || !state.is_accepted(&it))
            }),
            Property::always(NO_WAIT, |model: &EscrowModel, state: &State| {
                let mut actions = Vec::new();
                model.actions(state, &mut actions);
                state.is_done()
                    || actions.iter().any(|it| !matches!(it, Action::Save(_) | Action::Die(_)))
            }),
            Property::sometimes(
                "the job ends after every death",
                |model: &EscrowModel, state: &State| {
                    let voids = state.escrows.iter().filter(|it| it.fate == Fate::Void).count();
                    state.is_done() && voids >= model.deaths.into()
                },
            ),
        ]
    }
}
