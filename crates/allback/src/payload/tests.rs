use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::marker::PhantomData;

use allback_worker::Handle;
use serde::{Deserialize, Deserializer, Serializer};
use serde_bytes::ByteBuf;
use serde_json::json;

use super::*;
use crate::{Context, TableRef, TaskError};

#[derive(Serialize, Deserialize)]
struct With<T>(T);

impl<T: Serialize + DeserializeOwned + 'static> Task for With<T> {
    const NAME: &'static str = "with";
    const VERSION: u32 = 1;

    fn run(self, _: &mut Context) -> Result<(), TaskError> {
        Ok(())
    }
}

/// The answer must be the same beside a value for which the whole task is read back.
fn is_refused<T: Serialize + DeserializeOwned + 'static>(argument: T) -> bool {
    #[derive(Serialize, Deserialize)]
    struct Unproven {
        #[serde(alias = "old")]
        new: u8,
    }
    fn refuses(task: &impl Task) -> bool {
        match encode_task(task, &mut Vec::new(), &mut Handles::new()) {
            Err(Error::Misread("with")) => true,
            other => other.map(|()| false).unwrap(),
        }
    }
    let task = With((With(argument), Unproven { new: 0 }));
    assert!(!is_proven(&task));
    assert_eq!(refuses(&task), refuses(&task.0.0));
    refuses(&task)
}

fn is_proven(task: &impl Task) -> bool {
    let (layout, fits) = (layout_of(task).unwrap(), Cell::new(Fit::Proven));
    for_comparison(|| postcard::to_stdvec(&layout.check(task, &fits))).unwrap();
    fits.get() == Fit::Proven
}

fn table() -> TableRef {
    TableRef::new(Handle::void(), Default::default())
}

fn read<T: Serialize + DeserializeOwned>(result: &impl Serialize) -> Result<T, Error> {
    let Emitted { payload, tables, .. } = encode_result(result)?;
    decode_result(&payload, tables)
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Term {
    Zero,
    Next(Box<Term>),
}

fn term(depth: usize) -> Term {
    (0..depth).fold(Term::Zero, |inner, _| Term::Next(Box::new(inner)))
}

#[test]
fn a_task_is_refused_if_it_would_get_another_variant() {
    #[derive(Serialize, Deserialize)]
    enum Move {
        Stay,
        #[serde(skip)]
        _Undecided,
        #[serde(alias = "Port")]
        Left,
        Right,
    }
    for _ in 0..10 {
        assert!(!is_refused(Move::Stay) && !is_refused(vec![Move::Stay, Move::Stay]));
        assert!(is_refused(Move::Left) && is_refused(vec![Move::Stay, Move::Left]));
    }
    assert!(is_refused((term(3000), Move::Left)));
}

#[test]
fn a_task_is_refused_if_it_would_get_a_variant_that_does_not_exist() {
    #[derive(Serialize, Deserialize)]
    enum Move {
        Stay,
        #[serde(skip)]
        _Undecided,
        Left,
    }
    #[derive(Serialize, Deserialize)]
    struct Shifted {
        #[serde(skip_serializing_if = "Option::is_none")]
        hint: Option<u8>,
        next: Move,
        steps: u8,
    }
    assert!(!is_refused(Move::Stay) && is_refused(Move::Left));
    assert!(!is_refused(Shifted { hint: Some(1), next: Move::Stay, steps: 9 }));
    assert!(is_refused(Shifted { hint: None, next: Move::Stay, steps: 9 }));
}

#[test]
fn a_tagged_result_keeps_its_score_and_says_how_to_read_what_serde_cannot() {
    use std::net::IpAddr;

    use crate::Score;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged<T> {
        Found { value: T },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Best(Score),
        Other(serde_json::Value),
    }
    #[derive(Serialize, Deserialize)]
    struct Plain<T> {
        kind: String,
        value: T,
    }
    for value in [Score::Int(3), Score::Float(0.5), Score::Float(f64::INFINITY)] {
        let (tagged, untagged) = (Tagged::Found { value }, Untagged::Best(value));
        assert_eq!(read::<Tagged<Score>>(&tagged).unwrap(), tagged);
        assert_eq!(read::<Untagged>(&untagged).unwrap(), untagged);
    }
    let value = (u128::MAX, IpAddr::from([10, 0, 0, 1]));
    let error = read::<Tagged<(u128, IpAddr)>>(&Tagged::Found { value }).unwrap_err();
    assert!(error.to_string().contains("as a plain struct"), "{error}");
    assert_eq!(read::<Plain<(u128, IpAddr)>>(&Tagged::Found { value }).unwrap().value, value);
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum OrAny<T> {
    Named { value: T },
    Bare(T),
    Any(serde_json::Value),
}

/// Reads a result as d30d071b stored it, if that had no 128-bit integer.
fn read_compact<T: Serialize + DeserializeOwned>(result: &impl Serialize) -> Result<T, Error> {
    let mut payload = Vec::new();
    ciborium::into_writer(result, &mut payload).unwrap();
    decode_result(&payload, Handles::new())
}

/// Checks an address or a wide integer under `untagged`, as one of the two functions writes and reads it.
macro_rules! never_becomes_a_later_variant {
    ($read:ident: $($value:expr),*) => {{
        fn check<T: Copy + std::fmt::Debug + PartialEq + Serialize + DeserializeOwned>(value: T) {
            fn refused<R: std::fmt::Debug + Serialize + DeserializeOwned>(result: R) {
                let error = $read::<R>(&result).unwrap_err();
                assert!(error.to_string().contains("as a plain struct"), "{error}");
            }
            refused(OrAny::Bare(value));
            refused(OrAny::Named { value: Some(vec![value]) });
            refused((0.5, value, vec![OrAny::Any(json!("a")), OrAny::Bare(value)]));
            for other in [json!("a"), json!(7), json!({ "value": "a", "n": 1 }), json!([1, 2, 3, 4, 5])] {
                let other = OrAny::<T>::Any(other);
                assert_eq!($read::<OrAny<T>>(&other).unwrap(), other);
            }
            let beside = (value, OrAny::<T>::Any(json!("a")));
            assert_eq!($read::<(T, OrAny<T>)>(&beside).unwrap(), beside);
            assert!(matches!($read::<OrAny<String>>(&value), Ok(OrAny::Any(_))));
        }
        $(check($value);)*
    }};
}

#[test]
fn what_serde_cannot_read_from_its_copy_never_becomes_a_later_variant() {
    use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};

    for wide in [0, 23, 24, 300, 70_000, 1 << 40, u128::from(u64::MAX)] {
        never_becomes_a_later_variant!(read: wide);
    }
    never_becomes_a_later_variant!(read: -1_i128, 5_i128, i128::from(i64::MIN));
    let (v4, v6) = (Ipv4Addr::LOCALHOST, Ipv6Addr::LOCALHOST);
    never_becomes_a_later_variant!(read_compact: v4, v6, SocketAddrV4::new(v4, 80), SocketAddrV6::new(v6, 80, 0, 0));
    for address in [IpAddr::V4(v4), IpAddr::V6(v6)] {
        never_becomes_a_later_variant!(read_compact: address, SocketAddr::new(address, 80));
    }
}

#[test]
fn a_type_with_two_forms_is_read_as_it_was_emitted_wherever_it_lies() {
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    struct Id(u32);
    impl Serialize for Id {
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            if to.is_human_readable() { to.collect_str(&self.0) } else { to.serialize_u32(self.0) }
        }
    }
    impl<'de> Deserialize<'de> for Id {
        fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Id, D::Error> {
            match from.is_human_readable() {
                true => String::deserialize(from)?.parse().map(Id).map_err(de::Error::custom),
                false => u32::deserialize(from).map(Id),
            }
        }
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged<T> {
        Found { value: T },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Plain<T> {
        One(T),
        Two(T, T),
        Named { value: T },
    }
    fn arrives<R: std::fmt::Debug + PartialEq + Serialize + DeserializeOwned>(result: R) {
        assert_eq!(read::<R>(&result).unwrap(), result);
    }
    fn check<T: Copy + std::fmt::Debug + Ord + Serialize + DeserializeOwned>(value: T) {
        arrives(value);
        arrives(OrAny::Bare(value));
        arrives(OrAny::Named { value: Some(vec![value]) });
        arrives(OrAny::<T>::Any(json!(5)));
        arrives((value, Tagged::Found { value }));
        arrives(OrAny::Bare(BTreeMap::from([(value, Pair(value, value))])));
        arrives(OrAny::Bare([Plain::One(value), Plain::Two(value, value), Plain::Named { value }]));
        assert_eq!(read_compact::<T>(&value).unwrap(), value);
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Pair<T>(T, T);
    check(Id(5));
    check(std::net::IpAddr::from([10, 0, 0, 1]));
    check(std::net::SocketAddr::from(([10, 0, 0, 1], 80)));
}

#[test]
fn the_mark_that_d30d071b_gave_a_wide_integer_is_still_seen() {
    let marked = b"\x1b\0\0\0\0\0\0\0\x17";
    assert_eq!(decode_result::<u128>(marked, Handles::new()).unwrap(), 23);
    assert!(decode_result::<OrAny<u128>>(marked, Handles::new()).is_err());
    // The last is a list of unknown length, with a constant and a float before its integer.
    for (marked, plain) in [
        (&marked[..], &b"\x17"[..]),
        (b"\xbb\0\0\0\0\0\0\0\x01\x61n\x05", b"\xa1\x61n\x05"),
        (b"\x9f\xf6\xf9\x3c\x1b\x3b\0\0\0\0\0\0\0\x01\xff", b"\x9f\xf6\xf9\x3c\x1b\x21\xff"),
    ] {
        assert_eq!(unreadable::unmarked(marked).as_deref(), Some(plain));
        assert_eq!(unreadable::unmarked(plain), None);
    }
}

#[test]
fn a_task_is_refused_if_it_would_get_other_numbers() {
    #[derive(Serialize, Deserialize)]
    struct Terms {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        hint: Option<u32>,
        first: u32,
        rest: Vec<u32>,
    }
    #[derive(Serialize, Deserialize)]
    struct Unwritten(#[serde(skip_serializing)] u32, Vec<u32>);
    #[derive(Serialize, Deserialize)]
    struct Unread(#[serde(skip_deserializing)] u32, u32);

    assert!(!is_refused(Terms { hint: Some(1), first: 0, rest: vec![1, 20, 30] }));
    assert!(is_refused(Terms { hint: None, first: 0, rest: vec![1, 20, 30] }));
    // These bytes are also exactly those of `Some(3), 5, [9]`.
    assert!(is_refused(Terms { hint: None, first: 1, rest: vec![5, 1, 9] }));
    let unwritten = Unwritten(0, vec![1, 7]);
    assert!(unwritten.0 == 0 && is_refused(unwritten) && is_refused(Unread(1, 2)));
}

#[test]
fn sound_tasks_are_accepted_whatever_their_attributes_order_or_depth() {
    #[derive(Serialize, Deserialize)]
    #[serde(rename_all = "UPPERCASE")]
    struct Sound {
        #[serde(skip)]
        _cache: u8,
        #[serde(default, alias = "other", with = "serde_bytes")]
        bytes: Vec<u8>,
        tables: HashMap<u32, TableRef>,
        found: Option<Option<()>>,
        weight: f64,
    }
    let tables = (0..50).map(|n| (n, table())).collect();
    let sound = Sound { _cache: 7, bytes: vec![1], tables, found: Some(None), weight: f64::NAN };
    assert!(!is_refused(sound) && !is_refused(term(3000)));
}

#[test]
fn a_sound_task_is_accepted_with_a_hash_map_inside_a_text() {
    struct AsJson(HashMap<u32, u32>);
    impl Serialize for AsJson {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            let text = serde_json::to_string(&self.0).unwrap();
            (&text, serde_bytes::Bytes::new(text.as_bytes())).serialize(serializer)
        }
    }
    impl<'de> Deserialize<'de> for AsJson {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<AsJson, D::Error> {
            let (text, _) = <(String, serde_bytes::ByteBuf)>::deserialize(deserializer)?;
            serde_json::from_str(&text).map(AsJson).map_err(de::Error::custom)
        }
    }
    assert!(!is_refused(AsJson((0..50).map(|n| (n, n * n)).collect())));
}

#[test]
fn a_task_is_refused_if_only_some_of_its_numbers_would_change() {
    /// Written with a sign, and read without one.
    #[derive(Deserialize)]
    struct Count(u64);
    impl Serialize for Count {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.serialize_i64(self.0 as i64)
        }
    }
    assert_eq!([0, 0, 7].map(|n| is_refused(Count(n))), [false, false, true]);
}

#[test]
fn a_task_of_plain_types_is_not_read_back() {
    #[derive(Serialize, Deserialize)]
    enum Goal {
        Unit,
        Newtype(Option<Box<Goal>>),
        Tuple(u8, [i64; 2]),
        Struct {
            table: TableRef,
            #[serde(with = "serde_bytes")]
            bytes: Vec<u8>,
        },
    }
    let goals = vec![
        Goal::Newtype(Some(Goal::Unit.into())),
        Goal::Newtype(None),
        Goal::Tuple(1, [2, 3]),
        Goal::Struct { table: table(), bytes: vec![4] },
    ];
    let tables = (HashMap::from([("a".to_owned(), 0.5)]), HashSet::from(['b']));
    let others = (std::time::Duration::ZERO, 0..7_usize, Ok::<(), u8>(()), PhantomData::<u8>);
    assert!(is_proven(&With((goals, tables, others, term(100)))));
}

#[test]
fn a_task_is_refused_though_an_alias_makes_up_for_what_is_skipped() {
    #[derive(Serialize, Deserialize)]
    enum Move {
        #[serde(alias = "Wait")]
        Stay,
        #[serde(skip)]
        _Undecided,
        Left,
        Right,
    }
    #[derive(Serialize, Deserialize)]
    struct Sizes {
        #[serde(alias = "old")]
        new: u8,
        #[serde(skip_deserializing)]
        old: u8,
        last: u8,
    }
    assert!(is_refused(Move::Left) && is_refused(Sizes { new: 1, old: 2, last: 3 }));
}

#[test]
fn a_task_is_refused_if_its_reader_takes_fields_in_another_order_or_only_some_of_a_list() {
    #[derive(Serialize, Deserialize)]
    #[serde(from = "Turned")]
    struct Point {
        x: u8,
        y: u8,
    }
    #[derive(Deserialize)]
    struct Turned {
        y: u8,
        x: u8,
    }
    impl From<Turned> for Point {
        fn from(Turned { y, x }: Turned) -> Point {
            Point { x, y }
        }
    }
    #[derive(Serialize)]
    struct First(Vec<u8>);
    impl<'de> de::Visitor<'de> for First {
        type Value = First;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a list")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<First, A::Error> {
            Ok(First(Vec::from_iter(list.next_element()?)))
        }
    }
    impl<'de> Deserialize<'de> for First {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<First, D::Error> {
            deserializer.deserialize_seq(First(Vec::new()))
        }
    }
    assert!(is_refused(Point { x: 1, y: 2 }) && is_refused(json!({"a": 1})));
    assert!(is_refused(First(vec![1, 2])) && !is_refused(First(vec![1])));
}

#[test]
fn a_task_arrives_as_its_own_deserialize_changes_it() {
    struct Shortened;
    impl Reading<u64> for Shortened {
        fn read(number: u64) -> u64 {
            number % 100
        }
    }
    #[derive(Serialize, Deserialize)]
    #[serde(from = "BTreeSet<u32>")]
    struct Moves(Box<[u32]>);
    impl From<BTreeSet<u32>> for Moves {
        fn from(set: BTreeSet<u32>) -> Moves {
            Moves(set.into_iter().collect())
        }
    }
    fn arrives<T: Task>(task: T) -> T {
        postcard::from_bytes(&encode_first_task(&task).unwrap().0).unwrap()
    }
    assert_eq!(arrives(With(Via(103, PhantomData::<Shortened>))).0.0, 3);
    assert_eq!(arrives(With(reversed(vec![1, 2]))).0.0, [2, 1]);
    assert_eq!(arrives(With(reversed("1,2".to_owned()))).0.0, "2,1");
    assert_eq!(*arrives(With(Moves([2, 1].into()))).0.0, [1, 2]);
}

#[test]
fn a_sound_task_is_accepted_with_a_hash_set_of_a_fixed_seed_in_a_text() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(from = "String", into = "String")]
    struct Clause(rustc_hash::FxHashSet<usize>);
    impl From<String> for Clause {
        fn from(text: String) -> Clause {
            Clause(text.split(' ').flat_map(str::parse).collect())
        }
    }
    impl From<Clause> for String {
        fn from(clause: Clause) -> String {
            Vec::from_iter(clause.0.iter().map(usize::to_string)).join(" ")
        }
    }
    let mut clause = Clause(HashSet::with_capacity_and_hasher(1000, Default::default()));
    for literal in 0..30 {
        clause.0.insert(literal);
        assert!(!is_refused(clause.clone()));
    }
}

/// An `A` that `B` changes as it is read.
#[derive(Serialize)]
#[serde(transparent)]
struct Via<A, B>(A, #[serde(skip)] PhantomData<B>);

impl<'de, A: Deserialize<'de>, B: Reading<A>> Deserialize<'de> for Via<A, B> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        A::deserialize(deserializer).map(|it| Via(B::read(it), PhantomData))
    }
}

trait Reading<A> {
    fn read(written: A) -> A;
}

#[test]
fn a_sound_task_is_accepted_with_a_small_hash_set_inside_bytes_or_any_map_in_json() {
    struct Rehashed;
    impl Reading<ByteBuf> for Rehashed {
        fn read(bytes: ByteBuf) -> ByteBuf {
            bytes.into_iter().collect::<HashSet<_>>().into_iter().collect::<Vec<_>>().into()
        }
    }
    impl Reading<String> for Rehashed {
        fn read(_: String) -> String {
            r#"{"y":2,"x":1}"#.into()
        }
    }
    for _ in 0..1000 {
        assert!(!is_refused(Via(ByteBuf::from([1, 2]), PhantomData::<Rehashed>)));
    }
    assert!(!is_refused(Via(r#"{"x":1,"y":2}"#.to_owned(), PhantomData::<Rehashed>)));
}

struct Reversed;

impl<T> Reading<Vec<T>> for Reversed {
    fn read(list: Vec<T>) -> Vec<T> {
        list.into_iter().rev().collect()
    }
}

impl Reading<String> for Reversed {
    fn read(text: String) -> String {
        text.chars().rev().collect()
    }
}

fn reversed<A>(written: A) -> Via<A, Reversed> {
    Via(written, PhantomData)
}

/// A hash set that says nothing of what it is.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
struct Listed(HashSet<u32>);

impl From<Vec<u32>> for Listed {
    fn from(list: Vec<u32>) -> Listed {
        Listed(list.into_iter().collect())
    }
}

impl From<Listed> for Vec<u32> {
    fn from(set: Listed) -> Vec<u32> {
        set.0.into_iter().collect()
    }
}

#[test]
fn a_sound_task_is_accepted_whatever_the_order_of_its_hash_tables() {
    use rustc_hash::{FxHashMap, FxHashSet};
    #[derive(Deserialize)]
    struct Pairs(FxHashMap<u32, u32>);
    impl Serialize for Pairs {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_seq(self.0.iter().map(|(key, value)| [key, value]))
        }
    }
    #[derive(Deserialize)]
    struct Looped(FxHashMap<u32, u32>);
    impl Serialize for Looped {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            use serde::ser::SerializeMap;
            let mut map = serializer.serialize_map(Some(self.0.len()))?;
            self.0.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
            map.end()
        }
    }
    #[derive(Deserialize)]
    struct Gathered(FxHashMap<u32, u32>);
    impl Serialize for Gathered {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_map(self.0.iter().collect::<Vec<_>>())
        }
    }
    for n in 0..100 {
        // With more room than it will have when it is read, it has another order.
        let mut map = FxHashMap::with_capacity_and_hasher(1000, Default::default());
        map.extend((0..n).map(|n| (n, n * n)));
        let set: FxHashSet<_> = map.keys().copied().collect();
        let heap: std::collections::BinaryHeap<_> = set.iter().map(|n| n % 7).collect();
        let small = || Listed::from(vec![n, n + 1]);
        let listed = (small(), Some(small()), vec![small(); 9], HashMap::from([(n, small())]));
        assert!(!is_refused(Gathered(map.clone())));
        assert!(!is_refused((set, heap, map.clone(), Pairs(map.clone()), Looped(map), listed)));
    }
}

/// What is written as a list, and read by collecting that.
#[derive(Deserialize)]
#[serde(from = "Vec<C::Item>")]
#[serde(bound = "C: IntoIterator<Item: DeserializeOwned> + FromIterator<C::Item>")]
struct Copied<C: IntoIterator>(C);

impl<C: IntoIterator + FromIterator<C::Item>> From<Vec<C::Item>> for Copied<C> {
    fn from(list: Vec<C::Item>) -> Copied<C> {
        Copied(list.into_iter().collect())
    }
}

impl<C: IntoIterator<Item: Serialize> + Clone> Serialize for Copied<C> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.clone().into_iter().collect::<Vec<_>>().serialize(serializer)
    }
}

#[test]
fn a_hash_table_with_a_fixed_seed_is_accepted_though_its_own_code_copies_it() {
    use rustc_hash::{FxHashMap, FxHashSet};
    #[derive(Serialize, Deserialize)]
    enum Goal<T> {
        Newtype(T),
        Tuple(u8, T),
        Struct { with: T },
    }
    for n in 0..200_u32 {
        let set = || {
            let mut set = FxHashSet::with_capacity_and_hasher(1000, Default::default());
            set.extend((0..n % 20).map(|k| n + k * 7919));
            Copied(set)
        };
        let map: FxHashMap<_, _> = set().0.into_iter().map(|it| (it, (table(), set().0))).collect();
        let goals = vec![Goal::Newtype(set()), Goal::Tuple(0, set()), Goal::Struct { with: set() }];
        let by_chance = (Listed((0..n % 3).collect()), HashMap::from([(1, set()), (2, set())]));
        assert!(!is_refused((goals, Some(Copied(map)), by_chance)));
    }
}

#[test]
fn a_list_of_equal_sets_is_accepted_though_they_may_swap_their_orders() {
    for _ in 0..1000 {
        let pair = || Listed::from(vec![1, 2]);
        assert!(!is_refused((7, vec![pair(), pair()])));
        assert!(!is_refused(vec![(1, pair()), (2, pair())]));
    }
}

#[test]
fn a_copied_set_is_accepted_though_its_members_differ_only_in_their_order() {
    for _ in 0..100 {
        let words = HashSet::from(["abc", "acb", "bac", "bca", "cab", "cba"].map(String::from));
        assert!(!is_refused((Copied(words), Copied(HashSet::from([vec![1, 2], vec![2, 1]])))));
    }
}

#[test]
fn a_first_task_keeps_a_maps_keys_in_step_with_its_values() {
    #[derive(Serialize)]
    struct Columns<'a>(
        #[serde(serialize_with = "keys")] &'a HashMap<u32, u32>,
        #[serde(serialize_with = "values")] &'a HashMap<u32, u32>,
    );
    fn keys<S: Serializer>(map: &HashMap<u32, u32>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map.keys())
    }
    fn values<S: Serializer>(map: &HashMap<u32, u32>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map.values())
    }
    struct Squares(HashMap<u32, u32>);
    impl Serialize for Squares {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            Columns(&self.0, &self.0).serialize(serializer)
        }
    }
    impl<'de> Deserialize<'de> for Squares {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Squares, D::Error> {
            let (keys, values) = <(Vec<u32>, Vec<u32>)>::deserialize(deserializer)?;
            Ok(Squares(keys.into_iter().zip(values).collect()))
        }
    }
    let task = With(Squares((0..20).map(|n| (n, n * n)).collect()));
    let read: Squares = postcard::from_bytes(&encode_first_task(&task).unwrap().0).unwrap();
    assert_eq!(read.0, task.0.0);
}

#[test]
fn a_first_task_has_the_same_bytes_whatever_the_order_of_its_hash_tables() {
    type Goal = (Vec<HashSet<String>>, Option<HashMap<u32, (TableRef, HashSet<u32>)>>);
    let goal = |lens: [u32; 2]| -> With<Goal> {
        let sets = lens.map(|len| (0..len).map(|n| n.to_string()).collect());
        With((sets.into(), Some((0..20).map(|n| (n, (table(), (0..n).collect()))).collect())))
    };
    let (payload, mut tables) = encode_first_task(&goal([20, 30])).unwrap();
    assert_eq!(payload, encode_first_task(&goal([20, 30])).unwrap().0);
    assert_ne!(payload, encode_first_task(&goal([30, 20])).unwrap().0);
    let read: Goal = with_tables(&mut tables, || postcard::from_bytes(&payload)).unwrap();
    assert_eq!((read.0, read.1.unwrap()[&7].1.len(), tables.len()), (goal([20, 30]).0.0, 7, 20));
}

#[test]
fn a_first_task_with_a_hash_table_in_each_of_thousands_of_nodes_has_the_same_bytes_each_time() {
    #[derive(Serialize, Deserialize)]
    struct Tree(HashSet<u8>, Option<Box<(Tree, Tree)>>);
    fn tree(levels: u32) -> Tree {
        Tree((0..4).collect(), (levels > 1).then(|| (tree(levels - 1), tree(levels - 1)).into()))
    }
    let bytes = || encode_first_task(&With(tree(15))).unwrap().0;
    assert!(bytes() == bytes());
}

#[test]
fn a_first_task_keeps_what_a_place_in_its_hash_table_stands_for() {
    use rustc_hash::FxHashSet;
    /// A set and one of its members, which is written as its position.
    struct Rooted(FxHashSet<u32>, u32);
    impl Serialize for Rooted {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            (&self.0, self.0.iter().position(|it| *it == self.1).unwrap()).serialize(serializer)
        }
    }
    impl<'de> Deserialize<'de> for Rooted {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Rooted, D::Error> {
            let (members, root) = <(Vec<u32>, usize)>::deserialize(deserializer)?;
            Ok(Rooted(members.iter().copied().collect(), members[root]))
        }
    }
    for root in 0..5 {
        let (payload, _) = encode_first_task(&With(Rooted((0..5).collect(), root))).unwrap();
        assert_eq!(postcard::from_bytes::<Rooted>(&payload).unwrap().1, root);
    }
}

#[test]
fn a_map_of_texts_is_known_for_a_map() {
    #[derive(Deserialize)]
    struct Gathered(rustc_hash::FxHashMap<u32, String>);
    impl Serialize for Gathered {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_map(self.0.iter().collect::<Vec<_>>())
        }
    }
    let entries = || (0..20).map(|n| (n, format!("lemma {n}")));
    let bytes = || encode_first_task(&With(entries().collect::<HashMap<_, _>>())).unwrap().0;
    assert_eq!(bytes(), bytes());
    let mut map = rustc_hash::FxHashMap::with_capacity_and_hasher(1000, Default::default());
    map.extend(entries());
    assert!(!is_refused(Gathered(map)));
}

#[test]
fn a_result_is_accepted_only_as_deep_as_it_can_be_read() {
    let deepest = term(MAX_RESULT_LEVELS);
    assert_eq!(read::<Term>(&deepest).unwrap(), deepest);
    result_to_json(&encode_result(&deepest).unwrap().payload, &[]).unwrap();
    for depth in [MAX_RESULT_LEVELS + 1, 3000] {
        assert!(matches!(encode_result(&term(depth)), Err(Error::OverLimit(Limit::ResultLevels))));
    }
}

#[test]
fn a_result_is_refused_if_a_some_would_be_read_as_none() {
    #[derive(Serialize)]
    struct Found(());
    assert!(encode_result(&Some(())).is_err() && encode_result(&[Some(Found(()))]).is_err());
    assert!(encode_result(&BTreeMap::from([(1, Some(None::<u32>))])).is_err());
    let sound = (None::<()>, Some(Some(1)), Some(vec![()]), ());
    assert_eq!(read::<(_, _, _, _)>(&sound).unwrap(), sound);
}

#[test]
fn a_reference_is_passed_on_only_as_a_reference() {
    let (plain, cbor) = (read::<serde_json::Value>(&table()), read::<Value>(&[table()]));
    assert!(encode_result(&(table(), plain.unwrap())).is_err());
    assert!(encode_result(&cbor.unwrap()).is_err());
    assert_eq!(
        encode_result(&(table(), read::<TableRef>(&table()).unwrap())).unwrap().tables.len(),
        2
    );
    encode_result(&json!({"table_index": 1, "len": 2})).unwrap();
}

#[test]
fn a_reference_is_read_from_serdes_copy() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Found {
        Proof { steps: TableRef },
    }
    let passed = read::<Found>(&Found::Proof { steps: table() }).unwrap();
    assert_eq!(encode_result(&passed).unwrap().tables.len(), 1);
}

#[test]
fn a_tuple_is_not_read_as_a_shorter_one() {
    assert!(read::<((u8, u8), u8)>(&((1, 2, 3), 4)).is_err());
}

#[test]
fn json_spells_out_the_numbers_that_it_cannot_hold() {
    let result = (f64::INFINITY, [f32::NEG_INFINITY], f64::NAN, u128::MAX, i128::MIN, 0.1, 7_u128);
    let (most, least) = (u128::MAX.to_string(), i128::MIN.to_string());
    assert_eq!(
        result_to_json(&encode_result(&result).unwrap().payload, &[]).unwrap(),
        json!(["inf", ["-inf"], "NaN", most, least, 0.1, 7])
    );
    assert!(read::<serde_json::Value>(&[f64::INFINITY]).is_err());
}

#[test]
fn a_json_value_inside_a_result_takes_no_number_for_null() {
    #[derive(Debug, Serialize, Deserialize)]
    enum Found<T> {
        Named { cost: f64, more: Option<BTreeMap<u8, T>> },
        Pair(f32, T),
        Alone(T),
    }
    type Read = Vec<Found<serde_json::Value>>;
    for (number, is_read) in [(0.5, true), (f64::INFINITY, false), (f64::NAN, false)] {
        let more = Some(BTreeMap::from([(1, [number])]));
        let named = Found::Named { cost: f64::INFINITY, more };
        for found in [named, Found::Pair(f32::NAN, [number]), Found::Alone([number])] {
            assert_eq!(read::<Read>(&[&found]).is_ok(), is_read, "{found:?}");
            read::<Vec<Found<Value>>>(&[found]).unwrap();
        }
    }
    assert!(read::<(serde_json::Value,)>(&(u128::MAX,)).is_err());
    assert!(read::<serde_json::Value>(&u128::MAX).is_err());
    assert!(read::<serde_json::Value>(&(i128::from(i64::MIN) - 1)).is_err());
}

#[test]
fn a_json_value_takes_no_number_for_null_though_serde_reads_it_from_a_copy() {
    #[derive(Debug, Serialize, Deserialize)]
    struct Flat<T> {
        #[serde(flatten)]
        inner: Fields<T>,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Fields<T> {
        cost: Option<f64>,
        more: T,
    }
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged<T> {
        Found(Fields<T>),
    }
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged<T> {
        Text(String),
        Found(Fields<T>),
    }
    #[derive(Serialize, Debug, Deserialize)]
    #[serde(untagged)]
    enum Tree {
        Number(f64),
        Word(String),
        List(Vec<Tree>),
    }
    fn reads<T: Serialize + DeserializeOwned>(number: f64) -> [bool; 3] {
        let fields = || Fields { cost: Some(f64::INFINITY), more: [number] };
        [
            read::<Flat<T>>(&Flat { inner: fields() }).is_ok(),
            read::<Tagged<T>>(&Tagged::Found(fields())).is_ok(),
            read::<Untagged<T>>(&Untagged::Found(fields())).is_ok(),
        ]
    }
    assert_eq!(reads::<serde_json::Value>(0.5), [true; 3]);
    for number in [f64::INFINITY, f64::NAN] {
        assert_eq!(reads::<serde_json::Value>(number), [false; 3]);
        assert_eq!(reads::<Vec<serde_json::Value>>(number), [false; 3]);
        assert_eq!(
            [reads::<Vec<f64>>, reads::<Value>, reads::<Tree>].map(|it| it(number)),
            [[true; 3]; 3]
        );
    }
    let far = Fields { cost: None, more: vec![f64::INFINITY; 100_000] };
    read::<Tagged<Vec<f64>>>(&Tagged::Found(far)).unwrap();
}

#[test]
fn a_float_in_json_keeps_its_last_bit() {
    let float: f64 = decode_json(b"0.9662636808280649", &mut Default::default()).unwrap();
    assert_eq!(float, 0.9662636808280649);
}

#[test]
fn a_result_with_keys_of_any_type_can_be_shown() {
    use std::collections::BTreeMap as Map;
    let options = Map::from([(None, 1), (Some("null"), 2)]);
    let result = (Map::from([((1, 2), 3)]), Map::from([(7, 8)]), options);
    let payload = encode_result(&result).unwrap().payload;
    type Read = (Map<(i32, i32), i32>, Map<i32, i32>, Map<Option<String>, i32>);
    assert_eq!(decode_result::<Read>(&payload, Handles::new()).unwrap().0, result.0);
    let shown = result_to_json(&payload, &[]).unwrap();
    assert_eq!(shown, json!([{"[1,2]": 3}, {"7": 8}, {"null": 1, "\"null\"": 2}]));
}

#[test]
fn many_infinities_are_read_from_serdes_copy_by_a_type_that_holds_them() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Found<T> {
        Paths { proof: String, steps: [u64; 32], costs: T },
    }
    #[derive(Serialize, Deserialize)]
    struct Flat<T> {
        name: String,
        #[serde(flatten)]
        costs: BTreeMap<String, T>,
        last: u32,
    }
    fn found<T>(len: usize, costs: T) -> Found<T> {
        Found::Paths { proof: "x".repeat(len), steps: [u64::MAX; 32], costs }
    }
    let inf = f64::INFINITY;
    let (square, long) = (found(200_000, [[inf; 30]; 30]), found(200, vec![inf; 300_000]));
    let costs = (0..5000).map(|n| (format!("node {n}"), inf)).collect();
    let flat = Flat { name: "costs".into(), costs, last: 7 };
    let sound = [
        read::<Found<Vec<Vec<f64>>>>(&square).is_ok(),
        read::<Found<Vec<f64>>>(&long).is_ok(),
        read::<Flat<f64>>(&flat).is_ok(),
    ];
    assert_eq!(sound, [true; 3]);
    assert!(read::<Found<Vec<Vec<serde_json::Value>>>>(&square).is_err());
    assert!(read::<Found<Vec<serde_json::Value>>>(&long).is_err());
    assert!(read::<Flat<serde_json::Value>>(&flat).is_err());
}

#[test]
fn a_long_key_is_read_under_flatten_and_a_number_is_no_fields_name() {
    use std::collections::BTreeMap;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flat {
        #[serde(flatten)]
        proofs: BTreeMap<String, bool>,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Plain {
        proved: bool,
    }
    let flat = Flat { proofs: [("x".repeat(5000), true)].into() };
    assert_eq!(read::<Flat>(&flat).unwrap(), flat);
    read::<Plain>(&BTreeMap::from([(0, true)])).unwrap_err();
}

#[test]
fn a_long_text_is_read_by_a_type_that_only_borrows_it() {
    let long = "x".repeat(5000);
    let keyed = json!({ &long: true });
    assert_eq!(read::<serde_json::Value>(&keyed).unwrap(), keyed);
    let bytes = serde_bytes::ByteArray::new([7; 5000]);
    assert_eq!(read::<serde_bytes::ByteArray<5000>>(&bytes).unwrap(), bytes);
}

#[test]
fn a_tagged_variant_or_a_flattened_field_may_be_a_reference() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Outcome {
        Proved(TableRef),
    }
    #[derive(Serialize, Deserialize)]
    struct Flat {
        inner: TableRef,
        #[serde(flatten)]
        outer: TableRef,
    }
    let result = (Outcome::Proved(table()), Flat { inner: table(), outer: table() });
    let passed = read::<(Outcome, Flat)>(&result).unwrap();
    assert_eq!(encode_result(&passed).unwrap().tables.len(), 3);
    assert_eq!(read::<Mentioning>(&result).unwrap().1.len(), 3);
    assert_eq!(crate::table::extents_in(&read(&result).unwrap()).len(), 3);
    assert!(encode_result(&read::<serde_json::Value>(&result.0).unwrap()).is_err());
}

/// Banks keep digests of flushes that were made so.
#[test]
fn a_reference_is_surveyed_as_a_tuple_of_its_id() {
    let [reference, tuple] = [Survey::of(&table()), Survey::of(&(table().id(),))];
    assert_eq!(reference.unwrap().content, tuple.unwrap().content);
}

#[test]
fn a_task_in_json_takes_no_reference_that_was_read_as_plain_data() {
    let encode = |model: &str| {
        let task = DynamicTask::json("check", &format!("[\0, {model}]"));
        encode_first_task(&DynamicTask { tables: vec![table()], ..task }).map(drop)
    };
    encode(r#"{"table_index": 0}"#).unwrap();
    let plain = read::<serde_json::Value>(&table()).unwrap();
    assert!(encode(&plain.to_string()).unwrap_err().to_string().contains("plain data"));
}

#[test]
fn no_integer_in_a_task_in_json_is_rounded_unless_a_float_reads_it() {
    #[derive(Serialize, Deserialize)]
    struct Rest {
        #[serde(flatten)]
        all: BTreeMap<String, serde_json::Value>,
    }
    let decode = |wide: &str, flat: &str| {
        let json = format!(r#"[{0}, {0}, [{wide}], {{"n": {flat}}}]"#, u128::MAX);
        decode_json::<(u128, f64, serde_json::Value, Rest)>(json.as_bytes(), &mut Handles::new())
    };
    for sound in ["18446744073709551615", "1e30", r#""18446744073709551617""#] {
        assert_eq!(decode(sound, sound).unwrap().0, u128::MAX);
    }
    for wide in ["18446744073709551617", "-9223372036854775809"] {
        assert!(decode(wide, "0").is_err() && decode("0", wide).is_err(), "{wide}");
    }
}
