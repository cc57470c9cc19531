//! How much shared memory without a file some processes have together.
//!
//! The kernel gives each process its part of such a segment. But those are read at different moments, and while
//! processes come and go they can add up to several times the segment. So no more counts than the pages that were seen.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

use procfs::process::{MMPermissions, MMapPath, MemoryMap, Process, Status};

/// Less than this is not worth a closer look.
const FEW_BYTES: u64 = 4 << 20;
/// A segment is not listed page by page if its mappings span more than this together. Its prover waits meanwhile.
const MOST_LISTED_BYTES: u64 = 8 << 30;
/// How many pages are listed at once.
const PIECE_PAGES: u64 = 4096;

/// The segments, by whether they are System V's, and by their numbers.
#[derive(Default)]
pub(super) struct SharedMemory(HashMap<(bool, u64), Segment>);

/// Each of its mappings, with the process that has it.
#[derive(Default)]
struct Segment(Vec<(i32, MemoryMap)>);

impl SharedMemory {
    pub fn add(&mut self, process: &Process, status: &Status) {
        for map in mappings(process, status).into_iter().flatten() {
            let key = (matches!(map.pathname, MMapPath::Vsys(_)), map.inode);
            self.0.entry(key).or_default().0.push((process.pid, map));
        }
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().map(Segment::bytes).sum()
    }
}

impl Segment {
    fn bytes(&self) -> u64 {
        let all =
            |name| self.0.iter().filter_map(move |(_, it)| it.extension.map.get(name).copied());
        let most = |name| all(name).max().unwrap_or(0);
        let mut in_memory = all("Pss").sum();
        if in_memory > most("Rss") {
            in_memory = self.distinct_bytes().clamp(most("Rss"), in_memory);
        }
        // Each mapping shows all that is in swap.
        in_memory + most("Swap")
    }

    /// The size of the pages that any of its mappings has in memory, or of all that they span if that is too much to list.
    fn distinct_bytes(&self) -> u64 {
        if self.0.iter().map(|(_, map)| span(map)).sum::<u64>() > MOST_LISTED_BYTES {
            return self.0.iter().map(|(_, map)| map.offset + span(map)).max().unwrap_or(0);
        }
        let (page_bytes, mut seen) =
            (procfs::page_size(), rustc_hash::FxHashMap::<u64, u64>::default());
        let mut entries = vec![[0; 8]; PIECE_PAGES as usize];
        for (pid, map) in &self.0 {
            let Ok(list) = File::open(format!("/proc/{pid}/pagemap")) else { continue };
            let (first, pages) = (map.address.0 / page_bytes, span(map) / page_bytes);
            for at in (0..pages).step_by(PIECE_PAGES as usize) {
                let entries = &mut entries[..PIECE_PAGES.min(pages - at) as usize];
                if list.read_exact_at(entries.as_flattened_mut(), 8 * (first + at)).is_err() {
                    break;
                }
                for (page, &entry) in (map.offset / page_bytes + at..).zip(&*entries) {
                    // The top bit says that it is in memory.
                    if u64::from_ne_bytes(entry) >> 63 == 1 {
                        *seen.entry(page / 64).or_default() |= 1 << (page % 64);
                    }
                }
            }
        }
        page_bytes * seen.values().map(|bits| u64::from(bits.count_ones())).sum::<u64>()
    }
}

/// The kernel counts those together with tables. To tell them apart takes long, so that is put off twice.
fn mappings(process: &Process, status: &Status) -> Option<impl Iterator<Item = MemoryMap>> {
    let counts = |map: &MemoryMap| {
        map.perms.contains(MMPermissions::SHARED)
            && match &map.pathname {
                MMapPath::Path(path) => path.as_os_str() == "/dev/zero (deleted)",
                MMapPath::Other(name) => name.starts_with("anon_shmem:"),
                path => matches!(path, MMapPath::Vsys(_)),
            }
    };
    (status.rssshmem? << 10 >= FEW_BYTES).then_some(())?;
    let spans = process.maps().ok()?.into_iter().filter(counts).map(|it| span(&it));
    (spans.sum::<u64>() >= FEW_BYTES).then_some(())?;
    Some(process.smaps().ok()?.into_iter().filter(counts))
}

fn span(map: &MemoryMap) -> u64 {
    map.address.1 - map.address.0
}

#[test]
fn a_page_counts_once_though_a_child_maps_it_after_its_parent_was_read() {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Command, Stdio};

    const FORKER: &str = r#"
import mmap, os
memory = mmap.mmap(-1, 256 << 20)
memory[:32 << 20] = bytes(32 << 20)
print(os.getpid())
input()
if os.fork():
    os.wait()
else:
    memory[8 << 20:40 << 20] = bytes(32 << 20)
    print(os.getpid())
    os.read(0, 1)
"#;
    let mut python = Command::new("python3");
    python.args(["-uc", FORKER]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let (mut python, mut shared) = (python.spawn().unwrap(), SharedMemory::default());
    let mut pids = BufReader::new(python.stdout.take().unwrap()).lines();
    let mut add_next = || {
        let process = Process::new(pids.next().unwrap().unwrap().parse().unwrap()).unwrap();
        shared.add(&process, &process.status().unwrap());
    };
    add_next();
    python.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
    add_next();
    let bytes = shared.bytes();
    python.wait().unwrap();
    assert_eq!(bytes >> 20, 40);
}
