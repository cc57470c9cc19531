//! Gathers the evidence for each worker's [standing](allback_sched::standing), and rations the doubted ones.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::commit::WorkerDemand;
use allback_protocol::message::Lane;
use allback_protocol::standing::{Bar, Late, Sort, Successes};
use allback_protocol::task::Kind;
use allback_protocol::{BankId, WorkerId};
use allback_sched::balance::WorkerLoad;
use allback_sched::retry::{Risk, Site};
use allback_sched::standing::{Ration, Standings};
use allback_sched::tuning::MOST_REFUTED;
use serde::{Deserialize, Serialize};

use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::queue::queues::Queues;
use crate::bank::steady_clock::SteadyClock;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::{History, Task};
use crate::bank::view::view;
use crate::bank::workers::identities::{Identities, Identity};
use crate::bank::workers::windows::Windows;

/// So many of a queue's next tasks are passed over in search of one that a doubted worker may have.
const MAX_PASSED_OVER: usize = 8;
/// For this long after that, nobody is asked to shed tasks for its idle slots.
const PASSED_OVER_MS: u64 = 250;
/// One in so many of the tasks that a worker is given may be of a sort for which it is on trial.
const TRIAL_EVERY: u64 = 2;

/// What placement must know of one worker's standing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// A client has none.
    pub(crate) site: Option<Site>,
    rations: Vec<(Sort, Ration)>,
    /// When there last were tasks for its free slots, and it could have none of them.
    passed_over_ms: Option<u64>,
}

view! {
    /// What it takes to count successes for and against workers.
    pub(crate) struct StandingsView {
        copies { id: BankId }
        reads { clock: SteadyClock, directory: Directory }
        changes { identities: Identities, standings: Standings, channels: Channels }
    }
}

impl Standing {
    pub fn is_doubted(&self) -> bool {
        !self.rations.is_empty()
    }

    /// Whether it is doubted for some tasks of this kind.
    pub fn doubts(&self, kind: Kind) -> bool {
        self.rations.iter().any(|(sort, _)| sort.kind == kind)
    }

    /// The sorts of task that it must not start.
    pub fn barred(&self) -> impl Iterator<Item = Sort> {
        self.rations.iter().filter(|(_, ration)| *ration == Ration::Out).map(|(sort, _)| *sort)
    }
}

impl Identity {
    /// That of trying `task` here, if it has failed before.
    pub(crate) fn risk(&self, task: &Task, standings: &Standings) -> Option<Risk> {
        let (tries, site) = (&task.history.as_ref()?.tries, self.standing.site?);
        (!tries.sites().is_empty()).then(|| tries.risk(site, standings.repute(site, task.sort())))
    }

    /// Whether it can run `task`, and its standing allows it one more of that sort.
    pub(crate) fn takes(&self, task: &Task) -> bool {
        // A worker that is kept full of other sorts has no free slot, and must be able to clear itself too.
        let has_turn =
            || self.load().has_free_slot() || self.tasks.delivered().is_multiple_of(TRIAL_EVERY);
        // A slow worker is idle, and would get back what was moved away until that may be moved no more.
        // But a large task may fit on no other.
        let was_moved =
            || task.history.as_ref().is_some_and(|it| it.shuns_doubted) && !task.is_large();
        let allows = |&(sort, ration): &(Sort, Ration)| {
            sort != task.sort() || ration == Ration::Trial && has_turn() && !was_moved()
        };
        self.can_run(task) && self.standing.rations.iter().all(allows)
    }

    /// Which runs of the jobs that a worker has are late, if it is slow.
    pub fn late_runs(&self, standings: &Standings) -> impl Iterator<Item = Late> {
        let jobs =
            self.tasks.sizes().iter().filter_map(|(job, _)| self.standing.site.zip(Some(job)));
        jobs.flat_map(|(site, job)| standings.late_runs(site, job))
    }

    /// A worker's load, without the slots that are idle because it may not have the tasks that there are.
    /// Others would shed tasks for those without end, and other banks would not be given them.
    pub fn usable_load(&self, now_ms: u64) -> WorkerLoad {
        let (load, Standing { passed_over_ms, .. }) = (self.load(), &self.standing);
        if passed_over_ms.is_none_or(|at| now_ms >= at + PASSED_OVER_MS) {
            return load;
        }
        let width = load.demand.width.min(load.tasks);
        WorkerLoad { demand: WorkerDemand { width, want: width }, ..load }
    }
}

impl Identities {
    /// Says whether any may have changed.
    pub(crate) fn review_standings(
        &mut self,
        standings: &mut Standings,
        queues: &Queues,
        now_ms: u64,
    ) -> bool {
        let takers = |sort: Sort| {
            let open = self.live.values().filter(|it| it.demand.want > 0);
            let able = open.filter(|it| it.profile.types.contains(sort.kind));
            able.filter_map(|it| it.standing.site).collect()
        };
        let stuck = |sort: Sort| {
            let trusted = || {
                self.live.values().filter(|it| it.demand.want > 0 && !it.standing.doubts(sort.kind))
            };
            let classes = queues.by_class().map(|(class, _)| class);
            let mut apart = classes.filter(|it| it.kind == sort.kind && !it.shunned.is_empty());
            apart.any(|class| !trusted().any(|it| it.can_run_class(class)))
        };
        if !standings.review(takers, stuck, now_ms) {
            return false;
        }
        for Identity { standing, .. } in self.live.values_mut() {
            standing.rations = standing.site.map_or(Vec::new(), |it| standings.rations(it));
            standing.passed_over_ms.take_if(|_| standing.rations.is_empty());
        }
        true
    }

    /// Fills the doubted workers up to `limit`, with what the others have left and they may have.
    pub(crate) fn feed_doubted(
        &mut self,
        queues: &Queues,
        parts: &mut JobParts,
        windows: &Windows,
        now_ms: u64,
        limit: impl Fn(&Identity) -> u32,
    ) {
        for identity in self.live.values_mut().filter(|it| it.standing.is_doubted()) {
            for (kind, tasks) in queues.small() {
                let mut passed_over = Vec::new();
                while kind.is_none_or(|kind| identity.profile.types.contains(kind))
                    && identity.load().tasks < limit(identity)
                    && passed_over.len() < MAX_PASSED_OVER
                    && let Some(task) = tasks.pop_ready(parts, windows)
                {
                    let takes = identity.takes(&task);
                    // One that is on trial and full takes such a task as soon as it has a slot.
                    let is_kept_from = identity.load().has_free_slot()
                        || identity.standing.barred().any(|it| it == task.sort());
                    identity.standing.passed_over_ms = (!takes && is_kept_from).then_some(now_ms);
                    if takes { identity.tasks.deliver(task, false) } else { passed_over.push(task) }
                }
                passed_over.into_iter().rev().for_each(|task| tasks.push(parts, task));
            }
        }
    }

    /// Where a live worker is. A newcomer takes over the site, and so the standing, of the one that it replaces.
    pub(crate) fn site_of(&mut self, worker: WorkerId, own: BankId, standings: &Standings) -> Site {
        let live = &mut self.live;
        live[&worker].standing.site.unwrap_or_else(|| {
            let profile = &live[&worker].profile;
            let beside = live.values().filter(|it| it.profile.host == profile.host);
            let taken: BTreeSet<_> = beside.flat_map(|it| it.standing.site).collect();
            let site = Site::new(own, profile, |site| !taken.contains(site));
            let standing = &mut live.get_mut(&worker).expect("it was just seen").standing;
            (standing.site, standing.rations) = (Some(site), standings.rations(site));
            site
        })
    }

    /// What is held against a worker.
    pub fn bars(&self, worker: WorkerId, standings: &Standings) -> Vec<Bar> {
        let Some(identity) = self.live.get(&worker) else { return Vec::new() };
        let flaws = identity.standing.site.into_iter().flat_map(|site| standings.flaws(site));
        let bars = flaws.filter_map(|(Sort { kind, job }, flaw, reason)| {
            let (_, name) = identity.profile.types.iter().find(|(known, _)| *known == kind)?;
            Some(Bar { task_type: name.into(), job, flaw, reason })
        });
        // A type has a second kind, for first tasks in JSON, and two equal series would spoil the metrics.
        let by_type = bars.map(|bar| ((bar.task_type.clone(), bar.job), bar));
        BTreeMap::from_iter(by_type).into_values().collect()
    }
}

impl StandingsView<'_> {
    /// Notes what has finished on a worker. Of those, the `retried` had failed before.
    pub(crate) fn note_successes(
        &mut self,
        worker: WorkerId,
        all: Vec<Successes>,
        retried: Vec<(Sort, Box<History>)>,
    ) {
        for successes in all {
            let site = self.identities.site_of(worker, self.id, self.standings);
            let slots = self.identities.live[&worker].profile.slots;
            self.standings.note_successes(site, successes, slots, self.clock.now_ms());
        }
        for (sort, history) in retried {
            let (here, sites) =
                (self.identities.site_of(worker, self.id, self.standings), history.tries.sites());
            // If it has succeeded where it had failed, the place was not the cause.
            if sites.contains(&here) || sites.len() > MOST_REFUTED {
                continue;
            }
            let share = self.standings.share(here, sort);
            for &site in sites {
                if site.bank == self.id {
                    self.standings.note_success_elsewhere(site, sort, share);
                } else if self.directory.get(site.bank).is_some_and(|route| route.reachable) {
                    let item = Item::SuccessElsewhere(site, sort, share);
                    self.channels.with(site.bank).push(Lane::Credit, &item);
                }
            }
        }
    }
}
