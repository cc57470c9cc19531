//! Looks for a cluster's key inside a file that is to be shipped.
//!
//! This guards against a slip, and not against a user who wants to send a key: that one could encrypt it.

use std::ffi::OsStr;
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;

use memchr::memmem;
use miniz_oxide::inflate::stream::{self, InflateState};
use miniz_oxide::{DataFormat, MZFlush, MZStatus};

use crate::pem::is_base64;

/// The secret files among credentials.
pub const KEYS: [&str; 2] = ["node.key", "ca.key"];
const TAR_ENDINGS: [&str; 5] = ["tar", "tgz", "tbz2", "txz", "tzst"];
/// So much of one file is unpacked. It may be a huge set of data, or even unpack to itself.
const UNPACKED_BYTES: usize = 64 << 20;
/// To start a command counts as so many of those.
const BYTES_PER_COMMAND: usize = 256 << 10;
const MAX_DEPTH: usize = 8;
const DEFLATED: usize = 8;
const GZIP: &[u8] = b"\x1f\x8b\x08";
/// How another compressed stream begins, and the machine's command that unpacks it.
const PACKERS: [(&[u8], &str); 3] =
    [(b"BZh", "bzip2"), (b"\xfd7zXZ", "xz"), (b"\x28\xb5\x2f\xfd", "zstd")];

/// Whether the file at `path`, which has these bytes, lists a key or has one in it under any name.
pub fn has_key(path: &Path, bytes: &[u8]) -> bool {
    let is_key = |name: &PathBuf| KEYS.iter().any(|key| name.ends_with(key));
    names(path, bytes).iter().any(is_key) || Search { room: UNPACKED_BYTES }.finds(bytes, 0)
}

/// What a zip or a tar file has in it. The machine's `tar` knows every way to compress one.
fn names(path: &Path, bytes: &[u8]) -> Vec<PathBuf> {
    let to_path = |name: &[u8]| PathBuf::from(OsStr::from_bytes(name));
    if bytes.starts_with(b"PK\x03\x04") {
        // Each entry of its directory has the length of a name at 28, and that name at 46.
        let name_at = |at: usize| bytes.get(at + 46..)?.get(..short(bytes, at + 28)?);
        return memmem::find_iter(bytes, b"PK\x01\x02").filter_map(name_at).map(to_path).collect();
    }
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if !name.split('.').skip(1).any(|ending| TAR_ENDINGS.contains(&ending)) {
        return Vec::new();
    }
    // A relative name with a colon would be one on another machine.
    let mut tar = Command::new("tar");
    let listed = path.canonicalize().and_then(|path| tar.arg("-tf").arg(path).output());
    listed.map_or(Vec::new(), |it| it.stdout.split(|&byte| byte == b'\n').map(to_path).collect())
}

struct Search {
    /// How many more bytes may be unpacked.
    room: usize,
}

impl Search {
    /// An archive shows whatever it does not compress. So no kind needs a case, but only each way to compress.
    fn finds(&mut self, bytes: &[u8], depth: usize) -> bool {
        if shows_key(bytes) {
            return true;
        }
        let streams = PACKERS.into_iter().flat_map(|(sign, command)| {
            memmem::find_iter(bytes, sign).map(move |at| (&bytes[at..], Some(command)))
        });
        let members = memmem::find_iter(bytes, b"PK\x03\x04").filter_map(|at| {
            // A zip's header says how a member is packed, and how long two fields before its data are.
            (short(bytes, at + 8)? == DEFLATED).then_some(())?;
            Some((bytes.get(at + 30 + short(bytes, at + 26)? + short(bytes, at + 28)?..)?, None))
        });
        let gzipped = memmem::find_iter(bytes, GZIP)
            .filter_map(|at| Some((after_gzip_header(&bytes[at..])?, None)));
        for (packed, command) in members.chain(gzipped).chain(streams) {
            if self.room == 0 || depth == MAX_DEPTH {
                break;
            }
            let inner = match command {
                Some(command) => unpack(command, packed, self.room),
                None => inflate(packed, self.room),
            };
            let least = if command.is_some() { BYTES_PER_COMMAND } else { 1 << 10 };
            self.room = self.room.saturating_sub(inner.len().max(least));
            if self.finds(&inner, depth + 1) {
                return true;
            }
        }
        false
    }
}

/// Whether there is a key as `allback credentials` writes them: Ed25519, with its public half. Libraries
/// come with keys of other kinds for their tests.
fn shows_key(bytes: &[u8]) -> bool {
    // This program has the start of one in it, and may be shipped too. A key's first line has 64, and all of it 112.
    let is_whole =
        |text: &[u8]| matches!(text.iter().take_while(|it| is_base64(it)).count(), 64 | 112);
    memmem::find_iter(bytes, b"MFECAQEwBQYDK2VwBCIEI").any(|at| is_whole(&bytes[at..]))
}

/// The start of what `command` makes of `packed`, which may go on with other things. A machine without
/// that command gives nothing.
fn unpack(command: &str, packed: &[u8], room: usize) -> Vec<u8> {
    let mut command = Command::new(command);
    command.arg("-dc").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let Ok(mut child) = command.spawn() else { return Vec::new() };
    let mut inner = Vec::new();
    let (input, output) = (child.stdin.take(), child.stdout.take());
    thread::scope(|scope| {
        scope.spawn(|| input.map(|mut it| it.write_all(packed)));
        _ = output.map(|it| it.take(room as u64).read_to_end(&mut inner));
        _ = child.kill();
    });
    _ = child.wait();
    inner
}

/// The same for what zip or gzip has packed. A program may have thousands, so this starts no command.
fn inflate(mut packed: &[u8], room: usize) -> Vec<u8> {
    let (mut state, mut inner) = (InflateState::new_boxed(DataFormat::Raw), Vec::new());
    let mut piece = [0; 32 << 10];
    loop {
        let step = stream::inflate(&mut state, packed, &mut piece, MZFlush::None);
        packed = &packed[step.bytes_consumed..];
        inner.extend_from_slice(&piece[..step.bytes_written]);
        if step.status != Ok(MZStatus::Ok) || inner.len() >= room {
            return inner;
        }
    }
}

/// Its flags say whether it goes on with an extra field, a name, a comment and a checksum.
fn after_gzip_header(bytes: &[u8]) -> Option<&[u8]> {
    let (flags, mut rest) = (*bytes.get(3)?, bytes.get(10..)?);
    if flags & 4 != 0 {
        rest = rest.get(2 + short(rest, 0)?..)?;
    }
    for _ in 0..(flags & (8 | 16)).count_ones() {
        rest = &rest[memchr::memchr(0, rest)? + 1..];
    }
    rest.get(if flags & 2 != 0 { 2 } else { 0 }..)
}

fn short(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_le_bytes(*bytes.get(at..)?.first_chunk()?).into())
}

#[test]
fn a_clusters_key_shows_in_json_too() {
    let line = format!("MFECAQEwBQYDK2VwBCIEI{}\n", "A".repeat(43));
    let notebook = serde_json::json!({ "text": ["-----BEGIN PRIVATE KEY-----\n", line] });
    assert!(has_key("a.ipynb".as_ref(), format!("{notebook:#}").as_bytes()));
}
