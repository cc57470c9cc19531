//! Leaves word of the largest run, in case the kernel kills the worker before it has stopped that.
//!
//! The word is a file in memory, which no disk can hold up, and which outlasts a container in its pod. The next
//! worker of the same cluster to start on the machine takes it to its bank.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use allback_protocol::ClusterId;
use allback_protocol::size::{Killed, Outgrowth};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Text {
    nonce: u64,
    /// As [`kernel_kills`] gave when it was written.
    kernel_kills: u64,
    /// What to say if that has risen, and what if not.
    words: [Outgrowth; 2],
}

/// That of one identity.
pub(crate) struct Will {
    path: PathBuf,
    nonce: u64,
    /// How many of the machine's kills it is known to have survived.
    survived: u64,
    /// The file is locked for as long as its writer lives.
    written: Option<(File, [Outgrowth; 2])>,
}

/// How many processes the kernel has killed for lack of memory, in any control group.
pub(crate) fn kernel_kills() -> u64 {
    procfs::vmstat().ok().and_then(|it| it.get("oom_kill").copied()).unwrap_or(0) as u64
}

fn folder() -> PathBuf {
    format!("/dev/shm/allback-runs-{}", rustix::process::geteuid().as_raw()).into()
}

impl Will {
    pub fn new(cluster: ClusterId, nonce: u64) -> Will {
        Will {
            path: folder().join(format!("{cluster}-{nonce}")),
            nonce,
            survived: 0,
            written: None,
        }
    }

    /// Writes it anew if there were more `kills` than it knows of.
    pub fn survive(&mut self, kills: u64) {
        if std::mem::replace(&mut self.survived, kills) < kills
            && let Some((_locked, words)) = self.written.take()
        {
            self.update(Some(words));
        }
    }

    /// Replaces what it says, if that has changed much.
    pub fn update(&mut self, words: Option<[Outgrowth; 2]>) {
        let gist = |[it, _]: &[Outgrowth; 2]| (it.task, it.is_error, it.reserved_mib.ilog2());
        if words.as_ref().map(gist) != self.written.as_ref().map(|it| gist(&it.1)) {
            let written = words.and_then(|words| Some((self.write(words.clone()).ok()?, words)));
            if written.is_none() {
                _ = fs::remove_file(&self.path);
            }
            self.written = written;
        }
    }

    fn write(&self, words: [Outgrowth; 2]) -> std::io::Result<File> {
        allback_net::make_private(&folder())?;
        let draft = folder().join(format!("draft-{}", self.nonce));
        let mut file = File::create(&draft)?;
        file.lock()?;
        let text = Text { nonce: self.nonce, kernel_kills: kernel_kills(), words };
        file.write_all(&serde_json::to_vec(&text)?)?;
        fs::rename(draft, &self.path)?;
        Ok(file)
    }
}

impl Drop for Will {
    fn drop(&mut self) {
        self.update(None);
    }
}

/// Takes the word that a dead worker of this cluster has left, if there is any.
pub(crate) fn inherit(cluster: ClusterId) -> Option<Killed> {
    let files = fs::read_dir(folder()).ok()?.flatten();
    // Anybody can make that folder, and could have a task blamed.
    allback_net::make_private(&folder()).ok()?;
    files.into_iter().find_map(|entry| {
        let file = File::open(entry.path()).ok().filter(|it| it.try_lock().is_ok())?;
        let is_ours = entry.file_name().to_str()?.starts_with(&format!("{cluster}-"));
        // Nobody would ever take those of a cluster that has ended.
        let is_stale = file.metadata().ok()?.modified().ok()?.elapsed().ok()?.as_secs() > 24 * 3600;
        (is_ours || is_stale).then(|| fs::remove_file(entry.path()))?.ok()?;
        let text: Text = serde_json::from_reader(file).ok().filter(|_| is_ours)?;
        let [by_the_kernel, by_anyone] = text.words;
        let outgrowth = if kernel_kills() > text.kernel_kills { by_the_kernel } else { by_anyone };
        Some(Killed { nonce: text.nonce, outgrowth })
    })
}
