//! What d30d071b has beyond the wing: a name that a flush has spent before a checkpoint, and results in serde's
//! compact forms.
//!
//! As with the estate, stopped clusters have these tasks in them, so their type must never change.

use std::net::IpAddr;
use std::thread::sleep;
use std::time::Duration;

use allback::status::Verdict;
use allback::{Client, Context, Job, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use super::estate::HOLD;

const BOXES: u64 = 3;
const TABLE: [u8; 800] = [8; 800];
const HOST: [u8; 4] = [127, 0, 0, 8];

#[derive(Serialize, Deserialize)]
pub enum Attic {
    /// Flushes the boxes, takes a checkpoint, and stops there during the hold. After it, it repeats that flush.
    Pack(TableRef),
    Box(u64, TableRef),
}

#[derive(Serialize, Deserialize)]
struct Label {
    number: u128,
    host: IpAddr,
    table: TableRef,
    note: Note,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Note {
    Count(u64),
    Text(String),
}

impl Task for Attic {
    const NAME: &'static str = "attic";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Attic::Pack(table) => {
                (0..BOXES).try_for_each(|n| cx.spawn(&Attic::Box(n, table.clone())))?;
                cx.flush(1)?;
                cx.checkpoint(&Attic::Pack(table.clone()))?;
                while std::env::var_os(HOLD).is_some() {
                    sleep(Duration::from_millis(20));
                    cx.checkpoint(&Attic::Pack(table.clone()))?;
                }
            }
            Attic::Box(n, table) => {
                cx.emit(&Label { number: n.into(), host: HOST.into(), table, note: note(n) })?;
            }
        }
        Ok(())
    }
}

fn note(n: u64) -> Note {
    if n == 0 { Note::Text("first".into()) } else { Note::Count(n) }
}

/// Fills a cluster that is [held](HOLD).
#[allow(dead_code, reason = "only the program that makes the archives calls it")]
pub fn fill(client: &Client) {
    let job = client.submit("attic", &Attic::Pack(client.put(TABLE.to_vec()).unwrap())).unwrap();
    while job.status().unwrap().results < BOXES {
        sleep(Duration::from_millis(20));
    }
}

/// Has that job end, checks its outcome, and deletes it.
pub fn check(client: &Client) {
    let job: Job = client.job("attic").unwrap();
    let status = job.wait_timeout(Duration::from_secs(120)).unwrap();
    assert_eq!(status.verdict, Some(Verdict::Done), "{status:?}");
    let mut labels = Vec::from_iter(job.results::<Label>().map(Result::unwrap));
    labels.sort_by_key(|it| it.number);
    assert_eq!(labels.len() as u64, BOXES);
    for (n, label) in (0..).zip(labels) {
        assert_eq!((label.number, label.host, label.note), (n.into(), HOST.into(), note(n)));
        assert!(*client.map(&label.table).unwrap() == TABLE);
    }
    job.delete().unwrap();
}
