//! A shipped prover's folder does not outlast its program, and the next job or a new program has another. So in what the
//! prover passes on, one text stands for it, and whichever prover gets that finds its own folder there.
//! A table's bytes are left as they are.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use memchr::memmem;

use crate::FOLDER_PREFIX;
use crate::message::{self, Message};
use crate::output::Body;

/// Waiting tasks have it, so it must stay.
const STAND_IN: &[u8] = b"/.allback-own-folder";

/// For a line that the prover in `folder` has said.
pub(crate) fn take_out(folder: &Path, line: Vec<u8>) -> Vec<u8> {
    if memmem::find(&line, FOLDER_PREFIX.as_bytes()).is_none() || has_a_pickle(&line) {
        return line;
    }
    let mut paths = [folder.into(), folder.canonicalize().unwrap_or(folder.into())];
    // One may be the end of the other.
    paths.sort_by_key(|it| it.as_os_str().len());
    paths.iter().rfold(line, |line, it| replace(&line, it.as_os_str().as_bytes(), STAND_IN))
}

/// For a text that the prover in `folder` is to get. One that is installed has no folder.
pub(crate) fn put_in(folder: &Path, text: &[u8]) -> Result<Vec<u8>, allback::Error> {
    if folder.as_os_str().is_empty() && memmem::find(text, STAND_IN).is_some() {
        let why = "an installed prover has no copy of a shipped prover's folder, so it cannot be \
                   given a path into that: pass the file as a table";
        return Err(allback::Error::Encoding(why.into()));
    }
    Ok(replace(text, STAND_IN, folder.as_os_str().as_bytes()))
}

/// A pickle has the lengths of its texts, so none may change.
fn has_a_pickle(line: &[u8]) -> bool {
    let Ok(Message::Emit(given) | Message::Offer { result: given, .. }) = message::parse(line)
    else {
        return false;
    };
    matches!(given.0, Body::Pickle(_))
}

pub(crate) fn replace(text: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    let (mut done, mut rest) = (Vec::new(), text);
    while let Some(at) = memmem::find(rest, old) {
        done.extend([&rest[..at], new].concat());
        rest = &rest[at + old.len()..];
    }
    done.extend(rest);
    done
}

#[test]
fn a_folder_is_taken_out_of_json_and_left_in_a_pickle() {
    let folder = format!("/{FOLDER_PREFIX}1");
    for (start, stays) in [("emit", false), ("emit pickle", true), ("offer min b 1 pickle", true)] {
        let line = format!("{start} : \"{folder}/a\"").into_bytes();
        assert_eq!(take_out(Path::new(&folder), line.clone()) == line, stays, "{start}");
    }
}

#[test]
fn a_prover_without_a_folder_is_given_no_path_into_one() {
    let path = [STAND_IN, b"/problems"].concat();
    assert_eq!(put_in(Path::new("/copy"), &path).unwrap(), b"/copy/problems");
    assert!(put_in(Path::new(""), &path).is_err());
    assert_eq!(put_in(Path::new(""), b"/problems").unwrap(), b"/problems");
}
