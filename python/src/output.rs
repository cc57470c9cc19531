//! Results. Plain data travels as itself, so that the command line and other languages can read it.
//! Anything else is pickled.

use allback::{MAX_PAYLOAD_BYTES, is_mention};
use allback_prover::python::wire::{Body, Output};
use ciborium::Value;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use rustc_hash::FxHashSet;

use crate::error::AllbackError;
use crate::table::{self, TableRef};

/// The value of a bound: an `int` or a `float`.
pub(crate) struct Score(pub allback::Score);

impl FromPyObject<'_, '_> for Score {
    type Error = PyErr;

    fn extract(value: Borrowed<PyAny>) -> PyResult<Score> {
        if value.hasattr("__index__")? {
            return Ok(Score(value.extract::<i64>()?.into()));
        }
        // A search that prunes by a rounded bound could drop its optimum.
        let float = value.extract::<f64>()?;
        if value.lt(float)? || value.gt(float)? {
            let why = format!("{} would be rounded: offer an `int` or a `float`", value.repr()?);
            return Err(pyo3::exceptions::PyValueError::new_err(why));
        }
        Ok(Score(float.into()))
    }
}

impl<'py> IntoPyObject<'py> for Score {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        match self.0 {
            allback::Score::Int(value) => value.into_bound_py_any(py),
            allback::Score::Float(value) => value.into_bound_py_any(py),
        }
    }
}

/// No language could read deeper data, which may be cyclic too.
const PLAIN_DEPTH: u32 = allback::limits::MAX_RESULT_LEVELS as u32;
/// A dict with just these keys could be mistaken for a result that is pickled or keeps tables.
const RESERVED: [[&str; 2]; 2] = [["$pickle", "tables"], ["value", "tables"]];
/// CBOR's tags for integers beyond 64 bits.
const BIG_POSITIVE: u64 = 2;
const BIG_NEGATIVE: u64 = 3;

/// A result, the tables in it, and more bytes than it takes once it is encoded.
pub(crate) fn encode(value: &Bound<PyAny>) -> PyResult<(Body, Vec<TableRef>, usize)> {
    let mut room = MAX_PAYLOAD_BYTES;
    if let Some(plain) = plain(value, PLAIN_DEPTH, &mut room, &mut FxHashSet::default()) {
        // A number has used up one byte of the room, and may take nine.
        return Ok((Body::Plain(plain), Vec::new(), 9 * (MAX_PAYLOAD_BYTES - room)));
    }
    let (pickle, tables): (Bound<PyBytes>, Vec<TableRef>) =
        value.py().import("allback._results")?.call_method1("dumps", (value,))?.extract()?;
    let most_bytes = 256 + pickle.as_bytes().len() + 128 * tables.len();
    Ok((Body::Pickle(pickle.as_bytes().into()), tables, most_bytes))
}

pub(crate) fn decode(py: Python, body: Body, tables: Vec<TableRef>) -> PyResult<Bound<PyAny>> {
    match body {
        Body::Pickle(it) => py.import("allback._results")?.call_method1("loads", (it, tables)),
        Body::Plain(value) if tables.is_empty() => object(py, value, &[]),
        Body::Mentioning(value) => object(py, value, &tables),
        // It is a prover's.
        Body::Plain(value) => {
            let dict = PyDict::new(py);
            dict.set_item("value", object(py, value, &[])?)?;
            dict.set_item("tables", tables)?;
            Ok(dict.into_any())
        }
    }
}

/// The same for a client.
pub(crate) fn decode_own(py: Python, Output(body, tables): Output) -> PyResult<Bound<PyAny>> {
    decode(py, body, table::wrap(tables))
}

/// The value, if it would come back exactly as it is. A tuple or a subclass would not, nor a list that it has twice.
///
/// It must also fit in so many bytes of `room`: a text that is shared is written out each time.
fn plain(
    value: &Bound<PyAny>,
    depth: u32,
    room: &mut usize,
    met: &mut FxHashSet<usize>,
) -> Option<Value> {
    let text = value.cast_exact::<PyString>().map_or(Some(0), |text| text.len().ok())?;
    *room = room.checked_sub(1 + text)?;
    Some(if value.is_none() {
        Value::Null
    } else if let Ok(truth) = value.cast_exact::<PyBool>() {
        truth.is_true().into()
    } else if let Ok(int) = value.cast_exact::<PyInt>() {
        int.extract::<i64>()
            .map(Value::from)
            .or_else(|_| int.extract::<u64>().map(Value::from))
            .ok()?
    } else if let Ok(float) = value.cast_exact::<PyFloat>() {
        float.value().into()
    } else if let Ok(text) = value.cast_exact::<PyString>() {
        text.to_str().ok()?.into()
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        let depth = depth.checked_sub(1).filter(|_| met.insert(value.as_ptr() as usize))?;
        Value::Array(list.iter().map(|item| plain(&item, depth, room, met)).collect::<Option<_>>()?)
    } else {
        let depth = depth.checked_sub(1).filter(|_| met.insert(value.as_ptr() as usize))?;
        let entry = |(key, value): (Bound<PyAny>, _)| {
            let key = plain(&key, depth, room, met).filter(Value::is_text);
            Some((key?, plain(&value, depth, room, met)?))
        };
        let dict = value.cast_exact::<PyDict>().ok()?;
        let has = |key: &str| dict.contains(key).unwrap_or(false);
        let is_reserved = |keys: [&str; 2]| dict.len() == keys.len() && keys.into_iter().all(has);
        if RESERVED.into_iter().any(is_reserved) || is_mention(has) {
            return None;
        }
        Value::Map(dict.iter().map(entry).collect::<Option<_>>()?)
    })
}

/// A value that mentions these `tables`.
fn object<'py>(py: Python<'py>, value: Value, tables: &[TableRef]) -> PyResult<Bound<'py, PyAny>> {
    match value {
        Value::Bool(truth) => truth.into_bound_py_any(py),
        Value::Integer(int) => i128::from(int).into_bound_py_any(py),
        Value::Float(float) => float.into_bound_py_any(py),
        Value::Text(text) if text.contains(allback_prover::FOLDER_PREFIX) => {
            py.import("allback._paths")?.call_method1("adopt", (text,))
        }
        Value::Text(text) => text.into_bound_py_any(py),
        Value::Bytes(bytes) => bytes.into_bound_py_any(py),
        Value::Tag(BIG_POSITIVE, _) if let Ok(int) = value.deserialized::<u128>() => {
            int.into_bound_py_any(py)
        }
        Value::Tag(BIG_NEGATIVE, _) if let Ok(int) = value.deserialized::<i128>() => {
            int.into_bound_py_any(py)
        }
        Value::Tag(_, value) => object(py, *value, tables),
        Value::Array(items) => {
            let items: PyResult<Vec<_>> =
                items.into_iter().map(|item| object(py, item, tables)).collect();
            items?.into_bound_py_any(py)
        }
        Value::Map(entries) if let Some(table) = mentioned(&entries, tables)? => {
            table.clone().into_bound_py_any(py)
        }
        Value::Map(entries) => {
            let dict = PyDict::new(py);
            for (key, value) in entries {
                dict.set_item(hashable(py, key, tables)?, object(py, value, tables)?)?;
            }
            Ok(dict.into_any())
        }
        _ => Ok(py.None().into_bound(py)),
    }
}

/// The table that a map stands for, if any.
fn mentioned<'a>(map: &[(Value, Value)], tables: &'a [TableRef]) -> PyResult<Option<&'a TableRef>> {
    let field = |key: &str| map.iter().find(|it| it.0.as_text() == Some(key)).map(|it| &it.1);
    if tables.is_empty() || !is_mention(|key| field(key).is_some()) {
        return Ok(None);
    }
    let index = field("table_index").and_then(|it| usize::try_from(it.as_integer()?).ok());
    match index.and_then(|it| tables.get(it)) {
        Some(table) if map.len() == 3 => Ok(Some(table)),
        _ => Err(AllbackError::new_err(
            "Python cannot read a Rust result whose `TableRef` shares an object with a `tag` or \
             with flattened fields: give the reference a field of its own",
        )),
    }
}

/// A dict's key. A list in it becomes a tuple, and a dict a tuple of its pairs.
fn hashable<'py>(py: Python<'py>, key: Value, tables: &[TableRef]) -> PyResult<Bound<'py, PyAny>> {
    let items = match key {
        Value::Array(items) => items,
        Value::Map(entries) if mentioned(&entries, tables)?.is_none() => {
            entries.into_iter().map(|(a, b)| Value::Array(vec![a, b])).collect()
        }
        other => return object(py, other, tables),
    };
    let items: PyResult<Vec<_>> =
        items.into_iter().map(|item| hashable(py, item, tables)).collect();
    Ok(PyTuple::new(py, items?)?.into_any())
}
