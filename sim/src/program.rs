//! What simulated users run. It is written down in advance, so the right answers are known.

use std::iter::successors;
use std::rc::Rc;
use std::time::Duration;

use allback_protocol::goal::GoalKey;
use allback_protocol::link::Time;
use allback_protocol::settings::JobOptions;
use allback_protocol::task::{Kind, Members, Place};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Search;

/// Names a task of the program. It is the task's payload, and may be spawned by one parent only,
/// unless it is a goal.
pub type TaskNo = u32;

/// One thing that a task does. It holds a list of tables, at first those that it was given.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// Computes for this long.
    Work(Duration),
    /// Does nothing, but has its parent give it so many slots.
    Slots(u16),
    /// Does nothing, but has its parent spawn it in the one pool that there is besides the default.
    Pooled,
    /// Does nothing, but has its parent make it sticky, with this key.
    Sticky(u64),
    /// Takes so many more MiB of memory, until its run ends.
    Take(u32),
    /// Fills a cache of so many MiB in its worker's process, which nothing frees.
    Cache(u32),
    /// Makes a table, and adds it to the list.
    Put,
    /// The same for a table of so many bytes, as an unsaved table if it can.
    UnsavedTable(usize),
    /// Makes a table that contains the last two of the list, and puts it in their place.
    PutWith,
    /// Puts the tables that the last of the list contains in its place.
    References,
    /// Makes a table whose clean-up task carries the last of the list, and adds it to the list.
    PutObject,
    /// Reads the last table of the list.
    Map,
    /// Drops the last table of the list.
    Drop,
    /// Leaves a handle to the last table on the worker for this long.
    Keep(Duration),
    /// Adds a table that some task has left on the worker to the list.
    Borrow,
    /// Adds a child. If its place is `After`, it is the continuation of a scope.
    Spawn {
        /// Which task it is.
        child: TaskNo,
        /// Where it should run.
        place: Place,
        /// Higher runs first.
        priority: i32,
        /// It is given this many tables from the end of the list.
        tables: usize,
        /// The size of its payload beyond its number.
        padding: usize,
    },
    /// Begins the search that the task [was made for](crate::World::search).
    Search,
    /// Flushes the children so far, under a name that no other step has.
    Flush,
    /// Saves its progress, with its list of tables. A rerun begins at the next step.
    Checkpoint,
    /// Adds a result.
    Emit {
        /// It refers to this many tables from the end of the list.
        tables: usize,
        /// The size of its payload beyond its name.
        padding: usize,
    },
    /// Cancels its scope, if it is in one.
    Cancel,
    /// Errs the first so many times that it comes here. Four or more may fail the job.
    Err(u32),
    /// Errs whenever it comes here before the world is so old.
    ErrUntil(Time),
    /// Names the task that takes its place if it is given up. All else is as with a [`Step::Limit`].
    OnFailure(TaskNo),
    /// Always errs, with a message of this length.
    Rant(usize),
    /// Adds to the counters with these numbers, whose names are as long as names may be.
    Count {
        /// The first of them.
        first: u32,
        /// The one after the last.
        end: u32,
    },
    /// Adds the last table to the list so many times more.
    Clone(usize),
    /// Crashes its worker's process the first so many times that it comes here. Four
    /// or more may fail the job.
    Crash {
        /// How often.
        times: u32,
        /// Whether the crash looks as if it came from the task in another slot, whose memory it damaged.
        misleads: bool,
    },
    /// Hands itself back without blame the first time that it comes here.
    GiveUp,
    /// The same the first so many times, as a prover that is killed again and again does.
    Hindered(u32),
    /// Offers about this `cost` to one of its job's two bounds. Lower is better.
    Offer {
        /// Which bound.
        is_max: bool,
        /// Each run adds a little to it.
        cost: i64,
        /// Its result refers to this many tables from the end of the list.
        tables: usize,
    },
    /// Waits until its worker has heard of such an offer, or of a better one.
    AwaitBound {
        /// Which bound.
        is_max: bool,
        /// That of the offer.
        cost: i64,
    },
    /// Sets a time limit. The task must not emit, and must flush any other child: all that comes of it
    /// is `instead`, which it also spawns if it ends in time.
    Limit {
        /// How long it may take.
        time: Duration,
        /// The task to run if it takes longer.
        instead: TaskNo,
        /// Where that should run.
        place: Place,
    },
    /// Makes effects that must not count, and goes on until it is abandoned.
    Overrun {
        /// How much longer it takes to return. With `Duration::MAX` it never does.
        lingers: Duration,
    },
}

/// What a client does about one job: it submits it, checks its results and verdict, and deletes it.
#[derive(Clone, Debug)]
pub struct Mission {
    /// The job's first task.
    pub root: TaskNo,
    /// When the client begins.
    pub at: Time,
    /// Whether it puts a table for the first task.
    pub puts: bool,
    /// Whether it pins that table, and reads it by its name after the verdict.
    pub pins: bool,
    /// Whether it submits twice in a row.
    pub repeats: bool,
    /// How long after submitting it cancels, if it does.
    pub cancels_after: Option<Duration>,
    /// If the job is to park tasks that are given up: when the client has those run again.
    pub retries_at: Option<Time>,
    /// Whether it reads the results as they come, or only after the verdict.
    pub streams: bool,
    /// How often it does all that, under the same name.
    pub rounds: u32,
    /// For how long its client may be away, if the job is to end with that.
    pub patience: Option<Duration>,
    /// The job's settings.
    pub options: JobOptions,
    /// How it updates those, each time after waiting for so long.
    pub updates: Vec<(Duration, JobOptions)>,
    /// The same, after its suspensions or backups.
    pub late_updates: Vec<(Duration, JobOptions)>,
}

impl Step {
    /// A small child that runs anywhere, with one table if there is one.
    pub fn spawn(child: TaskNo) -> Step {
        Step::spawn_at(Place::Anywhere, child)
    }

    /// A continuation, whose scope is made of the next so many children.
    pub fn scope(then: TaskNo, members: u32) -> Step {
        Step::spawn_at(Place::After(Members::new(members)), then)
    }

    /// A goal, whose key is its number. Any task may spawn it, and any number of times.
    pub fn goal(child: TaskNo) -> Step {
        Step::spawn_at(Place::Once(GoalKey::of(&child.to_le_bytes())), child)
    }

    /// Like [`Step::spawn`], in a certain place.
    pub fn spawn_at(place: Place, child: TaskNo) -> Step {
        Step::Spawn { child, place, priority: 0, tables: 1, padding: 0 }
    }
}

impl Mission {
    /// Submits at once, and does nothing unusual.
    pub fn new(root: TaskNo) -> Mission {
        Mission {
            patience: None,
            root,
            at: Time::ZERO,
            puts: false,
            options: JobOptions::new(),
            updates: Vec::new(),
            late_updates: Vec::new(),
            pins: false,
            repeats: false,
            cancels_after: None,
            retries_at: None,
            streams: false,
            rounds: 1,
        }
    }
}

/// Every task.
#[derive(Default)]
pub(crate) struct Program {
    tasks: Vec<Rc<[Step]>>,
    /// Each task's parent, and the continuation of the scope that the parent put it in, if it did.
    births: FxHashMap<TaskNo, (TaskNo, Option<TaskNo>)>,
    /// The tasks that each continuation's opener put in its scope.
    members: FxHashMap<TaskNo, Vec<TaskNo>>,
    searches: FxHashMap<TaskNo, Rc<Search>>,
}

/// The most that a run's limit is used up by pauses.
pub(crate) const PAUSES: Duration = Duration::from_millis(400);

/// Names a result by the task and the step that emit it.
pub(crate) type ResultName = (TaskNo, usize);

impl Program {
    pub fn add(&mut self, steps: Rc<[Step]>) -> TaskNo {
        let parent = self.tasks.len() as TaskNo;
        let mut open = Vec::new();
        for (at, (child, place)) in (0..).zip(children(&steps)) {
            open.retain(|&(_, last)| at <= last);
            if let Place::Once(_) = place {
                continue;
            }
            let scope = open.last().map(|&(then, _)| then);
            self.births.insert(child, (parent, scope));
            scope.iter().for_each(|&then| self.members.entry(then).or_default().push(child));
            if let Place::After(Members { count: members, .. }) = place {
                self.members.entry(child).or_default();
                open.push((child, at + members));
            }
        }
        self.tasks.push(steps);
        parent
    }

    /// The number that the next task will have.
    pub fn next(&self) -> TaskNo {
        self.tasks.len() as TaskNo
    }

    pub fn add_search(&mut self, search: Search) -> TaskNo {
        let opener = self.add([Step::Search].into());
        self.searches.insert(opener, search.into());
        opener
    }

    pub fn search(&self, opener: TaskNo) -> Option<Rc<Search>> {
        self.searches.get(&opener).cloned()
    }

    pub fn steps(&self, task: TaskNo) -> Option<Rc<[Step]>> {
        self.tasks.get(task as usize).cloned()
    }

    /// How many slots a task asks for, if it says.
    pub fn slots(&self, task: TaskNo) -> Option<u16> {
        let mut steps = self.tasks.get(task as usize)?.iter();
        steps.find_map(|step| if let Step::Slots(slots) = step { Some(*slots) } else { None })
    }

    pub fn is_pooled(&self, task: TaskNo) -> bool {
        self.steps(task).is_some_and(|steps| steps.iter().any(|it| matches!(it, Step::Pooled)))
    }

    /// A task's sticky key, if it says.
    pub fn sticky_key(&self, task: TaskNo) -> Option<u64> {
        let mut steps = self.tasks.get(task as usize)?.iter();
        steps.find_map(|step| if let Step::Sticky(key) = step { Some(*key) } else { None })
    }

    /// How many MiB of memory a task takes in all.
    pub fn memory(&self, task: TaskNo) -> u32 {
        let taken = |step: &Step| if let Step::Take(mib) = step { *mib } else { 0 };
        self.tasks[task as usize].iter().map(taken).sum()
    }

    /// `root` and all of its descendants, each once.
    pub fn tree(&self, root: TaskNo) -> Vec<TaskNo> {
        let (mut tree, mut visited, mut goals) = (vec![root], 0, FxHashSet::default());
        while let Some(&task) = tree.get(visited) {
            visited += 1;
            let children = children(&self.tasks[task as usize])
                .filter(|&(child, place)| !matches!(place, Place::Once(_)) || goals.insert(child));
            tree.extend(children.map(|(child, _)| child));
        }
        tree
    }

    /// The scope that a task is in, named by its continuation.
    pub fn scope_of(&self, mut task: TaskNo) -> Option<TaskNo> {
        loop {
            match *self.births.get(&task)? {
                (_, Some(then)) => return Some(then),
                (parent, None) => task = parent,
            }
        }
    }

    pub fn is_continuation(&self, task: TaskNo) -> bool {
        self.members.contains_key(&task)
    }

    /// The tasks in the scope of `then`, without those in scopes nested in it.
    pub fn members(&self, then: TaskNo) -> Vec<TaskNo> {
        let trees = self.members[&then].iter().flat_map(|&member| self.tree(member));
        trees.filter(|&task| self.scope_of(task) == Some(then)).collect()
    }

    /// Whether a task has a time limit, and so adds nothing to its job's counters.
    pub fn is_limited(&self, task: TaskNo) -> bool {
        self.tasks[task as usize]
            .iter()
            .any(|step| matches!(step, Step::Limit { .. } | Step::OnFailure(_)))
    }

    /// Whether `instead` may run because its parent was over its limit. Each of the pauses that a
    /// worker may have while one task works counts for a little.
    pub fn may_replace_parent(&self, instead: TaskNo) -> bool {
        let (mut limit, mut work) = (Duration::MAX, Duration::ZERO);
        for step in self.births.get(&instead).into_iter().flat_map(|it| &*self.tasks[it.0 as usize])
        {
            match *step {
                Step::Limit { time, .. } => limit = time,
                Step::Work(time) => work += time,
                Step::Overrun { .. } | Step::OnFailure(_) => return true,
                _ => {}
            }
        }
        work + PAUSES > limit
    }

    pub fn cancels(&self, task: TaskNo) -> bool {
        self.tasks[task as usize].iter().any(|step| matches!(step, Step::Cancel))
    }

    /// The tasks of `root`'s job that are in a scope that gets cancelled, and so need not run.
    pub fn optional(&self, root: TaskNo) -> FxHashSet<TaskNo> {
        let tree = self.tree(root);
        let cancelling = tree.iter().filter(|&&task| self.cancels(task));
        let cancelled: Vec<_> = cancelling.filter_map(|&task| self.scope_of(task)).collect();
        if cancelled.is_empty() {
            return FxHashSet::default();
        }
        let scopes = |task| successors(self.scope_of(task), |&then| self.scope_of(then));
        tree.into_iter()
            .filter(|&task| scopes(task).any(|then| cancelled.contains(&then)))
            .collect()
    }

    pub fn results(&self, task: TaskNo) -> impl Iterator<Item = ResultName> {
        let steps = self.tasks[task as usize].iter().enumerate();
        steps.filter(|(_, step)| matches!(step, Step::Emit { .. })).map(move |(at, _)| (task, at))
    }
}

fn children(steps: &[Step]) -> impl Iterator<Item = (TaskNo, Place)> {
    steps.iter().filter_map(|step| match *step {
        Step::Spawn { child, place, .. } | Step::Limit { instead: child, place, .. } => {
            Some((child, place))
        }
        Step::OnFailure(child) => Some((child, Place::Anywhere)),
        _ => None,
    })
}

/// A task's type. Some workers do not know that of every fourth task, but an [`OUTDATED`] one.
pub(crate) fn kind_of(task: TaskNo) -> Kind {
    if task.is_multiple_of(4) { Kind::new("changed", "new") } else { Kind::of("task") }
}

/// The pool of a task that is [`Step::Pooled`].
pub const POOL: &str = "model";

pub(crate) const OUTDATED: Kind = Kind::new("changed", "old");

/// What a task adds to its job's checksum.
pub(crate) fn mark(task: TaskNo) -> u64 {
    (u64::from(task) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(task % 64)
}
