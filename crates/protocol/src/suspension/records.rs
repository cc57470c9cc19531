//! A suspended job: all that another cluster needs to go on with it.
//!
//! These records say nothing of banks, workers or credit. The ids in them are only names, by which they refer to each
//! other. They are stored with the names of their fields, and every later release must read them. So a new field needs
//! `#[serde(default)]`, and none may go or change its meaning. For any other change, raise the format in the copy's
//! manifest, and have the client convert older pages as it reads them. Banks know only the present form.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::bound::PROGRAM;
use crate::goal::GoalKey;
use crate::mark::Mark;
use crate::origins::Names;
use crate::scope::{Closing, Continuation, Piece, Role};
use crate::settings::JobSettings;
use crate::size::Needs;
use crate::status::SharedTally;
use crate::tables::Likeness;
use crate::task::{Counter, Family, Kind, Output, StickyKey, TableIds, Tally};
use crate::{ScopeId, TableId, codec, origins};

/// Some records of one sort: about a megabyte of them, or a single one that is larger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Page {
    /// There is exactly one.
    Job(Box<Job>),
    /// The job's results in their order, and the best offer to each of its bounds.
    Results(Vec<Output>),
    /// In the order in which they were made.
    Lemmas(Vec<Lemma>),
    /// The keys of unique tasks that have been accepted, each as [`GoalKey::to_bytes`] gives it.
    SeenKeys(#[serde(with = "serde_bytes")] Vec<u8>),
    /// In no order: one may come before the scope that it is in.
    Scopes(Vec<Scope>),
    /// In no order either.
    Nodes(Vec<Node>),
    /// The edges between those.
    Edges(Vec<Edge>),
    /// Which scopes are parts of which of those.
    Parts(Vec<Part>),
    /// The tasks that waited or ran.
    Tasks(Vec<Task>),
}

/// What a job's home keeps, but for its results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// The name that it was submitted under.
    pub name: String,
    /// What it was submitted with.
    pub first_task: FirstTask,
    /// Whether its lemmas outlast it.
    pub keeps_lemmas: bool,
    /// Whether a task that is given up is parked.
    pub parks: bool,
    /// Its owner, weight and deadline.
    #[serde(default)]
    pub settings: JobSettings,
    /// When it was submitted.
    pub submitted_unix_ms: u64,
    /// How long it has run. That decides for how long a task that fails is tried.
    pub age_ms: u64,
    /// The sum of the marks of all tasks that are in no scope, those of scopes and nodes included.
    pub marks: Mark,
    /// The runtime's counts.
    pub tally: Tally,
    /// What it has cost so far, in microseconds of a slot.
    #[serde(default)]
    pub slot_us: u64,
    /// The tasks' own counts.
    pub counters: BTreeMap<String, Counter>,
    /// What has come of its shared goals.
    pub shared: SharedTally,
    /// How often it has gone back to a backup.
    #[serde(default)]
    pub rewinds: u64,
    /// Its [era](crate::status::Protection::era), if it was protected.
    #[serde(default)]
    pub era: Option<u64>,
    /// What it had had of those, if it was protected.
    #[serde(default)]
    pub amendments: Amendments,
    /// Which of its cuts this is, if it was protected.
    #[serde(default)]
    pub serial: Option<CutSerial>,
    /// The ages of the last copies that it was resumed from, in order.
    #[serde(default)]
    pub resumed_at_ms: Vec<u64>,
}

/// A restored cluster has another id, so this tells whether a cut is of a history that a restore has undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutSerial {
    /// The id of the cluster that took it.
    pub cluster: u64,
    /// How many the job had had under that id, with this one.
    pub number: u64,
}

/// How often users have changed a protected job. One that goes back is given again what its backup lacks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Amendments {
    /// How many programs it has been given.
    pub programs: u64,
    /// How often its parked tasks were to run again.
    pub retries: u64,
}

/// Enough to tell a repeated submission from a different one. It never runs, and keeps no table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstTask {
    /// The name of its type.
    pub type_name: String,
    /// Its type.
    pub kind: Kind,
    /// The user's value, encoded.
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
    /// That of its tables.
    pub likeness: Option<Likeness>,
    /// Drawn at random as the job was submitted. It stays the same however often that is resumed.
    pub call: Option<u64>,
}

/// A task that has not finished. If it was running, that run does not count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    /// Its type.
    pub kind: Kind,
    /// The user's value, encoded.
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
    /// The tables that this refers to.
    pub tables: TableIds,
    /// The scope that it is a member of.
    pub scope: Option<ScopeId>,
    /// How many ancestors it has.
    pub depth: u32,
    /// As in a [`Label`](crate::task::Label).
    pub priority: i32,
    /// Likewise.
    pub family: Family,
    /// Drawn as it was spawned.
    pub mark: Mark,
    /// Most tasks have none.
    pub history: Option<Box<History>>,
}

/// What a task must not forget. It gets all of its tries anew, since those were on other machines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The names under which its runs have flushed. Those children must not be spawned again.
    pub flushed: BTreeSet<u64>,
    /// Those of them that a checkpoint has left behind, each with its [digest](crate::commit::ChildrenDigest::by_id).
    #[serde(default)]
    pub spent_names: Vec<(u64, u64)>,
    /// Their [other digests](crate::commit::ChildrenDigest::by_content), in the same order.
    #[serde(default)]
    pub spent_by_content: Vec<u64>,
    /// The kind by which workers decode it, if it is a first task in JSON that has flushed.
    pub json_kind: Option<Kind>,
    /// The version that flushed, if it is a shipped first task, or else zero.
    #[serde(default)]
    pub flushed_as: u32,
    /// Its slots, its memory, and whether it must run alone.
    pub needs: Needs,
    /// Whether it has been given up, and runs only to name the task that takes its place.
    pub is_given_up: bool,
    /// Its last error, if it is parked.
    pub parked: Option<String>,
    /// Its key, if it is sticky.
    #[serde(default)]
    pub sticky: Option<StickyKey>,
}

/// A scope that has not closed. It may have no member left, and then closes as soon as the job goes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scope {
    /// Its name.
    pub id: ScopeId,
    /// What follows it. That of a part only stands in for one: it never runs, and its mark is zero.
    pub continuation: Task,
    /// Whether its results go to a [node](Part).
    pub is_part: bool,
    /// The sum of its members' marks, unless it has an `ending` or `is_cancelled`.
    pub marks: Mark,
    /// What its members have emitted.
    pub results: Vec<Output>,
    /// What it has heard from them.
    pub ending: Option<Ending>,
    /// Whether its members are to be dropped.
    pub is_cancelled: bool,
}

/// Why not all of a scope's members will finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// One of them asked for that. The continuation runs, and is told.
    Cancelled,
    /// One of them was dropped. The continuation must not run.
    Abandoned,
}

/// Results of shared goals. Large ones are stored once, as a lot, however many goals and scopes have got them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gathered {
    /// Those that are in no lot.
    pub own: Vec<Output>,
    /// The lots that have the others.
    pub lots: Vec<u64>,
    /// What those lots, and the lots in them, count toward the limit of a scope.
    pub lots_bytes: u64,
}

/// One entry among a job's lemmas. It comes after every lot that it names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lemma {
    /// Whose results these are.
    pub of: LemmaOf,
    /// The results.
    pub results: Gathered,
}

/// Whose results a [`Lemma`] has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LemmaOf {
    /// A shared goal that has finished.
    Goal {
        /// What it was waited for under.
        key: GoalKey,
        /// Whether its results rest on an unresolved wait.
        is_provisional: bool,
    },
    /// The lot of this name.
    Lot(u64),
}

/// A shared goal that has not finished, or a scope that waits for one or has such a scope in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Its name.
    pub id: u64,
    /// Who gets what comes of it.
    pub owner: Owner,
    /// A scope's continuation, or a goal's own task until that is started in a part. It is in no scope.
    pub task: Option<Task>,
    /// What it has so far.
    pub results: Gathered,
    /// What its continuation or its waiters will be told.
    pub closing: Closing,
    /// Whether a premise has failed.
    pub is_refuted: bool,
    /// Whether it was stopped because its results are too large.
    pub is_over_limit: bool,
    /// Whether it has the results of a task that has cancelled it.
    pub has_canceller: bool,
    /// The priority that the task of its goal was spawned with.
    pub first_priority: i32,
}

/// Who gets what comes of a [`Node`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    /// It is a scope outside all other nodes.
    Job,
    /// It is a scope inside this node.
    Node(u64),
    /// It is the goal of this key.
    Waiters(GoalKey),
    /// It was dropped, and stays only until its parts have closed.
    Nobody,
}

/// One node waits for another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Edge {
    /// The one that waits.
    pub from: u64,
    /// The other.
    pub to: u64,
    /// An edge to a nested node has none.
    pub role: Option<Role>,
    /// How many waits it stands for.
    pub times: u32,
    /// The priority of the task that came with the wait.
    pub priority: i32,
}

/// A scope whose results go to a node, which cannot go on until it has closed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    /// The scope.
    pub scope: ScopeId,
    /// The node.
    pub node: u64,
}

impl Page {
    /// A job is built from the pages of lower sections first. Within a section, each bank's pages keep their order.
    pub fn section(&self) -> u8 {
        match self {
            Page::Job(_) => 0,
            Page::Results(_) => 1,
            Page::Lemmas(_) => 2,
            Page::SeenKeys(_) => 3,
            Page::Scopes(_) => 4,
            Page::Nodes(_) => 5,
            Page::Edges(_) => 6,
            Page::Parts(_) => 7,
            Page::Tasks(_) => 8,
        }
    }

    /// Shows `visit` the scope of each task and continuation that is in one.
    pub fn visit_scopes(&self, visit: impl FnMut(ScopeId)) {
        match self {
            Page::Scopes(all) => all.iter().filter_map(|it| it.continuation.scope).for_each(visit),
            Page::Tasks(all) => all.iter().filter_map(|it| it.scope).for_each(visit),
            _ => {}
        }
    }

    /// Shows `visit` every reference to a table.
    pub fn visit_tables(&mut self, mut visit: impl FnMut(TableId)) {
        self.visit_values(|value| match value {
            Value::Task(Task { tables, .. }) => tables.iter().copied().for_each(&mut visit),
            Value::Output(Output { tables, .. }) => tables.iter().copied().for_each(&mut visit),
        });
    }

    /// Gives every reference its table's `new` account and [origin](origins).
    pub fn renumber_tables(&mut self, mut new: impl FnMut(Names) -> Names) {
        self.visit_values(|value| match value {
            Value::Task(task) => task.renumber_tables(&mut new),
            // Its payload is the bank's own, and no user is shown its id.
            Value::Output(it) if it.bound.as_ref().is_some_and(|it| it.name == PROGRAM) => {
                it.tables.iter_mut().for_each(|table| *table = new((*table, *table)).0)
            }
            Value::Output(it) => origins::renumber(&mut it.payload, &mut it.tables, &mut new),
        });
    }

    fn visit_values(&mut self, visit: impl FnMut(Value)) {
        fn of(outputs: &mut [Output]) -> impl Iterator<Item = Value<'_>> {
            outputs.iter_mut().map(Value::Output)
        }
        fn of_scope(scope: &mut Scope) -> impl Iterator<Item = Value<'_>> {
            of(&mut scope.results).chain([Value::Task(&mut scope.continuation)])
        }
        fn of_node(node: &mut Node) -> impl Iterator<Item = Value<'_>> {
            of(&mut node.results.own).chain(node.task.as_mut().map(Value::Task))
        }
        match self {
            Page::Job(_) | Page::SeenKeys(_) | Page::Edges(_) | Page::Parts(_) => {}
            Page::Results(all) => of(all).for_each(visit),
            Page::Lemmas(all) => {
                all.iter_mut().flat_map(|it| of(&mut it.results.own)).for_each(visit)
            }
            Page::Scopes(all) => all.iter_mut().flat_map(of_scope).for_each(visit),
            Page::Nodes(all) => all.iter_mut().flat_map(of_node).for_each(visit),
            Page::Tasks(all) => all.iter_mut().map(Value::Task).for_each(visit),
        }
    }
}

/// Whatever may refer to tables.
enum Value<'a> {
    Task(&'a mut Task),
    Output(&'a mut Output),
}

impl Task {
    fn renumber_tables(&mut self, mut new: impl FnMut(Names) -> Names) {
        let has_pieces = self.kind.has_results() && !self.tables.is_empty();
        let decoded = has_pieces.then(|| codec::decode(&self.payload).ok());
        let Some(Continuation { task, results, closing }) = decoded.flatten() else {
            return origins::renumber(&mut self.payload, &mut self.tables, new);
        };
        // Each piece of a continuation is read by itself, so each needs the origins of its own tables.
        let mut rest = &mut self.tables[..];
        let mut renumber = |Piece { tables, payload }: Piece| {
            let (mut payload, own) = (payload.to_vec(), rest.split_off_mut(..tables));
            origins::renumber(&mut payload, own.unwrap_or_default(), &mut new);
            (tables, payload)
        };
        let (task, results) = (renumber(task), Vec::from_iter(results.into_iter().map(renumber)));
        fn piece((tables, payload): &(usize, Vec<u8>)) -> Piece<'_> {
            Piece { tables: *tables, payload }
        }
        let (task, results) = (piece(&task), results.iter().map(piece).collect());
        self.payload = codec::encode(&Continuation { task, results, closing }).into();
    }
}

#[test]
fn each_piece_of_a_continuation_keeps_the_origins_of_its_own_tables() {
    let table = |serial| TableId::new(crate::BankId::FIRST, serial);
    let piece = |tables| Piece { tables, payload: b"value" };
    let (task, results, closing) = (piece(1), vec![piece(0), piece(2)], Closing::default());
    let (scope, depth, priority, family, mark, history) = Default::default();
    let payload = codec::encode(&Continuation { task, results, closing }).into();
    let (kind, tables) = (Kind(0).with_results(), (0..3).map(table).collect());
    let mut it = Task { kind, payload, tables, scope, depth, priority, family, mark, history };
    (0..2).for_each(|_| it.renumber_tables(|(old, origin)| (table(old.serial() + 10), origin)));

    assert!(it.tables.iter().copied().eq((20..23).map(table)));
    let Continuation { task, results, .. } = codec::decode(&it.payload).unwrap();
    for (piece, serials) in [(&task, 0..1), (&results[0], 1..1), (&results[1], 1..3)] {
        let accounts = Vec::from_iter(serials.clone().map(|it| table(it + 20)));
        let (value, origins) = origins::split(piece.payload, accounts.into_iter());
        assert!(value == b"value" && origins.eq(serials.map(table)));
    }
}
