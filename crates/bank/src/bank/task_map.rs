//! The tasks that one worker holds. Their order means nothing, and differs between replicas.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use allback_protocol::TaskId;

use super::task::Task;

pub(crate) type TaskMap = HashMap<TaskId, Task, BuildHasherDefault<InOrder>>;

/// Hashes task ids so that runs of neighbours stay side by side in memory. Tasks come and go in such
/// runs, and scattering them cost a cache miss each.
#[derive(Default)]
pub(crate) struct InOrder(u64);

impl Hasher for InOrder {
    fn write_u64(&mut self, id: u64) {
        const RUN: u64 = 8;
        let (n, is_local) = (id >> 1, id & 1);
        let run = ((n / RUN) << 1 | is_local).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        // The table takes its slot from the low bits, and tells neighbours apart by the top seven.
        self.0 = (run & !(RUN - 1) | (n % RUN)) ^ (n << 57);
    }

    fn write(&mut self, _: &[u8]) {
        unreachable!("a task id is one number");
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
