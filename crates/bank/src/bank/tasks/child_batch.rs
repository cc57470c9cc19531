//! Children that were staged together. They may be millions, so they stay packed while they wait.

use allback_credit::{Ledger, Pool};
use allback_protocol::pack::Pack;
use allback_protocol::task::{Label, Members, Place, Spawn};
use allback_protocol::{JobId, WorkerId};
use serde::{Deserialize, Serialize};

use super::task::{Placed, Task, Waiting};
use crate::bank::events::Stamp;
use crate::bank::queue::holdings::TaskHoldings;
use crate::bank::queue::levels::Stack;
use crate::bank::queue::scrap::Scrap;
use crate::bank::queue::sizes::MemorySize;

/// The children of one task that came in one commit.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChildBatch {
    pub(crate) tasks: Pack<Waiting>,
    pub(crate) holdings: TaskHoldings,
    /// Where each should run. Those for whom it has none may run anywhere.
    places: Pack<Place>,
    /// Their label, if they all have the same and may run anywhere.
    pub(crate) alike: Option<Label>,
    /// What they count for together.
    bytes: usize,
    job: Option<JobId>,
    /// Whether any is a unique task or a wait, which a cancelled scope does not simply drop.
    pub(crate) has_goals: bool,
}

impl ChildBatch {
    /// Accepts spawns, with shares from `pool`.
    pub(crate) fn accept(
        spawns: &[Spawn],
        born: WorkerId,
        since: Stamp,
        pool: &mut Pool,
        ledger: &mut Ledger,
    ) -> ChildBatch {
        let accept = |spawn| Task { since, ..Task::accept(spawn, born, pool, ledger) };
        let is_common = |label: &Label| {
            spawns.iter().all(|spawn| (spawn.label, spawn.place) == (*label, Place::Anywhere))
        };
        let alike = spawns.first().map(|spawn| spawn.label).filter(is_common);
        let places = Vec::from_iter(spawns.iter().map(|spawn| spawn.place));
        ChildBatch { alike, ..ChildBatch::new(&places, spawns.iter().map(accept)) }
    }

    pub(crate) fn new(places: &[Place], tasks: impl IntoIterator<Item = Task>) -> ChildBatch {
        let (mut holdings, mut bytes, mut job) = (TaskHoldings::default(), 0, None);
        let admit = |task| {
            let task = holdings.admit(task);
            (bytes, job) = (bytes + task.bytes(), job.or(Some(task.job.id)));
            task
        };
        let tasks = tasks.into_iter().map(admit).collect();
        let has_goals =
            places.iter().any(|it| matches!(it, Place::Once(_) | Place::Wait(..) | Place::Parked));
        let places = places.iter().copied().collect();
        ChildBatch { tasks, holdings, places, alike: None, bytes, job, has_goals }
    }

    /// Children are in their parent's job, so they are all in one.
    pub(crate) fn memory_size(&self) -> Option<MemorySize> {
        Some((self.job?, self.bytes))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    /// Makes the child `at` the continuation of so many that follow it.
    pub(crate) fn set_members(&mut self, at: usize, members: Members) {
        let mut places = Vec::with_capacity(self.len());
        self.places.visit(|&place| places.push(place));
        places[at] = Place::After(members);
        (self.places, self.alike) = (places.into_iter().collect(), None);
    }

    /// Takes out the children from `at` on.
    pub(crate) fn split_off(&mut self, at: usize) -> ChildBatch {
        let mut kept = Vec::from_iter(std::mem::replace(self, Self::of(Vec::new())).unpack());
        let rest = Self::of(kept.split_off(at));
        *self = Self::of(kept);
        rest
    }

    fn of(children: Vec<Placed>) -> ChildBatch {
        let (places, tasks): (Vec<_>, Vec<_>) = children.into_iter().unzip();
        ChildBatch::new(&places, tasks)
    }

    /// The children, what they count for together, and their credit.
    pub(crate) fn into_unread(self) -> (Pack<Waiting>, usize, TaskHoldings) {
        (self.tasks, self.bytes, self.holdings)
    }

    /// Leaves children that will not run as scrap, and gives their credit.
    pub(crate) fn scrap(self, scrap: &mut Scrap) -> TaskHoldings {
        scrap.add(Stack::of(self.tasks, self.bytes));
        self.holdings
    }

    pub(crate) fn unpack(self) -> impl Iterator<Item = Placed> {
        let ChildBatch { tasks, mut holdings, places, .. } = self;
        let places = places.unpack().into_iter().chain(std::iter::repeat(Place::Anywhere));
        let release = move |task| holdings.release(task).expect("a batch dies only as a whole");
        places.zip(tasks.unpack().into_iter().map(release))
    }
}
