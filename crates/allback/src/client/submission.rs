//! Takes a `submit` to its name's home, with what that needs to start no job twice.

use allback_protocol::JobId;
use allback_protocol::commit::{Reply, Request};
use allback_protocol::message::{Answer, Query};
use allback_worker::{Handles, Outcome};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::homes::until_at_home;
use super::{Client, forward};
use crate::Error;

/// For each call that may be tried again, the earliest job that it can have started at each bank.
#[derive(Default)]
pub(super) struct Submissions(Mutex<FxHashMap<u64, Vec<JobId>>>);

impl Submissions {
    /// Notes that `call` is about to go to the bank whose `next` job this is.
    fn note_try(&self, call: u64, next: JobId) -> Vec<JobId> {
        let mut calls = self.0.lock();
        let earliest = calls.entry(call).or_default();
        if earliest.iter().all(|it| it.home() != next.home()) {
            earliest.push(next);
        }
        earliest.clone()
    }

    /// Forgets a call, unless it has ended in a fence, after which its caller tries again.
    pub fn note_end(&self, call: u64, result: &Result<JobId, Error>) {
        if !matches!(result, Err(Error::Fenced)) {
            self.0.lock().remove(&call);
        }
    }
}

impl Client {
    /// `request` is a [`Request::Submit`] of this `call`.
    pub(super) fn send_submission(
        &self,
        call: u64,
        request: &Request,
        tables: &Handles,
    ) -> Result<JobId, Error> {
        let matter = request.matter().ok_or(Error::Protocol)?;
        until_at_home(|| {
            self.check_may_change()?;
            let located = self.0.homes.ask_and_tell(Query::NextJob(matter.clone()));
            let (home, Answer::NextJob(position, next)) = self.0.background.wait(located)? else {
                return Err(Error::Protocol);
            };
            let mut request = request.clone();
            if let Request::Submit { earliest, .. } = &mut request {
                *earliest = self.0.submissions.note_try(call, next);
            }
            if !request.needs_identity() {
                let answer = self.0.homes.ask_at(home, Query::Request(request.into()));
                return match self.0.background.wait(answer)? {
                    Answer::Reply(Reply::Job(job)) => Ok(job),
                    _ => Err(Error::Protocol),
                };
            }
            let request = forward((home, position), &request)?;
            match self.once(|identity| identity.request(request, tables.clone()))? {
                Outcome::Job(job) => self.await_witness(home, &matter).and(Ok(job)),
                _ => Err(Error::Protocol),
            }
        })
    }
}
