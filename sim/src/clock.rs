//! The simulated time, and the trace that is stamped with it.

use std::cell::Cell;
use std::fmt;

use allback_protocol::link::Time;

pub(crate) struct Clock {
    now: Cell<Time>,
    traces: bool,
}

impl Clock {
    pub fn new(traces: bool) -> Clock {
        Clock { now: Cell::default(), traces }
    }

    /// Time never runs backwards.
    pub fn advance_to(&self, time: Time) {
        self.now.set(time.max(self.now()));
    }

    pub fn now(&self) -> Time {
        self.now.get()
    }

    pub fn trace(&self, what: fmt::Arguments) {
        if self.traces {
            println!("{:10.6} {:.600}", self.now().as_secs_f64(), what.to_string());
        }
    }
}
