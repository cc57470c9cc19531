//! What a task can do with goals whose results are shared.

use allback_protocol::goal::GoalKey;
use allback_protocol::scope::Role;
use allback_protocol::task::{Place, rank};

use crate::run_state::Context;
use crate::run_state::repeats::Made;
use crate::{Error, Task};

impl Context {
    /// Has the scope wait for the **shared goal** of this `statement`, and get its results.
    ///
    /// If the goal is new in this job, `task` is run for it. If it is running or has finished, `task`
    /// is dropped. The goal's results are what its task, and all that descends from that,
    /// [emit](Context::emit). They come to the scope as if one of its own tasks had emitted them.
    ///
    /// The scope is the one that is being [filled](Context::scope), or else the one that this task is
    /// in. A goal is a scope too. With none, this gives [`Error::NoScope`].
    ///
    /// If goals wait for each other in a ring, those waits are [unresolved](Context::unresolved).
    ///
    /// ```no_run
    /// # use allback::{Context, Task, TaskError};
    /// # use serde::{Deserialize, Serialize};
    /// #[derive(Serialize, Deserialize)]
    /// enum Fibonacci {
    ///     Of(u64),
    ///     Sum,
    /// }
    ///
    /// impl Task for Fibonacci {
    ///     const NAME: &'static str = "fibonacci";
    ///
    ///     fn run(self, cx: &mut Context) -> Result<(), TaskError> {
    ///         match self {
    ///             Fibonacci::Of(n @ (0 | 1)) => cx.emit(&n)?,
    ///             // This takes about 2n tasks in all, where `spawn` would take 1.6^n.
    ///             Fibonacci::Of(n) => cx.scope(&Fibonacci::Sum, |cx| {
    ///                 cx.wait_for((n - 1).to_le_bytes(), &Fibonacci::Of(n - 1))?;
    ///                 cx.wait_for((n - 2).to_le_bytes(), &Fibonacci::Of(n - 2))
    ///             })?,
    ///             Fibonacci::Sum => cx.emit(&cx.results::<u64>()?.iter().sum::<u64>())?,
    ///         }
    ///         Ok(())
    ///     }
    /// }
    /// ```
    pub fn wait_for<T: Task>(
        &mut self,
        statement: impl AsRef<[u8]>,
        task: &T,
    ) -> Result<(), Error> {
        self.wait_as(Role::Plain, statement, task)
    }

    /// Like [`wait_for`](Context::wait_for), but the goal's outcome may decide the scope at once.
    ///
    /// An AND/OR search needs this to be right on a graph with cycles. Let a goal emit its proof, or
    /// nothing. Then an OR waits for [alternatives](Role::Alternative), and an AND for
    /// [premises](Role::Premise).
    ///
    /// ```no_run
    /// # use allback::{Context, Role, Task, TaskError};
    /// # use serde::{Deserialize, Serialize};
    /// #[derive(Serialize, Deserialize)]
    /// struct Escape(u32);
    ///
    /// impl Task for Escape {
    ///     const NAME: &'static str = "escape";
    ///
    ///     fn run(self, cx: &mut Context) -> Result<(), TaskError> {
    ///         if self.0 == 0 {
    ///             return Ok(cx.emit(&"there is a way out")?);
    ///         }
    ///         for room in [self.0 * 2 % 1000, (self.0 * 3 + 1) % 1000] {
    ///             cx.wait_as(Role::Alternative, room.to_le_bytes(), &Escape(room))?;
    ///         }
    ///         Ok(())
    ///     }
    /// }
    /// ```
    pub fn wait_as<T: Task>(
        &mut self,
        role: Role,
        statement: impl AsRef<[u8]>,
        task: &T,
    ) -> Result<(), Error> {
        if self.label.scope.is_none() && self.spending.open_scopes == 0 {
            return Err(Error::NoScope);
        }
        if self.repeats.is_full() {
            self.release_repeats();
        }
        let key = GoalKey::of(statement.as_ref());
        match self.repeats.count(key, role, rank(task.float_priority()))? {
            Made::Once if self.repeats.has_room() => {
                // `spawn_at` might send it ahead.
                self.add_child(Place::Wait(key, role, 1), task)?;
                let wait = self.children().pop().expect("it was just spawned");
                self.repeats.hold(key, role, wait);
            }
            Made::Never | Made::Once => {
                self.spawn_at(Place::Wait(key, role, 1), task)?;
                self.repeats.note_first(key, role);
            }
            Made::Oftener => {}
        }
        Ok(())
    }

    /// Makes children of the repeated waits that were held back.
    #[inline]
    pub(super) fn release_repeats(&mut self) {
        if !self.repeats.is_empty() {
            let held = std::mem::take(&mut self.repeats).into_held();
            self.children().extend(held);
        }
    }

    /// In a continuation: how many waits of its scope got no results because they were inside a ring
    /// of goals that waited only for each other.
    pub fn unresolved(&self) -> u32 {
        self.gathered.as_ref().map_or(0, |gathered| gathered.closing.unresolved)
    }

    /// In a continuation: whether its results rest on an [unresolved](Context::unresolved) wait, of
    /// this scope or of any goal or scope that it has waited for. If not, they are final.
    pub fn is_provisional(&self) -> bool {
        self.gathered.as_ref().is_some_and(|gathered| gathered.closing.is_provisional)
    }
}
