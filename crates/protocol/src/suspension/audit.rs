//! Looks whether some pages are all of a job, by what they say alone.
//!
//! Checksums show that a copy is what was written. This shows that what was written is whole.

use std::collections::HashMap;

use super::records::{Page, Task};
use crate::ScopeId;
use crate::mark::Mark;

/// Takes every page of a suspended job once, in any order. It needs memory for each scope, and none for a task.
#[derive(Debug, Default)]
pub struct Audit {
    jobs: u64,
    /// The job's sum, less the marks of the tasks that were found in no scope.
    missing: Mark,
    scopes: HashMap<ScopeId, Found>,
    tasks: u64,
}

/// What the pages have said of one scope.
#[derive(Debug, Default)]
struct Found {
    records: u32,
    /// Its sum, less the marks of its members.
    missing: Mark,
    ends_early: bool,
    /// One if it is a part, less the number of nodes that have it.
    missing_nodes: i32,
}

/// Why some pages are not all of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// There is not exactly one record of the job itself.
    #[error("the record of the job is missing, or there twice")]
    Job,
    /// The same for a scope that is named, or for the node of a part.
    #[error("a scope is missing, or there twice")]
    Scope,
    /// Some marks do not add up.
    #[error("a task is missing, or there twice")]
    Task,
}

impl Audit {
    /// Takes one more page.
    pub fn add(&mut self, page: &Page) {
        match page {
            Page::Job(job) => {
                self.jobs += 1;
                self.missing += job.marks;
            }
            Page::Scopes(scopes) => {
                for scope in scopes {
                    self.find(&scope.continuation);
                    let found = self.scopes.entry(scope.id).or_default();
                    found.records += 1;
                    found.missing += scope.marks;
                    found.ends_early = scope.is_cancelled || scope.ending.is_some();
                    found.missing_nodes += i32::from(scope.is_part);
                }
            }
            Page::Parts(parts) => {
                for part in parts {
                    self.scopes.entry(part.scope).or_default().missing_nodes -= 1;
                }
            }
            Page::Nodes(nodes) => nodes.iter().flat_map(|it| &it.task).for_each(|it| self.find(it)),
            Page::Tasks(tasks) => {
                self.tasks += tasks.len() as u64;
                tasks.iter().for_each(|task| self.find(task));
            }
            Page::Results(_) | Page::Lemmas(_) | Page::SeenKeys(_) | Page::Edges(_) => {}
        }
    }

    /// Says how many tasks wait to run, if the pages are whole.
    pub fn conclude(self) -> Result<u64, Flaw> {
        let scopes = || self.scopes.values();
        if self.jobs != 1 {
            Err(Flaw::Job)
        } else if scopes().any(|it| it.records != 1 || it.missing_nodes != 0) {
            Err(Flaw::Scope)
        } else if self.missing != Mark::ZERO
            || scopes().any(|it| it.missing != Mark::ZERO && !it.ends_early)
        {
            Err(Flaw::Task)
        } else {
            Ok(self.tasks)
        }
    }

    fn find(&mut self, task: &Task) {
        match task.scope {
            Some(scope) => self.scopes.entry(scope).or_default().missing -= task.mark,
            None => self.missing -= task.mark,
        }
    }
}
