//! A program that travels with its job, as its submitter sees it.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use allback::{Client, DynamicTask, TableRef};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::archive::{self, KEYS};

/// The submitter has all of a program in memory, and so has each worker as it unpacks it.
pub(crate) const MAX_PROGRAM_BYTES: u64 = 1 << 30;
/// A folder that has one of these is a virtual environment or a build's output.
const CACHE_SIGNS: [&str; 2] = ["pyvenv.cfg", "CACHEDIR.TAG"];
/// So much of a file is searched for a key, which may follow a chain of certificates.
const PEM_BYTES: u64 = 1 << 16;
/// The file that tells Python which folder a program was taken from.
const ORIGIN: &str = ".allback-origin";

/// Some files, and how to start a prover among them.
///
/// ```no_run
/// # fn submit(client: &allback::Client) -> Result<(), allback_prover::Error> {
/// let program = allback_prover::Program::at("./queens".as_ref())?.put(client)?;
/// client.submit("first", &program.first_task("board", b"14".into(), Vec::new()))?;
/// # Ok(()) }
/// ```
#[derive(Serialize, Deserialize)]
pub struct Program {
    pub(crate) start: Start,
    /// A name that ends in a slash stands for a folder without files.
    files: BTreeMap<PathBuf, File>,
    #[serde(skip)]
    bytes: u64,
}

/// How a program's prover is started, in the folder that has its files.
#[derive(Serialize, Deserialize)]
pub enum Start {
    /// By these words. The first is a path in that folder if it has a slash, or else a command of the worker's.
    Command(Vec<String>),
    /// By the worker's Python, which imports these files or modules. Without any, it imports each
    /// file that defines a task.
    Python(Vec<String>),
}

#[derive(Serialize, Deserialize)]
struct File {
    is_executable: bool,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// A program that has been put in a table.
pub struct Shipped {
    table: TableRef,
    digest: blake3::Hash,
}

impl Program {
    /// One without files so far.
    pub fn new(start: Start) -> Program {
        Program { start, files: BTreeMap::new(), bytes: 0 }
    }

    /// An executable, a folder of Python, or a Python file with the modules and packages beside it.
    pub fn at(path: &Path) -> Result<Program, Error> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let mut program = Program::new(Start::Python(Vec::new()));
        if path.is_dir() {
            program.add_folder(path)?;
            program.note_origin(path)?;
            return Ok(program);
        }
        if is_secret(path) {
            return Err(Error::Secret(path.into()));
        }
        program.add_path(path, Path::new(&*name))?;
        if is_python(path) {
            program.start = Start::Python(vec![name.into()]);
            let is_module = |path: &Path| is_python(path) || path.join("__init__.py").exists();
            let folder = path.parent().filter(|it| *it != Path::new("")).unwrap_or(".".as_ref());
            program.add_entries(folder, Path::new(""), is_module)?;
            program.note_origin(folder)?;
        } else {
            program.start = Start::Command(vec![format!("./{name}")]);
            program.files.values_mut().for_each(|file| file.is_executable = true);
        }
        Ok(program)
    }

    /// Has it started in another way.
    pub fn started_by(self, start: Start) -> Program {
        Program { start, ..self }
    }

    /// Adds a file, unless there is one of that name.
    pub fn add_file(&mut self, name: PathBuf, bytes: Vec<u8>) {
        self.files.entry(name).or_insert(File { is_executable: false, bytes });
    }

    /// Adds all that is in a folder, but for what is hidden, caches, credentials and clusters' data.
    pub fn add_folder(&mut self, folder: &Path) -> Result<(), Error> {
        if is_cluster(folder) {
            return Err(Error::Secret(folder.into()));
        }
        self.add_entries(folder, Path::new(""), |_| true)
    }

    /// Saves it in the cluster. It is freed once this and the last of its tasks are gone.
    pub fn put(&self, client: &Client) -> Result<Shipped, Error> {
        let bytes =
            postcard::to_stdvec(self).map_err(|it| allback::Error::Encoding(it.to_string()))?;
        Ok(Shipped { digest: blake3::hash(&bytes), table: client.put(bytes)? })
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Program> {
        let program: Program = postcard::from_bytes(bytes).ok()?;
        let is_inside =
            |name: &PathBuf| name.components().all(|it| matches!(it, Component::Normal(_)));
        let can_start = !matches!(&program.start, Start::Command(words) if words.is_empty());
        (can_start && program.files.keys().all(is_inside)).then_some(program)
    }

    pub(crate) fn unpack(&self, folder: &Path) -> io::Result<()> {
        self.files.iter().try_for_each(|(name, File { is_executable, bytes })| {
            let (path, mode) = (folder.join(name), if *is_executable { 0o700 } else { 0o600 });
            if is_folder(name) {
                return fs::create_dir_all(path);
            }
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
            OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?.write_all(bytes)
        })
    }

    /// A script may put that folder on Python's path, and a worker may have other texts there. Any
    /// other program goes without, so that it is the same from whichever folder it is submitted.
    fn note_origin(&mut self, folder: &Path) -> Result<(), Error> {
        let sets_path = |(name, file): (&PathBuf, &File)| {
            is_python(name) && memchr::memmem::find(&file.bytes, b"sys.path").is_some()
        };
        if self.files.iter().any(sets_path) {
            let origin = folder.canonicalize().map_err(unreadable(folder))?;
            self.add_file(ORIGIN.into(), origin.into_os_string().into_encoded_bytes());
        }
        Ok(())
    }

    fn add_entries(
        &mut self,
        folder: &Path,
        name: &Path,
        is_wanted: fn(&Path) -> bool,
    ) -> Result<(), Error> {
        for entry in fs::read_dir(folder).map_err(unreadable(folder))? {
            let entry = entry.map_err(unreadable(folder))?;
            let (path, own_name) = (entry.path(), entry.file_name());
            let is_left_out = own_name.as_encoded_bytes().starts_with(b".")
                || own_name == "__pycache__"
                || CACHE_SIGNS.iter().any(|sign| path.join(sign).exists())
                || is_cluster(&path)
                || is_secret(&path);
            if is_left_out || !is_wanted(&path) {
            } else if path.is_dir() {
                let (name, before) = (name.join(own_name), self.files.len());
                self.add_entries(&path, &name, |_| true)?;
                if self.files.len() == before {
                    self.add_file(name.join(""), Vec::new());
                }
            } else if path.is_file() {
                self.add_path(&path, &name.join(own_name))?;
            }
        }
        Ok(())
    }

    fn add_path(&mut self, path: &Path, name: &Path) -> Result<(), Error> {
        if self.files.contains_key(name) {
            return Ok(());
        }
        let metadata = fs::metadata(path).map_err(unreadable(path))?;
        self.bytes += metadata.len();
        if self.bytes > MAX_PROGRAM_BYTES {
            return Err(Error::TooLarge(path.into()));
        }
        let is_executable = metadata.permissions().mode() & 0o100 != 0;
        let bytes = fs::read(path).map_err(unreadable(path))?;
        // To leave out an archive would take the user's other files along.
        if archive::has_key(path, &bytes) {
            return Err(Error::Secret(path.into()));
        }
        self.files.insert(name.into(), File { is_executable, bytes });
        Ok(())
    }
}

impl Shipped {
    /// A task of one of the program's types, to be submitted, or to clean up after an object.
    pub fn first_task(&self, name: &str, arguments: Vec<u8>, tables: Vec<TableRef>) -> DynamicTask {
        // A submission that repeats a job's name gets that job, if the first task is the same. With
        // the digest, it is not the same after an edit.
        task(format!("{name}@{}", self.digest), arguments, tables, &self.table)
    }
}

/// Each of a program's tasks refers to it, after its own tables. That alone keeps the program for
/// exactly as long as it is needed.
pub(crate) fn task(
    name: String,
    arguments: Vec<u8>,
    mut tables: Vec<TableRef>,
    program: &TableRef,
) -> DynamicTask {
    tables.push(program.clone());
    DynamicTask { name, shape: DynamicTask::SHIPPED.into(), arguments, tables, priority: 0 }
}

fn is_folder(name: &Path) -> bool {
    name.as_os_str().as_encoded_bytes().ends_with(b"/")
}

/// Whether it is the folder of a local cluster. The user's own data may have a `layout.json` too.
fn is_cluster(folder: &Path) -> bool {
    let layout = fs::read(folder.join("layout.json")).unwrap_or_default();
    serde_json::from_slice::<serde_json::Value>(&layout)
        .is_ok_and(|it| ["tls", "banks", "workers"].iter().all(|key| it.get(key).is_some()))
}

/// Whether it is a key or a folder of credentials, or a link to one. Every client and worker can
/// read a program.
fn is_secret(path: &Path) -> bool {
    let is_key = |path: &Path| KEYS.iter().any(|key| path.ends_with(key));
    let has_key = KEYS.iter().any(|key| path.join(key).exists());
    is_key(path)
        || path.canonicalize().is_ok_and(|target| is_key(&target))
        || (has_key && path.join("ca.pem").exists())
        || (path.is_file() && has_private_key(path).unwrap_or(false))
}

/// Whether it is a file in PEM with a key, whatever its name. Code that only speaks of keys is not.
fn has_private_key(path: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    fs::File::open(path)?.take(PEM_BYTES).read_to_end(&mut start)?;
    let begins_key =
        |line: &[u8]| line.starts_with(b"-----BEGIN ") && line.ends_with(b"PRIVATE KEY-----");
    Ok(start.trim_ascii_start().starts_with(b"-----BEGIN ")
        && start.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).any(begins_key))
}

fn is_python(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "py")
}

fn unreadable(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Unreadable { path: path.into(), cause }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn folder_with(files: &[(&str, &str)]) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = folder.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        folder
    }

    fn shipped(folder: &Path) -> Vec<String> {
        let names = Program::at(folder).unwrap().files.into_keys().filter(|name| !is_folder(name));
        names.map(|name| name.display().to_string()).collect()
    }

    #[test]
    fn a_folder_without_files_arrives() {
        let (folder, there) =
            (folder_with(&[("run.sh", ""), ("logs/.keep", "")]), folder_with(&[]));
        fs::create_dir_all(folder.path().join("out/proofs")).unwrap();
        let bytes = postcard::to_stdvec(&Program::at(folder.path()).unwrap()).unwrap();
        Program::decode(&bytes).unwrap().unpack(there.path()).unwrap();
        for name in ["logs", "out/proofs"] {
            assert_eq!(fs::read_dir(there.path().join(name)).unwrap().count(), 0);
        }
    }

    #[test]
    fn a_folder_is_not_left_out_for_a_file_with_a_common_name() {
        let folder = folder_with(&[
            ("chip/layout.json", r#"{"banks": 4}"#),
            ("cluster/layout.json", r#"{"tls": false, "banks": [], "workers": []}"#),
            ("trust/ca.pem", ""),
        ]);
        assert_eq!(shipped(folder.path()), ["chip/layout.json", "trust/ca.pem"]);
        assert!(Program::at(&folder.path().join("cluster")).is_err());
    }

    #[test]
    fn no_key_travels_under_another_name() {
        let pem = |label| format!("-----BEGIN {label}-----\nAAAA\n-----END {label}-----\n");
        let (key, certificate) = (pem("PRIVATE KEY"), pem("CERTIFICATE"));
        let folder = folder_with(&[
            ("node.key.bak", &key),
            ("old/both.pem", &format!("{certificate}{key}")),
            ("parser.py", &format!("SAMPLE = '''\n{key}'''")),
            ("trusted.pem", &certificate),
        ]);
        assert_eq!(shipped(folder.path()), ["parser.py", "trusted.pem"]);
    }

    #[test]
    fn an_archive_with_a_key_is_refused() {
        for (inner, is_refused) in [("worker/node.key", true), ("worker/node.keys", false)] {
            for (name, pack) in [
                ("a.tar", "tar -cf"),
                ("a.tgz", "tar -czf"),
                ("a.tar.gz.bak", "tar -czf"),
                ("a.zip", "python3 -m zipfile -c"),
            ] {
                let folder = folder_with(&[(inner, "")]);
                let script = format!("{pack} {name} worker && rm -r worker");
                let mut sh = Command::new("sh");
                assert!(sh.args(["-c", &script]).current_dir(&folder).status().unwrap().success());
                let outcome = Program::at(folder.path());
                assert_eq!(matches!(outcome, Err(Error::Secret(_))), is_refused, "{name}");
            }
        }
    }

    #[test]
    fn a_key_is_found_under_any_name_and_in_an_archive_within_another() {
        let made = tempfile::tempdir().unwrap();
        allback_net::make_credentials(made.path()).unwrap();
        let key = fs::read_to_string(made.path().join("ca.key")).unwrap();
        let of_a_library = key.replace("MFECAQEw", "MC4CAQAw");
        for (text, is_refused) in [(key, true), (of_a_library, false)] {
            for pack in [
                "tar -cf a x",
                "gzip <x >a",
                "ar rc a x",
                "python3 -m zipfile -c b x && tar -czf a b",
                "tar -czf b x && python3 -m zipfile -c a b",
                "tar -czf b x && tar -cf a b",
                // To start a command for each of these would take long, and use up the search's room.
                "echo | gzip >b && cat $(yes b | head -300) >a && (echo text; gzip -c x) >>a",
            ] {
                let folder = folder_with(&[("x", &format!("{text}{}", "\n".repeat(1000)))]);
                let (mut sh, script) = (Command::new("sh"), format!("{pack} && rm -f x b"));
                assert!(sh.args(["-c", &script]).current_dir(&folder).status().unwrap().success());
                let outcome = Program::at(folder.path());
                assert_eq!(matches!(outcome, Err(Error::Secret(_))), is_refused, "{pack}");
            }
        }
    }

    #[test]
    fn no_key_travels_from_the_folder_itself_or_through_a_link() {
        let names = ["run.sh", "ca.pem", "node.key", "a/ca.key", "b/ca.pem", "b/node.key"];
        let folder = folder_with(&names.map(|name| (name, "")));
        std::os::unix::fs::symlink("b/node.key", folder.path().join("link")).unwrap();
        assert_eq!(shipped(folder.path()), ["ca.pem", "run.sh"]);
        assert!(Program::at(&folder.path().join("link")).is_err());
    }
}
