//! Which tables a copy has, and where their bytes are.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Object;

/// All the tables of a copy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    /// Those that the job refers to, and all that they contain.
    pub tables: Vec<Table>,
    /// Their bytes. Tables that have the same bytes share one.
    pub contents: Vec<Content>,
    /// The objects that have those. The manifest keeps this list.
    #[serde(skip)]
    pub objects: Vec<Object>,
}

/// One table of a copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// The home and serial by which the copy's records name it.
    pub id: (u16, u64),
    /// Those by which users know it, if they differ and it is inside another table. Records have their own tables'.
    #[serde(default)]
    pub origin: Option<(u16, u64)>,
    /// The position of its bytes in [`Index::contents`].
    pub content: usize,
    /// The positions of the tables that it contains, in order.
    pub references: Vec<usize>,
}

/// The bytes of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Content {
    /// The hash that the table's home had for them.
    pub likeness: [u8; 16],
    /// How many there are.
    pub len: u64,
    /// Where they are, in order.
    pub pieces: Vec<Piece>,
}

/// Some of an object's bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The object's position in a list, such as [`Index::objects`].
    pub object: usize,
    /// Which bytes.
    pub range: Range<usize>,
}

impl Index {
    /// Whether all that it points to is there. Anyone can make a copy whose checksums fit.
    pub(crate) fn is_sound(&self) -> bool {
        let is_there = |Piece { object, range }: &Piece| {
            self.objects
                .get(*object)
                .is_some_and(|it| range.start <= range.end && range.end as u64 <= it.len)
        };
        let is_whole = |Content { pieces, len, .. }: &Content| {
            let lens = pieces.iter().map(|it| it.range.len() as u64);
            pieces.iter().all(is_there) && lens.fold(0, u64::saturating_add) == *len
        };
        let is_listed = |Table { content, references, .. }: &Table| {
            *content < self.contents.len() && references.iter().all(|&it| it < self.tables.len())
        };
        self.contents.iter().all(is_whole) && self.tables.iter().all(is_listed)
    }

    /// The positions of the tables, in levels. A table contains only those of earlier levels.
    pub fn levels(&self) -> Vec<Vec<usize>> {
        let mut lacking = Vec::from_iter(self.tables.iter().map(|it| it.references.len()));
        let mut containers = vec![Vec::new(); self.tables.len()];
        for (outer, table) in self.tables.iter().enumerate() {
            table.references.iter().for_each(|&inner| containers[inner].push(outer));
        }
        let plain = Vec::from_iter((0..lacking.len()).filter(|&at| lacking[at] == 0));
        let next = |level: &Vec<usize>| {
            let outer = level.iter().flat_map(|&inner| containers[inner].iter().copied());
            let is_ready = |&outer: &usize| {
                lacking[outer] -= 1;
                lacking[outer] == 0
            };
            Some(outer.filter(is_ready).collect())
        };
        std::iter::successors(Some(plain), next).take_while(|level| !level.is_empty()).collect()
    }
}

#[test]
fn a_table_comes_after_all_that_it_contains() {
    let references = [vec![1, 3, 3], vec![2], vec![], vec![]];
    let tables = references
        .map(|references| Table { id: (0, 0), origin: None, content: 0, references })
        .into();
    assert_eq!(Index { tables, ..Index::default() }.levels(), [vec![2, 3], vec![1], vec![0]]);
}
