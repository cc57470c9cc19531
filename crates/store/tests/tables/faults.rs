//! Dead, paused and forgetful peers, damaged files, and a home whose messages go astray.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::tables::{Disk, DiskId, FromCatalog, Urgency};
use allback_protocol::{BankId, TableId, WorkerId};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::MB;
use crate::cluster::{Cluster, Table, still_waiting, within};

pub fn flip_a_bit(file: &Path, at: usize) {
    let byte = fs::read(file).unwrap()[at] ^ 1;
    fs::File::options().write(true).open(file).unwrap().write_all_at(&[byte], at as u64).unwrap();
}

#[tokio::test]
async fn a_fetch_waits_for_a_copy_and_copies_outlive_restarts() {
    let cluster = Cluster::new();
    let (nodes, client) = (cluster.workers(3).await, cluster.client().await);
    let table = cluster.put(&nodes[0], MB).await;
    let mut options: Vec<_> = nodes.into_iter().map(|node| cluster.kill_and_fence(node)).collect();
    let mut read = pin!(table.read(&client));
    still_waiting(&mut read).await;
    let _back = cluster.start(options.remove(2)).await;
    timeout(Duration::from_secs(2), read).await.unwrap();
}

#[tokio::test]
async fn paused_peers_cost_only_time() {
    let cluster = Cluster::new();
    let (nodes, client) = (cluster.workers(3).await, cluster.client().await);
    let before = cluster.put(&nodes[0], MB).await;
    // The kernel accepts connections for a paused process, and nothing more happens.
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = paused.local_addr().unwrap().to_string();
    for node in &nodes[..2] {
        cluster
            .list(node.id, Some(Disk { address: address.clone(), ..node.store.disk().unwrap() }));
    }
    before.read(&client).await;
    let _more = (cluster.start(cluster.options(3)).await, cluster.start(cluster.options(4)).await);
    let after = cluster.put(&client, MB).await;
    assert_eq!(cluster.sound_copies(&after), 3);
}

#[tokio::test]
async fn a_worker_at_a_dead_one_s_address_does_not_count_as_it() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(2).await;
    let ghost = Disk { id: DiskId(1), domain: "ghost".into(), ..nodes[1].store.disk().unwrap() };
    cluster.list(WorkerId { bank: BankId::FIRST, serial: 999 }, Some(ghost));
    still_waiting(pin!(cluster.put(&nodes[0], 1000))).await;
}

#[tokio::test]
async fn damaged_copies_are_never_read_and_are_replaced() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let other = cluster.put(&nodes[0], MB).await;
    let others_file = &cluster.files(other.id)[0];
    let damages: [&dyn Fn(&Path); 6] = [
        &|file| flip_a_bit(file, MB - 1),
        &|file| flip_a_bit(file, MB + 3),
        &|file| flip_a_bit(file, fs::read(file).unwrap().len() - 1),
        &|file| fs::write(file, "short").unwrap(),
        &|file| fs::remove_file(file).unwrap(),
        &|file| _ = fs::copy(others_file, file).unwrap(),
    ];
    let mut tables = Vec::new();
    for damage in damages {
        let table = cluster.put(&nodes[0], MB).await;
        let file = |node| cluster.dir.path().join(format!("{node}/tables/{}", table.id));
        let sound = fs::read(file(0)).unwrap();
        (0..2).for_each(|node| damage(&file(node)));
        for node in &nodes[..2] {
            table.read(node).await;
        }
        tables.push((table, sound));
    }
    within(30, "the repair", || {
        tables.iter().all(|(table, sound)| {
            let files = cluster.files(table.id).into_iter().flat_map(fs::read);
            files.filter(|file| file == sound).count() == 3
        })
    })
    .await;
}

#[tokio::test]
async fn a_part_of_a_damaged_copy_is_never_read() {
    let cluster = Cluster::new();
    let (nodes, client) = (cluster.workers(3).await, cluster.client().await);
    for reader in [&nodes[0], &client] {
        let table = cluster.put(&nodes[0], 8 * MB).await;
        let file = |node| cluster.dir.path().join(format!("{node}/tables/{}", table.id));
        (0..2).for_each(|node| flip_a_bit(&file(node), MB + 5));
        table.read_part(reader, MB..MB + 64).await;
    }
}

#[tokio::test]
async fn a_disk_that_comes_back_old_gets_what_it_lacks_and_drops_what_was_freed() {
    tokio::join!(come_back_old(1000), come_back_old(MB));
}

async fn come_back_old(len: usize) {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(3).await;
    let freed = cluster.put(&nodes[0], len).await;
    let folder = cluster.dir.path().join("2/tables");
    let old_path = cluster.files(freed.id).into_iter().find(|it| it.starts_with(&folder)).unwrap();
    let old_file = fs::read(&old_path).unwrap();
    cluster.close(freed.id);
    let newer = cluster.put(&nodes[0], len).await;

    let options = cluster.kill_and_fence(nodes.remove(2));
    fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
    fs::write(old_path, &old_file).unwrap();
    fs::write(folder.join(format!("{}.draft-1", freed.id)), "half").unwrap();
    let unheard_of = TableId::new(BankId::FIRST, 1_000_000);
    fs::write(folder.join(unheard_of.to_string()), &old_file).unwrap();
    let _back = cluster.start(options).await;

    within(2, "the sweep", || cluster.files(freed.id).is_empty()).await;
    within(15, "the repair", || cluster.sound_copies(&newer) == 3).await;
    assert_eq!(cluster.files(unheard_of).len(), 1, "a lagging home must not free it");
}

#[tokio::test]
async fn a_destroyed_disk_is_replaced_at_once() {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(4).await;
    let table = cluster.put(&nodes[0], 9 * MB).await;
    fs::remove_dir_all(cluster.kill_and_fence(nodes.remove(0)).dir.unwrap()).unwrap();
    within(5, "the repair", || cluster.sound_copies(&table) == 3).await;
}

#[tokio::test]
async fn a_table_outlives_its_three_disks_when_they_are_lost_five_seconds_apart() {
    let lose_them = async |new_domain: fn(usize) -> usize| {
        let cluster = Cluster::new();
        let (nodes, client) = (cluster.workers(3).await, cluster.client().await);
        let table = cluster.put(&nodes[0], 4 * MB).await;
        let mut replacements = Vec::new();
        for (n, node) in nodes.into_iter().enumerate() {
            let id = node.id;
            fs::remove_dir_all(cluster.kill(node).dir.unwrap()).unwrap();
            replacements.push(cluster.start(cluster.options(new_domain(n))).await);
            sleep(Duration::from_millis(2500)).await;
            cluster.list(id, None);
            sleep(Duration::from_millis(2500)).await;
        }
        assert!(cluster.sound_copies(&table) > 0, "the table is lost");
        table.read(&client).await;
    };
    tokio::join!(lose_them(|same| same), lose_them(|other| other + 10));
}

#[tokio::test]
async fn the_audit_catches_a_missed_free_and_an_abandoned_put() {
    let cluster = Cluster::new();
    let (mut nodes, client) = (cluster.workers(3).await, cluster.client().await);
    let missed = cluster.put(&nodes[0], MB).await;
    missed.read(&client).await;
    let _options = cluster.kill_and_fence(nodes.remove(2));
    let abandoned = Table::new(cluster.open(), MB);
    let put = client.store.save(abandoned.id, abandoned.bytes.clone());
    let begun = within(10, "two copies", || cluster.sound_copies(&abandoned) == 2);
    tokio::select! {
        _ = put => panic!("two copies are too few"),
        () = begun => {}
    }
    cluster.close(missed.id);
    cluster.close(abandoned.id);
    cluster.change_leader();
    assert_eq!(cluster.files(missed.id).len(), 3);
    within(10, "the audit", || {
        let on_disk = cluster.files(missed.id).len() + cluster.files(abandoned.id).len();
        on_disk == 1 && client.store.usage().memory_bytes == 0
    })
    .await;
}

#[tokio::test]
async fn tables_come_and_go_while_messages_are_lost_and_workers_and_leaders_die() {
    let cluster = Arc::new(Cluster::new());
    let mut nodes = cluster.workers(8).await;
    let mut victims = nodes.split_off(3);
    nodes.push(cluster.client().await);
    let nodes = Arc::new(nodes);
    cluster.home.lock().loss = 0.1;

    let end = Instant::now() + Duration::from_secs(6);
    let mut users = JoinSet::new();
    for seed in 0..8 {
        let (cluster, nodes) = (cluster.clone(), nodes.clone());
        users.spawn(async move {
            let (mut rng, mut tables) = (fastrand::Rng::with_seed(seed), Vec::new());
            while Instant::now() < end {
                let table = cluster.put(rng.choice(&*nodes).unwrap(), rng.usize(..2 * MB)).await;
                assert!(cluster.sound_copies(&table) >= 3);
                for node in nodes.iter() {
                    table.read(node).await;
                }
                cluster.close(table.id);
                tables.push(table.id);
            }
            tables
        });
    }
    while Instant::now() < end {
        let victim = victims.remove(0);
        let id = victim.id;
        let options = cluster.kill(victim);
        sleep(Duration::from_millis(150)).await;
        victims.push(cluster.start(options).await);
        sleep(Duration::from_millis(150)).await;
        cluster.list(id, None);
        cluster.change_leader();
    }
    cluster.home.lock().loss = 0.0;
    let tables = users.join_all().await.concat();
    assert!(tables.len() >= 8);
    within(30, "every free", || {
        let mut usages = nodes.iter().chain(&victims).map(|node| node.store.usage());
        usages.all(|usage| usage.saved_bytes + usage.memory_bytes == 0)
            && tables.iter().all(|&table| cluster.files(table).is_empty())
    })
    .await;
}

#[tokio::test]
async fn an_order_to_a_paused_disk_does_not_keep_its_table_from_another() {
    let cluster = Cluster::new();
    let (nodes, mut tables) = (cluster.workers(3).await, Vec::new());
    for _ in 0..200 {
        tables.push(cluster.put(&nodes[0], 1000).await);
    }
    let successor = cluster.start(cluster.options(3)).await;
    let sound = successor.store.disk().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let paused = Disk { id: DiskId(1), address, domain: "paused".into() };
    let is_copied = |table: &Table| {
        let home = cluster.home.lock();
        home.catalog.get(table.id).unwrap().disks.len() == 4
    };
    let order = || {
        for to in [&paused, &sound] {
            for Table { id, .. } in tables.iter().filter(|table| !is_copied(table)) {
                nodes[0].store.handle(FromCatalog::Repair(*id, to.clone(), Urgency::Rescue));
            }
        }
    };
    // An order that is not repeated is called off while it waits. So the first must not wait behind the paused disk's.
    order();
    within(30, "the first copy", || tables.iter().any(is_copied)).await;
    let repeat = async {
        loop {
            order();
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = repeat => {}
        () = within(30, "the copies", || tables.iter().all(is_copied)) => {}
    }
}

#[tokio::test]
async fn a_disk_says_that_it_fails_long_before_it_is_given_up() {
    let cluster = Cluster::new();
    let node = cluster.start(cluster.options(0)).await;
    assert!(!node.store.usage().is_disk_failing);
    fs::rename(node.options.dir.as_ref().unwrap(), cluster.dir.path().join("gone")).unwrap();
    within(10, "a probe", || node.store.usage().is_disk_failing).await;
}
