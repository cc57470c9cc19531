//! A client with its own, valid credentials that tries to spoil another's table, or to stop a bank.

use std::sync::mpsc;
use std::time::Duration;

use allback::credential::Role;
use allback::limits::MAX_FRAME_BYTES;
use allback::{BankId, Client, ClientOptions, DiskId, TableId};
use allback_net::Security;
use allback_protocol::commit::{Reply, Request};
use allback_protocol::message::{Caller, FromBank, Profile, ToBank};
use allback_protocol::tables::{Answer, Copies, Digest, FromCatalog, ToCatalog};
use allback_store::Store;
use anyhow::{Context, Result, bail};

use super::roles::{Intruder, Link, joining, tried};
use super::{Options, PATIENCE};
use crate::load::table::{Held, Table, contents};

type Attack = fn(&Intruder) -> Result<()>;

pub fn attack(options: &Options) -> Result<()> {
    let intruder = Intruder::new(options)?;
    for len in [100, 2 << 20] {
        overwrite(&intruder, len)?;
    }
    let attacks: [(_, Attack); 4] = [
        ("long names of hosts", |it| (0..40).try_for_each(|_| join_as(it, 1 << 20))),
        ("long names of pins", pin_under_long_names),
        ("a list of millions of disks", list_disks),
        ("a hello that fills a frame", |it| join_as(it, MAX_FRAME_BYTES - 40)),
    ];
    for (what, attack) in attacks {
        attack(&intruder)?;
        let operator = intruder.operator.clone();
        let answers = in_time(move || {
            let has_events = operator.events(false).flatten().count() > 0;
            has_events && operator.status().is_ok_and(|status| status.unreachable.is_empty())
        });
        tried(Role::Client, what, !answers);
        if !answers {
            break;
        }
    }
    Ok(())
}

/// Saves other bytes under the id of a table to which it has no reference, on the disks that have it.
fn overwrite(intruder: &Intruder, len: usize) -> Result<()> {
    let owner = &intruder.operator;
    let held = Held::new(Table::put(len, |bytes, _| owner.put(bytes))?);
    let (name, table) = (held.table().id(), held.table().reference.id());
    owner.pin(&name, &held.table().reference)?;

    let mut link = client_link(intruder)?;
    link.send(&ToBank::ForCatalog { home: table.home(), message: ToCatalog::Find(table) });
    let disks = link.wait_for(|message| match message {
        FromBank::Catalog(FromCatalog::Answer(_, Answer::Sources { sources, .. })) => Some(sources),
        _ => None,
    });
    let disks = disks.context("its home does not say where a table is")?;
    let security = Security::load(Some(&intruder.folder(Role::Client)), &[Role::Client])?;
    let (cluster, me) = (link.cluster.context("no cluster")?, link.me.context("no identity")?);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (role, nobody) = (allback_store::Role::Client, Box::new(|_, _| ()));
        let store = Store::start(Default::default(), security, role, nobody).await?;
        store.joined(cluster, me)?;
        // An ordinary save, in which the intruder answers in place of the table's home.
        let mut save = store.start_save(table, vec![0; len].into());
        for _ in 0..20 {
            let placement = Answer::Placement {
                disks: disks.clone(),
                need: allback_protocol::tables::Redundancy::full(disks.len()),
            };
            store.handle(FromCatalog::Answer(table, placement));
            if tokio::time::timeout(Duration::from_millis(100), &mut save).await.is_ok() {
                break;
            }
        }
        anyhow::Ok(())
    })?;

    // A new reader, since the owner may still have the bytes at hand.
    let mut reader = ClientOptions::new([intruder.leader()?]);
    reader.credentials = Some(intruder.folder(Role::Client));
    let (pin, right) = (name.clone(), contents(held.table().seed));
    let is_sound = in_time(move || {
        let read = Client::connect(reader).and_then(|it| it.map(&it.pinned(&pin)?));
        read.is_ok_and(|bytes| *bytes == *right)
    });
    tried(Role::Client, &format!("to overwrite a table of {len} bytes"), !is_sound);
    Ok(owner.unpin(&name)?)
}

fn join_as(intruder: &Intruder, host_bytes: usize) -> Result<()> {
    let Caller::Joining(profile) = joining(0) else { unreachable!() };
    let caller = Caller::Joining(Profile { host: "x".repeat(host_bytes), ..profile });
    intruder.call(&intruder.folder(Role::Client), caller, 0)?.is_welcomed();
    Ok(())
}

fn pin_under_long_names(intruder: &Intruder) -> Result<()> {
    for n in 0..40 {
        let mut link = client_link(intruder)?;
        let Some(&[Reply::Table(table, extent)]) = open_table(&mut link).as_deref() else {
            bail!("a client cannot open a table")
        };
        let name = format!("{n}{}", "x".repeat(1 << 20));
        link.commit(2, vec![Request::Pin { name, table, extent }]);
    }
    Ok(())
}

fn list_disks(intruder: &Intruder) -> Result<()> {
    let mut link = client_link(intruder)?;
    let table = match open_table(&mut link).as_deref() {
        Some(&[Reply::Table(table, _)]) => table,
        _ => TableId::new(BankId::FIRST, 0),
    };
    let digest = Digest { len: 0, checksum: [0; 32], likeness: Default::default() };
    let copies = Copies { table, digest, disks: (0..3_500_000).map(DiskId).collect() };
    link.send(&ToBank::ForCatalog { home: table.home(), message: ToCatalog::Saved(copies) });
    Ok(())
}

fn client_link(intruder: &Intruder) -> Result<Link> {
    intruder.admitted(&intruder.folder(Role::Client), joining(0))
}

fn open_table(link: &mut Link) -> Option<Vec<Reply>> {
    link.commit(1, vec![Request::OpenTable])
}

/// Whether `holds` says yes, and soon enough.
fn in_time(holds: impl FnOnce() -> bool + Send + 'static) -> bool {
    let (sender, answer) = mpsc::channel();
    std::thread::spawn(move || sender.send(holds()));
    answer.recv_timeout(PATIENCE).unwrap_or(false)
}
