//! What an operator does about workers that are to go.

use allback_protocol::WorkerId;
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
        let mut sum = Reliance::default();
        for (_, answer) in self.query_every_bank(Query::Reliance(disks.into()))? {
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
