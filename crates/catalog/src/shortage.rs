//! Notices that puts keep asking for disks in vain, so that an operator can be told.

use allback_protocol::link::{Address, Time};
use allback_protocol::tables::Trouble;
use allback_protocol::wait::Need;

/// A worker that restarts is back sooner than this, and a new leader has heard of every disk.
const LONG: Time = Time::from_secs(3);
/// A put that waits asks again more often than this, even if its task has to start anew.
const MEMORY: Time = Time::from_secs(2);
/// An operator needs examples, not all of them.
const MAX_EXAMPLES: usize = 4;

/// What puts lack, and when they first and last did.
#[derive(Default)]
pub(crate) struct Shortage(Option<(Need, Time, Time)>);

impl Shortage {
    /// Notes that a put found only `domains` of the `copies` that it needs, without the `unfit`.
    pub fn note(
        &mut self,
        domains: usize,
        copies: usize,
        mut unfit: Vec<(Address, Trouble)>,
        now: Time,
    ) {
        unfit.sort();
        unfit.truncate(MAX_EXAMPLES);
        let need = match unfit[..] {
            [] => Need::Domains { have: domains, copies },
            _ => Need::Disks { unfit, copies },
        };
        self.0 = Some((need, self.0.as_ref().map_or(now, |&(_, first, _)| first), now));
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.take_if(|(_, _, last)| now >= *last + MEMORY);
    }

    pub fn need(&self) -> Option<Need> {
        self.0.as_ref().filter(|(_, first, last)| *last >= *first + LONG).map(|it| it.0.clone())
    }
}
