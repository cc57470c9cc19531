//! Outlasts disks that are full for a moment, and a bank that has yet to hear that they have room again.

use std::cell::RefCell;
use std::sync::{Arc, Weak};
use std::time::Duration;

use allback_protocol::commit::Refusal;
use allback_protocol::limits::Limit;

use crate::Error;

const PAUSE: Duration = Duration::from_millis(250);
/// Refusals are counted, and not seconds: a full disk can stop the bank, and a try then waits for its restart.
const MOST_REFUSALS: usize = 32;

thread_local! {
    static CALLER: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// One who waits for a call that another thread makes, and gives up by dropping this.
#[doc(hidden)]
#[derive(Default)]
pub struct Caller(Arc<()>);

impl Caller {
    /// Prepares `work` for a thread of its own. Once the caller has given up, it repeats no request that was refused.
    pub fn delegate<T, F: FnOnce() -> T>(&self, work: F) -> impl FnOnce() -> T + use<T, F> {
        let caller = Arc::downgrade(&self.0);
        move || {
            CALLER.set(Some(caller));
            work()
        }
    }
}

fn is_given_up() -> bool {
    CALLER.with_borrow(|caller| caller.as_ref().is_some_and(|it| it.strong_count() == 0))
}

pub(super) async fn until_it_has_room<T, F: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Error> {
    for _ in 0..MOST_REFUSALS {
        match attempt().await {
            Err(Error::Refused(Refusal::OverLimit(Limit::Room))) => tokio::time::sleep(PAUSE).await,
            result => return result,
        }
        if is_given_up() {
            return Err(Refusal::OverLimit(Limit::Room).into());
        }
    }
    attempt().await
}

#[test]
fn a_refused_request_is_repeated_only_while_its_caller_waits() {
    let caller = Caller::default();
    let waiting = std::sync::Mutex::new(None);
    let work = caller.delegate(|| {
        let tries = std::cell::Cell::new(0);
        let attempt = || async {
            tries.update(|it| it + 1);
            waiting.lock().unwrap().take_if(|_| tries.get() == 2);
            Err::<(), _>(Refusal::OverLimit(Limit::Room).into())
        };
        let outcome = super::Background::start().unwrap().wait(until_it_has_room(attempt));
        (outcome.is_err(), tries.get())
    });
    *waiting.lock().unwrap() = Some(caller);
    assert_eq!(std::thread::scope(|it| it.spawn(work).join().unwrap()), (true, 2));
}
