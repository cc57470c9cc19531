//! Transfers end when nobody wants them, and a machine's are bounded and shared between jobs.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use allback_protocol::{BankId, JobId};
use allback_store::{Options, Reader};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::MB;
use crate::cluster::{CLUSTER, Cluster, Node, Table, within};
use crate::relay::cap;

/// Three keepers, which together send `tables` at so many megabytes a second.
async fn library(cluster: &Cluster, lens: &[usize], pace: f64) -> (Vec<Node>, Vec<Table>) {
    let (keepers, mut tables) = (cluster.workers(3).await, Vec::new());
    for &len in lens {
        tables.push(cluster.put(&keepers[0], len).await);
    }
    for keeper in &keepers {
        cap(cluster, keeper, f64::INFINITY, pace / 3.0 * MB as f64).await;
    }
    (keepers, tables)
}

async fn machine(cluster: &Cluster, workers: usize, memory: usize) -> Vec<Node> {
    let (name, mut nodes) = (format!("-{:x}", fastrand::u64(..)), Vec::new());
    for n in 0..workers {
        let (cache_name, memory_budget) = (Some(name.clone()), (memory * MB) as u64);
        let options = cluster.options(format!("{name}-{n}"));
        nodes.push(cluster.start(Options { cache_name, memory_budget, ..options }).await);
    }
    nodes
}

/// Maps a table for the job of this number, and holds it.
fn start_map(on: &Node, table: &Table, job: u64) -> JoinHandle<Option<allback_store::Mapped>> {
    let (store, id, len) = (on.store.clone(), table.id, table.bytes.len() as u64);
    let mut reader = Reader::default();
    reader.set_job(JobId::new(BankId::FIRST, job));
    tokio::spawn(async move { store.map_for(&mut reader, id, len).await.ok() })
}

fn fetched(nodes: &[Node]) -> usize {
    nodes.iter().map(|node| node.store.usage().fetched_bytes as usize).sum()
}

#[tokio::test]
async fn a_transfer_ends_within_a_second_of_its_last_reader_or_its_table() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[40 * MB], 6.0).await;
    for is_freed in [false, true] {
        let nodes = machine(&cluster, 2, 100).await;
        let reads = nodes.iter().map(|node| start_map(node, &tables[0], 1)).collect::<Vec<_>>();
        within(10, "it begins", || fetched(&nodes) > 0).await;
        match is_freed {
            true => cluster.close(tables[0].id),
            false => reads.iter().for_each(JoinHandle::abort),
        }
        sleep(Duration::from_secs(1)).await;
        let so_far = fetched(&nodes);
        within(2, "its room is back", || nodes.iter().all(|it| it.store.usage().memory_bytes == 0))
            .await;
        sleep(Duration::from_millis(300)).await;
        assert!(fetched(&nodes) == so_far && so_far < 40 * MB);
    }
}

#[tokio::test]
async fn a_transfer_goes_on_for_a_reader_on_another_worker() {
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[16 * MB], 6.0).await;
    let nodes = machine(&cluster, 2, 100).await;
    let first = start_map(&nodes[0], &tables[0], 1);
    within(10, "it begins", || fetched(&nodes) > 0).await;
    let second = start_map(&nodes[1], &tables[0], 1);
    sleep(Duration::from_millis(200)).await;
    first.abort();
    assert!(second.await.unwrap().is_some());
    assert_eq!(fetched(&nodes), 16 * MB);
}

#[tokio::test]
async fn a_job_with_one_read_does_not_wait_for_a_job_with_many() {
    let cluster = Cluster::new();
    // A machine of many cores has more transfers.
    let transfers = 4.max(std::thread::available_parallelism().unwrap().get() / 2);
    let (_keepers, tables) = library(&cluster, &vec![16 * MB; 2 * transfers + 3], 60.0).await;
    let (nodes, (one, many)) = (machine(&cluster, 3, 1000).await, tables.split_first().unwrap());
    let readers = nodes.iter().cycle().zip(many);
    let reads: Vec<_> = readers.map(|(node, table)| start_map(node, table, 1)).collect();
    within(10, "they begin", || fetched(&nodes) > MB).await;
    let reserved = nodes.iter().map(|node| node.store.usage().memory_bytes as usize).sum::<usize>();
    assert!(reserved <= transfers * 16 * MB, "{reserved} bytes are being fetched");
    assert!(start_map(&nodes[0], one, 2).await.unwrap().is_some());
    assert!(reads.iter().any(|read| !read.is_finished()));
    for read in reads {
        assert!(timeout(Duration::from_secs(30), read).await.unwrap().unwrap().is_some());
    }
}

/// The workers that waited for a stuck index once deleted it, and each found a new and empty one.
#[tokio::test]
async fn the_budget_holds_when_the_index_is_stuck_or_deleted() {
    if crate::skips_for_locked_memory() {
        return;
    }
    let cluster = Cluster::new();
    let (_keepers, tables) = library(&cluster, &[3 * MB; 10], f64::INFINITY).await;
    let nodes = machine(&cluster, 9, 8).await;
    let _held = (tables[0].map(&nodes[0].store).await, tables[1].map(&nodes[0].store).await);
    let user = std::fs::metadata("/proc/self").unwrap().uid();
    let name = nodes[0].options.cache_name.as_ref().unwrap();
    let index = format!("/dev/shm/allback-{user}/{CLUSTER}{name}");
    let paused = File::open(&index).unwrap();
    paused.lock().unwrap();
    let reads = nodes[1..].iter().zip(&tables[2..]).map(|(node, it)| start_map(node, it, 1));
    let reads: Vec<_> = reads.collect();
    let _mapped = futures_util::future::try_join_all(reads).await.unwrap();
    std::fs::remove_file(&index).unwrap();
    let _last = cluster.put(&nodes[1], 3 * MB).await.map(&nodes[1].store).await.unwrap();
    let in_memory = nodes.iter().map(|node| node.store.usage().memory_bytes).sum::<u64>();
    assert_eq!(in_memory, 6 * MB as u64);
}
