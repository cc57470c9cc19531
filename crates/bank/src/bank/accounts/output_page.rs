//! Encoded results with a checksum of their own.
//!
//! They may rest in memory for days, where no entry reads them. So the replicas' [checksum](crate::bank::storage::checksum) cannot
//! see a bit that flips there, and each use checks them instead: a read, a snapshot, and the move to a file.

use allback_protocol::codec;
use allback_protocol::encoded::Encoded;
use allback_protocol::task::Output;
use serde::{Deserialize, Serialize, Serializer};

/// A page this large takes no more results. A reader decodes up to one page in vain.
const PAGE_BYTES: usize = 64 << 10;

#[derive(Debug, Default, Deserialize)]
#[serde(from = "Encoded<Output>")]
pub(crate) struct OutputPage {
    bytes: Encoded<Output>,
    checksum: u32,
}

impl OutputPage {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= PAGE_BYTES
    }

    pub fn checksum(&self) -> u32 {
        self.checksum
    }

    pub fn push(&mut self, output: &Output) {
        let start = self.len();
        codec::append(&mut self.bytes, output);
        self.checksum = crate::bank::storage::crc::extend(self.checksum, &self.bytes[start..]);
        if self.is_full() {
            self.bytes.shrink_to_fit();
        }
    }

    pub fn read(&self) -> &Encoded<Output> {
        check(&self.bytes, self.checksum);
        &self.bytes
    }
}

/// Ends this replica unless `page` is as it was made. Another then leads, and this one starts again from its folder.
pub(crate) fn check(page: &[u8], checksum: u32) {
    assert!(crc32fast::hash(page) == checksum, "bad memory has changed a job's results here");
}

impl From<Encoded<Output>> for OutputPage {
    fn from(bytes: Encoded<Output>) -> Self {
        OutputPage { checksum: crc32fast::hash(&bytes), bytes }
    }
}

impl Serialize for OutputPage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.read().serialize(serializer)
    }
}

#[test]
fn a_page_with_a_flipped_bit_is_neither_read_nor_saved() {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    let output =
        Output { tables: Default::default(), payload: b"provable: 1".to_vec(), bound: None };
    let mut page = OutputPage::default();
    page.push(&output);
    let mut page: OutputPage = codec::decode(&codec::encode(&page)).unwrap();
    page.push(&output);
    assert_eq!(codec::decode_each::<Output>(page.read()).count(), 2);

    page.bytes[5] ^= 1;
    page.push(&output);
    assert!(catch_unwind(AssertUnwindSafe(|| page.read().len())).is_err());
    assert!(catch_unwind(AssertUnwindSafe(|| codec::encode(&page))).is_err());
}
