//! Children that were staged together. They may be millions, so they stay packed while they wait.

use allback_credit::{Bundle, Ledger, Pool};
use allback_protocol::pack::Pack;
use allback_protocol::task::{Label, Members, Place, Spawn};
use allback_protocol::{JobId, WorkerId};
use serde::{Deserialize, Serialize};

use super::events::Stamp;
use super::sizes::MemorySize;
use super::task::{Placed, Task};
use super::task_sums::TaskSums;

/// Fewer children are dropped one by one about as quickly.
const SUMS_FROM: usize = 256;
/// The sums are kept only while each stands for so many children, since they take memory.
const CHILDREN_PER_SUM: usize = 16;

/// The children of one task that came in one commit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ChildBatch {
    pub(super) tasks: Pack<Task>,
    /// Where each should run. Those for whom it has none may run anywhere.
    places: Pack<Place>,
    /// Their label, if they all have the same and may run anywhere.
    pub(super) alike: Option<Label>,
    /// What they count for together.
    bytes: usize,
    job: Option<JobId>,
    /// Their credit once more, so that a wide task's children can be dropped unread. There is none if it
    /// would take much memory.
    sums: Option<Box<TaskSums>>,
    /// Whether any is a unique task or a wait, which a cancelled scope does not simply drop.
    pub(super) has_goals: bool,
}

impl ChildBatch {
    /// Accepts spawns, with shares from `pool`.
    pub(super) fn accept(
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
        let mut bytes = 0;
        let has_sums =
            spawns.len() >= SUMS_FROM && spawns.iter().all(|spawn| spawn.place != Place::Parked);
        // However many tables they have, those that they all have in common take little room: a sum for each issuer.
        let common = spawns.first().map_or(0, |spawn| spawn.tables.len());
        let most_sums = spawns.len() / CHILDREN_PER_SUM + 3 * common;
        let mut sums = has_sums.then(Box::<TaskSums>::default);
        let tasks = Pack::handing_on(spawns.iter().map(accept), usize::MAX, |task| {
            bytes += task.memory_size().1;
            if let Some(sums) = &mut sums {
                sums.add(task);
            }
            sums.take_if(|sums| sums.bundles().map(Bundle::len).iter().sum::<usize>() > most_sums);
        });
        ChildBatch {
            tasks,
            sums,
            has_goals: spawns.iter().any(|it| matches!(it.place, Place::Once(_) | Place::Wait(..))),
            bytes,
            job: spawns.first().map(|spawn| spawn.label.job),
            places: spawns.iter().map(|spawn| spawn.place).collect(),
            alike: spawns.first().map(|spawn| spawn.label).filter(is_common),
        }
    }

    /// Children are in their parent's job, so they are all in one.
    pub(super) fn memory_size(&self) -> Option<MemorySize> {
        Some((self.job?, self.bytes))
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    /// Makes the child `at` the continuation of so many that follow it.
    pub(super) fn set_members(&mut self, at: usize, members: Members) {
        let mut places = Vec::with_capacity(self.len());
        self.places.visit(|&place| places.push(place));
        places[at] = Place::After(members);
        (self.places, self.alike) = (places.into_iter().collect(), None);
    }

    /// Takes out the children from `at` on.
    pub(super) fn split_off(&mut self, at: usize) -> ChildBatch {
        let mut kept = Vec::from_iter(std::mem::replace(self, Self::of(Vec::new())).unpack());
        let rest = Self::of(kept.split_off(at));
        *self = Self::of(kept);
        rest
    }

    fn of(children: Vec<Placed>) -> ChildBatch {
        ChildBatch {
            places: children.iter().map(|&(place, _)| place).collect(),
            alike: None,
            sums: None,
            has_goals: true,
            bytes: children.iter().map(|(_, task)| task.memory_size().1).sum(),
            job: children.first().map(|(_, task)| task.job()),
            tasks: children.into_iter().map(|(_, task)| task).collect(),
        }
    }

    pub(super) fn sums(&self) -> Option<&TaskSums> {
        self.sums.as_deref()
    }

    /// Throws the children away unread and gives their credit, if that has been added up.
    pub(super) fn into_sums(self) -> Result<TaskSums, Box<ChildBatch>> {
        match self.sums {
            Some(sums) => Ok(*sums),
            None => Err(self.into()),
        }
    }

    pub(super) fn unpack(self) -> impl Iterator<Item = Placed> {
        let places = self.places.unpack().into_iter().chain(std::iter::repeat(Place::Anywhere));
        places.zip(self.tasks.unpack())
    }

    /// Ends children that will not run.
    pub(super) fn discard(self, ledger: &mut Ledger) {
        self.tasks.unpack().into_iter().for_each(|child| child.discard(ledger));
    }
}
