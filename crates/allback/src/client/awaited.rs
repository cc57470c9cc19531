//! Calls that wait on the client's own thread, so that an event loop can have thousands of them.

use allback_protocol::JobId;
use allback_protocol::commit::Refusal;
use allback_protocol::message::{Answer, Query};
use allback_protocol::status::JobStatus;
use tokio::task::AbortHandle;

use super::{Client, Job, Unread, one_job};
use crate::Error;

/// Such a call. Dropping it withdraws its question, though a change that was sent may still take effect.
#[doc(hidden)]
pub struct Awaited(AbortHandle);

impl Awaited {
    /// Gives `then` the outcome of `call`, or nothing if the client leaves first. It must not block: that thread keeps the lease.
    pub fn start<T: Send>(
        client: &Client,
        call: impl Future<Output = T> + Send + 'static,
        then: impl FnOnce(Option<T>) + Send + 'static,
    ) -> Awaited {
        let mut has_left = client.0.has_left.subscribe();
        let task = client.0.background.runtime.spawn(async move {
            let outcome = tokio::select! {
                outcome = call => Some(outcome),
                _ = has_left.wait_for(|&has_left| has_left) => None,
            };
            then(outcome)
        });
        Awaited(task.abort_handle())
    }

    /// A job's status: at once, or with `wait` when it has a verdict.
    pub async fn status(client: Client, job: JobId, wait: bool) -> Result<JobStatus, Error> {
        one_job(client.0.homes.ask(Query::Job { job, wait }).await?)
    }

    /// The next results after the first `from`, once there are any. There are none at their end.
    pub async fn results(client: Client, id: JobId, from: u64) -> Result<Vec<Unread>, Error> {
        let Answer::Outputs(page) = client.0.homes.ask(Query::Outputs { job: id, from }).await?
        else {
            return Err(Refusal::NoSuchJob.into());
        };
        Ok(Unread::page(&Job::submitted(&client, id, ""), from, page))
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.abort();
    }
}
