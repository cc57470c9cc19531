//! Values that are found by a small key, without a search.
//!
//! The usual crates for this would not do. They move all values when they grow, never give memory
//! back, and hand out other keys after a snapshot than they would have without one.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

const PAGE: usize = 1024;

/// Names a value until it is removed. After that it may name another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Key(NonZeroU32);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Arena<T> {
    pages: Vec<Page<T>>,
    /// The first of these is filled first, so that later pages become empty and free their memory.
    with_room: BTreeSet<usize>,
    len: usize,
    /// How many slots all pages have, whether in use or vacant.
    slots: usize,
}

#[derive(Debug, Serialize, Deserialize)]
struct Page<T> {
    slots: Vec<Option<T>>,
    vacant: Vec<u16>,
}

impl Key {
    fn new(page: usize, slot: usize) -> Key {
        Key::at(page * PAGE + slot)
    }

    /// The key that has this [index](Key::index).
    pub fn at(index: usize) -> Key {
        let number = u32::try_from(index + 1).ok().and_then(NonZeroU32::new);
        Key(number.expect("the limit on shared goals allows far fewer"))
    }

    /// Its place in an array. Values lie in memory in about this order.
    pub fn index(self) -> usize {
        self.0.get() as usize - 1
    }

    fn split(self) -> (usize, usize) {
        (self.index() / PAGE, self.index() % PAGE)
    }
}

impl<T> Page<T> {
    const EMPTY: Page<T> = Page { slots: Vec::new(), vacant: Vec::new() };

    fn len(&self) -> usize {
        self.slots.len() - self.vacant.len()
    }
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Arena { pages: Vec::new(), with_room: BTreeSet::new(), len: 0, slots: 0 }
    }
}

impl<T> Arena<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many steps it takes to go through all values in the order of their keys.
    pub fn span(&self) -> usize {
        self.slots + self.pages.len()
    }

    pub fn insert(&mut self, value: T) -> Key {
        let number = self.with_room.first().copied().unwrap_or(self.pages.len());
        if number == self.pages.len() {
            self.pages.push(Page::EMPTY);
            self.with_room.insert(number);
        }
        let page = &mut self.pages[number];
        let slot = page.vacant.pop().map_or(page.slots.len(), usize::from);
        if slot == page.slots.len() {
            page.slots.push(None);
            self.slots += 1;
        }
        page.slots[slot] = Some(value);
        if page.len() == PAGE {
            self.with_room.remove(&number);
        }
        self.len += 1;
        Key::new(number, slot)
    }

    pub fn remove(&mut self, key: Key) -> T {
        let (number, slot) = key.split();
        let page = &mut self.pages[number];
        let value = page.slots[slot].take().expect("a value is removed once");
        if page.len() == PAGE {
            self.with_room.insert(number);
        }
        page.vacant.push(slot as u16);
        if page.len() == 0 {
            self.slots -= page.slots.len();
            *page = Page::EMPTY;
        }
        self.len -= 1;
        value
    }

    pub fn get(&self, key: Key) -> Option<&T> {
        let (page, slot) = key.split();
        self.pages.get(page)?.slots.get(slot)?.as_ref()
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut T> {
        let (page, slot) = key.split();
        self.pages.get_mut(page)?.slots.get_mut(slot)?.as_mut()
    }

    /// The lowest key in use that is above `key`, or of all.
    pub fn key_after(&self, key: Option<Key>) -> Option<Key> {
        let (first, slot) = key.map(Key::split).map_or((0, 0), |(page, slot)| (page, slot + 1));
        self.pages.iter().enumerate().skip(first).find_map(|(number, page)| {
            let mut slots = if number == first { slot } else { 0 }..page.slots.len();
            slots.find(|&slot| page.slots[slot].is_some()).map(|slot| Key::new(number, slot))
        })
    }

    /// Removes the value after `last`, and moves `last` there.
    pub fn remove_after(&mut self, last: &mut Option<Key>) -> Option<T> {
        let key = if self.len > 0 { self.key_after(*last)? } else { return None };
        *last = Some(key);
        Some(self.remove(key))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flat_map(|page| page.slots.iter().flatten())
    }
}

impl<T> Index<Key> for Arena<T> {
    type Output = T;

    fn index(&self, key: Key) -> &T {
        self.get(key).expect("the key is in use")
    }
}

impl<T> IndexMut<Key> for Arena<T> {
    fn index_mut(&mut self, key: Key) -> &mut T {
        self.get_mut(key).expect("the key is in use")
    }
}

#[test]
fn it_keeps_what_a_map_would() {
    let (mut rng, mut arena, mut kept) = (fastrand::Rng::with_seed(1), Arena::default(), vec![]);
    for value in 0..100_000 {
        let is_growing = value / 20_000 % 2 == 0;
        if kept.is_empty() || rng.u8(..10) < if is_growing { 7 } else { 2 } {
            kept.push((arena.insert(value), value));
        } else {
            let (key, value) = kept.swap_remove(rng.usize(..kept.len()));
            assert_eq!((arena.remove(key), arena.get(key)), (value, None));
        }
    }
    kept.sort_unstable();
    let mut last = None;
    let values = Vec::from_iter(std::iter::from_fn(|| arena.remove_after(&mut last)));
    assert_eq!(values, Vec::from_iter(kept.iter().map(|&(_, value)| value)));
    assert!(arena.pages.iter().all(|page| page.slots.capacity() == 0));
    assert_eq!(arena.span(), arena.pages.len());
}
