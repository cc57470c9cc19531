//! A disk shows that it works before another goes on its strength.

use std::fs::File;
use std::os::unix::fs::FileExt;

use allback_protocol::tables::{DiskId, ToCatalog};

use crate::cluster::{Cluster, within};

#[tokio::test]
async fn a_copy_that_has_gone_unnoticed_is_found_out_before_another_disk_is_needless() {
    for (len, short) in [(0, 0), (1000, 0), (2 << 20, 0), (1000, 1), (2 << 20, 1)] {
        let cluster = Cluster::new();
        let mut nodes = cluster.workers(3).await;
        let table = cluster.put(&nodes[0], len).await;
        let gone: DiskId = nodes[2].store.disk().unwrap().id;
        cluster.kill_and_fence(nodes.remove(2));
        if short > 0 {
            cluster.files(table.id).iter().for_each(|file| std::fs::remove_file(file).unwrap());
        }
        let mut reliance = None;
        within(30, "an answer", || {
            let home = &mut *cluster.home.lock();
            let now = home.now();
            reliance = home.placer.reliance(&home.catalog, &[gone].into(), &[].into(), now);
            reliance.is_some()
        })
        .await;
        assert_eq!(reliance.unwrap().short, short, "{len} bytes");
    }
}

#[tokio::test]
async fn a_disk_that_has_failed_a_sample_is_not_trusted_for_having_that_copy_replaced() {
    for len in [1000, 1 << 20] {
        let cluster = Cluster::new();
        let (nodes, mut tables) = (cluster.workers(3).await, Vec::new());
        for _ in 0..12 {
            tables.push(cluster.put(&nodes[0], len).await);
        }
        let going = nodes[0].options.dir.as_ref().unwrap();
        let copies = tables.iter().flat_map(|table| cluster.copies(table.id));
        for copy in copies.filter(|copy| !copy.file.starts_with(going)) {
            let file = File::options().write(true).open(&copy.file).unwrap();
            file.write_all_at(&[0; 100], copy.start()).unwrap();
        }
        let leaving = [nodes[0].store.disk().unwrap().id].into();
        within(60, "its disk is needless", || {
            let home = &mut *cluster.home.lock();
            let now = home.now();
            let notice = ToCatalog::Leaving(1, tables.iter().map(|it| it.id).collect());
            home.placer.handle_message(nodes[0].id, notice, &home.catalog, now);
            home.placer
                .reliance(&home.catalog, &leaving, &[].into(), now)
                .is_some_and(|it| it.short == 0)
        })
        .await;
        assert!(tables.iter().all(|table| cluster.sound_copies(table) == 3), "{len} bytes");
    }
}

#[tokio::test]
async fn an_operator_hears_that_disks_are_needed_for_one_table_that_is_damaged_at_its_end() {
    for len in [1000, 1 << 20] {
        let cluster = Cluster::new();
        let (mut nodes, mut tables) = (cluster.workers(3).await, Vec::new());
        for _ in 0..3 {
            tables.push(cluster.put(&nodes[0], len).await);
        }
        let gone = [nodes[0].store.disk().unwrap().id].into();
        cluster.kill_and_fence(nodes.remove(0));
        for copy in cluster.copies(tables[1].id) {
            let file = File::options().write(true).open(&copy.file).unwrap();
            file.write_all_at(&[0; 100], copy.start() + len as u64 - 100).unwrap();
        }
        let mut reliance = None;
        within(30, "an answer", || {
            let home = &mut *cluster.home.lock();
            let now = home.now();
            reliance = home.placer.reliance(&home.catalog, &gone, &[].into(), now);
            reliance.is_some()
        })
        .await;
        assert_eq!(reliance.unwrap().short, 1, "{len} bytes");
    }
}

#[tokio::test]
async fn only_a_sound_copy_ends_a_write_off_even_if_its_worker_knows_of_no_damage() {
    let cluster = Cluster::new();
    let nodes = cluster.workers(3).await;
    let damaged = cluster.put(&nodes[0], 1 << 20).await.id;
    let sound = cluster.put(&nodes[0], 1 << 20).await.id;
    for file in cluster.files(damaged) {
        File::options().write(true).open(file).unwrap().write_all_at(&[0; 100], 900_000).unwrap();
    }
    cluster.home.lock().catalog.write_off([].into_iter(), &[damaged, sound].into());
    let is_written_off = |table| cluster.home.lock().catalog.has_given_up_on_table(table);
    within(60, "the sound table is back", || !is_written_off(sound)).await;
    assert!(is_written_off(damaged));
}
