//! A client suspends its job and resumes it, or backs it up and later goes back to that.
//!
//! The job comes back in the same world, which may have gained or lost banks by then.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::membership::WriteOffs;
use allback_protocol::message::{Answer, Query};
use allback_protocol::resumption::{self, Head, Loader};
use allback_protocol::status::Verdict;
use allback_protocol::suspension::records::Page;
use allback_protocol::suspension::{Cut, CutId, CutPart, Mode, Order, Progress};
use allback_protocol::{JobId, TableId};
use allback_worker::Outcome;

use super::{Identity, Table};
use crate::{TaskNo, ms, one_in, pick};

/// What a client has written down about the suspensions in one mission.
#[derive(Default)]
pub(super) struct Notes {
    begun: usize,
    /// A copy that is whole, and has yet to be resumed.
    copy: Option<Rc<Copy>>,
    /// The job, once it may be protected.
    pub protected: Option<JobId>,
    /// The last copy of that.
    pub backup: Option<Rc<Copy>>,
}

pub(super) struct Copy {
    pub id: u64,
    pub cut: CutId,
    pub mode: Mode,
    pub pages: Vec<Page>,
}

/// The new table for each of a copy's.
pub(super) struct Import {
    tables: BTreeMap<TableId, Table>,
    /// Those from before the first was put.
    write_offs: WriteOffs,
}

impl Identity {
    /// Takes `job` through all the suspensions that are left, and says which job it is then.
    pub(super) async fn suspend_now_and_then(
        &self,
        root: TaskNo,
        mut job: JobId,
        notes: &RefCell<Notes>,
    ) -> Option<JobId> {
        let begun = notes.borrow().begun;
        for &(after, mode) in &self.shared.suspensions[begun..] {
            notes.borrow_mut().begun += 1;
            let mut rng = self.shared.rng().fork();
            self.sleep(after + ms(pick(&mut rng, &[3, 30, 300])).mul_f64(rng.f64())).await;
            let call = rng.u64(..);
            if self.shared.rewinds {
                self.back_up_and_perhaps_rewind(root, job, call, notes).await;
                continue;
            }
            let Some(cut) = self.cut(job, call, mode).await else { break };
            let cannot_write = self.shared.checker().is_stormy() && one_in(&mut rng, 8);
            let pages = self.read(&cut).await.filter(|_| !cannot_write);
            if pages.is_none() || mode == Mode::KeepRunning {
                self.order(job, Order::LetGo { call }).await;
            }
            let copy = |pages| Rc::new(Copy { id: call, cut: cut.id, mode, pages });
            notes.borrow_mut().copy = pages.map(copy);
            job = self.resume(root, notes).await?.unwrap_or(job);
        }
        Some(job)
    }

    /// Puts the copy in its job's place, if there is one and the job has not gone on. Gives nothing if the client must
    /// start over.
    pub(super) async fn resume(
        &self,
        root: TaskNo,
        notes: &RefCell<Notes>,
    ) -> Option<Option<JobId>> {
        let Some(copy) = notes.borrow().copy.clone() else { return Some(None) };
        let resumed = match self.end_original(&copy).await {
            true => self.load(root, &copy, &self.put_anew(&copy).await?, None).await.map(Some),
            false => Some(None),
        };
        notes.borrow_mut().copy = None;
        resumed
    }

    /// Gives nothing if the job is over.
    pub(super) async fn cut(&self, job: JobId, call: u64, mode: Mode) -> Option<Cut> {
        let mut since = self.shared.now();
        loop {
            let Reply::Suspension(progress) = self.order(job, Order::Cut { call, mode }).await?
            else {
                return None;
            };
            match progress {
                Progress::Waiting => since = self.shared.now(),
                Progress::Cutting(banks) => self.shared.checker().cutting(job, since, &banks),
                Progress::Whole(cut) => {
                    self.shared.checker().report.whole_cuts += 1;
                    return Some(cut);
                }
                Progress::Ended(_) => return None,
                Progress::Failed(reason) => {
                    self.shared.checker().cut_failed(job, &reason);
                    return None;
                }
            }
            self.sleep(ms(30)).await;
        }
    }

    /// Gives nothing if the cut is lost meanwhile.
    pub(super) async fn read(&self, Cut { id: cut, parts }: &Cut) -> Option<Vec<Page>> {
        let (cut, mut pages) = (*cut, Vec::new());
        for &CutPart { bank, pages: count, .. } in parts {
            for page in 0..count {
                self.order(cut.job, Order::Renew(cut)).await?;
                let (_, Answer::Page(page)) =
                    self.ask_home(Query::CutPage { cut, bank, page }).await
                else {
                    return None;
                };
                pages.push(page);
            }
        }
        pages.sort_by_key(Page::section);
        let (tables, kept) = (tables_of(&pages), parts.iter().map(|it| it.tables).sum::<u64>());
        self.shared.checker().read_cut(cut.job, &pages, kept == tables.len() as u64);
        // Copying those takes a while, in which a job that has gone on drops some.
        self.sleep(ms(if tables.is_empty() { 0 } else { 400 })).await;
        let freed = self.shared.checker().any_freed(&tables);
        self.order(cut.job, Order::Renew(cut)).await?;
        self.shared.checker().copied_tables(cut.job, freed);
        Some(pages)
    }

    /// Says whether the copy is to take the job's place.
    async fn end_original(&self, &Copy { cut, mode, .. }: &Copy) -> bool {
        let job = cut.job;
        if mode == Mode::KeepRunning {
            self.shared.checker().cancelling(job);
            self.request_of_home(Request::Cancel(job), &[]).await;
            if self.wait(job).await.is_some() {
                self.delete(job).await;
            }
            return true;
        }
        self.shared.checker().suspending(job);
        let reply = loop {
            match self.order(job, Order::End { cut, place: "the diary".into() }).await {
                Some(Reply::Suspension(Progress::Cutting(_))) => self.sleep(ms(20)).await,
                reply => break reply,
            }
        };
        // An earlier try may have replaced the job already.
        matches!(reply, Some(Reply::Suspension(Progress::Ended(Verdict::Suspended { .. }))))
            || self.shared.checker().was_deleted(job)
    }

    pub(super) async fn put_anew(&self, copy: &Copy) -> Option<Import> {
        let (_, Answer::Membership(membership)) = self.ask_home(Query::Membership).await else {
            return None;
        };
        let mut tables = BTreeMap::new();
        for old in tables_of(&copy.pages) {
            self.shared.checker().busy_for(copy.cut.job, ms(0));
            tables.insert(old, self.put().await?);
        }
        Some(Import { tables, write_offs: membership.write_offs() })
    }

    /// Gives nothing if a late request of an earlier try has got in the way, or a bank was lost.
    pub(super) async fn load(
        &self,
        root: TaskNo,
        copy: &Copy,
        Import { tables, write_offs }: &Import,
        rewinds: Option<JobId>,
    ) -> Option<JobId> {
        let Some(Page::Job(record)) = copy.pages.first() else { return None };
        let mut loader = Loader::new(Head {
            rewinds,
            copy: copy.id,
            job: (**record).clone(),
            call: if rewinds.is_some() { self.shared.rng().u64(..) } else { copy.id },
            program: None,
            options: Default::default(),
            write_offs: *write_offs,
            lacks_backup: false,
        });
        let (held, mut job) = (Vec::from_iter(tables.values().cloned()), None);
        if rewinds.is_none() {
            self.shared.checker().deleting(copy.cut.job);
        }
        let mut catch_up = async |loader: &mut Loader| {
            while let Some(request) = loader.request() {
                self.sleep(ms(if loader.must_pause() { 10 } else { 0 })).await;
                let Outcome::Resumption(progress) = self.request_of_home(request, &held).await.1
                else {
                    return None;
                };
                use resumption::Progress::{Ended, Loading, Whole};
                if let Loading { job: new, .. } | Whole(new) | Ended(new) = progress {
                    match rewinds {
                        None => self.shared.checker().resuming(root, copy.cut.job, new),
                        Some(_) if progress == Whole(new) => {}
                        Some(_) => self.shared.checker().rewinding(root, copy.cut.job, new),
                    }
                    job = Some(new);
                }
                loader.handle(progress);
            }
            Some(())
        };
        catch_up(&mut loader).await?;
        for mut page in copy.pages.iter().cloned() {
            page.renumber_tables(|(table, origin)| (id_of(&tables[&table]), origin));
            loader.add(page);
            catch_up(&mut loader).await?;
        }
        loader.finish().ok()?;
        if let Some(resumption::Progress::Loading { job, .. }) = loader.progress() {
            self.shared.checker().finishing_resume(job);
        }
        catch_up(&mut loader).await?;
        job
    }

    pub(super) async fn order(&self, job: JobId, order: Order) -> Option<Reply> {
        self.shared.checker().pausing(job);
        let (_, answer) = self.ask_home(Query::Request(Request::Suspend(job, order).into())).await;
        match answer {
            Answer::Reply(reply) => return Some(reply),
            Answer::Refused(Refusal::CutGone) => self.shared.checker().report.lost_cuts += 1,
            Answer::Refused(Refusal::Rewinding) => {}
            _ => self.shared.checker().missed(job),
        }
        None
    }
}

fn id_of(table: &Table) -> TableId {
    table.handle.table()
}

fn tables_of(pages: &[Page]) -> BTreeSet<TableId> {
    let mut tables = BTreeSet::new();
    pages.iter().for_each(|page| page.clone().visit_tables(|table| _ = tables.insert(table)));
    tables
}
