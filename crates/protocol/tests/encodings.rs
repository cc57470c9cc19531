//! Fails if what nodes send each other is not what the protocol's version is a hash of.
//!
//! Messages have no field names, so two nodes that differ in one type would misread each other.
//! `src/encodings.txt` has the definition of every type that serde encodes, in the crates that talk to other nodes.
//! They are found in the sources, so that a new one cannot be forgotten.

use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};

const CRATES: [&str; 11] = [
    "bank",
    "catalog",
    "consensus",
    "credit",
    "net",
    "protocol",
    "replica",
    "sched",
    "server",
    "store",
    "worker",
];
const RECORD: &str = "ALLBACK_RECORD_ENCODINGS";

#[test]
fn no_encoding_changes_under_the_same_version() {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut definitions = Definitions::default();
    CRATES.iter().for_each(|name| definitions.find(&here.with_file_name(name).join("src")));
    // Moving a type to another file changes nothing.
    definitions.0.sort();
    let path = here.join("src/encodings.txt");
    let (old, new) = (fs::read_to_string(&path).unwrap(), definitions.0.join("\n") + "\n");
    if old != new && std::env::var_os(RECORD).is_some() {
        return fs::write(path, new).unwrap();
    }
    let only_in = |one: &str, other: &str| {
        Vec::from_iter(one.lines().filter(|it| !other.contains(it))).join("\n")
    };
    assert!(
        old == new,
        "Encodings have changed. To record them, which gives a new version, run\n\n    \
         {RECORD}=1 cargo test --workspace --test encodings\n\nBefore:\n{}\n\nNow:\n{}",
        only_in(&old, &new),
        only_in(&new, &old),
    );
}

/// One line for each type, without its comments or anything else that serde does not see.
#[derive(Default)]
struct Definitions(Vec<String>);

impl Definitions {
    fn find(&mut self, path: &Path) {
        if path.is_dir() {
            fs::read_dir(path).unwrap().for_each(|entry| self.find(&entry.unwrap().path()));
        } else if path.extension().is_some_and(|it| it == "rs") {
            self.visit_file_mut(&mut syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap());
        }
    }
}

impl VisitMut for Definitions {
    fn visit_item_mut(&mut self, item: &mut syn::Item) {
        let mentions = |attributes: &[syn::Attribute], name, word| {
            let mut named = attributes.iter().filter(|it| it.path().is_ident(name));
            named.any(|it| it.to_token_stream().to_string().contains(word))
        };
        let is_encoded = match item {
            syn::Item::Mod(it) if mentions(&it.attrs, "cfg", "test") => return,
            syn::Item::Struct(it) => mentions(&it.attrs, "derive", "Deserialize"),
            syn::Item::Enum(it) => mentions(&it.attrs, "derive", "Deserialize"),
            syn::Item::Impl(it) => it.trait_.as_ref().is_some_and(|it| it.1.is_ident("Serialize")),
            _ => false,
        };
        visit_mut::visit_item_mut(self, item);
        self.0.extend(is_encoded.then(|| item.to_token_stream().to_string().replace(" , }", " }")));
    }

    fn visit_attributes_mut(&mut self, attributes: &mut Vec<syn::Attribute>) {
        attributes.retain(|it| it.path().is_ident("serde"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut syn::Visibility) {
        *visibility = syn::Visibility::Inherited;
    }
}
