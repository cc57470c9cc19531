//! The bytes of a bank's state: where they are kept, whose they are, and whether the replicas agree on them.

pub(crate) mod blobs;
pub(crate) mod checksum;
pub(crate) mod crc;
pub(crate) mod parts;
pub(crate) mod usage;
