//! Reads what users write, and makes it safe to show on a terminal.
//!
//! With a control character it could clear the screen, and with a newline forge a line of allback's own.

use std::fmt::Display;

/// In JSON a line can end only between two values, and a prover's task is one line.
pub fn json_on_one_line(json: &[u8]) -> Vec<u8> {
    json.iter().map(|&byte| if b"\r\n".contains(&byte) { b' ' } else { byte }).collect()
}

/// The text of a file as an editor saves it: in UTF-8, or with a byte order mark in that or UTF-16.
pub fn of_file(bytes: &[u8]) -> Option<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    (!is_malformed).then(|| text.into())
}

/// Spells out the control characters in a text, as JSON does, but for newlines and tabs.
pub fn printable(text: impl Display) -> String {
    let mut shown = String::new();
    for c in text.to_string().chars() {
        match c.is_control() && !matches!(c, '\n' | '\t') {
            true => shown += &format!("\\u{:04x}", c as u32),
            false => shown.push(c),
        }
    }
    shown
}

/// The same for a name, which must stay on its line.
pub fn one_line(text: impl Display) -> String {
    printable(text).replace('\n', "\\n")
}

/// The same for an error, of which only the first line may begin at the margin.
pub fn indented(text: impl Display) -> String {
    printable(text).replace("\n  ", "\n").replace('\n', "\n  ")
}
