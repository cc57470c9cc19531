//! What each task of a shape does. The same code runs on a cluster and in the plain walk.

use std::ops::Range;
use std::time::Duration;

use allback::{Place, TaskError};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::shape::{Scopes, Shape, log_uniform};
use crate::answer::mix;
use crate::content::Content;

/// All that a task can do.
pub trait World {
    type Table: Clone;

    fn work(&mut self, time: Duration) -> Result<(), TaskError>;
    fn put(&mut self, content: Content, inner: &[Self::Table]) -> Result<Self::Table, TaskError>;
    fn references(&mut self, table: &Self::Table) -> Result<Vec<Self::Table>, TaskError>;
    fn len(&self, table: &Self::Table) -> u64;
    /// Gives the [`hash`] of some bytes.
    fn read(&mut self, table: &Self::Table, range: Range<u64>) -> Result<u64, TaskError>;
    fn spawn(&mut self, place: Place, node: Node<Self::Table>) -> Result<(), TaskError>;
    /// Spawns a node as the first task of a new scope, whose continuation counts as a task.
    fn spawn_scope(&mut self, place: Place, node: Node<Self::Table>) -> Result<(), TaskError>;
    fn cancel_scope(&mut self) -> Result<(), TaskError>;
}

/// One task.
#[derive(Clone, Serialize, Deserialize)]
pub struct Node<Table> {
    /// The seed of all its choices.
    pub id: u64,
    pub role: Role,
    /// The last table that an ancestor put, and then some of those that it contains.
    pub held: Vec<Table>,
    /// All of the library for a step, and one table of it for a bush.
    pub library: Vec<Table>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Root,
    /// A step of a line, with `left` more after it, of which `until_put` come before the next put.
    Step {
        left: u32,
        until_put: u32,
    },
    /// The first of `size` tasks of a bush.
    Bush {
        size: u64,
        fate: Fate,
    },
}

/// What a cancel means to a part of a bush.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Nobody cancels its scope.
    Runs,
    /// The task of this rank in it cancels the scope. Rank 0 is its first task.
    Cancels(u64),
    /// A task elsewhere in its scope cancels it, sooner or later.
    MayBeDropped,
}

/// What a task adds to the job's answer.
#[derive(Default)]
pub struct Tally {
    pub checksum: u64,
    pub tables_created: u64,
    pub tables_read: u64,
}

const READ_BYTES: u64 = 64;

pub fn hash(bytes: impl IntoIterator<Item = u8>) -> u64 {
    bytes.into_iter().fold(0, |sum: u64, byte| sum.wrapping_mul(257).wrapping_add(byte.into()))
}

impl<Table: Clone> Node<Table> {
    pub fn root(shape: &Shape) -> Self {
        Node { id: mix(shape.seed, 1), role: Role::Root, held: Vec::new(), library: Vec::new() }
    }

    pub fn may_be_dropped(&self) -> bool {
        matches!(self.role, Role::Bush { fate: Fate::MayBeDropped, .. })
    }

    pub fn run(
        self,
        shape: &Shape,
        world: &mut impl World<Table = Table>,
    ) -> Result<Tally, TaskError> {
        let (rng, tally) =
            (Rng::with_seed(self.id), Tally { checksum: self.id, ..Tally::default() });
        let mut turn = Turn { node: self, shape, world, rng, tally };
        let mut children = match turn.node.role {
            Role::Root => turn.root()?,
            Role::Step { left, until_put } => turn.step(left, until_put)?,
            Role::Bush { size, fate } => turn.bush(size, fate)?,
        };
        turn.rng.shuffle(&mut children);
        children.into_iter().try_for_each(|role| turn.spawn(role))?;
        Ok(turn.tally)
    }
}

/// A task while it runs.
struct Turn<'a, W: World> {
    node: Node<W::Table>,
    shape: &'a Shape,
    world: &'a mut W,
    rng: Rng,
    tally: Tally,
}

impl<W: World> Turn<'_, W> {
    fn root(&mut self) -> Result<Vec<Role>, TaskError> {
        let Shape { library_tables, library_bytes, depth, lines, steps_put_every, .. } =
            *self.shape;
        for _ in 0..library_tables {
            let table = self.put(library_bytes / u64::from(library_tables), &[])?;
            self.node.library.push(table);
        }
        let longest = Role::Step { left: depth - 1, until_put: 0 };
        let others = (1..lines).map(|_| Role::Step {
            left: (f64::from(depth) * (1.0 + self.rng.f64()) / 2.0) as u32,
            until_put: self.rng.u32(..steps_put_every),
        });
        Ok(others.chain([longest]).collect())
    }

    fn step(&mut self, left: u32, until_put: u32) -> Result<Vec<Role>, TaskError> {
        // Exponential, and rounded up or down at random so that a small mean is kept.
        let size = f64::from(self.shape.bush_tasks) * -(1.0 - self.rng.f64()).ln();
        let size = (size + self.rng.f64()) as u64;
        self.read_work_and_put(self.shape.steps_read, until_put == 0)?;

        let fate = match self.shape.scopes {
            Scopes::Cancelled => Fate::Cancels(self.rng.u64(..size.max(1))),
            _ => Fate::Runs,
        };
        let until_put = until_put.checked_sub(1).unwrap_or(self.shape.steps_put_every - 1);
        let next = left.checked_sub(1).map(|left| Role::Step { left, until_put });
        Ok(next.into_iter().chain((size > 0).then_some(Role::Bush { size, fate })).collect())
    }

    fn bush(&mut self, size: u64, fate: Fate) -> Result<Vec<Role>, TaskError> {
        let mut is_one_in = |every: Option<u32>| every.is_some_and(|n| self.rng.u32(..n) == 0);
        let (reads, puts) =
            (is_one_in(self.shape.bushes_read_every), is_one_in(self.shape.bushes_put_every));
        self.read_work_and_put(reads, puts)?;
        if fate == Fate::Cancels(0) {
            self.world.cancel_scope()?;
        }

        // The other ranks are cut at random into up to five parts, one for each child.
        let mut cuts = vec![1, size];
        cuts.extend((0..self.rng.u8(1..=4)).map(|_| self.rng.u64(1..=size)));
        cuts.sort_unstable();
        cuts.dedup();
        let children = cuts.windows(2).map(|cut| cut[0]..cut[1]).map(|ranks| Role::Bush {
            size: ranks.end - ranks.start,
            fate: match fate {
                Fate::Runs => Fate::Runs,
                Fate::Cancels(rank) if ranks.contains(&rank) => Fate::Cancels(rank - ranks.start),
                _ => Fate::MayBeDropped,
            },
        });
        Ok(children.collect())
    }

    fn read_work_and_put(&mut self, reads: bool, puts: bool) -> Result<(), TaskError> {
        // Pareto with shape 1.5 and mean 1, cut off as `search` does at 250 times its least value.
        let pareto = 0.348 * (1.0 - self.rng.f64()).powf(-1.0 / 1.5).min(250.0);
        let factor = if self.shape.heavy_tailed { pareto } else { 1.0 };
        if reads {
            self.read()?;
        }
        self.world.work(Duration::from_micros(self.shape.task_us.into()).mul_f64(factor))?;
        if puts {
            let inner = self.choose_contents()?;
            let table = self.put(self.shape.table_bytes, &inner)?;
            self.node.held.insert(0, table);
            self.node.held.truncate(self.shape.contains.max(1).into());
        }
        Ok(())
    }

    /// Reads a table that it holds, which for a step is the newest, or just as often one of the library.
    fn read(&mut self) -> Result<(), TaskError> {
        let held = match self.node.role {
            Role::Step { .. } => self.node.held.first(),
            _ => self.rng.choice(&self.node.held),
        };
        let of_library = self.rng.choice(&self.node.library);
        let table = if self.rng.bool() { held.or(of_library) } else { of_library.or(held) };
        if let Some(table) = table {
            let at = self.rng.u64(..=self.world.len(table) - READ_BYTES);
            let hash = self.world.read(table, at..at + READ_BYTES)?;
            self.tally.checksum = mix(self.tally.checksum, hash);
            self.tally.tables_read += 1;
        }
        Ok(())
    }

    fn choose_contents(&mut self) -> Result<Vec<W::Table>, TaskError> {
        let mut tables = self.node.held.clone();
        if self.shape.contains > 0 && self.shape.takes_out && !tables.is_empty() {
            let taken = self.world.references(&tables[0])?;
            self.tally.checksum = mix(self.tally.checksum, taken.len() as u64);
            tables.extend(taken);
            self.rng.shuffle(&mut tables);
        }
        tables.truncate(self.shape.contains.into());
        self.node.held.clone_from(&tables);
        Ok(tables)
    }

    fn put(&mut self, len: u64, inner: &[W::Table]) -> Result<W::Table, TaskError> {
        self.tally.tables_created += 1;
        self.world.put(Content { seed: self.rng.u64(..), len }, inner)
    }

    fn spawn(&mut self, role: Role) -> Result<(), TaskError> {
        let (id, held) = (self.rng.u64(..), self.node.held.clone());
        if let Role::Step { .. } = role {
            let place = if self.shape.steps_move { Place::Away(id) } else { Place::Anywhere };
            return self
                .world
                .spawn(place, Node { id, role, held, library: self.node.library.clone() });
        }
        let place = match (self.rng.u8(..100) < self.shape.keyed_percent, self.shape.zipf_keys) {
            (false, _) => Place::Anywhere,
            (true, false) => Place::Key(id),
            // Of a million keys, the hottest is drawn one time in 20.
            (true, true) => Place::Key(log_uniform(&mut self.rng, 1.0, 1e6) as u64),
        };
        let library = self.rng.choice(&self.node.library).into_iter().cloned().collect();
        let child = Node { id, role, held, library };
        match self.node.role {
            Role::Step { .. } if self.shape.scopes != Scopes::None => {
                self.world.spawn_scope(place, child)
            }
            _ => self.world.spawn(place, child),
        }
    }
}
