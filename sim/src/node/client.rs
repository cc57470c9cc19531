//! A client's missions. One that loses its identity or its process starts them over.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allback_protocol::commit::Request;
use allback_protocol::goal::Lemma;
use allback_protocol::membership::Order;
use allback_protocol::message::{Answer, BankInfo, Query};
use allback_protocol::settings::JobOptions;
use allback_protocol::status::JobStatus;
use allback_protocol::task::Output;
use allback_protocol::{BankId, JobId, TableId, WorkerId, codec};
use allback_worker::Outcome;

use super::{Identity, Table};
use crate::checker::bounds::bound;
use crate::checker::{Hold, job_name};
use crate::{Mission, TaskNo, ms};

/// A mission, and what its client has written down about it.
pub(crate) struct Diary {
    mission: Mission,
    /// A pin that was confirmed.
    pin: Option<(String, TableId, Hold)>,
    suspensions: Rc<RefCell<super::suspension::Notes>>,
}

impl Diary {
    pub fn new(mission: Mission) -> Rc<RefCell<Diary>> {
        Rc::new(RefCell::new(Diary { mission, pin: None, suspensions: Rc::default() }))
    }
}

impl Identity {
    pub(super) async fn run_mission(self, diary: Rc<RefCell<Diary>>) {
        let mission = diary.borrow().mission.clone();
        self.sleep(mission.at.saturating_sub(self.shared.now())).await;
        while diary.borrow().mission.rounds > 0 {
            let notes = diary.borrow().suspensions.clone();
            if self.guarding(mission.root, &notes, self.run_round(&mission, &diary)).await.is_some()
            {
                diary.borrow_mut().mission.rounds -= 1;
                self.shared.checker().round_is_over();
            } else {
                self.sleep(ms(300)).await;
            }
        }
    }

    /// Passes the operator's orders on, one after another.
    pub(super) async fn operate(self) {
        let orders = &self.shared.orders;
        loop {
            let next =
                self.until(|_| orders.borrow().iter().position(|(_, is_sent)| !is_sent)).await;
            let order = orders.borrow()[next].0.clone();
            let is_of_bytes = matches!(order, Order::WriteOffBytes(_));
            let outcome = self.request(Request::Remove(order), &[]).await;
            let why = format_args!("an operator's order gave {outcome:?}");
            self.shared.checker().demand(matches!(outcome, Outcome::Ok), why);
            orders.borrow_mut()[next].1 = true;
            if is_of_bytes {
                self.shared.checker().wrote_off();
            }
        }
    }

    /// Removes the jobs and pins of requests whose answers never came.
    pub(super) async fn tidy_up(self) {
        loop {
            self.until(|_| self.shared.checker().is_winding_up().then_some(())).await;
            for BankInfo { id, .. } in self.banks().await {
                if let Some(Answer::Jobs(jobs)) = self.ask_at(id, &Query::Jobs { from: None }).await
                {
                    for job in jobs.into_iter().filter(|job| job.verdict.is_some()) {
                        self.delete(job.id).await;
                    }
                }
                if let Some(Answer::Status(status, ..)) = self.ask_at(id, &Query::Status).await {
                    for name in status.pins {
                        self.unpin(name).await;
                    }
                }
            }
            self.sleep(ms(500)).await;
        }
    }

    /// Gives nothing if it must start over, because an earlier attempt deleted the job meanwhile.
    async fn run_round(&self, mission: &Mission, diary: &RefCell<Diary>) -> Option<()> {
        let mut table = self.pinned(diary).await;
        if mission.puts && table.is_none() {
            table = self.put().await;
            if mission.pins {
                self.pin(table.as_ref()?, diary).await;
            }
        }
        let notes = diary.borrow().suspensions.clone();
        self.resume(mission.root, &notes).await?;
        let job = self.submit(mission, table.as_slice()).await?;
        if mission.repeats {
            self.submit(mission, table.as_slice()).await?;
        }
        drop(table);
        self.update(mission.root, job, &mission.updates).await;
        let job = self.suspend_now_and_then(mission.root, job, &notes).await?;
        self.update(mission.root, job, &mission.late_updates).await;
        if let Some(time) = mission.cancels_after {
            self.sleep(time).await;
            self.shared.checker().cancelling(job);
            self.request_of_home(Request::Cancel(job), &[]).await;
        }
        if let Some(time) = mission.retries_at {
            self.sleep(time.saturating_sub(self.shared.now())).await;
            self.request_of_home(Request::Retry(job), &[]).await;
        }

        let asked_at = self.shared.now();
        if mission.patience.is_some() {
            self.ask(Query::Attend(job)).await;
        }
        let mut outputs = Vec::new();
        if mission.streams {
            outputs = self.outputs(job).await?;
        }
        let status = self.wait(job).await?;
        self.shared.checker().heard_verdict(status.id, asked_at);
        if !mission.streams {
            outputs = self.outputs(job).await?;
        }
        self.shared.checker().read_job(mission.root, &status, &outputs);
        for is_max in [false, true] {
            let name = bound(is_max, 0).name;
            let mut best = None;
            if status.bounds.contains_key(&name) {
                let Answer::Outputs(mut page) = self.ask(Query::Best { job, name }).await else {
                    return self.unless_deleted(job, None);
                };
                best = page.pop();
            }
            self.shared.checker().read_best(mission.root, &status, is_max, best.as_ref());
            outputs.splice(..0, best);
        }
        if let Some(search) = self.search_of(mission.root) {
            let lemmas = self.lemmas(job).await?;
            self.check_lemmas(&search, &status, &lemmas);
            outputs.extend(lemmas.into_iter().flat_map(|lemma| lemma.results));
        }
        self.shared.checker().check_confirmation(&status, &outputs);
        for &table in outputs.iter().flat_map(|output| &output.tables).take(3) {
            let kept = self.keep(Request::KeepOutput { job, table }).await;
            _ = self.map(&self.unless_deleted(job, kept)?).await;
        }

        if self.shared.keeps_pins.get() {
            self.until(|_| (!self.shared.keeps_pins.get()).then_some(())).await;
        }
        if let Some(table) = self.pinned(diary).await {
            let (name, ..) = diary.borrow_mut().pin.take()?;
            self.unpin(name).await;
            _ = self.map(&table).await;
        }
        self.delete(job).await;
        Some(())
    }

    async fn update(&self, root: TaskNo, job: JobId, updates: &[(Duration, JobOptions)]) {
        for (time, options) in updates {
            self.sleep(*time).await;
            self.shared.checker().wishing(root, options);
            let request = Request::Update(job, options.clone().into());
            if let (_, Outcome::Ok) = self.request_of_home(request, &[]).await {
                self.shared.checker().updated();
            }
        }
    }

    async fn submit(&self, mission: &Mission, tables: &[Table]) -> Option<JobId> {
        self.shared.checker().submitting(mission.root);
        self.shared.checker().wishing(mission.root, &mission.options);
        let request = Request::Submit {
            patience_ms: mission.patience.map(|it| it.as_millis() as u64),
            name: job_name(mission.root),
            type_name: "task".into(),
            kind: self.shared.kind_of(mission.root),
            tables: tables.iter().map(|table| table.handle.table()).collect(),
            // Its tables have no bytes, so they are all alike.
            likeness: Some(Default::default()),
            payload: codec::encode(&mission.root).into(),
            keeps_lemmas: self.search_of(mission.root).is_some(),
            parks: mission.retries_at.is_some(),
            call: Some(self.shared.draw_mark().0.into()),
            earliest: Vec::new(),
            extra_slots: 0,
            sticky: self.shared.sticky_key(mission.root),
            options: mission.options.clone().into(),
        };
        match self.request_of_home(request, tables).await.1 {
            Outcome::Job(job) => {
                self.shared.checker().submitted(mission.root, job);
                mission.patience.inspect(|_| self.shared.checker().ends_with_client(job));
                Some(job)
            }
            other => {
                self.shared.checker().demand(false, format_args!("a submit gave {other:?}"));
                None
            }
        }
    }

    pub(super) async fn wait(&self, job: JobId) -> Option<JobStatus> {
        let Answer::Jobs(mut jobs) = self.ask(Query::Job { job, wait: true }).await else {
            return self.unless_deleted(job, None);
        };
        self.unless_deleted(job, jobs.pop())
    }

    async fn outputs(&self, job: JobId) -> Option<Vec<Output>> {
        let mut outputs = Vec::new();
        loop {
            match self.ask(Query::Outputs { job, from: outputs.len() as u64 }).await {
                Answer::Outputs(page) if page.is_empty() => return Some(outputs),
                Answer::Outputs(page) => outputs.extend(page),
                _ => return self.unless_deleted(job, None),
            }
        }
    }

    async fn lemmas(&self, job: JobId) -> Option<Vec<Lemma>> {
        let mut lemmas = Vec::new();
        loop {
            match self.ask(Query::Lemmas { job, from: lemmas.len() as u64 }).await {
                Answer::Lemmas(page) if page.is_empty() => return Some(lemmas),
                Answer::Lemmas(page) => lemmas.extend(page),
                _ => return self.unless_deleted(job, None),
            }
        }
    }

    pub(super) async fn delete(&self, job: JobId) {
        self.shared.checker().deleting(job);
        let (_, outcome) = self.request_of_home(Request::Delete(job), &[]).await;
        let why = format_args!("P6: deleting finished job {job} gave {outcome:?}");
        self.shared.checker().demand(matches!(outcome, Outcome::Ok), why);
    }

    async fn pin(&self, table: &Table, diary: &RefCell<Diary>) {
        let id = table.handle.table();
        let name = format!("pin of {id}");
        let request = Request::Pin { name: name.clone(), table: id, extent: Default::default() };
        let (home, _) = self.request_of_home(request, std::slice::from_ref(table)).await;
        // No fence ends this holder, but a write-off of its bank does.
        let hold = self.shared.checker().hold(Some(WorkerId::reader(home)), id);
        diary.borrow_mut().pin = Some((name, id, hold));
    }

    async fn unpin(&self, name: String) {
        let request = Request::Unpin { name, home: BankId::FIRST, made_by: u64::MAX };
        self.request_of_home(request, &[]).await;
        self.shared.checker().referenced_until(self.shared.now());
    }

    async fn pinned(&self, diary: &RefCell<Diary>) -> Option<Table> {
        let (name, id, hold) = diary.borrow().pin.clone()?;
        let table = self.keep(Request::KeepPinned { name }).await;
        if table.is_none() && hold.is_some_and(|it| self.shared.checker().is_lost(it.bank)) {
            diary.borrow_mut().pin = None;
            return None;
        }
        let is_same = table.as_ref().is_some_and(|table| table.handle.table() == id);
        self.shared.checker().demand(is_same, format_args!("P7: the pin of table {id} is gone"));
        table
    }

    async fn keep(&self, request: Request) -> Option<Table> {
        let (_, Outcome::Table(handle, _)) = self.request_of_home(request, &[]).await else {
            return None;
        };
        Some(self.hold(handle))
    }

    async fn ask(&self, query: Query) -> Answer {
        self.ask_home(query).await.1
    }

    fn unless_deleted<T>(&self, job: JobId, found: Option<T>) -> Option<T> {
        if found.is_none() {
            self.shared.checker().missed(job);
        }
        found
    }
}
