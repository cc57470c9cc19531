//! Jobs that last only as long as their client waits for them.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::message::Query;
use allback_protocol::status::{JobStatus, Verdict};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Best, Client, Manner};
use crate::payload::Mentioning;
use crate::{Error, Refusal, TableRef, Task};

const PATIENCE_VARIABLE: &str = "ALLBACK_RUN_PATIENCE";
/// A switch restarts, or a laptop finds its next network, in less than this.
const PATIENCE: Duration = Duration::from_secs(5 * 60);
/// With less, a job could end while its client only dials anew.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);

/// All that a job of [`Client::run`] has made.
#[derive(Clone, Debug)]
pub struct RunOutcome<T> {
    /// Its results.
    pub results: Vec<T>,
    /// The best offer to each of its bounds, as [`Job::best_json`](super::Job::best_json) gives it.
    pub best: BTreeMap<String, Best<serde_json::Value>>,
    /// The tables of each of those, in the order of their `table_index`.
    pub best_tables: BTreeMap<String, Vec<TableRef>>,
    /// Its counters, and what it cost.
    pub status: JobStatus,
}

impl Client {
    /// Runs a job to its end, and deletes it. Any verdict but `done` is [`Error::NotDone`].
    ///
    /// If this program dies, the job fails after 5 minutes, or after a fifth of its life if that is longer.
    /// `ALLBACK_RUN_PATIENCE` sets the former. [`Client::submit`] starts a job that outlives its client.
    pub fn run<T: Serialize + DeserializeOwned>(
        &self,
        task: &impl Task,
    ) -> Result<RunOutcome<T>, Error> {
        let job = self.for_run()?.submit(&self.fresh_name("run")?, task)?;
        let status = job.wait()?;
        if let Some(verdict) = status.verdict.clone().filter(|it| *it != Verdict::Done) {
            return job.delete().and(Err(Error::NotDone(verdict)));
        }
        let mut best = BTreeMap::new();
        for name in status.bounds.keys() {
            best.extend(job.best_json(name)?.map(|offer| (name.clone(), offer)));
        }
        let read_all = || {
            let mut best_tables = BTreeMap::new();
            for name in best.keys() {
                let tables = job.best(name)?.map(|it: Best<Mentioning>| it.result.1);
                best_tables.insert(name.clone(), tables.unwrap_or_default());
            }
            let results = job.results().collect::<Result<_, Error>>()?;
            Ok(RunOutcome { results, best: best.clone(), best_tables, status: status.clone() })
        };
        let mut read = None;
        loop {
            let (fences, takings) = (self.fences(), self.takings());
            let outcome = match (read_all(), read) {
                // The fence came only after the deletion.
                (Err(Error::Refused(Refusal::NoSuchJob)), Some(outcome)) => return Ok(outcome),
                (outcome, _) => outcome?,
            };
            // A fence voids the references that have been read, and only the job still has their tables.
            let has_tables = takings != self.takings();
            match if has_tables { job.delete_unless_fenced(fences) } else { job.delete() } {
                Err(Error::Fenced) if has_tables => read = Some(outcome),
                deleted => return deleted.and(Ok(outcome)),
            }
        }
    }

    /// The same client, but each job that it submits ends with it.
    #[doc(hidden)]
    pub fn for_run(&self) -> Result<Client, Error> {
        let text = std::env::var_os(PATIENCE_VARIABLE).filter(|text| !text.is_empty());
        let patience = text.map_or(Ok(PATIENCE), |text| {
            let time = text.to_str().and_then(|text| humantime::parse_duration(text).ok());
            time.filter(|&time| time >= LEAST_PATIENCE).ok_or(Error::BadPatience)
        })?;
        Ok(Client(
            self.0.clone(),
            Manner { patience: Some(patience), ..self.1 },
            self.2.clone(),
            self.3.clone(),
        ))
    }
}

/// Shows the home of a new job that the client is there, if the job is to end with it. The client's own thread does
/// so until the verdict, whatever the program's threads are busy with.
pub(super) fn attend(client: &Client, job: JobId) {
    if client.1.patience.is_some() {
        let (homes, mut has_left) = (client.0.homes.clone(), client.0.has_left.subscribe());
        client.0.background.runtime.spawn(async move {
            tokio::select! {
                _ = homes.ask(Query::Attend(job)) => {}
                _ = has_left.wait_for(|&has_left| has_left) => {}
            }
        });
    }
}
