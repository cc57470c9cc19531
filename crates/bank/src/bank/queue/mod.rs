//! The tasks that wait at a bank, in memory and on disk, and the order in which they leave.

pub(crate) mod frontier;
pub(crate) mod holdings;
pub(crate) mod largest;
pub(crate) mod levels;
#[cfg(test)]
mod queue_tests;
pub(crate) mod queues;
pub(crate) mod ready_queue;
pub(crate) mod scrap;
pub(crate) mod set_aside;
pub(crate) mod sizes;
pub(crate) mod spill;
pub(crate) mod task_queue;
pub(crate) mod turns;
pub(crate) mod unplaced;
