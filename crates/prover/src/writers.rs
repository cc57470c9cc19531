//! Who may write in a copy. The provers of two workers with one slot each must not overwrite each other's `query`. So
//! a prover may add files to the machine's **common** copy only while no other worker has run it there. Otherwise, and
//! to overwrite what has travelled, each worker has its **own** copy.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Once;

/// Has a byte for each worker that has ever run a prover in the common copy.
const WORKERS: &str = "workers";
/// Keeps any more from coming.
const TAKEN: &str = "taken";

/// What a worker's watch lets pass. A deletion never does, since a cleaner of `/var/tmp` would look the same.
pub(crate) enum Allowed {
    /// In a Python program's copy.
    Nothing,
    /// In the common copy, if this worker's provers run there.
    AddingAlone(Writers),
    /// In the common copy, if they do not.
    Adding,
    /// In its own copy.
    Writing,
}

pub(crate) struct Writers {
    workers: File,
    taken: PathBuf,
    taking: Once,
}

impl Allowed {
    /// In the common copy of a prover, in `folder`. A worker that knows that this `writes` runs it elsewhere.
    pub fn in_common(folder: &Path, writes: bool) -> io::Result<Allowed> {
        let taken = folder.join(TAKEN);
        if writes {
            File::create(&taken)?;
        }
        if taken.try_exists()? {
            return Ok(Allowed::Adding);
        }
        let mut workers = File::options().create(true).append(true).open(folder.join(WORKERS))?;
        workers.write_all(b".")?;
        Ok(Allowed::AddingAlone(Writers { workers, taken, taking: Once::new() }))
    }
}

impl Writers {
    /// Takes the copy for this worker. Says whether no other has had it.
    pub fn claim(&self) -> bool {
        self.taking.call_once(|| _ = File::create(&self.taken));
        self.workers.metadata().is_ok_and(|it| it.len() == 1)
    }
}
