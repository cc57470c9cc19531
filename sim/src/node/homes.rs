//! How a client finds the home of a job or pin. Unlike a real one, it remembers nothing, and always begins at the
//! first bank.

use std::collections::BTreeMap;

use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::link::{LinkEvent, LinkId, Time};
use allback_protocol::message::{Answer, BankInfo, Query};
use allback_protocol::{BankId, ClusterId, codec};
use allback_worker::{Outcome, Reader};

use super::{Identity, Table};
use crate::network::{Network, Port};
use crate::{Machine, ms};

/// A client's lines to the banks other than the first.
#[derive(Default)]
pub(super) struct OtherBanks(BTreeMap<BankId, Reader<u64>>);

impl OtherBanks {
    pub fn line(&mut self, bank: &BankInfo, cluster: Option<ClusterId>) -> &mut Reader<u64> {
        self.0.entry(bank.id).or_insert_with(|| Reader::new(bank.id, &bank.replicas, cluster))
    }

    /// The one that an event is for.
    pub fn line_of(&mut self, event: &LinkEvent) -> Option<&mut Reader<u64>> {
        let LinkId::Dialed(link) = event.link() else { return None };
        self.0.get_mut(&BankId((link >> 32) as u16))
    }

    /// Does all that is due, and says when more will be.
    pub fn turn(&mut self, machine: Machine, network: &mut Network, now: Time) -> Time {
        for line in self.0.values_mut() {
            line.handle_timeout(now);
            while let Some(command) = line.poll_link() {
                network.execute(machine, Port::Reader, command, now);
            }
        }
        self.0.values().map(Reader::poll_timeout).min().unwrap_or(Time::MAX)
    }
}

impl Identity {
    /// Asks the home of a query's matter, or the first bank if it has none. Says which bank has answered.
    pub(super) async fn ask_home(&self, query: Query) -> (BankId, Answer) {
        loop {
            let (bank, answer) = match self.ask_first(query.clone()).await {
                Answer::Refused(Refusal::Elsewhere(bank)) => {
                    (bank, self.ask_at(bank, &query).await)
                }
                answer => (BankId::FIRST, Some(answer)),
            };
            match answer {
                // The client's guard confirms the job meanwhile.
                None | Some(Answer::Refused(Refusal::Elsewhere(_) | Refusal::Unconfirmed(_))) => {
                    self.sleep(ms(20)).await
                }
                Some(answer) => return (bank, answer),
            }
        }
    }

    /// Gives nothing once the bank is out of the cluster.
    pub(super) async fn ask_at(&self, bank: BankId, query: &Query) -> Option<Answer> {
        if bank == BankId::FIRST {
            return Some(self.ask_first(query.clone()).await);
        }
        let find = async || self.banks().await.into_iter().find(|it| it.id == bank);
        let (info, asker) = (find().await?, self.shared.rng().u64(..));
        self.state().queries.push((asker, Some(info), query.clone()));
        loop {
            match self.within(ms(500), |state| state.answers.remove(&asker)).await {
                None => _ = find().await?,
                answer => return answer,
            }
        }
    }

    pub(super) async fn banks(&self) -> Vec<BankInfo> {
        let Answer::Banks(banks) = self.ask_first(Query::Directory).await else {
            return Vec::new();
        };
        banks
    }

    /// Makes a request about a job or pin, and says which bank has served it.
    pub(super) async fn request_of_home(
        &self,
        request: Request,
        tables: &[Table],
    ) -> (BankId, Outcome) {
        let matter = request.matter().expect("it is about a job or pin");
        if !self.shared.spreads_names {
            return (BankId::FIRST, self.request(request, tables).await);
        }
        loop {
            let query = match request.needs_identity() {
                true => Query::Home(matter.clone()),
                false => Query::Request(request.clone().into()),
            };
            let (home, answer) = self.ask_home(query).await;
            let outcome = match answer {
                Answer::Position(made_by) => {
                    let (call, request) =
                        (self.shared.rng().u64(..), codec::encode(&request).into());
                    self.request(Request::Forward { home, made_by, call, request }, tables).await
                }
                Answer::Reply(Reply::Ok) => Outcome::Ok,
                Answer::Reply(Reply::Resumption(progress)) => Outcome::Resumption(progress),
                Answer::Reply(Reply::Job(job)) => Outcome::Job(job),
                Answer::Refused(refusal) => Outcome::Refused(refusal),
                _forged => Outcome::Cancelled,
            };
            match outcome {
                Outcome::Refused(Refusal::Elsewhere(_)) => self.sleep(ms(20)).await,
                outcome => return (home, outcome),
            }
        }
    }

    async fn ask_first(&self, query: Query) -> Answer {
        let asker = self.shared.rng().u64(..);
        self.state().queries.push((asker, None, query));
        self.until(|state| state.answers.remove(&asker)).await
    }
}
