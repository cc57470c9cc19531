//! Finds the bank that is home to a job or pin.
//!
//! Only that bank answers for it, and any other shows the way. So all that is remembered here is a hint, and
//! while the home is down, a call waits. It is never told that a job does not exist.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::BankId;
use allback_protocol::commit::Refusal;
use allback_protocol::message::{Answer, Query};
use allback_protocol::names::{Matter, Shelf};
use allback_protocol::status::JobStatus;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::confirmation::Confirmations;
use crate::Error;
use crate::node::{Banks, Queries};

/// A bank that was written off may live on unawares, and confirm jobs and pins that nobody else will see. So
/// no call goes by a list of banks that is older than this.
const FRESH: Duration = Duration::from_secs(1);
/// How often the other banks are asked, while the one that was thought to be home has no leader.
const SEARCH_EVERY: Duration = Duration::from_millis(200);
/// How long to wait if banks point to each other, as they do while a shelf or a job is on its way.
const IN_TRANSIT: Duration = Duration::from_millis(20);
/// A call that waits for a bank says so this often.
pub(super) const WARN_EVERY: Duration = Duration::from_secs(5);

/// What a hint is about. One for each name would grow without end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Names(Shelf),
    Jobs(BankId),
}

#[derive(Clone)]
pub(super) struct Homes {
    banks: Banks,
    pub confirmations: Arc<Confirmations>,
    hints: Arc<Mutex<BTreeMap<Topic, BankId>>>,
    /// When the list of banks last came, or empty until it comes. One call asks, and the others wait for that together.
    refreshed_at: Arc<Mutex<Arc<OnceCell<Instant>>>>,
}

impl Homes {
    pub fn new(banks: Banks, confirmations: Arc<Confirmations>) -> Homes {
        Homes { banks, confirmations, hints: Arc::default(), refreshed_at: Arc::default() }
    }

    /// Asks the home of a query's matter, or the first bank if it has none. A refusal is an error.
    pub async fn ask(&self, query: Query) -> Result<Answer, Error> {
        Ok(self.ask_and_tell(query).await?.1)
    }

    /// Which bank is home to `matter` just now, and its position.
    pub async fn locate(&self, matter: Matter) -> Result<(BankId, u64), Error> {
        match self.ask_and_tell(Query::Home(matter)).await? {
            (bank, Answer::Position(position)) => Ok((bank, position)),
            _ => Err(Error::Protocol),
        }
    }

    /// Whether the leader of `bank` has been heard lately. A slow answer counts while it is on its way.
    pub fn hears(&self, bank: BankId) -> bool {
        self.banks.line(bank).is_some_and(|line| line.has_leader())
    }

    /// One of the cluster's banks of which that is not so.
    pub async fn silent_bank(&self) -> Result<Option<BankId>, Error> {
        self.refresh().await?;
        Ok(self.banks.known().into_iter().find(|(_, line)| !line.has_leader()).map(|it| it.0))
    }

    /// Asks one bank. It gives [`Refusal::Elsewhere`] if another turns out to be the home.
    pub async fn ask_at(&self, bank: BankId, query: Query) -> Result<Answer, Error> {
        let (first, matter) = (&self.banks.first, query.matter());
        if bank != BankId::FIRST {
            self.refresh().await?;
        }
        let line = self.banks.line(bank).ok_or(Refusal::Elsewhere(BankId::FIRST))?;
        let answer = tokio::select! {
            biased;
            error = first.estranged() => return Err(error),
            answer = line.try_ask(query) => answer?,
            other = self.search(bank, &line, matter) => Answer::Refused(Refusal::Elsewhere(other?)),
        };
        if let Answer::Refused(refusal) = answer { Err(refusal.into()) } else { Ok(answer) }
    }

    /// Like [`Homes::ask`], and says which bank has answered. Every way to wait for a job comes through here, and so
    /// has its tables looked for.
    pub async fn ask_and_tell(&self, query: Query) -> Result<(BankId, Answer), Error> {
        let (topic, obvious) = match query.matter().unwrap_or(Matter::Jobs(BankId::FIRST)) {
            Matter::Name(name) => (Topic::Names(name.shelf()), BankId::FIRST),
            Matter::Jobs(bank) => (Topic::Jobs(bank), bank),
        };
        let (mut bank, mut hops) = (self.hints.lock().get(&topic).copied().unwrap_or(obvious), 0);
        loop {
            match self.ask_at(bank, query.clone()).await {
                Err(Error::Refused(Refusal::Elsewhere(other))) => (bank, hops) = (other, hops + 1),
                Err(Error::Refused(Refusal::Unconfirmed(job))) => {
                    self.confirmations.begin(job);
                    sleep(IN_TRANSIT).await;
                }
                // Whoever only polls a job waits for it too.
                Ok(Answer::Jobs(jobs)) if matches!(query, Query::Job { .. }) => {
                    let is_unconfirmed = |it: &&JobStatus| {
                        it.protection.as_ref().is_some_and(|it| it.is_unconfirmed)
                    };
                    jobs.iter()
                        .filter(is_unconfirmed)
                        .for_each(|it| self.confirmations.begin(it.id));
                    return Ok((bank, Answer::Jobs(jobs)));
                }
                answer => return Ok((bank, answer?)),
            }
            self.hints.lock().insert(topic, bank);
            if self.banks.line(bank).is_none() {
                *self.refreshed_at.lock() = Arc::default();
            }
            if hops > 2 {
                sleep(IN_TRANSIT).await;
            }
        }
    }

    /// Looks now and then whether `bank` has been removed and, while it has no leader, for another home.
    async fn search(
        &self,
        bank: BankId,
        line: &Queries,
        matter: Option<Matter>,
    ) -> Result<BankId, Error> {
        let Some(matter) = matter else { return std::future::pending().await };
        let mut warn_at = None;
        loop {
            _ = timeout(2 * FRESH, line.loses_leader()).await;
            sleep(SEARCH_EVERY).await;
            if bank != BankId::FIRST || !line.has_leader() {
                self.refresh().await?;
            }
            if self.banks.line(bank).is_none() {
                return Ok(BankId::FIRST);
            } else if line.has_leader() {
                warn_at = None;
                continue;
            }
            let others = self.banks.known().into_iter().filter(|(other, _)| *other != bank);
            let mut asked = JoinSet::from_iter(others.map(|(other, line)| {
                let query = Query::Home(matter.clone());
                async move {
                    match line.ask(query).await {
                        Answer::Position(_) => other,
                        _ => std::future::pending().await,
                    }
                }
            }));
            if let Ok(Some(Ok(home))) = timeout(FRESH, asked.join_next()).await {
                return Ok(home);
            }
            if *warn_at.get_or_insert(Instant::now() + WARN_EVERY) < Instant::now() {
                warn_at = None;
                let why = line.wait().map_or("it has no leader".into(), |wait| wait.to_string());
                tracing::warn!(
                    "waiting for bank {bank}, since no other answers for this job or pin: {why}"
                );
            }
        }
    }

    async fn refresh(&self) -> Result<(), Error> {
        let refreshed_at = {
            let mut latest = self.refreshed_at.lock();
            if latest.get().is_some_and(|at| at.elapsed() > FRESH) {
                *latest = Arc::default();
            }
            latest.clone()
        };
        let ask = || async { self.banks.refresh().await.map(|_| Instant::now()) };
        refreshed_at.get_or_try_init(ask).await?;
        Ok(())
    }
}

/// Tries again for as long as the home turns out to be elsewhere.
pub(super) fn until_at_home<T>(mut attempt: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match attempt() {
            Err(Error::Refused(Refusal::Elsewhere(_))) => std::thread::sleep(IN_TRANSIT),
            result => return result,
        }
    }
}

/// The same for an attempt that needs no thread to wait.
pub(super) async fn reach_home<T, F: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Error> {
    loop {
        match attempt().await {
            Err(Error::Refused(Refusal::Elsewhere(_))) => tokio::time::sleep(IN_TRANSIT).await,
            result => return result,
        }
    }
}
