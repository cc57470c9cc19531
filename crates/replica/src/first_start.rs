//! Keeps the right to a bank's first start in shared memory, which no image of a disk has.
//!
//! A note in the data folder names a file there. The replica destroys both before its bank can have a leader. To be
//! without the right is always safe: the bank then counts on no empty folder.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use crate::error::{At, Error};
use crate::random;
use crate::restart_token::{SHARED_MEMORY, ensure_in_memory};

const NOTE: &str = "first-start";

/// The right of one folder, which the machine may or may not have.
pub(crate) struct Right {
    note: PathBuf,
    /// A folder that all users can write to and only its owner can list, so that the right is theirs who can read the note.
    cover: PathBuf,
    path: PathBuf,
}

/// Says that the bank in `dir` has not run since it was created or restored. Its replica may be running.
pub fn allow_first_start(dir: &Path) -> Result<(), Error> {
    fs::read_dir(dir).at(dir)?;
    let right = Right::of(dir).ok_or_else(|| Error::NoFirstStart(dir.into()))?;
    if !right.is_held() {
        right.hold().at(&right.path)?;
    }
    // The replica may have spent it meanwhile.
    if fs::exists(&right.note).at(dir)? { Ok(()) } else { right.spend() }
}

impl Right {
    /// Gives a new right to a folder that has just been created or restored.
    pub fn grant(dir: &Path) -> Result<(), Error> {
        let note = dir.join(NOTE);
        let mut file = File::create(&note).at(&note)?;
        write!(file, "{:016x} {:016x}", random(), random())
            .and_then(|()| file.sync_all())
            .at(&note)?;
        File::open(dir).and_then(|it| it.sync_all()).at(dir)?;
        if let Err(error) = allow_first_start(dir) {
            tracing::warn!("this bank's first start can count on no empty folder: {error}");
        }
        Ok(())
    }

    /// The right that `dir` names, unless it has been spent.
    pub fn of(dir: &Path) -> Option<Right> {
        let note = dir.join(NOTE);
        let text = fs::read_to_string(&note).ok()?;
        let (name, secret) = text.split_once(' ')?;
        let [name, secret] = [name, secret].map(|it| u64::from_str_radix(it, 16).ok());
        let cover = Path::new(SHARED_MEMORY).join(format!("allback-first-start-{:016x}", name?));
        Some(Right { note, path: cover.join(format!("{:016x}", secret?)), cover })
    }

    /// Whether the machine has it.
    pub fn is_held(&self) -> bool {
        self.path.exists()
    }

    pub fn spend(self) -> Result<(), Error> {
        // Without the note, the next process could not find a right that a kill had left, but an image could.
        self.destroy()?;
        // Even if it comes back after a power loss, the note alone entitles to nothing.
        _ = fs::remove_file(&self.note);
        // An operator may have renewed it in between.
        self.destroy()
    }

    fn destroy(&self) -> Result<(), Error> {
        if let Err(error) = fs::remove_file(&self.path)
            && self.is_held()
        {
            return Err(error).at(&self.path);
        }
        // Only its owner can delete this.
        _ = fs::remove_dir(&self.cover);
        Ok(())
    }

    fn hold(&self) -> io::Result<()> {
        // One user often prepares a folder for a service's, and cannot know who that is.
        if fs::create_dir(&self.cover).is_ok() {
            fs::set_permissions(&self.cover, Permissions::from_mode(0o733))?;
        }
        ensure_in_memory(&self.cover)?;
        File::create_new(&self.path).map(drop)
    }
}

#[test]
fn a_right_is_spent_for_every_copy_of_its_folder_and_only_an_operator_renews_it() {
    let [dir, image] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let is_held = |dir: &Path| Right::of(dir).is_some_and(|it| it.is_held());
    Right::grant(dir.path()).unwrap();
    fs::copy(dir.path().join(NOTE), image.path().join(NOTE)).unwrap();
    assert!(is_held(dir.path()) && is_held(image.path()));

    Right::of(dir.path()).unwrap().spend().unwrap();
    assert!(!is_held(image.path()));
    assert!(matches!(allow_first_start(dir.path()), Err(Error::NoFirstStart(_))));
    allow_first_start(image.path()).unwrap();
    assert!(is_held(image.path()));
    Right::of(image.path()).unwrap().spend().unwrap();
}
