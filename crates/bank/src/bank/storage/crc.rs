//! Extends a running checksum.

/// The checksum of what `checksum` covers, followed by `bytes`.
pub(crate) fn extend(checksum: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(bytes);
    hasher.finalize()
}
