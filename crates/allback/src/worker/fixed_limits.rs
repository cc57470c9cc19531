//! Tells the errors that a task gets for making too much of something. Another place or moment would not change those.
//!
//! It goes by their words, since only those come through a Python process or a user's own type of error. A task that
//! handles such an error, and then fails for another reason, is so tried like any other. Neither its arguments nor
//! its process's log are among those words.

use allback_protocol::limits::Limit;
use allback_store::StoreError;

/// Those on one run. Other limits depend on what else the cluster holds just now.
const OF_A_RUN: [Limit; 5] =
    [Limit::Children, Limit::Flushes, Limit::OpenScopes, Limit::ResultLevels, Limit::JobResults];
const OVER: &str = "over the limit of";

/// Whether that is what a run has ended in.
pub(super) fn is_exceeded_in(error: &str) -> bool {
    // Python also prints the error that was being handled.
    let last = error.rsplit("During handling of the above exception").next().unwrap_or(error);
    let of_a_table = StoreError::TooLarge(0).to_string();
    let of_a_table = &of_a_table[of_a_table.find(OVER).unwrap_or(0)..];
    let is_oversized = |rest: &str| {
        let rest = rest.trim_start_matches(|it: char| it == ' ' || it.is_ascii_digit());
        rest.trim_start_matches("bytes").starts_with(": put it in a table")
    };
    last.split(OVER).skip(1).any(is_oversized)
        || last.contains(of_a_table)
        || OF_A_RUN.iter().any(|it| last.contains(&it.to_string()))
}

#[test]
fn only_a_limit_on_one_run_is_fixed_and_only_if_the_run_has_ended_in_it() {
    use crate::Error;

    let too_large = Error::Table(StoreError::TooLarge(1 << 40));
    for error in OF_A_RUN.map(Error::OverLimit).into_iter().chain([Error::Oversized(9), too_large])
    {
        assert!(is_exceeded_in(&format!("task `t`: cannot report: {error}")), "{error}");
        let handled = "During handling of the above exception, another exception occurred:";
        assert!(!is_exceeded_in(&format!("ValueError: {error}\n\n{handled}\n\nOSError")));
    }
    for limit in [Limit::KeptTables, Limit::Room, Limit::Pins, Limit::AllJobs] {
        assert!(!is_exceeded_in(&Error::OverLimit(limit).to_string()));
    }
    assert!(!is_exceeded_in("the prover went over the limit of 100 MiB of memory"));
    assert!(!is_exceeded_in("429: over the limit of 10 calls\nfor the answer: put it in a table"));
    assert!(is_exceeded_in("the line is over the limit of 8388608 bytes: put it in a table"));
}
