//! A bank's state in a form that every later release can read.
//!
//! A snapshot has its fields in order and without names, so only the code that wrote it can read it.
//! This form is MessagePack, with the name of every field and variant. It is the [`Bank`], and then
//! one value for each blob, so that a frontier on disk never has to fit in memory, and threads can share the work.
//!
//! # To change the state
//!
//! | the change | what keeps old states opening |
//! |---|---|
//! | a new field whose default is right for them | `#[serde(default)]` |
//! | a new variant | nothing |
//! | another name | `#[serde(alias = "old")]` |
//! | anything else | a step in `migration`, in a new list once the last has been released |
//!
//! A field or variant that this release does not know is an error: it may hold credit.

mod migration;
mod strict;

use std::io::{self, Read, Write};
use std::ops::Range;

use allback_protocol::blob::{Blob, BlobId};
use allback_protocol::codec;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::strict::Strict;
use super::Bank;
use super::blobs::Blobs;
use super::spill::{MovedRuns, PortableRun};

/// The format that this release writes. It reads every earlier one too.
pub const FORMAT: u32 = migration::STEPS.len() as u32 + 1;

/// The three things that stay bytes. A test holds each to its number, so to change one, raise that and
/// convert the bytes of lower numbers in [`Converted`].
///
/// Keys and lemmas are found by their offsets from all over the state. A continuation's results are part
/// of its payload, which a bank does not open again.
const FROZEN: Frozen = Frozen { keys: 1, lemmas: 1, continuations: 1 };

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Frozen {
    keys: u32,
    lemmas: u32,
    continuations: u32,
}

/// What follows the bank.
#[derive(Serialize, Deserialize)]
enum Part {
    /// Tasks that wait on disk.
    Tasks {
        blob: BlobId,
        runs: Vec<PortableRun>,
    },
    /// A blob of seen keys.
    Keys(Bytes),
    /// A blob of lemmas, and of keys that lead to them.
    Lemmas(Bytes),
    /// A blob of jobs' results. They are encoded as in lemmas, and frozen under the same number.
    Results(Bytes),
    End,
}

/// Writes one value with its field names.
pub fn write<T: Serialize>(sink: &mut impl Write, value: &T) -> io::Result<()> {
    // This is how encoded values know to write themselves out.
    let mut serializer = rmp_serde::Serializer::new(sink).with_struct_map().with_human_readable();
    value.serialize(&mut serializer).map_err(|error| match error {
        rmp_serde::encode::Error::InvalidValueWrite(error) => error.into(),
        error => io::Error::other(error),
    })
}

/// Reads what [`write()`] wrote. What does not fit `T` is an error of the kind `InvalidData`.
///
/// The source is `dyn` because a bank's decoder is megabytes of code, and each type of source would have its own.
pub fn read<T: DeserializeOwned>(source: &mut dyn Read) -> io::Result<T> {
    let mut deserializer = rmp_serde::Deserializer::new(source).with_human_readable();
    T::deserialize(Strict(&mut deserializer)).map_err(invalid)
}

/// The same of bytes in memory, which is quicker, since no name of a field is copied.
///
/// It is a second decoder for each `T`, so it is only for the blobs, which have nearly all of a large state.
fn parse<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable();
    T::deserialize(Strict(&mut deserializer)).map_err(invalid)
}

/// Writes a bank's state, without what is in its blobs.
pub fn write_bank(sink: &mut impl Write, bank: &Bank) -> io::Result<()> {
    write(sink, &FROZEN)?;
    write(sink, bank)?;
    write(sink, &Part::End)
}

/// A blob that is yet to be written.
pub struct Unwritten(Blob, Contents);

enum Contents {
    Runs(Vec<Range<usize>>),
    Frozen(fn(Bytes) -> Part),
}

impl Unwritten {
    /// All that [`write_bank`] leaves out.
    pub fn of(bank: &Bank) -> Vec<Unwritten> {
        let tasks = PortableRun::places(bank.parts.spills().map(|(_, spill)| spill));
        let frozen = |blobs: &Blobs, part: fn(Bytes) -> Part| {
            blobs.all().into_iter().map(move |blob| Unwritten(blob, Contents::Frozen(part)))
        };
        tasks
            .map(|(blob, runs)| Unwritten(blob, Contents::Runs(runs)))
            .chain(frozen(bank.goals.blobs(), Part::Keys))
            .chain(frozen(bank.lemmas.blobs(), Part::Lemmas))
            .chain(frozen(bank.jobs.files.blobs(), Part::Results))
            .collect()
    }

    /// Gives it in portable form.
    pub fn encode(self) -> io::Result<Vec<u8>> {
        let (Unwritten(blob, contents), mut bytes) = (self, Vec::new());
        let part = match contents {
            Contents::Runs(places) => {
                let runs = places.into_iter().map(|it| PortableRun::read(&blob, it)).collect();
                Part::Tasks { blob: blob.id(), runs }
            }
            Contents::Frozen(part) => part(blob.read_all()),
        };
        write(&mut bytes, &part).map(|()| bytes)
    }
}

/// A blob that has been made anew for this release.
pub struct Converted {
    /// Whoever has made it should move it out of memory.
    pub blob: Blob,
    /// If it has tasks: where they were, and where they are now.
    moved: Option<MovedRuns>,
}

impl Converted {
    /// Reads what [`Unwritten::encode`] gave in `format`.
    pub fn decode(bytes: &[u8], format: u32) -> io::Result<Converted> {
        let part = migration::parse_part(bytes, check(format)?)?;
        Converted::of(part).ok_or_else(|| invalid("a blob has no contents"))
    }

    fn of(part: Part) -> Option<Converted> {
        match part {
            Part::Tasks { blob: old, runs } => {
                let mut bytes = Vec::new();
                let places =
                    Vec::from_iter(runs.iter().map(|it| (it.offset, it.append_to(&mut bytes))));
                let blob = Blob::new(bytes.into());
                let moved = places
                    .into_iter()
                    .map(|(offset, place)| ((old, offset), (blob.clone(), place)));
                Some(Converted { moved: Some(moved.collect()), blob })
            }
            Part::Keys(bytes) | Part::Lemmas(bytes) | Part::Results(bytes) => {
                Some(Converted { blob: Blob::new(bytes), moved: None })
            }
            Part::End => None,
        }
    }
}

/// A bank that has been read, and waits for its blobs.
pub struct Unfinished(Bank, Vec<Converted>);

impl Unfinished {
    /// Reads what [`write_bank`] wrote in `format`.
    ///
    /// Up to format 2, the blobs follow in `source`. `keep` is shown each, and should move it out of memory.
    pub fn read(
        source: &mut dyn Read,
        format: u32,
        keep: impl Fn(&Blob) -> io::Result<()>,
    ) -> io::Result<Unfinished> {
        let frozen: Frozen = read(source)?;
        if frozen != FROZEN {
            return Err(invalid(format!("unknown formats: {frozen:?}")));
        }
        let (bank, mut blobs) = (migration::read_bank(source, check(format)?)?, Vec::new());
        while let Some(converted) = Converted::of(migration::read_part(source, format)?) {
            keep(&converted.blob)?;
            blobs.push(converted);
        }
        Ok(Unfinished(bank, blobs))
    }

    /// The bank, of which nothing must be asked that is in a blob.
    pub fn bank(&self) -> &Bank {
        &self.0
    }

    /// Gives a snapshot and its blobs for this release. The order of `blobs` does not matter.
    pub fn finish(self, blobs: Vec<Converted>) -> io::Result<(Bytes, Vec<Blob>)> {
        let Unfinished(mut bank, inline) = self;
        let (mut moved, mut unchanged) = (MovedRuns::new(), Vec::new());
        for converted in inline.into_iter().chain(blobs) {
            match converted.moved {
                Some(runs) => moved.extend(runs),
                None => unchanged.push(converted.blob),
            }
        }
        let mut missing = None;
        bank.parts.visit_spills(|spill| missing = missing.or(spill.follow(&moved).err()));
        if let Some(id) = missing {
            return Err(invalid(format!("it lacks the tasks of blob {id}")));
        }
        bank.goals.blobs_mut().attach(unchanged.clone()).map_err(invalid)?;
        bank.jobs.files.blobs_mut().attach(unchanged.clone()).map_err(invalid)?;
        bank.jobs.make_room_for_all(&bank.rules);
        bank.lemmas.blobs_mut().attach(unchanged).map_err(invalid)?;
        bank.channels.measure();
        bank.identities.live.values_mut().for_each(|identity| identity.tasks.recount());
        bank.parts.recount();
        bank.cancelled.sweep_those(|escrow| bank.parts.may_have_members(escrow));
        bank.suspensions.lose_pages();
        Ok((codec::encode(&bank), bank.all_blobs()))
    }
}

fn check(format: u32) -> io::Result<u32> {
    let is_known = (1..=FORMAT).contains(&format);
    if is_known { Ok(format) } else { Err(invalid(format!("unknown format {format}"))) }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use allback_protocol::encoded::Encoded;
    use allback_protocol::pack::Pack;
    use allback_protocol::scope::{Closing, Continuation, Piece};

    use super::*;

    #[derive(Debug, Serialize, Deserialize)]
    struct Old {
        depth: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        #[serde(default)]
        tries: u8,
        depth: u64,
    }

    fn reread<T: DeserializeOwned>(value: &impl Serialize) -> io::Result<T> {
        let mut bytes = Vec::new();
        write(&mut bytes, value)?;
        read(&mut &bytes[..])
    }

    #[test]
    fn values_that_are_kept_as_bytes_are_read_by_a_type_with_more_fields() {
        let (old, new) = (Old { depth: 300 }, New { tries: 0, depth: 300 });
        let encoded = Encoded::<Old>::from(codec::encode(&old).to_vec());
        assert_eq!(*reread::<Encoded<New>>(&encoded).unwrap(), codec::encode(&new));
        assert_eq!(reread::<Pack<New>>(&Pack::from_iter([old])).unwrap().unpack(), [new]);
    }

    #[test]
    fn a_label_from_before_lines_had_weights_keeps_its_own_scope() {
        use allback_protocol::task::{Family, Kind, Label};
        use allback_protocol::{BankId, JobId};

        #[derive(Serialize)]
        struct OldLabel {
            job: JobId,
            scope: Option<JobId>,
            has_own_scope: bool,
            kind: Kind,
            depth: u32,
            priority: i32,
            family: Family,
        }
        let (job, (scope, depth, priority, family)) =
            (JobId::new(BankId::FIRST, 0), Default::default());
        for has_own_scope in [false, true] {
            let old =
                OldLabel { job, scope, has_own_scope, kind: Kind(0), depth, priority, family };
            let Label { enclosure, .. } = reread(&old).unwrap();
            assert_eq!((enclosure.has_own_scope(), enclosure.line_weight()), (has_own_scope, 0));
        }
    }

    #[test]
    fn a_field_that_is_not_known_is_refused_however_deep_it_is() {
        let new = vec![Some(Pack::from_iter([New { tries: 1, depth: 2 }]))];
        let error = reread::<Vec<Option<Pack<Old>>>>(&new).unwrap_err();
        assert!(error.to_string().contains("in `Old`, a field is unknown"), "{error}");
    }

    /// If this fails, see [`FROZEN`].
    #[test]
    fn the_format_of_continuations_is_frozen() {
        let continuation = Continuation {
            task: Piece { tables: 2, payload: &[3] },
            results: vec![Piece { tables: 4, payload: &[5, 6] }],
            closing: Closing { was_cancelled: true, unresolved: 7, is_provisional: false },
        };
        assert_eq!(codec::encode(&continuation)[..], [2, 1, 3, 1, 4, 2, 5, 6, 1, 7, 0]);
    }
}
