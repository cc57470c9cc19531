//! Tasks that change their workers' working directory, as a solver's library may.

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::client::persist;
use crate::record;

#[derive(Serialize, Deserialize)]
pub enum Wander {
    Everywhere,
    Here,
}

impl Task for Wander {
    const NAME: &'static str = "wander";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Wander::Everywhere => {
                (0..100).try_for_each(|key| cx.spawn_at(Place::Key(key), &Wander::Here))?
            }
            Wander::Here => std::env::set_current_dir("/proc")?,
        }
        Ok(())
    }
}

/// Sends such a task to every worker, once a fault has struck.
pub fn trial(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    record::await_strike();
    let job = persist(|| client.submit(name, &Wander::Everywhere))?;
    let verdict = persist(|| job.wait())?.verdict;
    persist(|| job.delete()).ok();
    Ok((verdict != Some(Verdict::Done)).then(|| format!("{verdict:?}")))
}
