//! The files that a process has open, as `/proc` shows them.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

/// An open file, as `/proc` names it.
#[derive(Clone, PartialEq)]
pub(crate) struct Channel(PathBuf);

impl Channel {
    pub fn of_own(end: &UnixStream) -> io::Result<Channel> {
        let file = File::from(OwnedFd::from(end.try_clone()?)).metadata()?;
        Ok(Channel(format!("socket:[{}]", file.ino()).into()))
    }

    pub fn is_pipe(&self) -> bool {
        self.0.as_os_str().as_encoded_bytes().starts_with(b"pipe:[")
    }
}

/// A prover's ends of its standard input and output.
pub(crate) struct Line {
    pub input: Channel,
    pub output: Channel,
}

impl Line {
    pub fn has(&self, file: &OpenFile) -> bool {
        file.channel == self.input || file.channel == self.output
    }
}

pub(crate) struct OpenFile {
    pub number: u64,
    pub channel: Channel,
    /// Whether it is a pipe's end for writing.
    pub is_written: bool,
}

/// The files on which a process has a lock of a kind that its children inherit.
pub(crate) fn locked_files(pid: u32) -> Vec<Channel> {
    let is_lock = |line: &str| line.starts_with("lock:") && !line.contains("POSIX");
    let is_locked = |file: &OpenFile| {
        let about = fs::read_to_string(format!("/proc/{pid}/fdinfo/{}", file.number));
        about.is_ok_and(|it| it.lines().any(is_lock))
    };
    open_files(pid).into_iter().flatten().filter(is_locked).map(|it| it.channel).collect()
}

pub(crate) fn open_files(pid: u32) -> io::Result<Vec<OpenFile>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
        match open_file(&entry?) {
            // It has been closed meanwhile.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => files.push(file?),
        }
    }
    Ok(files)
}

fn open_file(entry: &fs::DirEntry) -> io::Result<OpenFile> {
    let channel = Channel(fs::read_link(entry.path())?);
    let is_written = channel.is_pipe() && entry.metadata()?.mode() & libc::S_IWUSR != 0;
    let number = entry.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
    Ok(OpenFile { number, channel, is_written })
}
