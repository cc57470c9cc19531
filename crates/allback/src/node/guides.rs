//! A worker notes some banks in its data folder, so that it can start while the first is down or has moved.
//!
//! The file is a hint. If it is lost or old, the worker only waits for the banks of `--join`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use allback_protocol::message::BankInfo;
use parking_lot::Mutex;

pub(crate) struct Guides {
    file: Option<PathBuf>,
    banks: Vec<BankInfo>,
    /// How many lists there have been, and which of them is in the file.
    count: u64,
    written: Arc<Mutex<u64>>,
}

impl Guides {
    pub fn read(folder: Option<&Path>) -> Guides {
        let file = folder.map(|it| it.join("banks.json"));
        let read = |file| serde_json::from_slice(&fs::read(file).ok()?).ok();
        let banks = file.as_ref().and_then(read).unwrap_or_default();
        Guides { banks, file, count: 0, written: Arc::default() }
    }

    pub fn banks(&self) -> &[BankInfo] {
        &self.banks
    }

    pub fn replace(&mut self, banks: Vec<BankInfo>) {
        if let Some(file) = self.file.clone().filter(|_| banks != self.banks) {
            let json = serde_json::json!(banks).to_string();
            self.count += 1;
            let (count, written) = (self.count, self.written.clone());
            let write = move || {
                let (mut written, new) = (written.lock(), file.with_extension("new"));
                if *written < count {
                    *written = count;
                    _ = fs::write(&new, json).and_then(|()| fs::rename(new, file));
                }
            };
            // A disk that hangs must not cost the worker its lease, or keep it from exiting.
            _ = std::thread::Builder::new().spawn(write);
        }
        self.banks = banks;
    }
}
