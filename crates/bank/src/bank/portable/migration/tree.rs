//! A MessagePack value that is taken apart only where somebody looks.
//!
//! A state may have millions of tasks. As a full tree, such as that of the crate `rmpv`, each would take
//! kilobytes, and a bank that was stopped with a large frontier could not start again.

use std::io::{self, Read, Write};

use bytes::Bytes;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::super::{invalid, read, write};

/// A struct is a map from the names of its fields. A variant is its name, or a map from that to its contents.
pub(in crate::bank) enum Tree {
    Closed(Bytes),
    List(Vec<Tree>),
    Map(Vec<(Tree, Tree)>),
}

impl Tree {
    /// Reads one value, and nothing of what follows it.
    pub fn read(source: &mut dyn Read) -> io::Result<Tree> {
        let mut bytes = Vec::new();
        copy_value(source, &mut bytes)?;
        Ok(Tree::Closed(bytes.into()))
    }

    pub fn of(value: &impl Serialize) -> io::Result<Tree> {
        let mut bytes = Vec::new();
        write(&mut bytes, value)?;
        Ok(Tree::Closed(bytes.into()))
    }

    pub fn parse<T: DeserializeOwned>(&self) -> io::Result<T> {
        if let Tree::Closed(bytes) = self {
            return read(&mut &bytes[..]);
        }
        let mut bytes = Vec::new();
        self.append_to(&mut bytes)?;
        read(&mut &bytes[..])
    }

    /// Whether it is `None`.
    pub fn is_nil(&self) -> bool {
        matches!(self, Tree::Closed(bytes) if rmp::decode::read_nil(&mut &bytes[..]).is_ok())
    }

    /// Puts it together again, which frees the memory that its parts take.
    pub fn close(&mut self) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.append_to(&mut bytes)?;
        *self = Tree::Closed(bytes.into_boxed_slice().into());
        Ok(())
    }

    /// The items of a list or tuple.
    pub fn items(&mut self) -> io::Result<&mut Vec<Tree>> {
        if let Tree::Closed(bytes) = self {
            let mut rest = &bytes[..];
            let len = rmp::decode::read_array_len(&mut rest).map_err(invalid)?;
            let items: io::Result<_> = (0..len).map(|_| split_off(bytes, &mut rest)).collect();
            *self = Tree::List(items?);
        }
        if let Tree::List(items) = self { Ok(items) } else { Err(invalid("it lacks a list")) }
    }

    /// The keys and values of a map or struct.
    pub fn entries(&mut self) -> io::Result<&mut Vec<(Tree, Tree)>> {
        if let Tree::Closed(bytes) = self {
            let mut rest = &bytes[..];
            let len = rmp::decode::read_map_len(&mut rest).map_err(invalid)?;
            let entry = |_| Ok((split_off(bytes, &mut rest)?, split_off(bytes, &mut rest)?));
            *self = Tree::Map((0..len).map(entry).collect::<io::Result<_>>()?);
        }
        if let Tree::Map(entries) = self { Ok(entries) } else { Err(invalid("it lacks a map")) }
    }

    /// The field at a path such as `shared.graphs`.
    pub fn at(&mut self, path: &str) -> io::Result<&mut Tree> {
        path.split('.').try_fold(self, |tree, name| {
            let index = tree.find(name)?.ok_or_else(|| invalid(format!("it lacks `{path}`")))?;
            Ok(&mut tree.entries()?[index].1)
        })
    }

    /// Takes out a field. Not every build that wrote a format had those that have a default.
    pub fn remove(&mut self, name: &str) -> io::Result<Option<Tree>> {
        let Some(index) = self.find(name)? else { return Ok(None) };
        Ok(Some(self.entries()?.remove(index).1))
    }

    /// Takes out a field that must be there.
    pub fn take(&mut self, name: &str) -> io::Result<Tree> {
        self.remove(name)?.ok_or_else(|| invalid(format!("it lacks `{name}`")))
    }

    /// Adds a field, or replaces it.
    pub fn set(&mut self, name: &str, value: Tree) -> io::Result<()> {
        self.remove(name)?;
        self.entries()?.push((Tree::of(&name)?, value));
        Ok(())
    }

    fn find(&mut self, name: &str) -> io::Result<Option<usize>> {
        let is_named = |key: &Tree| key.parse::<String>().is_ok_and(|key| key == name);
        Ok(self.entries()?.iter().position(|(key, _)| is_named(key)))
    }

    /// Writes it as one value.
    pub fn append_to(&self, bytes: &mut impl Write) -> io::Result<()> {
        match self {
            Tree::Closed(value) => bytes.write_all(value)?,
            Tree::List(items) => {
                rmp::encode::write_array_len(bytes, items.len() as u32)?;
                items.iter().try_for_each(|item| item.append_to(bytes))?;
            }
            Tree::Map(entries) => {
                rmp::encode::write_map_len(bytes, entries.len() as u32)?;
                let mut all = entries.iter().flat_map(|(key, value)| [key, value]);
                all.try_for_each(|tree| tree.append_to(bytes))?;
            }
        }
        Ok(())
    }
}

/// Takes the first value off `rest`, which is a part of `whole`.
fn split_off(whole: &Bytes, rest: &mut &[u8]) -> io::Result<Tree> {
    let start = whole.len() - rest.len();
    IgnoredAny::deserialize(&mut rmp_serde::Deserializer::new(&mut *rest)).map_err(invalid)?;
    Ok(Tree::Closed(whole.slice(start..whole.len() - rest.len())))
}

/// Copies one value, and reads nothing of what follows it.
pub(super) fn copy_value(source: &mut dyn Read, sink: &mut dyn Write) -> io::Result<()> {
    let mut copying = rmp_serde::Deserializer::new(Copying(source, sink));
    IgnoredAny::deserialize(&mut copying).map(drop).map_err(invalid)
}

/// Writes out all that is read through it.
struct Copying<'a>(&'a mut dyn Read, &'a mut dyn Write);

impl Read for Copying<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.0.read(buffer)?;
        self.1.write_all(&buffer[..len]).map(|()| len)
    }
}

#[test]
fn an_edit_changes_one_place_and_reading_stops_after_one_value() -> io::Result<()> {
    use std::collections::BTreeMap;

    type Inner = BTreeMap<(u8, u8), u128>;
    let inner = Inner::from([((1, 2), u128::MAX)]);
    let mut bytes = Vec::new();
    write(&mut bytes, &BTreeMap::from([("a", BTreeMap::from([("old", [&inner, &inner])]))]))?;
    write(&mut bytes, &7)?;

    let mut source = &bytes[..];
    let mut tree = Tree::read(&mut source)?;
    assert_eq!(read::<u8>(&mut source)?, 7);
    tree.at("a.old")?.items()?.pop();
    let list = tree.at("a")?.take("old")?;
    tree.at("a")?.set("new", list)?;
    assert!(tree.at("a.old").is_err() && tree.at("a.new")?.entries().is_err());
    let edited: BTreeMap<String, BTreeMap<String, Vec<Inner>>> = tree.parse()?;
    assert_eq!(edited["a"], BTreeMap::from([("new".into(), vec![inner])]));
    Ok(())
}
