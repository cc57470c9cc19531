//! A client's view of one job.

use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::bound::Score;
use allback_protocol::commit::{Refusal, Request};
use allback_protocol::message::{Answer, Query};
use allback_protocol::status::JobStatus;
use allback_protocol::task::Output;
use allback_worker::Handles;
use serde::de::DeserializeOwned;

use super::{Client, one_job};
use crate::{Error, payload};

/// A submitted job. The job runs whether or not anyone holds this, and is kept until it is deleted.
#[derive(Clone)]
pub struct Job {
    pub(super) client: Client,
    pub(super) id: JobId,
    pub(super) name: String,
}

/// The best offer to one of a job's bounds.
#[derive(Clone, Debug, PartialEq)]
pub struct Best<T> {
    /// What was offered.
    pub value: Score,
    /// The result that came with it.
    pub result: T,
}

impl Job {
    /// Its id, which is never reused.
    pub fn id(&self) -> JobId {
        self.id
    }

    /// The name that it was submitted under.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// How it is now.
    pub fn status(&self) -> Result<JobStatus, Error> {
        one_job(self.client.ask(Query::Job { job: self.id, wait: false })?)
    }

    /// Waits for the verdict. By then the counters are final, and every result can be read.
    pub fn wait(&self) -> Result<JobStatus, Error> {
        one_job(self.client.ask(Query::Job { job: self.id, wait: true })?)
    }

    /// Waits for the verdict, but after `timeout` settles for the [status](Job::status).
    pub fn wait_timeout(&self, timeout: Duration) -> Result<JobStatus, Error> {
        let (first_bank, query) =
            (self.client.0.first_bank.clone(), Query::Job { job: self.id, wait: true });
        let verdict = async move { tokio::time::timeout(timeout, first_bank.try_ask(query)).await };
        self.client
            .0
            .background
            .run(verdict)
            .map_or_else(|_| self.status(), |answer| one_job(answer?))
    }

    /// Ends it early, unless it has ended. The verdict follows once every node has dropped its tasks.
    pub fn cancel(&self) -> Result<(), Error> {
        self.client.request(Request::Cancel(self.id), Handles::new()).map(drop)
    }

    /// Forgets it and its results, and frees its name. It must have a verdict.
    pub fn delete(&self) -> Result<(), Error> {
        self.client.request(Request::Delete(self.id), Handles::new()).map(drop)
    }

    /// Its results from the first on, as they arrive. The stream ends when the job has.
    pub fn results<T: DeserializeOwned>(&self) -> impl Iterator<Item = Result<T, Error>> + use<T> {
        let job = self.clone();
        self.outputs().map(move |output| job.decode(&output?))
    }

    /// Like [`Job::results`], for a program that does not know their type.
    pub fn results_json(&self) -> impl Iterator<Item = Result<serde_json::Value, Error>> + use<> {
        self.outputs().map(|output| to_json(&output?))
    }

    /// The best that its tasks have [offered](crate::Context::offer_min) under `name` so far. It is final
    /// once there is a verdict.
    pub fn best<T: DeserializeOwned>(&self, name: &str) -> Result<Option<Best<T>>, Error> {
        let mut refused = None;
        loop {
            let Some(Best { value, result }) = self.best_offer(name)? else { return Ok(None) };
            match self.decode(&result) {
                // A better offer may have come meanwhile, and this one's tables have gone.
                Err(Error::Refused(Refusal::NoSuchTable))
                    if refused.replace(value) != Some(value) => {}
                result => return Ok(Some(Best { value, result: result? })),
            }
        }
    }

    /// Like [`Job::best`], for a program that does not know the result's type.
    pub fn best_json(&self, name: &str) -> Result<Option<Best<serde_json::Value>>, Error> {
        let Some(Best { value, result }) = self.best_offer(name)? else { return Ok(None) };
        Ok(Some(Best { value, result: to_json(&result)? }))
    }

    fn best_offer(&self, name: &str) -> Result<Option<Best<Output>>, Error> {
        match self.client.ask(Query::Best { job: self.id, name: name.into() })? {
            Answer::Outputs(mut page) => Ok(page
                .pop()
                .and_then(|it| Some(Best { value: it.bound.as_ref()?.score, result: it }))),
            _ => Err(Refusal::NoSuchJob.into()),
        }
    }

    fn decode<T: DeserializeOwned>(
        &self,
        Output { tables, payload, .. }: &Output,
    ) -> Result<T, Error> {
        if tables.is_empty() {
            return payload::decode_result(payload, Handles::new());
        }
        let handles = self.client.through_fences(|identity| {
            let keep = |&table| identity.request_table(Request::KeepOutput { job: self.id, table });
            tables.iter().map(|table| Ok(keep(table)?.handle)).collect()
        })?;
        payload::decode_result(payload, handles)
    }

    fn outputs(&self) -> impl Iterator<Item = Result<Output, Error>> + use<> {
        let (client, job, mut read) = (self.client.clone(), self.id, Some(0));
        let pages = std::iter::from_fn(move || {
            let from = read.take()?;
            match client.ask(Query::Outputs { job, from }) {
                Ok(Answer::Outputs(page)) if page.is_empty() => None,
                Ok(Answer::Outputs(page)) => {
                    read = Some(from + page.len() as u64);
                    Some(page.into_iter().map(Ok).collect())
                }
                other => Some(vec![Err(other.err().unwrap_or(Refusal::NoSuchJob.into()))]),
            }
        });
        pages.flatten()
    }
}

fn to_json(output: &Output) -> Result<serde_json::Value, Error> {
    let value: ciborium::Value = payload::decode_result(&output.payload, Handles::new())?;
    serde_json::to_value(value).map_err(payload::encoding)
}
