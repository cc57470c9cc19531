//! Hosts, and the tasks that must keep away from some.
//!
//! A host is known by the name that its workers give. Such a task is never lent, and never stays with its parent.
//! It waits at a bank until a worker on another host can have it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::kind::Kind;
use crate::size::{Class, Size};

/// A task keeps away from at most so many hosts.
const MOST_SHUNNED: usize = 5;
/// Among so many hosts, there is one for any task.
pub const ENOUGH_HOSTS: usize = MOST_SHUNNED + 1;

/// A hash of a host's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(Kind);

impl HostId {
    /// It is stored, so it must be the same in every build.
    pub const fn of(name: &str) -> HostId {
        HostId(Kind::of(name))
    }
}

/// The hosts on which a task must not run, in the order in which they were added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shunned([Option<HostId>; MOST_SHUNNED]);

impl Shunned {
    /// These and one more. If they are too many, the second goes: the first may be that of the task's parent.
    pub fn and(mut self, host: HostId) -> Shunned {
        if !self.contains(host) {
            match self.0.iter_mut().find(|it| it.is_none()) {
                Some(vacant) => *vacant = Some(host),
                None => {
                    self.0[1] = Some(host);
                    self.0[1..].rotate_left(1);
                }
            }
        }
        self
    }

    /// Whether `host` is one of them.
    pub fn contains(self, host: HostId) -> bool {
        self.0.contains(&Some(host))
    }

    /// Whether one more would take the place of another.
    pub fn is_full(self) -> bool {
        self.0[MOST_SHUNNED - 1].is_some()
    }

    /// Whether the task may run on any host.
    pub fn is_empty(self) -> bool {
        self.0[0].is_none()
    }

    /// Whether it may run on the host of this name.
    #[inline]
    pub fn allows(self, name: &str) -> bool {
        self.is_empty() || !self.contains(HostId::of(name))
    }
}

/// Enough of some workers to tell whether any of them could run a task: for each type, the largest on a few hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosts(BTreeSet<(Kind, Size, HostId)>);

impl Hosts {
    /// Whether one of those workers can run such tasks.
    pub fn fit(&self, Class { kind, size, shunned }: Class) -> bool {
        self.covering(kind, size.unwrap_or_default()).any(|host| !shunned.contains(host))
    }

    /// All that it has of them.
    pub fn iter(&self) -> impl Iterator<Item = (Kind, Size, HostId)> {
        self.0.iter().copied()
    }

    fn covering(&self, kind: Kind, least: Size) -> impl Iterator<Item = HostId> {
        let all = self.0.range((kind, least, HostId(Kind(0)))..).take_while(move |it| it.0 == kind);
        all.filter(move |(_, size, _)| size.covers(least)).map(|&(.., host)| host)
    }
}

impl FromIterator<(Kind, Size, HostId)> for Hosts {
    fn from_iter<I: IntoIterator<Item = (Kind, Size, HostId)>>(workers: I) -> Hosts {
        let mut kept = Hosts::default();
        // From the top, so that a size comes after all that cover it.
        for (kind, size, host) in BTreeSet::from_iter(workers).into_iter().rev() {
            let others = BTreeSet::from_iter(kept.covering(kind, size));
            if others.len() < ENOUGH_HOSTS && !others.contains(&host) {
                kept.0.insert((kind, size, host));
            }
        }
        kept
    }
}

#[test]
fn a_few_hosts_answer_as_all_the_workers_would() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut draw = || {
        let size = Size { extra_slots: rng.u16(..3), memory_mib: rng.u32(..3) };
        (Kind(2 * rng.u64(..2)), size, HostId::of(&rng.u8(..8).to_string()))
    };
    for count in (0..40).cycle().take(4000) {
        let workers = Vec::from_iter((0..count).map(|_| draw()));
        let (kind, least, host) = draw();
        let shunned = (0..count % 9).fold(Shunned::default().and(host), |it, _| it.and(draw().2));
        assert!(shunned.contains(host));
        let fits = |it: &(Kind, Size, HostId)| {
            it.0 == kind && it.1.covers(least) && !shunned.contains(it.2)
        };
        let hosts = Hosts::from_iter(workers.iter().copied());
        assert_eq!(hosts.fit(Class { kind, size: Some(least), shunned }), workers.iter().any(fits));
    }
}
