//! Finds a type's shape by decoding it from made-up input, and noting what it asks for.
//!
//! One decoding meets one variant of each enum, and ends at the first value that the type refuses. So
//! there are many, each steered to a part that has not been seen yet.

use std::any::{TypeId, type_name};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::de::value::{Error, StrDeserializer, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, Visitor};

use crate::layout::{ENUM, Layout, STRUCT, TUPLE, UNKNOWN};

/// How often to try to reach one part, with other made-up values each time.
const ATTEMPTS: u32 = 400;
/// Made-up values are nested no deeper, which ends those of recursive types.
const MAX_DEPTH: usize = 32;
/// For types that parse a string or check a length.
const TEXTS: [&str; 6] = ["a", "1", "", "http://a/", "2000-01-01", "2000-01-01T00:00:00Z"];
const LENGTHS: [usize; 4] = [16, 32, 1, 0];

pub(super) fn trace<T: DeserializeOwned>() -> Graph {
    let mut graph = Graph::default();
    graph.nodes.push(Node::new(Form::Tuple, "", &[], 1));
    let mut next = 0;
    while let Some(node) = graph.nodes.get(next) {
        for part in 0..node.parts.len() {
            graph.reach::<T>((next, part));
        }
        next += 1;
    }
    graph
}

/// A node, and one of its parts.
type Slot = (usize, usize);

#[derive(Default)]
pub(super) struct Graph {
    nodes: Vec<Node>,
    /// A visitor's type tells a type from its namesakes, and shows where one contains itself.
    by_visitor: FxHashMap<(TypeId, Form, &'static str, usize), usize>,
    /// Whether some part asked for one thing in one decoding, and for another in the next.
    is_ambiguous: bool,
    /// Whether this decoding gives fields and variants by position, for visitors that take no names.
    by_position: bool,
    dice: u64,
    /// Whether some part is a hash set or a hash map.
    pub has_hash_table: bool,
}

struct Node {
    form: Form,
    name: &'static str,
    labels: &'static [&'static str],
    parts: Vec<Option<usize>>,
    /// Where it was first met.
    parent: Slot,
    /// For an enum, a variant that is known not to recur for ever.
    exit: Option<usize>,
    /// Whether it is known to read just these parts, each at its position, whatever their values.
    is_certain: bool,
    /// The labels that an alias has moved, with the positions that they really stand for.
    moved: BTreeMap<usize, usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Form {
    Leaf,
    /// An option, a sequence or a map.
    Generic,
    Tuple,
    Struct,
    Enum,
}

impl Node {
    fn new(form: Form, name: &'static str, labels: &'static [&'static str], len: usize) -> Node {
        Node {
            form,
            name,
            labels,
            parts: vec![None; len],
            parent: (0, 0),
            exit: None,
            is_certain: true,
            moved: BTreeMap::new(),
        }
    }
}

impl Graph {
    /// The shape as text, and whether that has all of it. A `?` stands for what could not be reached.
    pub fn text(&self) -> (String, bool) {
        let mut text = String::new();
        self.write(self.nodes[0].parts[0], &mut text, &mut Vec::new(), &mut Vec::new());
        let is_whole = self.nodes.iter().all(|node| node.parts.iter().all(Option::is_some));
        (text, is_whole && !self.is_ambiguous)
    }

    /// Takes each alias for a variant of its own, as 6b514bc1 did in the kinds that it stored.
    pub fn forget_aliases(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.moved.clear());
    }

    /// What is certain of the shape. It is never freed, so make it once for each type.
    pub fn layout(&self) -> &'static Layout {
        let asks = |node: &Node| match node.form {
            _ if !node.is_certain || self.is_ambiguous => UNKNOWN.asks,
            Form::Leaf | Form::Generic => node.name,
            Form::Tuple => TUPLE,
            Form::Struct => STRUCT,
            Form::Enum => ENUM,
        };
        let all =
            self.nodes.iter().map(|node| Layout { asks: asks(node), parts: Default::default() });
        let all = &*Vec::from_iter(all).leak();
        let layout = |id: Option<usize>| id.map_or(&UNKNOWN, |id| &all[id]);
        for (node, own) in self.nodes.iter().zip(all) {
            let labels = node.labels.iter().copied().chain(std::iter::repeat(""));
            own.parts.get_or_init(|| labels.zip(node.parts.iter().copied().map(layout)).collect());
        }
        layout(self.nodes[0].parts[0])
    }

    fn reach<T: DeserializeOwned>(&mut self, (node, part): Slot) {
        let mut route = vec![part];
        let ancestors = std::iter::successors(Some(node), |&node| Some(self.nodes[node].parent.0));
        route.extend(ancestors.take_while(|&node| node != 0).map(|node| self.nodes[node].parent.1));
        route.reverse();
        for attempt in 0..ATTEMPTS {
            if self.nodes[node].parts[part].is_some() {
                return;
            }
            self.by_position = attempt % 2 == 1 && attempt > ATTEMPTS / 2;
            let probe = Probe { graph: self, slot: (0, 0), route: &route[1..], depth: 0 };
            _ = catch_unwind(AssertUnwindSafe(|| T::deserialize(probe)));
        }
    }

    /// The same in every process, since all of them must come to the same shape.
    fn roll(&mut self, sides: usize) -> usize {
        self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.dice >> 33) as usize % sides.max(1)
    }

    /// A named type is spelled out once, and from then on is `#` and its number among those `told`.
    /// The outermost goes without its name, since a task type is known by another.
    fn write(
        &self,
        id: Option<usize>,
        to: &mut String,
        told: &mut Vec<usize>,
        within: &mut Vec<usize>,
    ) {
        let Some(id) = id else { return to.push('?') };
        let Node { form, name, labels, parts, moved, .. } = &self.nodes[id];
        if let Some(number) = told.iter().position(|&other| other == id) {
            return to.push_str(&format!("#{number}"));
        }
        if let Some(up) = within.iter().rev().position(|&other| other == id) {
            return to.push_str(&format!("^{up}"));
        }
        let is_named = !name.is_empty() && !matches!(form, Form::Leaf | Form::Generic);
        told.extend(is_named.then_some(id));
        to.push_str(if is_named && within.is_empty() { "" } else { name });
        let [open, comma, close] = match form {
            Form::Leaf => return,
            Form::Generic => ["<", ", ", ">"],
            Form::Tuple => ["(", ", ", ")"],
            Form::Struct => ["{", ", ", "}"],
            Form::Enum => ["[", " | ", "]"],
        };
        within.push(id);
        to.push_str(open);
        for (at, &part) in parts.iter().enumerate() {
            to.push_str(if at > 0 { comma } else { "" });
            to.extend(labels.get(at).map(|label| format!("{label}: ")));
            self.write(part, to, told, within);
        }
        to.push_str(close);
        // Aliases of the last variant alone move no other.
        if *form == Form::Enum && moved.values().any(|position| moved.contains_key(position)) {
            to.push_str(&format!(" with aliases {moved:?}"));
        }
        within.pop();
    }
}

/// Decodes one value, and notes its type in `slot`.
struct Probe<'a> {
    graph: &'a mut Graph,
    slot: Slot,
    /// The parts to enter, one in the other. Past its end, any value will do.
    route: &'a [usize],
    /// How far it has strayed from the route.
    depth: usize,
}

/// Gives a visitor the parts of `probe.slot.0`, from `probe.slot.1` to `end`.
struct Parts<'a> {
    probe: Probe<'a>,
    end: usize,
}

impl<'a> Probe<'a> {
    /// Notes what `V` asks for, and offers it all the parts of that.
    fn note<V>(mut self, node: Node) -> Result<Parts<'a>, Error> {
        let (graph, end) = (&mut *self.graph, node.parts.len());
        let key = (typeid::of::<V>(), node.form, node.name, end);
        let id = *graph.by_visitor.entry(key).or_insert(graph.nodes.len());
        if id == graph.nodes.len() {
            // A hand-written visitor may choose what it reads by what it has read, or leave some of a list unread.
            let visitor = type_name::<V>().trim_start_matches('<');
            let is_serdes = ["serde::", "serde_core::"].iter().any(|it| visitor.starts_with(it));
            let is_certain =
                node.form == Form::Leaf || is_serdes || visitor.contains("::__Visitor");
            graph.has_hash_table |= visitor.contains("HashSet") || visitor.contains("HashMap");
            graph.nodes.push(Node { parent: self.slot, is_certain, ..node });
        }
        let known = *graph.nodes[self.slot.0].parts[self.slot.1].get_or_insert(id);
        graph.is_ambiguous |= known != id;
        self.slot = (id, 0);
        if self.depth > MAX_DEPTH {
            return Err(Error::custom("too deep"));
        }
        Ok(Parts { probe: self, end })
    }

    fn leaf<V>(self, name: &'static str) -> Result<&'a mut Graph, Error> {
        Ok(self.note::<V>(Node::new(Form::Leaf, name, &[], 0))?.probe.graph)
    }

    /// An option, sequence or map is empty, unless the route leads into it or the dice say so.
    fn generic<V>(self, name: &'static str, len: usize) -> Result<Parts<'a>, Error> {
        let mut parts = self.note::<V>(Node::new(Form::Generic, name, &[], len))?;
        if parts.probe.route.is_empty() && parts.probe.graph.roll(8) > 0 {
            parts.end = 0;
        }
        Ok(parts)
    }
}

impl Parts<'_> {
    fn next(&mut self) -> Option<Probe<'_>> {
        let Probe { graph, slot: (node, part), route, depth } = &mut self.probe;
        let slot = (*part < self.end).then_some((*node, *part))?;
        *part += 1;
        Some(match route.split_first() {
            Some((&wanted, route)) if wanted == slot.1 => Probe { graph, slot, route, depth: 0 },
            _ => Probe { graph, slot, route: &[], depth: *depth + 1 },
        })
    }

    fn only(mut self, part: usize) -> Self {
        (self.probe.slot.1, self.end) = (part, self.end.min(part + 1));
        self
    }

    fn expect_next(&mut self) -> Result<Probe<'_>, Error> {
        self.next().ok_or_else(|| Error::custom("no such part"))
    }

    /// Names the next field or variant.
    fn label<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let Probe { graph, slot: (node, part), .. } = &mut self.probe;
        let named = match graph.nodes[*node].labels.get(*part).filter(|_| !graph.by_position) {
            Some(label) => seed.deserialize(StrDeserializer::<Error>::new(label)),
            None => seed.deserialize(U32Deserializer::new(*part as u32)),
        }?;
        // Aliases are among the labels, and move the later ones off their positions. Serde's own enum of the fields
        // or variants has the true position.
        let hash = FxBuildHasher.hash_one(std::mem::discriminant(&named));
        let position = (0..=*part).rfind(|&at| hash == FxBuildHasher.hash_one(at as isize));
        let node = &mut graph.nodes[*node];
        node.is_certain &= position == Some(*part);
        if type_name::<S::Value>().ends_with("::__Field") {
            node.moved.extend(position.filter(|at| at != part).map(|at| (*part, at)));
        }
        Ok(named)
    }
}

macro_rules! leaves {
    ($($method:ident $name:literal $visit:ident |$graph:pat_param| $($value:expr)?;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let $graph = self.leaf::<V>($name)?;
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Probe<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool "bool" visit_bool |graph| graph.roll(2) == 1;
        deserialize_u8 "u8" visit_u8 |graph| graph.roll(8).min(1) as _;
        deserialize_u16 "u16" visit_u16 |graph| graph.roll(8).min(1) as _;
        deserialize_u32 "u32" visit_u32 |graph| graph.roll(8).min(1) as _;
        deserialize_u64 "u64" visit_u64 |graph| graph.roll(8).min(1) as _;
        deserialize_u128 "u128" visit_u128 |_| 1;
        deserialize_i8 "i8" visit_i8 |_| 1;
        deserialize_i16 "i16" visit_i16 |_| 1;
        deserialize_i32 "i32" visit_i32 |_| 1;
        deserialize_i64 "i64" visit_i64 |_| 1;
        deserialize_i128 "i128" visit_i128 |_| 1;
        deserialize_f32 "f32" visit_f32 |_| 1.0;
        deserialize_f64 "f64" visit_f64 |_| 1.0;
        deserialize_char "char" visit_char |_| 'a';
        deserialize_str "str" visit_str |graph| TEXTS[graph.roll(TEXTS.len())];
        deserialize_string "str" visit_str |graph| TEXTS[graph.roll(TEXTS.len())];
        deserialize_bytes "bytes" visit_bytes |graph| &[1; 32][..LENGTHS[graph.roll(LENGTHS.len())]];
        deserialize_byte_buf "bytes" visit_bytes |graph| &[1; 32][..LENGTHS[graph.roll(LENGTHS.len())]];
        deserialize_unit "()" visit_unit |_|;
        // A task's encoding cannot decode these at all, so they can never be misread.
        deserialize_any "any" visit_unit |_|;
        deserialize_ignored_any "any" visit_unit |_|;
        deserialize_identifier "any" visit_str |_| "a";
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.generic::<V>("Option", 1)?.next() {
            Some(probe) => visitor.visit_some(probe),
            None => visitor.visit_none(),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.generic::<V>("Seq", 1)?)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.generic::<V>("Map", 2)?)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note::<V>(Node::new(Form::Tuple, name, &[], 0))?;
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(
            self.note::<V>(Node::new(Form::Tuple, name, &[], 1))?.expect_next()?,
        )
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct("", len, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.note::<V>(Node::new(Form::Tuple, name, &[], len))?)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let parts = self.note::<V>(Node::new(Form::Struct, name, fields, fields.len()))?;
        match parts.probe.route.first() {
            // By its name, a field is reached without a value for those before it.
            Some(&field) if !parts.probe.graph.by_position => visitor.visit_map(parts.only(field)),
            _ => visitor.visit_seq(parts),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let parts = self.note::<V>(Node::new(Form::Enum, name, variants, variants.len()))?;
        let Parts { probe: Probe { graph, slot, route, depth }, end } = parts;
        let exit = graph.nodes[slot.0].exit.filter(|_| graph.roll(8) > 0);
        let variant = route.first().copied().or(exit).unwrap_or_else(|| graph.roll(end));
        let value = visitor
            .visit_enum(Parts { probe: Probe { graph, slot, route, depth }, end }.only(variant))?;
        graph.nodes[slot.0].exit.get_or_insert(variant);
        Ok(value)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next().map(|probe| seed.deserialize(probe)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let (node, part) = self.probe.slot;
        match self.probe.graph.nodes[node].form {
            Form::Struct => (part < self.end).then(|| self.label(seed)).transpose(),
            _ => de::SeqAccess::next_element_seed(self, seed),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.expect_next()?)
    }
}

impl<'de> de::EnumAccess<'de> for Parts<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((self.label(seed)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Parts<'_> {
    type Error = Error;

    fn unit_variant(mut self) -> Result<(), Error> {
        de::Deserialize::deserialize(self.expect_next()?)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.expect_next()?)
    }

    fn tuple_variant<V: Visitor<'de>>(mut self, len: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self.expect_next()?, len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        mut self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_struct(self.expect_next()?, "", fields, visitor)
    }
}
