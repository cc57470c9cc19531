//! Tables on several real stores at once.

mod audit;
mod cache;
mod cluster;
#[allow(dead_code, reason = "these tests look only for tables by name")]
#[path = "../../../../check/src/copies.rs"]
mod copies;
mod faults;
mod fetching;
mod importing;
mod keeping;
mod partners;
mod relay;
mod samples;
mod saving;
mod sharing;
mod small_disks;
mod speed;
mod transfers;

use std::pin::pin;

use allback_protocol::ClusterId;
use allback_store::{Options, Role, Store, StoreError};
use cluster::{CLUSTER, Cluster, Table, still_waiting, within};
use tokio::task::JoinSet;

const MB: usize = 1 << 20;

#[tokio::test]
async fn a_table_is_saved_three_times_read_anywhere_and_freed_everywhere() {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(5).await;
    nodes.push(cluster.client().await);
    for (by, len) in [0, 1, 256 << 10, (256 << 10) + 1, 20 * MB, 5000].into_iter().enumerate() {
        let table = cluster.put(&nodes[by], len).await;
        assert_eq!(cluster.sound_copies(&table), 3);
        assert_eq!(cluster.home.lock().catalog.get(table.id).unwrap().disks.len(), 3);
        for node in &nodes {
            table.read(node).await;
        }
        let kept = nodes[0].store.try_map(table.id).unwrap();
        cluster.close(table.id);
        let cached = || nodes.iter().any(|node| node.store.try_map(table.id).is_some());
        within(2, "the free", || cluster.files(table.id).is_empty() && !cached()).await;
        assert!(*kept == *table.bytes, "mapped bytes outlive the free");
        assert!(matches!(table.map(&nodes[5].store).await, Err(StoreError::Freed(_))));
    }
    let usages = || nodes.iter().map(|node| node.store.usage());
    within(2, "nothing is left", || usages().all(|u| u.saved_bytes + u.memory_bytes == 0)).await;
}

/// Such a put used to pause for 100 ms at least, and to ask for more workers if its home had been away.
#[tokio::test]
async fn a_put_of_what_another_node_has_saved_does_not_wait_for_disks() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let (table, began) = (cluster.put(&nodes[0], 1000).await, std::time::Instant::now());
    for _ in 0..100 {
        nodes[1].store.save(table.id, table.bytes.clone()).await.unwrap();
    }
    assert!(began.elapsed().as_secs() < 10);
}

#[tokio::test]
async fn a_put_waits_for_a_second_failure_domain_and_uses_every_one_that_it_can() {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(1).await;
    for name in ["twin", "triplet"] {
        let options = Options { domain: Some("0".into()), ..cluster.options(name) };
        nodes.push(cluster.start(options).await);
    }
    // A new leader waits for a while in any case.
    cluster.home.lock().skipped += std::time::Duration::from_secs(2);
    let check = |table, folders: &[&str]| {
        let files = cluster.files(table);
        assert_eq!(files.len(), 3);
        for folder in folders.iter().map(|name| cluster.dir.path().join(name)) {
            assert!(files.iter().any(|file| file.starts_with(&folder)), "{files:?}");
        }
    };
    let mut put = pin!(cluster.put(&nodes[0], 1000));
    still_waiting(&mut put).await;
    let _second = cluster.start(cluster.options("second")).await;
    check(put.await.id, &["second"]);
    let _third = cluster.start(cluster.options("third")).await;
    for _ in 0..10 {
        check(cluster.put(&nodes[0], 1000).await.id, &["second", "third"]);
    }
}

#[tokio::test]
async fn readers_of_a_hot_table_feed_each_other_and_each_node_fetches_it_once() {
    let cluster = Cluster::new();
    let keepers = cluster.workers(3).await;
    let table = cluster.put(&keepers[0], 8 * MB).await;
    let mut readers = Vec::new();
    for name in 10..30 {
        readers.push(cluster.start(cluster.options(name)).await);
    }
    let late = readers.split_off(6);
    for reader in &readers {
        table.read(reader).await;
    }
    // From here on only readers can feed readers.
    keepers.into_iter().for_each(|keeper| drop(cluster.kill(keeper)));
    let mut reads = JoinSet::new();
    for reader in late.iter().chain(&late) {
        let (table, store) = (table.clone(), reader.store.clone());
        reads.spawn(async move { table.map(&store).await.unwrap() });
    }
    let reads = tokio::time::timeout(std::time::Duration::from_secs(30), reads.join_all());
    reads.await.expect("the readers did not feed each other");
    assert!(late.iter().all(|reader| reader.store.usage().fetched_bytes == 8 * MB as u64));
}

#[tokio::test]
async fn the_memory_budget_holds_and_mapped_tables_are_pinned() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let reader = cluster
        .start(Options {
            memory_budget: 5 * MB as u64,
            cache_disk_budget: Some(0),
            ..Options::default()
        })
        .await;
    let mut tables = Vec::new();
    for _ in 0..10 {
        tables.push(cluster.put(&nodes[0], 2 * MB).await);
    }
    let pinned = tables[0].map(&reader.store).await.unwrap();
    for table in &tables {
        table.read(&reader).await;
    }
    assert!(reader.store.try_map(tables[0].id).is_some());

    let second = tables[1].map(&reader.store).await.unwrap();
    assert!(matches!(tables[2].map(&reader.store).await, Err(StoreError::TablesFull { .. })));
    let mut third = pin!(tables[2].read(&reader));
    still_waiting(&mut third).await;
    drop(second);
    third.await;
    assert!(*pinned == *tables[0].bytes);
    assert_eq!(reader.store.usage().peak_memory_bytes, 4 * MB as u64);

    let large = cluster.put(&nodes[0], 6 * MB).await;
    assert!(matches!(large.map(&reader.store).await, Err(StoreError::OverBudget { .. })));
}

#[tokio::test]
async fn full_disks_are_passed_over_and_then_refuse_clearly() {
    let cluster = Cluster::new();
    let small = |name| Options { disk_budget: Some(3 * MB as u64), ..cluster.options(name) };
    let nodes = cluster.workers(2).await;
    let _small = (cluster.start(small("a")).await, cluster.start(small("b")).await);
    let mut saved = Vec::new();
    let refused = loop {
        let table = Table::new(cluster.open(), 2 * MB);
        match nodes[0].store.save(table.id, table.bytes.clone()).await {
            Ok(()) => saved.push(table),
            Err(error @ StoreError::TablesFull { .. }) => {
                assert!(error.to_string().contains("disk budget"), "{error}");
                break table;
            }
            Err(error) => panic!("{error}"),
        }
        assert!(saved.len() <= 2);
    };
    assert!(saved.iter().all(|table| cluster.sound_copies(table) == 3));
    cluster.close(saved[0].id);
    nodes[0].store.save(refused.id, refused.bytes.clone()).await.unwrap();
    assert!(cluster.sound_copies(&refused) >= 3);
}

#[tokio::test]
async fn a_data_folder_serves_one_process_and_one_cluster() {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(3).await;
    cluster.put(&nodes[0], 10).await;
    let second = cluster.try_start(cluster.options(0)).await;
    assert!(matches!(second, Err(StoreError::FolderInUse(_))));

    let (id, disk) = (nodes[0].id, nodes[0].store.disk().unwrap().id);
    let options = cluster.kill(nodes.remove(0));
    let again = Store::start(options, cluster.security.clone(), Role::Disk, Box::new(|_, _| ()));
    let again = again.await.unwrap();
    assert_eq!((again.disk().unwrap().id, again.cluster()), (disk, Some(CLUSTER)));
    assert!(matches!(again.joined(ClusterId(8), id), Err(StoreError::OtherCluster { .. })));
}
