//! Large tables that come from all their copies at once, or in many small reads.

use std::fs::File;
use std::os::unix::fs::FileExt;

use allback_net::Security;
use allback_store::{Options, Reader};

use crate::MB;
use crate::cluster::{Cluster, within};
use crate::relay::{cap, garble};

/// From either slow copy alone, a read would take twice as long as it is given.
#[tokio::test]
async fn a_read_goes_at_the_pace_of_the_quickest_copy() {
    let cluster = Cluster::new();
    let keepers = cluster.workers(3).await;
    let table = cluster.put(&keepers[0], 60 * MB).await;
    for slow in &keepers[1..] {
        cap(&cluster, slow, f64::INFINITY, MB as f64).await;
    }
    for name in 10..12 {
        for reader in [cluster.client().await, cluster.start(cluster.options(name)).await] {
            table.read(&reader).await;
            assert_eq!(reader.store.usage().fetched_bytes, 60 * MB as u64);
        }
    }
}

#[tokio::test]
async fn the_sound_copy_makes_up_for_those_that_break_off() {
    crate::wait_for_locked_memory();
    let cluster = Cluster::new();
    let keepers = cluster.workers(3).await;
    let in_memory = cluster.client().await;
    let on_disk = cluster.start(Options { memory_budget: 1, ..Options::default() }).await;
    for (sound, reader) in [&in_memory, &on_disk].repeat(3).into_iter().enumerate() {
        let table = cluster.put(&keepers[0], 16 * MB + 7).await;
        for damaged in (0..3).filter(|&keeper| keeper != sound % 3) {
            let path = cluster.dir.path().join(format!("{damaged}/tables/{}", table.id));
            let file = File::options().write(true).open(path).unwrap();
            for at in (4..16).map(|mb| mb * MB + MB / 3) {
                file.write_all_at(&[!table.bytes[at]], at as u64).unwrap();
            }
        }
        let before = reader.store.usage().fetched_bytes;
        table.read(reader).await;
        assert_eq!(reader.store.usage().fetched_bytes - before, table.bytes.len() as u64);
        cluster.close(table.id);
    }
}

/// Without TLS, only the hashes stand between a faulty network and the reader.
#[tokio::test]
async fn bytes_that_change_on_their_way_are_never_read() {
    let cluster = Cluster { security: Security::load(None, &[]).unwrap(), ..Cluster::new() };
    let keepers = cluster.workers(3).await;
    let table = cluster.put(&keepers[0], 2 * MB).await;
    garble(&cluster, &keepers[0]).await;
    garble(&cluster, &keepers[1]).await;
    for _ in 0..20 {
        table.read_part(&cluster.client().await, MB..MB + 30_000).await;
        table.read(&cluster.client().await).await;
    }
}

#[tokio::test]
async fn many_small_reads_cost_a_machine_no_more_than_a_few_times_the_table() {
    crate::wait_for_locked_memory();
    let cluster = Cluster::new();
    let (keepers, len) = (cluster.workers(3).await, 24 * MB);
    let table = cluster.put(&keepers[0], len).await;
    let mut machine = Vec::new();
    for name in 10..18 {
        let (memory_budget, cache_name) =
            (64 * MB as u64, Some(format!("-{}", std::process::id())));
        machine.push(
            cluster.start(Options { memory_budget, cache_name, ..cluster.options(name) }).await,
        );
    }
    let fetched = || machine.iter().map(|node| node.store.usage().fetched_bytes).sum::<u64>();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut read = async |reads| {
        for node in machine.iter().cycle().take(reads) {
            let (at, reader) = (rng.usize(..len - 64), Reader::default());
            let bytes = node.store.read(&reader, table.id, len as u64, at as u64..at as u64 + 64);
            assert_eq!(bytes.await.unwrap(), table.bytes[at..at + 64]);
        }
    };
    read(40).await;
    assert!(fetched() < len as u64 / 2, "a few reads fetched {}", fetched());
    read(200).await;
    let is_whole = || machine.iter().any(|node| node.store.try_map(table.id).is_some());
    within(30, "the whole table is fetched", is_whole).await;
    read(2000).await;
    assert!(fetched() < 5 * len as u64, "many reads fetched {}", fetched());
}

/// The reader's memory has room for one of the two tables.
#[tokio::test]
async fn a_table_that_would_not_stay_is_rented_and_steps_through_it_grow() {
    crate::wait_for_locked_memory();
    let cluster = Cluster::new();
    let (keepers, len) = (cluster.workers(3).await, 8 * MB);
    let (hot, other) = (cluster.put(&keepers[0], len).await, cluster.put(&keepers[0], len).await);
    let node = cluster.start(Options { memory_budget: 12 * MB as u64, ..Options::default() }).await;
    let read = async |at: usize| {
        let (reader, range) = (Reader::default(), at as u64..at as u64 + 64);
        let bytes = node.store.read(&reader, other.id, len as u64, range).await;
        assert_eq!(bytes.unwrap(), other.bytes[at..at + 64]);
        node.store.usage().fetched_bytes as usize - len
    };
    let _in_use = hot.map(&node.store).await.unwrap();
    let mut fetched = 0;
    for n in 0..1000 {
        fetched = read(MB + n * 7000).await;
    }
    assert!(fetched < 2 * MB && node.store.usage().overflow_bytes == 0, "{fetched}");
    let mut round_trips = 0;
    for at in (0..MB).step_by(64) {
        round_trips += usize::from(std::mem::replace(&mut fetched, read(at).await) != fetched);
    }
    assert!(round_trips < 16, "{round_trips}");
}
