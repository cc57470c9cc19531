//! A prover's standard error. It goes on to the worker's, and into the log of the task that is running.

use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use allback::{Context, JobId, Logger};
use parking_lot::Mutex;

const LAST_WORDS_BYTES: usize = 2 << 10;
/// All that a pipe holds, so that one read empties it.
const PIPE_BYTES: usize = 64 << 10;

pub(crate) struct Stderr {
    heard: Arc<Mutex<Heard>>,
    listener: JoinHandle<()>,
    /// The job and the type of the prover's latest task.
    speaker: Option<(JobId, String)>,
}

struct Heard {
    pipe: PipeReader,
    last_words: Vec<u8>,
    /// The start of a line whose end has not come yet.
    unfinished: Vec<u8>,
    logger: Option<Logger>,
}

impl Stderr {
    /// Also gives the end that the prover writes to.
    pub fn listen() -> io::Result<(Stderr, PipeWriter)> {
        let (pipe, writer) = io::pipe()?;
        let mut waiting = libc::pollfd { fd: pipe.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: fcntl touches no memory.
        unsafe { libc::fcntl(waiting.fd, libc::F_SETFL, libc::O_NONBLOCK) };
        let (last_words, unfinished, logger) = Default::default();
        let heard = Arc::new(Mutex::new(Heard { pipe, last_words, unfinished, logger }));
        let shared = heard.clone();
        let listener = thread::Builder::new().name("prover-log".into()).spawn(move || {
            while shared.lock().read() {
                // SAFETY: poll writes only to this local, whose descriptor `shared` keeps open.
                unsafe { libc::poll(&mut waiting, 1, -1) };
            }
            shared.lock().log_unfinished();
        })?;
        Ok((Stderr { heard, listener, speaker: None }, writer))
    }

    /// What the prover writes from now on is this task's output.
    pub fn attribute_to(&mut self, task: &str, cx: &Context) {
        if self.speaker.as_ref().is_some_and(|(job, name)| *job == cx.job() && name == task) {
            return;
        }
        let earlier = self.speaker.replace((cx.job(), task.into()));
        self.catch_up();
        let mut heard = self.heard.lock();
        heard.logger = Some(cx.logger(task));
        if earlier.is_some_and(|(job, _)| job != cx.job()) {
            // They would be quoted in this job's verdict.
            heard.last_words.clear();
        }
    }

    /// Logs all that has been written so far, which the listener may not have come round to yet.
    pub fn catch_up(&self) {
        let mut heard = self.heard.lock();
        heard.read();
        heard.log_unfinished();
    }

    /// Whether the prover and its children have closed it, and all has been heard.
    pub fn has_ended(&self) -> bool {
        self.listener.is_finished()
    }

    pub fn last_words(&self) -> String {
        String::from_utf8_lossy(&self.heard.lock().last_words).trim_end().into()
    }
}

impl Heard {
    /// Takes what is in the pipe, and says whether more can come.
    fn read(&mut self) -> bool {
        let mut buffer = [0; PIPE_BYTES];
        let bytes = match self.pipe.read(&mut buffer).map_err(|error| error.kind()) {
            Ok(len @ 1..) => &buffer[..len],
            Err(ErrorKind::WouldBlock | ErrorKind::Interrupted) => return true,
            Ok(0) | Err(_) => return false,
        };
        _ = io::stderr().write_all(bytes);
        self.last_words.extend(bytes);
        self.last_words.drain(..self.last_words.len().saturating_sub(LAST_WORDS_BYTES));
        let whole_lines = bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        self.unfinished.extend(&bytes[..whole_lines]);
        if whole_lines > 0 || self.unfinished.len() > PIPE_BYTES {
            self.log_unfinished();
        }
        self.unfinished.extend(&bytes[whole_lines..]);
        true
    }

    fn log_unfinished(&mut self) {
        self.logger.iter().for_each(|logger| logger.log(String::from_utf8_lossy(&self.unfinished)));
        self.unfinished.clear();
    }
}
