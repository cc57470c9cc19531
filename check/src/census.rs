//! The census: what the operating system says that workers hold, on disk and in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::copies::{self, Found};
use crate::record::{self, Entry};

/// Counts until it is killed. Each worker is `NODE=DIR`, with `DIR` as that worker was given it.
pub fn run(workers: &[String]) -> Result<()> {
    let mut workers = workers.iter().map(|w| Worker::parse(w)).collect::<Result<Vec<_>>>()?;
    loop {
        for _ in 0..4 {
            workers.iter_mut().for_each(Worker::count_files);
            std::thread::sleep(Duration::from_millis(250));
        }
        for (pid, arguments) in processes() {
            for worker in workers.iter().filter(|worker| worker.is_run_with(&arguments)) {
                worker.count_memory(pid);
            }
        }
    }
}

struct Worker {
    node: String,
    dir: PathBuf,
    /// What was last seen in each file, at each offset.
    seen: BTreeMap<(PathBuf, u64), String>,
}

impl Worker {
    fn parse(text: &str) -> Result<Worker> {
        let (node, dir) = text.split_once('=').context("a worker is given as NODE=DIR")?;
        Ok(Worker { node: node.into(), dir: dir.into(), seen: BTreeMap::new() })
    }

    fn count_files(&mut self) {
        let found =
            record::files_below(&self.dir.join("tables")).into_iter().flat_map(copies::in_file);
        let name = |Found { name, is_nameless, file, offset }| {
            // Damage may spoil the name of a record. Its room is then due when its table's would be.
            let place = (file, offset);
            let known = self.seen.get(&place).filter(|_| is_nameless).cloned();
            (place, known.unwrap_or(name))
        };
        let seen: BTreeMap<_, _> = found.map(name).collect();
        let [before, now] = [&self.seen, &seen].map(|it| BTreeSet::from_iter(it.values()));
        for &file in now.difference(&before) {
            record::write(Entry::Appeared { node: self.node.clone(), file: file.clone() });
        }
        for &file in before.difference(&now) {
            record::write(Entry::Vanished { node: self.node.clone(), file: file.clone() });
        }
        self.seen = seen;
    }

    fn is_run_with(&self, arguments: &[String]) -> bool {
        let flags = arguments.windows(2).filter(|pair| pair[0] == "--dir").map(|pair| &*pair[1]);
        let variables = arguments.iter().filter_map(|word| word.strip_prefix("ALLBACK_DIR="));
        flags.chain(variables).any(|dir| Path::new(dir) == self.dir)
    }

    /// A file that is deleted but still open or mapped keeps its space.
    fn count_memory(&self, pid: u32) -> Option<()> {
        let process = PathBuf::from(format!("/proc/{pid}"));
        let tables = format!("{}/tables/", self.dir.display());
        let maps = fs::read_to_string(process.join("maps")).ok()?;
        let open = fs::read_dir(process.join("fd")).ok()?.flatten();
        let open = open.filter_map(|fd| fs::read_link(fd.path()).ok());
        // The cache's files have no names: they are in memory, or else known only by their inode.
        let is_table = |path: &str| {
            path.contains(&tables)
                || path.contains("/memfd:table-")
                || path.contains("/#") && !path.contains("/dev/shm/allback-")
        };
        let files = maps.lines().filter(|line| is_table(line)).count()
            + open.filter(|path| is_table(&path.to_string_lossy())).count();
        let status = fs::read_to_string(process.join("status")).ok()?;
        let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
        let kib: u64 = resident.split_whitespace().next()?.parse().ok()?;
        let node = self.node.clone();
        record::write(Entry::Memory { node, pid, bytes: kib << 10, files: files as u32 });
        Some(())
    }
}

/// Each with its arguments, and then its environment.
fn processes() -> impl Iterator<Item = (u32, Vec<String>)> {
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(|entry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let read = |file| fs::read_to_string(entry.path().join(file));
        let arguments = read("cmdline").ok()? + &read("environ").unwrap_or_default();
        Some((pid, arguments.split('\0').map(String::from).collect()))
    })
}
