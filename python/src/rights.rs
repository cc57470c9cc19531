//! Root's tasks have laid down a capability, in `allback/_copy.py`. But only who has all of a worker's may open its files
//! through `/proc`, or else who has `CAP_SYS_PTRACE`, which containers lack.

use rustix::thread::{CapabilitySets, capabilities, set_capabilities};

/// While it lives, this thread has them again.
pub(crate) struct WorkersRights(CapabilitySets);

impl WorkersRights {
    pub fn take() -> Option<WorkersRights> {
        let usual = capabilities(None).ok().filter(|it| it.effective != it.permitted)?;
        set_capabilities(None, CapabilitySets { effective: usual.permitted, ..usual }).ok()?;
        Some(WorkersRights(usual))
    }
}

impl Drop for WorkersRights {
    fn drop(&mut self) {
        set_capabilities(None, self.0).expect("a thread may always lay down a capability");
    }
}
