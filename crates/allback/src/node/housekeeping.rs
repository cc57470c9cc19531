//! What a node does now and then: it reports its table bytes, and looks for a bank that has moved.

use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::BankId;
use allback_protocol::message::{Answer, Query};
use allback_protocol::tables::Usage;
use tokio::task::JoinSet;

use super::starvation::Starvation;
use super::{Banks, Identity, Node, Post, Queries, Urgency, patience_with_own_bank};

/// The least time between two [beats](Identity::beat).
const BEAT: Duration = Duration::from_millis(200);
/// How often the bank is told of a change in the table bytes held.
const USAGE_INTERVAL: Duration = Duration::from_millis(500);
/// How often a node that cannot reach its bank asks the others whether it has moved,
/// or was removed.
const LOST_INTERVAL: Duration = Duration::from_secs(3);
/// It first asks this long after it last had a lease, since the workers of a removed bank may be all
/// that a job has.
const FIRST_LOOK: Duration = Duration::from_millis(400);

pub(super) struct Housekeeping {
    usage: Option<Usage>,
    starvation: Starvation,
    beat_at: Instant,
    looked_at: Instant,
    /// When to ask the others, unless its own is heard from before.
    ask_at: Instant,
    /// Stays open for as long as its own bank is silent, and so follows the first bank if that moves.
    banks: Option<Banks>,
    asking: JoinSet<()>,
    /// Until when it asks no others, if replicas of its own bank have answered since it last had a lease.
    waits_until: Option<Instant>,
}

impl Housekeeping {
    pub fn new() -> Self {
        Housekeeping {
            usage: None,
            starvation: Starvation::default(),
            beat_at: Instant::now(),
            looked_at: Instant::now(),
            ask_at: Instant::now() + LOST_INTERVAL,
            banks: None,
            asking: JoinSet::new(),
            waits_until: None,
        }
    }

    pub fn run(&mut self, node: &Node, identity: &Arc<Identity>, post: &mut Post) {
        if self.beat_at.elapsed() >= BEAT {
            self.beat_at = Instant::now();
            identity.beat.notify_waiters();
        }
        let since = self.looked_at.elapsed();
        if since < USAGE_INTERVAL {
            return;
        }
        self.looked_at += since;
        let (usage, neighbours) = (node.store.usage(), node.store.neighbours());
        let is_starved = self.starvation.look();
        let (has_lease, is_answered) = identity.with(|state, now| {
            if is_starved {
                state.worker.bank_link().tell_starved(now);
            }
            // Even without a change, for the sake of a new leader, which takes a disk for sound until it hears.
            let is_stale = usage.is_disk_failing
                || usage.is_disk_given_up
                || usage.is_disk_read_only
                || (usage.peak_memory_bytes + usage.saved_bytes > 0 && now.as_secs() % 4 == 0);
            if self.usage.replace(usage) != Some(usage) || is_stale {
                state.worker.bank_link().send_usage(usage, now);
            }
            state.worker.readers().set_neighbours(neighbours);
            (state.worker.has_lease(now), state.worker.bank_link().is_answered())
        });
        self.banks.iter().for_each(|banks| post.move_first_bank(banks.first.replicas()));
        if has_lease {
            (self.ask_at, self.waits_until) = (self.looked_at + FIRST_LOOK, None);
            return self.stop_asking();
        }
        let end = || self.looked_at + patience_with_own_bank();
        let waits = is_answered && self.looked_at < *self.waits_until.get_or_insert_with(end);
        if waits {
            self.stop_asking();
        }
        if self.looked_at >= self.ask_at {
            self.ask_at = self.looked_at + LOST_INTERVAL;
            tracing::warn!("cannot reach the leader of bank {}; still trying", post.bank);
            if waits {
                return;
            }
            let banks = self.banks.get_or_insert_with(|| {
                let (cluster, security) = (post.cluster, &node.security);
                let first = Queries::start(
                    BankId::FIRST,
                    &post.first_bank,
                    Some(cluster),
                    security,
                    Urgency::Aside,
                );
                Banks::new(first, cluster, node.guides.get().clone(), security)
            });
            self.asking =
                JoinSet::from_iter([find_bank(banks.clone(), post.bank, identity.clone())]);
        }
    }

    fn stop_asking(&mut self) {
        self.banks = None;
        self.asking.abort_all();
    }
}

async fn find_bank(banks: Banks, bank: BankId, identity: Arc<Identity>) {
    if let Ok((_, Answer::Banks(banks))) =
        banks.ask_any(Query::Referral { wish: Some(bank), disk: None }).await
    {
        identity.with(|state, _| {
            for referred in &banks {
                match referred.id == bank {
                    true => state.worker.bank_link().learn_replicas(&referred.replicas),
                    false => state.worker.departure().desert(),
                }
            }
        });
        identity.stir();
    }
}
