//! A disk shows that it works before another goes on its strength.

use allback_protocol::tables::DiskId;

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
            reliance = home.placer.reliance(&home.catalog, &[gone].into(), now);
            reliance.is_some()
        })
        .await;
        assert_eq!(reliance.unwrap().short, short, "{len} bytes");
    }
}
