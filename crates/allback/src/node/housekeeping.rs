//! What a node does now and then: it reports its table bytes, and looks for a bank that has moved.

use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::BankId;
use allback_protocol::message::{Answer, Query};
use allback_protocol::tables::Usage;

use super::{Identity, Node, Post, Queries};

/// How often the bank is told of a change in the table bytes held.
const USAGE_INTERVAL: Duration = Duration::from_millis(500);
/// How often a node that cannot reach its bank asks the first bank whether it has moved,
/// or was removed.
const LOST_INTERVAL: Duration = Duration::from_secs(3);
/// It first asks this long after it last had a lease, since the workers of a removed bank may be all
/// that a job has.
const FIRST_LOOK: Duration = Duration::from_millis(400);

pub(super) struct Housekeeping {
    usage: Option<Usage>,
    looked_at: Instant,
    /// When to ask the first bank, unless its own is heard from before.
    ask_at: Instant,
    /// Stays open for as long as its own bank is silent, and so follows the first bank if that moves.
    first_bank: Option<Queries>,
}

impl Housekeeping {
    pub fn new() -> Self {
        Housekeeping {
            usage: None,
            looked_at: Instant::now(),
            ask_at: Instant::now() + LOST_INTERVAL,
            first_bank: None,
        }
    }

    pub fn run(&mut self, node: &Node, identity: &Arc<Identity>, post: &mut Post) {
        let since = self.looked_at.elapsed();
        if since < USAGE_INTERVAL {
            return;
        }
        self.looked_at += since;
        let (usage, neighbours) = (node.store.usage(), node.store.neighbours());
        let has_lease = identity.with(|state, now| {
            // Now and then even without a change, for the sake of a new leader.
            let is_stale =
                usage.peak_memory_bytes + usage.saved_bytes > 0 && now.as_secs() % 4 == 0;
            if self.usage.replace(usage) != Some(usage) || is_stale {
                state.worker.send_usage(usage, now);
            }
            state.worker.set_neighbours(neighbours);
            state.worker.has_lease(now)
        });
        self.first_bank.iter().for_each(|line| post.move_first_bank(line.replicas()));
        if has_lease {
            (self.ask_at, self.first_bank) = (self.looked_at + FIRST_LOOK, None);
        } else if self.looked_at >= self.ask_at {
            self.ask_at = self.looked_at + LOST_INTERVAL;
            tracing::warn!("cannot reach the leader of bank {}; still trying", post.bank);
            let first_bank = self.first_bank.get_or_insert_with(|| {
                Queries::start(BankId::FIRST, &post.first_bank, Some(post.cluster), &node.security)
            });
            tokio::spawn(tokio::time::timeout(
                LOST_INTERVAL,
                find_bank(first_bank.clone(), post.bank, identity.clone()),
            ));
        }
    }
}

async fn find_bank(first_bank: Queries, bank: BankId, identity: Arc<Identity>) {
    if let Answer::Banks(banks) =
        first_bank.ask(Query::Referral { wish: Some(bank), disk: None }).await
    {
        identity.with(|state, _| {
            for referred in &banks {
                match referred.id == bank {
                    true => state.worker.learn_replicas(&referred.replicas),
                    false => state.worker.desert(),
                }
            }
        });
        identity.stir();
    }
}
