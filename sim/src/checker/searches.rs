//! The promises of shared results, held against a search's oracle.

use allback_protocol::JobId;
use allback_protocol::scope::Closing;
use allback_protocol::status::JobStatus;

use super::Checker;
use crate::{GoalNo, Search, TaskNo};

/// The names of a search's counters.
pub(crate) const SEARCH_TASKS: &str = "search tasks";
pub(crate) const ANSWERS: &str = "answers";
pub(crate) const WINS: &str = "wins";

pub(crate) fn expansions_of(goal: GoalNo) -> String {
    format!("expansions of {goal}")
}

/// What the continuation of a scope that needs all of `premises` has made of its results.
pub(crate) struct Conclusion<'a> {
    /// The goal that the scope is in.
    pub owner: Option<GoalNo>,
    pub premises: &'a [GoalNo],
    pub proofs: &'a [GoalNo],
    pub is_proved: bool,
    pub closing: Closing,
}

impl Checker {
    pub fn concluded(&mut self, search: &Search, conclusion: Conclusion) {
        let Conclusion { owner, premises, proofs, is_proved, closing } = conclusion;
        let provable = search.provable();
        let is_provable = premises.iter().all(|&goal| provable[goal]);
        self.judge(search, owner, premises, (is_proved, is_provable), closing);
        // With roles, some goals pass on the results of others in place of their own.
        if !search.has_roles && !closing.is_provisional {
            let mut due: Vec<_> = premises.iter().copied().filter(|&goal| provable[goal]).collect();
            let mut got = proofs.to_vec();
            due.sort_unstable();
            got.sort_unstable();
            self.demand(got == due, format_args!("shared: {owner:?} got {got:?}, not {due:?}"));
        }
    }

    pub fn concluded_goal(&mut self, search: &Search, goal: GoalNo, is_proved: bool, how: Closing) {
        let premises = search.goals[goal].concat();
        self.judge(search, Some(goal), &premises, (is_proved, search.provable()[goal]), how);
    }

    /// Whoever waits for a ring from outside is not told, and gets what rests on it.
    pub fn concluded_ring(&mut self, closing: Closing) {
        let is_right = closing == Closing { is_provisional: true, ..Closing::default() };
        self.demand(is_right, format_args!("shared: the ring's waiter got {closing:?}"));
    }

    /// A run of the race's premise ends. It has lost if a client can see by now that the scope was cancelled, or if an escrow has
    /// taken that cancellation.
    pub fn premise_failed(&mut self, job: JobId) {
        let has_lost = self.state.ids().any(|id| {
            let bank = self.state.bank(id);
            bank.has_counter(job, WINS) || bank.knows_a_curtailed_escrow()
        });
        self.job(job).may_be_refuted |= !has_lost;
    }

    pub fn raced(&mut self, job: JobId, results: &[GoalNo], closing: Closing) {
        let is_right = results.len() == 1 || results.is_empty() && self.job(job).may_be_refuted;
        let why = format_args!("shared: a task cancelled its scope first, which got {results:?}");
        self.demand(is_right && closing.was_cancelled, why);
    }

    fn judge(
        &mut self,
        search: &Search,
        owner: Option<GoalNo>,
        premises: &[GoalNo],
        (is_proved, is_provable): (bool, bool),
        Closing { unresolved, is_provisional, .. }: Closing,
    ) {
        self.report.conclusions += 1;
        self.report.unresolved += u64::from(unresolved);
        let may_miss = is_provisional && !search.has_roles;
        self.report.provisional_misses += u64::from(is_provable && !is_proved);
        let is_right = is_proved == is_provable || is_provable && may_miss;
        let why = format_args!("shared: {owner:?} took {premises:?} for proved: {is_proved}");
        self.demand(is_right, why);

        let leads_back = |&&it: &&GoalNo| owner.is_some_and(|owner| search.leads_to(it, owner));
        let is_in_ring = unresolved as usize <= premises.iter().filter(leads_back).count();
        self.demand(
            is_in_ring,
            format_args!("shared: {owner:?} was told of a ring, and is in none"),
        );
        let may_be = premises.iter().any(|&goal| search.leads_to_cycle(goal));
        let is_fair = if is_provisional { may_be } else { unresolved == 0 };
        self.demand(is_fair, format_args!("shared: {owner:?} is provisional: {is_provisional}"));
    }

    /// Checks the counts of a job that is done, and says how many of its tasks were its search's.
    pub(super) fn check_search(&mut self, root: TaskNo, status: &JobStatus) -> u64 {
        let Some(search) = self.program.search(root) else { return 0 };
        let count = |name: &str| status.counters.get(name).copied().unwrap_or(0);
        let (id, questions) = (status.id, search.questions.len() as u64);
        assert!(count(ANSWERS) == questions, "P1: job {id} has {} answers", count(ANSWERS));
        let most = if search.is_enclosed { 1 } else { questions };
        for goal in 0..search.goals.len() {
            let times = count(&expansions_of(goal));
            assert!(times <= most, "shared: job {id} expanded goal {goal} {times} times");
            self.report.expansions += times;
        }
        count(SEARCH_TASKS)
    }
}
