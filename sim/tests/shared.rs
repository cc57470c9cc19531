//! Shared goals, in stories of what seeds meet too seldom or cannot judge.

use allback_sim::{Mission, Search, Shape, World, ms};

/// The limit on shared goals allows a ring of 2.6 million, which is 80 for each unit that an entry may
/// spend. This has the same proportion, and so takes as many entries, each of some milliseconds.
#[test]
fn the_largest_ring_is_told_within_five_seconds() {
    let (work_per_entry, sync_time, snapshot_after_bytes) = (100, ms(5), 1 << 20);
    let shape = Shape { work_per_entry, sync_time, snapshot_after_bytes, ..Shape::default() };
    let mut world = World::new(Shape { slots: 16, note_units: u32::MAX, ..shape });
    world.run(ms(2000));
    let root = world.search(Search { ring: 80 * work_per_entry, ..Search::default() });
    world.submit(Mission::new(root));
    assert_eq!(world.settle().done, 1);
}
