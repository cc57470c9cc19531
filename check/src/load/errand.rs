//! The tasks of a service's jobs. They only take time, and write down where and with how many slots.

use std::thread::sleep;
use std::time::Duration;

use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::record::{self, Entry, Stint};

/// The pool that some tasks ask for.
pub const POOL: &str = "model";

/// How often a run says that it still runs. The judge knows no more of one that is killed.
const PULSE_MS: u64 = 100;

/// A task, and the children that it spawns.
#[derive(Serialize, Deserialize)]
pub struct Errand {
    job: u64,
    index: u32,
    leg: Leg,
    children: Vec<Leg>,
}

/// What one task asks for.
#[derive(Serialize, Deserialize, Clone, Copy)]
pub struct Leg {
    pub ms: u64,
    pub slots: u32,
    pub key: Option<u64>,
    pub is_pooled: bool,
    /// How many plain tasks follow it in a line. They must inherit none of the above but its time.
    pub followers: u32,
}

impl Leg {
    pub fn of(ms: u64) -> Leg {
        Leg { ms, slots: 1, key: None, is_pooled: false, followers: 0 }
    }
}

impl Errand {
    pub fn root(job: u64, children: impl IntoIterator<Item = Leg>) -> Errand {
        Errand { job, index: 0, leg: Leg::of(0), children: Vec::from_iter(children) }
    }

    /// How many tasks the job of this root has. Each emits its number.
    pub fn size(&self) -> u32 {
        1 + self.children.iter().map(|leg| 1 + leg.followers).sum::<u32>()
    }

    /// The counter by which a job can be found whose name was drawn at random.
    pub fn counter(job: u64) -> String {
        format!("errands-{job}")
    }

    pub fn job(&self) -> u64 {
        self.job
    }

    fn work(&self, cx: &Context) -> Stint {
        let stint = Stint {
            run: record::unique_number(),
            job: self.job,
            worker: cx.worker().to_string(),
            since: record::now(),
            slots: self.leg.slots,
            key: self.leg.key,
            pool: self.pool().map(String::from),
        };
        let mut left = self.leg.ms;
        record::write(Entry::Works(stint.clone()));
        while left > 0 && !cx.is_cancelled() {
            sleep(Duration::from_millis(left.min(PULSE_MS)));
            left = left.saturating_sub(PULSE_MS);
            record::write(Entry::Works(stint.clone()));
        }
        stint
    }
}

impl Task for Errand {
    const NAME: &'static str = "errand";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let stint = self.work(cx);
        cx.add(&Errand::counter(self.job), 1);
        let follower = |followers| Leg { followers, ..Leg::of(self.leg.ms) };
        let follower = self.leg.followers.checked_sub(1).map(follower);
        let mut index = self.index + 1;
        for &leg in self.children.iter().chain(&follower) {
            cx.spawn(&Errand { job: self.job, index, leg, children: Vec::new() })?;
            index += 1 + leg.followers;
            // Spawning thousands takes time too, and that is billed.
            if index.is_multiple_of(100) {
                record::write(Entry::Works(stint.clone()));
            }
        }
        Ok(cx.emit(&self.index)?)
    }

    fn slots(&self) -> u32 {
        self.leg.slots
    }

    fn sticky_key(&self) -> Option<u64> {
        self.leg.key
    }

    fn pool(&self) -> Option<&str> {
        self.leg.is_pooled.then_some(POOL)
    }
}
