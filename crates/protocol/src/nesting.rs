//! Where a table that contains references is homed, so that any structure is freed in a few messages.
//!
//! Tables of one home are freed in one step, however they contain each other. But each change of
//! home on the way in costs a message and a write to a log. So no path through nested tables may
//! change its home more than [`ROAMING_LEVELS`] times, and once more for each bank.

use serde::{Deserialize, Serialize};

use crate::{BankId, TableId};

/// A table that is nested no deeper than this has the home of whoever puts it.
pub const ROAMING_LEVELS: u32 = 64;

/// What every reference to a table says about it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// How many bytes it has.
    pub len: u64,
    /// How many levels of tables it contains.
    pub nesting: u32,
    /// Its [origin](crate::origins), if a resume has given it another account.
    #[serde(default)]
    pub origin: Option<TableId>,
}

/// The references in a table, in order.
pub type Listing = Vec<(TableId, Extent)>;

impl Extent {
    /// Of a table with `len` bytes that contains `references`.
    pub fn of(len: u64, references: &[(TableId, Extent)]) -> Extent {
        let nesting = references.iter().map(|(_, inner)| inner.nesting.saturating_add(1)).max();
        Extent { len, nesting: nesting.unwrap_or(0), origin: None }
    }
}

/// The home that a table with these references must have, if it is too deep to have any.
///
/// It is the lowest among those of the deep references. Along a path of deep tables, homes then
/// only ascend, so the path never returns to a bank.
pub fn required_home(references: &[(TableId, Extent)]) -> Option<BankId> {
    let deep = references.iter().filter(|(_, inner)| inner.nesting >= ROAMING_LEVELS);
    deep.map(|(table, _)| table.home()).min()
}

#[test]
fn no_path_changes_its_home_without_bound() {
    const BANKS: u16 = 5;
    for seed in 0..50 {
        let mut rng = fastrand::Rng::with_seed(seed);
        // Each table, with the most changes of home on any path that starts at it.
        let mut tables = vec![((TableId::new(BankId(0), 0), Extent::default()), 0)];
        for serial in 1..3000 {
            let recent = &tables[tables.len().saturating_sub(8)..];
            let inner: Vec<_> =
                (0..rng.usize(1..4)).map(|_| recent[rng.usize(..recent.len())]).collect();
            let references: Vec<_> = inner.iter().map(|&(reference, _)| reference).collect();
            let home = required_home(&references).unwrap_or(BankId(rng.u16(..BANKS)));
            let changes = inner.iter().map(|((id, _), n)| n + u32::from(id.home() != home));
            let changes = changes.max().unwrap();
            assert!(changes < ROAMING_LEVELS + u32::from(BANKS), "seed {seed}");
            tables.push(((TableId::new(home, serial), Extent::of(0, &references)), changes));
        }
    }
}
