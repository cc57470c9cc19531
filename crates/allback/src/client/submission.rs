//! Takes a `submit` to its name's home, with what that needs to start no job twice.

use std::sync::Arc;

use allback_protocol::JobId;
use allback_protocol::commit::{Reply, Request};
use allback_protocol::message::{Answer, Query};
use allback_worker::{Handles, Outcome};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::homes::reach_home;
use super::{Client, forward};
use crate::Error;
use crate::node::Identity;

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
    pub(super) async fn send_submission(
        &self,
        call: u64,
        request: &Request,
        tables: &Handles,
        identity: Option<&Arc<Identity>>,
    ) -> Result<JobId, Error> {
        let matter = &request.matter().ok_or(Error::Protocol)?;
        reach_home(|| async move {
            self.check_may_change()?;
            let located = self.0.homes.ask_and_tell(Query::NextJob(matter.clone()));
            let (home, Answer::NextJob(position, next)) = located.await? else {
                return Err(Error::Protocol);
            };
            let mut request = request.clone();
            if let Request::Submit { earliest, .. } = &mut request {
                *earliest = self.0.submissions.note_try(call, next);
            }
            let Some(identity) = identity else {
                let answer = self.0.homes.ask_at(home, Query::Request(request.into()));
                return match answer.await? {
                    Answer::Reply(Reply::Job(job)) => Ok(job),
                    _ => Err(Error::Protocol),
                };
            };
            let request = forward((home, position), &request)?;
            match self.explain_fence(identity.send(request, tables.clone()).await)? {
                Outcome::Job(job) => self.await_witness(home, matter).await.and(Ok(job)),
                _ => Err(Error::Protocol),
            }
        })
        .await
    }
}
