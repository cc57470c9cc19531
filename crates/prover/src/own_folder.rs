//! A shipped prover's folder does not outlast its program, and the next job or a new program has another. So in what the
//! prover passes on, one text stands for it, and whichever prover gets that finds its own folder there. A table
//! cannot have that text, since provers map it. There a path into a worker's own copy is made to lead into the common one.

use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use memchr::memmem;

use crate::FOLDER_PREFIX;
use crate::copy::Name;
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

/// For a text that the prover in `folder` is to get.
pub(crate) fn put_in(folder: &Path, text: &[u8]) -> Vec<u8> {
    replace(text, STAND_IN, folder.as_os_str().as_bytes())
}

/// Passes a table's bytes on, with the first name of an `alias` replaced by the second.
pub(crate) struct Renaming<'a, W> {
    alias: Option<&'a (Name, Name)>,
    /// The last bytes, with which a name may begin.
    held: Vec<u8>,
    to: W,
}

impl<'a, W: Write> Renaming<'a, W> {
    pub fn new(alias: Option<&'a (Name, Name)>, to: W) -> Self {
        Renaming { alias, held: Vec::new(), to }
    }

    pub fn finish(mut self) -> W {
        self.to.write_all(&self.held).expect("a table's writer never fails");
        self.to
    }
}

impl<W: Write> Write for Renaming<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some((own, common)) = self.alias else { return self.to.write(bytes) };
        self.held.extend(bytes);
        own.replace(common, &mut self.held);
        let settled = self.held.len().saturating_sub(Name::LEN);
        self.to.write_all(self.held.drain(..settled).as_slice())?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.to.flush()
    }
}

/// A pickle has the lengths of its texts, so none may change.
fn has_a_pickle(line: &[u8]) -> bool {
    let Ok(Message::Emit(given) | Message::Offer { result: given, .. }) = message::parse(line)
    else {
        return false;
    };
    matches!(given.0, Body::Pickle(_))
}

fn replace(text: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    let (mut done, mut rest) = (Vec::new(), text);
    while let Some(at) = memmem::find(rest, old) {
        done.extend([&rest[..at], new].concat());
        rest = &rest[at + old.len()..];
    }
    done.extend(rest);
    done
}

#[test]
fn a_name_is_replaced_wherever_the_writes_divide_it() {
    let alias = (Name::of(b"own"), Name::of(b"common"));
    let text = |name: &Name| format!("{0} /tmp/{0}/a {0}", name.as_ref().display()).into_bytes();
    for len in 1..200 {
        let mut renaming = Renaming::new(Some(&alias), Vec::new());
        text(&alias.0).chunks(len).for_each(|it| renaming.write_all(it).unwrap());
        assert_eq!(renaming.finish(), text(&alias.1));
    }
}

#[test]
fn a_folder_is_taken_out_of_json_and_left_in_a_pickle() {
    let folder = format!("/{FOLDER_PREFIX}1");
    for (start, stays) in [("emit", false), ("emit pickle", true), ("offer min b 1 pickle", true)] {
        let line = format!("{start} : \"{folder}/a\"").into_bytes();
        assert_eq!(take_out(Path::new(&folder), line.clone()) == line, stays, "{start}");
    }
}
