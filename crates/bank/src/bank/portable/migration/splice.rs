//! Edits one field of a value as that is read.
//!
//! With the names of its fields a state is several times its size, so a replica may have no room for a whole [`Tree`].

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::thread;

use serde::de::DeserializeOwned;

use super::super::{invalid, read as parse};
use super::tree::{Tree, copy_value};

const BUFFER_BYTES: usize = 64 << 10;

/// Reads one value. `edit` is shown a tree of it that has only the field at `path`.
pub(super) fn read<T: DeserializeOwned + Send>(
    source: &mut dyn Read,
    path: &[&str],
    edit: impl Fn(&mut Tree) -> io::Result<()>,
) -> io::Result<T> {
    let edit = |field: Tree| {
        let mut tree = field;
        for name in path.iter().rev() {
            tree = Tree::Map(vec![(Tree::of(name)?, tree)]);
        }
        edit(&mut tree)?;
        path.iter().try_fold(tree, |mut tree, name| tree.take(name))
    };
    let (outlet, inlet) = io::pipe()?;
    thread::scope(|scope| {
        let parser = scope.spawn(|| {
            let mut outlet = BufReader::with_capacity(BUFFER_BYTES, outlet);
            let parsed = parse(&mut outlet);
            // A broken pipe would hide why it has given up.
            io::copy(&mut outlet, &mut io::sink()).and(parsed)
        });
        let mut sink = BufWriter::with_capacity(BUFFER_BYTES, inlet);
        let copied = copy(source, path, &edit, &mut sink).and_then(|()| sink.flush());
        drop(sink);
        copied.and(parser.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

fn copy(
    source: &mut dyn Read,
    path: &[&str],
    edit: &dyn Fn(Tree) -> io::Result<Tree>,
    sink: &mut impl Write,
) -> io::Result<()> {
    let Some((wanted, rest)) = path.split_first() else {
        return edit(Tree::read(source)?)?.append_to(sink);
    };
    let fields = rmp::decode::read_map_len(&mut &mut *source).map_err(invalid)?;
    rmp::encode::write_map_len(sink, fields)?;
    for _ in 0..fields {
        let name = Tree::read(source)?;
        name.append_to(sink)?;
        match name.parse::<String>()? == *wanted {
            true => copy(source, rest, edit, sink)?,
            false => copy_value(source, sink)?,
        }
    }
    Ok(())
}

#[test]
fn only_the_field_is_held_and_changed_and_errors_of_either_side_are_told() -> io::Result<()> {
    use std::collections::BTreeMap;

    type Value = BTreeMap<String, BTreeMap<String, Vec<u32>>>;
    let inner = |small| [("large".into(), vec![7; 1 << 18]), ("small".into(), small)].into();
    let value = |small| Value::from([("a".into(), inner(small)), ("b".into(), inner(vec![1]))]);
    let mut bytes = Vec::new();
    super::super::write(&mut bytes, &value(vec![1, 2]))?;
    super::super::write(&mut bytes, &9)?;

    let (mut source, path) = (&bytes[..], ["a", "small"]);
    let edited: Value = read(&mut source, &path, |tree| {
        assert!(tree.at("a.large").is_err() && tree.at("b").is_err());
        tree.at("a.small")?.items().map(|it| _ = it.pop())
    })?;
    assert_eq!((edited, parse::<u8>(&mut source)?), (value(vec![1]), 9));

    let failed = read::<Value>(&mut &bytes[..], &path, |_| Err(invalid("the step's")));
    assert_eq!(failed.unwrap_err().to_string(), "the step's");
    let unfit = read::<BTreeMap<String, String>>(&mut &bytes[..], &path, |_| Ok(()));
    assert!(unfit.unwrap_err().to_string().contains("expected a string"));
    Ok(())
}
