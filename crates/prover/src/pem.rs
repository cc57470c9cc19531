//! Knows a private key in PEM, whatever its file's name.

use memchr::{memchr, memmem};

const BEGIN: &[u8] = b"-----BEGIN ";
const LABELS_END: &[u8] = b"PRIVATE KEY-----";
/// A body with a shorter run of base64 only stands for a key, as `...` does in a manual.
const LEAST_RUN: usize = 12;

/// Whether it is a file in PEM with a private key, or any text that has a whole one, as in JSON.
pub fn is_private_key(bytes: &[u8]) -> bool {
    let mut keys = memmem::find_iter(bytes, BEGIN).filter_map(|at| after_label(&bytes[at..]));
    keys.any(|body| is_pem(bytes) || is_whole(body) && memchr(0, bytes).is_none())
}

pub(crate) fn is_pem(bytes: &[u8]) -> bool {
    bytes.trim_ascii_start().starts_with(BEGIN)
}

pub(crate) fn is_base64(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"+/=".contains(byte)
}

/// What follows the first line, if that is a private key's.
fn after_label(block: &[u8]) -> Option<&[u8]> {
    let rest = &block[BEGIN.len()..];
    let label = rest.iter().take_while(|it| it.is_ascii_uppercase() || **it == b' ').count();
    let (line, body) = rest.split_at_checked(label + "-----".len())?;
    line.ends_with(LABELS_END).then_some(body)
}

fn is_whole(rest: &[u8]) -> bool {
    // Lines may be escaped, and an encrypted key has headers.
    let may_be_in_key = |it: &u8| is_base64(it) || b" \t\r\n\\:,-\"".contains(it);
    let text = &rest[..rest.iter().take_while(|it| may_be_in_key(it)).count()];
    memmem::find(text, b"-----END ")
        .is_some_and(|end| text[..end].split(|it| !is_base64(it)).any(|run| run.len() >= LEAST_RUN))
}

#[test]
fn a_key_is_known_anywhere_in_a_text_but_a_mention_of_one_is_not() {
    let key =
        |body| format!("-----BEGIN EC PRIVATE KEY-----\n{body}\n-----END EC PRIVATE KEY-----");
    let keys = [
        format!("Bag Attributes\n  localKeyID: 01\n{}", key("MIIEvQIBADAN")),
        key("MIIEvQIBADAN") + "\n\0",
        serde_json::json!({ "private_key": key("MIIEvQIBADAN") }).to_string(),
        format!(
            "{}{}",
            "# a chain\n".repeat(10_000),
            key("Proc-Type: 4,ENCRYPTED\n\nMIIEvQIBADAN")
        ),
    ];
    assert_eq!(keys.map(|it| is_private_key(it.as_bytes())), [true; 4]);
    let others = [
        format!("It looks like this:\n{}", key("...")),
        "grep -e '-----BEGIN PRIVATE KEY-----' -e '-----END PRIVATE KEY-----'".into(),
        key("MIIEvQIBADAN").replace("PRIVATE", "PUBLIC"),
    ];
    assert_eq!(others.map(|it| is_private_key(it.as_bytes())), [false; 3]);
}
