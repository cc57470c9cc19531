//! A first task's JSON, which a command line may be too short for.

use std::fs::File;
use std::io::Read;

use allback_protocol::limits::MAX_PAYLOAD_BYTES;
use allback_protocol::text;

/// The text itself, or that of the file whose name follows an `@`.
pub fn read(argument: &str) -> Result<String, String> {
    let Some(path) = argument.strip_prefix('@') else { return Ok(argument.into()) };
    let mut bytes = Vec::new();
    // UTF-16 takes twice the room, and the file may be endless.
    let most = 2 * MAX_PAYLOAD_BYTES + 2;
    File::open(path)
        .and_then(|file| file.take(most as u64 + 1).read_to_end(&mut bytes))
        .map_err(|error| format!("cannot read {path}: {error}"))?;
    if bytes.len() > most {
        return Err(format!("a task may have at most {MAX_PAYLOAD_BYTES} bytes"));
    }
    text::of_file(&bytes)
        .ok_or_else(|| format!("{path} is neither UTF-8, nor UTF-16 with a byte order mark"))
}

#[test]
fn a_file_is_read_however_it_was_saved_or_its_fault_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let saved = |bytes: &[u8]| {
        std::fs::write(&file, bytes).unwrap();
        read(&format!("@{}", file.path().display()))
    };
    let marked = "\u{feff}\"é\"";
    let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in ["\"é\"".as_bytes(), marked.as_bytes(), &wide] {
        assert_eq!(saved(bytes).unwrap(), "\"é\"");
    }
    assert!(saved(b"\"\xe9\"").unwrap_err().contains("UTF-8"));
    assert!(read("@/dev/zero").unwrap_err().contains("at most"));
    assert!(read("@/no/such/file").unwrap_err().contains("cannot read"));
}
