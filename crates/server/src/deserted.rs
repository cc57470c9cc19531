//! Ends the jobs of `run` whose clients are gone for good. `journal/web-services.md` has the reasons.
//!
//! A client that is there keeps a [`Query::Attend`] open, which costs no entry of the log. Only the time
//! in which this leader has listened counts against it. So no election, pause or outage of the bank can end a job.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::message::Query;

use super::ServerState;
use super::proposals::Proposals;
use super::readers::Readers;
use allback_bank::Command;

/// A client may also be away for one part in so many of its job's life, since an older job has more to lose.
const PARTS_OF_LIFE: u64 = 5;
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Absences {
    /// For how long each job's client has been away, if it is.
    by_job: BTreeMap<JobId, Duration>,
    since_look: Duration,
}

impl Absences {
    /// The work of each tick.
    pub fn tend(
        &mut self,
        state: &ServerState,
        readers: &Readers,
        proposals: &mut Proposals,
        listened: Duration,
    ) {
        self.since_look += listened;
        if self.since_look < LOOK_EVERY {
            return;
        }
        let jobs = || state.bank.jobs().awaited(state.bank.clock().now_ms());
        let time = std::mem::take(&mut self.since_look);
        let longer = |(job, _, _)| (job, time + self.by_job.get(&job).copied().unwrap_or_default());
        self.by_job = jobs().map(longer).collect();
        for (link, _, query) in &readers.waiting {
            if let Query::Attend(job) = query
                && state.links.is_open(*link)
            {
                self.by_job.remove(job);
            }
        }
        for (job, patience_ms, age_ms) in jobs() {
            let patience = Duration::from_millis(patience_ms.max(age_ms / PARTS_OF_LIFE));
            if let Some(absence) = self.by_job.get(&job).filter(|&&absence| absence >= patience) {
                proposals.push(&Command::ClientGone { job, seconds: absence.as_secs() });
            }
        }
    }
}
