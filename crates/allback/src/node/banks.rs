//! A node's lines to the banks. It finds its way by the first, and by the others while that is down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use allback_net::Security;
use allback_protocol::link::Address;
use allback_protocol::message::{Answer, BankInfo, Query};
use allback_protocol::wait::Wait;
use allback_protocol::{BankId, ClusterId};
use parking_lot::Mutex;
use tokio::runtime;
use tokio::task::JoinSet;

use super::queries::{HEAD_START, Queries, Urgency};
use crate::{ClientOptions, Error};

/// How often a client that has lost a bank asks the others where it is.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// Clones share the lines.
#[derive(Clone)]
pub(crate) struct Banks {
    pub cluster: ClusterId,
    pub first: Queries,
    others: Arc<Mutex<BTreeMap<BankId, Other>>>,
    security: Security,
    runtime: runtime::Handle,
}

/// A bank other than the first.
#[derive(Default)]
struct Other {
    replicas: Vec<Address>,
    /// Started when it is first needed.
    line: Option<Queries>,
}

impl Banks {
    /// Returns once some bank has answered. The arguments are those of [`Queries::connect`].
    pub async fn connect(
        options: &ClientOptions,
        cluster: Option<ClusterId>,
        guides: &[BankInfo],
        security: &Security,
        urgency: Urgency,
        is_hasty: bool,
    ) -> Result<Banks, Error> {
        let (first, cluster) =
            Queries::connect(options, cluster, guides, security, urgency, is_hasty).await?;
        let guides = [guides, &first.guides()].concat();
        Ok(Banks::new(first, cluster, guides, security))
    }

    /// Its lines run on the current runtime.
    pub fn new(
        first: Queries,
        cluster: ClusterId,
        guides: Vec<BankInfo>,
        security: &Security,
    ) -> Banks {
        let (security, runtime) = (security.clone(), runtime::Handle::current());
        let banks = Banks { cluster, first, others: Arc::default(), security, runtime };
        banks.learn(guides);
        banks
    }

    /// The line to a bank that it knows of.
    pub fn line(&self, bank: BankId) -> Option<Queries> {
        if bank == BankId::FIRST {
            return Some(self.first.clone());
        }
        let mut others = self.others.lock();
        let Other { replicas, line } = others.get_mut(&bank)?;
        let start = || {
            let _runtime = self.runtime.enter();
            Queries::start(bank, replicas, Some(self.cluster), &self.security, self.first.urgency)
        };
        Some(line.get_or_insert_with(start).clone())
    }

    /// A line to each bank that it knows of.
    pub fn known(&self) -> Vec<(BankId, Queries)> {
        let others = Vec::from_iter(self.others.lock().keys().copied());
        let all = [BankId::FIRST].into_iter().chain(others);
        all.filter_map(|id| Some((id, self.line(id)?))).collect()
    }

    /// Why banks have no leader, of those that it has asked anything.
    pub fn leaderless(&self) -> Vec<Wait> {
        let others = self.others.lock();
        let lines = others.values().filter_map(|it| it.line.as_ref());
        [&self.first].into_iter().chain(lines).filter_map(Queries::wait).collect()
    }

    /// Asks which banks there are by now.
    pub async fn refresh(&self) -> Result<Vec<BankInfo>, Error> {
        let (teller, Answer::Banks(banks)) = self.ask_any(Query::Directory).await? else {
            return Err(Error::Protocol);
        };
        // Any other bank may not have heard of the newest yet.
        if teller == BankId::FIRST {
            self.others.lock().retain(|&id, _| banks.iter().any(|bank| bank.id == id));
        } else if let Some(first) = banks.iter().find(|it| it.id == BankId::FIRST) {
            self.first.learn_replicas(first.replicas.clone());
        }
        self.learn(banks.clone());
        Ok(banks)
    }

    /// Finds a bank again whose replicas were all replaced while it had no line to them, or was cut off.
    pub async fn keep_track(self) {
        let is_lost = |other: &Other| other.line.as_ref().is_some_and(|it| !it.has_leader());
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            if !self.first.has_leader() || self.others.lock().values().any(is_lost) {
                _ = tokio::time::timeout(3 * ASK_EVERY, self.refresh()).await;
            }
        }
    }

    /// The first bank's answer, or another's if that does not come soon, and whose it is.
    pub async fn ask_any(&self, query: Query) -> Result<(BankId, Answer), Error> {
        let of_another = async {
            self.give_head_start().await;
            let ask = |(id, line): (BankId, Queries)| {
                let query = query.clone();
                async move { (id, line.ask(query).await) }
            };
            let mut asked = JoinSet::from_iter(self.known().into_iter().skip(1).map(ask));
            asked.join_next().await?.ok()
        };
        tokio::select! {
            biased;
            answer = self.first.try_ask(query.clone()) => Ok((BankId::FIRST, answer?)),
            Some(answer) = of_another => Ok(answer),
        }
    }

    async fn give_head_start(&self) {
        if self.first.has_leader() {
            tokio::time::sleep(HEAD_START).await;
        }
    }

    fn learn(&self, banks: Vec<BankInfo>) {
        let mut others = self.others.lock();
        for bank in banks.into_iter().filter(|it| it.id != BankId::FIRST) {
            let other = others.entry(bank.id).or_default();
            other.line.iter().for_each(|line| line.learn_replicas(bank.replicas.clone()));
            other.replicas = bank.replicas;
        }
    }
}
