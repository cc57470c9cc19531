//! A prover may add files to its folder, but then only one worker of a machine has the copy. Otherwise the provers of
//! two workers with one slot each would overwrite each other's.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Once;

/// Has a byte for each worker that has ever had the copy.
const WORKERS: &str = "workers";
/// Keeps any more from coming.
const TAKEN: &str = "taken";

pub(crate) struct Writers {
    workers: File,
    taken: PathBuf,
    taking: Once,
}

impl Writers {
    /// Counts this worker among those that have the copy in `folder`, unless another has taken that for itself.
    pub fn join(folder: &Path, will_write: bool) -> io::Result<Option<Writers>> {
        let taken = folder.join(TAKEN);
        let is_taken = match will_write.then(|| File::create_new(&taken)) {
            None => taken.try_exists()?,
            Some(Err(error)) if error.kind() == io::ErrorKind::AlreadyExists => true,
            Some(made) => made.map(|_| false)?,
        };
        if is_taken {
            return Ok(None);
        }
        let mut workers = File::options().create(true).append(true).open(folder.join(WORKERS))?;
        workers.write_all(b".")?;
        Ok(Some(Writers { workers, taken, taking: Once::new() }))
    }

    /// Takes the copy for this worker. Says whether no other has had it.
    pub fn claim(&self) -> bool {
        self.taking.call_once(|| _ = File::create(&self.taken));
        self.workers.metadata().is_ok_and(|it| it.len() == 1)
    }
}
