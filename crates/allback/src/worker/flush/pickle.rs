//! The digest of the value in a pickle, which is read as a graph and never run.
//!
//! As for `==`, the order in a set or dict does not count, nor whether equal parts are one object. That does count for
//! an object that holds nothing, since nothing else tells it from another, and in a value that contains itself.

use crate::hash::{hash, join};

const TUPLE: u8 = b't';
const EMPTY_DICT: u8 = b'}';
const NEWOBJ: u8 = 0x81;
const SHORT_BINUNICODE: u8 = 0x8c;
const STACK_GLOBAL: u8 = 0x93;
/// The members of a set in a cycle are ordered by what is within so many steps of them. If that leaves a tie, equal
/// values may get different digests, but different values never get the same.
const ROUNDS: usize = 12;

#[derive(Default)]
struct Node {
    /// The hash of a leaf, or else the opcode that made it.
    label: u64,
    ordered: Vec<usize>,
    unordered: Vec<usize>,
    /// Its value, if it is a small integer.
    number: Option<u32>,
}

/// Gives nothing unless `allback/_pickling.py` could have written it, with just these `tables`.
/// What follows the pickle says how to import the task, and is left out.
pub fn digest(pickle: &[u8], tables: &[u64]) -> Option<u64> {
    let rest = pickle.strip_prefix(b"\x80\x05")?;
    let mut reader = Reader { rest, ..Reader::default() };
    let root = reader.read(tables)?;
    Some(digest_of_graph(reader.nodes, root))
}

#[derive(Default)]
struct Reader<'a> {
    rest: &'a [u8],
    nodes: Vec<Node>,
    stack: Vec<usize>,
    marks: Vec<usize>,
    memo: Vec<usize>,
}

impl<'a> Reader<'a> {
    /// The opcodes are those of Python's `pickletools`.
    fn read(&mut self, tables: &[u64]) -> Option<usize> {
        let mut tables_read = 0;
        loop {
            match self.take(1)?[0] {
                b'.' => return self.stack.pop().filter(|_| tables_read == tables.len()),
                // FRAME, MARK, POP and POP_MARK.
                0x95 => _ = self.take(8)?,
                b'(' => self.marks.push(self.stack.len()),
                b'0' => _ = self.pop(1)?,
                b'1' => _ = self.pop_to_mark()?,
                // MEMOIZE, BINGET and LONG_BINGET.
                0x94 => self.memo.push(*self.stack.last()?),
                code @ (b'h' | b'j') => {
                    let at = self.number(if code == b'h' { 1 } else { 4 })?;
                    self.stack.push(*self.memo.get(at)?);
                }
                // `None`, `True`, `False` and the empty collections.
                code @ (b'N' | 0x88 | 0x89 | b']' | EMPTY_DICT | 0x8f) => self.push(code, vec![]),
                b')' => self.push(TUPLE, vec![]),
                // Numbers, texts and bytes.
                b'K' => self.integer(1)?,
                b'M' => self.integer(2)?,
                b'J' => self.integer(4)?,
                b'G' => self.leaf(b'G', 8)?,
                code @ (0x8a | SHORT_BINUNICODE | b'C') => self.counted(code, 1)?,
                code @ (0x8b | b'X' | b'B') => self.counted(code, 4)?,
                code @ 0x96 => self.counted(code, 8)?,
                TUPLE => self.pop_to_mark().map(|parts| self.push(TUPLE, parts))?,
                code @ 0x85..=0x87 => self.pop(code - 0x84).map(|it| self.push(TUPLE, it))?,
                // FROZENSET and ADDITEMS.
                code @ (0x91 | 0x90) => {
                    let members = self.pop_to_mark()?;
                    (code == 0x91).then(|| self.push(code, vec![]));
                    self.top()?.unordered.extend(members);
                }
                // APPEND and APPENDS.
                code @ (b'a' | b'e') => {
                    let items = if code == b'a' { self.pop(1) } else { self.pop_to_mark() }?;
                    self.top()?.ordered.extend(items);
                }
                b's' => self.pop(2).and_then(|it| self.set_items(&it))?,
                b'u' => self.pop_to_mark().and_then(|it| self.set_items(&it))?,
                STACK_GLOBAL => {
                    let names = self.pop(2)?.into_iter().map(|it| self.nodes[it].label);
                    self.push(names.fold(STACK_GLOBAL.into(), join), vec![]);
                }
                // REDUCE, NEWOBJ, NEWOBJ_EX and BUILD.
                b'R' => match self.pop(2)? {
                    call if self.nodes[call[0]].label == global("allback._pickling", "table") => {
                        let index = self.nodes[*self.nodes[call[1]].ordered.first()?].number?;
                        self.push(*tables.get(index as usize)?, vec![]);
                        tables_read += 1;
                    }
                    call => self.push(b'R', call),
                },
                NEWOBJ => self.pop(2).map(|call| self.push(NEWOBJ, call))?,
                code @ 0x92 => self.pop(3).map(|call| self.push(code, call))?,
                b'b' => {
                    let state = self.pop(1).map(|state| self.add(b'b', state))?;
                    self.top()?.ordered.push(state);
                }
                _ => return None,
            }
        }
    }

    /// Any other class of mapping may depend on its order, as `OrderedDict` does.
    fn set_items(&mut self, items: &[usize]) -> Option<()> {
        let pairs = Vec::from_iter(items.chunks(2).map(|pair| self.add(b's', pair.to_vec())));
        let class = self.top()?.ordered.first().copied().map(|it| self.nodes[it].label);
        let map = self.top()?;
        if map.label == u64::from(EMPTY_DICT) || class == Some(global("collections", "defaultdict"))
        {
            map.unordered.extend(pairs);
        } else {
            map.ordered.extend(pairs);
        }
        Some(())
    }

    fn take(&mut self, len: usize) -> Option<&'a [u8]> {
        self.rest.split_off(..len)
    }

    fn number(&mut self, len: usize) -> Option<usize> {
        Some(self.take(len)?.iter().rfold(0, |number, &byte| number << 8 | usize::from(byte)))
    }

    fn integer(&mut self, len: usize) -> Option<()> {
        let number = self.number(len)? as u32;
        self.push(join(len as u64, number.into()), vec![]);
        self.top().map(|it| it.number = Some(number))
    }

    fn counted(&mut self, code: u8, len_bytes: usize) -> Option<()> {
        self.number(len_bytes).and_then(|len| self.leaf(code, len))
    }

    fn leaf(&mut self, code: u8, len: usize) -> Option<()> {
        self.take(len).map(|bytes| self.push(leaf(code, bytes), vec![]))
    }

    fn add(&mut self, label: impl Into<u64>, ordered: Vec<usize>) -> usize {
        self.nodes.push(Node { label: label.into(), ordered, ..Node::default() });
        self.nodes.len() - 1
    }

    fn push(&mut self, label: impl Into<u64>, ordered: Vec<usize>) {
        let node = self.add(label, ordered);
        self.stack.push(node);
    }

    fn top(&mut self) -> Option<&mut Node> {
        Some(&mut self.nodes[*self.stack.last()?])
    }

    fn pop(&mut self, count: u8) -> Option<Vec<usize>> {
        Some(self.stack.split_off(self.stack.len().checked_sub(count.into())?))
    }

    fn pop_to_mark(&mut self) -> Option<Vec<usize>> {
        let mark = self.marks.pop().filter(|&it| it <= self.stack.len())?;
        Some(self.stack.split_off(mark))
    }
}

fn leaf(code: u8, bytes: &[u8]) -> u64 {
    join(code.into(), hash(bytes))
}

fn global(module: &str, name: &str) -> u64 {
    let names = [module, name].map(|it| leaf(SHORT_BINUNICODE, it.as_bytes()));
    names.into_iter().fold(STACK_GLOBAL.into(), join)
}

/// The most that a node or any of its parts is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Nature {
    Value,
    /// An object that holds nothing.
    Token,
    Cycle,
}

impl Node {
    fn parts(&self) -> impl Iterator<Item = usize> {
        self.ordered.iter().chain(&self.unordered).copied()
    }

    fn hash(&self, hashes: &[u64]) -> u64 {
        let sum = self.unordered.iter().map(|&it| join(0, hashes[it])).fold(0, u64::wrapping_add);
        self.ordered.iter().map(|&it| hashes[it]).fold(join(self.label, sum), join)
    }

    fn holds_nothing(&self, nodes: &[Node]) -> bool {
        self.label == u64::from(NEWOBJ)
            && matches!(self.ordered[..], [_, arguments] if nodes[arguments].ordered.is_empty())
    }
}

fn digest_of_graph(mut nodes: Vec<Node>, root: usize) -> u64 {
    let (mut hashes, mut natures) = (vec![0; nodes.len()], vec![None; nodes.len()]);
    let (mut stack, mut in_cycles) = (vec![(root, false)], Vec::new());
    while let Some((at, has_parts)) = stack.pop() {
        let node = &nodes[at];
        if has_parts {
            let own = if node.holds_nothing(&nodes) { Nature::Token } else { Nature::Value };
            natures[at] = node.parts().map(|it| natures[it]).fold(Some(own), Ord::max);
            match natures[at] {
                Some(Nature::Cycle) => in_cycles.push(at),
                _ => hashes[at] = node.hash(&hashes),
            }
        } else if natures[at].is_none() {
            // So it is for any part that leads back here.
            natures[at] = Some(Nature::Cycle);
            stack.push((at, true));
            stack.extend(node.parts().map(|it| (it, false)));
        }
    }
    for _ in 0..ROUNDS {
        let next = Vec::from_iter(in_cycles.iter().map(|&at| nodes[at].hash(&hashes)));
        in_cycles.iter().zip(next).for_each(|(&at, hash)| hashes[at] = hash);
    }

    // All but plain values are spelled out once, and from then on stand for the place at which they were.
    let (mut digest, mut places, mut stack) = (0, vec![None; nodes.len()], vec![root]);
    while let Some(at) = stack.pop() {
        digest = join(digest, places[at].unwrap_or(hashes[at]));
        if natures[at] != Some(Nature::Value) && places[at].is_none() {
            places[at] = Some(digest);
            nodes[at].unordered.sort_by_key(|&it| hashes[it]);
            stack.extend(nodes[at].parts());
        }
    }
    digest
}

#[test]
fn no_bytes_make_it_panic() {
    let codes = b"().01ahjesubtRNK]}\x00\x01\x81\x85\x86\x8f\x90\x91\x92\x93\x94\x96";
    let mut rng = fastrand::Rng::with_seed(0);
    for _ in 0..200_000 {
        let body = Vec::from_iter((0..rng.usize(..12)).map(|_| codes[rng.usize(..codes.len())]));
        digest(&[b"\x80\x05]\x94(N}", &body[..], b"."].concat(), &[]);
    }
}
