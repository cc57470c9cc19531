//! Tells whether two runs have made the same children, by their values.
//!
//! Their bytes would not do. A set has no fixed order, a table that is put again has a new id, and a mended job's
//! children carry another program. Banks store these digests, so a change here fails the tasks that it finds running.

use allback_protocol::commit::ChildrenDigest;
use allback_protocol::task::Place;
use allback_worker::{Call, Handle};

use super::{json, pickle};
use crate::hash::{hash, join};
use crate::payload::take_origins;
use crate::run_state::sent::Sent;
use crate::{DynamicTask, shape};

/// Gives what stands for a table in a digest.
pub(super) type Tables<'a> = &'a dyn Fn(&Handle) -> u64;

impl Sent {
    pub fn add(&mut self, children: &[Call], by_content: Tables) {
        for children in children.chunk_by(|a, b| a.label.kind == b.label.kind) {
            let form = shape::form_of(children[0].label.kind);
            children.iter().for_each(|child| self.add_one(child, form, by_content));
        }
    }

    fn add_one(&mut self, child: &Call, form: shape::Form, by_content: Tables) {
        let mut own = [digest(child, form, &by_id); 2];
        if child.tables.iter().any(|it| by_content(it) != by_id(it)) {
            own[1] = digest(child, form, by_content);
        }
        self.add_digests(child.place, own);
    }

    /// The digest that they have together with these further `children`, which are in no scope of theirs.
    pub fn with(&self, children: &[Call], by_content: Tables) -> ChildrenDigest {
        let mut all = self.without_scopes();
        all.add(children, by_content);
        ChildrenDigest { by_id: all.sum[0], by_content: all.sum[1] }
    }
}

pub(super) fn by_id(table: &Handle) -> u64 {
    let id = table.origin();
    join(join(0, id.home().0.into()), id.serial())
}

fn digest(child: &Call, form: shape::Form, of_table: Tables) -> u64 {
    let (kind, value) = (child.label.kind, take_origins(&child.payload, &child.tables));
    let tables = Vec::from_iter(child.tables.iter().map(of_table));
    let by_value = match form {
        shape::Form::Dynamic => dynamic(false, value, &tables),
        shape::Form::Shipped => dynamic(true, value, &tables),
        shape::Form::Json => {
            json::digest(value).map(|text| tables.iter().copied().fold(text, join))
        }
        shape::Form::Ordered => None,
        shape::Form::Unordered(survey) => survey(value, &mut child.tables.clone(), &tables),
    };
    let place = match child.place {
        Place::Once(key) => hash(&key.to_bytes()),
        Place::Wait(key, role, _) => join(hash(&key.to_bytes()), role as u64),
        Place::After(_) => 1,
        _ => 0,
    };
    let value = by_value.unwrap_or_else(|| tables.into_iter().fold(hash(value), join));
    join(join(kind.name_bits(), place), value)
}

/// Leaves out its version, its priority and its programs.
fn dynamic(is_shipped: bool, value: &[u8], mut tables: &[u64]) -> Option<u64> {
    let (name, arguments) = DynamicTask::peek(value)?;
    let mut bare = name;
    if is_shipped {
        bare = name.trim_end_matches(DynamicTask::EARLIER_PROGRAM);
        let programs = 1 + (name.len() - bare.len()) / DynamicTask::EARLIER_PROGRAM.len();
        tables = &tables[..tables.len().checked_sub(programs)?];
    }
    let arguments = pickle::digest(arguments, tables).unwrap_or_else(|| {
        let text = json::digest(arguments).unwrap_or_else(|| hash(arguments));
        tables.iter().copied().fold(text, join)
    });
    Some(join(hash(bare.split('@').next()?.as_bytes()), arguments))
}

#[test]
fn a_shipped_childs_digest_depends_on_its_arguments_and_tables_but_not_on_its_program() {
    let of = |name: &str, arguments: &str, tables: &[u64]| {
        let value = allback_protocol::codec::encode(&(name, arguments, tables));
        dynamic(true, &value, tables).unwrap()
    };
    let first = of("helper@=1", "1 2", &[1, 2, 100]);
    assert_eq!(first, of("helper@=2 +", "1 2", &[1, 2, 100, 101]));
    assert_ne!(first, of("helper@=1", "2 1", &[1, 2, 100]));
    assert_ne!(first, of("helper@=1", "1 2", &[2, 1, 100]));
    assert_ne!(first, of("other@=1", "1 2", &[1, 2, 100]));
}
