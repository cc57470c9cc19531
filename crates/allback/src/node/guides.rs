//! A worker notes some banks in its data folder, so that it can start while the first is down.
//!
//! The file is a hint. If it is lost, old or torn, the worker only waits for the banks of `--join`.

use std::path::{Path, PathBuf};

use allback_protocol::message::BankInfo;

pub(crate) struct Guides {
    file: Option<PathBuf>,
    banks: Vec<BankInfo>,
}

impl Guides {
    pub fn read(folder: Option<&Path>) -> Guides {
        let file = folder.map(|it| it.join("banks.json"));
        let read = |file| serde_json::from_slice(&std::fs::read(file).ok()?).ok();
        Guides { banks: file.as_ref().and_then(read).unwrap_or_default(), file }
    }

    pub fn banks(&self) -> &[BankInfo] {
        &self.banks
    }

    pub fn replace(&mut self, banks: Vec<BankInfo>) {
        if let Some(file) = self.file.clone().filter(|_| banks != self.banks) {
            let json = serde_json::json!(banks).to_string();
            // A disk that hangs must not cost the worker its lease, or keep it from exiting.
            _ = std::thread::Builder::new().spawn(move || std::fs::write(file, json));
        }
        self.banks = banks;
    }
}
