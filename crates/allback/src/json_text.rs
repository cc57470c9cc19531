//! What only the text of some JSON shows, since serde would refuse or round it.

/// The integers in sound JSON that do not fit in 64 bits.
pub fn wide_integers(json: &[u8]) -> impl Iterator<Item = &str> {
    let integers = bare_words(json).filter(|word| is_integer(word)).flat_map(str::from_utf8);
    integers.filter(|word| word.parse::<u64>().is_err() && word.parse::<i64>().is_err())
}

/// The numbers and keywords in sound JSON.
fn bare_words(json: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut is_quoted = quoting();
    json.split(move |&byte| {
        is_quoted(byte) || !(byte.is_ascii_alphanumeric() || b"+-.".contains(&byte))
    })
}

/// How many arrays and objects it has one in the other.
pub fn levels(json: &[u8]) -> usize {
    let (mut is_quoted, mut level) = (quoting(), 0_usize);
    let level_after = |byte: &u8| {
        level =
            (level + usize::from(b"[{".contains(byte))).saturating_sub(b"]}".contains(byte).into());
        level
    };
    json.iter().filter(|&&byte| !is_quoted(byte)).map(level_after).max().unwrap_or(0)
}

/// Is given each byte of some JSON in turn, and says whether that is in a string.
fn quoting() -> impl FnMut(u8) -> bool {
    let (mut is_quoted, mut is_escaped) = (false, false);
    move |byte| {
        is_quoted ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_quoted
    }
}

/// Whether it has only digits, after any sign.
pub fn is_integer(word: &[u8]) -> bool {
    let ([b'+' | b'-', digits @ ..] | digits) = word;
    !digits.is_empty() && digits.iter().all(u8::is_ascii_digit)
}
