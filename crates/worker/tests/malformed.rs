//! A message that cannot be decoded is logged. Its sender will repeat it, and in silence that is a hang
//! that nobody can explain.

use std::fs;

use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::message::{FromBank, Profile};
use allback_protocol::{BankId, ClusterId, WorkerId, codec};
use allback_worker::{Worker, WorkerConfig};
use bytes::Bytes;

const NOW: Time = Time::ZERO;
const NOISE: Bytes = Bytes::from_static(&[0xff; 20]);

/// A worker that has joined, and its link to the leader.
fn joined() -> (Worker, LinkId) {
    let (bank, (host, disk, inbox, types)) = (BankId::FIRST, Default::default());
    let profile = Profile {
        nonce: 1,
        host,
        pid: 1,
        slots: 1,
        disk,
        inbox,
        types,
        memory: Default::default(),
    };
    let replicas = vec!["leader:7400".into()];
    let mut worker = Worker::new(WorkerConfig {
        bank,
        replicas,
        cluster: None,
        profile,
        cores: 1,
        unsaved_bytes: 0,
    });
    worker.handle_timeout(NOW);
    let Some(LinkCommand::Dial(link, _)) = worker.poll_link() else { panic!("it did not dial") };
    let id = WorkerId { bank, serial: 0 };
    let welcome = FromBank::Welcome { cluster: ClusterId(1), position: 1, worker: Some(id) };
    worker.handle_link(&LinkEvent::Frame(link, codec::encode(&welcome)), NOW);
    (worker, link)
}

fn log_of(work: impl FnOnce()) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    let logger = tracing_subscriber::fmt().with_writer(file.reopen().unwrap()).finish();
    tracing::subscriber::with_default(logger, work);
    fs::read_to_string(file).unwrap()
}

#[test]
fn a_worker_says_what_it_could_not_read_and_from_whom() {
    let (mut worker, link) = joined();
    let log = log_of(|| worker.loans().handle_datagram(&NOISE, NOW));
    assert!(log.contains("malformed") && log.contains("another worker"), "{log}");
    let log = log_of(|| worker.handle_link(&LinkEvent::Frame(link, NOISE), NOW));
    assert!(log.contains("malformed") && log.contains("leader:7400"), "{log}");
}
