//! A saved table keeps its bytes: against callers who send others, and disks and links that falter.

use std::fs;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use allback_net::Security;
use allback_protocol::credential;
use allback_protocol::tables::{Answer, FromCatalog, ToCatalog, Trouble};
use allback_store::{Options, Role, Store, StoreError};
use tokio::time::timeout;

use crate::MB;
use crate::cluster::{CLUSTER, Cluster, Node, Table, still_waiting, within};
use crate::faults::flip_a_bit;
use crate::relay::cap;

fn other_bytes(table: &Table) -> Table {
    Table { id: table.id, bytes: table.bytes.iter().map(|byte| !byte).collect() }
}

fn on_record(cluster: &Cluster, table: &Table, node: &Node) -> bool {
    let disk = node.store.disk().unwrap().id;
    cluster.home.lock().catalog.get(table.id).unwrap().disks.contains(&disk)
}

fn file_of(cluster: &Cluster, table: &Table, node: &Node) -> PathBuf {
    let dir = node.options.dir.as_ref().unwrap();
    cluster.files(table.id).into_iter().find(|file| file.starts_with(dir)).unwrap()
}

fn security_of(cluster: &Cluster, role: credential::Role) -> Security {
    Security::load(Some(cluster.dir.path()), &[role]).unwrap()
}

/// Sends `table` to a disk without a word to its home. Says whether the disk took it.
async fn plant(cluster: &Cluster, role: credential::Role, table: &Table, at: &Node) -> bool {
    let (asks, mut asked) = tokio::sync::mpsc::unbounded_channel();
    let send = Box::new(move |_, question| _ = asks.send(question));
    let store = Store::start(Options::default(), security_of(cluster, role), Role::Client, send);
    let store = store.await.unwrap();
    store.joined(CLUSTER, at.id).unwrap();
    let answer = async {
        loop {
            let avoid = match asked.recv().await {
                Some(ToCatalog::Place { avoid, .. }) => avoid,
                // A put that has taken long reports its copy before it returns.
                question => {
                    return matches!(
                        question,
                        Some(ToCatalog::Saved(_) | ToCatalog::SavedEarlier(..))
                    );
                }
            };
            // It asks to avoid the disk once that has refused.
            if avoid.iter().any(|(_, trouble)| !matches!(trouble, Trouble::Slow | Trouble::Hung)) {
                return false;
            }
            let placement = Answer::Placement {
                disks: vec![at.store.disk().unwrap()],
                need: allback_protocol::tables::Redundancy::full(1),
            };
            store.handle(FromCatalog::Answer(table.id, placement));
        }
    };
    tokio::select! {
        saved = store.start_save(table.id, table.bytes.clone().into()) => saved.is_ok(),
        is_saved = answer => is_saved,
    }
}

#[tokio::test]
async fn a_client_saves_only_the_bytes_that_the_table_s_home_expects() {
    let mut cluster = Cluster::new();
    let (nodes, role) = (cluster.workers(4).await, credential::Role::Client);
    cluster.security = security_of(&cluster, role);
    let client = cluster.client().await;
    let attack = async |len| {
        let saved = cluster.put(&client, len).await;
        let (forged, unsaved) = (other_bytes(&saved), Table::new(cluster.open(), len));
        let attempts = nodes.iter().flat_map(|node| [(&forged, node), (&unsaved, node)]);
        let attempts = attempts.map(|(table, node)| plant(&cluster, role, table, node));
        assert!(!futures_util::future::join_all(attempts).await.contains(&true));
        assert_eq!((cluster.sound_copies(&saved), cluster.sound_copies(&forged)), (3, 0));
    };
    tokio::join!(attack(1000), attack(5 * MB));
}

#[tokio::test]
async fn a_disk_that_is_cut_off_from_home_takes_a_client_s_copy_but_only_home_makes_it_count() {
    let mut cluster = Cluster::new();
    let (mut nodes, role) = (cluster.workers(3).await, credential::Role::Client);
    let trusted = cluster.security.clone();
    cluster.security = security_of(&cluster, role);
    let client = cluster.client().await;
    cluster.home.lock().lose_bank_of(nodes[0].id);
    let table = timeout(Duration::from_secs(30), cluster.put(&client, 1000)).await.unwrap();
    let forged = other_bytes(&table);
    assert!(!plant(&cluster, role, &forged, &nodes[0]).await);

    cluster.security = trusted;
    nodes.push(cluster.start(cluster.options(3)).await);
    cluster.home.lock().cut_off.insert(nodes[3].id);
    assert!(plant(&cluster, role, &forged, &nodes[3]).await);
    cluster.home.lock().cut_off.clear();
    cluster.list(nodes[0].id, nodes[0].store.disk());
    // This makes it audit at once, and home answers its reader after that.
    nodes[3].store.joined(CLUSTER, nodes[3].id).unwrap();
    for node in nodes.iter().rev() {
        table.read(node).await;
        assert!(!on_record(&cluster, &table, &nodes[3]));
    }
    within(60, "the other bytes go", || cluster.sound_copies(&forged) == 0).await;
    assert_eq!(cluster.sound_copies(&table), 3);
}

#[tokio::test]
async fn not_even_a_worker_replaces_a_copy_and_other_bytes_are_never_read() {
    let attack = async |len| {
        let cluster = Cluster::new();
        let mut nodes = cluster.workers(3).await;
        let table = cluster.put(&nodes[0], len).await;
        let (forged, role) = (other_bytes(&table), credential::Role::Worker);
        let restarted = cluster.kill_and_fence(nodes.remove(0));
        nodes.push(cluster.start(restarted).await);
        for node in &nodes[1..] {
            assert!(!plant(&cluster, role, &forged, node).await);
        }
        let refused = nodes[0].store.save(forged.id, forged.bytes.clone()).await;
        assert!(matches!(refused, Err(StoreError::Unreadable(_))), "{refused:?}");
        assert_eq!(cluster.sound_copies(&table), 3);

        let fourth = cluster.start(cluster.options(3)).await;
        assert!(plant(&cluster, role, &forged, &fourth).await);
        table.read_part(&fourth, 5..50).await;
        table.read(&fourth).await;
        within(60, "the other bytes go", || cluster.sound_copies(&forged) == 0).await;
    };
    tokio::join!(attack(1000), attack(MB));
}

#[tokio::test]
async fn a_put_that_begins_anew_with_other_bytes_leaves_one_table() {
    let cluster = Cluster::new();
    let (mut nodes, client) = (cluster.workers(2).await, cluster.client().await);
    let first = Table::new(cluster.open(), MB);
    tokio::select! {
        _ = client.store.save(first.id, first.bytes.clone()) => panic!("two copies are too few"),
        () = within(20, "two copies", || cluster.sound_copies(&first) == 2) => {}
    }
    let away = cluster.kill_and_fence(nodes.remove(0));
    nodes
        .extend([cluster.start(cluster.options(2)).await, cluster.start(cluster.options(3)).await]);
    let second = other_bytes(&first);
    client.store.save(second.id, second.bytes.clone()).await.unwrap();
    // Nobody reads at this one, so only its home can find it out.
    let back = cluster.start(away).await;
    within(60, "the first bytes go", || cluster.sound_copies(&first) == 0).await;
    assert!(!on_record(&cluster, &second, &back));
    for node in nodes.iter().chain([&back]) {
        second.read(node).await;
    }
}

#[tokio::test]
async fn copies_that_all_fail_for_a_while_are_kept_and_read_afterwards() {
    let falter = async |len, toggle: fn(&Path)| {
        let cluster = Cluster::new();
        let (nodes, client) = (cluster.workers(3).await, cluster.client().await);
        let table = cluster.put(&nodes[0], len).await;
        let files = cluster.files(table.id);
        files.iter().for_each(|file| toggle(file));
        let mut read = pin!(table.map(&client.store));
        let is_given_up = || nodes.iter().all(|node| !on_record(&cluster, &table, node));
        tokio::select! {
            _ = &mut read => panic!("no copy can be read"),
            () = within(60, "home has no copy on record", is_given_up) => {}
        }
        files.iter().for_each(|file| toggle(file));
        within(60, "the copies are back", || !is_given_up()).await;
        read.await.or(table.map(&client.store).await).unwrap();
    };
    let flip: fn(&Path) = |file| flip_a_bit(file, 500);
    let hide: fn(&Path) = |file| {
        let hidden = file.with_extension("hidden");
        fs::rename(file, &hidden).or_else(|_| fs::rename(&hidden, file)).unwrap();
    };
    tokio::join!(falter(1000, flip), falter(MB, flip), falter(1000, hide), falter(MB, hide));
}

#[tokio::test]
async fn a_copy_that_can_be_neither_read_nor_deleted_is_made_anew() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let table = cluster.put(&nodes[0], MB).await;
    let file = file_of(&cluster, &table, &nodes[0]);
    fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).unwrap();
    let spare = cluster.start(cluster.options(3)).await;
    table.read(&nodes[0]).await;
    within(60, "the repair", || on_record(&cluster, &table, &spare)).await;
    assert!(!on_record(&cluster, &table, &nodes[0]));
}

#[tokio::test]
async fn the_copies_of_a_disk_that_has_gone_are_made_anew_though_nobody_reads_them() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let tables = [cluster.put(&nodes[0], 1000).await, cluster.put(&nodes[0], MB).await];
    let spare = cluster.start(cluster.options(3)).await;
    fs::remove_dir_all(nodes[0].options.dir.as_ref().unwrap()).unwrap();
    within(55, "the repair", || tables.iter().all(|it| on_record(&cluster, it, &spare))).await;
}

#[tokio::test]
async fn a_slow_repair_ends_though_leaders_change() {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(3).await;
    let table = cluster.put(&nodes[0], 10 * MB).await;
    let mut spares = Vec::new();
    for name in 3..6 {
        spares.push(cluster.start(cluster.options(name)).await);
        cap(&cluster, &spares[name - 3], MB as f64, f64::INFINITY).await;
    }
    nodes.drain(1..).for_each(|node| drop(cluster.kill_and_fence(node)));
    let is_repaired = || spares.iter().any(|spare| on_record(&cluster, &table, spare));
    let mut repair = pin!(within(60, "the repair", is_repaired));
    while timeout(Duration::from_secs(8), &mut repair).await.is_err() {
        cluster.change_leader();
    }
}

#[tokio::test]
async fn a_put_that_is_tried_again_needs_no_room_where_it_has_its_copy() {
    let cluster = Cluster::new();
    let tight = |name| Options { disk_budget: Some(3 * MB as u64), ..cluster.options(name) };
    let nodes = [cluster.start(tight(0)).await, cluster.start(tight(1)).await];
    let table = Table::new(cluster.open(), 2 * MB);
    let mut put = Box::pin(nodes[0].store.save(table.id, table.bytes.clone()));
    while cluster.sound_copies(&table) < 2 {
        still_waiting(&mut put).await;
    }
    drop(put);
    let _third = cluster.start(tight(2)).await;
    nodes[0].store.save(table.id, table.bytes.clone()).await.unwrap();
}

/// No other test has a relative path.
#[tokio::test]
async fn a_change_of_the_working_directory_moves_no_folder() {
    let (cluster, before) = (Cluster::new(), std::env::current_dir().unwrap());
    std::env::set_current_dir(cluster.dir.path()).unwrap();
    let mut nodes = Vec::new();
    for name in ["0", "1", "2"] {
        let (dir, cache_dir) = (Some(name.into()), Some("cache".into()));
        let options = Options { dir, cache_dir, memory_budget: 0, ..cluster.options(name) };
        nodes.push(cluster.start(options).await);
    }
    std::env::set_current_dir(before).unwrap();
    for len in [1000, MB] {
        let table = cluster.put(&nodes[0], len).await;
        table.read(&nodes[1]).await;
        assert_eq!(cluster.sound_copies(&table), 3);
    }
}

#[tokio::test]
async fn surplus_copies_make_way_for_a_put() {
    let make_way = async |len: usize| {
        let cluster = Cluster::new();
        let tight =
            |name| Options { disk_budget: Some(len as u64 * 3 / 2), ..cluster.options(name) };
        let (client, mut nodes) = (cluster.client().await, Vec::new());
        for name in 0..3 {
            nodes.push(cluster.start(tight(name)).await);
        }
        let old = cluster.put(&client, len).await;
        // They are away for long enough to be replaced, and then come back.
        let mut away = Vec::new();
        for name in 3..6 {
            let spare = cluster.start(tight(name)).await;
            away.push(cluster.kill_and_fence(nodes.remove(0)));
            within(30, "the repair", || on_record(&cluster, &old, &spare)).await;
            nodes.push(spare);
        }
        for options in away {
            nodes.push(cluster.start(options).await);
        }
        assert_eq!(cluster.sound_copies(&old), 6);

        let new = Table::new(cluster.open(), len);
        let put = async { while client.store.save(new.id, new.bytes.clone()).await.is_err() {} };
        timeout(Duration::from_secs(60), put).await.expect("no room was made");
        within(10, "the deletions", || cluster.sound_copies(&old) == 3).await;
        assert_eq!(nodes.iter().filter(|node| on_record(&cluster, &old, node)).count(), 3);
        old.read(&client).await;
    };
    tokio::join!(make_way(100_000), make_way(2 * MB));
}

#[tokio::test]
async fn a_copy_that_a_disk_has_just_vouched_for_is_not_deleted_as_surplus() {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(3).await;
    let table = cluster.put(&nodes[0], 1000).await.id;
    let (id, options) = (nodes[0].id, cluster.kill(nodes.remove(0)));
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    let send = Box::new(move |_, message| _ = tell.send(message));
    let store = Store::start(options, cluster.security.clone(), Role::Disk, send).await.unwrap();
    store.joined(CLUSTER, id).unwrap();
    let round = loop {
        store.handle(FromCatalog::MakeRoom);
        if let Some(ToCatalog::MakingRoom(round, _)) = told.recv().await {
            break round;
        }
    };
    store.handle(FromCatalog::Inquire(table, 0));
    store.handle(FromCatalog::Surplus(round, vec![table]));
    store.handle(FromCatalog::Inquire(table, 1));
    loop {
        if let Some(ToCatalog::Has(_, 1, has_copy)) = told.recv().await {
            return assert!(has_copy);
        }
    }
}
