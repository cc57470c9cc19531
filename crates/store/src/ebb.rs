//! Gives memory back once many tables have gone.
//!
//! The C library's allocator keeps what many small things have freed, unless it is asked. Asking helps
//! only after the last of them, since a few that are left pin most of the pages.

/// Follows how many tables a node has, from audit to audit.
#[derive(Default)]
pub(crate) struct Ebb {
    /// The most since they last fell by half.
    most: usize,
    has_just_fallen: bool,
}

/// Fewer leave only a few megabytes behind.
const MANY_TABLES: usize = 4096;

impl Ebb {
    /// Says whether to [`release_memory`]: when they have fallen by half, and once more for what has gone since.
    pub fn is_due(&mut self, tables: usize) -> bool {
        let has_fallen = self.most >= MANY_TABLES && tables < self.most / 2;
        self.most = if has_fallen { tables } else { self.most.max(tables) };
        std::mem::replace(&mut self.has_just_fallen, has_fallen) || has_fallen
    }
}

/// Has the C library give back to the kernel what has been freed.
pub fn release_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this only returns free pages to the kernel.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[test]
fn memory_is_given_back_after_the_last_of_many_tables_and_not_while_they_come_and_go() {
    let mut ebb = Ebb::default();
    let mut due = |counts: &[usize]| Vec::from_iter(counts.iter().map(|&it| ebb.is_due(it)));
    assert_eq!(due(&[3_000, 0, 400_000, 300_000, 450_000]), [false; 5]);
    assert_eq!(due(&[28_000, 20_000, 1_000, 0, 0]), [true, true, true, true, false]);
}
