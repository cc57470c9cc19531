//! How a run gets its job's program, and learns that the job has been [given another](crate::Job::retry_with) or has ended.

use std::thread::sleep;
use std::time::{Duration, Instant};

use allback_protocol::bound::PROGRAM;
use allback_protocol::codec;
use allback_protocol::commit::Request;
use allback_protocol::goal::GoalKey;
use allback_worker::{Handles, Outcome};

use crate::{Context, Error, Mapped, Refusal, TableRef};

const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// For so long a run keeps its slot while it fetches its program. The job's next task would need that too, and a task
/// of another job may keep the slot for hours.
const FETCH_IN_SLOT: Duration = Duration::from_secs(1);

/// For whoever runs the programs that travel with jobs.
#[doc(hidden)]
pub struct NewProgram<'a>(pub &'a mut Context);

impl NewProgram<'_> {
    /// How often the job's program has been replaced, if this worker has heard that it was.
    pub fn number(&mut self) -> Result<Option<i64>, Error> {
        let (job, cx) = (self.0.job(), &mut *self.0);
        let view = || cx.identity.with(|state, _| state.worker.bounds());
        // All the first runs of a new worker would take the old program otherwise. One without a mailbox gets no news.
        if !cx.bounds.get_or_insert_with(view).has_heard(job) && cx.identity.mailbox().is_some() {
            let bounds = view();
            cx.poll_until(|| bounds.has_heard(job))?;
        }
        Ok(cx.best(PROGRAM).and_then(|it| it.as_i64()))
    }

    /// Gives a test for whether the job has ended, which outlasts the run. It may miss that if asked seldom.
    pub fn end_of_job(&self) -> impl Fn() -> bool + Send + use<> {
        let (job, view) = (self.0.job(), self.0.identity.with(|state, _| state.worker.bounds()));
        move || view.has_just_ended(job)
    }

    /// Says that the run holds no lock of this process, so that it never goes on without a slot after a wait.
    pub fn insist_on_slot(&mut self) {
        self.0.burst.lock().needs_slot = true;
    }

    /// The bytes of a `program`.
    pub fn map(&mut self, program: &TableRef) -> Result<Mapped, Error> {
        let (cx, leave_at) = (&mut *self.0, Instant::now() + FETCH_IN_SLOT);
        let mut reader = std::mem::take(&mut cx.reader);
        reader.set_job(cx.job());
        let is_patient = || Instant::now() < leave_at && !cx.is_cancelled();
        let mapped = cx.identity.try_map(&mut reader, program);
        let mapped = mapped.or_else(|| cx.identity.map(&mut reader, program, &is_patient).ok());
        cx.reader = reader;
        mapped.map_or_else(|| cx.map_here(program), Ok)
    }

    /// The number for a type's `shape`, which is never zero. Banks store it, so it must not change.
    pub fn version(shape: &str) -> u32 {
        (GoalKey::of(shape.as_bytes()).low as u32).max(1)
    }

    /// The version under which an earlier run of this task has flushed, if any has. It is zero if that gave none.
    pub fn flushed_as(&self) -> Option<u32> {
        self.0.flushed_before()
    }

    /// Has the bank remember this `version` if the run flushes.
    pub fn run_as(&mut self, version: u32) {
        self.0.flushes.get_or_insert_default().version = version;
    }

    /// Asks the job's home for the latest. There is none once the job has ended.
    pub fn table(&mut self) -> Result<Option<TableRef>, Error> {
        let cx = &mut *self.0;
        let mut home = cx.job().home();
        loop {
            let request = codec::encode(&Request::KeepProgram(cx.job())).into();
            let request = Request::Forward { home, made_by: 0, call: fastrand::u64(..), request };
            let answer = cx
                .identity
                .begin_asking(|it, now| it.bank_link().request(request, Handles::new(), now));
            match cx.await_home(answer) {
                Ok(Outcome::Table(handle, extent)) => {
                    return Ok(Some(TableRef::new(handle, extent)));
                }
                Ok(_) => return Err(Error::Protocol),
                Err(Error::Refused(Refusal::NoSuchTable)) => return Ok(None),
                Err(Error::Refused(Refusal::Elsewhere(successor))) => home = successor,
                Err(error) => return cx.watch(Err(error)),
            }
            sleep(LOOK_INTERVAL);
        }
    }
}
