//! What a client can see of the whole cluster. It asks every bank.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use allback_protocol::known_disks::KnownDisks;
use allback_protocol::message::{Answer, BankInfo, Query};
use allback_protocol::status::{ClusterStatus, Event, Explanation, Wait};
use allback_protocol::wait;
use allback_protocol::{AccountId, BankId, WorkerId};
use tokio::task::{AbortHandle, JoinHandle, JoinSet};

use super::Client;
use crate::Error;
use crate::node::Queries;

/// A bank that does not answer in this time is left out.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

impl Client {
    /// How every bank and worker is. It waits for one bank, but not long for the others.
    pub fn status(&self) -> Result<ClusterStatus, Error> {
        let answers = self.query_every_bank(Query::Status)?;
        let mut status =
            ClusterStatus { banks: Vec::new(), unreachable: Vec::new(), waits: self.leaderless() };
        let mut disks = Vec::new();
        for (bank, answer) in answers {
            match answer {
                Some(Answer::Status(bank, waits, known)) => {
                    disks.push(*known);
                    status.banks.push(*bank);
                    status.waits.extend(waits);
                }
                _ => status.unreachable.push(bank),
            }
        }
        let outdated = Vec::from_iter(KnownDisks::outdated(&disks));
        for bank in status.banks.iter_mut().filter(|it| outdated.contains(&it.id)) {
            bank.tables_short = bank.tables_short.max(bank.tables_live.min(1));
        }
        wait::tidy(&mut status.waits);
        Ok(status)
    }

    /// The workers and clients that their banks hear now. A status also lists those that have just died.
    #[doc(hidden)]
    pub fn present(&self) -> Result<Vec<WorkerId>, Error> {
        let mut present = Vec::new();
        for (_, answer) in self.query_every_bank(Query::Present)? {
            if let Some(Answer::Present(more)) = answer {
                present.extend(more);
            }
        }
        Ok(present)
    }

    /// What waits for an operator, and may hold up this job or table. A status lists only so many.
    pub fn waits(&self, account: AccountId) -> Result<Vec<Wait>, Error> {
        let answers = self.query_every_bank(Query::Waits(account))?;
        let mut waits = self.leaderless();
        for (_, answer) in answers {
            if let Some(Answer::Waits(more)) = answer {
                waits.extend(more);
            }
        }
        wait::tidy(&mut waits);
        Ok(waits)
    }

    /// Why a job has no verdict yet, or a table is not freed: who holds its credit, at every bank.
    ///
    /// Each bank reads all of its state for this, so it is meant for people and not for polling.
    ///
    /// ```no_run
    /// # fn show(client: allback::Client) -> Result<(), allback::Error> {
    /// println!("{}", client.explain(client.job("proof")?.id())?);
    /// # Ok(()) }
    /// ```
    pub fn explain(&self, account: AccountId) -> Result<Explanation, Error> {
        let mut whole = Explanation::new(account);
        for (bank, answer) in self.query_every_bank(Query::Explain(account))? {
            match answer {
                Some(Answer::Explanation(part)) => whole.merge(part),
                _ => whole.unreachable.push(bank),
            }
        }
        // What workers have reported may be some seconds older than the verdict.
        if whole.open_as.is_none() && whole.holdings.is_empty() {
            whole.long_runs.clear();
        }
        whole.waits.extend(self.leaderless());
        wait::tidy(&mut whole.waits);
        Ok(whole)
    }

    /// Why banks have no leader, of those that this client has asked anything. It never waits, so
    /// it can say why another call does.
    pub fn leaderless(&self) -> Vec<Wait> {
        self.0.banks.leaderless()
    }

    /// The events that the banks remember and, if `follow`, each new one as it happens.
    ///
    /// One bank's events are in order. Those of different banks are only roughly so.
    /// Unless `follow`, a bank that does not answer is left out, with a warning in the log.
    pub fn events(&self, follow: bool) -> Box<dyn Iterator<Item = Result<Event, Error>> + Send> {
        if follow {
            return Box::new(self.follow_events());
        }
        let remembered = self.ask_every_bank(|_, bank| async move {
            let mut events = Vec::new();
            while let Some(page) = next_events(&bank, events.last(), false).await {
                events.extend(page);
            }
            events
        });
        match remembered {
            Ok(banks) => {
                for (bank, _) in banks.iter().filter(|(_, events)| events.is_none()) {
                    tracing::warn!("bank {bank} does not answer, so its events are left out");
                }
                let mut events: Vec<_> =
                    banks.into_iter().filter_map(|(_, events)| events).flatten().collect();
                events.sort_by_key(|event| event.unix_ms);
                Box::new(events.into_iter().map(Ok))
            }
            Err(error) => Box::new(std::iter::once(Err(error))),
        }
    }

    fn follow_events(&self) -> impl Iterator<Item = Result<Event, Error>> + Send + use<> {
        let (client, (sender, pages)) = (self.clone(), mpsc::channel());
        // Dropping the set stops the followers.
        let (mut followed, mut followers) = (BTreeMap::<_, AbortHandle>::new(), JoinSet::new());
        let mut look_at = Instant::now();
        let pages = std::iter::from_fn(move || {
            loop {
                if look_at <= Instant::now() {
                    // Banks may be added and removed at any time.
                    let banks = match client.banks() {
                        Ok(banks) => banks,
                        Err(error) => return Some(vec![Err(error)]),
                    };
                    let is_gone = |id: &_, _: &mut _| banks.iter().all(|(other, _)| other != id);
                    followed.extract_if(.., is_gone).for_each(|(_, follower)| follower.abort());
                    for (id, bank) in banks {
                        followed.entry(id).or_insert_with(|| {
                            let runtime = &client.0.background.runtime;
                            followers.spawn_on(follow(bank, sender.clone()), runtime)
                        });
                    }
                    look_at = Instant::now() + PATIENCE;
                }
                match pages.recv_timeout(PATIENCE) {
                    Ok(page) => return Some(page.into_iter().map(Ok).collect()),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return None,
                }
            }
        });
        pages.flatten()
    }

    pub(super) fn query_every_bank(
        &self,
        query: Query,
    ) -> Result<Vec<(BankId, Option<Answer>)>, Error> {
        self.ask_every_bank(|_, bank| {
            let query = query.clone();
            async move { bank.ask(query).await }
        })
    }

    /// Once one bank has said yes, it waits for no other, which might be down.
    pub(super) fn any_bank_says(
        &self,
        query: Query,
        is_yes: fn(Answer) -> bool,
    ) -> Result<bool, Error> {
        // Dropping the set takes the questions back.
        let (mut asked, (sender, answers)) = (JoinSet::new(), mpsc::channel());
        for (_, bank) in self.banks()? {
            let (query, sender) = (query.clone(), sender.clone());
            let ask = async move {
                tokio::select! {
                    answer = bank.ask(query) => drop(sender.send(answer)),
                    () = falls_silent(bank.clone()) => {}
                }
            };
            asked.spawn_on(ask, &self.0.background.runtime);
        }
        drop(sender);
        Ok(answers.into_iter().any(is_yes))
    }

    /// Each bank's answer, unless it fell silent.
    pub(super) fn ask_every_bank<T, F>(
        &self,
        ask: impl Fn(BankId, Queries) -> F,
    ) -> Result<Vec<(BankId, Option<T>)>, Error>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let mut asked = Vec::new();
        for (id, bank) in self.banks()? {
            let answer = ask(id, bank.clone());
            let in_time = async move {
                tokio::select! {
                    answer = answer => Some(answer),
                    () = falls_silent(bank) => None,
                }
            };
            asked.push((id, self.0.background.runtime.spawn(in_time)));
        }
        let wait =
            |(id, answer): (_, JoinHandle<_>)| (id, crate::blocking::wait(answer).ok().flatten());
        Ok(asked.into_iter().map(wait).collect())
    }

    /// The addresses of all banks' replicas, even of banks that do not answer.
    pub fn replica_addresses(&self) -> Result<Vec<String>, Error> {
        Ok(self.directory()?.into_iter().flat_map(|bank| bank.replicas).collect())
    }

    fn directory(&self) -> Result<Vec<BankInfo>, Error> {
        let banks = self.0.banks.clone();
        self.0.background.run(async move { banks.refresh().await })
    }

    fn banks(&self) -> Result<Vec<(BankId, Queries)>, Error> {
        self.directory()?;
        Ok(self.0.banks.known())
    }
}

/// A bank with a huge frontier takes seconds to explain something, but answers others meanwhile.
async fn falls_silent(bank: Queries) {
    loop {
        tokio::time::sleep(PATIENCE / 4).await;
        if tokio::time::timeout(PATIENCE * 3 / 4, bank.ask(Query::Directory)).await.is_err() {
            return;
        }
    }
}

async fn follow(bank: Queries, pages: mpsc::Sender<Vec<Event>>) {
    let mut last = None;
    while let Some(page) = next_events(&bank, last.as_ref(), true).await {
        let missed = last.map_or(0, |last: Event| page[0].seq.saturating_sub(last.seq + 1));
        if missed > 0 {
            let bank = page[0].bank;
            tracing::warn!(
                "{missed} events are missing: bank {bank} forgot them before they were read"
            );
        }
        last = page.last().cloned();
        let _ = pages.send(page);
    }
}

async fn next_events(bank: &Queries, last: Option<&Event>, wait: bool) -> Option<Vec<Event>> {
    match bank.ask(Query::Events { from: last.map_or(0, |last| last.seq + 1), wait }).await {
        Answer::Events(page) if !page.is_empty() => Some(page),
        _ => None,
    }
}
