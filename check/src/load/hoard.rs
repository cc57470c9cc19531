//! One job that lasts for a whole scenario, with tables that only its tasks refer to.
//!
//! They are read only at the end, so that no cache makes up for a lost copy.

use std::fs;
use std::time::Duration;

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::client::persist;
use super::table::{Table, everyday_len};
use super::tails::release;

const TABLES: u64 = 100;

#[derive(Serialize, Deserialize)]
pub enum Hoard {
    Start,
    Put,
    Carry(Table),
}

impl Task for Hoard {
    const NAME: &'static str = "hoard";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let away = || Place::Away(fastrand::u64(..));
        match self {
            Hoard::Start => (0..TABLES).try_for_each(|_| cx.spawn_at(away(), &Hoard::Put))?,
            Hoard::Put => {
                let len = everyday_len(&mut fastrand::Rng::new());
                let table = Table::put(len, |bytes, _| cx.put(bytes))?;
                cx.spawn_at(away(), &Hoard::Carry(table))?
            }
            // The rig makes this file to end the load.
            Hoard::Carry(table) if fs::exists("finish")? => {
                table.verify(|reference| cx.map(reference))?;
                cx.add("read", 1);
                release(table.id());
            }
            Hoard::Carry(_) => {
                let pass_on = move |cx: &mut Context| Ok(cx.spawn_at(away(), &self)?);
                return cx.after_delay(Duration::from_secs(1), pass_on);
            }
        }
        Ok(())
    }
}

/// Runs that job and deletes it. Says what was wrong with its end.
pub fn trial(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let job = persist(|| client.submit(name, &Hoard::Start))?;
    let status = persist(|| job.wait())?;
    persist(|| job.delete()).ok();
    let read = status.counters.get("read").copied().unwrap_or(0);
    let is_right = status.verdict == Some(Verdict::Done) && read == TABLES;
    Ok((!is_right).then(|| format!("{:?} after {read} reads", status.verdict)))
}
