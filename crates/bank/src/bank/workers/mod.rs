//! A bank's workers and clients: what they hold, what they commit, and how they end.

pub(crate) mod commit;
pub(crate) mod crash;
pub(crate) mod fence;
pub(crate) mod held_tasks;
pub(crate) mod identities;
pub(crate) mod requests;
pub(crate) mod returned;
pub(crate) mod vetting;
pub(crate) mod window_review;
pub(crate) mod windows;
