//! Shared bounds: the best value that any task of a job has offered under a name.
//!
//! An offer travels to the job's home as a [result](crate::task::Output) that names a bound. Only home
//! says what the best is, and only once that is in its log. So whoever prunes by a bound can rely on the
//! result behind it, whatever fails afterwards.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The bound that counts how often a job's program was [replaced](crate::commit::Request::SetProgram), and whose result
/// is the latest. As a bound, that is told to all workers and travels with its job. No task can use an empty name.
pub const PROGRAM: &str = "";

/// The value of a bound. Integers and floats are compared with each other exactly.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Score {
    /// A whole number.
    Int(i64),
    /// Any float but NaN.
    Float(f64),
}

/// Which way a bound improves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sense {
    /// Lower is better.
    Min,
    /// Higher is better.
    Max,
}

/// A value under a name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bound {
    /// Its name within its job.
    pub name: String,
    /// Which way it improves.
    pub sense: Sense,
    /// Its value.
    pub score: Score,
}

impl Score {
    /// The value, if it was offered as an integer.
    pub fn as_i64(self) -> Option<i64> {
        if let Score::Int(value) = self { Some(value) } else { None }
    }

    /// The value as a float. An integer beyond 2^53 is rounded.
    pub fn as_f64(self) -> f64 {
        match self {
            Score::Int(value) => value as f64,
            Score::Float(value) => value,
        }
    }
}

impl Bound {
    /// Whether an offer under this name would improve on it, or contradict its sense.
    pub fn is_changed_by(&self, sense: Sense, score: Score) -> bool {
        match sense {
            _ if sense != self.sense => true,
            Sense::Min => score < self.score,
            Sense::Max => score > self.score,
        }
    }

    /// Takes `news` of a job's bounds into what is `known` of them. Old news changes nothing.
    pub fn merge(known: &mut Vec<Bound>, news: Vec<Bound>) {
        for bound in news {
            match known.iter_mut().find(|it| it.name == bound.name) {
                Some(old) if old.is_changed_by(bound.sense, bound.score) => *old = bound,
                Some(_) => {}
                None => known.push(bound),
            }
        }
    }
}

impl PartialOrd for Score {
    fn partial_cmp(&self, other: &Score) -> Option<Ordering> {
        // Rounding keeps an order, but may make a tie. Both are then whole, and small enough for this.
        let whole = |score| match score {
            Score::Int(value) => i128::from(value),
            Score::Float(value) => value as i128,
        };
        Some(self.as_f64().partial_cmp(&other.as_f64())?.then(whole(*self).cmp(&whole(*other))))
    }
}

impl PartialEq for Score {
    fn eq(&self, other: &Score) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

macro_rules! score_from {
    ($variant:ident: $($number:ty),*) => {$(
        impl From<$number> for Score {
            fn from(value: $number) -> Score {
                Score::$variant(value.into())
            }
        }
    )*};
}
score_from!(Int: i64, i32, u32);
score_from!(Float: f64, f32);

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Score::Int(value) => write!(f, "{value}"),
            Score::Float(value) => write!(f, "{value:?}"),
        }
    }
}

/// In JSON it is a plain number. That has no infinities, so those are the strings `inf` and `-inf`.
impl Serialize for Score {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            _ if !serializer.is_human_readable() => Score::serialize(self, serializer),
            Score::Int(value) => serializer.serialize_i64(value),
            Score::Float(value) if value.is_finite() => serializer.serialize_f64(value),
            Score::Float(_) => serializer.collect_str(self),
        }
    }
}

impl<'de> Deserialize<'de> for Score {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Score, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Plain {
            Int(i64),
            Float(f64),
            Word(String),
            /// Under `tag`, `flatten` and `untagged`, serde calls every encoding human-readable.
            Compact(#[serde(deserialize_with = "Score::deserialize")] Score),
        }
        if !deserializer.is_human_readable() {
            return Score::deserialize(deserializer);
        }
        Ok(match Plain::deserialize(deserializer)? {
            Plain::Int(value) => Score::Int(value),
            Plain::Float(value) => Score::Float(value),
            Plain::Compact(score) => score,
            Plain::Word(word) => Score::Float(word.parse().map_err(serde::de::Error::custom)?),
        })
    }
}

#[test]
fn integers_and_floats_are_in_one_exact_order() {
    use Score::{Float, Int};
    let (large, top) = (1 << 53, i64::MAX);
    let low =
        [Float(f64::NEG_INFINITY), Float(-1e300), Int(i64::MIN), Int(-1), Float(-0.5), Int(0)];
    let high = [Float(large as f64), Int(large + 1), Int(top - 1), Int(top), Float(top as f64)];
    let all = [&low[..], &high, &[Float(1e300), Float(f64::INFINITY)]].concat();
    for (i, a) in all.iter().enumerate() {
        all.iter().enumerate().for_each(|(j, b)| assert_eq!(a.partial_cmp(b), Some(i.cmp(&j))));
    }
    assert!(Int(0) == Float(-0.0) && Int(0).partial_cmp(&Float(f64::NAN)).is_none());
}
