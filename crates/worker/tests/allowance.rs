//! How much a new worker may leave unsaved.

use allback_protocol::feed::News;
use allback_protocol::fleet::Inbox;
use allback_protocol::link::{LinkCommand, LinkEvent, Time};
use allback_protocol::message::{FromBank, Profile};
use allback_protocol::{BankId, ClusterId, WorkerId, codec};
use allback_worker::{Event, Put, UNSAVED_BYTES, Worker, WorkerConfig};

const NOW: Time = Time::ZERO;

#[test]
fn a_put_before_the_first_news_waits_for_that_and_not_for_the_disks() {
    let (bank, (host, disk, types, memory)) = (BankId::FIRST, Default::default());
    let inbox = Some(Inbox { address: "127.0.0.1:7401".into(), secret: [0; 16] });
    let profile = Profile { nonce: 1, host, pid: 1, slots: 1, disk, inbox, types, memory };
    let (replicas, cluster, unsaved_bytes) = (vec!["leader:7400".into()], None, UNSAVED_BYTES);
    let mut worker =
        Worker::new(WorkerConfig { bank, replicas, cluster, profile, cores: 1, unsaved_bytes });
    worker.handle_timeout(NOW);
    let Some(LinkCommand::Dial(link, _)) = worker.poll_link() else { panic!("it did not dial") };
    let tell = |worker: &mut Worker, message| {
        worker.handle_link(&LinkEvent::Frame(link, codec::encode(&message)), NOW)
    };
    let id = Some(WorkerId { bank, serial: 0 });
    tell(&mut worker, FromBank::Welcome { cluster: ClusterId(1), position: 1, worker: id });
    let put = |worker: &mut Worker| worker.puts().unsaved_table(vec![0; 1 << 20].into(), NOW);
    assert!(matches!(put(&mut worker), Put::NeedsAllowance));

    let ticket = worker.puts().await_allowance();
    let mut is_answered_after = |domains_per_worker| {
        tell(&mut worker, FromBank::News(News { domains_per_worker, ..News::default() }));
        let mut events = std::iter::from_fn(|| worker.poll_event());
        events.any(|event| matches!(event, Event::Answered(it, _) if it == ticket))
    };
    assert!(!is_answered_after(None));
    assert!(is_answered_after(Some(1.0)));
    assert!(matches!(put(&mut worker), Put::NeedsReservedId), "it fits now");
}
