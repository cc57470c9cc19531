//! The protocol's version, which is a hash of the encodings.

/// Nodes talk only to nodes with the same version. It is a hash of the definitions of all types that they send each
/// other, which `tests/encodings.rs` keeps true. The top bit sets it apart from the numbers of earlier releases.
pub const VERSION: u32 = hash(include_bytes!("encodings.txt")) | 1 << 31;

/// FNV-1a, without the carriage returns that a checkout may have added.
const fn hash(mut bytes: &[u8]) -> u32 {
    let mut hash: u32 = 0x811c_9dc5;
    while let [byte, rest @ ..] = bytes {
        if *byte != b'\r' {
            hash = (hash ^ *byte as u32).wrapping_mul(0x0100_0193);
        }
        bytes = rest;
    }
    hash
}
