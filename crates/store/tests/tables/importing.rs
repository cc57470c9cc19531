//! Saving the tables of a suspended job's copy.

use std::time::Duration;

use allback_place::{Content, Index, Piece, Storage, Table};

use crate::MB;
use crate::cluster::{self, Cluster, within};

#[tokio::test]
async fn an_import_replaces_a_copy_whose_disk_has_gone_before_its_end() {
    let (earlier, cluster) = (Cluster::new(), Cluster::new());
    let original = earlier.put(&earlier.workers(3).await[0], 10 * MB).await;
    let digest = earlier.home.lock().catalog.get(original.id).unwrap().digest.unwrap();
    let storage = Storage::create(earlier.dir.path().join("place").into()).await.unwrap();
    let edition = format!("000001-{0:016}-{0:016}", 0).try_into().unwrap();
    let pieces = vec![Piece { object: 0, range: 0..original.bytes.len() }];
    let index = Index {
        tables: vec![Table { id: (0, 0), origin: None, content: 0, references: Vec::new() }],
        contents: vec![Content { likeness: digest.likeness.0, len: digest.len, pieces }],
        objects: vec![storage.write(edition, vec![original.bytes.clone()]).await.unwrap()],
    };

    let (mut nodes, client) = (cluster.workers(2).await, cluster.client().await);
    let table = cluster::Table { id: cluster.open(), ..original };
    let turnover = async {
        within(60, "two copies", || cluster.sound_copies(&table) == 2).await;
        // As long as a worker must be silent to be fenced.
        tokio::time::sleep(Duration::from_millis(2500)).await;
        cluster.kill_and_fence(nodes.remove(0));
        for name in ["third", "fourth"] {
            nodes.push(cluster.start(cluster.options(name)).await);
        }
    };
    let ids = [table.id];
    tokio::join!(client.store.import(&storage, &index, &ids), turnover).0.unwrap();
    assert!(nodes.iter().all(|node| node.store.copies() == ids));
}
