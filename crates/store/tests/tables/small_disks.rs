//! File systems that are nearly full.

use std::ffi::CString;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use allback_protocol::task::Kind;
use allback_store::{Options, Putter, StoreError, TableBytes};

use crate::MB;
use crate::cluster::{Cluster, Table, within};

/// Gives this thread, and those that it starts, a disk of so many megabytes at `dir`. That takes root.
fn mount(dir: &Path, megabytes: usize) -> bool {
    fs::create_dir_all(dir).unwrap();
    let (dir, none) = (CString::new(dir.to_str().unwrap()).unwrap(), std::ptr::null());
    let (tmpfs, size) =
        (c"tmpfs".as_ptr(), CString::new(format!("size={megabytes}m,mode=700")).unwrap());
    // SAFETY: the strings outlive the calls, and nothing is mounted but in a namespace of our own.
    unsafe {
        libc::unshare(libc::CLONE_NEWNS) == 0
            && libc::mount(none, c"/".as_ptr(), none, libc::MS_REC | libc::MS_PRIVATE, none.cast())
                == 0
            && libc::mount(tmpfs, dir.as_ptr(), tmpfs, 0, size.as_ptr().cast()) == 0
    }
}

/// Runs `test` on a thread whose temporary folder has so many megabytes, and goes with it.
fn with_small_temp_dir(megabytes: usize, test: impl AsyncFnOnce() + Send + 'static) {
    let run = move || {
        if !mount(&std::env::temp_dir(), megabytes) {
            return eprintln!("skipped: this user may not mount a file system");
        }
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test())
    };
    std::thread::spawn(run).join().unwrap();
}

#[test]
fn an_idle_cached_copy_makes_way_for_a_saved_one() {
    with_small_temp_dir(100, async || {
        let cluster = Cluster::new();
        let (_others, client) = (cluster.workers(2).await, cluster.client().await);
        let options = Options { memory_budget: 0, ..cluster.options("small") };
        assert!(mount(options.dir.as_ref().unwrap(), 20));
        let small = cluster.start(options).await;
        cluster.put(&client, 5 * MB).await.read(&small).await;
        let table = Table::new(cluster.open(), 10 * MB);
        for _ in 0..10 {
            if client.store.save(table.id, table.bytes.clone()).await.is_ok() {
                return;
            }
        }
        panic!("the cached copy has kept it out");
    });
}

#[test]
fn a_writer_whose_data_disk_is_full_for_now_is_not_held_to_the_temporary_folder() {
    with_small_temp_dir(16, async || {
        let cluster = Cluster::new();
        let options = cluster.options(0);
        let dir = options.dir.clone().unwrap();
        assert!(mount(&dir, 32));
        let node = cluster.start(options).await;
        fs::write(dir.join("filler"), vec![1; 30 * MB]).unwrap();
        let write = |len| {
            let mut writer = node.store.writer();
            writer.write_all(&vec![7; len]).unwrap();
            node.store.check(&TableBytes::from(writer))
        };
        write(10 * MB).unwrap();
        fs::remove_file(dir.join("filler")).unwrap();
        assert!(matches!(write(26 * MB), Err(error) if !matches!(error, StoreError::NoSpool(_))));
    });
}

#[test]
fn a_written_table_needs_its_room_only_once() {
    with_small_temp_dir(200, async || {
        let cluster = Cluster::new();
        let (_others, options) = (cluster.workers(2).await, cluster.options("small"));
        assert!(mount(options.dir.as_ref().unwrap(), 20));
        let small = cluster.start(options).await;
        let (table, mut writer) = (Table::new(cluster.open(), 12 * MB + 1), small.store.writer());
        writer.write_all(&table.bytes).unwrap();
        let bytes = TableBytes::from(writer);
        small.store.save(table.id, bytes.clone()).await.unwrap();
        assert_eq!(cluster.sound_copies(&table), 3);
        let again = small.store.save(cluster.open(), bytes.clone()).await;
        assert!(matches!(again, Err(StoreError::TablesFull { .. })), "two tables share a file");

        // A put that was refused begins anew under another id.
        cluster.close(table.id);
        within(30, "the free", || cluster.files(table.id).is_empty()).await;
        let table = Table { id: cluster.open(), ..table };
        small.store.save(table.id, bytes).await.unwrap();
        assert_eq!(cluster.sound_copies(&table), 3);
        let files = || fs::read_dir(small.options.dir.as_ref().unwrap().join("tables")).unwrap();
        within(30, "only the copy is left", || files().count() == 1).await;
    });
}

#[test]
fn the_younger_of_two_writers_whose_files_keep_out_each_others_copies_is_in_the_way() {
    with_small_temp_dir(200, async || {
        let (cluster, mut writers) = (Cluster::new(), Vec::new());
        for name in 0..3 {
            let options = cluster.options(name);
            assert!(mount(options.dir.as_ref().unwrap(), 20));
            let node = cluster.start(options).await;
            let mut writer = node.store.writer();
            writer.write_all(&vec![7; 12 * MB]).unwrap();
            writers.push((node, TableBytes::from(writer)));
        }
        let gives_way = async |since: u64| {
            let ((node, bytes), table) = (&writers[since as usize], cluster.open());
            let putter = Some(Putter { work: (table, Kind(0)), since, has_others: false });
            let put = || node.store.start_save_for(putter, table, bytes.clone());
            while !put().await.is_err_and(|it| it.is_in_the_way) {}
        };
        tokio::select! {
            () = gives_way(0) => panic!("the older has given way"),
            () = gives_way(1) => {}
            () = tokio::time::sleep(Duration::from_secs(60)) => panic!("neither gives way"),
        }
    });
}

#[tokio::test]
async fn a_full_domain_moves_its_second_copies_for_a_put_that_lacks_it() {
    let make_room = async |len: usize| {
        let (cluster, mut nodes) = (Cluster::new(), Vec::new());
        let options = |name: &str, disk_budget| {
            let domain = Some(name.trim_end_matches(char::is_numeric).into());
            Options { domain, disk_budget, ..cluster.options(name) }
        };
        let room = Some(len as u64 * 3 / 2);
        for (name, budget) in [("lasting1", room), ("lasting2", room), ("spot1", None)] {
            nodes.push(cluster.start(options(name, budget)).await);
        }
        let client = cluster.client().await;
        let old = cluster.put(&client, len).await;
        let _second_spot = cluster.start(options("spot2", None)).await;

        let new = Table::new(cluster.open(), len);
        let put = async { while client.store.save(new.id, new.bytes.clone()).await.is_err() {} };
        tokio::time::timeout(Duration::from_secs(90), put).await.expect("no room was made");
        within(30, "the deletion", || cluster.sound_copies(&old) == 3).await;
        for table in [old, new] {
            let is_lasting = |file: &&PathBuf| file.to_string_lossy().contains("/lasting");
            assert_eq!(cluster.files(table.id).iter().filter(is_lasting).count(), 1);
            table.read(&client).await;
        }
    };
    tokio::join!(make_room(100_000), make_room(2 * MB));
}
