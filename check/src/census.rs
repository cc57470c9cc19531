//! The census: what the operating system says that workers hold, on disk and in memory.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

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
    files: BTreeMap<PathBuf, Seen>,
    /// In how many places of those files each name is.
    places: HashMap<String, isize>,
}

/// What was last seen in a file.
#[derive(Default)]
struct Seen {
    stamp: Option<Stamp>,
    /// The name at each offset.
    names: BTreeMap<u64, String>,
}

/// A file is read again only if this has changed. To read millions of copies takes half a minute,
/// and whatever went meanwhile would seem that much later than it was.
#[derive(PartialEq)]
struct Stamp {
    modified: SystemTime,
    inode: u64,
    len: u64,
    blocks: u64,
}

impl Stamp {
    /// Gives none for a file that has just changed, since a second change might leave the same time.
    /// Nor for one that cannot be opened: a failed disk still tells the times of what it cannot read.
    fn of(file: &Path) -> Option<Stamp> {
        let about = fs::File::open(file).ok()?.metadata().ok()?;
        let modified = about.modified().ok()?;
        let stamp =
            Stamp { modified, inode: about.ino(), len: about.len(), blocks: about.blocks() };
        (modified.elapsed().ok()? > Duration::from_secs(2)).then_some(stamp)
    }
}

impl Worker {
    fn parse(text: &str) -> Result<Worker> {
        let (node, dir) = text.split_once('=').context("a worker is given as NODE=DIR")?;
        let (files, places) = Default::default();
        Ok(Worker { node: node.into(), dir: dir.into(), files, places })
    }

    fn count_files(&mut self) {
        let mut earlier = std::mem::take(&mut self.files);
        let mut gained = BTreeMap::<String, isize>::new();
        let mut count = |seen: &Seen, each| {
            seen.names.values().for_each(|name| *gained.entry(name.clone()).or_default() += each)
        };
        for file in record::files_below(&self.dir.join("tables")) {
            let (mut seen, stamp) = (earlier.remove(&file).unwrap_or_default(), Stamp::of(&file));
            if stamp.is_none() || stamp != seen.stamp {
                let name = |Found { name, is_nameless, offset, .. }| {
                    // Damage may spoil the name of a record. Its room is then due when its table's would be.
                    let known = seen.names.get(&offset).filter(|_| is_nameless).cloned();
                    (offset, known.unwrap_or(name))
                };
                let names = copies::in_file(file.clone()).into_iter().map(name).collect();
                // The disk may have failed meanwhile, and then some copies were missed.
                let stamp = stamp.filter(|stamp| Stamp::of(&file).as_ref() == Some(stamp));
                count(&seen, -1);
                seen = Seen { stamp, names };
                count(&seen, 1);
            }
            self.files.insert(file, seen);
        }
        earlier.values().for_each(|gone| count(gone, -1));
        for (file, gained) in gained.into_iter().filter(|&(_, gained)| gained != 0) {
            let (before, node) = (self.places.remove(&file).unwrap_or(0), self.node.clone());
            if before + gained == 0 {
                record::write(Entry::Vanished { node, file });
                continue;
            }
            self.places.insert(file.clone(), before + gained);
            if before == 0 {
                record::write(Entry::Appeared { node, file });
            }
        }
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
