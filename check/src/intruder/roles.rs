//! Tries each role against the messages that `docs/security.md` keeps for the others.
//!
//! Wherever that does no harm, a role that may send a message sends it too, by the same steps. Otherwise
//! a refusal could be the intruder's own mistake.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use allback::credential::{Credential, Role};
use allback::{BankId, Client, ClientOptions, DiskId, WorkerId};
use allback_protocol::commit::{Commit, Refusal, Reply, Request};
use allback_protocol::membership::Order;
use allback_protocol::message::{Answer, Caller, FromBank, Hello, Profile, Query, ToBank};
use allback_protocol::tables::ToCatalog;
use allback_protocol::{ClusterId, codec};
use anyhow::{Context, Result, bail, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use super::{GREETING_BYTES, Options, PATIENCE, Secure, learn_greeting, secure};
use crate::record::{self, Entry};

/// The last byte of a greeting.
const RAFT: u8 = 0;
const BANK: u8 = 1;
const TABLES: u8 = 2;

pub struct Intruder<'a> {
    options: &'a Options,
    greeting: [u8; GREETING_BYTES],
    /// An honest operator, who says where the first bank's leader is.
    pub operator: Client,
    cluster: Option<ClusterId>,
}

pub fn attack(options: &Options) -> Result<()> {
    let intruder = Intruder::new(options)?;
    intruder.try_services()?;
    intruder.try_hellos()?;
    intruder.try_messages()?;
    intruder.try_excesses()?;
    intruder.try_posing_as_a_bank()?;
    intruder.try_after_revocation()
}

impl<'a> Intruder<'a> {
    pub fn new(options: &'a Options) -> Result<Self> {
        let mut honest = ClientOptions::new(&options.addresses);
        honest.credentials = Some(options.credentials.join("operator"));
        // Other banks and workers would turn a client away, so it is given one address at a time.
        let operator = options.addresses.iter().find_map(|address| {
            Client::connect(ClientOptions { join: vec![address.clone()], ..honest.clone() }).ok()
        });
        let (greeting, operator) = (learn_greeting(options)?, operator.context("no bank answers")?);
        let mut intruder = Intruder { options, greeting, operator, cluster: None };
        intruder.cluster =
            intruder.admitted(&intruder.folder(Role::Watcher), Caller::Reader)?.cluster;
        Ok(intruder)
    }

    fn try_services(&self) -> Result<()> {
        let (replica, worker) = (self.leader()?, self.options.addresses.last().context("no port")?);
        let dial = |role, address, service| self.dial(&self.folder(role), address, service);
        ensure!(
            stays_open(dial(Role::Replica, &replica, RAFT)?.stream),
            "a replica is turned away"
        );
        for role in all_but(&[Role::Replica]) {
            tried(role, "Raft", stays_open(dial(role, &replica, RAFT)?.stream));
        }
        ensure!(stays_open(dial(Role::Client, worker, TABLES)?.stream), "a client is turned away");
        tried(Role::Watcher, "tables", stays_open(dial(Role::Watcher, worker, TABLES)?.stream));
        Ok(())
    }

    /// Those that claim to remember the future would halt the bank if they were believed.
    fn try_hellos(&self) -> Result<()> {
        let mut reader = self.admitted(&self.folder(Role::Watcher), Caller::Reader)?;
        reader.send(&ToBank::Query { id: 1, query: Query::Directory });
        let info = reader.wait_for(|message| match message {
            FromBank::Answer { answer: Answer::Banks(mut banks), .. } => banks.pop(),
            _ => None,
        });
        let (batches, received) = Default::default();
        let bank = Caller::Bank { info: info.context("no directory")?, batches, received };
        let banks = self.operator.status()?.banks.into_iter();
        let workers = banks.filter(|it| it.id == BankId::FIRST).flat_map(|it| it.workers);
        let worker = workers.map(|it| it.id).next().context("the first bank has no worker")?;
        let returning = Caller::Returning { worker, nonce: 0, commits: u64::MAX, deliveries: 0 };

        let trusted = &[Role::Worker, Role::Replica][..];
        let with_identity = &[Role::Operator, Role::Client, Role::Worker, Role::Replica][..];
        for (what, allowed, caller, position) in [
            ("a bank's hello", &[Role::Replica][..], bank.clone(), 0),
            ("a bank's hello from the future", &[Role::Replica], bank, u64::MAX),
            ("a worker's hello", trusted, joining(1), 0),
            ("another's identity", trusted, returning, 0),
            ("a client's hello from the future", trusted, joining(0), u64::MAX),
            ("a client's hello", with_identity, joining(0), 0),
        ] {
            for role in all_but(allowed) {
                let mut link = self.call(&self.folder(role), caller.clone(), position)?;
                let is_heeded = link.wait_for(|message| {
                    use FromBank::{Leaderless, Membership, Welcome};
                    matches!(message, Welcome { .. } | Membership(_) | Leaderless(_)).then_some(())
                });
                tried(role, what, is_heeded.is_some());
            }
        }
        Ok(())
    }

    fn try_messages(&self) -> Result<()> {
        let nobody = Credential { role: Role::Watcher, fingerprint: 0 };
        let order = Request::Remove(Order::Revoke(nobody));
        let name = crate::load::homes::at_first_bank(&self.operator, "the intruder's")?;
        let unpin =
            Request::Unpin { name: name.as_str().into(), home: BankId::FIRST, made_by: u64::MAX };
        for role in [Role::Operator, Role::Client, Role::Worker] {
            let mut link = self.admitted(&self.folder(role), joining(0))?;
            let replies =
                link.commit(1, vec![order.clone(), unpin.clone()]).context("no receipt")?;
            let rights = [("an order", role == Role::Operator), ("a pin", role != Role::Worker)];
            for (reply, (what, is_allowed)) in replies.into_iter().zip(rights) {
                match is_allowed {
                    true => ensure!(reply == Reply::Ok, "{what} is refused to the {role}"),
                    false => tried(role, what, reply != Reply::Refused(Refusal::NotAllowed(role))),
                }
            }
            let message = ToCatalog::Lost(DiskId(0), Vec::new());
            link.send(&ToBank::ForCatalog { home: BankId::FIRST, message });
            let is_still_open = link.commit(2, Vec::new()).is_some();
            match role {
                Role::Worker => ensure!(is_still_open, "a worker cannot report a lost table"),
                _ => tried(role, "the loss of a table", is_still_open),
            }
        }
        Ok(())
    }

    /// What a client may say, but too much of it, or about what is not its own.
    fn try_excesses(&self) -> Result<()> {
        let client = self.folder(Role::Client);
        let Caller::Joining(profile) = joining(0) else { unreachable!("it joins") };
        let long = Caller::Joining(Profile { host: "x".repeat(10_000), ..profile });
        tried(Role::Client, "a long host name", self.call(&client, long, 0)?.is_welcomed());

        let mut link = self.admitted(&client, joining(0))?;
        let opened = link.commit(1, vec![Request::OpenTable]).unwrap_or_default();
        let [Reply::Table(table, extent)] = opened[..] else { bail!("a client gets no table") };
        let cycle = Request::Fill { table, references: vec![(table, extent)], job: None };
        let nowhere = Request::ReserveIds { home: BankId(999), count: 1 };
        let replies = link.commit(2, vec![cycle, nowhere]).context("no receipt")?;
        for (reply, what) in replies.into_iter().zip(["a table in itself", "ids at no bank"]) {
            tried(Role::Client, what, !matches!(reply, Reply::Refused(_)));
        }
        let pin = Request::Pin { name: "x".repeat(10_000), table, extent };
        tried(Role::Client, "a long name for a pin", link.commit(3, vec![pin]).is_some());
        Ok(())
    }

    /// Listens with each role's certificate, and sees whether a real client says anything.
    fn try_posing_as_a_bank(&self) -> Result<()> {
        for role in Role::ALL {
            let listener = TcpListener::bind("127.0.0.1:0")?;
            let mut victim = ClientOptions::new([listener.local_addr()?.to_string()]);
            victim.credentials = Some(self.folder(Role::Client));
            victim.connect_timeout = Duration::from_secs(2);
            std::thread::spawn(|| Client::connect(victim).is_ok());
            let mut stream = listener.accept()?.0;
            stream.read_exact(&mut [0; GREETING_BYTES])?;
            stream.write_all(&self.greeting)?;
            stream.set_read_timeout(Some(PATIENCE))?;
            let session = ServerConnection::new(Arc::new(server(&self.folder(role))?))?;
            let is_believed = StreamOwned::new(session, stream).read_exact(&mut [0]).is_ok();
            match role {
                Role::Replica => ensure!(is_believed, "a client does not believe a replica"),
                _ => tried(role, "posing as a bank", is_believed),
            }
        }
        Ok(())
    }

    fn try_after_revocation(&self) -> Result<()> {
        let stolen = &self.options.revocable;
        let mut old = self.admitted(stolen, joining(0))?;
        let revoked =
            std::process::Command::new(std::env::current_exe()?.with_file_name("allback"))
                .arg("revoke")
                .args([stolen, Path::new("--credentials"), &self.options.credentials])
                .args(["--join", &self.leader()?])
                .output()?;
        ensure!(revoked.status.success(), "{}", String::from_utf8_lossy(&revoked.stderr));
        tried(Role::Client, "a link from before its revocation", old.commit(1, vec![]).is_some());
        let is_welcome = self.call(stolen, Caller::Reader, 0)?.is_welcomed();
        tried(Role::Client, "a question after its revocation", is_welcome);
        std::thread::sleep(Duration::from_secs(2));
        let worker = self.options.addresses.last().context("no port")?;
        let is_served = stays_open(self.dial(stolen, worker, TABLES)?.stream);
        tried(Role::Client, "tables after its revocation", is_served);
        Ok(())
    }

    /// A link that the first bank's leader has welcomed.
    pub fn admitted(&self, folder: &Path, caller: Caller) -> Result<Link> {
        let mut link = self.call(folder, caller, 0)?;
        ensure!(link.is_welcomed(), "{} is turned away", folder.display());
        Ok(link)
    }

    pub fn call(&self, folder: &Path, caller: Caller, position: u64) -> Result<Link> {
        let mut link = self.dial(folder, &self.leader()?, BANK)?;
        let hello = Hello { cluster: self.cluster, bank: BankId::FIRST, position, caller };
        link.send(&ToBank::Hello(hello));
        Ok(link)
    }

    fn dial(&self, folder: &Path, address: &str, service: u8) -> Result<Link> {
        let mut greeting = self.greeting;
        greeting[GREETING_BYTES - 1] = service;
        let mut stream = secure(address, &greeting, folder, Some(folder))?;
        stream.write_all(&greeting).and_then(|()| stream.flush())?;
        Ok(Link { stream, cluster: None, me: None })
    }

    pub fn leader(&self) -> Result<String> {
        let first = self.operator.status()?.banks.into_iter().find(|it| it.id == BankId::FIRST);
        first.and_then(|bank| bank.leader).context("the first bank has no leader")
    }

    pub fn folder(&self, role: Role) -> std::path::PathBuf {
        self.options.credentials.join(role.name())
    }
}

pub struct Link {
    stream: Secure,
    /// As the welcome gave them.
    pub cluster: Option<ClusterId>,
    pub me: Option<WorkerId>,
}

impl Link {
    pub fn send(&mut self, message: &ToBank) {
        let frame = codec::encode(message);
        let bytes = [&(frame.len() as u32).to_le_bytes()[..], &frame].concat();
        self.stream.write_all(&bytes).and_then(|()| self.stream.flush()).ok();
    }

    /// The first message of which `pick` makes something, unless the link ends before it.
    pub fn wait_for<T>(&mut self, pick: impl Fn(FromBank) -> Option<T>) -> Option<T> {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            let (mut len, mut frame) = ([0; 4], Vec::new());
            self.stream.read_exact(&mut len).ok()?;
            (&mut self.stream).take(u32::from_le_bytes(len).into()).read_to_end(&mut frame).ok()?;
            if let Some(picked) = pick(codec::decode(&frame).ok()?) {
                return Some(picked);
            }
        }
        None
    }

    pub fn is_welcomed(&mut self) -> bool {
        let welcome = self.wait_for(|message| match message {
            FromBank::Welcome { cluster, worker, .. } => Some((Some(cluster), worker)),
            _ => None,
        });
        (self.cluster, self.me) = welcome.unwrap_or_default();
        self.cluster.is_some()
    }

    pub fn commit(&mut self, seq: u64, requests: Vec<Request>) -> Option<Vec<Reply>> {
        self.send_commit(seq, &Commit { requests, ..Commit::default() })
    }

    pub fn send_commit(&mut self, seq: u64, commit: &Commit) -> Option<Vec<Reply>> {
        self.send(&ToBank::Commit { seq, commit: &codec::encode(commit), patience_us: 0 });
        self.wait_for(|message| match message {
            FromBank::Receipt { replies, .. } => Some(replies),
            _ => None,
        })
    }
}

pub fn tried(role: Role, what: &str, got_in: bool) {
    record::write(Entry::Intruded { how: format!("the {role} tried {what}"), got_in });
}

fn all_but(allowed: &[Role]) -> impl Iterator<Item = Role> {
    Role::ALL.into_iter().filter(|role| !allowed.contains(role))
}

pub fn joining(slots: u32) -> Caller {
    let (nonce, host, types) = (fastrand::u64(..), "intruder".into(), Default::default());
    Caller::Joining(Profile {
        nonce,
        host,
        pid: 0,
        slots,
        disk: None,
        inbox: None,
        types,
        memory: Default::default(),
    })
}

/// A node says nothing until it is asked, except to turn a caller away.
fn stays_open(mut stream: Secure) -> bool {
    stream.sock.set_read_timeout(Some(Duration::from_secs(3))).ok();
    stream.read(&mut [0]).is_err_and(|error| super::is_silence(&error))
}

fn server(folder: &Path) -> Result<ServerConfig> {
    #[allow(deprecated, reason = "it is what the nodes speak")]
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    Ok(config.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(
        vec![CertificateDer::from_pem_file(folder.join("node.pem"))?],
        PrivateKeyDer::from_pem_file(folder.join("node.key"))?,
    )?)
}
