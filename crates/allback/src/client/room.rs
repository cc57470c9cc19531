//! Outlasts disks that are full for a moment, and a bank that has yet to hear that they have room again.

use std::time::Duration;

use allback_protocol::commit::Refusal;
use allback_protocol::limits::Limit;

use crate::Error;

const PAUSE: Duration = Duration::from_millis(250);
/// Refusals are counted, and not seconds: a full disk can stop the bank, and a try then waits for its restart.
const MOST_REFUSALS: usize = 32;

pub(super) async fn until_it_has_room<T, F: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Error> {
    for _ in 0..MOST_REFUSALS {
        match attempt().await {
            Err(Error::Refused(Refusal::OverLimit(Limit::Room))) => tokio::time::sleep(PAUSE).await,
            result => return result,
        }
    }
    attempt().await
}
