//! A client that speaks of a table which is not its own.

use std::time::{Duration, Instant};

use allback::credential::Role;
use allback::{BankId, DiskId, TableId};
use allback_net::{Connection, Security, Service};
use allback_protocol::codec::{decode, encode};
use allback_protocol::commit::{Commit, Reply, Request};
use allback_protocol::message::{Caller, FromBank, Hello, Profile, ToBank};
use allback_protocol::tables::{Answer, Copies, Digest, FromCatalog, Likeness, ToCatalog};
use tokio::time::timeout;

use crate::harness::*;

#[test]
fn only_its_putter_says_which_bytes_a_table_has() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1 --tls");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let mut putter = join(&up).await;
        let open = encode(&Commit { requests: vec![Request::OpenTable], ..Commit::default() });
        let opened = |message: FromBank| match message {
            FromBank::Receipt { replies, .. } => Some(replies),
            _ => None,
        };
        let replies = ask(&mut putter, &ToBank::Commit { seq: 1, commit: &open }, opened).await;
        let Some([Reply::Table(table, _)]) = replies.as_deref() else { panic!("{replies:?}") };
        let disk = find_disk(&mut putter, *table).await;
        let copies = |byte| {
            let digest = Digest { len: 1, checksum: [byte; 32], likeness: Likeness([0; 16]) };
            Copies { table: *table, digest, disks: vec![disk] }
        };
        let saved = |byte| ToBank::ForCatalog {
            home: BankId::FIRST,
            message: ToCatalog::Saved(copies(byte)),
        };

        // Once the commit is answered, all that came before it has been through the log.
        let forge = async {
            let mut forger = join(&up).await;
            forger.send(&encode(&saved(2))).await.unwrap();
            let commit = encode(&Commit::default());
            let is_over = |it: FromBank| {
                matches!(it, FromBank::Receipt { .. } | FromBank::Fenced).then_some(())
            };
            ask(&mut forger, &ToBank::Commit { seq: 1, commit: &commit }, is_over).await
        };
        tokio::select! {
            _ = forge => {}
            _ = ask(&mut putter, &ToBank::Ping, |_| None::<()>) => panic!("the putter was cut off"),
        }
        let answer = |message: FromBank| match message {
            FromBank::Catalog(FromCatalog::Answer(_, answer)) => Some(answer),
            _ => None,
        };
        assert_eq!(ask(&mut putter, &saved(1), answer).await, Some(Answer::Recorded));
    });
}

async fn find_disk(putter: &mut Connection, table: TableId) -> DiskId {
    let digest = Digest { len: 1, checksum: [1; 32], likeness: Likeness([0; 16]) };
    let message = ToCatalog::Place { table, digest, covered: Vec::new(), avoid: Vec::new() };
    let first = |message: FromBank| match message {
        FromBank::Catalog(FromCatalog::Answer(_, Answer::Placement { disks, .. })) => {
            disks.first().map(|disk| disk.id)
        }
        _ => None,
    };
    ask(putter, &ToBank::ForCatalog { home: BankId::FIRST, message }, first).await.unwrap()
}

async fn join(up: &Up) -> Connection {
    let security = Security::load(Some(&up.dir.join("credentials")), &[Role::Client]).unwrap();
    let mut link = allback_net::connect(&up.join, Service::Bank, &security).await.unwrap();
    let (nonce, (host, disk, inbox, types)) = (fastrand::u64(..), Default::default());
    let caller = Caller::Joining(Profile {
        nonce,
        host,
        pid: 0,
        slots: 0,
        disk,
        inbox,
        types,
        memory: Default::default(),
    });
    let hello = ToBank::Hello(Hello { cluster: None, bank: BankId::FIRST, position: 0, caller });
    let is_welcome = |it: FromBank| matches!(it, FromBank::Welcome { .. }).then_some(());
    ask(&mut link, &hello, is_welcome).await.expect("a client may join");
    link
}

/// Sends `message`, and keeps its lease until `pick` makes something of an answer, or the link ends.
async fn ask<T>(
    link: &mut Connection,
    message: &ToBank<'_>,
    pick: impl Fn(FromBank) -> Option<T>,
) -> Option<T> {
    link.send(&encode(message)).await.ok()?;
    let began = Instant::now();
    loop {
        assert!(began.elapsed() < Duration::from_secs(30), "the bank does not answer");
        let answers = async {
            loop {
                if let Some(picked) = pick(decode(&link.recv().await.ok()?).unwrap()) {
                    return Some(picked);
                }
            }
        };
        match timeout(Duration::from_millis(200), answers).await {
            Ok(outcome) => return outcome,
            // A home is silent while it has yet to hear of a disk, so a putter repeats its question.
            Err(_) if matches!(message, ToBank::ForCatalog { .. }) => {
                link.send(&encode(&ToBank::Ping)).await.ok()?;
                link.send(&encode(message)).await.ok()?
            }
            Err(_) => link.send(&encode(&ToBank::Ping)).await.ok()?,
        }
    }
}
