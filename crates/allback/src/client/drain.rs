//! What an operator does about workers that are to go.

use std::collections::BTreeSet;

use allback_protocol::WorkerId;
use allback_protocol::limits::MAX_TAKEN;
use allback_protocol::message::{Answer, Query};
use allback_protocol::tables::{DiskId, Reliance};

use super::Client;
use crate::Error;

/// A worker that has been asked to leave, and its disk.
type Draining = (WorkerId, Option<DiskId>);

#[derive(Default)]
pub struct Notices {
    pub draining: Vec<Draining>,
    pub silent: Vec<WorkerId>,
}

impl Client {
    /// Asks `workers` to leave as SIGTERM does, and returns those that are still there, with their disks.
    /// Repeating it is harmless. It returns nothing if a bank does not answer.
    pub fn drain(&self, workers: &[WorkerId]) -> Result<Option<Vec<Draining>>, Error> {
        Ok(self.give_notice(workers)?.map(|it| it.draining))
    }

    /// The same, and which of those have not answered yet.
    #[doc(hidden)]
    pub fn give_notice(&self, workers: &[WorkerId]) -> Result<Option<Notices>, Error> {
        let mut notices = Notices::default();
        for (_, answer) in self.query_every_bank(Query::Drain(workers.into()))? {
            let Some(Answer::Draining(draining, silent)) = answer else {
                return unanswered(answer);
            };
            notices.draining.extend(draining);
            notices.silent.extend(silent);
        }
        Ok(Some(notices))
    }

    /// What the saved tables would lose with these `disks`, and with all that have no worker. It returns nothing
    /// if a bank does not answer, or cannot tell yet.
    ///
    /// Each bank looks at all of its tables for this.
    pub fn reliance_on(&self, disks: &[DiskId]) -> Result<Option<Reliance>, Error> {
        self.ask_of_reliance(Query::Reliance { disks: disks.into(), elsewhere: Vec::new() })
    }

    /// The same, but for the disks without a worker whose last hosts are known, and are not about to go.
    #[doc(hidden)]
    pub fn reliance_on_hosts(
        &self,
        disks: &[DiskId],
        is_going: impl Fn(&str) -> bool,
    ) -> Result<Option<Reliance>, Error> {
        let (mut going, mut others) = (BTreeSet::new(), BTreeSet::new());
        for (_, answer) in self.query_every_bank(Query::LastHosts)? {
            let Some(Answer::LastHosts(hosts)) = answer else { return unanswered(answer) };
            for (disk, host) in hosts {
                if is_going(&host) { &mut going } else { &mut others }.insert(disk);
            }
        }
        // Two banks may remember two hosts of one disk, and nothing says which was the later.
        let elsewhere = others.difference(&going).copied().take(MAX_TAKEN).collect();
        self.ask_of_reliance(Query::Reliance { disks: disks.into(), elsewhere })
    }

    fn ask_of_reliance(&self, query: Query) -> Result<Option<Reliance>, Error> {
        let mut sum = Reliance::default();
        for (_, answer) in self.query_every_bank(query)? {
            match answer {
                Some(Answer::Reliance(None)) => return Ok(None),
                Some(Answer::Reliance(Some(part))) => {
                    sum.short += part.short;
                    sum.stranded += part.stranded;
                    sum.being_copied += part.being_copied;
                    sum.counted_on.extend(part.counted_on);
                }
                other => return unanswered(other),
            }
        }
        Ok(Some(sum))
    }
}

fn unanswered<T>(answer: Option<Answer>) -> Result<Option<T>, Error> {
    match answer {
        None => Ok(None),
        Some(Answer::Refused(refusal)) => Err(refusal.into()),
        Some(_) => Err(Error::Protocol),
    }
}
