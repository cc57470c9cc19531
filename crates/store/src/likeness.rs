//! Tells whether tables are alike, whatever their ids: in their bytes, and in all that they contain.
//!
//! It asks only their homes, and reads no bytes.

use allback_protocol::nesting::Extent;
use allback_protocol::tables::{Answer, Likeness, ToCatalog};
use allback_protocol::{BankId, TableId};
use futures_util::stream::{self, StreamExt, TryStreamExt};

use crate::manifest::Manifest;
use crate::nested::{AT_ONCE, Shape};
use crate::{Store, StoreError};

impl Store {
    /// The likeness of a table's own bytes.
    pub fn likeness_of(bytes: &[u8]) -> Likeness {
        Manifest::of(bytes).digest(TableId::new(BankId::FIRST, 0)).likeness
    }

    /// A hash of saved tables that the caller holds shares of, in this order. It waits for their homes.
    pub async fn likeness(&self, tables: &[TableId]) -> Result<Likeness, StoreError> {
        let (mut shape, described) = (Shape::default(), self.describe(tables.to_vec()).await?);
        let mut outermost = Vec::new();
        for (&table, &(_, is_container)) in tables.iter().zip(&described) {
            outermost.push(
                shape.position(table, Extent { nesting: is_container.into(), ..Extent::default() }),
            );
        }
        let mut of_bytes = vec![Likeness::default(); shape.tables.len()];
        outermost.iter().zip(described).for_each(|(&at, (likeness, _))| of_bytes[at] = likeness);

        self.explore(&mut shape, |answer| answer).await?;
        let inner = shape.tables[of_bytes.len()..].iter().map(|&(table, ..)| table).collect();
        of_bytes.extend(self.describe(inner).await?.into_iter().map(|(likeness, _)| likeness));

        // Inner tables first. A chain may be too long for recursion.
        let (mut whole, mut stack) = (vec![None; of_bytes.len()], outermost.clone());
        while let Some(&at) = stack.last() {
            let (references, height) = (&shape.tables[at].2, stack.len());
            if whole[at].is_none() {
                stack.extend(references.iter().filter(|&&inner| whole[inner].is_none()));
                if stack.len() > height {
                    continue;
                }
                let inner = references.iter().flat_map(|&inner| whole[inner]);
                whole[at] = Some(combine([of_bytes[at]].into_iter().chain(inner)));
            }
            stack.pop();
        }
        Ok(combine(outermost.into_iter().flat_map(|at| whole[at])))
    }

    /// The likeness of each table's own bytes, and whether it contains others.
    async fn describe(&self, tables: Vec<TableId>) -> Result<Vec<(Likeness, bool)>, StoreError> {
        let pick = |answer| match answer {
            Answer::Description { likeness, is_container, .. } => Some((likeness, is_container)),
            _ => None,
        };
        let ask = |table| self.ask_home(table, ToCatalog::Describe(table), pick);
        stream::iter(tables).map(ask).buffered(AT_ONCE).try_collect().await
    }
}

fn combine(parts: impl Iterator<Item = Likeness>) -> Likeness {
    let mut hasher = blake3::Hasher::new();
    parts.for_each(|part| _ = hasher.update(&part.0));
    Likeness::of(hasher.finalize().into())
}
