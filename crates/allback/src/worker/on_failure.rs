//! A task that names another to take its place, should it fail for good.

use allback_protocol::task::Place;

use crate::run_state::Context;
use crate::{Error, Task};

impl Context {
    /// Names a task to run in place of this one, if this one is given up for its errors or crashes. Its job then
    /// neither fails nor parks it. Call this first, before anything that may go wrong, and pass its error on.
    ///
    /// The task gets all of its usual tries, and then one more run, which this call ends with
    /// [`Error::Cancelled`]. As with a [limit](Context::limit), the task then counts as finished, and `instead`
    /// is its only child.
    ///
    /// ```no_run
    /// # use allback::{Context, Task, TaskError};
    /// # fn solve(cube: &str) -> Result<bool, TaskError> { Ok(true) }
    /// # fn run(cube: &str, with_another_solver: &impl Task, cx: &mut Context) -> Result<(), TaskError> {
    /// cx.on_failure(with_another_solver)?;
    /// cx.emit(&solve(cube)?)?;
    /// # Ok(()) }
    /// ```
    pub fn on_failure(&mut self, instead: &impl Task) -> Result<(), Error> {
        self.on_failure_at(Place::Anywhere, instead)
    }

    /// Like [`Context::on_failure`], if `instead` should run in a certain place.
    pub fn on_failure_at(&mut self, place: Place, instead: &impl Task) -> Result<(), Error> {
        let instead = self.replacement(place, instead)?;
        let is_over = self
            .with_own_run(|worker, run, now| worker.time_limits().on_failure(run, instead, now));
        self.watch(if is_over { Err(Error::Cancelled) } else { Ok(()) })
    }
}
