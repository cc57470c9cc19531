//! What a task can do with its job's bounds.

use allback_protocol::bound::{Bound, Score, Sense};
use allback_worker::Emitted;
use serde::Serialize;

use crate::error::check_name;
use crate::run_state::Context;
use crate::{Error, payload};

impl Context {
    /// Offers `value` to the job's minimum of this name, with the `result` that justifies it.
    ///
    /// The job keeps the lowest value and [its result](crate::Job::best), whichever scope this task is in,
    /// and tells all workers. **The offer leaves at once, and may stand even if this run does not
    /// count.** So offer only what is true by itself, such as a tour and its length.
    ///
    /// ```no_run
    /// # fn visit(cx: &mut allback::Context, tour: Vec<u8>, length: i64) -> Result<(), allback::Error> {
    /// if cx.best("length").is_some_and(|best| best <= length.into()) {
    ///     return Ok(()); // No tour that begins like this can be shorter.
    /// }
    /// if tour.len() == 14 {
    ///     cx.offer_min("length", length, &tour)?;
    /// }
    /// # Ok(()) }
    /// ```
    pub fn offer_min(
        &mut self,
        name: &str,
        value: impl Into<Score>,
        result: &impl Serialize,
    ) -> Result<(), Error> {
        self.offer(name, Sense::Min, value.into(), result)
    }

    /// Like [`Context::offer_min`], for a maximum. Using one name for both fails the job.
    pub fn offer_max(
        &mut self,
        name: &str,
        value: impl Into<Score>,
        result: &impl Serialize,
    ) -> Result<(), Error> {
        self.offer(name, Sense::Max, value.into(), result)
    }

    /// The best value of this name that has reached this worker. It never waits, and takes nanoseconds.
    ///
    /// The job has saved a result with that value or a better one, so it is safe to prune by it. For
    /// the same reason, even this task's own offer shows only after some milliseconds.
    #[inline]
    pub fn best(&mut self, name: &str) -> Option<Score> {
        self.note_bound_read();
        self.bound(name).map(|bound| bound.score)
    }

    #[inline]
    pub(super) fn bound(&mut self, name: &str) -> Option<&Bound> {
        let view = || self.identity.with(|state, _| state.worker.bounds());
        self.bounds.get_or_insert_with(view).get(self.label.job, name)
    }

    fn offer(
        &mut self,
        name: &str,
        sense: Sense,
        score: Score,
        result: &impl Serialize,
    ) -> Result<(), Error> {
        check_name(name)?;
        self.check_unchecked("offer to a bound")?;
        if score.as_f64().is_nan() {
            return Err(Error::NotANumber);
        } else if self.bound(name).is_some_and(|best| !best.is_changed_by(sense, score)) {
            return Ok(());
        }
        // What was worked out from damaged bytes must not outlast its run.
        self.check_sound()?;
        let bound = Some(Box::new(Bound { name: name.into(), sense, score }));
        let offer = Emitted { bound, ..payload::encode_result(result)? };
        self.watch(self.identity.check(&offer.tables))?;
        self.await_saves(&offer.tables)?;
        let may_have_to_wait = self.spending.offer(&offer);
        // It is given back while the worker's next commit is full, or the job is frozen.
        let (identity, burst, mut offer) = (self.identity.clone(), self.burst.clone(), Some(offer));
        self.poll_until(|| {
            identity.with(|state, now| {
                let mut burst = burst.lock();
                let run = burst.single_out(&mut state.worker, now);
                offer =
                    offer.take().and_then(|it| state.worker.sending().offer(run, it, now).err());
            });
            offer.is_none()
        })?;
        if may_have_to_wait { super::window::wait_after_offers(self) } else { Ok(()) }
    }
}
