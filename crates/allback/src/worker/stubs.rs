//! Waiting for a table that another worker is saving.

use std::sync::Arc;

use allback_worker::Handle;

use crate::Error;
use crate::node::Identity;
use crate::run_state::burst::BurstLock;

/// Waits until `table` is no stub, or the task `can_go_on` with it anyway.
pub(super) fn await_save(
    identity: &Arc<Identity>,
    burst: &BurstLock,
    table: &Handle,
    can_go_on: impl Fn() -> Result<bool, Error>,
) -> Result<(), Error> {
    identity.check(std::slice::from_ref(table))?;
    let is_stub =
        || table.may_be_unsaved() && identity.with(|state, _| state.worker.stubs().is_stub(table));
    while is_stub() && !can_go_on()? {
        identity
            .ask(|worker, now| worker.stubs().await_save(burst.lock().running(), table, now))?;
    }
    Ok(())
}
