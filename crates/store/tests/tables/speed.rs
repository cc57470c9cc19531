//! Measurements for the journal:
//! `cargo test --release -p allback-store -- --ignored --nocapture --test-threads 1`.

use std::sync::Arc;
use std::time::Duration;

use allback_protocol::tables::Disk;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::MB;
use crate::cluster::{Cluster, Node, Table};

/// Puts a relay in front of a worker, which caps all that it serves as a network card would.
async fn cap_upload(cluster: &Cluster, node: &Node, bytes_per_s: f64) {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let disk = node.store.disk().unwrap();
    let address = relay.local_addr().unwrap().to_string();
    cluster.list(node.id, Some(Disk { address, ..disk.clone() }));
    let card_free_at = Arc::new(Mutex::new(Instant::now()));
    tokio::spawn(async move {
        while let Ok((client, _)) = relay.accept().await {
            let server = TcpStream::connect(&disk.address).await.unwrap();
            client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
            let (mut from_client, mut to_client) = client.into_split();
            let (mut from_server, mut to_server) = server.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
            let card_free_at = card_free_at.clone();
            tokio::spawn(async move {
                let mut packet = vec![0; 64 << 10];
                while let Ok(len @ 1..) = from_server.read(&mut packet).await {
                    let mut free_at = card_free_at.lock().await;
                    *free_at = (*free_at).max(Instant::now() - Duration::from_millis(10))
                        + Duration::from_secs_f64(len as f64 / bytes_per_s);
                    sleep_until(*free_at).await;
                    drop(free_at);
                    to_client.write_all(&packet[..len]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
}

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
        cap_upload(&cluster, node, 8.0 * MB as f64).await;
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
