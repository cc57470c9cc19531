//! A job's results, packed in pages.
//!
//! Tens of millions of small allocations would take seconds to free, and one vector of them would
//! take as long to grow.

use allback_protocol::codec;
use allback_protocol::encoded::Encoded;
use allback_protocol::task::Output;
use serde::{Deserialize, Serialize};

/// A page this large takes no more results. A reader decodes up to one page in vain.
const PAGE_BYTES: usize = 64 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outputs {
    /// Each with the number of its first result.
    pages: Vec<(u64, Encoded<Output>)>,
    len: u64,
}

impl Outputs {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub(super) fn extend(&mut self, outputs: Vec<Output>) {
        for output in outputs {
            if self.pages.last().is_none_or(|(_, page)| page.len() >= PAGE_BYTES) {
                self.pages.push((self.len, Encoded::default()));
            }
            let (_, page) = self.pages.last_mut().expect("there is one now");
            codec::append(page, &output);
            if page.len() >= PAGE_BYTES {
                page.shrink_to_fit();
            }
            self.len += 1;
        }
    }

    /// The results from number `from` on.
    pub fn since(&self, from: u64) -> impl Iterator<Item = Output> {
        let earlier = self.pages.partition_point(|(first, _)| *first <= from).saturating_sub(1);
        let pages = if from < self.len { &self.pages[earlier..] } else { &[] };
        let skipped = pages.first().map_or(0, |(first, _)| from - first);
        let outputs = pages.iter().flat_map(|(_, page)| codec::decode_each(page));
        outputs.skip(skipped as usize).map(|output| output.expect("it was encoded here"))
    }
}

#[test]
fn results_can_be_read_from_any_number_on() {
    let payloads: Vec<_> = (0..40).map(|n| vec![n as u8; n * n * 50]).collect();
    let mut outputs = Outputs::default();
    for payload in payloads.clone() {
        outputs.extend(vec![Output { tables: Default::default(), payload, bound: None }]);
    }
    for from in 0..=payloads.len() + 1 {
        let read = outputs.since(from as u64).map(|output| output.payload);
        assert!(read.eq(payloads.iter().skip(from).cloned()), "from {from}");
    }
}
