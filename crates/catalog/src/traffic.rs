//! How much each failure domain has lately been asked to send to readers.
//!
//! A putter keeps a copy of all that it puts. If readers took a third of each table from each copy,
//! the machine that put a library would send a third of everything that is read.

use std::collections::BTreeMap;

use allback_protocol::tables::Disk;

/// By failure domain, since its workers usually share a link.
#[derive(Default)]
pub(crate) struct Traffic(BTreeMap<String, u64>);

impl Traffic {
    pub fn of(&self, disk: &Disk) -> u64 {
        self.0.get(&disk.domain).copied().unwrap_or(0)
    }

    /// Divides a read of `len` bytes among the first of `sources`, which are in order of their
    /// traffic, and says how many those are. It leaves out any that would be the busiest even if the
    /// first sent it all.
    pub fn spread(&mut self, sources: &[Disk], len: u64) -> usize {
        let most = sources.first().map_or(0, |first| self.of(first) + len);
        let chosen = sources.iter().take_while(|disk| self.of(disk) <= most).count();
        for disk in &sources[..chosen] {
            *self.0.entry(disk.domain.clone()).or_default() += len / chosen as u64;
        }
        chosen
    }

    /// Makes what is past count for half.
    pub fn fade(&mut self) {
        self.0.values_mut().for_each(|bytes| *bytes /= 2);
        self.0.retain(|_, bytes| *bytes > 0);
    }
}

#[test]
fn a_putter_sends_no_more_than_the_other_disk_owners_of_its_tables() {
    let disk = |n: u64| Disk {
        id: allback_protocol::tables::DiskId(n),
        address: String::new(),
        domain: n.to_string(),
    };
    let (mut traffic, mut rng) = (Traffic::default(), fastrand::Rng::with_seed(1));
    assert_eq!(traffic.spread(&[0, 1, 2].map(disk), 300), 3, "a lone reader uses every copy");
    for _ in 0..1000 {
        let mut sources = [0, rng.u64(1..8), rng.u64(8..16)].map(disk);
        sources.sort_by_key(|disk| traffic.of(disk));
        traffic.spread(&sources, 300);
    }
    assert!(traffic.of(&disk(0)) < 1000 * 300 / 12, "{:?}", traffic.0);
}
