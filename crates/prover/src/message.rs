//! The lines that a prover writes: words, and for some a free text after ` : `.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::str::FromStr;
use std::time::Duration;

use allback::json_text::{is_integer, levels, wide_integers};
use allback::limits::{Limit, MAX_NAME_BYTES, MAX_RESULT_LEVELS};
use allback::{Place, Role, Score};

use crate::output::Body;

#[derive(Debug, PartialEq)]
pub(crate) enum Message<'a> {
    Spawn(Child<'a>),
    Once(Vec<u8>, Child<'a>),
    Scope(Child<'a>),
    Limit(Duration, Child<'a>),
    OnFailure(Child<'a>),
    Checkpoint(Child<'a>),
    Draining,
    Wait {
        key: Vec<u8>,
        role: Role,
        goal: Child<'a>,
    },
    End,
    Cancel,
    Results,
    Unresolved,
    Outcome,
    Flush(u64),
    Map(usize),
    Read {
        table: usize,
        offset: u64,
        len: u64,
    },
    /// With the tables that it contains.
    Put(u64, Vec<usize>),
    PutFile(&'a [u8], Vec<usize>),
    Object(String, Child<'a>),
    References(usize),
    About(usize),
    Keep(Vec<usize>),
    Drop(usize),
    Unmap(usize),
    Where,
    Emit(Given),
    Offer {
        is_max: bool,
        name: Cow<'a, str>,
        score: Score,
        result: Given,
    },
    Best(Cow<'a, str>),
    Add(Cow<'a, str>, u64),
    Max(Cow<'a, str>, u64),
    Excuse,
    Done,
    Error(String),
}

#[derive(Debug, PartialEq)]
pub(crate) struct Child<'a> {
    pub name: &'a str,
    pub tables: Vec<usize>,
    pub priority: f64,
    pub place: Place,
    pub slots: u32,
    pub sticky_key: Option<u64>,
    pub pool: Option<&'a str>,
    pub arguments: &'a [u8],
}

/// A result, with the tables that it keeps.
pub(crate) type Given = (Body, Vec<usize>);

const ESCAPE: char = '\x1b';
const UPGRADE: &str = "version 1 of the protocol is no longer spoken. To upgrade, greet with `allback 2`, read \
    each task as `task N TYPE TABLES : ARGUMENTS`, start every line about it with that N, and say no `begin`";

/// What is wrong with a line.
pub(crate) type Problem = String;

/// The names of a prover's task types, each with its version, which may be empty.
pub(crate) type Types = BTreeMap<String, String>;

/// The task types in a prover's first line.
pub(crate) fn parse_greeting(line: &[u8]) -> Result<Types, Problem> {
    match &split(line)?.0[..] {
        ["allback", "2", types @ ..] if !types.is_empty() => {
            let types = types.iter().map(|word| word.split_once('@').unwrap_or((word, "")));
            types.map(|(word, version)| Ok((name(word)?.into(), version.into()))).collect()
        }
        ["allback", "1", ..] => Err(UPGRADE.into()),
        _ => Err("its first line must be `allback 2` and the names of its task types".into()),
    }
}

/// Errs unless a line that lacks the `prefix` of the running task can be passed over as another task's.
pub(crate) fn ensure_harmless(line: &[u8], prefix: &str) -> Result<(), Problem> {
    let digits = line.iter().take_while(|it| it.is_ascii_digit()).count();
    let Some(message) = line[digits..].strip_prefix(b" ").filter(|_| digits > 0) else {
        return Err(
            "that is no message: it lacks its task's number; logs belong on standard error".into(),
        );
    };
    // If another task's line lacked its end, a child of this one would be passed over with it.
    if line.windows(prefix.len()).any(|it| it == prefix.as_bytes()) {
        return Err("that mixes the lines of two tasks".into());
    }
    match parse(message)?.is_question() {
        // Whoever asked would take a line that is meant for this task as its answer.
        true => Err("only the running task may ask".into()),
        false => Ok(()),
    }
}

impl Message<'_> {
    /// Whether the worker answers it.
    fn is_question(&self) -> bool {
        use Message::*;
        matches!(self, Results | Unresolved | Outcome | Flush(_) | Where | Best(_))
            || matches!(self, Map(_) | Read { .. } | References(_) | About(_))
            || matches!(self, Put(..) | PutFile(..) | Object(..) | Checkpoint(_) | Draining)
    }
}

pub(crate) fn parse(line: &[u8]) -> Result<Message<'_>, Problem> {
    let (words, text) = split(line)?;
    Ok(match words[..] {
        ["spawn", name, ref options @ ..] => Message::Spawn(child(name, options, text)?),
        ["once", key, name, ref options @ ..] => {
            Message::Once(bytes_of(key), child(name, options, text)?)
        }
        ["scope", name, ref options @ ..] => Message::Scope(child(name, options, text)?),
        ["limit", time, name, ref options @ ..] => {
            Message::Limit(seconds(time)?, child(name, options, text)?)
        }
        ["on_failure", name, ref options @ ..] => Message::OnFailure(child(name, options, text)?),
        ["checkpoint", name, ref options @ ..] => {
            Message::Checkpoint(tables(options).and(child(name, options, text))?)
        }
        ["draining"] => Message::Draining,
        ["wait", key, name, ref options @ ..] => wait(key, name, options, text)?,
        ["unresolved"] => Message::Unresolved,
        ["outcome"] => Message::Outcome,
        ["end"] => Message::End,
        ["cancel"] => Message::Cancel,
        ["results"] => Message::Results,
        ["emit", ref options @ ..] => Message::Emit(given(options, text)?),
        ["offer", sense @ ("min" | "max"), bound, score, ref options @ ..] => Message::Offer {
            is_max: sense == "max",
            name: free_name(bound)?,
            score: match is_integer(score.as_bytes()) {
                true => Score::Int(number(score)?),
                false => Score::Float(number(score)?),
            },
            result: given(options, text)?,
        },
        ["best", bound] => Message::Best(free_name(bound)?),
        ["flush", name] => Message::Flush(number(name)?),
        ["map", table] => Message::Map(number(table)?),
        ["read", table, offset, len] => {
            Message::Read { table: number(table)?, offset: number(offset)?, len: number(len)? }
        }
        ["put", "file", ref options @ ..] => Message::PutFile(path(text)?, tables(options)?),
        ["put", len, ref options @ ..] => Message::Put(number(len)?, tables(options)?),
        ["object", location, name, ref options @ ..] => {
            let location = unescape(unless_empty(location)).into();
            Message::Object(location, child(name, options, text)?)
        }
        ["references", table] => Message::References(number(table)?),
        ["about", table] => Message::About(number(table)?),
        ["keep", list] => Message::Keep(numbers(list)?),
        ["drop", table] => Message::Drop(number(table)?),
        ["unmap", table] => Message::Unmap(number(table)?),
        ["where"] => Message::Where,
        ["add", counter, amount] => Message::Add(free_name(counter)?, number(amount)?),
        ["max", counter, value] => Message::Max(free_name(counter)?, number(value)?),
        ["excuse"] => Message::Excuse,
        ["done"] => Message::Done,
        ["error"] => Message::Error(unescape(&String::from_utf8_lossy(text)).into()),
        _ => return Err("that is no message; logs belong on standard error".into()),
    })
}

fn child<'a>(
    word: &'a str,
    options: &[&'a str],
    arguments: &'a [u8],
) -> Result<Child<'a>, Problem> {
    let (mut tables, mut priority, mut place, mut slots) = (Vec::new(), 0.0, Place::Anywhere, 1);
    let (mut is_sticky, mut pool) = (false, None);
    for option in options {
        match option.split_once('=') {
            Some(("tables", list)) => tables = numbers(list)?,
            Some(("pool", word)) => pool = Some(word),
            None if *option == "sticky" => is_sticky = true,
            Some(("priority", word)) => priority = number(word)?,
            Some(("slots", word)) => slots = number(word)?,
            Some(("key", word)) => place = Place::Key(number(word)?),
            _ => return Err(format!("there is no option `{option}`")),
        }
    }
    let sticky_key = match place {
        _ if !is_sticky => None,
        Place::Key(key) => Some(key),
        _ => return Err("a task that is `sticky` needs a `key=`".into()),
    };
    Ok(Child { name: name(word)?, tables, priority, place, slots, sticky_key, pool, arguments })
}

fn wait<'a>(
    key: &'a str,
    name: &'a str,
    options: &[&'a str],
    arguments: &'a [u8],
) -> Result<Message<'a>, Problem> {
    let (mut role, mut others) = (Role::Plain, Vec::new());
    for &option in options {
        match option {
            "role=alternative" => role = Role::Alternative,
            "role=premise" => role = Role::Premise,
            _ => others.push(option),
        }
    }
    let goal = child(name, &others, arguments)?;
    if goal.place != Place::Anywhere {
        return Err("a shared goal has no other key than its own".into());
    }
    Ok(Message::Wait { key: bytes_of(key), role, goal })
}

fn split(line: &[u8]) -> Result<(Vec<&str>, &[u8]), Problem> {
    // Each of these must go on with a word of the prover's choice, so a colon there is part of that.
    let starts = ["once ", "wait ", "object ", "add ", "max ", "best ", "offer min ", "offer max "];
    let start = starts.iter().find(|it| line.starts_with(it.as_bytes())).map_or(0, |it| it.len());
    let (words, text) = match (start..line.len()).find(|&at| line[at..].starts_with(b" :")) {
        Some(at) => (&line[..at], &line[at + 2..]),
        None => (line, &[][..]),
    };
    let words = str::from_utf8(words).map_err(|_| "words must be UTF-8")?;
    Ok((words.split_ascii_whitespace().collect(), text.strip_prefix(b" ").unwrap_or(text)))
}

fn name(word: &str) -> Result<&str, Problem> {
    match word.len() {
        ..=MAX_NAME_BYTES => Ok(word),
        _ => Err(format!("a name has at most {MAX_NAME_BYTES} bytes")),
    }
}

/// The name of a counter or a bound.
fn free_name(word: &str) -> Result<Cow<'_, str>, Problem> {
    let text = unescape(word);
    name(&text)?;
    Ok(text)
}

/// The escape character and two hex digits stand for a character that would end a word or a line.
fn unescape(text: &str) -> Cow<'_, str> {
    let Some((start, rest)) = text.split_once(ESCAPE) else { return text.into() };
    let pieces = rest.split(ESCAPE).map(|piece| {
        match piece.get(..2).and_then(|digits| u8::from_str_radix(digits, 16).ok()) {
            Some(code) => format!("{}{}", char::from(code), &piece[2..]),
            None => format!("{ESCAPE}{piece}"),
        }
    });
    (start.to_owned() + &pieces.collect::<String>()).into()
}

/// What a tag or a statement stands for.
fn bytes_of(word: &str) -> Vec<u8> {
    unescape_bytes(unless_empty(word).as_bytes())
}

/// The escape character alone is the empty word.
fn unless_empty(word: &str) -> &str {
    if word.as_bytes() == [ESCAPE as u8] { "" } else { word }
}

/// A path that the worker is to open.
fn path(text: &[u8]) -> Result<&[u8], Problem> {
    let own = ["/dev/fd/", "/dev/std", "/proc/self/", "/proc/thread-self/"];
    match own.iter().any(|it| text.starts_with(it.as_bytes())) {
        true => Err("to the worker that path means a file of its own: use /proc/PID/fd/N".into()),
        false => Ok(text),
    }
}

/// Like [`unescape`], but the digits stand for any byte.
fn unescape_bytes(mut text: &[u8]) -> Vec<u8> {
    let digit = |byte: &u8| char::from(*byte).to_digit(16);
    let mut bytes = Vec::with_capacity(text.len());
    while let [first, rest @ ..] = text {
        text = rest;
        if let [high, low, rest @ ..] = rest
            && *first == ESCAPE as u8
            && let (Some(high), Some(low)) = (digit(high), digit(low))
        {
            bytes.push((high * 16 + low) as u8);
            text = rest;
        } else {
            bytes.push(*first);
        }
    }
    bytes
}

/// Makes a free text of any bytes.
pub(crate) fn escape(bytes: &[u8]) -> Vec<u8> {
    let mut text = Vec::with_capacity(bytes.len());
    for &byte in bytes {
        match byte {
            b'\n' | b'\x1b' => text.extend(format!("{ESCAPE}{byte:02x}").bytes()),
            _ => text.push(byte),
        }
    }
    text
}

fn number<N: FromStr>(word: &str) -> Result<N, Problem> {
    word.parse().map_err(|_| format!("`{word}` is not a number in range"))
}

fn seconds(word: &str) -> Result<Duration, Problem> {
    match number(word)? {
        seconds @ 0.0.. => Ok(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)),
        _ => Err(format!("`{word}` is not a number of seconds")),
    }
}

fn given(options: &[&str], text: &[u8]) -> Result<Given, Problem> {
    Ok(match options {
        ["pickle", options @ ..] => (Body::Pickle(unescape_bytes(text)), tables(options)?),
        _ => (Body::Plain(json(text)?), tables(options)?),
    })
}

/// The tables in a result, or in a new table.
fn tables(options: &[&str]) -> Result<Vec<usize>, Problem> {
    match options {
        [] => Ok(Vec::new()),
        [option] if let Some(list) = option.strip_prefix("tables=") => numbers(list),
        _ => Err("there is no option here but `tables`".into()),
    }
}

fn numbers(list: &str) -> Result<Vec<usize>, Problem> {
    list.split_terminator(',').map(number).collect()
}

fn json(text: &[u8]) -> Result<ciborium::Value, Problem> {
    if levels(text) > MAX_RESULT_LEVELS {
        return Err(format!("that would be {}", Limit::ResultLevels));
    }
    let mut reader = serde_json::Deserializer::from_slice(text);
    // Its own limit is half of ours.
    reader.disable_recursion_limit();
    let value =
        serde::Deserialize::deserialize(&mut reader).and_then(|value| reader.end().map(|()| value));
    let value = value.map_err(|error| format!("a result must be JSON: {error}"))?;
    // Serde has rounded any that is too large to a float.
    match wide_integers(text).next() {
        Some(_) => Err("an integer in a result must fit in 64 bits: make it a string".into()),
        None => Ok(value),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_may_be_as_deep_as_in_any_language() {
        let nested = |levels| format!(r#"{}"\"[{{"{}"#, "[".repeat(levels), "]".repeat(levels));
        json(nested(MAX_RESULT_LEVELS).as_bytes()).unwrap();
        for levels in [MAX_RESULT_LEVELS + 1, 1_000_000] {
            assert!(json(nested(levels).as_bytes()).unwrap_err().contains("over the limit"));
        }
        assert!(json(b"[] 1").is_err());
    }

    #[test]
    fn a_path_that_would_be_the_workers_own_descriptor_is_refused() {
        for line in
            ["put file : /dev/fd/10", "put file : /proc/self/fd/3", "put file : /dev/stderr"]
        {
            assert!(
                parse(line.as_bytes()).is_err_and(|it| it.contains("/proc/PID/fd/N")),
                "{line}"
            );
        }
        assert!(parse(b"put file : /proc/77/fd/10").is_ok());
    }

    #[test]
    fn an_escape_in_a_location_stands_for_a_character() {
        let Ok(Message::Object(location, _)) = parse(b"object caf\x1be9\x1b20a sweep") else {
            panic!("that is an object")
        };
        assert_eq!(location, "café a");
    }

    #[test]
    fn arguments_are_passed_on_untouched() {
        let child = Child {
            name: "goal",
            tables: vec![2, 0],
            priority: -3.5,
            place: Place::Key(7),
            slots: 1,
            sticky_key: None,
            pool: None,
            arguments: b" a : \xff ",
        };
        assert_eq!(
            parse(b"spawn goal tables=2,0 key=7 priority=-3.5 :  a : \xff "),
            Ok(Message::Spawn(child))
        );
    }

    #[test]
    fn an_integer_is_never_rounded() {
        for line in [
            "emit : 18446744073709551616",
            r#"emit : {"a\\\\":[1,-9223372036854775809]}"#,
            "offer max most 9223372036854775808 : null",
            "offer min least 1 : [100000000000000000000]",
        ] {
            assert!(parse(line.as_bytes()).is_err(), "{line}");
        }
        for line in [
            "emit : [18446744073709551615, -9223372036854775808, 1e30, 0.100000000000000000000001]",
            r#"emit : "\" 18446744073709551616""#,
            "offer max most 9223372036854775808.0 : 100000000000000000000.5",
        ] {
            assert!(parse(line.as_bytes()).is_ok(), "{line}");
        }
    }

    #[test]
    fn only_a_whole_statement_of_another_task_is_passed_over() {
        let is_harmless = |line: &str| ensure_harmless(line.as_bytes(), "102 ").is_ok();
        assert!(["101 done", "101 spawn a : 102", "7 error : late"].into_iter().all(is_harmless));
        for line in
            ["done", " done", "101 spawn a : 102 spawn b :", "1102 done", "101 put 3", "5 6"]
        {
            assert!(!is_harmless(line), "{line}");
        }
    }

    #[test]
    fn anything_else_is_refused() {
        let long = format!("add {} 1", "x".repeat(257));
        let lines = [
            "",
            "c solving",
            "spawn",
            "spawn a b",
            "map -1",
            "emit : {",
            "done 1",
            "limit 1",
            "limit -1 a",
            "limit nan a",
            &long,
        ];
        let waits = ["wait goal", "wait 1 goal role=best", "wait 1 goal key=2"];
        for line in lines.into_iter().chain(waits) {
            assert!(parse(line.as_bytes()).is_err(), "{line}");
        }
        for line in ["allback 2", "allback 1 goal", "allback 3 goal", "hello"] {
            assert!(parse_greeting(line.as_bytes()).is_err(), "{line}");
        }
    }
}

#[test]
fn a_tag_or_a_name_may_begin_with_a_colon() {
    let Ok(Message::Once(tag, child)) = parse(b"once :named idle :\"a :b\"") else { panic!() };
    assert_eq!((&tag[..], child.name, child.arguments), (&b":named"[..], "idle", &b"\"a :b\""[..]));
    assert!(matches!(parse(b"add :steps 1"), Ok(Message::Add(name, 1)) if name == ":steps"));
    for line in ["wait :p prove : 0", "offer min :cost 3 : 0", "best :cost", "once p idle :0"] {
        assert!(parse(line.as_bytes()).is_ok(), "{line}");
    }
}
