//! Answers readers from the state. Some queries wait until there is something to say.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::commit::{Refusal, Request};
use allback_protocol::goal::Lemma;
use allback_protocol::limits::{PAGE_BYTES, PAGE_ITEMS};
use allback_protocol::link::{LinkId, Time};
use allback_protocol::membership::{Order, WrittenOff};
use allback_protocol::message::{Answer, BankInfo, FromBank, Query};
use allback_protocol::names::Name;
use allback_protocol::status::{BankStatus, Explanation, JobStatus, WorkerStatus};
use allback_protocol::tables::{DiskId, Reliance};
use allback_protocol::{BankId, codec};

use super::leader::Leader;
use super::proposals::Waiter;
use super::readers::Inquiry;
use super::{ServerState, clearances, doubt, waits};
use crate::bank::explain::QUICK_ITEMS;
use crate::bank::rewind::{confirmation, ids};

/// A reader that has been sent this much waits for the next tick. If its link were closed for being
/// too far behind, it would put all its queries again, with the same outcome.
const TICK_BYTES: usize = 16 << 20;
/// So do all readers of one role, since one credential may have thousands of links.
const ROLE_TICK_BYTES: usize = 4 * TICK_BYTES;
/// What an answer counts toward those at least: a short one may have taken long to find.
const LEAST_ANSWER_BYTES: usize = 4 << 10;
/// More queries than this cannot be from well-behaved readers.
const MAX_WAITING: usize = 100_000;

/// Takes a query that has just arrived.
pub(super) fn take(
    leader: &mut Leader,
    state: &mut ServerState,
    link: LinkId,
    id: u64,
    query: Query,
    now: Time,
) {
    let bank = &state.bank;
    if bank.id == BankId::FIRST
        || doubt::matter_of(bank, &query).is_none()
        || leader.check_home(bank, &query, now).is_err()
    {
        take_echoed(leader, state, link, id, query, now)
    } else if leader.echoes.hold(link, id, query) {
        leader.tend_echoes(state, now)
    } else {
        state.links.close(link)
    }
}

/// Takes one that has had its [echo](super::echoes), or needs none.
pub(super) fn take_echoed(
    leader: &mut Leader,
    state: &mut ServerState,
    link: LinkId,
    id: u64,
    query: Query,
    now: Time,
) {
    let ServerState { bank, links, .. } = state;
    let role = links.role(link);
    let refusal = match &query {
        Query::Request(request) if !role.may_request(request) => Some(Refusal::NotAllowed(role)),
        Query::WriteOff(..) if !role.may_remove() => Some(Refusal::NotAllowed(role)),
        Query::CutPage { .. } if !role.may_read_cuts() => Some(Refusal::NotAllowed(role)),
        // That only shows the way, so it does no harm if the state is old.
        _ => leader.check_home(bank, &query, now).err(),
    };
    if let Some(refusal) = refusal {
        links.send(link, &FromBank::Answer { id, answer: Answer::Refused(refusal) });
        return;
    }
    match query {
        Query::Request(request) if request.needs_identity() => {
            links.refuse(link, "a reader's request that names tables")
        }
        Query::Request(request) => {
            // It calls again, and repeats all that has no answer.
            if !leader.proposals.request(link, id, *request) {
                links.close(link);
            }
        }
        Query::WriteOff(lost, unheard) => match leader.part_with(state, lost, unheard, now) {
            Ok(()) => {
                let order = Request::Remove(Order::WriteOffBank(lost));
                take(leader, state, link, id, Query::Request(order.into()), now)
            }
            Err(silence) => {
                state.links.send(link, &FromBank::Answer { id, answer: Answer::Silence(silence) });
            }
        },
        Query::Witnessed(_) => leader.proposals.wait(Waiter::Witnessed(link, id)),
        Query::Explain(account) => leader.proposals.wait(Waiter::Explain(link, id, account)),
        query => leader.readers.unconfirmed.push((link, id, query)),
    }
}

impl Leader {
    pub fn answer_queries(&mut self, state: &mut ServerState, now: Time) {
        if !self.readers.withdrawn.is_empty() {
            self.echoes.forget(|link, id| self.readers.withdrawn.contains(&(link, id)));
        }
        self.readers.forget_withdrawn(&state.links);
        let mut waiting = std::mem::take(&mut self.readers.waiting);
        self.readers.wishes.clear();
        if waiting.len() + self.readers.inquiries.len() > MAX_WAITING {
            let mut queries = BTreeMap::<_, usize>::new();
            let inquirers = self.readers.inquiries.iter().map(|it| it.link);
            for link in waiting.iter().map(|it| it.0).chain(inquirers) {
                *queries.entry(link).or_default() += 1;
            }
            if let Some((link, most)) = queries.into_iter().max_by_key(|&(_, queries)| queries) {
                state.links.refuse(link, format_args!("{most} queries that wait at once"));
            }
        }
        let (mut explanation_cost, mut had_turns) = (None, BTreeSet::new());
        waiting.retain_mut(|&mut (link, id, ref mut query)| {
            if !state.links.is_open(link) {
                return false;
            }
            ids::resolve_query(&state.bank, query);
            let query = &*query;
            let role = state.links.role(link);
            if self.readers.answered_bytes.get(&link) >= Some(&TICK_BYTES)
                || self.readers.answered_to_role.get(&role) >= Some(&ROLE_TICK_BYTES)
            {
                return true;
            }
            if let &Query::Explain(account) = query {
                let Some(cost) = *explanation_cost.get_or_insert_with(|| state.bank.quick_items())
                else {
                    self.readers.inquiries.push_back(Inquiry { link, id, account });
                    return false;
                };
                // Each reads all the state, and nobody is served meanwhile.
                if self.readers.explained_items >= QUICK_ITEMS {
                    return true;
                }
                self.readers.explained_items += cost;
                had_turns.insert(link);
            }
            let answer = match query {
                Query::Drain(_)
                | Query::Reliance { .. }
                | Query::LastHosts
                | Query::Unrecorded(_)
                    if !role.may_remove() =>
                {
                    Some(Answer::Refused(Refusal::NotAllowed(role)))
                }
                _ => self.answer(state, query, now),
            };
            let Some(answer) = answer else {
                match *query {
                    Query::Referral { wish: Some(bank), .. }
                        if state.bank.removal(bank).is_none() =>
                    {
                        self.readers.wishes.insert(bank);
                    }
                    Query::Referral { disk, .. } => return !self.referrals.hold(link, id, disk),
                    Query::Clearance => return !self.clearances.hold(link, id),
                    _ => {}
                }
                return true;
            };
            self.workers.give_notice(state, &answer);
            let bytes = state.links.send(link, &FromBank::Answer { id, answer });
            let bytes = bytes.max(LEAST_ANSWER_BYTES);
            *self.readers.answered_bytes.entry(link).or_default() += bytes;
            *self.readers.answered_to_role.entry(role).or_default() += bytes;
            false
        });
        if !had_turns.is_empty() {
            waiting.sort_by_key(|(link, ..)| had_turns.contains(link));
        }
        self.readers.waiting = waiting;
    }

    /// Once a tick: lets those readers go on that had been given their part.
    pub fn answer_held_back(&mut self, state: &mut ServerState, now: Time) {
        let answered = std::mem::take(&mut self.readers.answered_bytes);
        let to_roles = std::mem::take(&mut self.readers.answered_to_role);
        let was_crowded = to_roles.into_values().any(|bytes| bytes >= ROLE_TICK_BYTES);
        if was_crowded {
            // Those who got nothing go first.
            self.readers.waiting.sort_by_key(|(link, ..)| answered.contains_key(link));
        }
        if std::mem::take(&mut self.readers.explained_items) >= QUICK_ITEMS
            || was_crowded
            || answered.into_values().any(|bytes| bytes >= TICK_BYTES)
            || !self.readers.withdrawn.is_empty()
        {
            self.answer_queries(state, now);
        }
    }

    /// Adds what only the leader knows to what the state says.
    pub fn complete(&self, state: &ServerState, mut explanation: Explanation) -> Answer {
        let is_live = |worker: &_| state.bank.identities.live.contains_key(worker);
        explanation.long_runs = self.reports.long_runs(explanation.account, is_live);
        explanation.waits = waits::of(self, state, Some(explanation.account));
        Answer::Explanation(explanation)
    }

    /// The `query` must have been [led](ids::resolve_query) to its job's present id.
    pub fn answer(&mut self, state: &ServerState, query: &Query, now: Time) -> Option<Answer> {
        let bank = &state.bank;
        if let Err(refusal) = self.check_home(bank, query, now).and_then(|()| admit(bank, query)) {
            return Some(Answer::Refused(refusal));
        }
        let jobs = &bank.jobs;
        // The bank's own clock stands still while nothing is logged.
        let aged = |mut job: JobStatus| {
            if job.verdict.is_none() {
                job.elapsed_ms = state.unix_ms(now).saturating_sub(job.submitted_unix_ms);
            }
            job
        };
        let status = |id| bank.job_status(id, true).map(aged);
        let withholds = |id| jobs.get(id).is_some_and(|it| it.withholds_results());
        Some(match query {
            &Query::Referral { wish, disk } => {
                let wish = wish.filter(|&wish| bank.removal(wish).is_none());
                let referred = wish.or_else(|| self.refer(state, disk, now))?;
                Answer::Banks(vec![bank.directory.get(referred)?.info.clone()])
            }
            &Query::Explain(account) => self.complete(state, bank.explain(account)),
            &Query::Lines { job, after } => {
                let (lines, cursor) = self.reports.lines(job, after);
                Answer::Lines(lines, cursor)
            }
            Query::Activity(jobs) => {
                Answer::Activity(jobs.iter().map(|&job| self.reports.activity(job)).collect())
            }
            &Query::CanRun(kind) => Answer::CanRun(
                bank.identities.live.values().any(|it| it.profile.types.contains(kind)),
            ),
            &Query::CanRunWithout(known, unknown) => {
                let mut all = bank.identities.live.values().map(|it| &it.profile.types);
                Answer::CanRun(all.any(|types| {
                    known.iter().all(|&kind| types.contains(kind)) && !types.contains(unknown)
                }))
            }
            &Query::IsBusyWith(job) => Answer::IsBusy(bank.is_busy_with(job)),
            Query::Drain(workers) => self.workers.to_drain(state, workers)?,
            Query::Reliance { disks, elsewhere } => {
                Answer::Reliance(self.reliance(bank, disks, elsewhere, now))
            }
            Query::LastHosts => Answer::LastHosts(bank.events.last_hosts.clone().into()),
            Query::Unrecorded(ids) => Answer::Unrecorded(unrecorded(bank, ids.clone())),
            Query::Request(_) | Query::WriteOff(..) | Query::Witnessed(_) => return None,
            Query::Clearance => (bank.id == BankId::FIRST).then(|| clearances::of_first(bank))?,
            &Query::CutPage { cut, bank: keeper, page } if keeper == bank.id => {
                bank.suspensions.page(cut, page).map_or_else(Answer::Refused, Answer::Page)
            }
            Query::CutPage { .. } => Answer::Refused(Refusal::CutGone),
            Query::NamesAt { bank: at, after } => Answer::Names(
                bank.names.at(*at, after.as_ref()).take(PAGE_ITEMS).cloned().collect(),
            ),
            Query::Position | Query::Home(_) => Answer::Position(bank.position),
            Query::NextJob(_) => Answer::NextJob(bank.position, bank.next_job()),
            Query::Directory => Answer::Banks(bank.directory.infos()),
            Query::Partners => {
                let trades =
                    |it: &BankInfo| self.peers.get(&it.id).is_some_and(|it| it.trades(now));
                Answer::Banks(bank.directory.infos().into_iter().filter(trades).collect())
            }
            Query::Silence(of) => {
                Answer::Silence(self.peers.get(of).and_then(|it| it.silence(now)))
            }
            Query::Unheard => Answer::Unheard(self.unheard(bank, now)),
            Query::Membership => Answer::Membership(bank.directory.membership().clone()),
            Query::Status => {
                let disks = self.known_disks(bank).into();
                Answer::Status(Box::new(self.status(state)), waits::of(self, state, None), disks)
            }
            Query::Present => {
                let present = self.workers.iter().filter(|(_, it)| it.is_present(&state.links));
                Answer::Present(present.map(|(&id, _)| id).collect())
            }
            &Query::Waits(account) => Answer::Waits(waits::of(self, state, Some(account))),
            Query::Jobs { from } => {
                let rest = jobs.from(*from).filter(|(_, job)| job.is_shown()).take(PAGE_ITEMS);
                let page = page(rest, |(_, job)| job.status_bytes());
                Answer::Jobs(
                    page.filter_map(|(id, _)| bank.job_status(id, false)).map(aged).collect(),
                )
            }
            Query::JobNamed(name) => {
                Answer::Jobs(jobs.named(name).and_then(status).into_iter().collect())
            }
            &Query::Job { job, wait: true }
            | &Query::Outputs { job, .. }
            | &Query::Lemmas { job, .. }
                if jobs.get(job).is_some_and(|it| it.is_unconfirmed()) =>
            {
                Answer::Refused(Refusal::Unconfirmed(job))
            }
            Query::Job { job, wait: true } | Query::Attend(job) if jobs.is_awaited(*job) => {
                return None;
            }
            Query::Job { job, .. } | Query::Attend(job) => {
                Answer::Jobs(status(*job).into_iter().collect())
            }
            &Query::Outputs { job, .. } | &Query::Lemmas { job, .. } if withholds(job) => {
                return None;
            }
            &Query::Lemma(job, _) if withholds(job) => Answer::Lemmas(Vec::new()),
            &Query::Outputs { job: id, from } => {
                let Some(job) = jobs.get(id) else { return Some(Answer::Jobs(Vec::new())) };
                if from >= job.outputs().len() && job.verdict().is_none() {
                    return None;
                }
                let unread = jobs.outputs_since(id, from);
                let page = page(unread, |it| it.payload.len() + 8 * (1 + it.tables.len()));
                Answer::Outputs(page.collect())
            }
            &Query::Lemmas { job, .. } | &Query::Lemma(job, _) if !jobs.contains(job) => {
                Answer::Jobs(Vec::new())
            }
            &Query::Lemmas { job, from } => {
                if from >= state.bank.lemmas.len_of(job) && jobs.is_open(job) {
                    return None;
                }
                let read = |rest: &mut dyn Iterator<Item = _>| page(rest, Lemma::bytes).collect();
                Answer::Lemmas(state.bank.lemmas.read(job, from, read))
            }
            &Query::Lemma(job, key) => {
                Answer::Lemmas(Vec::from_iter(state.bank.lemmas.get(job, key)))
            }
            &Query::TablesOf(job, after) => confirmation::tables_of(bank, job, after)
                .map_or_else(Answer::Refused, Answer::Tables),
            Query::Best { job, name } => match jobs.get(*job) {
                Some(job) => Answer::Outputs(job.offers().best(name).into_iter().collect()),
                None => Answer::Jobs(Vec::new()),
            },
            Query::Events { from, wait: true } if bank.events.since(*from).next().is_none() => {
                return None;
            }
            Query::Events { from, .. } => {
                let rest = bank.events.since(*from).take(PAGE_ITEMS);
                Answer::Events(page(rest, |event| codec::encode(event).len()).cloned().collect())
            }
        })
    }

    /// What this bank's tables would lose with these `disks`, if it can tell.
    fn reliance(
        &mut self,
        bank: &crate::Bank,
        disks: &[DiskId],
        elsewhere: &[DiskId],
        now: Time,
    ) -> Option<Reliance> {
        // Tables on their way to the first bank are in no catalog. And without word of a bank's disks, too
        // few copies would pass for all that the cluster can give.
        let is_unheard = |id| bank.directory.is_away(id) || !self.disk_lists.contains_key(&id);
        if bank.has_parted_with_tables() || bank.directory.ids().any(is_unheard) {
            return None;
        }
        let [disks, elsewhere] = [disks, elsewhere].map(|it| it.iter().copied().collect());
        let counts = self.placer.reliance(&bank.catalog, &disks, &elsewhere, now)?;
        let counted_on = self.disk_lists.values().flatten().map(|&(worker, _)| worker).collect();
        Some(Reliance { counted_on, ..counts })
    }

    fn status(&self, state: &ServerState) -> BankStatus {
        let bank = &state.bank;
        let workers =
            bank.identities.live.iter().filter(|(_, identity)| identity.profile.slots > 0);
        let workers = workers.map(|(&id, identity)| WorkerStatus {
            id,
            host: identity.profile.host.clone(),
            pid: identity.profile.pid,
            slots: identity.profile.slots,
            task_types: identity.profile.types.iter().len() as u32,
            tasks: identity.held().into(),
            stuck: self.workers.get(&id).and_then(|it| it.line.as_ref()).map_or(0, |it| it.stuck),
            handles: identity.kept(),
            barred: bank.bars(id),
            usage: self.workers.get(&id).map(|attendance| attendance.usage).unwrap_or_default(),
        });
        let workers: Vec<_> = workers.collect();
        BankStatus {
            id: bank.id,
            // The reader knows best by which address it reached this replica.
            leader: None,
            replicas: state.replicas.clone(),
            position: bank.position,
            trades: !self.doubts(),
            tasks_surplus: (bank.queues.len(&bank.parts)
                + bank.parts.unplaced().map(|it| it.len()).sum::<usize>())
                as u64,
            tasks_waiting: crate::bank::census::waiting_tasks(bank),
            tasks_staged: bank.identities.live.values().map(|it| it.staged_children() as u64).sum(),
            frontier_bytes: bank.frontier().bytes() as u64,
            frontier_limit_bytes: u64::from(state.config.settings.frontier_mb) << 20,
            tasks_on_disk: bank.spilled_tasks() as u64,
            frontier_disk_bytes: bank.frontier().disk_sizes().map(|(_, bytes)| bytes as u64).sum(),
            frontier_disk_limit_bytes: u64::from(state.config.settings.frontier_disk_mb) << 20,
            tasks_held: workers.iter().map(|worker| worker.tasks).sum(),
            workers,
            machines: self.reports.machines(),
            tables_short: self.tables_short(bank),
            tables_lost: self.placer.without_copies(),
            disks_lost: self.placer.lost_disks(),
            tables_live: bank.catalog.len() as u64,
            table_bytes: bank.catalog.bytes(),
            pins: bank.pins.iter().take(PAGE_ITEMS).map(|(name, ..)| name.into()).collect(),
            escrows_open: bank.escrows.open() as u64,
            pin_count: bank.pins.iter().len() as u64,
            totals: bank.totals,
            longest_stall: self.stalls.longest(),
            fences: bank.events.fences.clone().into(),
        }
    }
}

/// Refuses a query about jobs that were lost with a bank.
fn admit(bank: &crate::Bank, query: &Query) -> Result<(), Refusal> {
    use Query::{Best, Job, JobNamed, Lemma, Lemmas, Outputs};
    match query {
        JobNamed(name) if bank.jobs.named(name).is_none() => {
            bank.names.loss_of(&Name::Job(name.clone())).map_or(Ok(()), Err)
        }
        Job { job, .. }
        | Outputs { job, .. }
        | Best { job, .. }
        | Lemmas { job, .. }
        | Lemma(job, _)
            if !bank.jobs.contains(*job) && bank.directory.is_lost(job.home()) =>
        {
            Err(Refusal::Lost(job.home()))
        }
        _ => Ok(()),
    }
}

/// Those of these `ids` whose write-off would change nothing here, and would be no repeat.
fn unrecorded(bank: &crate::Bank, mut ids: WrittenOff) -> WrittenOff {
    // Tables on their way to the first bank are in no catalog.
    if bank.has_parted_with_tables() {
        return WrittenOff::default();
    }
    let (catalog, earlier) = (&bank.catalog, &bank.directory.membership().written_off);
    ids.tables.retain(|&it| {
        !(catalog.contains(it) || catalog.is_orphan(it) || earlier.tables.contains(&it))
    });
    ids.disks.retain(|it| !earlier.disks.contains(it));
    let mut disks = catalog.after(None).flat_map(|(_, record)| &record.disks);
    while !ids.disks.is_empty()
        && let Some(disk) = disks.next()
    {
        ids.disks.remove(disk);
    }
    ids
}

/// As many of `items` as make a page, and always the first.
fn page<T>(items: impl Iterator<Item = T>, bytes: impl Fn(&T) -> usize) -> impl Iterator<Item = T> {
    let mut filled = 0;
    items.take_while(move |item| {
        let has_room = filled < PAGE_BYTES;
        filled += bytes(item);
        has_room
    })
}
