use std::collections::{BTreeMap, HashSet};

use allback_worker::Handles;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value as Json, json};

use crate::payload::{decode_json, decode_result, encode_result};

/// The field for which `T` is refused. Any other error is a mistake in the test.
fn lacked<T: Serialize + DeserializeOwned>(result: impl Serialize) -> Option<String> {
    let payload = encode_result(&result).unwrap().payload;
    let error = decode_result::<T>(&payload, Handles::new()).err()?.to_string();
    let (_, field) = error.split_once("has no field `").expect(&error);
    Some(field.split('`').next().unwrap().into())
}

#[track_caller]
fn lacks_proof<T: Serialize + DeserializeOwned>(result: Json) {
    assert_eq!(lacked::<T>(result).as_deref(), Some("proof"));
}

#[track_caller]
fn reads<T: Serialize + DeserializeOwned>(result: Json) {
    assert_eq!(lacked::<T>(result), None);
}

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Old<T = u64> {
    proof: Option<T>,
}

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct New {
    witness: Option<u64>,
}

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[serde(tag = "kind")]
enum Tagged<A, B = Old> {
    A(A),
    B(B),
    Unit,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Open<T> {
    A(T),
    #[serde(other)]
    Other,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind", content = "body")]
enum Adjacent<T> {
    A(T),
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Either<A, B> {
    A(A),
    B(B),
}

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Flat<T> {
    name: Option<String>,
    #[serde(flatten)]
    rest: T,
}

#[derive(Serialize, Deserialize)]
struct Both<T> {
    cost: u64,
    proof: T,
}

#[derive(Serialize, Deserialize)]
struct Cost {
    cost: u64,
}

#[derive(Serialize, Deserialize)]
struct In<T> {
    inner: T,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tree<T> {
    Pair { left: Box<Tree<T>>, right: Box<Tree<T>> },
    Leaf { name: String },
    A(T),
}

#[test]
fn a_field_that_a_type_lacks_is_an_error_though_serde_reads_from_a_copy() {
    for proof in [json!(1), json!(null), json!("text"), json!({"steps": [1]})] {
        lacks_proof::<New>(json!({"proof": proof}));
        lacks_proof::<Tagged<New>>(json!({"kind": "A", "proof": proof}));
        lacks_proof::<Tagged<New>>(json!({"kind": "Unit", "proof": proof}));
        lacks_proof::<Open<New>>(json!({"kind": "A", "proof": proof}));
        lacks_proof::<Open<Flat<New>>>(json!({"kind": "A", "proof": proof}));
        lacks_proof::<Flat<Open<New>>>(json!({"kind": "A", "proof": proof}));
        lacks_proof::<Flat<Open<Cost>>>(json!({"kind": "A", "cost": 1, "proof": proof}));
        lacks_proof::<Adjacent<New>>(json!({"body": {"proof": proof}, "kind": "A"}));
        lacks_proof::<Either<String, New>>(json!({"proof": proof}));
        lacks_proof::<Flat<New>>(json!({"name": "x", "proof": proof}));
        lacks_proof::<Flat<Option<New>>>(json!({"proof": proof}));
        lacks_proof::<Flat<Tagged<New>>>(json!({"name": "x", "kind": "A", "proof": proof}));
        lacks_proof::<Tagged<Flat<New>>>(json!({"name": "x", "kind": "A", "proof": proof}));
        lacks_proof::<Flat<BTreeMap<String, New>>>(json!({"first": {"proof": proof}}));
        lacks_proof::<Tagged<In<Vec<New>>>>(json!({"kind": "A", "inner": [{}, {"proof": proof}]}));
    }
}

#[test]
fn a_field_is_lacked_though_a_variant_that_does_not_read_the_result_has_it() {
    lacks_proof::<Either<Cost, Both<u64>>>(json!({"cost": 1, "proof": 1}));
    lacks_proof::<Either<Both<u64>, Cost>>(json!({"cost": 1, "proof": "text"}));
    lacks_proof::<Either<Both<u64>, New>>(json!({"proof": 1}));
    lacks_proof::<Either<New, Json>>(json!({"proof": 1}));
    lacks_proof::<Flat<Option<Both<u64>>>>(json!({"proof": 1}));
    let pair = json!([{"kind": "A", "proof": 1}, {"kind": "A", "proof": 1}]);
    lacks_proof::<(Tagged<Old>, Tagged<New>)>(pair);
}

#[test]
fn a_type_that_reads_every_field_from_serdes_copy_is_accepted() {
    fn everywhere<T: Serialize + DeserializeOwned>(fields: Json) {
        let mut tagged = fields.clone();
        tagged["kind"] = json!("A");
        reads::<Tagged<T>>(tagged.clone());
        reads::<Open<T>>(tagged.clone());
        reads::<Flat<Tagged<T>>>(tagged.clone());
        reads::<Tagged<Flat<T>>>(tagged);
        reads::<Adjacent<T>>(json!({"body": fields, "kind": "A"}));
        reads::<Flat<Adjacent<T>>>(json!({"body": fields, "kind": "A", "name": "x"}));
        reads::<Either<u8, Adjacent<T>>>(json!({"body": fields, "kind": "A"}));
        reads::<Tagged<In<Vec<T>>>>(json!({"kind": "A", "inner": vec![&fields; 40]}));
        reads::<Either<In<u8>, T>>(fields.clone());
        reads::<Either<T, New>>(fields.clone());
        reads::<Flat<Either<T, New>>>(fields.clone());
        reads::<Flat<Option<T>>>(fields.clone());
        reads::<Flat<T>>(fields);
    }
    #[derive(Serialize, Deserialize)]
    #[serde(rename_all = "lowercase")]
    enum Outer<T> {
        Proof(T),
    }
    #[derive(Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Alias {
        #[serde(alias = "proof")]
        witness: u64,
    }
    let nested = || json!({"proof": {"steps": [{"rule": "cut"}], "by": null}});
    everywhere::<Old>(json!({"proof": 1}));
    everywhere::<Old>(json!({"proof": null}));
    everywhere::<Alias>(json!({"proof": 1}));
    everywhere::<Outer<u64>>(json!({"proof": 1}));
    everywhere::<Both<u64>>(json!({"cost": 1, "proof": 1}));
    #[derive(Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Nothing {}
    reads::<Either<Nothing, Flat<Outer<u64>>>>(json!({"proof": 1}));
    everywhere::<Json>(nested());
    everywhere::<Old<ciborium::Value>>(nested());
    everywhere::<Outer<ciborium::Value>>(nested());
    everywhere::<BTreeMap<String, Json>>(nested());
    everywhere::<BTreeMap<String, ciborium::Value>>(nested());
}

#[test]
fn a_variant_that_is_there_for_anything_else_may_drop_it() {
    let other = || json!({"kind": "Later", "name": "x", "proof": {"steps": 1}, "rule": "cut"});
    reads::<Open<New>>(other());
    reads::<Flat<Open<New>>>(other());
    reads::<Either<u8, Flat<Open<New>>>>(other());
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "group")]
    enum Groups {
        First(Open<New>),
        #[serde(other)]
        Other,
    }
    reads::<Groups>(json!({"group": "First", "kind": "Later", "proof": 1}));
    reads::<Groups>(json!({"group": "Second", "kind": "A", "proof": 1}));
    reads::<Tagged<ciborium::Value>>(json!({"kind": "A", "proof": {"steps": 1}}));
    reads::<Either<Cost, Json>>(other());
    reads::<Either<Tagged<New>, ciborium::Value>>(other());
}

#[test]
fn a_variant_that_only_a_shorter_list_would_fit_lacks_nothing() {
    #[derive(Serialize, Deserialize)]
    struct Small {
        cost: u8,
    }
    let mut all = vec![json!({"cost": 1, "proof": 1}); 40];
    all[20]["cost"] = json!(1000);
    reads::<Either<Vec<Small>, Vec<Both<u64>>>>(json!(all));
}

#[test]
fn a_type_that_panics_at_what_it_is_tried_with_is_accepted() {
    #[derive(Serialize)]
    struct Trusting;
    impl<'de> Deserialize<'de> for Trusting {
        fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
            Cost::deserialize(from).unwrap();
            Ok(Trusting)
        }
    }
    reads::<Tagged<Trusting>>(json!({"kind": "A", "cost": 1}));
}

#[test]
fn one_lacked_field_is_found_at_the_end_of_a_large_result() {
    let item = |kind, n| json!({"kind": kind, "name": format!("goal {n}"), "proof": n});
    let mut all: Vec<_> = (0..10_000).map(|n| item("B", n)).collect();
    reads::<Vec<Tagged<Flat<New>, Flat<Old>>>>(json!(all));
    all.push(item("A", 0));
    lacks_proof::<Vec<Tagged<Flat<New>, Flat<Old>>>>(json!(all));

    fn tree(depth: u32, n: u32) -> Json {
        match (depth, n) {
            (0, 1023) => json!({"kind": "A", "proof": 1}),
            (0, _) => json!({"kind": "Leaf", "name": format!("x{n}")}),
            _ => {
                json!({"kind": "Pair", "left": tree(depth - 1, 2 * n), "right": tree(depth - 1, 2 * n + 1)})
            }
        }
    }
    reads::<Tree<Old>>(tree(10, 0));
    lacks_proof::<Tree<New>>(tree(10, 0));
}

#[test]
fn a_first_task_in_json_lacks_no_field_either() {
    let json = br#"{"inner": {"kind": "A", "proof": 1}}"#;
    assert!(decode_json::<In<Tagged<Old>>>(json, &mut Default::default()).is_ok());
    let error = decode_json::<In<Tagged<New>>>(json, &mut Default::default()).err().unwrap();
    assert_eq!(error.to_string(), "the type has no field `proof`");
}

#[test]
fn a_deep_untagged_tree_is_read_though_a_try_would_backtrack_for_ever() {
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Proof {
        Step { from: Box<Proof>, rule: String },
        Lemma { from: Box<Proof>, name: String },
        Axiom { axiom: u64 },
    }
    let chain = |last| (0..50).fold(last, |from: Json, _| json!({"from": from, "rule": "cut"}));
    reads::<Proof>(chain(json!({"axiom": 1})));
    let mut top = chain(json!({"axiom": 1}));
    top["proof"] = json!(1);
    lacks_proof::<Proof>(top);
}

#[test]
fn an_infinity_deep_in_an_untagged_tree_is_read_or_refused_without_backtracking_for_ever() {
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Proof<T> {
        Step { from: Box<Proof<T>>, rule: u8 },
        Lemma { from: Box<Proof<T>>, name: u8 },
        Axiom { cost: T },
    }
    let last = Proof::Axiom { cost: f64::INFINITY };
    let chain = (0..50).fold(last, |from, rule| Proof::Step { from: from.into(), rule });
    let payload = encode_result(&chain).unwrap().payload;
    assert!(decode_result::<Proof<f64>>(&payload, Handles::new()).is_ok());
    assert!(decode_result::<Proof<Json>>(&payload, Handles::new()).is_err());
}

#[derive(Serialize, Deserialize)]
struct Aliased {
    #[serde(alias = "proof")]
    witness: Option<u64>,
}

#[test]
fn a_struct_with_a_tag_is_read_by_its_own_type_and_still_lacks_other_fields() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    struct Steps {
        #[serde(alias = "length")]
        steps: u64,
        #[serde(skip_deserializing)]
        proof: Option<u64>,
    }
    reads::<Steps>(json!({"kind": "Steps", "steps": 1}));
    reads::<Steps>(json!({"kind": "Steps", "length": 0}));
    reads::<Either<Steps, String>>(json!({"kind": "Steps", "steps": 1}));
    lacks_proof::<Steps>(json!({"kind": "Steps", "steps": 1, "proof": 1}));
    lacks_proof::<Either<Steps, String>>(json!({"kind": "Steps", "steps": 1, "proof": 1}));
    assert_eq!(lacked::<Steps>(json!({"kind": "Other", "steps": 1})).as_deref(), Some("kind"));
    reads::<Flat<ciborium::Value>>(json!({"name": "x", "proof": 1}));
}

#[test]
fn a_field_that_is_read_and_not_written_is_not_lacked() {
    #[derive(Serialize, Deserialize)]
    struct Quiet {
        #[serde(skip_serializing, rename = "proof")]
        _proof: Old,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        steps: Vec<u8>,
        cost: f32,
    }
    let item = |n| json!({"kind": "A", "proof": {"proof": n}, "steps": [], "cost": 0.1});
    reads::<Vec<Tagged<Quiet>>>((0..100).map(item).collect());
    #[derive(Serialize, Deserialize)]
    struct Terse {
        #[serde(alias = "proof")]
        witness: Old,
        #[serde(skip_serializing_if = "Option::is_none")]
        steps: Option<u8>,
        cost: f32,
    }
    let item = |n| json!({"kind": "A", "proof": {"proof": n}, "steps": null, "cost": 0.1});
    reads::<Vec<Tagged<Terse>>>((0..10_000).map(item).collect());
    // There are too many to try each.
    lacks_proof::<Vec<Tagged<Flat<Unwritten>>>>(json!(vec![
        json!({"kind": "A", "proof": 1});
        1000
    ]));
}

#[derive(Serialize, Deserialize)]
struct Unwritten {
    #[serde(skip_serializing, rename = "proof")]
    _proof: u64,
}

#[test]
fn a_field_is_lacked_though_a_type_that_looks_the_same_reads_it() {
    #[derive(Serialize, Deserialize)]
    struct Nothing {}
    let pair = json!([{"kind": "A", "proof": 1}, {"kind": "A", "proof": 1}]);
    reads::<(Tagged<Unwritten>, Tagged<Unwritten>)>(pair.clone());
    lacks_proof::<(Tagged<Unwritten>, Tagged<Nothing>)>(pair);
}

#[test]
fn an_empty_field_is_lacked_however_deep_it_lies() {
    let leaf = json!({"kind": "Leaf", "name": "x"});
    for proof in [json!(null), json!([]), json!({})] {
        let last = json!({"kind": "A", "cost": 1, "proof": proof});
        let above = |left, _| json!({"kind": "Pair", "left": left, "right": leaf});
        lacks_proof::<Tree<Cost>>((0..20).fold(last, above));
    }
}

#[test]
fn a_lacked_field_is_found_beside_an_alias_in_a_set_in_a_key_and_beside_a_random_default() {
    let item = |kind, n| json!({"kind": kind, "name": format!("goal {n}"), "proof": n});
    let mut all: Vec<_> = (0..10_000).map(|n| item("B", n)).collect();
    reads::<Vec<Tagged<Flat<New>, Flat<Aliased>>>>(json!(all));
    reads::<HashSet<Tagged<Flat<New>, Flat<Old>>>>(json!(all));
    all.insert(5000, item("A", 7));
    lacks_proof::<Vec<Tagged<Flat<New>, Flat<Aliased>>>>(json!(all));
    lacks_proof::<HashSet<Tagged<Flat<New>, Flat<Old>>>>(json!(all));

    let keyed = BTreeMap::from([(Tagged::<Old>::A(Old { proof: Some(1) }), 0)]);
    assert_eq!(lacked::<BTreeMap<Tagged<New>, u8>>(keyed).as_deref(), Some("proof"));

    #[derive(Serialize, Deserialize)]
    struct Stamped {
        #[serde(default = "fastrand::f64")]
        stamp: f64,
    }
    assert!(decode_json::<Tagged<Stamped>>(br#"{"kind": "A"}"#, &mut Default::default()).is_ok());
    assert!(
        decode_json::<Tagged<Stamped>>(br#"{"kind": "A", "proof": 1}"#, &mut Default::default())
            .is_err()
    );
}

#[test]
fn a_zero_is_lacked_though_another_variant_reads_one_by_an_alias() {
    let both = json!([{"kind": "B", "proof": 0}, {"kind": "A", "proof": 0}]);
    lacks_proof::<Vec<Tagged<New, Aliased>>>(both);
}

#[test]
fn the_end_of_a_deep_untagged_tree_is_judged_without_a_try_that_would_backtrack_for_ever() {
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Proof<T> {
        Step { from: Box<Proof<T>>, rule: String },
        Lemma { from: Box<Proof<T>>, name: String },
        Axiom { axiom: T },
    }
    for proof in [0, 1] {
        let last = json!({"axiom": {"kind": "A", "proof": proof}});
        let chain = (0..50).fold(last, |from, _| json!({"from": from, "rule": "cut"}));
        let payload = encode_result(&chain).unwrap().payload;
        let error = decode_result::<Proof<Tagged<New>>>(&payload, Handles::new()).err().unwrap();
        assert!(error.to_string().contains("field `proof`"), "{error}");
        reads::<Proof<Tagged<Aliased>>>(chain);
    }
}

#[test]
#[ignore = "a measurement"]
fn time_of_reading_tagged_results() {
    #[derive(serde::Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Node<T> {
        Pair { left: Box<Node<T>>, right: Box<Node<T>> },
        Leaf(T),
    }
    #[derive(serde::Serialize, Deserialize)]
    struct Same {
        proof: u64,
    }
    #[derive(serde::Serialize, Deserialize)]
    struct Grown {
        proof: u64,
        more: Option<u64>,
    }
    fn tree(depth: u32) -> Node<Same> {
        let below = || tree(depth - 1).into();
        if depth == 0 {
            Node::Leaf(Same { proof: 1 })
        } else {
            Node::Pair { left: below(), right: below() }
        }
    }
    fn time<T: serde::Serialize + DeserializeOwned>(payload: &[u8]) -> std::time::Duration {
        let once = |_| {
            let began = std::time::Instant::now();
            decode_result::<Vec<Node<T>>>(payload, Handles::new()).unwrap();
            began.elapsed()
        };
        (0..3 + 100_000 / payload.len()).map(once).min().unwrap()
    }
    for (trees, depth) in [(1, 0), (40_000, 0), (1, 3), (1, 14)] {
        let payload =
            encode_result(&Vec::from_iter((0..trees).map(|_| tree(depth)))).unwrap().payload;
        let (same, grown) = (time::<Same>(&payload), time::<Grown>(&payload));
        println!(
            "{trees} trees of depth {depth}: {same:?} by their own type, {grown:?} with one more field"
        );
    }
}
