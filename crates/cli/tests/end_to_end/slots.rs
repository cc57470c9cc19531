//! Tasks that take several slots.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use allback::{Context, Error, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::time_limits::lone_worker;

/// Takes so many slots, counts how many are taken in all, and spawns these children.
#[derive(Serialize, Deserialize)]
pub struct Wide(pub u32, pub Vec<Wide>);

impl Task for Wide {
    const NAME: &'static str = "wide";

    fn slots(&self) -> u32 {
        self.0
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        static TAKEN: AtomicU32 = AtomicU32::new(0);
        let Wide(slots, children) = self;
        assert_eq!(cx.slots(), slots);
        cx.max("taken", (TAKEN.fetch_add(slots, SeqCst) + slots).into());
        std::thread::sleep(Duration::from_millis(3));
        TAKEN.fetch_sub(slots, SeqCst);
        Ok(children.iter().try_for_each(|child| cx.spawn(child))?)
    }
}

#[test]
fn tasks_together_take_no_more_slots_than_their_worker_has() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1 --slots 4");
    let children = (0..200).map(|n| Wide(1 + n % 4, vec![Wide(1, Vec::new())])).collect();
    let status = done(&up.client().submit("mixed", &Wide(3, children)).unwrap());
    assert_eq!((status.tally.finished, status.counters["taken"]), (401, 4));
}

#[test]
fn a_task_that_no_worker_has_the_slots_for_is_named_and_waits_for_one() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1 --slots 4");
    let client = up.client();
    assert!(matches!(client.submit("none", &Wide(0, Vec::new())), Err(Error::BadSlots(0))));
    let job = client.submit("five", &Wide(5, Vec::new())).unwrap();
    let words = "1 task of type `wide` cannot start: no worker that knows it has 5 slots";
    eventually("the status names it", || up.run("status five").stdout.contains(words));
    let _larger = Process::start(lone_worker(&up).env("ALLBACK_SLOTS", "5"));
    done(&job);
}
