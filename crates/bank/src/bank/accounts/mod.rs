//! The jobs and scopes that a bank is home to, and the results and counts that come home to them.

pub(crate) mod continuations;
pub(crate) mod cost;
pub(crate) mod early_results;
pub(crate) mod gathered;
pub(crate) mod homeward;
pub(crate) mod jobs;
pub(crate) mod lemmas;
pub(crate) mod offers;
pub(crate) mod opening;
pub(crate) mod output_page;
pub(crate) mod outputs;
pub(crate) mod results;
pub(crate) mod scopes;
pub(crate) mod task_report;
