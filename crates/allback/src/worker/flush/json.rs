//! The digest of a text in JSON. Many languages write an object's fields in another order each time.

use serde::de::IgnoredAny;

use crate::hash::{hash, join};

/// Gives nothing for any other text. Numbers are compared as they are written, since reading them may round them.
pub(super) fn digest(text: &[u8]) -> Option<u64> {
    if !text.contains(&b'{') || serde_json::from_slice::<IgnoredAny>(text).is_err() {
        return None;
    }
    // Each open array or object, with what came before it in its item, and its own items so far.
    let (mut open, mut item, mut at) = (Vec::<(u8, u64, u64)>::new(), 0, 0);
    while let Some(&byte) = text.get(at) {
        match byte {
            b'[' | b'{' => open.push((byte, std::mem::take(&mut item), 0)),
            b',' | b']' | b'}' => {
                let (bracket, before, items) = open.pop()?;
                let last = std::mem::take(&mut item);
                let items =
                    if bracket == b'{' { items.wrapping_add(last) } else { join(items, last) };
                match byte {
                    b',' => open.push((bracket, before, items)),
                    _ => item = join(join(before, byte.into()), items),
                }
            }
            b'"' => {
                let start = at;
                at += 1;
                while *text.get(at)? != b'"' {
                    at += 1 + usize::from(text[at] == b'\\');
                }
                item = join(item, hash(&text[start..at]));
            }
            _ if byte.is_ascii_whitespace() => {}
            _ => item = join(item, byte.into()),
        }
        at += 1;
    }
    Some(item)
}

#[test]
fn only_the_order_of_fields_does_not_count() {
    let of = |text: &str| digest(text.as_bytes());
    let first = of(r#"{"a": [1, 2], "b\"}": {"c": 1, "d": 2}}"#);
    assert_eq!(first, of(r#"{"b\"}": {"d": 2, "c": 1}, "a": [1, 2]}"#));
    assert_ne!(first, of(r#"{"a": [2, 1], "b\"}": {"c": 1, "d": 2}}"#));
    assert_ne!(first, of(r#"{"a": [1, 2], "b\"}": {"c": 2, "d": 1}}"#));
    assert_eq!(of("{1, 2}"), None);
}
