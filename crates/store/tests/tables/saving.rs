//! Puts that meet hung, slow and full disks, and puts of files and writers.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use allback_protocol::tables::Trouble;
use allback_protocol::wait::Need;
use allback_store::{Options, StoreError, TableBytes};
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::timeout;

use crate::MB;
use crate::cluster::{CLUSTER, Cluster, Node, Table, still_waiting, within};
use crate::relay::{cap, stall};

/// A named pipe in the place of a file. Opening it hangs, as on a disk that does not answer, until
/// this is dropped.
struct Hang(PathBuf, Vec<u8>);

impl Hang {
    fn at(path: PathBuf) -> Hang {
        let bytes = fs::read(&path).inspect(|_| fs::remove_file(&path).unwrap());
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        Hang(path, bytes.unwrap_or_default())
    }

    /// A worker that can save no copy. It writes this marker before its first.
    async fn worker(cluster: &Cluster, name: &str) -> (Hang, Node) {
        let options = cluster.options(name);
        let dir = options.dir.as_ref().unwrap();
        fs::create_dir(dir).unwrap();
        (Hang::at(dir.join(format!("cluster-{CLUSTER}"))), cluster.start(options).await)
    }
}

impl Drop for Hang {
    fn drop(&mut self) {
        let _both_ends = File::options().read(true).write(true).open(&self.0);
        let _ = fs::remove_file(&self.0).and_then(|()| fs::write(&self.0, &self.1));
    }
}

async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(20), work).await.expect("it hangs")
}

fn is_on(cluster: &Cluster, name: &str, file: &Path) -> bool {
    file.starts_with(cluster.dir.path().join(name))
}

#[tokio::test]
async fn a_hung_disk_holds_up_no_put_not_even_its_own_worker_s() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let (_hang, hung) = Hang::worker(&cluster, "hung").await;
    // More than a store has threads.
    let mut puts = tokio::task::JoinSet::new();
    for by in nodes.iter().chain([&hung]).cycle().take(200) {
        let (table, store) = (Table::new(cluster.open(), 300_000), by.store.clone());
        puts.spawn(async move { store.save(table.id, table.bytes.clone()).await.map(|()| table) });
    }
    for table in soon(puts.join_all()).await {
        let table = table.unwrap();
        assert_eq!(cluster.sound_copies(&table), 3);
        table.read(&hung).await;
    }
}

#[tokio::test]
async fn a_put_that_needs_a_hung_disk_or_another_domain_says_so_and_goes_on_later() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(2).await;
    let shortage = || cluster.home.lock().placer.shortage();
    let mut put = pin!(cluster.put(&nodes[0], MB));
    let operator = async {
        within(20, "the wait", || shortage() == Some(Need::Domains { have: 2, copies: 3 })).await;
        let (hang, hung) = Hang::worker(&cluster, "hung").await;
        let unfit = vec![(hung.store.disk().unwrap().address, Trouble::Hung)];
        let need = Some(Need::Disks { unfit, copies: 3 });
        within(20, "the wait", || shortage() == need).await;
        (hang, hung)
    };
    let (hang, _hung) = tokio::select! {
        _ = &mut put => panic!("two copies are too few"),
        hung = operator => hung,
    };
    drop(hang);
    assert_eq!(cluster.sound_copies(&soon(put).await), 3);
    within(5, "the wait is over", || shortage().is_none()).await;
}

#[tokio::test]
async fn copies_on_hung_disks_are_read_elsewhere_and_in_the_end_made_anew() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let table = cluster.put(&nodes[0], MB).await;
    let file = |name| cluster.dir.path().join(format!("{name}/tables/{}", table.id));
    let _hangs = [0, 1].map(|name| Hang::at(file(name)));
    let (client, _spare) = (cluster.client().await, cluster.start(cluster.options(3)).await);
    tokio::join!(table.read(&nodes[0]), table.read(&client));
    within(40, "the repair", || file(3).exists()).await;
}

#[tokio::test]
async fn a_slow_disk_is_overtaken_but_does_if_there_is_no_other() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(2).await;
    let slow = cluster.start(cluster.options("slow")).await;
    cap(&cluster, &slow, MB as f64, f64::INFINITY).await;
    assert_eq!(cluster.sound_copies(&soon(cluster.put(&nodes[0], 3 * MB)).await), 3);

    let mut put = pin!(cluster.put(&nodes[0], 60 * MB));
    let begun = || fs::read_dir(cluster.dir.path().join("slow/tables")).unwrap().count() == 2;
    tokio::select! {
        _ = &mut put => panic!("the relay is not slow"),
        () = within(20, "the slow copy has begun", begun) => {}
    }
    let _quick = cluster.start(cluster.options("quick")).await;
    let table = soon(put).await;
    assert_eq!(cluster.sound_copies(&table), 3);
    let is_cleared = || !cluster.files(table.id).iter().any(|file| is_on(&cluster, "slow", file));
    within(20, "the slow copy is dropped", is_cleared).await;
}

#[tokio::test]
async fn files_and_writers_are_saved_whatever_the_memory_budget() {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(2).await;
    nodes.push(cluster.start(Options { memory_budget: 1, ..cluster.options(2) }).await);
    nodes.push(cluster.start(Options { memory_budget: 1, ..Options::default() }).await);
    let path = cluster.dir.path().join("file");
    for len in [0, 1, 4 * MB, 4 * MB + 1, 8 * MB, 21 * MB + 7] {
        for by in &nodes[2..] {
            let [filed, written] = [(); 2].map(|()| Table::new(cluster.open(), len));
            fs::write(&path, &filed.bytes).unwrap();
            by.store.save(filed.id, TableBytes::file(&path).unwrap()).await.unwrap();
            let mut writer = by.store.writer();
            written.bytes.chunks(99_991).for_each(|piece| writer.write_all(piece).unwrap());
            let bytes = TableBytes::from(writer);
            assert_eq!(bytes.in_memory().is_some(), len <= 4 * MB);
            by.store.save(written.id, bytes).await.unwrap();
            for table in [filed, written] {
                assert_eq!(cluster.sound_copies(&table), 3);
                table.read(&nodes[0]).await;
            }
        }
    }
}

#[tokio::test]
async fn a_file_that_changes_while_it_is_put_is_an_error() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(2).await;
    let (table, path) = (Table::new(cluster.open(), MB), cluster.dir.path().join("file"));
    fs::write(&path, &table.bytes).unwrap();
    let mut put = pin!(nodes[0].store.save(table.id, TableBytes::file(&path).unwrap()));
    still_waiting(&mut put).await;
    fs::write(&path, vec![0; MB]).unwrap();
    let _third = cluster.start(cluster.options(2)).await;
    assert!(matches!(soon(put).await, Err(StoreError::Unreadable(_))));
    assert!(TableBytes::file(cluster.dir.path()).is_err());
}

#[tokio::test]
async fn a_table_with_no_room_in_memory_is_not_taken_over() {
    let cluster = Cluster::new();
    let options = Options { memory_budget: 8 * MB as u64, ..cluster.options("putter") };
    let putter = cluster.start(options).await;
    let take_over = |len| putter.store.take_over(&vec![0; len].into());
    assert!(take_over(2 * MB).is_some() && take_over(9 * MB + 1).is_none());
}

#[tokio::test]
async fn a_put_that_waits_for_room_keeps_none_meanwhile() {
    let cluster = Cluster::new();
    let (nodes, client) = (cluster.workers(2).await, cluster.client().await);
    let _full = cluster.start(Options { disk_budget: Some(0), ..cluster.options("full") }).await;
    for node in &nodes {
        cap(&cluster, node, 4.0 * MB as f64, f64::INFINITY).await;
    }
    let table = Table::new(cluster.open(), 40 * MB);
    let refused = client.store.save(table.id, table.bytes.clone()).await;
    assert!(matches!(refused, Err(StoreError::TablesFull { .. })), "{refused:?}");
    within(30, "its copies go", || cluster.files(table.id).is_empty()).await;
}

#[tokio::test]
async fn a_put_that_is_finished_late_has_its_copies_though_their_disks_have_all_gone() {
    let cluster = Cluster::new();
    let (old, putter) = (cluster.workers(3).await, cluster.client().await);
    let table = Table::new(cluster.open(), MB);
    let pending = putter.store.start_save(table.id, table.bytes.clone().into());
    let on_record = || cluster.home.lock().catalog.get(table.id).unwrap().disks.len();
    within(10, "word to home, so that it can repair them", || on_record() == 3).await;

    for node in old {
        fs::remove_dir_all(cluster.kill_and_fence(node).dir.unwrap()).unwrap();
    }
    let mut new = Vec::new();
    for name in 3..6 {
        new.push(cluster.start(cluster.options(name)).await);
    }
    // No worker is fenced sooner than this after it has saved a copy.
    tokio::time::sleep(Duration::from_secs(2)).await;
    pending.await.unwrap();
    assert_eq!(cluster.sound_copies(&table), 3);
}

#[tokio::test]
async fn a_put_replaces_a_copy_whose_disk_has_gone_or_come_back_without_it_before_anything_counts()
{
    for keeps_its_name in [false, true] {
        let cluster = Cluster::new();
        let (mut nodes, putter) = (cluster.workers(2).await, cluster.client().await);
        let table = Table::new(cluster.open(), 2 * MB);
        let pending = putter.store.start_save(table.id, table.bytes.clone().into());
        within(30, "two copies", || cluster.sound_copies(&table) == 2).await;
        within(30, "the put waits", || cluster.home.lock().placer.shortage().is_some()).await;

        let options = cluster.kill_and_fence(nodes.remove(0));
        let dir = options.dir.clone().unwrap();
        match keeps_its_name {
            true => fs::remove_file(dir.join("tables").join(table.id.to_string())).unwrap(),
            false => fs::remove_dir_all(dir).unwrap(),
        }
        let _late = cluster.start(cluster.options("late")).await;
        within(30, "its copy", || cluster.sound_copies(&table) == 2).await;
        // Without a third disk on its list, home can make no copy itself.
        let on_record = || cluster.home.lock().catalog.get(table.id).unwrap().digest.is_some();
        let early = tokio::time::timeout(Duration::from_secs(1), within(30, "", on_record));
        assert!(early.await.is_err(), "it counts as saved, with two copies");
        let _back = cluster.start(options).await;
        pending.await.unwrap();
        assert_eq!(cluster.sound_copies(&table), 3);
    }
}

#[tokio::test]
async fn a_putter_replaces_a_lost_copy_of_which_its_home_cannot_hear() {
    let cluster = Cluster::new();
    let (mut nodes, putter) = (cluster.workers(3).await, cluster.client().await);
    let table = Table::new(cluster.open(), 2 * MB);
    cluster.home.lock().ignores_saves = true;
    let pending = putter.store.start_save(table.id, table.bytes.clone().into());
    within(30, "its report", || cluster.home.lock().last_ignored.is_some()).await;

    let options = cluster.kill_and_fence(nodes.remove(0));
    let tables = options.dir.as_ref().unwrap().join("tables");
    fs::remove_file(tables.join(table.id.to_string())).unwrap();
    let back = cluster.start(options).await;
    within(30, "a report that is not sure of it", || cluster.home.lock().last_ignored < Some(3))
        .await;
    cluster.home.lock().lose_bank_of(back.id);
    cluster.home.lock().ignores_saves = false;
    pending.await.unwrap();
    assert_eq!(cluster.sound_copies(&table), 3);
}

#[tokio::test]
async fn a_put_replaces_a_copy_that_is_lost_while_its_home_does_not_answer() {
    let cluster = Cluster::new();
    let (mut nodes, putter) = (cluster.workers(3).await, cluster.client().await);
    let table = Table::new(cluster.open(), 2 * MB);
    cluster.home.lock().ignores_saves = true;
    let pending = putter.store.start_save(table.id, table.bytes.clone().into());
    within(30, "its report", || cluster.home.lock().last_ignored.is_some()).await;

    let options = cluster.kill_and_fence(nodes.remove(0));
    let tables = options.dir.as_ref().unwrap().join("tables");
    fs::remove_file(tables.join(table.id.to_string())).unwrap();
    let _back = cluster.start(options).await;
    within(30, "a report that is not sure of it", || cluster.home.lock().last_ignored < Some(3))
        .await;
    cluster.home.lock().ignores_saves = false;
    pending.await.unwrap();
    assert_eq!(cluster.sound_copies(&table), 3);
}

#[tokio::test]
async fn tiny_tables_take_no_more_than_the_disk_budget() {
    let (cluster, budget) = (Cluster::new(), 100_000);
    let mut nodes = Vec::new();
    for name in 0..3 {
        let options = Options { disk_budget: Some(budget), ..cluster.options(name) };
        nodes.push(cluster.start(options).await);
    }
    while nodes[0].store.save(cluster.open(), vec![7; 8]).await.is_ok() {
        let packs = fs::read_dir(cluster.dir.path().join("0/tables")).unwrap();
        let taken: u64 = packs.map(|pack| pack.unwrap().metadata().unwrap().len()).sum();
        assert!(taken <= budget, "they take {taken} bytes");
    }
    assert!(nodes[0].store.usage().saved_bytes > budget * 9 / 10);
}

#[tokio::test]
async fn a_copy_outlasts_some_seconds_in_which_its_link_carries_nothing() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    stall(&cluster, &nodes[2], Duration::from_secs(3)).await;
    let table = timeout(Duration::from_secs(60), cluster.put(&nodes[0], 2 * MB)).await.unwrap();
    assert_eq!(cluster.sound_copies(&table), 3);
}

#[tokio::test]
async fn a_repair_tells_home_that_its_target_is_silent_and_yet_goes_on() {
    let cluster = Cluster::new();
    let mut nodes = cluster.workers(3).await;
    let table = cluster.put(&nodes[0], 2 * MB).await;
    let successor = cluster.start(cluster.options("new")).await;
    stall(&cluster, &successor, Duration::from_secs(7)).await;
    cluster.kill_and_fence(nodes.remove(0));
    let disk = successor.store.disk().unwrap().id;
    within(60, "home hears of the silence", || cluster.home.lock().unheard.contains(&disk)).await;
    within(60, "the copy arrives", || cluster.sound_copies(&table) == 4).await;
}

#[tokio::test]
async fn a_put_that_hears_no_other_disk_stalls_before_any_copy_has_failed() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(4).await;
    for node in &nodes[1..] {
        stall(&cluster, node, Duration::from_secs(3600)).await;
    }
    let table = Table::new(cluster.open(), 2 * MB);
    let outcome = nodes[0].store.save(table.id, table.bytes.clone()).await;
    let error = outcome.unwrap_err();
    assert!(matches!(error, StoreError::Stalled { .. }), "{error}");
    assert!(error.to_string().contains("none of the disks"), "{error}");
}

#[tokio::test]
async fn a_put_starts_no_spare_for_each_copy_if_all_disks_keep_it_waiting() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(9).await;
    for node in &nodes {
        cap(&cluster, node, 40_000.0, f64::INFINITY).await;
    }
    let (client, table) = (cluster.client().await, Table::new(cluster.open(), 2 * MB));
    let _pending = client.store.start_save(table.id, table.bytes.clone().into());
    let drafts = || cluster.files(table.id).len();
    within(20, "a spare", || drafts() > 3).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    // On a slow machine one may have given way by now, and its draft be still there.
    assert!(drafts() <= 5, "it is on {} disks", drafts());
}

#[tokio::test]
async fn a_putter_that_cannot_reach_its_disks_any_more_leaves_its_copies_to_home() {
    let cluster = Cluster::new();
    let (nodes, putter) = (cluster.workers(3).await, cluster.client().await);
    let table = Table::new(cluster.open(), 1000);
    let disk = nodes[0].store.disk().unwrap();
    let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = door.local_addr().unwrap().to_string();
    cluster.list(nodes[0].id, Some(allback_protocol::tables::Disk { address, ..disk.clone() }));
    let link = tokio::spawn(async move {
        let mut near = door.accept().await.unwrap().0;
        let mut far = tokio::net::TcpStream::connect(disk.address).await.unwrap();
        _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
    });
    cluster.home.lock().ignores_saves = true;
    let pending = putter.store.start_save(table.id, table.bytes.clone().into());
    within(30, "its report", || cluster.home.lock().last_ignored.is_some()).await;
    link.abort();
    within(30, "an older one", || cluster.home.lock().last_ignored < Some(3)).await;
    cluster.home.lock().ignores_saves = false;
    tokio::time::timeout(Duration::from_secs(30), pending).await.unwrap().unwrap();
}
