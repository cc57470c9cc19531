//! Children that start before their parent has returned.

use allback_protocol::commit::Flush;
use allback_protocol::fleet::mix;
use allback_protocol::goal::GoalKey;
use allback_protocol::kind::{Kind, SHIPPED};
use allback_protocol::task::Place;
use allback_worker::Call;
use rustc_hash::FxHashMap;

use crate::limits::{Limit, MAX_FLUSHES};
use crate::payload::take_origins;
use crate::{Context, DynamicTask, Error};

/// The digest of children that are known to be further ones, however much they look like the first.
const UNLIKE_ANY: u64 = u64::MAX;

/// What a run remembers of its own flushes.
#[derive(Default)]
pub(super) struct Flushes {
    /// The bank would take a second use of one for a rerun's, and drop its children.
    /// Each is kept with how many came before it.
    names: FxHashMap<u64, usize>,
    /// How many of those came before its last checkpoint.
    saved: usize,
    /// The [version](super::NewProgram::run_as) of the code that gives those names, or zero.
    pub version: u32,
    /// The digest of the children that have left the run since its last flush.
    digest: u64,
}

impl Flushes {
    pub fn note_checkpoint(&mut self) {
        // The heir's own type says which version may run it.
        (self.version, self.digest, self.saved) = (0, 0, self.names.len());
    }
}

impl Context {
    /// Starts the children spawned so far, and waits until the cluster has accepted them.
    ///
    /// They run even if this task then fails. The first flush of each `name` wins: when a rerun of
    /// this task flushes the same name, its children are dropped instead. So give the same name to
    /// the same children in every run. A run that gives one to further children gets [`Error::FlushNameUsed`].
    /// To give other children a name from before a [checkpoint](Context::checkpoint) fails the job, in any run.
    pub fn flush(&mut self, name: u64) -> Result<(), Error> {
        if self.spending.open_scopes > 0 {
            return Err(Error::FlushInScope);
        }
        self.check_sound()?;
        let has_children = self.has_unflushed_children();
        let Flushes { names, saved, .. } = &mut **self.flushes.get_or_insert_default();
        let is_spent = match names.get(&name) {
            Some(_) if !has_children => return Ok(()),
            Some(nth) if nth >= saved => return Err(Error::FlushNameUsed(name)),
            // An error would not do: the next try would begin at the checkpoint, and pass for a rerun of the first use.
            Some(_) => true,
            None if names.len() == MAX_FLUSHES => return Err(Error::OverLimit(Limit::Flushes)),
            None => false,
        };
        names.insert(name, names.len());
        let children = self.take_children_to_send();
        let Flushes { version, digest, .. } = &mut **self.flushes.get_or_insert_default();
        let digest = std::mem::take(digest);
        let flush =
            Flush { name, version: *version, digest: if is_spent { UNLIKE_ANY } else { digest } };
        self.spending.keep_children(0, 0);
        self.tags.forget();
        let answer = self.identity.begin_asking(|worker, now| {
            let mut burst = self.burst.lock();
            burst.harvest(worker, now);
            let run = burst.run.as_ref().expect("a context is lent only to a run");
            worker.sending().flush(run, flush, children, now)
        });
        self.await_bank(answer).map(drop)
    }

    /// Takes the children that it still has. They belong to its next flush, if there is one.
    pub(super) fn take_children_to_send(&mut self) -> Vec<Call> {
        let children = std::mem::take(self.children());
        let sum = &mut self.flushes.get_or_insert_default().digest;
        *sum = children.iter().map(digest).fold(*sum, u64::wrapping_add);
        children
    }

    /// The version under which an earlier run of this task has flushed, if any has.
    pub(super) fn flushed_before(&self) -> Option<u32> {
        self.with_own_run(|worker, run, _| worker.checkpoints().flushed_before(run))
    }

    pub(super) fn has_ever_flushed(&self) -> bool {
        self.flushes.as_ref().is_some_and(|it| !it.names.is_empty())
            || self.flushed_before().is_some()
    }

    pub(super) fn has_unflushed_children(&mut self) -> bool {
        self.release_repeats();
        !self.children().is_empty() || self.spending.sent_children > 0
    }
}

fn digest(child: &Call) -> u64 {
    let key = match child.place {
        Place::Once(key) | Place::Wait(key, ..) => Some(key),
        _ => None,
    };
    digest_of(child.label.kind, key, take_origins(&child.payload, &child.tables))
}

/// Banks store sums of these, so it must never change. It leaves out what a sound rerun may have anew: the child's
/// version, its program, its tables' ids, and the order of its bytes, since a set does not keep that.
fn digest_of(kind: Kind, key: Option<GoalKey>, value: &[u8]) -> u64 {
    let is_shipped = kind.without_results() == Kind::of(SHIPPED);
    let shipped = is_shipped.then(|| DynamicTask::peek(value)).flatten();
    let (name, arguments) = shipped.unwrap_or(("", value));
    let bytes = name.as_bytes().iter().take_while(|&&it| it != b'@').chain(arguments);
    let bytes = bytes.copied().chain(key.into_iter().flat_map(|it| it.to_bytes()));
    mix(bytes.map(|byte| mix(byte.into())).fold(kind.name_bits(), u64::wrapping_add))
}

#[test]
fn a_childs_digest_depends_on_its_arguments_but_not_on_their_order_or_its_program() {
    let of = |arguments: &str, program_bytes: u64| {
        let value = allback_protocol::codec::encode(&("helper", arguments, program_bytes));
        digest_of(Kind::of(SHIPPED), None, &value)
    };
    assert_eq!(of("{1, 2}", 100), of("{2, 1}", 100));
    assert_eq!(of("{1, 2}", 100), of("{1, 2}", 101));
    assert_ne!(of("{1, 2}", 100), of("{1, 3}", 100));
    let tagged = |tag: &[u8]| digest_of(Kind::of("leaf"), Some(GoalKey::of(tag)), &[]);
    assert_ne!(tagged(b"1"), tagged(b"2"));
}
