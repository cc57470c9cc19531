//! The file that a replica leaves at a barrier, and how the next start makes a log of it.
//!
//! It is a line of text with the number of its format, and then one Zstandard frame with a checksum. In
//! that are a [`Head`] and the [state](allback_bank::portable). Only the line is the same in every release.
//!
//! As long as the file exists, it counts and the log beside it does not.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write as _};
use std::path::{Path, PathBuf};

use allback_bank::Bank;
use allback_bank::portable::{self, FORMAT};
use allback_consensus::{Append, Barrier, Saved, Write};
use allback_protocol::BankId;
use serde::{Deserialize, Serialize};

use super::files::{self, PORTABLE, RESUMING, ReadError, sync_dir};
use super::{Folder, blobs, reading_blobs};
use crate::error::{At, Error};

const FIRST_WORDS: &str = "allback portable state ";
/// Field names take three quarters of a small task, and the quickest level removes them all.
const LEVEL: i32 = 1;
const BUFFER_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Head {
    /// The same as in the first line, which the checksum does not cover.
    format: u32,
    bank: BankId,
    barrier: Barrier,
}

/// Writes the state at a barrier. The file appears whole or not at all, and is durable on return.
pub fn save(dir: &Path, id: BankId, barrier: Barrier, bank: &Bank) -> Result<(), Error> {
    let new = unfinished(dir);
    let write = || -> io::Result<()> {
        let mut file = File::create(&new)?;
        writeln!(file, "{FIRST_WORDS}{FORMAT}")?;
        let mut frame = zstd::Encoder::new(file, LEVEL)?;
        frame.include_checksum(true)?;
        let mut sink = BufWriter::with_capacity(BUFFER_BYTES, frame);
        portable::write(&mut sink, &Head { format: FORMAT, bank: id, barrier })?;
        portable::write_state(&mut sink, bank)?;
        sink.into_inner()?.finish()?.sync_all()?;
        fs::rename(&new, dir.join(PORTABLE))
    };
    reading_blobs(dir, || write().at(&new))?;
    sync_dir(dir)
}

/// Replaces the log by one that begins with the portable state, if there is any.
///
/// The new log is made in a subfolder, so that nothing else has changed if the state cannot be read. The
/// state goes last, so that a start which is interrupted anywhere can be repeated.
pub fn resume(dir: &Path) -> Result<(), ReadError> {
    let (path, staging) = (dir.join(PORTABLE), dir.join(RESUMING));
    _ = fs::remove_file(unfinished(dir));
    _ = fs::remove_dir_all(&staging);
    if !fs::exists(&path).at(&path)? {
        return Ok(());
    }
    tracing::info!("going on from the state at which the bank was stopped");
    // Only once the checksum is known to be right does an error say that another release wrote it.
    match io::copy(&mut open(&path)?, &mut io::sink()) {
        Err(error) if error.raw_os_error().is_none() => return Err(ReadError::Damaged(path)),
        outcome => outcome.at(&path)?,
    };
    stage(&path, &staging).inspect_err(|_| _ = fs::remove_dir_all(&staging))?;
    files::of_log(dir)?.iter().try_for_each(|old| fs::remove_file(old).at(old))?;
    files::move_log(&staging, dir)?;
    fs::remove_file(&path).at(&path)?;
    _ = fs::remove_dir_all(&staging);
    Ok(sync_dir(dir)?)
}

fn stage(path: &Path, staging: &Path) -> Result<(), ReadError> {
    let mut source = open(path)?;
    let explain = |cause: io::Error| match cause.downcast::<Error>() {
        Ok(of_a_blob) => of_a_blob,
        Err(cause) => Error::LaterRelease { path: path.into(), cause: cause.to_string() },
    };
    let Head { format, bank, barrier } = portable::read(&mut source).map_err(explain)?;
    let (mut folder, _) = Folder::open(staging, bank)?;
    let mut keep = |blob: &_| blobs::write(staging, blob).map_err(io::Error::other);
    let (state, blobs) = portable::read_state(&mut source, format, &mut keep).map_err(explain)?;
    let Saved { term, commit, snapshot, entries } = barrier.resume(state, blobs);
    let append = Write::Append(Append { term, commit, entries });
    Ok(folder.write(snapshot.map(Write::Install).into_iter().chain([append]))?)
}

/// Gives what follows the first line, unless that names a later format.
fn open(path: &Path) -> Result<impl Read + use<>, ReadError> {
    let (mut file, mut line) = (BufReader::new(File::open(path).at(path)?), Vec::new());
    file.by_ref().take(64).read_until(b'\n', &mut line).at(path)?;
    let number = str::from_utf8(&line).ok().and_then(|line| line.strip_prefix(FIRST_WORDS));
    match number.and_then(|number| number.trim_end().parse().ok()) {
        None | Some(0) => Err(ReadError::Damaged(path.into())),
        Some(..=FORMAT) => {
            let frame = zstd::Decoder::with_buffer(file).at(path)?;
            Ok(BufReader::with_capacity(BUFFER_BYTES, frame))
        }
        Some(format) => {
            let cause = format!("its format is {format}, and this release reads up to {FORMAT}");
            Err(Error::LaterRelease { path: path.into(), cause }.into())
        }
    }
}

fn unfinished(dir: &Path) -> PathBuf {
    dir.join(PORTABLE).with_extension("new")
}
