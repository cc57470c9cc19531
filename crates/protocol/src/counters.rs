//! The values that a job's tasks build up by name.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_COUNTERS, MAX_NAME_BYTES};

/// So many counters are found faster in a list than in a map.
const FEW: usize = 16;

/// A value that tasks build up in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counter {
    /// Values add up.
    Sum(u64),
    /// The largest value stays.
    Max(u64),
    /// Values add up, wrapping.
    Wrapping(u64),
    /// A sum that has outgrown 64 bits. It stays so wherever it is folded in, and fails its job at home.
    Overflowed,
    /// It was changed in two ways, so its value would depend on their order. It fails its job likewise.
    Mixed,
}

impl Counter {
    /// Its present value.
    pub fn value(self) -> u64 {
        match self {
            Counter::Sum(value) | Counter::Max(value) | Counter::Wrapping(value) => value,
            Counter::Overflowed | Counter::Mixed => u64::MAX,
        }
    }

    #[inline]
    fn fold(&mut self, change: Counter) {
        use Counter::{Max, Mixed, Overflowed, Sum, Wrapping};
        *self = match (*self, change) {
            (Overflowed, _) | (_, Overflowed) => Overflowed,
            (Sum(sum), Sum(more)) => sum.checked_add(more).map_or(Overflowed, Sum),
            (Max(max), Max(other)) => Max(max.max(other)),
            (Wrapping(sum), Wrapping(more)) => Wrapping(sum.wrapping_add(more)),
            _ => Mixed,
        }
    }
}

/// A job's named counters.
///
/// They hold one name more than a job may have, and ignore any after that. So they stay small on
/// their whole way, and the job's home still finds that the job is over the limit, and fails it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// A cleared counter keeps its name, so that counting allocates nothing in the long run. Merging
    /// shares the name, so that the next merge knows it by its address.
    few: Vec<(Arc<str>, Option<Counter>)>,
    /// Those that came when each of the few had a value.
    more: BTreeMap<Arc<str>, Counter>,
}

impl Counters {
    /// Folds `change` into the counter called `name`.
    #[inline(always)] // The name is usually a constant, which is then compared without a call.
    pub fn count(&mut self, name: &str, change: Counter) {
        match self.few.iter_mut().find(|(known, _)| **known == *name) {
            Some((_, counter)) => fold(counter, change),
            None => self.count_other(name, None, change),
        }
    }

    /// Folds every counter of `other` into these.
    #[inline]
    pub fn merge(&mut self, other: &Counters) {
        for (name, change) in &other.few {
            change.inspect(|&change| self.count_shared(name, change));
        }
        if !other.more.is_empty() {
            self.merge_more(other);
        }
    }

    /// Like [`Counters::merge`], and then clears `other`.
    #[inline(always)] // Part of every tiny task.
    pub fn absorb(&mut self, other: &mut Counters) {
        for (name, change) in &mut other.few {
            change.take().inspect(|&change| self.count_shared(name, change));
        }
        if !other.more.is_empty() {
            self.merge_more(other);
            other.clear();
        }
    }

    /// Forgets every value.
    #[inline]
    pub fn clear(&mut self) {
        if !self.more.is_empty() {
            self.more.clear();
        }
        self.few.iter_mut().for_each(|(_, counter)| *counter = None);
    }

    /// Every counter's name and value.
    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.counters().map(|(name, counter)| (name, counter.value()))
    }

    /// Why their job must fail, if one of them has no value.
    pub fn failure(&self) -> Option<String> {
        self.counters().find_map(|(name, counter)| match counter {
            Counter::Overflowed => Some(format!(
                "the counter `{name}` overflowed, and went over the limit of {}: emit results instead",
                u64::MAX
            )),
            Counter::Mixed => Some(format!(
                "the counter `{name}` was changed in two ways, such as `add` and `max`: use two counters"
            )),
            Counter::Sum(_) | Counter::Max(_) | Counter::Wrapping(_) => None,
        })
    }

    /// How many names they hold. Beyond a few, each of those has a value.
    #[inline]
    pub fn names(&self) -> usize {
        self.few.len() + self.more.len()
    }

    /// The most that they can take up in a message.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.names() * (MAX_NAME_BYTES + 16)
    }

    /// Every counter with its name.
    pub fn counters(&self) -> impl Iterator<Item = (&str, Counter)> {
        let few = self.few.iter().filter_map(|(name, counter)| Some((name, counter.as_ref()?)));
        few.chain(&self.more).map(|(name, counter)| (&**name, *counter))
    }

    #[inline(always)]
    fn count_shared(&mut self, name: &Arc<str>, change: Counter) {
        match self.few.iter_mut().find(|(known, _)| Arc::ptr_eq(known, name) || known == name) {
            Some((_, counter)) => fold(counter, change),
            None => self.count_other(name, Some(name), change),
        }
    }

    #[cold]
    fn merge_more(&mut self, other: &Counters) {
        other.more.iter().for_each(|(name, &change)| self.count_shared(name, change));
    }

    /// Counts under a name that is not among the few.
    #[cold]
    fn count_other(&mut self, name: &str, shared: Option<&Arc<str>>, change: Counter) {
        let own = || shared.cloned().unwrap_or_else(|| name.into());
        if let Some(counter) = self.more.get_mut(name) {
            counter.fold(change);
        } else if self.few.len() < FEW {
            self.few.push((own(), Some(change)));
        } else if let Some(cleared) = self.few.iter_mut().find(|(_, counter)| counter.is_none()) {
            *cleared = (own(), Some(change));
        } else if self.names() <= MAX_COUNTERS {
            self.more.insert(own(), change);
        }
    }
}

#[inline]
fn fold(counter: &mut Option<Counter>, change: Counter) {
    match counter {
        Some(counter) => counter.fold(change),
        None => *counter = Some(change),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counters(names: impl IntoIterator<Item = usize>) -> Counters {
        let mut counters = Counters::default();
        names.into_iter().for_each(|name| counters.count(&name.to_string(), Counter::Sum(1)));
        counters
    }

    #[test]
    fn as_many_as_a_job_may_have_are_exact_whatever_was_counted_before() {
        let mut all = counters(5000..5100);
        all.clear();
        all.merge(&counters(0..MAX_COUNTERS));
        let mut later = counters((0..MAX_COUNTERS).rev());
        all.absorb(&mut later);
        assert_eq!((all.names(), later.iter().count()), (MAX_COUNTERS, 0));
        assert!(all.iter().map(|(_, value)| value).eq([2; MAX_COUNTERS]));
    }

    #[test]
    fn too_many_stay_too_many_but_grow_no_further() {
        let mut all = counters([7]);
        all.merge(&counters(0..45_000));
        all.merge(&counters(45_000..90_000));
        assert_eq!(all.names(), MAX_COUNTERS + 1);
    }
}
