//! Tells a replica without a leader that its bank has been removed.
//!
//! The others have that from the log, and exit. One that was down then, or a spare, has nobody left to
//! hear it from, and so asks the first bank.

use std::time::{Duration, Instant};

use allback_bank::{Halt, Server};
use allback_net::{Hub, Security, Service};
use allback_protocol::dialer::Dialer;
use allback_protocol::link::{Address, Time};
use allback_protocol::membership::Membership;
use allback_protocol::message::{Answer, Caller, FromBank, Hello, Query, ToBank};
use allback_protocol::{BankId, ClusterId};
use tokio::task::JoinSet;

use crate::Options;

/// How often it asks, and for how long. An election is over sooner.
const ASK_EVERY: Duration = Duration::from_secs(3);

pub(crate) struct Straggler {
    bank: BankId,
    first_bank: Vec<Address>,
    security: Security,
    ask_at: Time,
    asking: JoinSet<Option<Membership>>,
}

impl Straggler {
    pub fn new(options: &Options, security: Security) -> Straggler {
        let (bank, first_bank) = (BankId(options.bank), options.join.clone());
        Straggler { bank, first_bank, security, ask_at: ASK_EVERY, asking: JoinSet::new() }
    }

    /// Asks if that is due, and says why the replica must stop, if it has heard so.
    pub fn poll(&mut self, server: &Server, now: Time) -> Option<Halt> {
        if self.bank == BankId::FIRST || !server.is_leaderless() {
            self.ask_at = now + ASK_EVERY;
        } else if now >= self.ask_at {
            self.ask_at = now + ASK_EVERY;
            let asked = ask(self.first_bank.clone(), server.cluster(), self.security.clone());
            self.asking.spawn(async { tokio::time::timeout(ASK_EVERY, asked).await.ok() });
        }
        let membership = self.asking.try_join_next()?.ok()??;
        Halt::of_removal(self.bank, *membership.removals.get(&self.bank)?)
    }
}

async fn ask(
    first_bank: Vec<Address>,
    cluster: Option<ClusterId>,
    security: Security,
) -> Membership {
    let (mut hub, mut dialer) = (Hub::new(Service::Bank, security), Dialer::new(&first_bank, 0));
    let hello = || Hello { cluster, bank: BankId::FIRST, position: 0, caller: Caller::Reader };
    let began = Instant::now();
    loop {
        dialer.handle_timeout(began.elapsed(), hello);
        std::iter::from_fn(|| dialer.poll_link()).for_each(|command| hub.execute(command));
        let due = began + dialer.poll_timeout().min(began.elapsed() + ASK_EVERY);
        let Ok(event) = tokio::time::timeout_at(due.into(), hub.next()).await else { continue };
        match dialer.handle_link(&event, began.elapsed()) {
            Some(FromBank::Welcome { .. }) => {
                dialer.send(&ToBank::Query { id: 0, query: Query::Membership }, began.elapsed())
            }
            Some(FromBank::Answer { answer: Answer::Membership(it), .. }) => return it,
            _ => {}
        }
    }
}
