//! A bank's state in a form that every later release can read.
//!
//! A snapshot has its fields in order and without names, so only the code that wrote it can read it.
//! This form is MessagePack, with the name of every field and variant. It is the [`Bank`], and then
//! one value for each blob, so that a frontier on disk never has to fit in memory.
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

use allback_protocol::blob::{Blob, BlobId};
use allback_protocol::codec;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::strict::Strict;
use super::Bank;
use super::spill::{MovedRuns, PortableRun};

/// The format that this release writes. It reads every earlier one too.
pub const FORMAT: u32 = migration::STEPS.len() as u32 + 1;

/// The three things that stay bytes. A test holds each to its number, so to change one, raise that and
/// convert the bytes of lower numbers in [`read_state`].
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
pub fn read<T: DeserializeOwned>(source: &mut impl Read) -> io::Result<T> {
    let mut deserializer = rmp_serde::Deserializer::new(source).with_human_readable();
    T::deserialize(Strict(&mut deserializer)).map_err(invalid)
}

/// Writes all of a bank's state, with what is in its blobs.
pub fn write_state(sink: &mut impl Write, bank: &Bank) -> io::Result<()> {
    write(sink, &FROZEN)?;
    write(sink, bank)?;
    let tasks = PortableRun::of(bank.parts.spills().map(|(_, spill)| spill));
    let tasks = tasks.map(|(blob, runs)| Part::Tasks { blob, runs });
    let keys = bank.goals.blobs().all().into_iter().map(|blob| Part::Keys(blob.read_all()));
    let lemmas = bank.lemmas.blobs().all().into_iter().map(|blob| Part::Lemmas(blob.read_all()));
    let results = bank.jobs.files.blobs().all().into_iter().map(|it| Part::Results(it.read_all()));
    tasks
        .chain(keys)
        .chain(lemmas)
        .chain(results)
        .chain([Part::End])
        .try_for_each(|part| write(sink, &part))
}

/// Turns what [`write_state`] wrote, in `format`, into a snapshot and its blobs for this release.
///
/// `keep` is shown each blob as soon as it is made, and should move it out of memory.
pub fn read_state(
    source: &mut impl Read,
    format: u32,
    keep: &mut dyn FnMut(&Blob) -> io::Result<()>,
) -> io::Result<(Bytes, Vec<Blob>)> {
    if !(1..=FORMAT).contains(&format) {
        return Err(invalid(format!("unknown format {format}")));
    }
    let frozen: Frozen = read(source)?;
    if frozen != FROZEN {
        return Err(invalid(format!("unknown formats: {frozen:?}")));
    }
    let mut bank = migration::read_bank(source, format)?;
    let (mut moved, mut unchanged) = (MovedRuns::new(), Vec::new());
    loop {
        match migration::read_part(source, format)? {
            Part::Tasks { blob: old, runs } => {
                let mut bytes = Vec::new();
                let parts = Vec::from_iter(runs.iter().map(|run| run.append_to(&mut bytes)));
                let new = Blob::new(bytes.into());
                keep(&new)?;
                for (run, part) in runs.iter().zip(parts) {
                    moved.insert((old, run.offset), (new.clone(), part));
                }
            }
            Part::Keys(bytes) | Part::Lemmas(bytes) | Part::Results(bytes) => {
                let blob = Blob::new(bytes);
                keep(&blob)?;
                unchanged.push(blob);
            }
            Part::End => break,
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
    bank.suspensions.lose_pages();
    Ok((codec::encode(&bank), bank.all_blobs()))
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
