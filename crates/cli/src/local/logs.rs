//! Keeps a cluster's logs from filling the disk that they share with its banks.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Beyond this, the largest logs are cut until all have half of it.
const MOST_BYTES: u64 = 64 << 20;
/// A cut keeps the last quarter of a log, up to this.
const KEPT_BYTES: u64 = 1 << 20;
/// Tasks can print a gigabyte a second.
const INTERVAL: Duration = Duration::from_millis(50);

/// Watches a folder of logs until it is dropped.
pub struct LogCutter(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl LogCutter {
    pub fn start(folder: PathBuf) -> LogCutter {
        let (wanted, unwanted) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut pause = INTERVAL;
            while unwanted.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                let began = Instant::now();
                let logs = sizes(&folder);
                // Thousands of logs, or a folder on the network, take long to list.
                pause = INTERVAL.max(20 * began.elapsed()).min(2 * pause);
                cut_largest(logs);
            }
        });
        LogCutter(Some((wanted, thread)))
    }
}

impl Drop for LogCutter {
    fn drop(&mut self) {
        if let Some((wanted, thread)) = self.0.take() {
            drop(wanted);
            _ = thread.join();
        }
    }
}

fn sizes(folder: &Path) -> Vec<(u64, PathBuf)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.filter_map(|it| Some((it.metadata().ok()?.blocks() * 512, it.path())));
    files.filter(|(_, path)| path.extension().is_some_and(|it| it == "log")).collect()
}

fn cut_largest(mut logs: Vec<(u64, PathBuf)>) {
    let mut total: u64 = logs.iter().map(|(bytes, _)| bytes).sum();
    if total <= MOST_BYTES {
        return;
    }
    logs.sort_by_key(|&(bytes, _)| Reverse(bytes));
    for (bytes, log) in logs {
        let kept = KEPT_BYTES.min(bytes / 4);
        if total > MOST_BYTES / 2 && keep_end(&log, kept).is_ok() {
            total -= bytes - kept;
        }
    }
}

/// In place, since its writers have it open. They append, so a line that comes meanwhile may be lost or
/// out of order, but is not torn.
fn keep_end(log: &Path, bytes: u64) -> io::Result<()> {
    // Tasks can write in the folder, and must not have a bank's files cut for them.
    let mut file =
        File::options().read(true).append(true).custom_flags(libc::O_NOFOLLOW).open(log)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(bytes)))?;
    let (mut reader, mut end) = (BufReader::new((&file).take(bytes)), Vec::new());
    reader.skip_until(b'\n')?;
    reader.read_to_end(&mut end)?;
    file.set_len(0)?;
    io::Write::write_all(&mut file, &end)
}
