//! Jobs whose tasks send children to other hosts, and whose reports must agree with what the tasks have counted.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Error, JobReport, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::client::persist;
use crate::record::{self, Entry};

/// A tree of tasks. Each counts itself under its host.
#[derive(Serialize, Deserialize)]
pub struct Witness {
    height: u32,
    /// The host of its parent, if it must run on another.
    shuns: Option<String>,
    slots: u32,
}

impl Task for Witness {
    const NAME: &'static str = "witness";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let host = record::host();
        self.shuns
            .into_iter()
            .for_each(|shuns| record::write(Entry::KeptAway { host: host.clone(), shuns }));
        sleep(Duration::from_millis(fastrand::u64(..8)));
        if fastrand::u8(..50) == 0 {
            cx.excuse();
            return Err("it is to run again".into());
        }
        cx.add(&host, 1);
        let Some(height) = self.height.checked_sub(1) else { return Ok(()) };
        cx.spawn_at(
            Place::OtherHost,
            &Witness { height, shuns: Some(host), slots: fastrand::u32(1..=2) },
        )?;
        // These are lent, so that runs count which another worker commits.
        let key = fastrand::u64(..);
        let place = [Place::Anywhere, Place::Key(key), Place::Away(key)][fastrand::usize(..3)];
        Ok(cx.spawn_at(place, &Witness { height, shuns: None, slots: 1 })?)
    }

    fn slots(&self) -> u32 {
        self.slots
    }
}

pub fn trial(client: &Client, name: &str, _number: u64) -> Result<Option<String>, Error> {
    let root = Witness { height: 6, shuns: None, slots: 1 };
    let job = persist(|| client.submit(name, &root))?;
    let status = persist(|| job.wait_timeout(PATIENCE))?;
    let report = persist(|| job.report())?;
    persist(|| job.cancel().and_then(|()| job.wait()).and_then(|_| job.delete())).ok();
    let hosts = report.hosts.iter().filter(|it| it.runs > 0);
    let is_right = status.verdict == Some(Verdict::Done)
        && (report.verdict, report.runs, report.unlisted_runs) == (Some("done"), 127, 0)
        && BTreeMap::from_iter(hosts.map(|it| (it.host.clone(), it.runs))) == status.counters
        && report.arguments_sha256 == JobReport::digest_of(&root)?;
    Ok((!is_right).then(|| format!("{report:?}, but its tasks have counted {:?}", status.counters)))
}
