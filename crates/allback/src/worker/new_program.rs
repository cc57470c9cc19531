//! How a run learns that its job has been [given another program](crate::Job::retry_with).

use std::thread::sleep;
use std::time::Duration;

use allback_protocol::bound::PROGRAM;
use allback_protocol::codec;
use allback_protocol::commit::Request;
use allback_protocol::goal::GoalKey;
use allback_worker::{Handles, Outcome};

use crate::{Context, Error, Refusal, TableRef};

const LOOK_INTERVAL: Duration = Duration::from_millis(5);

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
        let number = cx.bound(PROGRAM).and_then(|it| it.score.as_i64());
        Ok(number.inspect(|&number| cx.note_program(number)))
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
