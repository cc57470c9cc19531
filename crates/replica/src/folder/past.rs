//! The note by which a folder tells what its log cannot: why that is empty.
//!
//! It is a line of text. One that is missing or cut short entitles the replica to nothing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use allback_consensus::Past;

use super::files::sync_dir;
use crate::error::{At, Error};

const WHY_EMPTY: &str = "why-empty";

pub fn read(dir: &Path) -> Option<Past> {
    let text = fs::read_to_string(dir.join(WHY_EMPTY)).ok()?;
    match Vec::from_iter(text.strip_suffix('\n')?.split(' '))[..] {
        ["damaged"] => Some(Past::Damaged),
        ["excused"] => Some(Past::Excused),
        ["outdated", index] => Some(Past::Outdated { last_index: index.parse().ok()? }),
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
        Some(Past::Excused) => "excused".into(),
        Some(Past::Outdated { last_index }) => format!("outdated {last_index}"),
    };
    // A full disk must not stop a replica that has nothing else to write.
    if let Err(error) = File::create(&path).and_then(|file| finish(file, &line)) {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
    sync_dir(dir)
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
        for past in [Some(Past::Outdated { last_index: u64::MAX }), Some(Past::Excused), None] {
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
}
