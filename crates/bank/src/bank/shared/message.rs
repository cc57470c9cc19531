//! What one bank tells another about shared results.

use allback_credit::Share;
use allback_protocol::task::Label;
use allback_protocol::{JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::step::Step;
use crate::bank::tasks::task::Task;

/// What one bank tells another about shared results.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum GraphMessage {
    /// To the home of the scope that the step's task is in.
    ForScope(Step),
    /// To the job's home.
    ForGraph(Step),
    /// To a part's home, unless it has closed by then.
    Cancel(ScopeId),
    /// To every bank: the graph drops this part as soon as it hears of it, and so all that were lifted out of it.
    /// Their homes cancel those themselves, or a branch that goes on opening scopes would stay ahead of the graph.
    Unwanted(ScopeId),
    /// To every bank: nobody wants the goals of one job that have these labels.
    Recall(Vec<Label>),
    /// To a scope's home, about its [shortcuts].
    Errand(ScopeId, Errand),
}

impl GraphMessage {
    /// A channel keeps the order of one job's messages, so a wait comes before its continuation, and a goal
    /// before its recall.
    pub fn job(&self) -> Option<JobId> {
        match self {
            GraphMessage::ForScope(step) | GraphMessage::ForGraph(step) => Some(step.job()),
            GraphMessage::Recall(labels) => labels.first().map(|label| label.job),
            GraphMessage::Cancel(_) | GraphMessage::Unwanted(_) => None,
            GraphMessage::Errand(..) => None,
        }
    }

    /// If it is a wait.
    pub fn task_of_wait(&self) -> Option<&Task> {
        match self {
            GraphMessage::ForScope(Step::Wait { task, .. })
            | GraphMessage::ForGraph(Step::Wait { task, .. }) => Some(task),
            _ => None,
        }
    }

    pub fn into_task_of_wait(self) -> Option<Task> {
        match self {
            GraphMessage::ForScope(Step::Wait { task, .. })
            | GraphMessage::ForGraph(Step::Wait { task, .. }) => Some(task),
            _ => None,
        }
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        let step = match self {
            GraphMessage::ForScope(step) | GraphMessage::ForGraph(step) => Some(step),
            GraphMessage::Cancel(_) | GraphMessage::Unwanted(_) | GraphMessage::Recall(_) => None,
            GraphMessage::Errand(..) => None,
        };
        step.into_iter().flat_map(Step::shares)
    }
}

/// What the home of a scope is asked to do with it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Errand {
    /// Go on from here to find a shortcut for this landmark.
    Scout(ScopeId),
    /// Note that this is its shortcut.
    Report(ScopeId),
    Lift,
}
