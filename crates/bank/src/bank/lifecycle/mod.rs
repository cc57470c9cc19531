//! What happens when work does not simply finish: it is cancelled, paused, tried again, parked or rewound.

pub(crate) mod audiences;
pub(crate) mod cancel;
pub(crate) mod cancelled;
pub(crate) mod expendable;
pub(crate) mod parking;
pub(crate) mod pauses;
pub(crate) mod retries;
pub(crate) mod rewind;
#[cfg(test)]
mod rewind_stories;
pub(crate) mod stand_ins;
pub(crate) mod troubles;
