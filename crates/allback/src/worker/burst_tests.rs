//! A burst, with a worker's real state and encoded tasks.

use allback_protocol::commit::Commit;
use allback_protocol::link::{LinkCommand, LinkEvent, Time};
use allback_protocol::mark::Mark;
use allback_protocol::message::{FromBank, Profile, ToBank};
use allback_protocol::task::{Kind, Label};
use allback_protocol::{AccountId, BankId, ClusterId, WorkerId, codec};
use allback_worker::{Effects, Worker, WorkerConfig};

use crate::run_state::burst::Burst;
use crate::run_state::stack::Stack;

#[test]
fn the_results_of_a_burst_do_not_pass_for_those_of_the_canceller_that_ends_it() {
    let (bank, now, (host, disk, inbox, types, memory)) =
        (BankId::FIRST, Time::ZERO, Default::default());
    let profile = Profile { nonce: 1, host, pid: 1, slots: 1, disk, inbox, types, memory };
    let replicas = vec!["leader:7400".into()];
    let mut worker = Worker::new(WorkerConfig {
        bank,
        replicas,
        cluster: None,
        profile,
        cores: 1,
        unsaved_bytes: 0,
    });
    worker.handle_timeout(now);
    let Some(LinkCommand::Dial(link, _)) = worker.poll_link() else { panic!("it did not dial") };
    let (job, scope, kind) = (AccountId::new(bank, 0), AccountId::new(bank, 1), Kind(0));
    let (depth, priority, family, extra_slots) = Default::default();
    let label = Label {
        scope: Some(scope),
        depth,
        priority,
        family,
        extra_slots,
        ..Label::first(job, kind)
    };
    for message in [
        FromBank::Welcome {
            cluster: ClusterId(1),
            position: 1,
            worker: Some(WorkerId { bank, serial: 0 }),
        },
        FromBank::Deliveries { first: 0, tasks: vec![label.into()] },
    ] {
        worker.handle_link(&LinkEvent::Frame(link, codec::encode(&message)), now);
    }

    let (mut burst, mut children) = (Burst::default(), Stack::default());
    burst.begin(worker.start(now).unwrap(), Some(label));
    let child = crate::DynamicTask::json("child", "0");
    let encode =
        |payload: &mut _, tables: &mut _| crate::payload::encode_task(&child, payload, tables);
    children.push(kind, 1, encode, |_| Ok(())).unwrap();
    let emit = |cancels| Effects {
        emitted: vec![crate::payload::encode_result(&0).unwrap()],
        cancels,
        ..Effects::default()
    };
    burst.advance(&label, Mark::ZERO, &mut emit(false), &mut children).unwrap();
    burst.finish(&mut emit(true), &mut worker, now);

    worker.handle_timeout(worker.commit_at());
    let mut ranges = Vec::new();
    while let Some(command) = worker.poll_link() {
        if let LinkCommand::Send(_, frame) = command
            && let Ok(ToBank::Commit { commit, .. }) = codec::decode(&frame)
        {
            let Commit { reports, .. } = codec::decode(commit).unwrap();
            ranges.extend(
                reports.into_iter().flat_map(|it| it.of_cancellers).map(|it| (it.start, it.end)),
            );
        }
    }
    assert_eq!(ranges, [(1, 2)]);
}
