//! Large puts, whose disks pass chunks to each other on several streams.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use allback_protocol::tables::Disk;
use allback_store::Options;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::MB;
use crate::cluster::{Cluster, Node, Table, within};
use crate::relay::cap;

/// Enough for several streams to each disk.
const LEN: usize = 100 * MB + 7;

#[derive(Clone, Copy)]
enum Fate {
    Sound,
    /// After so many bytes the connection is closed.
    Breaks(u64),
    /// After so many bytes nothing more gets through, though the connection stays open.
    Stalls(u64),
}

/// Puts a relay in front of a worker, at which the `n`th connection meets `fate(n)`. It returns
/// a count of the bytes that the first connection has brought.
async fn waylay(cluster: &Cluster, node: &Node, fate: fn(usize) -> Fate) -> Arc<AtomicU64> {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (disk, address) = (node.store.disk().unwrap(), relay.local_addr().unwrap().to_string());
    cluster.list(node.id, Some(Disk { address, ..disk.clone() }));
    let first = Arc::<AtomicU64>::default();
    let mut counts = [first.clone()].into_iter().chain(std::iter::repeat_with(Arc::default));
    tokio::spawn(async move {
        for n in 0.. {
            let client = relay.accept().await.unwrap().0;
            let Ok(server) = TcpStream::connect(&disk.address).await else { continue };
            tokio::spawn(pass(client, server, fate(n), counts.next().unwrap()));
        }
    });
    first
}

async fn pass(mut client: TcpStream, mut server: TcpStream, fate: Fate, count: Arc<AtomicU64>) {
    let ((from_client, mut to_client), (mut from_server, mut to_server)) =
        (client.split(), server.split());
    let inward = async {
        let limit = if let Fate::Breaks(at) | Fate::Stalls(at) = fate { at } else { u64::MAX };
        let (mut from_client, mut packet) = (from_client.take(limit), vec![0; 64 << 10]);
        while let len @ 1.. = from_client.read(&mut packet).await? {
            count.fetch_add(len as u64, Relaxed);
            to_server.write_all(&packet[..len]).await?;
        }
        std::io::Result::Ok(from_client.limit() == 0)
    };
    let is_at_limit = tokio::select! {
        outcome = inward => outcome.unwrap_or(false),
        _ = copy(&mut from_server, &mut to_client) => false,
    };
    if is_at_limit && matches!(fate, Fate::Stalls(_)) {
        std::future::pending::<()>().await;
    }
}

async fn put(cluster: &Cluster, by: &Node, len: usize) -> Table {
    let table = timeout(Duration::from_secs(60), cluster.put(by, len)).await.expect("it hangs");
    assert_eq!(cluster.sound_copies(&table), 3);
    table
}

#[tokio::test]
async fn a_disk_gets_from_its_partner_what_the_putter_did_not_send_it() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    // These leave the putter with a connection to each, which is then the first at its relay.
    let a = waylay(&cluster, &nodes[1], |_| Fate::Sound).await;
    let b = waylay(&cluster, &nodes[2], |_| Fate::Sound).await;
    put(&cluster, &nodes[0], 1).await;
    // A machine that stalls makes partners give up on each other, so one good put of many will do.
    for _ in 0..20 {
        let sent = || (a.load(Relaxed) + b.load(Relaxed)) as usize;
        let before = sent();
        put(&cluster, &nodes[0], 6 * MB).await;
        if (6 * MB..9 * MB).contains(&(sent() - before)) {
            return;
        }
    }
    panic!("the putter always sent the table about twice");
}

#[tokio::test]
async fn a_copy_needs_only_one_stream_whatever_becomes_of_the_others() {
    let fates: [fn(usize) -> Fate; 3] = [
        |n| if n == 0 { Fate::Sound } else { Fate::Breaks(0) },
        |n| if n == 0 { Fate::Sound } else { Fate::Breaks(n as u64 * 777_777) },
        |n| if n == 0 { Fate::Sound } else { Fate::Stalls(n as u64 * 777_777) },
    ];
    for fate in fates {
        let cluster = Cluster::new();
        let nodes = cluster.workers(3).await;
        waylay(&cluster, &nodes[1], fate).await;
        waylay(&cluster, &nodes[2], fate).await;
        put(&cluster, &nodes[0], 1).await;
        put(&cluster, &nodes[0], LEN).await;
    }
}

#[tokio::test]
async fn a_partner_that_dies_hangs_or_is_full_keeps_no_copy_from_being_saved() {
    type Setback = fn(usize) -> Fate;
    let setbacks: [(Setback, _); 3] = [
        (|_| Fate::Breaks(3_000_000), None),
        (|_| Fate::Stalls(3_000_000), None),
        (|_| Fate::Sound, Some(MB as u64)),
    ];
    for (fate, disk_budget) in setbacks {
        let cluster = Cluster::new();
        let nodes = cluster.workers(2).await;
        let unfit = cluster.start(Options { disk_budget, ..cluster.options("unfit") }).await;
        waylay(&cluster, &unfit, fate).await;
        let table = Table::new(cluster.open(), 40 * MB);
        let operator = async {
            within(30, "two copies", || cluster.sound_copies(&table) == 2).await;
            cluster.start(cluster.options("spare")).await
        };
        let save =
            async { while nodes[0].store.save(table.id, table.bytes.clone()).await.is_err() {} };
        let both = timeout(Duration::from_secs(60), async { tokio::join!(operator, save) });
        let _spare = both.await.expect("it hangs");
        assert!(cluster.sound_copies(&table) >= 3);
    }
}

/// What one disk passes to the other takes so long that the putter sends it too.
#[tokio::test]
async fn a_chunk_that_comes_late_from_the_partner_counts_once() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    cap(&cluster, &nodes[2], 6.0 * MB as f64, f64::INFINITY).await;
    for _ in 0..2 {
        put(&cluster, &nodes[0], 8 * MB).await;
    }
}

#[tokio::test]
async fn partners_keep_nothing_of_a_put_that_is_given_up_half_way() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let brought = waylay(&cluster, &nodes[1], |_| Fate::Sound).await;
    let table = Table::new(cluster.open(), LEN);
    let begun = async {
        while brought.load(Relaxed) < 2 * MB as u64 {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        _ = nodes[0].store.save(table.id, table.bytes.clone()) => panic!("it is over too soon"),
        () = begun => {}
    }
    let is_unsaved = |file: &std::path::PathBuf| file.to_string_lossy().contains(".draft");
    within(5, "the drafts are gone", || !cluster.files(table.id).iter().any(is_unsaved)).await;
}
