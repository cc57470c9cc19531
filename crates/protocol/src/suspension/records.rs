//! A suspended job: all that another cluster needs to go on with it.
//!
//! These records say nothing of banks, workers or credit. The ids in them are only names, by which they refer to each
//! other. They are stored with the names of their fields, and every later release must read them. So a new field needs
//! `#[serde(default)]`, and none may go or change its meaning. For any other change, raise the format in the copy's
//! manifest, and have the client convert older pages as it reads them. Banks know only the present form.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::goal::GoalKey;
use crate::mark::Mark;
use crate::scope::{Closing, Role};
use crate::size::Needs;
use crate::status::SharedTally;
use crate::tables::Likeness;
use crate::task::{Counter, Family, Kind, Output, TableIds, Tally};
use crate::{ScopeId, TableId};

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
    /// When it was submitted.
    pub submitted_unix_ms: u64,
    /// How long it has run. That decides for how long a task that fails is tried.
    pub age_ms: u64,
    /// The sum of the marks of all tasks that are in no scope, those of scopes and nodes included.
    pub marks: Mark,
    /// The runtime's counts.
    pub tally: Tally,
    /// The tasks' own counts.
    pub counters: BTreeMap<String, Counter>,
    /// What has come of its shared goals.
    pub shared: SharedTally,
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

    /// Shows `visit` every reference to a table, so that it can be renumbered. Payloads have none.
    pub fn visit_tables(&mut self, visit: impl FnMut(&mut TableId)) {
        fn of(outputs: &mut [Output]) -> impl Iterator<Item = &mut TableId> {
            outputs.iter_mut().flat_map(|output| &mut output.tables)
        }
        fn of_scope(scope: &mut Scope) -> impl Iterator<Item = &mut TableId> {
            of(&mut scope.results).chain(&mut scope.continuation.tables)
        }
        fn of_node(node: &mut Node) -> impl Iterator<Item = &mut TableId> {
            of(&mut node.results.own).chain(node.task.iter_mut().flat_map(|it| &mut it.tables))
        }
        match self {
            Page::Job(_) | Page::SeenKeys(_) | Page::Edges(_) | Page::Parts(_) => {}
            Page::Results(all) => of(all).for_each(visit),
            Page::Lemmas(all) => {
                all.iter_mut().flat_map(|it| of(&mut it.results.own)).for_each(visit)
            }
            Page::Scopes(all) => all.iter_mut().flat_map(of_scope).for_each(visit),
            Page::Nodes(all) => all.iter_mut().flat_map(of_node).for_each(visit),
            Page::Tasks(all) => all.iter_mut().flat_map(|it| &mut it.tables).for_each(visit),
        }
    }
}
