//! The file that a replica leaves at a barrier, and how the next start makes a log of it.
//!
//! It is a line of text with the number of its format, and then Zstandard frames with checksums. The first has a
//! [`Head`] and the [bank](allback_bank::portable). Each of the others follows its length, and has one blob,
//! so that every core can work on those. Only the line is the same in every release.
//!
//! As long as the file exists, it counts and the log beside it does not. So it goes just before that log
//! first changes. A bank that cannot start under a new release changes nothing, and can go back to the old one.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write as _};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{panic, thread};

use allback_bank::Bank;
use allback_bank::portable::{self, Converted, FORMAT, Unfinished, Unwritten};
use allback_consensus::{Append, Barrier, Saved, Write};
use allback_protocol::BankId;
use allback_protocol::blob::Blob;
use serde::{Deserialize, Serialize};

use super::files::{self, PORTABLE, RESUMING, ReadError, sync_dir};
use super::{Folder, blobs, reading_blobs};
use crate::error::{At, Error};

const FIRST_WORDS: &str = "allback portable state ";
/// Field names take three quarters of a small task, and the quickest level removes them all.
const LEVEL: i32 = 1;
const BUFFER_BYTES: usize = 256 << 10;
/// Each has a blob in memory, in several forms: about 15 MB, which the allocator keeps for seconds.
const MAX_THREADS: usize = 4;

#[derive(Serialize, Deserialize)]
struct Head {
    /// The same as in the first line, which the checksum does not cover.
    format: u32,
    bank: BankId,
    barrier: Barrier,
    /// How many frames follow this one.
    #[serde(default)]
    blobs: usize,
}

/// Writes the state at a barrier. The file appears whole or not at all, and is durable on return.
pub fn save(dir: &Path, id: BankId, barrier: Barrier, bank: &Bank) -> Result<(), Error> {
    let (new, blobs) = (unfinished(dir), Unwritten::of(bank));
    let head = Head { format: FORMAT, bank: id, barrier, blobs: blobs.len() };
    let write_bank = || -> io::Result<File> {
        let mut file = File::create(&new)?;
        writeln!(file, "{FIRST_WORDS}{FORMAT}")?;
        let mut sink = BufWriter::with_capacity(BUFFER_BYTES, compress(file)?);
        portable::write(&mut sink, &head)?;
        portable::write_bank(&mut sink, bank)?;
        sink.into_inner()?.finish()
    };
    let file = Mutex::new(reading_blobs(dir, || write_bank().at(&new))?);
    let lock = || file.lock().expect("no thread panics while it writes");
    let write_blob = |blob: Unwritten| -> io::Result<()> {
        let mut frame = compress(Vec::new())?;
        frame.write_all(&blob.encode()?)?;
        let frame = frame.finish()?;
        lock().write_all(&[&(frame.len() as u64).to_le_bytes(), &frame[..]].concat())
    };
    on_every_core(blobs.into_iter(), |blob| reading_blobs(dir, || write_blob(blob).at(&new)))?;
    lock().sync_all().and_then(|()| fs::rename(&new, dir.join(PORTABLE))).at(&new)?;
    sync_dir(dir)
}

fn compress<W: io::Write>(sink: W) -> io::Result<zstd::Encoder<'static, W>> {
    let mut frame = zstd::Encoder::new(sink, LEVEL)?;
    frame.include_checksum(true).map(|()| frame)
}

/// Replaces the log by one that begins with the portable state, if there is any.
///
/// The new log is made in a subfolder, so that nothing else has changed if the state cannot be read. The
/// state stays until it is [discarded](discard), so that a start which is interrupted anywhere can be repeated.
pub fn resume(dir: &Path) -> Result<(), ReadError> {
    let (path, staging) = (dir.join(PORTABLE), dir.join(RESUMING));
    _ = fs::remove_file(unfinished(dir));
    _ = fs::remove_dir_all(&staging);
    if !fs::exists(&path).at(&path)? {
        return Ok(());
    }
    tracing::info!("going on from the state at which the bank was stopped");
    stage(&path, &staging).inspect_err(|_| _ = fs::remove_dir_all(&staging))?;
    files::of_log(dir)?.iter().try_for_each(|old| fs::remove_file(old).at(old))?;
    files::move_log(&staging, dir)?;
    _ = fs::remove_dir_all(&staging);
    Ok(sync_dir(dir)?)
}

/// Makes the log count from now on.
pub fn discard(dir: &Path) -> Result<(), Error> {
    let path = dir.join(PORTABLE);
    if fs::exists(&path).at(&path)? {
        fs::remove_file(&path).at(&path)?;
        sync_dir(dir)?;
    }
    Ok(())
}

/// The bank and the barrier of the state in `dir`, if it has one that begins as this release expects.
pub fn peek(dir: &Path) -> Option<(BankId, Barrier)> {
    read_head(dir).map(|(head, _)| (head.bank, head.barrier))
}

/// That state, without its blobs. It changes nothing.
pub fn read_bank(dir: &Path) -> Option<Unfinished> {
    let (head, mut source) = read_head(dir)?;
    Unfinished::read(&mut source, head.format, |_| Ok(())).ok()
}

fn read_head(dir: &Path) -> Option<(Head, impl Read + use<>)> {
    let mut source = first_frame(open(&dir.join(PORTABLE)).ok()?).ok()?;
    Some((portable::read(&mut source).ok()?, source))
}

fn stage(path: &Path, staging: &Path) -> Result<(), ReadError> {
    // Only once a frame's checksum is known to be right does an error say that another release wrote it.
    let blame_disk = |cause: io::Error| match cause.raw_os_error() {
        None => ReadError::Damaged(path.into()),
        Some(_) => Error::Disk { path: path.into(), cause }.into(),
    };
    let explain = |cause: io::Error| match cause.downcast::<Error>() {
        Ok(of_a_blob) => of_a_blob,
        Err(cause) => Error::LaterRelease { path: path.into(), cause: cause.to_string() },
    };
    let mut rest = open(path)?;
    first_frame(&mut rest)
        .and_then(|mut it| io::copy(&mut it, &mut io::sink()))
        .map_err(blame_disk)?;
    let mut source = first_frame(open(path)?).at(path)?;
    let Head { format, bank, barrier, blobs } = portable::read(&mut source).map_err(explain)?;
    let (mut folder, _) = Folder::open(staging, bank)?;

    let frames = (0..blobs).map(move |_| next_frame(&mut rest));
    let convert = |frame: io::Result<Vec<u8>>| -> Result<Converted, ReadError> {
        let bytes = frame.and_then(|it| zstd::decode_all(&it[..])).map_err(blame_disk)?;
        let converted = Converted::decode(&bytes, format).map_err(explain)?;
        // The snapshot would otherwise wait for the syncs of all its blobs, one after another.
        blobs::save(staging, std::slice::from_ref(&converted.blob), &Default::default())?;
        Ok(converted)
    };
    let keep = |blob: &Blob| blobs::write(staging, blob).map_err(io::Error::other);
    let (unfinished, converted) = thread::scope(|scope| {
        let converting = scope.spawn(|| on_every_core(frames, convert));
        (Unfinished::read(&mut source, format, keep), join(converting))
    });
    let (state, blobs) = unfinished.map_err(explain)?.finish(converted?).map_err(explain)?;
    let Saved { term, commit, snapshot, entries, .. } = barrier.resume(state, blobs);
    let append = Write::Append(Append { term, commit, entries });
    Ok(folder.write(snapshot.map(Write::Install).into_iter().chain([append]))?)
}

/// Gives what follows the first line, unless that names a later format.
fn open(path: &Path) -> Result<BufReader<File>, ReadError> {
    let (mut file, mut line) = (BufReader::new(File::open(path).at(path)?), Vec::new());
    file.by_ref().take(64).read_until(b'\n', &mut line).at(path)?;
    let number = str::from_utf8(&line).ok().and_then(|line| line.strip_prefix(FIRST_WORDS));
    match number.and_then(|number| number.trim_end().parse().ok()) {
        None | Some(0) => Err(ReadError::Damaged(path.into())),
        Some(..=FORMAT) => Ok(file),
        // No checksum covers the line.
        Some(_) if is_of_a_known_format(file) => Err(ReadError::Damaged(path.into())),
        Some(format) => {
            let cause = format!("its format is {format}, and this release reads up to {FORMAT}");
            Err(Error::LaterRelease { path: path.into(), cause }.into())
        }
    }
}

fn is_of_a_known_format(file: impl BufRead) -> bool {
    first_frame(file)
        .and_then(|mut it| portable::read(&mut it))
        .is_ok_and(|it: Head| it.format <= FORMAT)
}

fn first_frame(file: impl BufRead) -> io::Result<impl Read> {
    Ok(BufReader::with_capacity(BUFFER_BYTES, zstd::Decoder::with_buffer(file)?.single_frame()))
}

fn next_frame(file: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut length, mut frame) = ([0; 8], Vec::new());
    file.read_exact(&mut length)?;
    let length = u64::from_le_bytes(length);
    match file.take(length).read_to_end(&mut frame)? {
        read @ 1.. if read as u64 == length => Ok(frame),
        _ => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

/// Gives the outcomes in any order. After an error, no more items are begun.
fn on_every_core<T, R: Send, E: Send>(
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.min(MAX_THREADS).min(items.size_hint().1.unwrap_or(usize::MAX));
    let items = Mutex::new(Some(items));
    let lock = || items.lock().expect("taking an item does not panic");
    let take_turns = || {
        let outcomes = std::iter::from_fn(|| lock().as_mut()?.next()).map(&work);
        outcomes.collect::<Result<Vec<R>, E>>().inspect_err(|_| *lock() = None)
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(take_turns)));
        let outcomes: Result<Vec<_>, E> = threads.into_iter().map(join).collect();
        Ok(outcomes?.into_iter().flatten().collect())
    })
}

fn join<T>(thread: thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause))
}

fn unfinished(dir: &Path) -> PathBuf {
    dir.join(PORTABLE).with_extension("new")
}
