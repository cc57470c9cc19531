//! Tells a bank's replicas that the disk of one of them is gone for good.

use std::time::{Duration, Instant};

use allback_consensus::{Declaration, Seat};
use allback_net::{Hub, Security, Service};
use allback_protocol::BankId;
use allback_protocol::credential::Role;
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId};
use allback_protocol::wait::{Need, Wait};

use crate::{Error, GoneOptions, turns};

/// How long a replica gets to answer.
const PATIENCE: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(200);
/// How long the bank gets to choose a leader, and then a spare to take the seat.
const LEADER_TIMEOUT: Duration = Duration::from_secs(15);
const SPARE_TIMEOUT: Duration = Duration::from_secs(5);

/// What has become of the seat. Either way, the bank has a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Succession {
    /// A spare has it, or a replica at the same address.
    Taken,
    /// No spare has caught up yet. The first that does will have it.
    Vacant,
}

/// Declares a replica's disk gone, and waits until the bank goes on without it.
pub fn declare_gone(options: &GoneOptions) -> Result<Succession, Error> {
    let security = Security::load(options.credentials.as_deref(), &[Role::Replica])?;
    turns::runtime()?.block_on(async {
        let mut hub = Hub::new(Service::Consensus, security);
        let (bank, address) = (BankId(options.bank), &options.address);
        let (began, mut vacant_since, mut links) = (Instant::now(), None, 0..);
        let mut had_seat = false;
        loop {
            let seats = tell_all(&mut hub, options, &mut links).await;
            // Anybody may listen at the address of a replica that is gone.
            if let Some(refusal) = hub.take_refusal().filter(|_| seats.is_empty()) {
                return Err(refusal.into());
            } else if had_seat && seats.contains(&Seat::Filled) {
                return Ok(Succession::Taken);
            } else if seats.contains(&Seat::Answers) || seats.contains(&Seat::Filled) {
                return Err(Error::NotGone(address.clone()));
            } else if seats.contains(&Seat::Vacant) {
                if vacant_since.get_or_insert_with(Instant::now).elapsed() > SPARE_TIMEOUT {
                    return Ok(Succession::Vacant);
                }
            } else if seats.contains(&Seat::NoneThere) {
                return had_seat.then_some(Succession::Taken).ok_or(Error::NoSeat(address.clone()));
            } else if began.elapsed() > LEADER_TIMEOUT {
                let needs = seats.into_iter().filter_map(|seat| match seat {
                    Seat::NoLeader { need, .. } => need,
                    _ => None,
                });
                let need = needs.max().unwrap_or(Need::AnyReplica(options.peers.clone()));
                return Err(Error::Leaderless(Box::new(Wait::of_bank(bank, need))));
            }
            had_seat |= seats
                .iter()
                .any(|it| matches!(it, Seat::Vacant | Seat::NoLeader { has_seat: true, .. }));
            tokio::time::sleep(ASK_EVERY).await;
        }
    })
}

/// What each replica that answers in time says of the seat.
async fn tell_all(
    hub: &mut Hub,
    options: &GoneOptions,
    numbers: &mut impl Iterator<Item = u64>,
) -> Vec<Seat> {
    let declaration = Declaration { bank: BankId(options.bank), address: options.address.clone() };
    let mut unanswered = Vec::new();
    for (peer, link) in options.peers.iter().zip(numbers.map(LinkId::Dialed)) {
        hub.execute(LinkCommand::Dial(link, peer.clone()));
        hub.execute(LinkCommand::Send(link, declaration.encode()));
        unanswered.push(link);
    }
    let (mut seats, deadline) = (Vec::new(), tokio::time::Instant::now() + PATIENCE);
    while !unanswered.is_empty()
        && let Ok(event) = tokio::time::timeout_at(deadline, hub.next()).await
    {
        let link = event.link();
        match event {
            LinkEvent::Frame(_, frame) => seats.extend(Seat::decode(&frame)),
            LinkEvent::Progress(_) | LinkEvent::Sound(_) => continue,
            LinkEvent::Closed(_) => {}
        }
        unanswered.retain(|&other| other != link);
        hub.execute(LinkCommand::Close(link));
    }
    unanswered.into_iter().for_each(|link| hub.execute(LinkCommand::Close(link)));
    seats
}
