//! A task as a bank keeps it, and what the bank knows of the tasks of each job.

pub(crate) mod child_batch;
pub(crate) mod early_payloads;
pub(crate) mod failures;
pub(crate) mod hearing;
pub(crate) mod heirs;
pub(crate) mod job_part;
pub(crate) mod marks;
pub(crate) mod recheck;
pub(crate) mod spent_names;
pub(crate) mod task;
pub(crate) mod unfinished;
