//! What a worker owes its machine: to leave no process behind, and not to be stopped by its own output.

pub(crate) mod brood;
mod companion;
mod mark;
pub(crate) mod memory;
mod relay;
mod shared_memory;
mod zombies;

pub use self::brood::Brood;
pub(crate) use self::brood::end_broods_before;
pub(crate) use self::companion::for_each_number;
pub use self::memory::family_memory;
pub(crate) use self::relay::relay_output;
pub use self::zombies::reap_orphans;

/// From now on, whatever this process starts ends with it. [`Worker::run`](crate::Worker::run) calls this.
pub fn contain_children() {
    reap_orphans();
    brood::own_mark();
}
