#![no_main]

use allback_catalog::{Action, Catalog, Placer};
use allback_protocol::codec::{decode, decode_each, encode};
use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId, FromCatalog, ToCatalog};
use allback_protocol::{BankId, TableId, WorkerId};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = decode::<FromCatalog>(bytes);
    let (home, mut now) = (BankId::FIRST, Time::ZERO);
    let worker = |n: u8| WorkerId { bank: home, serial: n.into() };
    let disk = |n: u8| Disk { id: DiskId(n.into()), address: "".into(), domain: n.to_string() };
    let (mut catalog, mut placer) = (Catalog::default(), Placer::new(home, 3, 0, now));
    (0..3).for_each(|serial| catalog.open(TableId::new(home, serial)));
    catalog.close(TableId::new(home, 1));

    for (from, live, message) in decode_each::<(u8, u8, ToCatalog)>(bytes).flatten() {
        let disk_list = (0..8).filter(|n| live >> n & 1 == 1).map(|n| (worker(n), disk(n)));
        placer.handle_disk_list(home, disk_list.collect());
        placer.handle_message(worker(from % 9), message, &catalog, now);
        now += Time::from_secs((from / 9).into());
        placer.handle_timeout(&catalog, now);
        while let Some(action) = placer.poll() {
            match action {
                Action::Propose(change) => {
                    catalog.apply(change.clone());
                    placer.handle_applied(&change, &catalog);
                }
                Action::Send(_, FromCatalog::Free(tables)) => {
                    assert!(tables.iter().all(|&table| table == TableId::new(home, 1)));
                }
                Action::Send(..) => {}
            }
        }
    }
    assert_eq!(decode::<Catalog>(&encode(&catalog)).unwrap(), catalog);
});
