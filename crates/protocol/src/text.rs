//! Makes what a client or a task has written safe to show on a terminal.
//!
//! With a control character it could clear the screen, and with a newline forge a line of allback's own.

use std::fmt::Display;

/// In JSON a line can end only between two values, and a prover's task is one line.
pub fn json_on_one_line(json: &[u8]) -> Vec<u8> {
    json.iter().map(|&byte| if b"\r\n".contains(&byte) { b' ' } else { byte }).collect()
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
