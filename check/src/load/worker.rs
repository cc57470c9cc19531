//! The worker program.

use allback::{Worker, WorkerOptions};
use anyhow::Result;

use super::hostile::Greed;
use super::object::{CleanUp, Unruly};
use super::shelf::clear_shelves;
use super::task::Step;

/// Works until SIGTERM.
pub fn run(options: WorkerOptions) -> Result<()> {
    // Left to itself, glibc keeps the buffers that tasks verify tables with, which looks like a leak.
    #[cfg(target_env = "gnu")]
    // SAFETY: this only sets a parameter of the allocator, before there are other threads.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
    std::thread::spawn(clear_shelves);
    Ok(Worker::new()
        .task::<Step>()
        .task::<CleanUp>()
        .task::<Unruly>()
        .task::<Greed>()
        .run(options)?)
}
