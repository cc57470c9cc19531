//! A client's view of one job.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_protocol::bound::Score;
use allback_protocol::commit::{Refusal, Request};
use allback_protocol::goal::{self, GoalKey};
use allback_protocol::limits::MAX_REQUESTS;
use allback_protocol::message::{Answer, Query};
use allback_protocol::names::Matter;
use allback_protocol::settings::JobOptions;
use allback_protocol::status::{JobStatus, Verdict};
use allback_protocol::task::Output;
use allback_protocol::{JobId, TableId};
use allback_worker::{Handles, Outcome};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::homes::until_at_home;
use super::result_tables::ResultTables;
use super::{Client, forward, one_job};
use crate::node::Identity;
use crate::{Error, TableRef, payload};

/// How long a wait that has timed out gives a busy bank to say how the job is.
const PATIENCE: Duration = Duration::from_secs(2);
/// Workers hear of a new program in a fraction of this. A parked task that came sooner would meet the old one.
pub(super) const NEWS_LAG: Duration = Duration::from_millis(250);

/// A submitted job. The job runs whether or not anyone holds this, and is kept until it is deleted.
#[derive(Clone)]
pub struct Job {
    pub(super) client: Client,
    pub(super) id: JobId,
    name: String,
    /// The last that its bank has said of it.
    pub(super) latest: Arc<Mutex<JobStatus>>,
}

/// The best offer to one of a job's bounds.
#[derive(Clone, Debug, PartialEq)]
pub struct Best<T> {
    /// What was offered.
    pub value: Score,
    /// The result that came with it.
    pub result: T,
}

/// A shared goal that has finished, in a job that [keeps those](Client::submit_keeping_lemmas).
#[derive(Clone, Debug, PartialEq)]
pub struct Lemma<T> {
    /// What every wait for it got. A goal without a proof has none.
    pub results: Vec<T>,
    /// Whether those rest on an [unresolved](crate::Context::unresolved) wait.
    pub is_provisional: bool,
    key: GoalKey,
}

impl<T> Lemma<T> {
    /// Whether it was waited for under `statement`. Only a hash of that is kept.
    pub fn has_statement(&self, statement: impl AsRef<[u8]>) -> bool {
        self.key == GoalKey::of(statement.as_ref())
    }
}

/// A result whose tables the client does not hold yet, so that a fence voids nothing of it.
#[doc(hidden)]
#[derive(Clone)]
pub struct Unread {
    job: Job,
    pub(super) output: Output,
    tables: Arc<ResultTables>,
    /// How many of its job's results come before it.
    number: u64,
    /// Some of its page, as that was fetched again after a rewind.
    renewed: Arc<Mutex<Vec<Unread>>>,
}

impl Unread {
    /// A `page` of a job's results, which follows the first `from`.
    pub(super) fn page(job: &Job, from: u64, page: Vec<Output>) -> Vec<Unread> {
        let renewed = Arc::<Mutex<_>>::default();
        let unread = |((output, tables), number)| Unread {
            job: job.clone(),
            output,
            tables,
            number,
            renewed: renewed.clone(),
        };
        ResultTables::share_out(page).into_iter().zip(from..).map(unread).collect()
    }

    /// Whether reading it waits for the cluster.
    pub fn has_tables(&self) -> bool {
        !self.output.tables.is_empty()
    }

    /// The result.
    pub fn read<T: Serialize + DeserializeOwned>(&self) -> Result<T, Error> {
        match self.decode() {
            Err(Error::Refused(Refusal::NoSuchTable)) => self.renew()?.decode(),
            result => result,
        }
    }

    /// The same result, of a job that has gone back since this was fetched. Its tables then have other accounts.
    fn renew(&self) -> Result<Unread, Error> {
        let (job, from, mut renewed) = (&self.job, self.number, self.renewed.lock());
        let find =
            |all: &[Unread]| all.get(from.checked_sub(all.first()?.number)? as usize).cloned();
        if find(&renewed).is_none() {
            let Answer::Outputs(page) = job.client.ask(Query::Outputs { job: job.id, from })?
            else {
                return Err(Refusal::NoSuchJob.into());
            };
            *renewed = Unread::page(job, from, page);
        }
        Ok(find(&renewed).ok_or(Refusal::NoSuchTable)?)
    }

    fn decode<T: Serialize + DeserializeOwned>(&self) -> Result<T, Error> {
        let Unread { job, output, tables, .. } = self;
        let together = |identity: &Arc<Identity>| {
            let runtime = &job.client.0.background.runtime;
            tables.get(&output.tables, identity, runtime, |all| job.keep_all(identity, all))
        };
        match self.has_tables().then(|| job.client.through_fences(together)) {
            Some(Ok(handles)) => payload::decode_result(&output.payload, handles),
            // A refusal may be that of another result's table.
            None | Some(Err(Error::Refused(_))) => job.decode(output),
            Some(Err(error)) => Err(error),
        }
    }
}

impl Job {
    pub(super) fn new(client: &Client, status: JobStatus) -> Job {
        let (id, name) = (status.id, status.name.clone());
        Job { client: client.clone(), id, name, latest: Arc::new(Mutex::new(status)) }
    }

    /// One of which nothing has been heard but its id.
    pub(super) fn submitted(client: &Client, id: JobId, name: &str) -> Job {
        let (verdict, submitted_unix_ms, elapsed_ms, tally, counters, bounds, results, shared) =
            Default::default();
        let status = JobStatus {
            id,
            name: name.into(),
            verdict,
            submitted_unix_ms,
            elapsed_ms,
            slot_seconds: 0.0,
            unfinished: 1,
            tally,
            counters,
            bounds,
            results,
            shared,
            parked: Default::default(),
            settings: Default::default(),
            rewinds: 0,
            protection: None,
        };
        Job::new(client, status)
    }

    /// Its id, which is never reused. After a [rewind](Job::protect) its next status brings another, and both lead to it.
    pub fn id(&self) -> JobId {
        self.latest.lock().id
    }

    /// The name that it was submitted under.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// How it is now.
    pub fn status(&self) -> Result<JobStatus, Error> {
        self.note(self.client.ask(Query::Job { job: self.id, wait: false })?)
    }

    /// Waits for the verdict. By then the counters are final, and every result can be read.
    ///
    /// A job with parked tasks has none until somebody [retries](Job::retry) or cancels it.
    pub fn wait(&self) -> Result<JobStatus, Error> {
        self.note(self.client.ask(Query::Job { job: self.id, wait: true })?)
    }

    /// Waits for the verdict, but after `timeout` settles for the [status](Job::status).
    ///
    /// If its home gives none in 2 s more, that is the last status that this handle has had. Its
    /// counts and times are zero if it has had none.
    pub fn wait_timeout(&self, timeout: Duration) -> Result<JobStatus, Error> {
        let (homes, job) = (&self.client.0.homes, self.id);
        let answer = self.client.0.background.wait(async {
            let ask =
                |wait, limit| tokio::time::timeout(limit, homes.ask(Query::Job { job, wait }));
            match ask(true, timeout).await {
                Err(_) => ask(false, PATIENCE).await,
                answer => answer,
            }
        });
        answer.map_or_else(|_| Ok(self.latest.lock().clone()), |answer| self.note(answer?))
    }

    /// Ends it early, unless it has ended. The verdict follows once every node has dropped its tasks.
    pub fn cancel(&self) -> Result<(), Error> {
        self.client.request(Request::Cancel(self.id), Handles::new()).map(drop)
    }

    /// Changes its weight or its deadline, unless it has ended. When this returns, that is saved.
    pub fn update(&self, options: JobOptions) -> Result<(), Error> {
        self.client.request(Request::Update(self.id, options.into()), Handles::new()).map(drop)
    }

    /// Has its [parked](Client::parking_failures) tasks run again, with all of their tries.
    pub fn retry(&self) -> Result<(), Error> {
        self.client.request(Request::Retry(self.id), Handles::new()).map(drop)
    }

    /// Like [`Job::retry`], but first gives a job that was submitted with a program another, which
    /// `allback_prover::Program` has put. Each task that starts from then on runs in that, if it has the task's
    /// type in the same shape and version.
    pub fn retry_with(&self, program: &TableRef) -> Result<(), Error> {
        self.set_program(program, false)?;
        self.retry()
    }

    pub(super) fn set_program(&self, program: &TableRef, is_of_load: bool) -> Result<(), Error> {
        let (job, table, extent) = (self.id, program.account(), program.extent());
        let tables = [program.handle.clone()].into_iter().collect();
        let set =
            || self.client.request(Request::SetProgram { job, table, extent, is_of_load }, tables);
        self.client.0.turns.take(super::Subject::Program(job), set)?;
        std::thread::sleep(NEWS_LAG);
        Ok(())
    }

    /// Whether nothing is left of it but parked tasks, and what waits for those.
    ///
    /// Unlike a verdict, this rests on two looks at every bank, and is no promise.
    pub fn is_stalled(&self) -> Result<bool, Error> {
        let progress = |status: JobStatus| (status.parked.tasks, status.tally);
        let before = progress(self.status()?);
        let is_idle = || {
            let answers = self.client.query_every_bank(Query::IsBusyWith(self.id()))?;
            Ok::<_, Error>(answers.iter().all(|(_, it)| matches!(it, Some(Answer::IsBusy(false)))))
        };
        // A task may go from a bank that has yet to answer to one that has answered.
        Ok(before.0 > 0 && is_idle()? && is_idle()? && progress(self.status()?) == before)
    }

    /// Forgets it and its results, and frees its name. It must have a verdict.
    pub fn delete(&self) -> Result<(), Error> {
        self.client.request(Request::Delete(self.id), Handles::new()).map(drop)
    }

    /// The same, but gives [`Error::Fenced`] if its client has had more than so many [fences](Client::fences), even
    /// unawares. The job is then kept, unless the last came after the deletion.
    #[doc(hidden)]
    pub fn delete_unless_fenced(&self, fences: u64) -> Result<(), Error> {
        self.client.once(|identity| {
            if self.client.fences() != fences {
                return Err(Error::Fenced);
            }
            // It goes in a commit, and a bank applies none of an identity that it has fenced.
            until_at_home(|| {
                let home = self.client.locate(Matter::Jobs(self.id.home()))?;
                identity
                    .request(forward(home, &Request::Delete(self.id))?, Handles::new())
                    .map(drop)
            })
        })
    }

    /// Its results from the first on, as they arrive. The stream ends when the job has. If that was
    /// [suspended](Client::suspend), more may come elsewhere, so the last item is [`Error::Suspended`].
    pub fn results<T: Serialize + DeserializeOwned>(
        &self,
    ) -> impl Iterator<Item = Result<T, Error>> + use<T> {
        self.whole(self.unread_results(|| true)).map(|result| result?.read())
    }

    /// Like [`Job::results`], for a caller that fetches them ahead of their use. They end once no longer wanted.
    #[doc(hidden)]
    pub fn unread_results<F: Fn() -> bool>(
        &self,
        is_wanted: F,
    ) -> impl Iterator<Item = Result<Unread, Error>> + use<F> {
        let (job, id) = (self.clone(), self.id);
        let open = move |answer, from| match answer {
            Answer::Outputs(page) => Some(Unread::page(&job, from, page)),
            _ => None,
        };
        let query = move |from| Query::Outputs { job: id, from };
        read_pages(self.client.clone(), query, open, is_wanted)
    }

    /// Like [`Job::results`], for a program that does not know their type. Numbers that such a value cannot
    /// hold are strings: `inf`, `-inf`, `NaN`, and the digits of integers beyond 64 bits. A key that is no
    /// string is written as its JSON.
    pub fn results_json(&self) -> impl Iterator<Item = Result<serde_json::Value, Error>> + use<> {
        self.whole(self.unread_results(|| true)).map(|result| to_json(&result?.output))
    }

    /// Its lemmas in the order in which they finished, as they do. The stream ends like that of [`Job::results`].
    ///
    /// There are none unless it was [submitted to keep them](Client::submit_keeping_lemmas).
    pub fn lemmas<T: Serialize + DeserializeOwned>(
        &self,
    ) -> impl Iterator<Item = Result<Lemma<T>, Error>> + use<T> {
        let (job, id) = (self.clone(), self.id);
        let open = |answer, _| if let Answer::Lemmas(page) = answer { Some(page) } else { None };
        let lemmas = read_pages(
            self.client.clone(),
            move |from| Query::Lemmas { job: id, from },
            open,
            || true,
        );
        self.whole(lemmas).map(move |lemma| job.decode_lemma(lemma?))
    }

    /// The one of [those](Job::lemmas) that has this statement, if its goal has finished by now.
    pub fn lemma<T: Serialize + DeserializeOwned>(
        &self,
        statement: impl AsRef<[u8]>,
    ) -> Result<Option<Lemma<T>>, Error> {
        let lemma = self.fetch_lemma(GoalKey::of(statement.as_ref()))?;
        lemma.map(|it| self.decode_lemma(it)).transpose()
    }

    /// The best that its tasks have [offered](crate::Context::offer_min) under `name` so far. It is final
    /// once there is a verdict.
    pub fn best<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<Best<T>>, Error> {
        let mut refused = None;
        loop {
            let Some(Best { value, result }) = self.best_offer(name)? else { return Ok(None) };
            match self.decode(&result) {
                // A better offer may have come meanwhile, and this one's tables have gone.
                Err(Error::Refused(Refusal::NoSuchTable))
                    if refused.replace(value) != Some(value) => {}
                result => return Ok(Some(Best { value, result: result? })),
            }
        }
    }

    /// Like [`Job::best`], for a program that does not know the result's type.
    pub fn best_json(&self, name: &str) -> Result<Option<Best<serde_json::Value>>, Error> {
        let Some(Best { value, result }) = self.best_offer(name)? else { return Ok(None) };
        Ok(Some(Best { value, result: to_json(&result)? }))
    }

    pub(super) fn note(&self, answer: Answer) -> Result<JobStatus, Error> {
        let status = one_job(answer)?;
        self.latest.lock().clone_from(&status);
        Ok(status)
    }

    pub(super) fn best_offer(&self, name: &str) -> Result<Option<Best<Output>>, Error> {
        crate::error::check_name(name)?;
        match self.client.ask(Query::Best { job: self.id, name: name.into() })? {
            Answer::Outputs(mut page) => Ok(page
                .pop()
                .and_then(|it| Some(Best { value: it.bound.as_ref()?.score, result: it }))),
            _ => Err(Refusal::NoSuchJob.into()),
        }
    }

    fn decode<T: Serialize + DeserializeOwned>(
        &self,
        Output { tables, payload, .. }: &Output,
    ) -> Result<T, Error> {
        if tables.is_empty() {
            return payload::decode_result(payload, Handles::new());
        }
        let handles = self.client.through_fences(|identity| self.keep_all(identity, tables))?;
        payload::decode_result(payload, handles)
    }

    pub(super) fn keep_all(
        &self,
        identity: &Arc<Identity>,
        tables: &[TableId],
    ) -> Result<Handles, Error> {
        self.client.0.takings.fetch_add(1, Relaxed);
        let mut handles = Handles::new();
        for some in tables.chunks(MAX_REQUESTS) {
            handles.extend(until_at_home(|| self.keep(identity, some))?);
        }
        Ok(handles)
    }

    /// Asks for all at once, since each may have to come from another bank.
    fn keep(&self, identity: &Arc<Identity>, tables: &[TableId]) -> Result<Handles, Error> {
        let (home, mut answers) = (self.client.locate(Matter::Jobs(self.id.home()))?, Vec::new());
        for &table in tables {
            let request = forward(home, &Request::KeepOutput { job: self.id, table })?;
            answers.push(
                identity
                    .begin_asking(|it, now| it.bank_link().request(request, Handles::new(), now)),
            );
        }
        let handle = |mut answer| match identity.await_answer(&mut answer)? {
            Outcome::Table(handle, _) => Ok(handle),
            _ => Err(Error::Protocol),
        };
        answers.into_iter().map(handle).collect()
    }

    fn fetch_lemma(&self, key: GoalKey) -> Result<Option<goal::Lemma>, Error> {
        match self.client.ask(Query::Lemma(self.id, key))? {
            Answer::Lemmas(mut page) => Ok(page.pop()),
            _ => Err(Refusal::NoSuchJob.into()),
        }
    }

    fn decode_lemma<T: Serialize + DeserializeOwned>(
        &self,
        lemma: goal::Lemma,
    ) -> Result<Lemma<T>, Error> {
        let decode = |it: &goal::Lemma| it.results.iter().map(|it| self.decode(it)).collect();
        let results = match decode(&lemma) {
            // It was fetched before its job went back, and its tables have other accounts now.
            Err(Error::Refused(Refusal::NoSuchTable)) if self.status()?.rewinds > 0 => {
                self.verdict()?;
                decode(&self.fetch_lemma(lemma.key)?.ok_or(Refusal::NoSuchTable)?)?
            }
            results => results?,
        };
        Ok(Lemma { results, is_provisional: lemma.is_provisional, key: lemma.key })
    }

    /// An operator may suspend any job, and its reader would else take the results so far for all.
    fn whole<T, I: Iterator<Item = Result<T, Error>>>(
        &self,
        mut items: I,
    ) -> impl Iterator<Item = Result<T, Error>> + use<T, I> {
        let mut job = Some(self.clone());
        std::iter::from_fn(move || match items.next() {
            Some(item) => Some(item.inspect_err(|_| job = None)),
            None => match job.take()?.verdict() {
                Ok(Some(Verdict::Suspended { place })) => Some(Err(Error::Suspended(place))),
                other => other.err().map(Err),
            },
        })
    }

    /// A verdict never changes, so one that is known needs no question.
    fn verdict(&self) -> Result<Option<Verdict>, Error> {
        let known = self.latest.lock().verdict.clone();
        if known.is_some() { Ok(known) } else { Ok(self.wait()?.verdict) }
    }
}

/// Asks for what follows the items that it has read, until it gets an empty page or an error.
fn read_pages<T>(
    client: Client,
    query: impl Fn(u64) -> Query,
    open: impl Fn(Answer, u64) -> Option<Vec<T>>,
    is_wanted: impl Fn() -> bool,
) -> impl Iterator<Item = Result<T, Error>> {
    let mut read = Some(0);
    let pages = std::iter::from_fn(move || {
        let from = read.take()?;
        let mut answer = std::pin::pin!(client.0.homes.ask(query(from)));
        let answer = client.0.background.wait(async {
            while is_wanted() {
                if let Ok(answer) = tokio::time::timeout(Duration::from_secs(1), &mut answer).await
                {
                    return Some(answer);
                }
            }
            None
        })?;
        match answer.map(|it| open(it, from)) {
            Ok(Some(page)) if page.is_empty() => None,
            Ok(Some(page)) => {
                read = Some(from + page.len() as u64);
                Some(page.into_iter().map(Ok).collect())
            }
            other => Some(vec![Err(other.err().unwrap_or(Refusal::NoSuchJob.into()))]),
        }
    });
    pages.flatten()
}

fn to_json(result: &Output) -> Result<serde_json::Value, Error> {
    payload::result_to_json(&result.payload, &result.tables)
}
