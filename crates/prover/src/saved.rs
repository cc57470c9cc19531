//! A program as its table has it. That is stored data: every later release must read each of these formats.
//!
//! Formats 3 and 4 have [`MAGIC`], their number, and then a [`Header`] and the [`Program`] in postcard. In 4, no link may
//! lead to its folder. Earlier releases wrote only the program, and are told apart by the files that they added to it.

use std::collections::BTreeSet;
use std::io;
use std::path::{Component, Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::copy::{self, Name};
use crate::program::{File, Kind, LAUNCH, Program, Start};

/// No program without a number begins with this byte.
const MAGIC: &[u8] = b"\xffallback program";
const FORMAT: u8 = 4;
/// Commit 6d647472 put the first into each folder that had stayed behind, and the second into those above the code.
const MARKS: [&str; 2] = [".allback-left-behind", ".allback-hidden-listed"];
/// Tells Python that the folders which have stayed behind lack names. See `allback/_earlier.py`.
const LACKS_NAMES: &str = ".allback-lacks-names";

#[derive(Serialize, Deserialize)]
struct Header {
    /// Where every machine unpacks it.
    folder: PathBuf,
    /// When each file was last changed, in the order of their names.
    times: Vec<Option<SystemTime>>,
}

pub(crate) fn encode(program: &Program) -> postcard::Result<Vec<u8>> {
    encode_for(program, &copy::place())
}

fn encode_for(program: &Program, place: &Path) -> postcard::Result<Vec<u8>> {
    // Serde refuses a time before 1970.
    let time = |file: &File| file.modified.map(|it| it.max(SystemTime::UNIX_EPOCH));
    let folder = without_links(place).join(Name::random());
    let header = Header { folder, times: program.files.values().map(time).collect() };
    postcard::to_io(&(header, program), [MAGIC, &[FORMAT]].concat())
}

/// The program, and the folder in which every machine unpacks it.
pub(crate) fn decode(bytes: &[u8]) -> Result<(Program, PathBuf), Error> {
    let (program, folder) = match bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
        Some((&format @ 3..=FORMAT, rest)) => {
            let (header, mut program): (Header, Program) =
                postcard::from_bytes(rest).map_err(|_| Error::NoProgram)?;
            program.files.values_mut().zip(header.times).for_each(|(it, at)| it.modified = at);
            if format > 3 {
                ensure_no_link_above(&header.folder)?;
            }
            (program, header.folder)
        }
        Some((&later, _)) => return Err(Error::LaterFormat(later)),
        None => {
            let mut program = postcard::from_bytes(bytes).map_err(|_| Error::NoProgram)?;
            replace_marks(&mut program);
            (program, copy::place().join(Name::of(bytes)))
        }
    };
    let is_inside = |name: &Path| name.components().all(|it| matches!(it, Component::Normal(_)));
    let can_start = !matches!(&program.start, Start::Command(words) if words.is_empty());
    // The worker removes that folder in the end, so it must not be just any.
    let is_for_copies = folder.is_absolute() && Name::at(&folder).is_some();
    let names = program.files.keys().map(PathBuf::as_path).chain(program.folder());
    let is_sound = can_start && is_for_copies && { names }.all(is_inside);
    is_sound.then_some((program, folder)).ok_or(Error::NoProgram)
}

/// Tasks see where a link leads, as in `$PWD`, and would pass on paths that other machines lack.
fn ensure_no_link_above(folder: &Path) -> Result<(), Error> {
    let place = folder.parent().unwrap_or(folder);
    let real = without_links(place);
    if real == place {
        return Ok(());
    }
    let cause = io::Error::other(format!(
        "a link leads from there to {} on this machine, so the copy would not have one path on all: \
         submit with ALLBACK_PROGRAM_DIR set to a place that no worker reaches by a link",
        real.display()
    ));
    Err(Error::Unpack { folder: folder.into(), cause })
}

/// Its end need not exist yet.
fn without_links(path: &Path) -> PathBuf {
    let real = |it: &Path| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?));
    path.ancestors().find_map(real).unwrap_or(path.into())
}

/// Commit 6d647472 had no entry for a folder that had stayed behind. As a plain folder, that would seem to be empty.
fn replace_marks(program: &mut Program) {
    let files = &mut program.files;
    let is_mark = |name: &PathBuf, _: &mut File| MARKS.iter().any(|it| name.ends_with(it));
    let marks = Vec::from_iter(files.extract_if(.., is_mark).map(|(name, _)| name));
    // Only a Python client's program has folders above its code.
    if files.contains_key(Path::new(LAUNCH)) {
        let names =
            files.keys().map(PathBuf::as_path).chain(marks.iter().flat_map(|it| it.parent()));
        let above = names.flat_map(|name| name.ancestors().skip(1));
        let unlisted = above.filter(|it| it.parent().is_some() && !files.contains_key(*it));
        for name in BTreeSet::from_iter(unlisted.map(PathBuf::from)) {
            files.insert(name, File::name_only(Kind::FolderLeftBehind));
            files.insert(LACKS_NAMES.into(), File::name_only(Kind::Plain));
            files.insert(PathBuf::new(), File::name_only(Kind::FolderLeftBehind));
        }
    }
    for folder in marks.iter().flat_map(|it| it.parent()).filter(|it| it.parent().is_some()) {
        files.entry(folder.into()).or_insert(File::name_only(Kind::LeftBehind));
    }
}

#[test]
fn a_later_format_is_refused_as_such() {
    let mut bytes = encode(&Program::new(Start::Python(Vec::new()))).unwrap();
    assert!(decode(&bytes).is_ok());
    bytes[MAGIC.len()] += 1;
    assert!(matches!(decode(&bytes), Err(Error::LaterFormat(_))));
}

#[test]
fn a_link_to_the_place_is_followed_by_the_submitter_and_refused_by_a_worker() {
    let top = tempfile::tempdir().unwrap();
    let [link, disk] = ["link", "disk"].map(|it| top.path().canonicalize().unwrap().join(it));
    let program = Program::new(Start::Python(Vec::new()));
    let mut from_elsewhere = encode_for(&program, &link.join("new")).unwrap();
    std::fs::create_dir(&disk).unwrap();
    std::os::unix::fs::symlink(&disk, &link).unwrap();
    let from_here = encode_for(&program, &link.join("new")).unwrap();
    assert!(decode(&from_here).unwrap().1.starts_with(disk.join("new")));
    assert!(matches!(decode(&from_elsewhere), Err(Error::Unpack { .. })));
    // A stored job cannot choose another place.
    from_elsewhere[MAGIC.len()] = 3;
    assert!(decode(&from_elsewhere).unwrap().1.starts_with(link));
}
