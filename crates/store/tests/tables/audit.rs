//! What a worker with very many tables tells their home.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::tables::ToCatalog;
use allback_protocol::{BankId, TableId, WorkerId};
use allback_store::{Role, Store};

use crate::cluster::{CLUSTER, Cluster};

/// A leader serves nobody while it looks up what has come, so the time that takes must not grow with a disk.
#[tokio::test]
async fn a_long_audit_comes_in_order_and_leaves_its_home_time_between_the_parts() {
    let cluster = Cluster::new();
    let options = cluster.options("full");
    let (dir, count) = (options.dir.clone().unwrap(), 2 * MAX_LISTED as u64 + 1);
    let tables: Vec<_> = (0..count).map(|serial| TableId::new(BankId::FIRST, serial)).collect();
    fs::create_dir_all(dir.join("tables")).unwrap();
    File::create(dir.join(format!("cluster-{CLUSTER}"))).unwrap();
    for table in &tables {
        File::create(dir.join("tables").join(table.to_string())).unwrap();
    }

    let (sender, mut parts) = tokio::sync::mpsc::unbounded_channel();
    let send = Box::new(move |_, message| {
        if let ToCatalog::Audit { saved, .. } = message {
            _ = sender.send((Instant::now(), saved));
        }
    });
    let store = Store::start(options, cluster.security.clone(), Role::Disk, send).await.unwrap();
    store.joined(CLUSTER, WorkerId { bank: BankId::FIRST, serial: 0 }).unwrap();

    let mut last_at = None;
    for expected in tables.chunks(MAX_LISTED) {
        let (at, part) = parts.recv().await.unwrap();
        assert!(part == expected, "the parts are not in the order of the catalog");
        let pause = last_at.replace(at).map(|last_at| at - last_at);
        assert!(pause.is_none_or(|pause| pause >= Duration::from_millis(20)), "{pause:?}");
    }
}
