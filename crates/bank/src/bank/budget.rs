//! Limits how much one entry does of each kind of work, so that no entry takes long.

/// Copying this many bytes takes about as long as dealing with one task.
pub(crate) const BYTES_PER_UNIT: usize = 128;

/// How much more one entry may do of some kind of work. A task, result or share costs one unit.
pub(crate) struct Budget(usize);

impl Budget {
    pub fn new(units: usize) -> Budget {
        Budget(units)
    }

    pub fn left(&self) -> usize {
        self.0
    }

    pub fn is_spent(&self) -> bool {
        self.0 == 0
    }

    /// What was begun is finished, so this may be more than is left.
    pub fn spend(&mut self, items: usize, bytes: usize) {
        self.0 = self.0.saturating_sub(items + bytes / BYTES_PER_UNIT);
    }
}
