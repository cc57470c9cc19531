//! Tasks that will wait for long are kept encoded, in less than a third of the memory.

use std::collections::VecDeque;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{codec, encoded};

/// Values in their encoded form. Any credit in them lives on in the bytes.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "T: Serialize + DeserializeOwned")]
pub struct Pack<T> {
    len: usize,
    #[serde(rename = "values", serialize_with = "encoded::serialize::<T, _>")]
    #[serde(deserialize_with = "encoded::deserialize::<T, _, _>")]
    bytes: Bytes,
    #[serde(skip)]
    of: PhantomData<T>,
}

impl<T> Pack<T> {
    /// How many values it holds.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

impl<T: Serialize + DeserializeOwned> Pack<T> {
    /// Packs `values` in order, and takes no more of them once it has `enough_bytes`.
    fn new(values: impl IntoIterator<Item = T>, enough_bytes: usize) -> Self {
        let (mut len, mut bytes) = (0, Vec::new());
        for value in values {
            codec::append(&mut bytes, &value);
            len += 1;
            if bytes.len() >= enough_bytes {
                break;
            }
        }
        Pack { len, bytes: bytes.into_boxed_slice().into(), of: PhantomData }
    }

    /// Gives the values back.
    pub fn unpack(self) -> Vec<T> {
        let mut values = Vec::with_capacity(self.len);
        values.extend(self.copies());
        values
    }

    /// Shows `visit` each value.
    pub fn visit(&self, mut visit: impl FnMut(&T)) {
        self.copies().for_each(|value| visit(&value));
    }

    fn copies(&self) -> impl Iterator<Item = T> {
        codec::decode_each(&self.bytes).map(|value| value.expect("it was encoded here"))
    }
}

impl<T: Serialize + DeserializeOwned> FromIterator<T> for Pack<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        Pack::new(values, usize::MAX)
    }
}

/// A stack whose bottom is packed, if it is tall.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "T: Serialize + DeserializeOwned")]
pub struct Pile<T> {
    /// The top, oldest first.
    loose: VecDeque<T>,
    packs: Vec<Pack<T>>,
    /// How many are in `packs`.
    packed: usize,
}

/// More than a busy worker holds or one commit brings, so that only what really waits is packed.
pub const MAX_LOOSE: usize = 8192;
/// Small enough to pack or unpack without holding anything up.
const PACK_BYTES: usize = 64 << 10;

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Pile { loose: VecDeque::new(), packs: Vec::new(), packed: 0 }
    }
}

impl<T> Pile<T> {
    /// How many values it holds.
    pub fn len(&self) -> usize {
        self.loose.len() + self.packed
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The values that are not packed.
    pub fn loose(&self) -> impl Iterator<Item = &T> {
        self.loose.iter()
    }

    /// The others, which are slow to read.
    pub fn packs(&self) -> &[Pack<T>] {
        &self.packs
    }

    /// Lets go of nearly all the memory of a pile that is empty.
    pub fn shrink(&mut self) {
        self.loose.shrink_to(16);
        self.packs.shrink_to_fit();
    }
}

impl<T: Serialize + DeserializeOwned> Pile<T> {
    /// Adds a value, and packs some if `most_loose` are not packed.
    #[inline]
    pub fn push(&mut self, value: T, most_loose: usize) {
        if self.loose.len() >= most_loose {
            self.pack();
        }
        self.loose.push_back(value);
    }

    /// Adds a pack, which must not be empty, beneath what is loose.
    pub fn push_pack(&mut self, pack: Pack<T>) {
        self.packed += pack.len();
        self.packs.push(pack);
    }

    /// Takes the newest.
    #[inline]
    pub fn pop_newest(&mut self) -> Option<T> {
        self.top().pop_back()
    }

    /// Takes the oldest of the top. In a pile that is not tall, that is the oldest of all.
    #[inline]
    pub fn pop_old(&mut self) -> Option<T> {
        self.top().pop_front()
    }

    /// Takes out some of the values that are `unwanted`, and says how many it has looked at.
    ///
    /// If none is loose it reads the top pack, whose other values go to the bottom. So further calls find them all.
    pub fn sift(&mut self, unwanted: impl Fn(&T) -> bool) -> (Vec<T>, usize) {
        let loose = self.loose.len();
        if self.loose.iter().any(&unwanted) {
            let (taken, kept): (Vec<T>, Vec<T>) = self.loose.drain(..).partition(unwanted);
            self.loose = kept.into();
            return (taken, loose);
        }
        let Some(pack) = self.packs.pop() else { return (Vec::new(), loose) };
        let (taken, kept): (Vec<T>, Vec<T>) = pack.copies().partition(unwanted);
        self.packed -= taken.len();
        if !kept.is_empty() {
            self.packs.insert(0, kept.into_iter().collect());
        }
        (taken, loose + pack.len())
    }

    /// What `look` sees in one of the values.
    pub fn example<R>(&self, look: impl FnOnce(&T) -> R) -> Option<R> {
        match self.loose.back() {
            Some(value) => Some(look(value)),
            None => Some(look(&self.packs.last()?.copies().next()?)),
        }
    }

    /// What `look` sees in each value but the oldest `skipped`. It decodes one pack at a time.
    pub fn read_from<R>(&self, skipped: usize, look: fn(&T) -> R) -> impl Iterator<Item = R> {
        let mut left = skipped;
        let packs = self.packs.iter().filter_map(move |pack| {
            let skipped = left;
            left = left.saturating_sub(pack.len());
            (skipped < pack.len()).then(|| pack.copies().skip(skipped))
        });
        let loose = self.loose.iter().skip(skipped.saturating_sub(self.packed));
        packs.flatten().map(move |value| look(&value)).chain(loose.map(look))
    }

    /// Shows `visit` about so many values, or all if they are fewer, each with how many it stands for.
    pub fn sample(&self, count: usize, mut visit: impl FnMut(&T, f64)) {
        // With an even stride, values of two sorts that alternate would all seem to be of one.
        let stride = self.len().div_ceil(count) | 1;
        let loose = self.loose.iter().step_by(stride);
        let weight = self.loose.len() as f64 / loose.len() as f64;
        loose.for_each(|value| visit(value, weight));
        let packs = self.packs.iter().step_by(self.packs.len().div_ceil(count).max(1));
        let spread = self.packs.len() as f64 / packs.len() as f64;
        for pack in packs {
            let shown = pack.len().div_ceil(stride);
            let weight = spread * pack.len() as f64 / shown as f64;
            pack.copies().take(shown).for_each(|value| visit(&value, weight));
        }
    }

    /// Shows `visit` each value, oldest first.
    pub fn visit(&self, mut visit: impl FnMut(&T)) {
        self.packs.iter().for_each(|pack| pack.visit(&mut visit));
        self.loose.iter().for_each(visit);
    }

    #[inline]
    fn top(&mut self) -> &mut VecDeque<T> {
        if self.loose.is_empty() {
            self.unpack();
        }
        &mut self.loose
    }

    #[cold]
    fn pack(&mut self) {
        // Half at most, or a pile could be packed and unpacked at every step.
        let half = self.loose.len() / 2;
        let oldest = std::iter::from_fn(|| self.loose.pop_front()).take(half);
        let pack = Pack::new(oldest, PACK_BYTES);
        self.push_pack(pack);
        self.loose.shrink_to(4 * self.loose.len());
    }

    #[cold]
    fn unpack(&mut self) {
        if let Some(pack) = self.packs.pop() {
            self.packed -= pack.len();
            self.loose.extend(pack.copies());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const TALL: usize = 10 * MAX_LOOSE;

    fn tall_pile() -> Pile<usize> {
        let mut pile = Pile::default();
        (0..TALL).for_each(|n| pile.push(n, MAX_LOOSE));
        pile
    }

    #[test]
    fn a_tall_pile_is_mostly_packed_and_keeps_its_order_through_a_snapshot() {
        let mut pile: Pile<usize> = codec::decode(&codec::encode(&tall_pile())).unwrap();
        assert!(pile.loose.len() <= MAX_LOOSE && pile.len() == TALL);
        let mut seen = Vec::new();
        pile.visit(|&n| seen.push(n));
        assert!(seen.into_iter().eq(0..TALL));
        assert!(std::iter::from_fn(|| pile.pop_newest()).eq((0..TALL).rev()));
        assert!(pile.is_empty());
    }

    #[test]
    fn nothing_is_lost_or_doubled_as_a_pile_grows_and_shrinks_at_both_ends() {
        let (mut pile, mut inside, mut fresh) = (Pile::default(), BTreeSet::new(), 0_u64..);
        for (pushes, pops) in [(TALL, TALL / 2), (MAX_LOOSE + 1, 3), (5, TALL / 2), (TALL, 0)] {
            for n in fresh.by_ref().take(pushes) {
                pile.push(n, MAX_LOOSE);
                inside.insert(n);
            }
            for step in 0..pops {
                let popped = if step % 3 == 0 { pile.pop_old() } else { pile.pop_newest() };
                assert!(inside.remove(&popped.unwrap()));
                assert_eq!(pile.len(), inside.len());
            }
        }
        let Pile { loose, packs, .. } = pile;
        assert!(packs.into_iter().flat_map(Pack::unpack).chain(loose).eq(inside));
    }

    #[test]
    fn large_values_are_packed_a_few_at_a_time() {
        let mut values = std::iter::repeat_n("x".repeat(PACK_BYTES / 2), 5);
        assert_eq!(Pack::new(&mut values, PACK_BYTES).unpack().len(), 2);
        assert_eq!(values.len(), 3);
    }
}

#[test]
fn a_pile_can_be_read_from_any_value_on() {
    let mut pile = Pile::default();
    (0..100_usize).for_each(|value| pile.push(value, 16));
    assert!(pile.packs().len() > 1);
    for skipped in 0..=101 {
        assert!(pile.read_from(skipped, |&value| value).eq(skipped..100), "from {skipped}");
    }
}
