//! What an operator does about banks, disks and credentials that are to go, or are gone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use allback_protocol::BankId;
use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::credential::Credential;
use allback_protocol::kind::Kind;
use allback_protocol::membership::{
    MAX_WRITTEN_OFF, Membership, Order, Removal, SILENCE_OF_THE_LOST, Unheard, WrittenOff,
    may_still_serve,
};
use allback_protocol::message::{Answer, Query};
use allback_worker::Handles;

use super::Client;
use super::watch::PATIENCE;
use crate::Error;
use crate::node::Banks;

/// How often to ask how far a removal has come.
const POLL: Duration = Duration::from_millis(100);
/// How long a revocation may take to reach a second bank, which may have to elect a leader first.
const SPREADING: Duration = Duration::from_secs(10);
/// The first bank takes less than this to miss another.
const MISSED_WITHIN: Duration = Duration::from_secs(1);

impl Client {
    /// Starts to take a live bank out of the cluster, while jobs run. Nothing is lost: its workers
    /// move to other banks, and the first bank takes over its jobs, pins, tables and scopes.
    ///
    /// Once this returns, the cluster goes on with it by itself. Keep the bank running until
    /// [`Client::follow_removal`] has ended.
    pub fn retire_bank(&self, bank: BankId) -> Result<(), Error> {
        self.order(Order::Retire(bank))
    }

    /// Whether `bank` answers this client, or trades with the first bank. Then it is not lost.
    pub fn bank_answers(&self, bank: BankId) -> Result<bool, Error> {
        if self.status()?.banks.iter().any(|live| live.id == bank) {
            return Ok(true);
        }
        // It may only be slow, or out of this machine's reach.
        self.trades_with(bank)
    }

    fn trades_with(&self, bank: BankId) -> Result<bool, Error> {
        match self.ask(Query::Partners)? {
            Answer::Banks(partners) => Ok(partners.iter().any(|partner| partner.id == bank)),
            _ => Err(Error::Protocol),
        }
    }

    /// Waits until the first bank has missed `bank` for 12 s, unless that trades all along. A bank that returns after
    /// so long asks whether it was written off, before it answers for any job. One that returns sooner
    /// gives [`Error::BankIsBack`].
    pub fn wait_until_missed(&self, bank: BankId) -> Result<(), Error> {
        // Each new leader of the first bank counts from nothing.
        let mut missed_at = None;
        let began = Instant::now();
        loop {
            let Answer::Silence(silence) = self.ask(Query::Silence(bank))? else {
                return Err(Error::Protocol);
            };
            let is_over = match silence {
                Some(it) => {
                    it.max(missed_at.get_or_insert_with(Instant::now).elapsed())
                        >= SILENCE_OF_THE_LOST
                }
                None if missed_at.is_some() => {
                    let removal = self.membership()?.removals.get(&bank).copied();
                    return removal
                        .filter(|it| it.is_out())
                        .map(drop)
                        .ok_or(Error::BankIsBack(bank));
                }
                None => began.elapsed() >= MISSED_WITHIN,
            };
            if is_over {
                return Ok(());
            }
            std::thread::sleep(POLL);
        }
    }

    /// For how much longer `bank` could answer for jobs if it ran on behind a cut. That is up to 11 minutes, unless
    /// the first bank and another both miss it.
    pub fn bank_may_serve_for(&self, bank: BankId) -> Result<Duration, Error> {
        Ok(may_still_serve(bank, &self.unheard()?))
    }

    /// What each bank that answers says of the others.
    fn unheard(&self) -> Result<BTreeMap<BankId, Unheard>, Error> {
        let answers = self.query_every_bank(Query::Unheard)?.into_iter();
        let said = answers.filter_map(|(by, answer)| match answer {
            Some(Answer::Unheard(unheard)) => Some((by, unheard)),
            _ => None,
        });
        Ok(said.collect())
    }

    /// Declares a bank lost for good, with the [jobs, pins](Client::lost_with) and tables whose home it was.
    /// **This cannot be undone.**
    ///
    /// Jobs that had work there fail and say so, and the others carry on. It first waits until the bank
    /// [can answer for no job](Client::bank_may_serve_for), and gives [`Error::BankIsBack`] if the bank trades
    /// meanwhile. Once this returns, the cluster goes on with it by itself. Only when that is
    /// [complete](Client::follow_removal) are the bank's names free, and is it sure to answer for none.
    pub fn write_off_bank(&self, bank: BankId) -> Result<(), Error> {
        self.wait_until_missed(bank)?;
        loop {
            let said = self.unheard()?;
            if may_still_serve(bank, &said).is_zero() {
                let by_first = said.get(&BankId::FIRST).and_then(|it| it.get(&bank));
                if self.write_off_if_unheard(bank, by_first.copied().unwrap_or_default())? {
                    return Ok(());
                }
            } else if self.trades_with(bank)? {
                return Err(Error::BankIsBack(bank));
            }
            std::thread::sleep(POLL);
        }
    }

    /// Like [`Client::write_off_bank`], but [waits at most 12 s](Client::wait_until_missed). Call it only if you
    /// know that none of the bank's replicas runs. Any that do may confirm jobs which then vanish.
    pub fn write_off_stopped_bank(&self, bank: BankId) -> Result<(), Error> {
        self.wait_until_missed(bank)?;
        while !self.write_off_if_unheard(bank, Duration::ZERO)? {
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    /// The first bank looks again as it takes the order, which may be long after this client has looked.
    fn write_off_if_unheard(&self, bank: BankId, unheard: Duration) -> Result<bool, Error> {
        self.check_may_change()?;
        match self.ask(Query::WriteOff(bank, unheard))? {
            Answer::Reply(Reply::Ok) => Ok(true),
            Answer::Silence(Some(_)) => Ok(false),
            Answer::Silence(None) => Err(Error::BankIsBack(bank)),
            _ => Err(Error::Protocol),
        }
    }

    /// Stops waiting for these disks and tables. A read that finds no copy of such a table, or of one
    /// that was on such disks only, gives [`StoreError::Lost`](crate::StoreError::Lost).
    pub fn write_off(&self, lost: WrittenOff) -> Result<(), Error> {
        if lost.disks.len() + lost.tables.len() > MAX_WRITTEN_OFF {
            return Err(Refusal::TooMuchWrittenOff.into());
        }
        self.order(Order::WriteOffBytes(lost))
    }

    /// Those of these `ids` that name no open table and no disk with a copy of one, and were never written off.
    /// It gives none while a bank does not answer, since that one might know them.
    pub fn unrecorded(&self, mut ids: WrittenOff) -> Result<WrittenOff, Error> {
        if ids.disks.len() + ids.tables.len() > MAX_WRITTEN_OFF {
            return Err(Refusal::TooMuchWrittenOff.into());
        }
        for (_, answer) in self.query_every_bank(Query::Unrecorded(ids.clone()))? {
            let Some(Answer::Unrecorded(there)) = answer else { return Ok(WrittenOff::default()) };
            ids = WrittenOff {
                disks: &ids.disks & &there.disks,
                tables: &ids.tables & &there.tables,
            };
        }
        Ok(ids)
    }

    /// Drops the clean-ups that wait because no worker has their type, which has this `fingerprint`. Their objects are left
    /// behind, each with a `cleanup_failed` event. No job's task is dropped, nor a clean-up that falls due later.
    pub fn write_off_cleanups(&self, fingerprint: u64) -> Result<(), Error> {
        self.order(Order::WriteOffCleanups(Kind(fingerprint)))
    }

    /// Has every node turn away the holders of a credential, while jobs run. **This cannot be undone.**
    ///
    /// Their workers are fenced, and their tasks run again elsewhere. Their jobs carry on.
    ///
    /// It returns once a second bank has it too, if there is one. [`Error::RevokedAtOneBank`] says that none answers.
    pub fn revoke(&self, credential: Credential) -> Result<(), Error> {
        self.order(Order::Revoke(credential))?;
        let began = Instant::now();
        loop {
            let answers = self.query_every_bank(Query::Membership)?;
            let knowing = answers.iter().filter(|(bank, answer)| match answer {
                Some(Answer::Membership(it)) => it.revoked.contains(&credential),
                _ => *bank == BankId::FIRST,
            });
            if knowing.count() >= answers.len().min(2) {
                return Ok(());
            } else if began.elapsed() > SPREADING {
                return Err(Error::RevokedAtOneBank);
            }
            std::thread::sleep(POLL / 4);
        }
    }

    /// Which banks are being removed or were, and what was written off or revoked.
    ///
    /// While the first bank is down, this is what another has last heard from it.
    pub fn membership(&self) -> Result<Membership, Error> {
        self.0.background.wait(membership(&self.0.banks))
    }

    /// Waits until the removal of `bank` is complete, and gives its last stage. `each_look` is told
    /// the stage several times a second. It returns nothing if no such removal was ordered.
    pub fn follow_removal(
        &self,
        bank: BankId,
        mut each_look: impl FnMut(Removal),
    ) -> Result<Option<Removal>, Error> {
        loop {
            let Answer::Membership(membership) = self.ask(Query::Membership)? else {
                return Err(Error::Protocol);
            };
            match membership.removals.get(&bank) {
                Some(&stage) if !stage.is_complete() => each_look(stage),
                last => return Ok(last.copied()),
            }
            std::thread::sleep(POLL);
        }
    }

    fn order(&self, order: Order) -> Result<(), Error> {
        self.request(Request::Remove(order), Handles::new()).map(drop)
    }
}

/// As the first bank has it, or any other if that does not answer.
pub(super) async fn membership(banks: &Banks) -> Result<Membership, Error> {
    let answer = match tokio::time::timeout(PATIENCE, banks.first.try_ask(Query::Membership)).await
    {
        Ok(answer) => answer?,
        Err(_) => banks.ask_any(Query::Membership).await?.1,
    };
    if let Answer::Membership(membership) = answer { Ok(membership) } else { Err(Error::Protocol) }
}
