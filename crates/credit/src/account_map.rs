//! A map for millions of accounts.
//!
//! One hash map would keep a bank from serving each time that it doubles, and a tree misses the cache at every level.
//! But accounts are numbered in order. So neighbours share a small hash map, and a tree that fits in the cache finds that.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::AccountId;
use crate::ledger::BookId;

const SERIALS_PER_PAGE: u64 = 512;

/// A key that sorts by its account first.
pub trait AccountKey: Copy + Ord + Hash {
    /// That account.
    fn account(self) -> AccountId;

    /// Where it is in an [`AccountMap`].
    fn page(self) -> u64 {
        self.account().serial() / SERIALS_PER_PAGE
    }
}

impl AccountKey for AccountId {
    fn account(self) -> AccountId {
        self
    }
}

impl AccountKey for BookId {
    fn account(self) -> AccountId {
        self.0
    }
}

/// Behaves like a `BTreeMap`, and is encoded like one. No page is empty.
#[derive(Debug)]
pub struct AccountMap<K, V>(BTreeMap<u64, FxHashMap<K, V>>);

#[allow(missing_docs, reason = "they are those of any map")]
impl<K: AccountKey, V> AccountMap<K, V> {
    pub fn len(&self) -> usize {
        self.0.values().map(FxHashMap::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.get(&key.page())?.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0.get_mut(&key.page())?.get_mut(key)
    }

    pub fn get_or_insert(&mut self, key: K, value: V) -> &mut V {
        self.0.entry(key.page()).or_default().entry(key).or_insert(value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.0.entry(key.page()).or_default().insert(key, value);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let Entry::Occupied(mut page) = self.0.entry(key.page()) else { return None };
        let value = page.get_mut().remove(key);
        if page.get().is_empty() {
            page.remove();
        } else if page.get().len() < page.get().capacity() / 8 {
            // One account that lasts must not keep the memory of all its neighbours.
            page.get_mut().shrink_to_fit();
        }
        value
    }

    /// The keys of the oldest account, in order.
    pub fn first_keys(&self) -> Vec<K> {
        let keys = self.0.values().take(1).flat_map(|page| page.keys().copied());
        let first = keys.clone().map(K::account).min();
        let mut keys = Vec::from_iter(keys.filter(|key| Some(key.account()) == first));
        keys.sort_unstable();
        keys
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.values().flat_map(BTreeMap::from_iter)
    }
}

impl<K, V> Default for AccountMap<K, V> {
    fn default() -> Self {
        AccountMap(BTreeMap::new())
    }
}

impl<K: AccountKey + Serialize, V: Serialize> Serialize for AccountMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeMap;

        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K: AccountKey + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de>
    for AccountMap<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = AccountMap::default();
        BTreeMap::deserialize(deserializer)?
            .into_iter()
            .for_each(|(key, value)| map.insert(key, value));
        Ok(map)
    }
}

#[test]
fn it_has_the_contents_and_the_order_of_a_tree() {
    use crate::{BankId, Issuer};

    let (mut map, mut tree) = (AccountMap::default(), BTreeMap::new());
    for n in 0..30_000_u64 {
        let account = AccountId::new(BankId((n % 3) as u16), n * n % 2003);
        let key = (account, if n % 7 < 4 { Issuer::Account } else { Issuer::Bank(BankId(1)) });
        if n % 5 < 2 {
            assert_eq!(map.remove(&key), tree.remove(&key));
        } else {
            assert_eq!(map.get_or_insert(key, n), tree.entry(key).or_insert(n));
        }
    }
    assert!(map.len() == tree.len() && map.iter().eq(&tree));
    while !tree.is_empty() {
        let keys = map.first_keys();
        keys.iter()
            .for_each(|&key| assert_eq!(map.remove(&key).map(|it| (key, it)), tree.pop_first()));
        assert!(tree.keys().next().is_none_or(|next| next.0 > keys[0].0));
    }
    assert!(map.is_empty());
}
