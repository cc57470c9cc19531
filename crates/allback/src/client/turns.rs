//! Keeps a client's calls that overwrite one thing in the order in which they began.
//!
//! A call that Ctrl-C has interrupted in Python goes on in its thread, and must not undo the program's next.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use allback_protocol::JobId;
use parking_lot::{FairMutex, Mutex};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Pin(String),
    Program(JobId),
}

#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<Subject, Weak<FairMutex<()>>>>);

impl Turns {
    /// Makes a `call` once the earlier ones about its `subject` have ended.
    pub fn take<T>(&self, subject: Subject, call: impl FnOnce() -> T) -> T {
        let mut lines = self.0.lock();
        lines.retain(|_, line| line.strong_count() > 0);
        let line = lines.get(&subject).and_then(Weak::upgrade).unwrap_or_default();
        lines.insert(subject, Arc::downgrade(&line));
        drop(lines);
        let _turn = line.lock();
        call()
    }
}
