//! The best offer to each of a job's bounds, with the result that justifies it.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::TableId;
use allback_protocol::bound::{Bound, PROGRAM, Score, Sense};
use allback_protocol::codec;
use allback_protocol::limits::{Limit, MAX_BOUNDS, MAX_NAME_BYTES, result_bytes};
use allback_protocol::nesting::Extent;
use allback_protocol::task::Output;
use serde::{Deserialize, Serialize};

use super::task_report::TaskReport;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Offers(BTreeMap<String, BestOffer>);

#[derive(Debug, Serialize, Deserialize)]
struct BestOffer {
    bound: Bound,
    result: Output,
    /// A share for each reference in the result.
    tables: Vec<Share>,
}

/// What the offers in a report came to.
#[derive(Default)]
pub(super) struct Filed {
    pub has_improved: bool,
    /// Why the job must fail.
    pub failure: Option<String>,
    /// The shares of the offers that lost.
    pub spare: Vec<Share>,
}

impl Offers {
    /// Takes the offers out of a report, and keeps those that are the best so far.
    pub(super) fn file(&mut self, report: &mut TaskReport) -> Filed {
        let mut filed = Filed::default();
        if report.outputs.iter().all(|output| output.bound.is_none()) {
            return filed;
        }
        let mut shares = std::mem::take(&mut report.tables).into_iter();
        for mut result in std::mem::take(&mut report.outputs) {
            let tables = shares.by_ref().take(result.tables.len());
            let Some(bound) = result.bound.take() else {
                report.tables.extend(tables);
                report.outputs.push(result);
                continue;
            };
            let offer = BestOffer { bound: *bound, result, tables: tables.collect() };
            let loser = match self.judge(&offer.bound) {
                Ok(true) => {
                    filed.has_improved = true;
                    self.0.insert(offer.bound.name.clone(), offer)
                }
                Ok(false) => Some(offer),
                Err(reason) => {
                    filed.failure = Some(reason);
                    Some(offer)
                }
            };
            filed.spare.extend(loser.into_iter().flat_map(|offer| offer.tables));
        }
        filed
    }

    pub fn bounds(&self) -> impl ExactSizeIterator<Item = &Bound> {
        self.0.values().map(|offer| &offer.bound)
    }

    /// The best offer under a name, as it was made.
    pub fn best(&self, name: &str) -> Option<Output> {
        let BestOffer { bound, result, .. } = self.0.get(name)?;
        Some(Output { bound: Some(bound.clone().into()), ..result.clone() })
    }

    /// Roughly the memory that they take.
    pub(super) fn bytes(&self) -> usize {
        let bytes = |it: &BestOffer| result_bytes(&it.result.payload, it.tables.len());
        self.0.iter().map(|(name, offer)| 2 * name.len() + bytes(offer)).sum()
    }

    pub(super) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.0.values().flat_map(|offer| &offer.tables)
    }

    /// The tables of all but the job's program.
    pub(super) fn tables_of_tasks(&self) -> impl Iterator<Item = TableId> {
        let offers = self.0.values().filter(|offer| offer.bound.name != PROGRAM);
        offers.flat_map(|offer| &offer.tables).map(Share::account)
    }

    pub(super) fn share_of(&mut self, table: TableId) -> Option<&mut Share> {
        self.0.values_mut().flat_map(|offer| &mut offer.tables).find(|it| it.account() == table)
    }

    /// Keeps a table as the job's [`PROGRAM`], and gives the share of the one before.
    pub(super) fn set_program(&mut self, table: Share, extent: Extent) -> Vec<Share> {
        let before = self.0.get(PROGRAM).and_then(|it| it.bound.score.as_i64()).unwrap_or(0);
        let score = Score::Int(before.saturating_add(1));
        let bound = Bound { name: PROGRAM.into(), sense: Sense::Max, score };
        // These bytes are stored, so they must not change with the fields of an extent.
        let (tables, payload) =
            ([table.account()][..].into(), codec::encode(&(extent.len, extent.nesting)).into());
        let (old, result) = (self.take_program(), Output { tables, payload, bound: None });
        self.0.insert(PROGRAM.into(), BestOffer { bound, result, tables: vec![table] });
        old
    }

    pub(super) fn program(&mut self) -> Option<(&mut Share, Extent)> {
        let BestOffer { result, tables, .. } = self.0.get_mut(PROGRAM)?;
        let (len, nesting) = codec::decode(&result.payload).ok()?;
        Some((tables.first_mut()?, Extent { len, nesting, origin: None }))
    }

    pub(super) fn take_program(&mut self) -> Vec<Share> {
        self.0.remove(PROGRAM).map(|it| it.tables).unwrap_or_default()
    }

    /// How many bounds tasks have offered to.
    fn of_tasks(&self) -> usize {
        self.0.len() - usize::from(self.0.contains_key(PROGRAM))
    }

    /// Takes out any one of them.
    pub(super) fn pop(&mut self) -> Option<Offers> {
        self.0.pop_first().map(|offer| Offers([offer].into()))
    }

    /// Adds offers to other bounds.
    pub(super) fn append(&mut self, mut others: Offers) {
        self.0.append(&mut others.0);
    }

    pub(super) fn into_shares(self) -> impl Iterator<Item = Share> {
        self.0.into_values().flat_map(|offer| offer.tables)
    }

    /// Whether an offer is the best so far, unless it fails the job.
    fn judge(&self, Bound { name, sense, score }: &Bound) -> Result<bool, String> {
        match self.0.get(name) {
            Some(best) if best.bound.sense != *sense => {
                Err(format!("its tasks offered to `{name}` both as a minimum and as a maximum"))
            }
            Some(best) => Ok(best.bound.is_changed_by(*sense, *score)),
            None if name.len() > MAX_NAME_BYTES => Err("a bound's name is too long".into()),
            None if self.of_tasks() == MAX_BOUNDS => Err(format!("the job went {}", Limit::Bounds)),
            None => Ok(true),
        }
    }
}
