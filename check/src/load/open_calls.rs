//! Records what a client is still waiting for, so that the report can say why it did not finish.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use crate::record::{self, Entry, SECOND, Time};

/// A call is recorded once it has been open for this long, and again as often.
const LONG: Time = 10 * SECOND;

static OPEN: Mutex<BTreeMap<u64, (Time, String)>> = Mutex::new(BTreeMap::new());
static BEGUN: AtomicU64 = AtomicU64::new(0);

/// Makes a `call`, which is known by `what` for as long as it is open.
pub fn named<T>(what: String, call: impl FnOnce() -> T) -> T {
    let number = BEGUN.fetch_add(1, Ordering::Relaxed);
    OPEN.lock().expect("nothing panics with it").insert(number, (record::now(), what));
    let answer = call();
    OPEN.lock().expect("nothing panics with it").remove(&number);
    answer
}

/// Records the long ones from now on.
pub fn watch() {
    thread::spawn(|| {
        loop {
            thread::sleep(Duration::from_micros(LONG));
            let mut calls =
                Vec::from_iter(OPEN.lock().expect("nothing panics with it").values().cloned());
            calls.retain(|(since, _)| since + LONG <= record::now());
            if !calls.is_empty() {
                record::write(Entry::StillOpen { calls });
            }
        }
    });
}
