//! The client's side of resuming a job, without I/O: pages go in, and requests come out.

use super::{Head, Order, Parcel, Progress};
use crate::commit::Request;
use crate::suspension::records::Page;
use crate::suspension::{Audit, Flaw};

/// After it is made, and after each call of [`Loader::add`] or [`Loader::finish`], make its
/// [requests](Loader::request) until it has none.
#[derive(Debug)]
pub struct Loader {
    head: Box<Head>,
    /// The home's last word.
    progress: Option<Progress>,
    audit: Audit,
    pages: u64,
    due: Option<Due>,
}

/// What the home must have before the next page.
#[derive(Debug)]
enum Due {
    Page(Box<Parcel>),
    End,
}

impl Loader {
    /// For one copy of a job.
    pub fn new(head: Head) -> Loader {
        Loader { head: head.into(), progress: None, audit: Audit::default(), pages: 0, due: None }
    }

    /// Takes the next page, whose tables have been renumbered. The job's own is the first.
    ///
    /// Pages come by [section](Page::section).
    pub fn add(&mut self, page: Page) {
        debug_assert!(self.request().is_none(), "the last page has not been taken");
        self.audit.add(&page);
        self.due = Some(Due::Page(Parcel::new(self.pages, page).into()));
        self.pages += 1;
    }

    /// There are no more pages. If they were not all of a job, the home is not told so, and the job stays open.
    pub fn finish(&mut self) -> Result<(), Flaw> {
        std::mem::take(&mut self.audit).conclude()?;
        self.due = Some(Due::End);
        Ok(())
    }

    /// What to ask next. The asker must hold each table that its parcel [names](Parcel::tables).
    pub fn request(&self) -> Option<Request> {
        let order = match (self.progress, &self.due) {
            (None, _) => Order::Look(self.head.clone()),
            (_, None) | (Some(Progress::Whole(_) | Progress::Ended(_)), _) => return None,
            (Some(Progress::Absent | Progress::Waiting), _) => Order::Begin(self.head.clone()),
            (Some(Progress::Loading { job, pages, is_busy }), Some(due)) => match due {
                Due::Page(parcel) if parcel.number < pages => return None,
                _ if is_busy => Order::Ask(job),
                Due::Page(parcel) => Order::Add(job, parcel.clone()),
                Due::End => Order::Finish(job, self.pages),
            },
        };
        Some(Request::Resume(order))
    }

    /// Whether to let a few milliseconds pass before that request.
    pub fn must_pause(&self) -> bool {
        matches!(self.progress, Some(Progress::Waiting | Progress::Loading { is_busy: true, .. }))
    }

    /// Takes the reply to that request.
    pub fn handle(&mut self, progress: Progress) {
        self.progress = Some(progress);
    }

    /// The last reply.
    pub fn progress(&self) -> Option<Progress> {
        self.progress
    }
}
