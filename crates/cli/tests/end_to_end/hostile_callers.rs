//! What a client or a watcher cannot do to a bank, whatever it sends.

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use allback::credential::Role;
use allback::limits::MAX_FRAME_BYTES;
use allback::{BankId, Client, ClientOptions, DiskId, TableId};
use allback_net::{Connection, Security, Service};
use allback_protocol::codec;
use allback_protocol::commit::{Commit, Contents, Refusal, Reply, Request};
use allback_protocol::message::{Caller, FromBank, Hello, Profile, Query, ToBank};
use allback_protocol::tables::{Copies, Digest, ToCatalog};
use tokio::runtime::Runtime;
use tokio::time::timeout;

use crate::harness::*;

const SMALL: &str = "--banks 1 --replicas 1 --workers 1 --tls";
const PING: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(40);

#[test]
fn a_hello_with_a_long_host_name_is_turned_away() {
    let turn = Turn::take();
    let up = Up::new(&turn, SMALL);
    for role in [Role::Client, Role::Worker] {
        for bytes in [1000, MAX_FRAME_BYTES - 40] {
            assert!(Link::join(&up, role, "x".repeat(bytes)).is_none(), "{role}, {bytes}");
        }
    }
    expect_answers(&up);
}

#[test]
fn a_commit_with_a_long_name_or_list_gets_its_sender_fenced() {
    let turn = Turn::take();
    let up = Up::new(&turn, SMALL);
    let extent = Default::default();
    let submit = |name: &str, type_name: &str| {
        let (name, type_name, (tables, likeness, payload)) =
            (name.into(), type_name.into(), Default::default());
        let kind = allback_protocol::kind::Kind(8);
        Request::Submit {
            patience_ms: None,
            name,
            type_name,
            kind,
            tables,
            likeness,
            payload,
            keeps_lemmas: false,
            parks: false,
            call: None,
            earliest: Vec::new(),
            extra_slots: 0,
            sticky: None,
            options: Default::default(),
        }
    };
    let long = "x".repeat(257);
    let commits = |table| {
        let references = vec![(table, extent); 200_000];
        let outer = Request::OpenTableWith(Contents { references, cleanup: None, job: None });
        [
            asking([Request::Pin { name: long.clone(), table, extent }]),
            asking([submit(&long, "task")]),
            asking([submit("job", &long)]),
            asking(vec![Request::OpenTable; 2000]),
            asking(vec![outer; 3]),
        ]
    };
    // Without credentials a client has the rights of a replica, and its commits are read only later.
    for role in [Role::Client, Role::Replica] {
        for n in 0..5 {
            let mut client = Link::join(&up, role, "client".into()).unwrap();
            let commit = commits(client.open(Request::OpenTable)).into_iter().nth(n).unwrap();
            assert!(client.commit(commit).is_none(), "{role}, commit {n}");
        }
    }
    expect_answers(&up);
}

#[test]
fn a_long_list_for_the_catalog_closes_its_link() {
    let turn = Turn::take();
    let up = Up::new(&turn, SMALL);
    let mut client = Link::join(&up, Role::Client, "client".into()).unwrap();
    let (table, digest) = (
        client.open(Request::OpenTable),
        Digest { len: 0, checksum: [0; 32], likeness: Default::default() },
    );
    let copies = Copies { table, digest, disks: (0..1000).map(DiskId).collect() };
    client.send(&[ToBank::ForCatalog { home: BankId::FIRST, message: ToCatalog::Saved(copies) }]);
    assert!(client.wait_for(|it| matches!(it, FromBank::Catalog(_)).then_some(())).is_none());
}

#[test]
fn a_client_fills_only_the_ids_that_it_has_reserved_and_makes_no_cycle() {
    let turn = Turn::take();
    let up = Up::new(&turn, SMALL);
    let mut client = Link::join(&up, Role::Client, "client".into()).unwrap();
    let reserve = |home| Request::ReserveIds { home: BankId(home), count: 1 };
    let [plain, id, other] = [Request::OpenTable, reserve(0), reserve(0)].map(|it| client.open(it));
    let within = |table| vec![(table, Default::default())];
    let fill = |table, inner| Request::Fill { table, references: within(inner), job: None };
    let outer =
        Request::OpenTableWith(Contents { references: within(id), cleanup: None, job: None });
    let pin = Request::Pin { name: "pin".into(), table: id, extent: Default::default() };
    for request in [fill(plain, plain), fill(id, id), fill(id, other), outer, pin] {
        let replies = client.commit(asking([request.clone()])).unwrap();
        assert_eq!(replies, [Reply::Refused(Refusal::NoSuchTable)], "{request:?}");
    }
    let replies = client.commit(asking([fill(id, plain), fill(other, id), reserve(99)])).unwrap();
    assert_eq!(replies, [Reply::Ok, Reply::Ok, Reply::Refused(Refusal::NoSuchBank)]);
}

#[test]
fn a_batch_of_explanations_holds_up_no_other_question() {
    const BATCH: usize = 2000;
    let turn = Turn::take();
    let up = Up::new(&turn, SMALL);
    let mut client = Link::join(&up, Role::Client, "client".into()).unwrap();
    let table = client.open(Request::OpenTable);
    for _ in 0..10 {
        let pin = |_| Request::Pin {
            name: fastrand::u64(..).to_string(),
            table,
            extent: Default::default(),
        };
        client.commit(asking((0..1000).map(pin))).unwrap();
    }
    let mut watcher = Link::call(&up, Role::Watcher, Caller::Reader).unwrap();
    let queries = std::iter::repeat_n(Query::Explain(table), BATCH).chain([Query::Directory]);
    watcher.send(&Vec::from_iter(queries.zip(0..).map(|(query, id)| ToBank::Query { id, query })));
    let mut next = || {
        watcher.wait_for(|it| if let FromBank::Answer { id, .. } = it { Some(id) } else { None })
    };
    let overtaken = (0..BATCH / 2).any(|_| next().unwrap() == BATCH as u64);
    assert!(overtaken, "the bank did nothing but explain");
}

#[test]
fn a_watcher_holds_neither_a_silent_link_nor_a_large_buffer() {
    let turn = Turn::take();
    let up = Up::new(&turn, SMALL);
    let Link { runtime, mut connection, .. } = Link::dial(&up, Role::Watcher);
    let closed = runtime.block_on(async { timeout(PATIENCE, connection.recv()).await });
    assert!(closed.is_ok_and(|frame| frame.is_err()), "it was not hung up on");

    // The bytes after a message are ignored.
    let mut watcher = Link::call(&up, Role::Watcher, Caller::Reader).unwrap();
    let question = codec::encode(&ToBank::Query { id: 0, query: Query::Directory });
    let padded = [&question[..], &[0; 1 << 20]].concat();
    _ = watcher.runtime.block_on(watcher.connection.send(&padded));
    assert!(watcher.wait_for(|it| matches!(it, FromBank::Answer { .. }).then_some(())).is_none());
}

#[test]
fn a_name_forges_no_line_on_a_terminal() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1");
    let forged = "a\x1b[2J\u{9b}2J\r\nRun `allback write-off`";
    let job = up.client().submit_json(forged, forged, "null").unwrap();
    let expect_plain = |command: &mut std::process::Command| {
        let text = run(command).stdout;
        assert!(text.contains("write-off"), "{text}");
        assert!(!text.contains(['\x1b', '\u{9b}', '\r']) && !text.contains("\nRun"), "{text:?}");
    };
    eventually("its type is missed", || up.run("status").stdout.contains("no worker knows"));
    expect_plain(&mut up.command("status"));
    expect_plain(up.command("status").arg(forged));
    expect_plain(up.command("explain").arg(forged));
    job.cancel().and_then(|()| job.wait()).unwrap();
    expect_plain(&mut up.command("events"));
    expect_plain(up.command("delete").arg(forged));
    let error = run(up.command("cancel").arg(forged)).stderr;
    assert!(error.contains("write-off") && !error.contains("\nRun"), "{error:?}");
}

fn asking(requests: impl IntoIterator<Item = Request>) -> Commit<'static> {
    Commit { requests: requests.into_iter().collect(), ..Commit::default() }
}

fn folder(up: &Up, role: Role) -> PathBuf {
    up.dir.join("credentials").join(role.name())
}

fn connect_as(up: &Up, role: Role) -> Client {
    let credentials = Some(folder(up, role));
    Client::connect(ClientOptions { credentials, ..ClientOptions::new(up.join.split(',')) })
        .unwrap()
}

fn expect_answers(up: &Up) {
    let (operator, (sender, outcome)) = (connect_as(up, Role::Operator), mpsc::channel());
    thread::spawn(move || sender.send(operator.put(vec![1]).is_ok() && operator.status().is_ok()));
    assert_eq!(outcome.recv_timeout(PATIENCE), Ok(true));
}

/// A link to the first bank's leader, on which a test says what it likes.
struct Link {
    runtime: Runtime,
    connection: Connection,
    commits: u64,
    sent_at: Instant,
}

impl Link {
    fn dial(up: &Up, role: Role) -> Link {
        let watcher = connect_as(up, Role::Watcher);
        let leader = || watcher.status().unwrap().banks.pop()?.leader;
        let leader = std::iter::repeat_with(leader).flatten().next().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let security = Security::load(Some(&folder(up, role)), &[role]).unwrap();
        let connection = runtime.block_on(allback_net::connect(&leader, Service::Bank, &security));
        Link { connection: connection.unwrap(), runtime, commits: 0, sent_at: Instant::now() }
    }

    fn call(up: &Up, role: Role, caller: Caller) -> Option<Link> {
        let mut link = Link::dial(up, role);
        link.send(&[ToBank::Hello(Hello {
            cluster: None,
            bank: BankId::FIRST,
            position: 0,
            caller,
        })]);
        link.wait_for(|it| matches!(it, FromBank::Welcome { .. }).then_some(()))?;
        Some(link)
    }

    fn join(up: &Up, role: Role, host: String) -> Option<Link> {
        let (nonce, (disk, inbox, types)) = (fastrand::u64(..), Default::default());
        let profile = Profile {
            nonce,
            host,
            pid: 0,
            slots: 0,
            disk,
            inbox,
            types,
            memory: Default::default(),
        };
        Link::call(up, role, Caller::Joining(profile))
    }

    fn send(&mut self, messages: &[ToBank]) {
        let frames = Vec::from_iter(messages.iter().map(codec::encode));
        _ = self.runtime.block_on(self.connection.split().1.send(&frames));
        self.sent_at = Instant::now();
    }

    /// The first message of which `pick` makes something, unless the link ends.
    fn wait_for<T>(&mut self, pick: impl Fn(FromBank) -> Option<T>) -> Option<T> {
        let began = Instant::now();
        loop {
            assert!(began.elapsed() < PATIENCE, "the bank neither answers nor hangs up");
            let next = async { timeout(PING, self.connection.recv()).await };
            let frame = self.runtime.block_on(next);
            if self.sent_at.elapsed() >= PING {
                self.send(&[ToBank::Ping]);
            }
            if let Ok(frame) = frame
                && let Some(picked) = pick(codec::decode(&frame.ok()?).unwrap())
            {
                return Some(picked);
            }
        }
    }

    fn commit(&mut self, commit: Commit) -> Option<Vec<Reply>> {
        self.commits += 1;
        self.send(&[ToBank::Commit { seq: self.commits, commit: &codec::encode(&commit) }]);
        self.wait_for(
            |it| if let FromBank::Receipt { replies, .. } = it { Some(replies) } else { None },
        )
    }

    /// The first table that a request gives.
    fn open(&mut self, request: Request) -> TableId {
        match &self.commit(asking([request])).unwrap()[0] {
            Reply::Table(table, _) => *table,
            Reply::Tables(tables) => tables[0].0,
            other => panic!("{other:?}"),
        }
    }
}
