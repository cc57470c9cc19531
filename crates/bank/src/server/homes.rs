//! The leader's part in dividing names among the banks, and in ending the jobs of a home that is lost.

use std::collections::VecDeque;
use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::commit::Reply;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::membership::Removal;
use allback_protocol::message::{Answer, FromBank, Lane};

use super::ServerState;
use super::links::Links;
use super::peer::{Peer, UNREACHABLE};
use super::proposals::Proposals;
use crate::Bank;
use crate::command::{Command, Shortage};

/// The first bank hears this often of names that are free again.
const TELLING_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct HomesWatch {
    due_at: Time,
    /// The answers that wait for the first bank, oldest first.
    unwitnessed: VecDeque<Unwitnessed>,
    /// The same for changes to stand-ins, each with its number of batches.
    changes: Vec<(u64, LinkId, u64)>,
    /// At the first bank: how many names it has acknowledged.
    acknowledged: u64,
}

struct Unwitnessed {
    /// How many batches of credit had been sealed for the first bank.
    batches: u64,
    until: Time,
    link: LinkId,
    id: u64,
    answer: Answer,
}

impl HomesWatch {
    /// Keeps an answer until the first bank has the names that are in use here. If this bank were lost before that,
    /// a job that it had confirmed would be called unknown. Nobody waits for a first bank that is out of reach.
    pub fn hold(&mut self, bank: &Bank, link: LinkId, id: u64, answer: Answer, now: Time) {
        let batches = sealed_for_first(bank);
        self.unwitnessed.push_back(Unwitnessed {
            batches,
            until: now + UNREACHABLE,
            link,
            id,
            answer,
        });
    }

    /// Keeps the confirmation of a change until the first bank has that in the job's stand-in, however long that takes.
    pub fn hold_change(&mut self, bank: &Bank, link: LinkId, id: u64) {
        self.changes.push((sealed_for_first(bank), link, id));
    }

    /// Sends the answers that need not wait any longer for the `first` bank.
    pub fn release(&mut self, first: Option<&Peer>, links: &mut Links, now: Time) {
        let lanes = first.filter(|first| first.trades(now)).and_then(|first| first.outgoing);
        let replicated = lanes.map_or(u64::MAX, |lanes| lanes[Lane::Credit as usize].replicated);
        while let Some(Unwitnessed { link, id, answer, .. }) =
            self.unwitnessed.pop_front_if(|it| it.batches <= replicated || now >= it.until)
        {
            links.send(link, &FromBank::Answer { id, answer });
        }
        self.changes.retain(|&(batches, link, id)| {
            let is_heard = lanes.is_some() && batches <= replicated;
            if is_heard {
                links.send(link, &FromBank::Answer { id, answer: Answer::Reply(Reply::Ok) });
            }
            !is_heard && links.is_open(link)
        });
    }

    /// Whether other banks have told this one of names since the last call, and so wait for its word.
    pub fn has_heard_names(&mut self, bank: &Bank) -> bool {
        std::mem::replace(&mut self.acknowledged, bank.names.heard()) != bank.names.heard()
    }

    /// The work of each tick.
    pub fn tend(&mut self, state: &ServerState, proposals: &mut Proposals, now: Time) {
        let bank = &state.bank;
        let takes_part = bank.id != BankId::FIRST || state.config.settings.spreads_names;
        let is_due = now >= self.due_at && bank.names.is_due(&bank.directory)
            || bank.names.have_banks_changed(&bank.directory);
        if takes_part && is_due && !bank.has_parted_with_tables() {
            self.due_at = now + TELLING_INTERVAL;
            proposals.push(&Command::TendNames);
        }
        if bank.directory.membership().losses() > 0 {
            let frontier = bank.frontier();
            for job in
                frontier.jobs().filter(|it| bank.removal(it.home()) == Some(Removal::WrittenOff))
            {
                proposals.push(&Command::Overflow { job, shortage: Shortage::Home });
            }
        }
    }
}

fn sealed_for_first(bank: &Bank) -> u64 {
    let channel = bank.channels.get(BankId::FIRST);
    channel.map_or(0, |it| it.outboxes()[Lane::Credit as usize].sealed())
}
