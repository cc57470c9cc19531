//! The names that a program **mentions** in its files, its command and its first task's arguments.
//!
//! A task that lists a placeholder fails, so it can come to a folder that has stayed behind only by knowing its name.
//! The [outline](crate::outline) therefore goes into each folder that is mentioned. See journal/mentioned-folders.md.

use std::collections::HashMap;
use std::path::Path;

use memchr::{memchr, memmem};

/// A larger file is taken for data or a compiled program, in which only the paths that lead upwards count.
const MAX_SCRIPT_BYTES: usize = 256 << 10;
const MAX_PATH_BYTES: usize = 256;
const BEFORE_A_VARIABLE: [char; 3] = ['$', '{', '%'];

/// The endings of files that are for people.
const PROSE: [&str; 4] = ["md", "rst", "html", "tex"];

/// How a name is mentioned, from the weakest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Mention {
    /// Only before a slash and another name. Such a path follows a link, which is noticed.
    OnTheWay,
    /// Not at all, but a path such as `../$name` may lead there.
    Possible,
    Word,
    /// After `../`, in a script.
    Upwards,
}

#[derive(Clone, Default)]
pub(crate) struct Mentions {
    words: HashMap<String, Mention>,
    /// The starts of names that are completed at run time, as `sat` is in `sat$year`.
    stems: HashMap<String, Mention>,
    /// Whether a path such as `../$name` may lead to any name in a folder above.
    has_any_above: bool,
}

impl Mentions {
    pub fn add_file(&mut self, name: &Path, bytes: &[u8]) {
        if name.extension().is_some_and(|it| PROSE.iter().any(|end| it == *end)) {
            return;
        }
        if bytes.len() > MAX_SCRIPT_BYTES || memchr(0, bytes).is_some() {
            for at in memmem::find_iter(bytes, b"../") {
                let rest = &bytes[at..bytes.len().min(at + MAX_PATH_BYTES)];
                let len = rest.iter().position(|it| *it <= b' ').unwrap_or(rest.len());
                self.add_up_to(Mention::Word, &rest[..len]);
            }
        } else if name.extension().is_some_and(|it| it == "py") {
            // Its variables are no files.
            let may_have_a_name = |line: &&[u8]| line.iter().any(|it| b"'\"/".contains(it));
            bytes.split(|it| *it == b'\n').filter(may_have_a_name).for_each(|it| self.add(it));
        } else {
            self.add(bytes);
        }
    }

    pub fn add(&mut self, text: &[u8]) {
        self.add_up_to(Mention::Upwards, text);
    }

    /// The strongest mention of a file or folder, if a task knows each step to it from a folder that `is_above` its files.
    pub fn of_path(&self, name: &Path, is_above: impl Fn(&Path) -> bool) -> Option<Mention> {
        let own = self.of(name).filter(|it| *it > Mention::OnTheWay);
        let mut way = name.ancestors().skip(1).take_while(|it| !is_above(it)).peekable();
        match way.peek() {
            None => own.or(self.has_any_above.then_some(Mention::Possible)),
            Some(_) => own.filter(|_| way.all(|it| self.of(it).is_some())).min(Some(Mention::Word)),
        }
    }

    fn of(&self, path: &Path) -> Option<Mention> {
        let name = path.file_name()?.to_string_lossy();
        let mut parts = name.split(is_between_words).filter(|it| !it.is_empty());
        let first = parts.next().and_then(|it| self.words.get(it));
        let whole = first.filter(|_| parts.all(|it| self.words.contains_key(it)));
        whole.max(self.stems.get(stem(&name))).copied()
    }

    fn add_up_to(&mut self, strongest: Mention, text: &[u8]) {
        let (text, mut at) = (String::from_utf8_lossy(text), 0);
        for piece in text.split_inclusive(is_between_words) {
            let word = piece.trim_end_matches(is_between_words);
            let (before, after) = (&text[..at], &piece[word.len()..]);
            at += piece.len();
            let mention = match before.strip_suffix('/') {
                Some(folder) if folder.ends_with("..") => strongest,
                Some(_) => Mention::Word,
                // Data has millions of numbers.
                None if stem(word).is_empty() => continue,
                None => Mention::Word,
            };
            match after {
                "/" if text[at..].starts_with(BEFORE_A_VARIABLE) => {
                    self.has_any_above |= word == "..";
                    note(&mut self.words, word, mention)
                }
                "/" => note(&mut self.words, word, Mention::OnTheWay),
                _ if after.starts_with(BEFORE_A_VARIABLE) && !stem(word).is_empty() => {
                    note(&mut self.stems, stem(word), mention.min(Mention::Word))
                }
                _ => note(&mut self.words, word, mention),
            }
        }
    }
}

fn note(all: &mut HashMap<String, Mention>, word: &str, mention: Mention) {
    match all.get_mut(word) {
        Some(known) => *known = mention.max(*known),
        None => _ = all.insert(word.into(), mention),
    }
}

fn is_between_words(sign: char) -> bool {
    !(sign.is_alphanumeric() || matches!(sign, '.' | '_' | '-'))
}

/// Without the number that it ends in.
fn stem(name: &str) -> &str {
    name.trim_end_matches(|it: char| !it.is_alphabetic())
}
