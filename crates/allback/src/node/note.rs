//! What a worker notes of the banks in its data folder, for its next start.
//!
//! Each file is a hint. If it is lost or old, the worker only waits for the banks of `--join`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) struct Note<T> {
    file: Option<PathBuf>,
    value: T,
    /// How many values there have been, and which of them is in the file.
    count: u64,
    written: Arc<Mutex<u64>>,
}

impl<T: Default + PartialEq + Serialize + DeserializeOwned> Note<T> {
    pub fn read(folder: Option<&Path>, name: &str) -> Self {
        let file = folder.map(|it| it.join(name));
        let read = |file| serde_json::from_slice(&fs::read(file).ok()?).ok();
        let value = file.as_ref().and_then(read).unwrap_or_default();
        Note { value, file, count: 0, written: Arc::default() }
    }

    pub fn get(&self) -> &T {
        &self.value
    }

    pub fn replace(&mut self, value: T) {
        if let Some(file) = self.file.clone().filter(|_| value != self.value) {
            let json = serde_json::json!(value).to_string();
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
        self.value = value;
    }
}
