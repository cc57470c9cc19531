//! A program that travels with its job, as its submitter sees it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use allback::{Client, DynamicTask, TableRef};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::gather::unreadable;
use crate::links::Links;

/// The submitter has all of a program in memory, and so has each worker as it unpacks it.
pub(crate) const MAX_PROGRAM_BYTES: u64 = 1 << 30;
/// The file that tells Python which folder a program was taken from.
pub(crate) const ORIGIN: &str = ".allback-origin";
/// The file in which a Python client says how its job's interpreter must be started.
pub(crate) const LAUNCH: &str = ".allback-launch";
/// A job whose first program has this file spells the paths in its tags and statements as its client does.
pub(crate) const CLIENTS_KEYS: &str = ".allback-keys";

/// Some files, and how to start a prover among them.
///
/// ```no_run
/// # fn submit(client: &allback::Client) -> Result<(), allback_prover::Error> {
/// let program = allback_prover::Program::at("./queens".as_ref())?.put(client)?;
/// client.submit("first", &program.first_task("board", b"14".into(), Vec::new()))?;
/// # Ok(()) }
/// ```
#[derive(Clone, Serialize, Deserialize)]
pub struct Program {
    pub(crate) start: Start,
    /// A name that ends in a slash stands for a folder whose entries are all here.
    #[serde(with = "by_bytes")]
    pub(crate) files: BTreeMap<PathBuf, File>,
    #[serde(skip)]
    pub(crate) bytes: u64,
    /// The path and the name of each entry that has stayed behind, and has yet to be outlined.
    #[serde(skip)]
    pub(crate) behind: Vec<(PathBuf, PathBuf)>,
    /// Whether all entries of the outermost folder are here. That has no name among the files.
    #[serde(skip)]
    pub(crate) has_top: bool,
    #[serde(skip)]
    pub(crate) links: Links,
    #[serde(skip)]
    pub(crate) is_shared_python: bool,
}

/// How a program's prover is started, in the folder that has its files.
#[derive(Clone, Serialize, Deserialize)]
pub enum Start {
    /// By these words. The first is a path in that folder if it has a slash, or else a command of the worker's.
    Command(Vec<String>),
    /// By the worker's Python, which imports these files or modules. Without any, it imports each
    /// file that defines a task.
    Python(Vec<String>),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct File {
    pub kind: Kind,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// Whether it only happens to lie beside the code.
    #[serde(skip)]
    pub is_surrounding: bool,
    /// It is [saved](crate::saved) apart, since a repeated submission is the same whatever the times are.
    #[serde(skip)]
    pub modified: Option<SystemTime>,
}

impl File {
    pub fn name_only(kind: Kind) -> File {
        File { kind, bytes: Vec::new(), is_surrounding: true, modified: None }
    }

    pub fn has_travelled(&self) -> bool {
        matches!(self.kind, Kind::Plain | Kind::Executable | Kind::Link)
    }
}

/// Saved programs have the first two as `false` and `true`, so their order must stay.
#[derive(Clone, Copy, Serialize, Deserialize, PartialEq)]
pub(crate) enum Kind {
    Plain,
    Executable,
    /// Only its name travels.
    LeftBehind,
    /// A file of which only this travels.
    FileLeftBehind {
        len: u64,
        is_executable: bool,
    },
    /// A folder that has not travelled, but each name in it has.
    FolderLeftBehind,
    /// A link to something that has travelled, whose name is in its bytes.
    Link,
}

/// A program that has been put in a table.
pub struct Shipped {
    table: TableRef,
    /// As its first tasks have them after their names.
    digests: String,
}

impl Program {
    /// One without files so far.
    pub fn new(start: Start) -> Program {
        let (files, behind, links) = Default::default();
        Program { start, files, bytes: 0, behind, has_top: false, links, is_shared_python: false }
    }

    /// An executable, a folder of Python, or a Python file with its [surroundings](Program::add_surroundings).
    pub fn at(path: &Path) -> Result<Program, Error> {
        Program::at_with(path, &[])
    }

    /// The same, with more `data` for a Python file: paths in its folder that travel however large that is.
    pub fn at_with(path: &Path, data: &[PathBuf]) -> Result<Program, Error> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let mut program = Program::new(Start::Python(Vec::new()));
        if path.is_dir() {
            program.add_folder(path)?;
            program.note_origin(path)?;
            return Ok(program);
        }
        program.add(path, Path::new(&*name))?;
        if name.ends_with(".py") {
            program.start = Start::Python(vec![name.into()]);
            let folder = path.parent().filter(|it| *it != Path::new("")).unwrap_or(".".as_ref());
            data.iter().try_for_each(|name| program.add(&folder.join(name), name))?;
            program.add_surroundings(folder, Path::new(""))?;
            program.outline()?;
            program.note_origin(folder)?;
        } else {
            program.start = Start::Command(vec![format!("./{name}")]);
            program.files.values_mut().for_each(|file| file.kind = Kind::Executable);
        }
        Ok(program)
    }

    /// Has it started in another way.
    pub fn started_by(mut self, start: Start) -> Program {
        if matches!(start, Start::Command(_)) {
            self.files.remove(Path::new(ORIGIN));
        }
        Program { start, ..self }
    }

    /// Has one owner's jobs of this Python program share its processes, and so `cx.kept`. Those of a prover always do.
    pub fn sharing_processes(self) -> Program {
        Program { is_shared_python: true, ..self }
    }

    /// Adds a file, unless there is one of that name.
    pub fn add_file(&mut self, name: PathBuf, bytes: Vec<u8>) {
        let is_surrounding = is_folder(&name);
        self.files.entry(name).or_insert(File {
            kind: Kind::Plain,
            bytes,
            is_surrounding,
            modified: None,
        });
    }

    /// Puts zeros in place of a part of a file.
    #[doc(hidden)]
    pub fn blank(&mut self, name: &Path, part: std::ops::Range<usize>) {
        if let Some(bytes) = self.files.get_mut(name).and_then(|it| it.bytes.get_mut(part)) {
            bytes.fill(0);
        }
    }

    /// Adds all that is in a folder, but for what is hidden, caches, credentials and clusters' data.
    pub fn add_folder(&mut self, folder: &Path) -> Result<(), Error> {
        self.add(&folder.join(""), Path::new("")).and_then(|()| self.outline())
    }

    /// A digest of its files. Without their surroundings, it stays the same while a log beside them grows.
    pub fn digest(&self, with_surroundings: bool) -> blake3::Hash {
        let files = self.files.iter().filter(|(_, it)| with_surroundings || !it.is_surrounding);
        self.digest_of(files)
    }

    /// A digest of the surroundings that travel, if any do. A task may read them, so a job's report has this too.
    pub fn digest_of_other_files(&self) -> Option<blake3::Hash> {
        let others = self.files.iter().filter(|(name, it)| {
            it.is_surrounding && it.has_travelled() && !is_folder(name) && *name != ORIGIN
        });
        others.clone().next().map(|_| self.digest_of(others))
    }

    fn digest_of<'a>(&self, files: impl Iterator<Item = (&'a PathBuf, &'a File)>) -> blake3::Hash {
        let files =
            Vec::from_iter(files.map(|(name, it)| (name.as_os_str().as_encoded_bytes(), it)));
        let hasher = postcard::to_io(&(&self.start, files), blake3::Hasher::new());
        hasher.expect("a hasher takes any bytes").finalize()
    }

    /// Saves it in the cluster. It is freed once this and the last of its tasks are gone, and 5 s have passed.
    ///
    /// Only the jobs of this `client`'s owner [share its processes](Program::sharing_processes).
    pub fn put(&self, client: &Client) -> Result<Shipped, Error> {
        self.put_as(client, self.digest(false))
    }

    /// Like [`Program::put`]. To a repeated submission it is the same as any other with this `digest`.
    pub fn put_as(&self, client: &Client, digest: blake3::Hash) -> Result<Shipped, Error> {
        let (cluster, owner) = client.tenant();
        let bytes = crate::saved::encode(self, &cluster, owner);
        let bytes = bytes.map_err(|it| allback::Error::Encoding(it.to_string()))?;
        let table = if self.shares_processes() {
            client.put_unless_recent(bytes)
        } else {
            client.put(bytes)
        };
        let others = self.digest_of_other_files();
        let others = others.map(|it| format!("{}{it}", DynamicTask::OTHER_FILES));
        Ok(Shipped { digests: format!("{digest}{}", others.unwrap_or_default()), table: table? })
    }

    pub(crate) fn is_python(&self) -> bool {
        matches!(self.start, Start::Python(_))
    }

    pub(crate) fn shares_processes(&self) -> bool {
        !self.is_python() || self.is_shared_python
    }

    /// It is empty unless a Python client has made this program, and always fit for a variable of the environment.
    pub(crate) fn launch(&self) -> String {
        let file = self.files.get(Path::new(LAUNCH)).map(|it| &it.bytes[..]);
        let fit = file.filter(|it| it.len() < 4096 && !it.contains(&0));
        String::from_utf8_lossy(fit.unwrap_or_default()).into()
    }

    /// A script may put that folder on Python's path, and a worker may have other texts there.
    ///
    /// Earlier releases wrote no slash at its end. Python tells their jobs by that, and does not check their stored hashes.
    fn note_origin(&mut self, folder: &Path) -> Result<(), Error> {
        let origin = folder.canonicalize().map_err(unreadable(folder))?.join("");
        self.add_file(ORIGIN.into(), origin.into_os_string().into_encoded_bytes());
        // The job is the same from whichever folder it is submitted.
        self.files.entry(ORIGIN.into()).and_modify(|it| it.is_surrounding = true);
        Ok(())
    }
}

impl Shipped {
    /// A task of one of the program's types, to be submitted, or to clean up after an object.
    pub fn first_task(&self, name: &str, arguments: Vec<u8>, tables: Vec<TableRef>) -> DynamicTask {
        // A submission that repeats a job's name gets that job, if the first task is the same. With
        // the digest, it is not the same after an edit.
        task(
            format!("{name}@{}", self.digests),
            arguments,
            tables,
            std::slice::from_ref(&self.table),
        )
    }

    /// The same for arguments that are no JSON, and that only a type of this `shape` can read.
    #[doc(hidden)]
    pub fn first_task_shaped(&self, name: &str, shape: &str, tables: Vec<TableRef>) -> DynamicTask {
        let name = format!("{} {}", crate::mending::shaped(name, shape), self.digests);
        task(name, Vec::new(), tables, std::slice::from_ref(&self.table))
    }

    /// The table that it is in, for [`Job::retry_with`](allback::Job::retry_with).
    pub fn table(&self) -> &TableRef {
        &self.table
    }
}

/// Each of a program's tasks refers to it, after its own tables. That alone keeps the program for
/// exactly as long as it is needed. Before it come the programs that the task's ancestors have had.
pub(crate) fn task(
    name: String,
    arguments: Vec<u8>,
    mut tables: Vec<TableRef>,
    programs: &[TableRef],
) -> DynamicTask {
    tables.extend_from_slice(programs);
    let name = name + &EARLIER.repeat(programs.len() - 1);
    DynamicTask { name, shape: DynamicTask::SHIPPED.into(), arguments, tables, priority: 0 }
}

/// A task's name ends in one of these for each earlier program that it refers to.
pub(crate) const EARLIER: &str = DynamicTask::EARLIER_PROGRAM;

/// Takes them out of its tables, the one that it runs in last.
pub(crate) fn take_from(task: &mut DynamicTask) -> Result<Vec<TableRef>, Error> {
    let marks = task.name.len() - task.name.trim_end_matches(EARLIER).len();
    let first = task.tables.len().checked_sub(1 + marks / EARLIER.len());
    Ok(task.tables.split_off(first.ok_or(Error::NoProgram)?))
}

/// A file's name need not be UTF-8, as serde demands of a path. One that is has the same encoding either way.
mod by_bytes {
    use std::ffi::OsStr;
    use std::os::unix::ffi::OsStrExt;

    use serde::{Deserializer, Serializer};
    use serde_bytes::{ByteBuf, Bytes};

    use super::*;

    type Files = BTreeMap<PathBuf, File>;

    pub fn serialize<S: Serializer>(files: &Files, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(files.iter().map(|(name, it)| (Bytes::new(name.as_os_str().as_bytes()), it)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Files, D::Error> {
        let files = BTreeMap::<ByteBuf, File>::deserialize(from)?;
        Ok(files.into_iter().map(|(name, it)| (OsStr::from_bytes(&name).into(), it)).collect())
    }
}

pub(crate) fn is_folder(name: &Path) -> bool {
    name.as_os_str().as_encoded_bytes().ends_with(b"/")
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use super::*;
    use crate::saved;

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
        let names = Program::at(folder)
            .unwrap()
            .files
            .into_iter()
            .filter_map(|(name, it)| it.has_travelled().then_some(name))
            .filter(|name| !is_folder(name) && name != ORIGIN);
        names.map(|name| name.display().to_string()).collect()
    }

    #[test]
    fn a_folder_without_files_arrives() {
        let (folder, there) =
            (folder_with(&[("run.sh", ""), ("logs/.keep", "")]), folder_with(&[]));
        fs::create_dir_all(folder.path().join("out/proofs")).unwrap();
        let bytes = saved::encode(&Program::at(folder.path()).unwrap(), b"", 0).unwrap();
        saved::decode(&bytes).unwrap().program.unpack(there.path()).unwrap();
        for (name, names) in [("logs", 1), ("out/proofs", 0)] {
            assert_eq!(fs::read_dir(there.path().join("files").join(name)).unwrap().count(), names);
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
