//! Bounds a **line**: the open escrows that are nested around a task. `journal/bounding-escrows.md` has the reasons.
//!
//! None of them ends while the outermost waits for its save, and each keeps its task and that task's tables. So each has
//! a **weight**, and a task whose line is full has its puts wait. It then opens no escrow, and keeps nothing.

/// The weight of a full line, and so the most escrows in one.
pub const FULL_LINE: u8 = 32;
/// The tables of a full line take about this much, or else this part of their putters' disks.
const LINE_BYTES: u64 = 16 << 30;
const DISK_PART: u64 = 4;

/// That of an escrow for so many unsaved `bytes`, whose putter has a disk of this size.
pub fn escrow_weight(bytes: u64, disk_bytes: Option<u64>) -> u8 {
    let most = disk_bytes.map_or(LINE_BYTES, |it| LINE_BYTES.min(it / DISK_PART));
    let unit = (most / u64::from(FULL_LINE)).max(1);
    bytes.div_ceil(unit).clamp(1, FULL_LINE.into()) as u8
}

#[test]
fn a_table_weighs_more_the_more_of_its_disk_it_takes() {
    let weight =
        |mb: u64, disk_mb: Option<u64>| escrow_weight(mb << 20, disk_mb.map(|it| it << 20));
    assert_eq!([0, 500, 2048, 100_000].map(|mb| weight(mb, None)), [1, 1, 4, 32]);
    assert_eq!([0, 1024, 12_800, 1 << 30].map(|disk| weight(100, Some(disk))), [32, 13, 1, 1]);
}
