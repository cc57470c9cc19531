//! The cache that a machine's workers share, and partial reads.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use allback_store::{Mapped, Options, Reader, StoreError};
use tokio::task::JoinSet;

use crate::MB;
use crate::cluster::{CLUSTER, Cluster, Node, Table, within};

const CHUNK: u64 = 256 << 10;
/// A block, and the eight hashes that prove it.
const BLOCK: u64 = 1024 + 8 * 32;

/// Some workers that share a cache, with budgets of so many megabytes in memory and on disk.
async fn machine(cluster: &Cluster, workers: usize, memory: usize, disk: usize) -> Vec<Node> {
    let (name, mut nodes) = (format!("-{:x}", fastrand::u64(..)), Vec::new());
    for n in 0..workers {
        let options = Options {
            cache_name: Some(name.clone()),
            memory_budget: (memory * MB) as u64,
            cache_disk_budget: Some((disk * MB) as u64),
            // It takes no saved copies, so all that it reads is fetched.
            disk_budget: Some(0),
            ..cluster.options(format!("{name}-{n}"))
        };
        nodes.push(cluster.start(options).await);
    }
    nodes
}

/// Three workers, and these tables on them.
async fn library(cluster: &Cluster, lens: &[usize]) -> (Vec<Node>, Vec<Table>) {
    let (keepers, mut tables) = (cluster.workers(3).await, Vec::new());
    for &len in lens {
        tables.push(cluster.put(&keepers[0], len).await);
    }
    (keepers, tables)
}

fn fetched(nodes: &[Node]) -> usize {
    nodes.iter().map(|node| node.store.usage().fetched_bytes as usize).sum()
}

fn inode(mapped: &Mapped) -> u64 {
    fs::metadata(mapped.path().unwrap()).unwrap().ino()
}

/// Whether this process has the file of that inode and length open.
fn is_open((inode, len): (u64, usize)) -> bool {
    let files = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let mut files = files.flat_map(|file| fs::metadata(file.path()));
    files.any(|file| file.ino() == inode && file.len() == len as u64)
}

#[tokio::test]
async fn a_worker_may_leave_as_much_unsaved_as_its_neighbours_leave_room_for() {
    let cluster = Cluster::new();
    let nodes = machine(&cluster, 8, 100, 0).await;
    let take_over = |n: usize| nodes[n].store.take_over_large(&vec![0; 20 * MB].into());
    within(10, "all know of each other", || nodes.iter().all(|it| it.store.usage().sharers == 8))
        .await;
    let firsts = [take_over(0), take_over(0)];
    assert!(firsts.iter().all(Option::is_some) && take_over(0).is_none());
    // Each has its own part whatever the others do.
    let _own = take_over(1).unwrap();
    within(10, "the window is full", || take_over(1).is_none()).await;
    drop(firsts);
    within(10, "there is room again", || take_over(1).is_some()).await;
}

#[tokio::test]
async fn a_machine_fetches_a_table_once_and_frees_it_without_the_worker_that_did() {
    for memory in [100, 0] {
        let cluster = Cluster::new();
        let (_keepers, tables) = library(&cluster, &[9 * MB + memory]).await;
        let (mut nodes, table) = (machine(&cluster, 8, memory, 100).await, &tables[0]);
        let mut reads = JoinSet::new();
        for node in nodes.iter().chain(&nodes) {
            let (table, store) = (table.clone(), node.store.clone());
            reads.spawn(async move { inode(&table.map(&store).await.unwrap()) });
        }
        let mut inodes = reads.join_all().await;
        inodes.dedup();
        assert_eq!((inodes.len(), fetched(&nodes)), (1, table.bytes.len()));

        let filler = nodes.iter().position(|node| node.store.usage().fetched_bytes > 0).unwrap();
        cluster.kill_and_fence(nodes.remove(filler));
        let options = Options { dir: cluster.options("late").dir, ..nodes[0].options.clone() };
        nodes.push(cluster.start(options).await);
        table.read(&nodes[7]).await;
        assert_eq!(fetched(&nodes), 0);

        let file = (inodes[0], table.bytes.len());
        assert!(is_open(file));
        cluster.close(table.id);
        within(2, "the free", || !is_open(file)).await;
    }
}

#[tokio::test]
async fn a_cache_of_the_same_name_in_a_copied_cluster_is_not_believed() {
    let (cluster, twin) = (Cluster::new(), Cluster::new());
    let (_keepers, tables) = library(&cluster, &[MB]).await;
    let owners_of_duplicates = twin.workers(3).await;
    let other = Table { id: twin.open(), bytes: vec![1; MB].into() };
    owners_of_duplicates[0].store.save(other.id, other.bytes.clone()).await.unwrap();
    assert_eq!(other.id, tables[0].id);

    let nodes = machine(&cluster, 1, 100, 0).await;
    tables[0].read(&nodes[0]).await;
    let options = Options { dir: twin.options("twin").dir, ..nodes[0].options.clone() };
    other.read(&twin.start(options).await).await;
}

#[tokio::test]
async fn cold_copies_of_other_workers_make_way_and_warm_ones_do_not() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[3 * MB; 4]).await;
    let nodes = machine(&cluster, 2, 8, 100).await;
    let on_disk = || nodes[1].store.usage().overflow_bytes;
    tables[0].read(&nodes[0]).await;
    tables[1].read(&nodes[0]).await;
    tokio::time::sleep(Duration::from_millis(2500)).await;
    let _in_use = tables[2].map(&nodes[1].store).await.unwrap();
    assert_eq!(on_disk(), 0);
    assert!(nodes[0].store.try_map(tables[0].id).is_none());

    let _warm = tables[1].map(&nodes[1].store).await.unwrap();
    tables[3].read(&nodes[1]).await;
    assert_eq!(on_disk(), 3 * MB as u64);
    assert!(nodes.iter().all(|node| node.store.usage().peak_memory_bytes <= 8 * MB as u64));
}

#[tokio::test]
async fn copies_make_way_for_a_put() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[3 * MB]).await;
    let nodes = machine(&cluster, 2, 8, 100).await;
    tables[0].read(&nodes[0]).await;
    let _put = nodes[1].store.count_put(6 * MB as u64);
    within(3, "the eviction", || nodes[0].store.usage().memory_bytes == 0).await;
    tables[0].read(&nodes[0]).await;
    assert_eq!(nodes[0].store.usage().overflow_bytes, 3 * MB as u64);
}

/// Opens a file for writing, as its owner can however it is marked.
fn force_open(path: &Path) -> std::io::Result<fs::File> {
    fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
    fs::File::options().write(true).open(path)
}

#[tokio::test]
async fn a_copy_in_memory_cannot_be_changed() {
    let cluster = Cluster::new();
    let (keepers, tables) = library(&cluster, &[MB]).await;
    let mapped = tables[0].map(&keepers[0].store).await.unwrap();
    let mut file = force_open(&mapped.path().unwrap()).unwrap();
    assert!(file.write_all(b"wrong").is_err() && file.set_len(5).is_err());
    assert!(*mapped == *tables[0].bytes);
}

#[tokio::test]
async fn a_copy_on_disk_is_changed_only_once_nobody_reads_it() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[2 * MB]).await;
    let (nodes, table) = (machine(&cluster, 3, 0, 100).await, &tables[0]);
    table.read(&nodes[0]).await;
    let mapped = table.map(&nodes[1].store).await.unwrap();
    let path = mapped.path().unwrap();
    let vandal = std::thread::spawn(move || {
        let mut file = force_open(&path).unwrap();
        file.write_all(b"wrong").and_then(|()| file.set_len(5)).unwrap();
    });
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(!vandal.is_finished() && *mapped == *table.bytes);
    for node in &nodes {
        table.read(node).await;
    }
    assert_eq!(fetched(&nodes), 4 * MB);
    drop(mapped);
    within(2, "the vandal gets its turn", || vandal.is_finished()).await;
    for node in &nodes {
        table.read(node).await;
    }
}

#[tokio::test]
async fn a_damaged_deleted_or_stuck_index_costs_only_time() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[MB; 3]).await;
    let nodes = machine(&cluster, 2, 100, 0).await;
    let user = fs::metadata("/proc/self").unwrap().uid();
    let name = nodes[0].options.cache_name.as_ref().unwrap();
    let index = format!("/dev/shm/allback-{user}/{CLUSTER}{name}");
    let lock = || fs::File::open(&index).ok().inspect(|file| file.lock().unwrap());
    let harms: [&dyn Fn() -> Option<fs::File>; 3] = [
        &|| fs::write(&index, [0xff; 100]).map(|()| None).unwrap(),
        &|| fs::remove_file(&index).map(|()| None).unwrap(),
        &lock,
    ];
    for (table, harm) in tables.iter().zip(harms) {
        table.read(&nodes[0]).await;
        let (_lock, began) = (harm(), Instant::now());
        table.read(&nodes[1]).await;
        assert!(began.elapsed() < Duration::from_secs(5));
    }
    let last = cluster.put(&nodes[0], MB).await;
    let (first, second) = tokio::join!(last.map(&nodes[0].store), last.map(&nodes[1].store));
    assert_eq!(inode(&first.unwrap()), inode(&second.unwrap()), "they share again");
}

#[tokio::test]
async fn a_cache_folder_that_has_gone_is_reported_and_tried_again() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[MB]).await;
    let folder = cluster.dir.path().join("cache");
    let options =
        Options { memory_budget: 0, cache_dir: Some(folder.clone()), ..cluster.options("reader") };
    let node = cluster.start(options).await;
    fs::remove_dir(&folder).unwrap();
    let error = tables[0].map(&node.store).await.unwrap_err();
    assert!(matches!(error, StoreError::NoCache { .. }), "{error}");
    assert!(error.to_string().contains(folder.to_str().unwrap()), "{error}");
    fs::create_dir(&folder).unwrap();
    let began = Instant::now();
    while tables[0].map(&node.store).await.is_err() {
        assert!(began.elapsed() < Duration::from_secs(6), "the folder is not used again");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_partial_read_fetches_only_the_blocks_that_it_touches() {
    let cluster = Cluster::new();
    let (keepers, tables) = library(&cluster, &[8 * MB + 5, 100, 0]).await;
    let nodes = machine(&cluster, 2, 100, 0).await;
    let read = async |node: &Node, table: &Table, range: std::ops::Range<u64>| {
        let (len, reader) = (table.bytes.len() as u64, Reader::default());
        let bytes = node.store.read(&reader, table.id, len, range.clone()).await?;
        assert!(bytes == table.bytes[range.start as usize..range.end as usize], "{range:?}");
        Ok::<_, StoreError>(fetched(&nodes) as u64)
    };
    let (large, end) = (&tables[0], 8 * MB as u64 + 5);
    assert_eq!(read(&nodes[0], large, 7..7).await.unwrap(), 0);
    assert_eq!(read(&nodes[0], large, CHUNK..CHUNK + 64).await.unwrap(), BLOCK);
    assert_eq!(read(&nodes[0], large, CHUNK + 64..CHUNK + 99).await.unwrap(), BLOCK);
    assert_eq!(read(&nodes[0], large, CHUNK - 1..2 * CHUNK).await.unwrap(), 2 * BLOCK + CHUNK);
    assert_eq!(read(&nodes[0], large, end - 1..end).await.unwrap(), 2 * BLOCK + CHUNK + 5);
    assert!(matches!(read(&nodes[0], large, 0..end + 1).await, Err(StoreError::OutOfRange { .. })));

    // Two of the three saved copies are damaged in the chunk that is read.
    for file in &cluster.files(large.id)[..2] {
        crate::faults::flip_a_bit(file, 5 * CHUNK as usize);
    }
    read(&nodes[0], large, 5 * CHUNK..5 * CHUNK + 1).await.unwrap();
    read(&keepers[1], large, 3..end).await.unwrap();

    large.read(&nodes[1]).await;
    let before = fetched(&nodes) as u64;
    assert_eq!(read(&nodes[0], large, 1..end).await.unwrap(), before, "the machine has it all");
    read(&nodes[0], &tables[1], 10..100).await.unwrap();
    read(&nodes[0], &tables[2], 0..0).await.unwrap();
}

#[tokio::test]
async fn a_partial_read_may_be_larger_than_the_memory_budget() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[8 * MB]).await;
    for (memory, disk) in [(2, 0), (0, 2)] {
        let (nodes, reader) = (machine(&cluster, 1, memory, disk).await, Reader::default());
        let bytes = nodes[0].store.read(&reader, tables[0].id, 8 * MB as u64, 1..8 * MB as u64);
        assert!(bytes.await.unwrap() == tables[0].bytes[1..]);
    }
}

#[tokio::test]
async fn a_reader_that_fits_alone_is_not_refused_for_good_beside_another() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[4 * MB; 5]).await;
    let nodes = machine(&cluster, 1, 10, 10).await;
    let map_all = async |tables: &[Table]| {
        let (mut reader, mut held) = (Reader::default(), Vec::new());
        for table in tables {
            held.push(nodes[0].store.map_for(&mut reader, table.id, 4 * MB as u64).await?);
        }
        Ok::<_, StoreError>(held)
    };
    let others = map_all(&tables[3..]).await.unwrap();
    assert!(matches!(map_all(&tables[..3]).await, Err(StoreError::TablesFull { .. })));
    drop(others);
    map_all(&tables[..3]).await.unwrap();
}

#[tokio::test]
async fn a_put_that_has_been_saved_leaves_its_task_room_to_map() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[5 * MB]).await;
    let nodes = machine(&cluster, 1, 10, 0).await;
    let pending = Table::new(cluster.open(), 5 * MB);
    let _saving = nodes[0].store.start_save(pending.id, pending.bytes.clone().into());
    // Home runs on this thread, so nothing has been saved yet.
    assert_eq!(nodes[0].store.usage().memory_bytes, 5 * MB as u64);
    within(30, "the save", || nodes[0].store.usage().memory_bytes == 0).await;
    tables[0].read(&nodes[0]).await;
}

#[tokio::test]
async fn a_reader_outside_any_run_maps_no_bytes_that_a_disk_has_changed_meanwhile() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[MB]).await;
    let (nodes, table) = (machine(&cluster, 1, 0, 100).await, &tables[0]);
    let mapped = table.map(&nodes[0].store).await.unwrap();
    let (start, path) = (mapped.as_ptr(), mapped.path().unwrap());
    drop(mapped);
    // No disk can change a page that is locked, and the kernel refuses this call for one.
    // SAFETY: the pages of a shared mapping come back when they are touched.
    let is_unlocked = || unsafe { libc::madvise(start as _, 1, libc::MADV_DONTNEED) } == 0;
    within(30, "its lock lapses", is_unlocked).await;
    change_unnoticed(&path, |file| file.set_len(0).and_then(|()| file.set_len(MB as u64)).unwrap());
    table.read(&nodes[0]).await;
}

/// As when the kernel drops a file's pages and the disk gives back others: its stamp and lease stay.
fn change_unnoticed(path: &Path, change: impl FnOnce(&fs::File)) {
    let stamp = fs::metadata(path).unwrap().modified().unwrap();
    let descriptor = path.file_name().unwrap().to_str().unwrap().parse().unwrap();
    // SAFETY: the call touches no memory.
    let lease = |kind: i32| unsafe { libc::fcntl(descriptor, libc::F_SETLEASE, kind) };
    lease(libc::F_UNLCK);
    let file = force_open(path).unwrap();
    change(&file);
    file.set_modified(stamp).unwrap();
    drop(file);
    lease(libc::F_RDLCK);
}

#[tokio::test]
async fn a_client_holds_no_mapping_of_a_disk_while_its_machine_has_memory_to_spare() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[MB, MB]).await;
    let cache_dir = Some(cluster.dir.path().join("cache"));
    let options = Options { memory_budget: 0, cache_dir, ..Options::default() };
    let (client, mut held) = (cluster.start(options).await, Vec::new());
    for table in &tables {
        let mapped = table.map(&client.store).await.unwrap();
        let file = fs::read_link(mapped.path().unwrap()).unwrap();
        assert!(file.to_string_lossy().starts_with("/memfd:"), "{}", file.display());
        held.push(mapped);
    }
    drop(held);
    within(10, "it is within its budget again", || client.store.usage().memory_bytes == 0).await;
}

/// Has the kernel drop what it can of a mapped copy, as when memory is short, and says whether all of it stayed.
fn stays_in_memory(bytes: *const [u8], path: &Path) -> bool {
    let file = fs::File::open(path).unwrap();
    file.sync_all().unwrap();
    let name = fs::read_link(path).unwrap();
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    for line in maps.lines().filter(|line| line.ends_with(name.to_str().unwrap())) {
        let (start, end) = line.split_once(' ').unwrap().0.split_once('-').unwrap();
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).unwrap());
        // SAFETY: the pages of a shared mapping come back when they are touched.
        unsafe { libc::madvise(start as _, end - start, libc::MADV_DONTNEED) };
    }
    let mut pages = vec![0; bytes.len().div_ceil(rustix::param::page_size())];
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    // SAFETY: the cache still maps the copy, and there is a byte for each of its pages.
    assert_eq!(unsafe { libc::mincore(bytes as _, bytes.len(), pages.as_mut_ptr()) }, 0);
    pages.iter().all(|page| page & 1 != 0)
}

#[tokio::test]
async fn no_page_of_a_mapped_copy_is_read_from_the_disk_again() {
    // An ordinary user's process may lock only a few megabytes, which the other tests would use up.
    const ALONE: &str = "ALLBACK_TEST_IS_ALONE";
    if std::env::var_os(ALONE).is_none() {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        alone.arg("no_page_of_a_mapped_copy_is_read_from_the_disk_again").env(ALONE, "1");
        let outcome = alone.output().unwrap();
        let said = String::from_utf8_lossy(&outcome.stdout);
        return assert!(outcome.status.success() && said.contains("1 passed"), "{said}");
    }
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[MB]).await;
    let (nodes, table) = (machine(&cluster, 1, 0, 100).await, &tables[0]);
    let first = table.map(&nodes[0].store).await.unwrap();
    let second = table.map(&nodes[0].store).await.unwrap();
    let (bytes, path) = (&raw const *first, first.path().unwrap());
    drop(first);
    assert!(stays_in_memory(bytes, &path));
    drop(second);
    stays_in_memory(bytes, &path);
    let again = table.map(&nodes[0].store).await.unwrap();
    assert!(stays_in_memory(bytes, &path) && *again == *table.bytes);
}

#[tokio::test]
async fn a_partial_read_of_a_copy_on_disk_is_checked_though_no_page_has_left_memory() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[MB]).await;
    let (nodes, table) = (machine(&cluster, 1, 0, 100).await, &tables[0]);
    let path = table.map(&nodes[0].store).await.unwrap().path().unwrap();
    let read = async |range: std::ops::Range<u64>| {
        let bytes =
            nodes[0].store.read(&Reader::default(), table.id, MB as u64, range.clone()).await;
        assert!(bytes.unwrap() == table.bytes[range.start as usize..range.end as usize]);
    };
    for range in [0..0, 3..9, CHUNK - 1..2 * CHUNK + 1, CHUNK..MB as u64] {
        read(range).await;
    }
    assert_eq!(fetched(&nodes), MB);
    change_unnoticed(&path, |mut file| file.write_all(&[!table.bytes[0]]).unwrap());
    read(0..9).await;
}
