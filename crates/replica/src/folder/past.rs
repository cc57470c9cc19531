//! The notes by which a folder tells what its log cannot: why that is empty, and whether it is a copy.
//!
//! Each is a line of text. One that is missing or cut short entitles the replica to nothing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use allback_consensus::Past;

use super::files::sync_dir;
use crate::error::{At, Error};

const WHY_EMPTY: &str = "why-empty";
const FOUNDED: &str = "founded";

pub fn read(dir: &Path) -> Option<Past> {
    let text = fs::read_to_string(dir.join(WHY_EMPTY)).ok()?;
    match Vec::from_iter(text.strip_suffix('\n')?.split(' '))[..] {
        ["damaged"] => Some(Past::Damaged),
        ["outdated", index] => Some(Past::Outdated { last_index: index.parse().ok()? }),
        ["saw-leader", lineage] => Some(Past::SawLeader { lineage: lineage.parse().ok()? }),
        _ => None,
    }
}

pub fn write(dir: &Path, past: Option<Past>) -> Result<(), Error> {
    let path = dir.join(WHY_EMPTY);
    if fs::exists(&path).at(&path)? {
        fs::remove_file(&path).at(&path)?;
    }
    let line = match past {
        None => return sync_dir(dir),
        Some(Past::Damaged) => "damaged".into(),
        Some(Past::Outdated { last_index }) => format!("outdated {last_index}"),
        Some(Past::SawLeader { lineage }) => format!("saw-leader {lineage}"),
    };
    // A full disk must not stop a replica that has nothing else to write.
    if let Err(error) = File::create(&path).and_then(|file| finish(file, &line)) {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
    sync_dir(dir)
}

/// Notes that a bank's first entry is written here. The note has its own time of birth, which no copy of it has.
pub fn note_founding(dir: &Path) -> Result<(), Error> {
    let path = dir.join(FOUNDED);
    let file = File::create(&path).at(&path)?;
    finish(file, &birth(&path).unwrap_or_default()).at(&path)?;
    sync_dir(dir)
}

/// Deletes that note once an election is on disk. A copy that is put back over it would take on its time of birth.
pub fn forget_founding(dir: &Path) -> Result<(), Error> {
    let path = dir.join(FOUNDED);
    if !fs::exists(&path).at(&path)? {
        return Ok(());
    }
    fs::remove_file(&path).at(&path)?;
    sync_dir(dir)
}

/// Whether the folder is known to be a copy of the one in which the first entry was written.
pub fn is_copy(dir: &Path) -> bool {
    let path = dir.join(FOUNDED);
    let both = fs::read_to_string(&path).ok().zip(birth(&path));
    both.is_some_and(|(noted, birth)| !["", &birth].contains(&noted.trim_end()))
}

fn birth(path: &Path) -> Option<String> {
    let born = fs::metadata(path).ok()?.created().ok()?;
    Some(born.duration_since(UNIX_EPOCH).ok()?.as_nanos().to_string())
}

fn finish(mut file: File, line: &str) -> io::Result<()> {
    writeln!(file, "{line}")?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use allback_consensus::{Append, Saved, Write};
    use allback_protocol::BankId;

    use super::*;
    use crate::Folder;
    use crate::folder::files::END;

    fn created() -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let Saved { term, commit, entries, .. } = Saved::new_bank(7, &["a".into()]).unwrap();
        let (mut folder, _) = Folder::open(dir.path(), BankId::FIRST).unwrap();
        folder.write([Write::Append(Append { term, commit, entries })]).unwrap();
        dir
    }

    fn at_next_start(dir: &Path) -> Option<Past> {
        Folder::open(dir, BankId::FIRST).unwrap().1.past
    }

    #[test]
    fn damage_is_remembered_through_restarts_until_something_else_is_written() {
        let dir = created();
        fs::remove_file(dir.path().join(END)).unwrap();
        assert_eq!([(); 2].map(|()| at_next_start(dir.path())), [Some(Past::Damaged); 2]);
        for past in [Some(Past::SawLeader { lineage: u64::MAX }), None] {
            Folder::open(dir.path(), BankId::FIRST).unwrap().0.write([Write::Past(past)]).unwrap();
            assert_eq!(at_next_start(dir.path()), past);
        }
    }

    #[test]
    fn so_is_how_far_an_outdated_log_went() {
        let dir = created();
        assert_eq!(Folder::outdated(dir.path(), BankId(1)), Past::Outdated { last_index: 0 });
        drop(Folder::open_blank(dir.path(), BankId::FIRST).unwrap());
        assert_eq!(at_next_start(dir.path()), Some(Past::Outdated { last_index: 1 }));
    }

    #[test]
    fn an_election_leaves_no_note_for_a_copy_to_be_written_over() {
        let dir = created();
        let note = dir.path().join(FOUNDED);
        let (mut folder, _) = Folder::open(dir.path(), BankId::FIRST).unwrap();
        assert!(note.exists());
        folder.write([Write::Append(Append { term: 2, commit: 1, entries: Vec::new() })]).unwrap();
        assert!(!note.exists());

        // As a crash just after that write leaves it.
        drop(folder);
        note_founding(dir.path()).unwrap();
        at_next_start(dir.path());
        assert!(!note.exists());
    }

    #[test]
    fn a_copy_of_a_new_banks_folder_is_told_from_one_that_was_moved() {
        let (dir, other) = (created(), tempfile::tempdir().unwrap());
        let (moved, copy) = (other.path().join("moved"), other.path().join(FOUNDED));
        fs::rename(dir.path(), &moved).unwrap();
        // Files are stamped by a coarse clock.
        std::thread::sleep(std::time::Duration::from_millis(50));
        fs::copy(moved.join(FOUNDED), &copy).unwrap();
        assert_eq!((is_copy(&moved), is_copy(other.path())), (false, birth(&copy).is_some()));
    }
}
