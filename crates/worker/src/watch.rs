//! Asks the bank to say if what this worker has borrowed is cancelled.
//!
//! A bank tells a worker only of the jobs and scopes that it has tasks of, and knows nothing of loans.

use std::time::Duration;

use allback_protocol::AccountId;
use allback_protocol::limits::MAX_LISTED;
use allback_protocol::link::Time;
use allback_protocol::task::Label;

/// Most loans of short tasks have been returned by then, and so cost no message.
const DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Watch {
    /// What the bank was last asked for, in order.
    asked: Vec<AccountId>,
    due_at: Option<Time>,
}

impl Watch {
    pub fn handle_loan(&mut self, label: &Label, now: Time) {
        if !label.accounts().all(|account| self.has_asked(&account)) {
            self.due_at.get_or_insert(now + DELAY);
        }
    }

    /// The bank knows nothing of what was asked on an earlier link.
    pub fn handle_new_link(&mut self, now: Time) {
        (self.asked, self.due_at) = (Vec::new(), Some(now));
    }

    pub fn poll_timeout(&self) -> Time {
        self.due_at.unwrap_or(Time::MAX)
    }

    /// What to ask for now, if the last request does not cover all that is `borrowed`.
    pub fn poll<'a>(
        &mut self,
        borrowed: impl Iterator<Item = &'a Label>,
        now: Time,
    ) -> Option<Vec<AccountId>> {
        self.due_at.take_if(|due_at| *due_at <= now)?;
        let mut wanted: Vec<_> = borrowed.flat_map(Label::accounts).collect();
        wanted.sort_unstable();
        wanted.dedup();
        wanted.truncate(MAX_LISTED);
        if wanted.iter().all(|account| self.has_asked(account)) {
            return None;
        }
        self.asked = wanted.clone();
        Some(wanted)
    }

    fn has_asked(&self, account: &AccountId) -> bool {
        self.asked.binary_search(account).is_ok()
    }
}
