//! What a worker or client can ask for in a commit.

use allback_credit::Share;
use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::credential::Role;
use allback_protocol::limits::{
    Limit, MAX_CLIENTS_REFERENCES_WITHOUT_ROOM, MAX_KEPT_TABLES, PAGE_BYTES,
};
use allback_protocol::names::{Matter, Name};
use allback_protocol::nesting::Extent;
use allback_protocol::settings::{JobOptions, JobSettings};
use allback_protocol::status::Verdict;
use allback_protocol::task::{Place, StickyKey};
use allback_protocol::{BankId, JobId, TableId, WorkerId, codec};

use super::homes::changes::Subject;
use super::homes::forwarding::{self, Envelope};
use super::identities::Identity;
use super::jobs::FirstTask;
use super::pins::Pin;
use super::remote_call::Purpose;
use super::rewind::stand_ins;
use super::task::Task;
use super::{Bank, Effect, escrows, homes, resume, rewind, settings};

impl Bank {
    pub(super) fn serve(&mut self, worker: WorkerId, role: Role, requests: Vec<Request>) {
        let (mut replies, mut room) = (Vec::new(), PAGE_BYTES);
        // One commit can add only so much, so once is often enough to look.
        let is_client = self.identities.committing(worker).profile.is_client();
        let kept = (is_client && !requests.is_empty()).then(|| self.clients_references());
        let clients_are_full = kept.is_some_and(|it| it >= self.rules.clients_references);
        let lacks_room = self.jobs.are_refused
            && kept.is_some_and(|it| it >= MAX_CLIENTS_REFERENCES_WITHOUT_ROOM);
        for request in requests {
            let identity = self.identities.committing(worker);
            let here = Envelope { home: self.id, made_by: u64::MAX, call: 0 };
            let (envelope, request) = unwrap(&request).unwrap_or((here, request));
            let is_for_more = is_for_more(identity, &request)
                && !identity.remote_calls.has_begun(envelope.purpose());
            let reply = if room == 0 {
                // Each reply can list 100,000 tables. The server has the worker ask again at once.
                identity.remote_calls.prompt();
                Reply::Later
            } else if !role.may_request(&request) {
                Reply::Refused(Refusal::NotAllowed(role))
            } else if is_for_more && identity.handles.len() >= MAX_KEPT_TABLES {
                Reply::Refused(Refusal::OverLimit(Limit::KeptTables))
            } else if is_for_more && clients_are_full {
                Reply::Refused(Refusal::OverLimit(Limit::ClientsReferences))
            } else if is_for_more && lacks_room && makes_a_table(&request) {
                Reply::Refused(Refusal::OverLimit(Limit::Room))
            } else {
                self.reply(worker, envelope, request).unwrap_or_else(Reply::Refused)
            };
            if let Reply::Tables(tables) = &reply {
                room = room.saturating_sub(20 * tables.len());
            }
            replies.push(reply);
        }
        self.identities.committing(worker).replies = replies;
    }

    pub(super) fn serve_reader(&mut self, request: Request) -> Effect {
        let nobody = WorkerId::reader(self.id);
        let changes_stand_in = stand_ins::are_changed_by(self, &request);
        match self.serve_at_home(nobody, request, u64::MAX, &mut Vec::new()) {
            Ok(_) if changes_stand_in => Effect::ChangedStandIn,
            served => Effect::Replied(served.map_or_else(Reply::Refused, |(reply, _)| reply)),
        }
    }

    /// Each client has a limit, but it could join many times, or hide its references inside tables.
    fn clients_references(&self) -> usize {
        let clients = self.identities.live.values().filter(|it| it.profile.is_client());
        let kept: usize = clients.map(|it| it.handles.len() + it.remote_calls.fetched()).sum();
        kept + self.contents.of_clients()
    }

    fn reply(
        &mut self,
        worker: WorkerId,
        envelope: Envelope,
        request: Request,
    ) -> Result<Reply, Refusal> {
        match request {
            Request::OpenTable => {
                let share = self.open_table(None);
                Ok(Reply::Table(self.hand_out(worker, share), Extent::default()))
            }
            Request::OpenTableWith(contents) => {
                let contents = self.gather(worker, contents)?;
                if self.contents.is_too_much_for_tasks(&contents, self.rules.tasks_references) {
                    contents.discard(&mut self.ledger);
                    return Err(Refusal::OverLimit(Limit::TasksReferences));
                }
                let share = self.open_table(Some(contents));
                Ok(Reply::Table(self.hand_out(worker, share), Extent::default()))
            }
            Request::ReserveIds { home, count } => self.keep_reserved_ids(worker, home, count),
            Request::Fill { table, references, job } => self.fill(worker, table, references, job),
            Request::KeepReferences(table) => self.keep_references(worker, table),
            Request::KeepBorrowed(table) => self.keep_borrowed(worker, table),
            Request::NameType(kind, name) => {
                self.identities.committing(worker).name_type(kind, &name);
                super::type_names::publish(self, kind, name);
                Ok(Reply::Ok)
            }
            Request::Ping => Ok(Reply::Ok),
            Request::MetLoss(job) => {
                rewind::doubts::raise_for_a_run(self, job);
                Ok(Reply::Ok)
            }
            Request::AwaitFirm(escrow) => escrows::await_firm(self, worker, escrow),
            Request::CheckFlush { task, name, digest, is_second } => {
                let task = self.identities.committing(worker).tasks.get_mut(&task);
                let Some(task) = task else { return Ok(Reply::Ok) };
                let job = task.job();
                let names = task.history.as_mut().and_then(|it| it.spent_names.as_mut());
                let Some(names) = names else { return Ok(Reply::Ok) };
                if is_second && names.bar_repeats(name, digest) {
                    self.parts.stir(job);
                }
                names.allows(name, digest).then_some(Reply::Ok).ok_or(Refusal::NameTaken)
            }
            request => forwarding::ask_home(self, worker, envelope, request),
        }
    }

    /// Serves a request about a job, a pin or a removal. It takes the `shares` of its tables unless it is
    /// refused or a repeat, and gives the share that was asked for.
    pub(super) fn serve_at_home(
        &mut self,
        client: WorkerId,
        mut request: Request,
        made_by: u64,
        shares: &mut Vec<Share>,
    ) -> Result<(Reply, Option<Share>), Refusal> {
        homes::check(self, request.matter().unwrap_or(Matter::Jobs(BankId::FIRST)))?;
        rewind::ids::resolve_request(self, &mut request);
        rewind::admit(self, &request)?;
        let with = |share: Share, extent| (Reply::Table(share.account(), extent), Some(share));
        let reply = match request {
            Request::Submit {
                name,
                type_name,
                kind,
                tables,
                likeness,
                payload,
                keeps_lemmas,
                parks,
                call,
                earliest,
                extra_slots,
                patience_ms,
                sticky,
                options,
            } => {
                let tables = tables.to_vec();
                let task = FirstTask {
                    type_name,
                    kind,
                    payload,
                    tables,
                    likeness,
                    keeps_lemmas,
                    parks,
                    call,
                    extra_slots: Some(extra_slots),
                };
                if earliest.iter().any(|&it| self.jobs.forgotten.has_any_since(it))
                    && self.jobs.admit(&name, &task, &self.rules)?.is_none()
                {
                    return Err(Refusal::PerhapsDeleted);
                }
                let is_new = self.jobs.named(&name).is_none();
                let reply = self.submit(client, name, task, sticky, &options, shares)?;
                if let (&Reply::Job(job), Some(ms)) = (&reply, patience_ms.filter(|_| is_new)) {
                    self.jobs.set_patience(job, ms);
                }
                reply
            }
            Request::Cancel(job)
            | Request::Retry(job)
            | Request::Update(job, _)
            | Request::SetProgram { job, .. }
            | Request::KeepOutput { job, .. }
                if !self.jobs.contains(job) =>
            {
                return Err(homes::why_missing(self, job));
            }
            Request::Cancel(job) => {
                rewind::end(self, job, Verdict::Cancelled);
                // The client asks again. If this bank is written off meanwhile, it so cancels the stand-in.
                if stand_ins::exists_for(self, job) {
                    return Err(Refusal::Elsewhere(self.id));
                }
                Reply::Ok
            }
            Request::Retry(job) | Request::Update(job, _) | Request::SetProgram { job, .. }
                if self.jobs.get(job).is_some_and(|it| it.is_suspended()) =>
            {
                return Err(Refusal::Suspended);
            }
            Request::Retry(job)
            | Request::Update(job, _)
            | Request::SetProgram { job, is_of_load: false, .. }
                if self.loads.unfinished().any(|it| it == job) =>
            {
                return Err(Refusal::Resuming);
            }
            Request::Retry(job) => {
                super::suspend::outdate(self, job);
                rewind::amend(self, job, |it| &mut it.retries);
                self.retry_parked(job)?
            }
            Request::SetProgram { job, .. }
                if self.changes.may_be_after(Subject::Program(job), made_by) =>
            {
                return Err(Refusal::Elsewhere(self.id));
            }
            Request::SetProgram { job, extent, .. } => {
                self.changes.note(Subject::Program(job), self.position);
                self.jobs.programs().set(job, extent, shares)?;
                resume::note_new_program(self, job);
                rewind::amend(self, job, |it| &mut it.programs);
                self.parts.stir(job);
                super::suspend::outdate(self, job);
                Reply::Ok
            }
            Request::KeepProgram(job) => {
                let (share, extent) = self.jobs.programs().split(job, &mut self.ledger)?;
                return Ok(with(share, extent));
            }
            Request::Update(job, options) => {
                let reply = settings::update(self, job, &options)?;
                stand_ins::renew(self, job);
                reply
            }
            Request::Delete(job) => self.delete(job)?,
            Request::Resume(order) => Reply::Resumption(resume::serve(self, order, shares)?),
            Request::Suspend(job, order) => super::suspend::obey(self, job, order)?,
            Request::Remove(order) => self.removals.take_order(order, &self.directory)?,
            Request::Pin { name, .. } if self.pins.began_at(&name) > Some(made_by) => Reply::Ok,
            // Of two that began together, only one whose client is alive asks again.
            Request::Pin { name, .. }
                if self.pins.began_at(&name) == Some(made_by)
                    || self.changes.may_be_after(Subject::Pin(&name), made_by) =>
            {
                return Err(Refusal::Elsewhere(self.id));
            }
            Request::Pin { name, extent, .. } => {
                self.pins.admit(&name)?;
                if self.jobs.are_refused && !self.pins.contains(&name) {
                    return Err(Refusal::OverLimit(Limit::Room));
                }
                let share = shares.pop().ok_or(Refusal::NoSuchTable)?;
                let position = made_by.min(self.position);
                let pin =
                    Pin { share, extent, since: self.events.now(), position, inherited: None };
                if self.pins.pin(name.clone(), pin, &mut self.ledger) {
                    self.names.add(self.id, Name::Pin(name));
                }
                Reply::Ok
            }
            Request::Unpin { name, home, made_by } => {
                self.changes.note(Subject::Pin(&name), self.position);
                if self.pins.is_made_by(&name, self.id, home, made_by) {
                    self.pins.unpin(&name, &mut self.ledger);
                    self.names.remove(self.id, Name::Pin(name));
                } else {
                    self.names.forget_loss(&Name::Pin(name));
                }
                Reply::Ok
            }
            Request::KeepPinned { name } => {
                let found = self.pins.split(&name, &mut self.ledger);
                let why = || self.names.loss_of(&Name::Pin(name)).unwrap_or(Refusal::NoSuchTable);
                return found.map(|(share, extent)| with(share, extent)).ok_or_else(why);
            }
            Request::KeepOutput { job, table } => {
                let of_lemma = self.lemmas.share_of(job, table);
                let share =
                    self.ledger.split(of_lemma.map_or_else(|| self.jobs.share_of(job, table), Ok)?);
                return Ok(with(share, Extent::default()));
            }
            _ => return Err(Refusal::NoSuchTable),
        };
        Ok((reply, None))
    }

    /// No job that it starts from now on has an earlier id.
    pub(crate) fn next_job(&self) -> JobId {
        self.ledger.next_account()
    }

    /// Opens a job's account, and gives all its credit to the first task.
    pub(super) fn submit(
        &mut self,
        client: WorkerId,
        name: String,
        first_task: FirstTask,
        sticky: Option<StickyKey>,
        options: &JobOptions,
        shares: &mut Vec<Share>,
    ) -> Result<Reply, Refusal> {
        if let Some(id) = self.jobs.admit(&name, &first_task, &self.rules)? {
            let is_own = self.jobs.get(id).is_none_or(|it| options.fit_owner(&it.settings.owner));
            return if is_own { Ok(Reply::Job(id)) } else { Err(Refusal::NameTaken) };
        }
        let settings = JobSettings::new(options, self.wall_ms())?;
        // A modest job is never failed for its lemmas, so those that are kept could grow without end.
        if first_task.keeps_lemmas && self.lemmas.is_full(&self.rules) {
            return Err(Refusal::OverLimit(Limit::Lemmas));
        }
        let tables = std::mem::take(shares);
        let task =
            Task::first(self.ledger.open(), first_task.kind, tables, &first_task.payload, client)
                .with_wishes(first_task.extra_slots.unwrap_or(0), sticky);
        let task = Task { mark: first_task.mark(), ..task };
        let id = task.job();
        self.names.add(self.id, Name::Job(name.clone()));
        self.jobs.open(id, name, first_task, settings, self.events.unix_ms);
        settings::adopt(self, id);
        self.jobs.start_clock(id, self.clock.now_ms(), 0);
        if options.is_protected {
            rewind::protect(self, id)?;
            rewind::await_first_backup(self, id);
        }
        self.totals.tasks_logged += 1;
        self.place_here(Place::Anywhere, task);
        Ok(Reply::Job(id))
    }

    /// Fails a job whose client has not waited for it for so many `seconds`. One that is being handed over is its next home's to judge.
    pub(super) fn desert(&mut self, job: JobId, seconds: u64) {
        if !self.has_parted_with_tables() {
            let reason = format!("the client of its `run` has been gone for {seconds} s");
            rewind::end(self, job, Verdict::Failed { reason });
        }
    }

    pub(super) fn delete(&mut self, job: JobId) -> Result<Reply, Refusal> {
        let name = self.jobs.get(job).filter(|it| it.is_shown()).map(|it| it.name().to_owned());
        self.deferred.give_back(self.jobs.delete(job)?.chain(self.lemmas.forget(job)));
        let unused = name.filter(|name| self.jobs.named(name).is_none());
        unused.into_iter().for_each(|name| self.names.remove(self.id, Name::Job(name)));
        Ok(Reply::Ok)
    }

    pub(super) fn split_handle(
        &mut self,
        worker: WorkerId,
        table: TableId,
    ) -> Result<Share, Refusal> {
        let identity = self.identities.committing(worker);
        let is_unfilled = identity.unfilled.contains(&table);
        let handle = identity.share_of(table).filter(|_| !is_unfilled);
        Ok(self.ledger.split(handle.ok_or(Refusal::NoSuchTable)?))
    }

    /// Makes a share the worker's own, for a handle.
    pub(super) fn hand_out(&mut self, worker: WorkerId, share: Share) -> TableId {
        let table = share.account();
        let identity = self.identities.committing(worker);
        identity.keep(share, self.events.now(), &mut self.ledger);
        table
    }
}

/// The request in a [`Request::Forward`], if that has one for the home of a job or pin.
fn unwrap(request: &Request) -> Option<(Envelope, Request)> {
    let &Request::Forward { home, made_by, call, ref request } = request else { return None };
    let request = codec::decode(request).ok().filter(|it: &Request| it.matter().is_some())?;
    Some((Envelope { home, made_by, call }, request))
}

/// Whether the request is for more handles.
fn is_for_more(identity: &Identity, request: &Request) -> bool {
    // The shares that a remote call has fetched stay with the identity until it collects them.
    let is_new = |purpose| !identity.remote_calls.has_begun(purpose);
    match *request {
        Request::ReserveIds { home, .. } => is_new(Purpose::ReservedIds(home)),
        Request::KeepReferences(table) => is_new(Purpose::References(table)),
        Request::OpenTable
        | Request::OpenTableWith(_)
        | Request::KeepPinned { .. }
        | Request::KeepProgram(_)
        | Request::KeepOutput { .. } => true,
        _ => false,
    }
}

fn makes_a_table(request: &Request) -> bool {
    matches!(request, Request::OpenTable | Request::OpenTableWith(_) | Request::ReserveIds { .. })
}
