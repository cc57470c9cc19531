//! A program that travels with its job, as its submitter sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use allback::{Client, DynamicTask, TableRef};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::Error;
use crate::gather::{name_of, unreadable, with_real_folder};
use crate::links::Links;
use crate::mentions::Mentions;

/// The submitter has all of a program in memory, and so has each worker as it unpacks it.
pub(crate) const MAX_PROGRAM_BYTES: u64 = 1 << 30;
/// The file that names the folder in which a program runs, as its submitter spells that. Such a program has each file
/// under its whole path, like a Python client's. One without this or a [`LAUNCH`] has its folder at the top.
pub(crate) const FOLDER: &str = ".allback-folder";
/// The file with the arguments of a Python program's set-up. Only `allback.Program` adds it, even if it is empty.
pub(crate) const ARGUMENTS: &str = ".allback-arguments";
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
    /// The same for all that have stayed behind, outlined or not.
    #[serde(skip)]
    pub(crate) stayed: Vec<(PathBuf, PathBuf)>,
    #[serde(skip)]
    pub(crate) mentions: Mentions,
    /// Whether all entries of the outermost folder are here. That has no name among the files.
    #[serde(skip)]
    pub(crate) has_top: bool,
    #[serde(skip)]
    pub(crate) links: Links,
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
    digest: blake3::Hash,
}

impl Program {
    /// One without files so far.
    pub fn new(start: Start) -> Program {
        let (files, behind, stayed, mentions, links) = Default::default();
        Program { start, files, bytes: 0, behind, stayed, mentions, has_top: false, links }
    }

    /// An executable, a folder of Python, or a Python file with its [surroundings](Program::add_surroundings).
    pub fn at(path: &Path) -> Result<Program, Error> {
        Program::at_with(path, &[])
    }

    /// The same, with more `data` for a Python file: files and folders that travel however large they are.
    pub fn at_with(path: &Path, data: &[PathBuf]) -> Result<Program, Error> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if path.is_dir() {
            let folder = path.canonicalize().map_err(unreadable(path))?;
            let mut program = Program::running_in(&folder, Vec::new());
            program.add(&folder, name_of(&folder))?;
            return program.outline_around(&folder).map(|()| program);
        }
        if !name.ends_with(".py") {
            let mut program = Program::new(Start::Command(vec![format!("./{name}")]));
            program.add(path, Path::new(&*name))?;
            program.files.values_mut().for_each(|file| file.kind = Kind::Executable);
            return Ok(program);
        }
        let file = with_real_folder(path)?;
        let folder = file.parent().unwrap_or(&file);
        let mut program = Program::running_in(folder, vec![name.into()]);
        program.add(&file, name_of(&file))?;
        data.iter().try_for_each(|it| program.add_in_place(&with_real_folder(it)?))?;
        program.add_surroundings(folder, name_of(folder))?;
        data.iter().for_each(|it| program.add_links_to(it));
        program.count_surroundings();
        program.outline_around(folder).map(|()| program)
    }

    fn running_in(folder: &Path, modules: Vec<String>) -> Program {
        let mut program = Program::new(Start::Python(modules));
        // A whole folder is the same program wherever it lies.
        program.add_note(FOLDER, folder.as_os_str().as_bytes());
        program.add_note(CLIENTS_KEYS, b"");
        program
    }

    /// Has it started in another way.
    pub fn started_by(mut self, start: Start) -> Program {
        if matches!(start, Start::Command(_)) {
            self.spell_folder_plainly();
        }
        Program { start, ..self }
    }

    /// A prover puts the path of its folder into commands and JSON, where a space or an accent would not stay as it is.
    fn spell_folder_plainly(&mut self) {
        let Some(folder) = self.folder().map(PathBuf::from) else { return };
        let plain = |byte: &u8| match byte {
            b'.' | b'_' | b'-' | b'0'..=b'9' | b'a'..=b'z' | b'A'..=b'Z' => {
                char::from(*byte).into()
            }
            _ => format!("_{byte:02x}"),
        };
        let respelt = |name: &Path| {
            let shared = name.iter().zip(&folder).take_while(|(own, its)| own == its).count();
            let way = name
                .iter()
                .take(shared)
                .map(|it| shortened(it.as_bytes().iter().map(plain).collect()));
            let mut new = PathBuf::from_iter(way);
            new.extend(name.iter().skip(shared).chain(is_folder(name).then_some(OsStr::new(""))));
            new
        };
        for (name, mut file) in std::mem::take(&mut self.files) {
            let own = (name == Path::new(FOLDER)).then(|| Path::new("/").join(respelt(&folder)));
            if let Some(path) = own.or_else(|| file.target().map(respelt)) {
                file.bytes = path.into_os_string().into_encoded_bytes();
            }
            self.files.insert(respelt(&name), file);
        }
    }

    /// Gives the set-up of a Python program these pickled arguments, which may be empty.
    #[doc(hidden)]
    pub fn set_arguments(&mut self, pickle: &[u8]) {
        match pickle {
            [] => self.add_note(ARGUMENTS, pickle),
            _ => self.add_file(ARGUMENTS.into(), pickle.into()),
        }
    }

    /// Adds a file for the worker, which is no part of the digest.
    pub(crate) fn add_note(&mut self, name: &str, bytes: &[u8]) {
        self.files
            .insert(name.into(), File { bytes: bytes.into(), ..File::name_only(Kind::Plain) });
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
        let folder = self.folder().unwrap_or("".as_ref());
        let inside = |name| match Path::strip_prefix(name, folder) {
            Ok(rest) if !is_folder(name) => rest.as_os_str().as_bytes(),
            _ => name.as_os_str().as_bytes(),
        };
        let files = Vec::from_iter(files.map(|(name, it)| {
            (inside(name), it.kind, Bytes::new(it.target().map_or(&it.bytes, inside)))
        }));
        let hasher = postcard::to_io(&(&self.start, files), blake3::Hasher::new());
        hasher.expect("a hasher takes any bytes").finalize()
    }

    /// Saves it in the cluster. It is freed once this and the last of its tasks are gone.
    pub fn put(&self, client: &Client) -> Result<Shipped, Error> {
        self.put_as(client, self.digest(false))
    }

    /// Like [`Program::put`]. To a repeated submission it is the same as any other with this `digest`.
    pub fn put_as(&self, client: &Client, digest: blake3::Hash) -> Result<Shipped, Error> {
        let bytes =
            crate::saved::encode(self).map_err(|it| allback::Error::Encoding(it.to_string()))?;
        Ok(Shipped { digest, table: client.put(bytes)? })
    }

    pub(crate) fn is_python(&self) -> bool {
        matches!(self.start, Start::Python(_))
    }

    /// It is empty unless a Python client has made this program, and always fit for a variable of the environment.
    pub(crate) fn launch(&self) -> String {
        let file = self.files.get(Path::new(LAUNCH)).map(|it| &it.bytes[..]);
        let fit = file.filter(|it| it.len() < 4096 && !it.contains(&0));
        String::from_utf8_lossy(fit.unwrap_or_default()).into()
    }

    /// The name of its [`FOLDER`].
    pub(crate) fn folder(&self) -> Option<&Path> {
        Some(name_of(OsStr::from_bytes(&self.files.get(Path::new(FOLDER))?.bytes).as_ref()))
    }

    /// The modules in its folder that define a task or a set-up.
    pub(crate) fn modules_with_tasks(&self) -> Vec<String> {
        let is_mark = |line: &str| {
            let mut words =
                line.trim_start().split(|it: char| !it.is_alphanumeric() && !"@._".contains(it));
            matches!(words.next(), Some("@task" | "@allback.task" | "@setup" | "@allback.setup"))
        };
        let module = |(name, file): (&PathBuf, &File)| {
            let name = name.strip_prefix(self.folder().unwrap_or("".as_ref())).ok()?;
            let name = name.to_str()?.strip_suffix(".py")?.replace('/', ".");
            let is_wanted = String::from_utf8_lossy(&file.bytes).lines().any(is_mark);
            is_wanted.then(|| name.strip_suffix(".__init__").unwrap_or(&name).to_owned())
        };
        Vec::from_iter(BTreeSet::from_iter(self.files.iter().filter_map(module)))
    }

    /// Whether it has each file under the submitter's whole path.
    pub(crate) fn has_whole_paths(&self) -> bool {
        [FOLDER, LAUNCH].iter().any(|it| self.files.contains_key(Path::new(it)))
    }
}

impl Shipped {
    /// A task of one of the program's types, to be submitted, or to clean up after an object.
    pub fn first_task(&self, name: &str, arguments: Vec<u8>, tables: Vec<TableRef>) -> DynamicTask {
        // A submission that repeats a job's name gets that job, if the first task is the same. With
        // the digest, it is not the same after an edit.
        task(
            format!("{name}@{}", self.digest),
            arguments,
            tables,
            std::slice::from_ref(&self.table),
        )
    }

    /// The same for arguments that are no JSON, and that only a type of this `shape` can read.
    #[doc(hidden)]
    pub fn first_task_shaped(&self, name: &str, shape: &str, tables: Vec<TableRef>) -> DynamicTask {
        let name = format!("{} {}", crate::mending::shaped(name, shape), self.digest);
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

/// No disk takes a name of over 255 bytes.
fn shortened(name: String) -> String {
    let digest = || blake3::hash(name.as_bytes()).to_hex();
    if name.len() > 255 { format!("{}-{}", &name[..30], &digest()[..16]) } else { name }
}

/// A file's name need not be UTF-8, as serde demands of a path. One that is has the same encoding either way.
mod by_bytes {
    use serde::{Deserializer, Serializer};
    use serde_bytes::ByteBuf;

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
        let program = Program::at(folder).unwrap();
        let files =
            program.files.iter().filter(|(name, it)| it.has_travelled() && !is_folder(name));
        let names = files.map(|it| it.0).filter(|it| {
            ![FOLDER, CLIENTS_KEYS, crate::outline::LISTABLE].map(Path::new).contains(&it.as_path())
        });
        let names = names.map(|it| it.strip_prefix(program.folder().unwrap()).unwrap_or(it));
        names.map(|name| name.display().to_string()).collect()
    }

    #[test]
    fn a_folder_has_the_digest_that_it_had_at_the_top_of_its_copy() {
        let folder = folder_with(&[("run.sh", "1"), ("data/a", "2"), (".git/b", "")]);
        std::os::unix::fs::symlink("data/a", folder.path().join("link")).unwrap();
        let start = Start::Command(vec!["sh".into()]);
        let program = Program::at(folder.path()).unwrap().started_by(start.clone());
        let mut at_top = Program::new(start.clone());
        at_top.add_folder(folder.path()).unwrap();
        let files = at_top.files.iter().filter(|it| !it.1.is_surrounding);
        let files = Vec::from_iter(files.map(|(name, it)| (name.as_os_str().as_bytes(), it)));
        let earlier = blake3::hash(&postcard::to_io(&(start, files), Vec::new()).unwrap());
        assert_eq!(program.digest(false), earlier);
    }

    #[test]
    fn a_files_digest_has_all_that_its_tasks_can_read() {
        let files = [("prover.py", ""), ("problem.txt", "1"), ("run.log", "")];
        let (folder, other) = (folder_with(&files), folder_with(&files));
        let at = |it: &tempfile::TempDir| Program::at(&it.path().join("prover.py")).unwrap();
        let first = at(&folder);
        assert!(!first.has(&first.folder().unwrap().join("run.log")));
        fs::write(folder.path().join("run.log"), "a line").unwrap();
        assert_eq!(at(&folder).digest(false), first.digest(false));
        assert_ne!(at(&other).digest(false), first.digest(false));
        fs::write(folder.path().join("problem.txt"), "2").unwrap();
        assert_ne!(at(&folder).digest(false), first.digest(false));
    }

    #[test]
    fn a_database_does_not_travel_while_its_log_has_commits() {
        let database = "SQLite format 3\0";
        let folder = folder_with(&[("a.py", ""), ("db", database), ("db-wal", "a commit")]);
        let file = folder.path().join("a.py");
        let program = Program::at(&file).unwrap();
        assert!(!program.has(&program.folder().unwrap().join("db")));
        let named = Program::at_with(&file, &[folder.path().join("db")]);
        assert!(named.is_err_and(|it| it.to_string().contains("wal_checkpoint")));
        fs::write(folder.path().join("db-wal"), "").unwrap();
        assert_eq!(shipped(folder.path()), ["a.py", "db", "db-wal"]);
    }

    #[test]
    fn nothing_in_another_jobs_copy_is_outlined() {
        let copy = format!("{}1/entrance/a", crate::FOLDER_PREFIX);
        let top = folder_with(&[("project/a.py", ""), ("other/b", ""), (&copy, "")]);
        let program = Program::at(&top.path().join("project")).unwrap();
        let has = |end: &str| program.files.keys().any(|it| it.ends_with(end));
        assert!(has("other/b") && !has("entrance"));
    }

    #[test]
    fn a_provers_folder_has_a_plain_path() {
        let top = folder_with(&[("józef/My Proofs/a b/c", "1")]);
        let (folder, there) = (top.path().join("józef/My Proofs"), folder_with(&[]));
        std::os::unix::fs::symlink("a b/c", folder.join("link")).unwrap();
        let program = Program::at(&folder).unwrap().started_by(Start::Command(vec!["sh".into()]));
        let own = program.unpack(there.path()).unwrap().join(program.folder().unwrap());
        assert!(own.ends_with("j_c3_b3zef/My_20Proofs"));
        assert_eq!(["a b/c", "link"].map(|it| fs::read(own.join(it)).unwrap()), [b"1"; 2]);
    }

    #[test]
    fn a_provers_folder_may_have_a_long_name_in_any_alphabet() {
        let name = "Доказательства".repeat(4);
        let (top, there) = (folder_with(&[(&format!("{name}/a"), "1")]), folder_with(&[]));
        let program = Program::at(&top.path().join(name)).unwrap();
        let program = program.started_by(Start::Command(vec!["sh".into()]));
        let own = program.unpack(there.path()).unwrap().join(program.folder().unwrap());
        assert_eq!(fs::read(own.join("a")).unwrap(), b"1");
    }

    #[test]
    fn data_is_found_by_the_link_through_which_it_was_named() {
        let top = folder_with(&[("store/hard/a", "1"), ("src/a.py", "")]);
        let (src, there) = (top.path().join("src"), folder_with(&[]));
        std::os::unix::fs::symlink("../store", src.join("problems")).unwrap();
        fs::File::create(src.join("large")).unwrap().set_len(40 << 20).unwrap();
        let program = Program::at_with(&src.join("a.py"), &[src.join("problems/hard")]).unwrap();
        let own = program.unpack(there.path()).unwrap().join(program.folder().unwrap());
        assert_eq!(fs::read(own.join("problems/hard/a")).unwrap(), b"1");
    }

    #[test]
    fn a_jobs_own_backups_and_output_do_not_travel() {
        let edition = "00000001-00000000000000ff-00000000000000ab";
        let folder = folder_with(&[
            ("run.sh", ""),
            ("nohup.out", ""),
            (&format!("backup/claims/{edition}"), ""),
            ("law/claims/first", ""),
        ]);
        assert_eq!(shipped(folder.path()), ["law/claims/first", "run.sh"]);
    }

    #[test]
    fn a_folder_without_files_arrives() {
        let (folder, there) =
            (folder_with(&[("run.sh", ""), ("logs/.keep", "")]), folder_with(&[]));
        fs::create_dir_all(folder.path().join("out/proofs")).unwrap();
        let bytes = saved::encode(&Program::at(folder.path()).unwrap()).unwrap();
        saved::decode(&bytes).unwrap().0.unpack(there.path()).unwrap();
        for (name, names) in [("logs", 1), ("out/proofs", 0)] {
            let copy =
                there.path().join("files").join(name_of(&folder.path().canonicalize().unwrap()));
            assert_eq!(fs::read_dir(copy.join(name)).unwrap().count(), names);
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
