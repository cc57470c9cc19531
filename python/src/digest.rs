//! Digests of Python values, which are equal in two processes if the values are.
//!
//! It walks plain data by itself, without recursion, since a module may have millions of objects or a
//! very deep one. Python describes any other object to it in terms of its parts.

use std::collections::BTreeSet;
use std::ptr::null_mut;

use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use pyo3::{ffi, intern};
use rustc_hash::{FxHashMap, FxHashSet};

/// A tuple of up to so many texts and numbers has no place. Python shares those as it sees fit.
const SHORT_TUPLE: usize = 8;
const BUFFER_BYTES: usize = 1 << 16;

/// Gives each object a **place**: the variable through which it was first met, and its number there.
/// When it is met again only its place is digested, so equal digests also mean that `is` has equal answers.
#[pyclass(module = "allback._native")]
pub(crate) struct Digester {
    /// By address. The objects are kept, so that no other gets one of these.
    places: FxHashMap<usize, (u32, u32)>,
    variables: Vec<(String, Vec<Py<PyAny>>)>,
    numbers: FxHashMap<String, u32>,
    /// The addresses of the named objects that have been met since Python last asked.
    met: Vec<usize>,
    /// The folder with a job's copy of the files. Texts are digested without it.
    copy: String,
    /// The texts that it was taken out of, each with its variable.
    paths: FxHashSet<(u32, String)>,
    /// The name under which a job imports its script. `__main__` is digested as that.
    script: String,
}

#[pymethods]
impl Digester {
    #[new]
    fn new(copy: String, script: String) -> Self {
        let (places, variables, numbers, met, paths) = Default::default();
        Digester { places, variables, numbers, met, copy, paths, script }
    }

    /// Gives an object a place in a variable, without looking into it.
    fn claim(&mut self, variable: &str, value: &Bound<PyAny>) {
        let variable = self.number(variable);
        self.settle(variable, value);
    }

    fn place(&self, value: &Bound<PyAny>) -> Option<(&str, u32)> {
        let &(variable, number) = self.places.get(&(value.as_ptr() as usize))?;
        Some((&self.variables[variable as usize].0, number))
    }

    fn at(&self, py: Python, variable: &str, number: usize) -> Option<Py<PyAny>> {
        let objects = &self.variables[*self.numbers.get(variable)? as usize].1;
        Some(objects.get(number)?.clone_ref(py))
    }

    /// The texts of these variables that have had the copy's folder, without that.
    fn texts_in_copy(&self, variables: Vec<String>) -> BTreeSet<&str> {
        let numbers = FxHashSet::from_iter(variables.iter().filter_map(|it| self.numbers.get(it)));
        self.paths.iter().filter(|it| numbers.contains(&it.0)).map(|it| &*it.1).collect()
    }

    fn take_met(&mut self) -> Vec<usize> {
        std::mem::take(&mut self.met)
    }

    /// The digest of a variable's value, and the other variables in which it has met objects.
    ///
    /// `named` has, by address, what stands for some objects. `describe` gives the parts of an object:
    /// in a list if it is to have a place, and otherwise in a tuple.
    fn digest(
        this: &Bound<Self>,
        variable: &str,
        value: Bound<PyAny>,
        named: &Bound<PyDict>,
        describe: &Bound<PyAny>,
    ) -> PyResult<([u8; 16], Vec<String>)> {
        let variable = this.borrow_mut().number(variable);
        let (mut sum, mut needs) = (Sum::default(), BTreeSet::new());
        let mut unread = vec![value.unbind().into_bound(this.py())];
        while let Some(value) = unread.pop() {
            let mut digester = this.borrow_mut();
            if digester.add_atom(variable, &value, &mut sum)? {
                continue;
            }
            let address = value.as_ptr() as usize;
            if let Some(&(owner, number)) = digester.places.get(&address) {
                sum.add(b'@', digester.variables[owner as usize].0.as_bytes());
                sum.add(b'#', &number.to_le_bytes());
                needs.extend((owner != variable).then_some(owner));
                continue;
            }
            let before = unread.len();
            let (kind, has_place) = if let Some(name) = named.get_item(address)? {
                unread.push(name);
                digester.met.push(address);
                (b'=', false)
            } else if let Ok(list) = value.cast_exact::<PyList>() {
                unread.extend(list);
                (b'[', true)
            } else if let Ok(tuple) = value.cast_exact::<PyTuple>() {
                unread.extend(tuple);
                (b'(', tuple.len() > SHORT_TUPLE || !unread[before..].iter().all(is_atom))
            } else if let Ok(dict) = value.cast_exact::<PyDict>() {
                unread.extend(dict.iter().flat_map(<[_; 2]>::from));
                (b'{', true)
            } else {
                // Python may ask for places meanwhile.
                drop(digester);
                let parts = describe.call1((&value,))?;
                unread.extend(parts.extract::<Vec<Bound<PyAny>>>()?);
                digester = this.borrow_mut();
                (b'<', parts.is_exact_instance_of::<PyList>())
            };
            sum.add(kind, &((unread.len() - before) as u64).to_le_bytes());
            unread[before..].reverse();
            if has_place {
                digester.settle(variable, &value);
            }
        }
        let variables = &this.borrow().variables;
        Ok((sum.finish(), needs.iter().map(|&it| variables[it as usize].0.clone()).collect()))
    }
}

impl Digester {
    fn number(&mut self, variable: &str) -> u32 {
        *self.numbers.entry(variable.into()).or_insert_with(|| {
            self.variables.push((variable.into(), Vec::new()));
            self.variables.len() as u32 - 1
        })
    }

    fn settle(&mut self, variable: u32, value: &Bound<PyAny>) {
        let objects = &mut self.variables[variable as usize].1;
        self.places.insert(value.as_ptr() as usize, (variable, objects.len() as u32));
        objects.push(value.clone().unbind());
    }

    /// Says whether it is one.
    fn add_atom(&mut self, variable: u32, value: &Bound<PyAny>, sum: &mut Sum) -> PyResult<bool> {
        if let Ok(text) = value.cast_exact::<PyString>() {
            match text.to_str() {
                Ok("__main__") if !self.script.is_empty() => sum.add(b's', self.script.as_bytes()),
                Ok(text) if !self.copy.is_empty() && text.contains(&self.copy) => {
                    let text = text.replace(&self.copy, "");
                    sum.add(b's', text.as_bytes());
                    self.paths.insert((variable, text));
                }
                Ok(text) => sum.add(b's', text.as_bytes()),
                // It has half of a surrogate pair.
                Err(_) => sum.add(b'S', text.repr()?.to_str()?.as_bytes()),
            }
        } else if value.is_exact_instance_of::<PyInt>() {
            match value.extract::<i64>() {
                Ok(number) => sum.add(b'i', &number.to_le_bytes()),
                Err(_) => {
                    let digits = value.call_method1(intern!(value.py(), "__format__"), ("x",))?;
                    sum.add(b'I', digits.extract::<String>()?.as_bytes())
                }
            }
        } else if let Ok(number) = value.cast_exact::<PyFloat>() {
            sum.add(b'f', &number.value().to_le_bytes());
        } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
            sum.add(b'b', bytes.as_bytes());
        } else if let Ok(truth) = value.cast_exact::<PyBool>() {
            sum.add(b'?', &[truth.is_true().into()]);
        } else if value.is_none() {
            sum.add(b'n', &[]);
        } else {
            return Ok(false);
        }
        Ok(true)
    }
}

/// A module's variables, but for classes and for objects whose types have these addresses. Few are left, of the
/// tens of thousands that each `submit` and each of a job's processes must look at.
#[pyfunction]
pub(crate) fn objects_in<'py>(
    space: &Bound<'py, PyDict>,
    skipped: Vec<usize>,
) -> Vec<(Bound<'py, PyAny>, Bound<'py, PyAny>)> {
    let (mut found, mut at, mut name, mut it) = (Vec::new(), 0, null_mut(), null_mut());
    // To take a reference writes to its object, and a forked process would then copy nearly all of its parent's pages.
    // SAFETY: no Python code runs meanwhile, so the dictionary stays as it is and keeps what it lends.
    unsafe {
        while ffi::PyDict_Next(space.as_ptr(), &mut at, &mut name, &mut it) != 0 {
            if !skipped.contains(&(ffi::Py_TYPE(it) as usize)) && ffi::PyType_Check(it) == 0 {
                found.push([name, it].map(|it| Bound::from_borrowed_ptr(space.py(), it)).into());
            }
        }
    }
    found
}

fn is_atom(value: &Bound<PyAny>) -> bool {
    value.is_exact_instance_of::<PyString>()
        || value.is_exact_instance_of::<PyInt>()
        || value.is_exact_instance_of::<PyFloat>()
        || value.is_exact_instance_of::<PyBytes>()
        || value.is_exact_instance_of::<PyBool>()
        || value.is_none()
}

/// The hasher is slow on pieces of a few bytes, so they are gathered first.
#[derive(Default)]
struct Sum {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
}

impl Sum {
    fn add(&mut self, kind: u8, bytes: &[u8]) {
        self.buffer.extend(((bytes.len() as u64) << 8 | u64::from(kind)).to_le_bytes());
        if self.buffer.len() + bytes.len() < BUFFER_BYTES {
            self.buffer.extend_from_slice(bytes);
        } else {
            self.hasher.update(&self.buffer).update(bytes);
            self.buffer.clear();
        }
    }

    fn finish(mut self) -> [u8; 16] {
        let mut digest = [0; 16];
        self.hasher.update(&self.buffer).finalize_xof().fill(&mut digest);
        digest
    }
}
