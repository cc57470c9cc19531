use allback_net::{DatagramReader, Datagrams, Security};
use allback_protocol::feed::{Changes, Fact, News, Version};
use allback_protocol::fleet::Member;
use allback_protocol::link::{LinkCommand, LinkEvent};
use allback_protocol::loan::Datagram;
use allback_protocol::message::{FromBank, Profile};
use allback_protocol::{BankId, ClusterId, codec};
use allback_store::{Options, Role};

use super::*;

const ME: WorkerId = WorkerId { bank: BankId::FIRST, serial: 0 };

/// Has `worker` join, and hear of `member`.
fn welcome(worker: &mut Worker, member: Member, now: Time) {
    worker.handle_timeout(now);
    let Some(LinkCommand::Dial(link, _)) = worker.poll_link() else { panic!("it does not dial") };
    let version = Version { origin: 0, change: 1 };
    let facts = vec![(version, Fact::Bucket(0, Some(member)))];
    let changes = vec![(ME.bank, Changes { version, facts, ..Changes::default() })];
    for message in [
        FromBank::Welcome { cluster: ClusterId(0), position: 0, worker: Some(ME) },
        FromBank::News(News { changes, ..News::default() }),
    ] {
        worker.handle_link(&LinkEvent::Frame(link, codec::encode(&message)), now);
    }
}

/// A loan's return would have a run count that has been told to stop. It leaves as a pong does.
#[tokio::test]
async fn an_identity_that_has_ended_sends_no_datagram() {
    let security = Security::load(None, &[]).unwrap();
    let socket = Datagrams::bind("127.0.0.1:0", security.clone()).await.unwrap();
    let (inbox, reader) = DatagramReader::new(socket.local_addr().to_string());
    let store = Store::start(Options::default(), security, Role::Client, Box::new(|_, _| ()));
    let (host, types) = Default::default();
    let own = Some(inbox.clone());
    let profile = Profile {
        nonce: 0,
        host,
        pid: 0,
        slots: 0,
        disk: None,
        inbox: own,
        types,
        memory: Default::default(),
    };
    let (bank, replicas) = (ME.bank, vec!["bank".into()]);
    let config =
        WorkerConfig { bank, replicas, cluster: None, profile, cores: 0, unsaved_bytes: 0 };
    let mailbox = Mailbox::new(socket.clone(), reader).unwrap();
    let identity = Identity::new(config, 0, store.await.unwrap(), Some(mailbox), None);
    let member = Member {
        id: ME,
        inbox: Some(inbox.clone()),
        takes_tasks: true,
        is_present: true,
        domain: None,
    };
    identity.visit(|state, now| welcome(&mut state.worker, member, now));

    let (mailbox, mut arrived) = (identity.mailbox().unwrap(), Vec::new());
    let mut is_answered = || {
        let ping = codec::encode(&Datagram::Ping(ME));
        identity.visit(|state, now| state.worker.loans().handle_datagram(&ping, now));
        socket.send(&inbox, b"that was all");
        arrived.clear();
        while !arrived.iter().any(|it| it == "that was all") {
            mailbox.wait(None);
            mailbox.collect(&mut arrived);
        }
        arrived.len() > 1
    };
    assert!(is_answered());
    identity.end();
    assert!(!is_answered());
}
