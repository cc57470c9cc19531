//! The worker program.

use allback::{Worker, WorkerOptions};
use anyhow::Result;

use super::crash::Saboteur;
use super::editions;
use super::errand::Errand;
use super::flood::Flood;
use super::glutton::Glutton;
use super::graphs::Graph;
use super::hindered::Unlucky;
use super::hoard::Hoard;
use super::homes::Dweller;
use super::hostile::Greed;
use super::journey::Journey;
use super::object::{CleanUp, Unruly};
use super::pace::Pace;
use super::puts::Puts;
use super::questions::Talker;
use super::ring::Ring;
use super::search::Seek;
use super::shelf::clear_shelves;
use super::stranded::Stranded;
use super::swarm::Swarm;
use super::tails::Tail;
use super::task::Step;
use super::wander::Wander;
use crate::record::{self, Entry};

/// Works until SIGTERM.
pub fn run(options: WorkerOptions, edition: Option<usize>) -> Result<()> {
    // Left to itself, glibc keeps the buffers that tasks verify tables with, which looks like a leak.
    #[cfg(target_env = "gnu")]
    // SAFETY: this only sets a parameter of the allocator, before there are other threads.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
    std::thread::spawn(clear_shelves);
    std::thread::spawn(crate::trouble::follow);
    if !options.pool.is_empty() {
        record::write(Entry::Pools { pools: options.pool.clone() });
    }
    let worker = Worker::new()
        .task::<Step>()
        .task::<Seek>()
        .task::<Swarm>()
        .task::<Ring>()
        .task::<CleanUp>()
        .task::<Unruly>()
        .task::<Greed>()
        .task::<Unlucky>()
        .task::<Stranded>()
        .task::<Flood>()
        .task::<Tail>()
        .task::<Puts>()
        .task::<Pace>()
        .task::<Talker>()
        .task::<Graph>()
        .task::<Wander>()
        .task::<Hoard>()
        .task::<Journey>()
        .task::<super::keepsake::Keepsake>()
        .task::<Dweller>()
        .task::<Errand>()
        .task::<Glutton>()
        .task::<Saboteur>();
    Ok(edition.into_iter().fold(worker, editions::teach).run(options)?)
}
