//! Measurements for the journal:
//! `cargo test --release -p allback-store -- --ignored --nocapture --test-threads 1`.

use std::time::Duration;

use allback_store::{Options, Reader};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::MB;
use crate::cluster::{Cluster, Node, Table};
use crate::relay::cap;

async fn time_reads(table: &Table, readers: &[Node]) -> Duration {
    let started = Instant::now();
    let mut reads = JoinSet::new();
    for reader in readers {
        let (store, id, len) = (reader.store.clone(), table.id, table.bytes.len() as u64);
        reads.spawn(async move { store.map(id, len).await.unwrap() });
    }
    let copies = reads.join_all().await;
    let elapsed = started.elapsed();
    assert!(copies.iter().all(|copy| **copy == *table.bytes));
    elapsed
}

#[tokio::test]
#[ignore = "a measurement"]
async fn one_hot_table_on_a_hundred_nodes() {
    let cluster = Cluster::new();
    let (nodes, client) = (cluster.workers(100).await, cluster.client().await);
    let table = cluster.put(&nodes[0], 16 * MB).await;
    for node in &nodes {
        cap(&cluster, node, f64::INFINITY, 8.0 * MB as f64).await;
    }
    let one = time_reads(&table, &[client]).await;
    let all = time_reads(&table, &nodes).await;
    println!("one copy {one:.2?}, 100 nodes {all:.2?}: {:.2} times", all.div_duration_f64(one));
}

#[tokio::test]
#[ignore = "a measurement"]
async fn one_large_table() {
    let cluster = Cluster::new();
    let (nodes, client) = (cluster.workers(3).await, cluster.client().await);
    let table = Table::new(cluster.open(), 500_000_000);
    let started = Instant::now();
    nodes[0].store.save(table.id, table.bytes.clone()).await.unwrap();
    let put = started.elapsed();
    let (own, peer) = (time_reads(&table, &nodes[..1]).await, time_reads(&table, &[client]).await);
    println!("500 MB: put {put:.2?}, from the own disk {own:.2?}, from a peer {peer:.2?}");
}

#[tokio::test]
#[ignore = "a measurement"]
async fn many_small_tables() {
    let cluster = Cluster::new();
    let (nodes, client) = (cluster.workers(8).await, cluster.client().await);
    let tables: Vec<_> = (0..3200).map(|_| Table::new(cluster.open(), 50_000)).collect();
    for reading in [false, true] {
        let (started, mut users) = (Instant::now(), JoinSet::new());
        for (user, tables) in tables.chunks(100).enumerate() {
            let store = if reading { &client } else { &nodes[user % 8] }.store.clone();
            let tables = tables.to_vec();
            users.spawn(async move {
                for table in tables {
                    if reading {
                        table.map(&store).await.unwrap();
                    } else {
                        store.save(table.id, table.bytes).await.unwrap();
                    }
                }
            });
        }
        users.join_all().await;
        let rate = tables.len() as f64 / started.elapsed().as_secs_f64();
        println!(
            "50 KB, 32 at once: {rate:.0} {} a second",
            if reading { "fetches" } else { "puts" }
        );
    }
}

#[tokio::test]
#[ignore = "a measurement"]
async fn processor_time_of_reads() {
    let cpu = || rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let cpu = || Duration::try_from(cpu()).unwrap();
    let cluster = Cluster::new();
    let (nodes, len) = (cluster.workers(3).await, 250_000_000);
    let table = cluster.put(&nodes[0], len as usize).await;
    let (before, began) = (cpu(), Instant::now());
    for _ in 0..12 {
        let client = cluster.client().await;
        let mapped = client.store.map(table.id, len).await.unwrap();
        std::hint::black_box(mapped.iter().step_by(4096).fold(0, |all, byte| all ^ byte));
        cluster.kill(client);
    }
    let (used, took) = ((cpu() - before) / 12, began.elapsed() / 12);
    println!("a map of 250 MB: {took:.2?}, and {used:.2?} of both sides' processors");

    let client = cluster.start(Options { memory_budget: 4 << 20, ..Options::default() }).await;
    let (before, began, mut readers) = (cpu(), Instant::now(), JoinSet::new());
    for store in vec![client.store; 8] {
        readers.spawn(async move {
            for at in (0..2000).map(|_| fastrand::u64(..len - 64)) {
                store.read(&Reader::default(), table.id, len, at..at + 64).await.unwrap();
            }
        });
    }
    readers.join_all().await;
    let (used, took) = ((cpu() - before) / 16_000, began.elapsed() / 2000);
    println!("a read of 64 bytes, 8 at once: {took:.2?}, and {used:.2?} of both sides' processors");
}
