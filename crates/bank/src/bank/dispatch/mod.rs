//! Chooses the worker or bank that gets a waiting task.

pub(crate) mod apart;
pub(crate) mod census;
pub(crate) mod feeding;
pub(crate) mod heavy_jobs;
pub(crate) mod large;
pub(crate) mod matching;
pub(crate) mod openings;
pub(crate) mod outgrown;
pub(crate) mod placement;
pub(crate) mod standing;
