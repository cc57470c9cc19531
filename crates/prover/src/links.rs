//! The links among a program's files. One whose target travels stays a link, or a task would count that twice.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::gather::{is_code, name_of, with_real_folder};
use crate::program::{File, Kind, Program};

/// What the submitter knows of them.
#[derive(Clone, Default)]
pub(crate) struct Links {
    /// The real path and the name of each file or folder that was added.
    pub folders: Vec<(PathBuf, PathBuf)>,
    /// The path and the name of each that has been met, and whether the user has named it. They wait until their targets
    /// may have been added.
    pub waiting: Vec<(PathBuf, PathBuf, bool)>,
    /// Whether they wait for [`Program::settle_links`], and not only for the end of the call that has met them.
    pub are_deferred: bool,
}

impl File {
    /// The name that it leads to, if it is a link.
    pub fn target(&self) -> Option<&Path> {
        (self.kind == Kind::Link).then(|| Path::new(OsStr::from_bytes(&self.bytes)))
    }
}

impl Program {
    /// Has the links that are added from now on wait for [`Program::settle_links`].
    #[doc(hidden)]
    pub fn defer_links(&mut self) {
        self.links.are_deferred = true;
    }

    /// The name under which the target of the link at `path` has travelled, if it has.
    pub(crate) fn name_of_target(&self, path: &Path) -> Option<PathBuf> {
        let target = path.canonicalize().ok()?;
        let name_in = |(folder, name): &(PathBuf, PathBuf)| {
            Some(self.past_links(&name.join(target.strip_prefix(folder).ok()?)))
        };
        self.links.folders.iter().filter_map(name_in).find(|name| self.has(name))
    }

    /// Makes it a link to `target`, unless something has been added under its name.
    pub(crate) fn link(&mut self, name: &Path, target: &Path, is_named: bool) -> bool {
        let next = self.files.range(name.to_owned()..).find(|(_, it)| it.has_travelled());
        let is_free = !next.is_some_and(|(other, _)| other.starts_with(name));
        if is_free {
            let inner = self.files.range(target.to_owned()..).map(|it| it.0.as_path());
            let has_code = inner.take_while(|it| it.starts_with(target)).chain([name]).any(is_code);
            let (bytes, is_surrounding) =
                (target.as_os_str().as_bytes().into(), !is_named && !has_code);
            let link = File { kind: Kind::Link, bytes, is_surrounding, modified: None };
            self.files.insert(name.into(), link);
        }
        is_free
    }

    /// Adds the links on the way to this `path`, whose target has travelled under its real one.
    pub(crate) fn add_links_to(&mut self, path: &Path) {
        for link in path.ancestors().skip(1).filter(|it| it.is_symlink()) {
            if let (Ok(own), Ok(target)) = (with_real_folder(link), link.canonicalize()) {
                self.link(name_of(&own), name_of(&target), true);
            }
        }
    }

    /// The name that this one comes to when each link in it is followed.
    pub(crate) fn past_links(&self, name: &Path) -> PathBuf {
        name.components().fold(PathBuf::new(), |way, step| {
            let way = way.join(step);
            self.files.get(&way).and_then(File::target).map_or(way.clone(), PathBuf::from)
        })
    }
}

/// What a link of this name says in order to lead to `target`, wherever the copy lies.
pub(crate) fn text(name: &Path, target: &Path) -> PathBuf {
    let from = name.parent().unwrap_or(name);
    let shared = from.iter().zip(target).take_while(|(own, other)| own == other).count();
    let up = from.iter().skip(shared).map(|_| OsStr::new(".."));
    let text = PathBuf::from_iter(up.chain(target.iter().skip(shared)));
    if text.as_os_str().is_empty() { ".".into() } else { text }
}

#[test]
fn links_in_a_circle_end_and_stay_links() {
    let top = tempfile::tempdir().unwrap();
    let links =
        [("own/a/up", ".."), ("own/b/up", ".."), ("own/out", "../other"), ("other/in", "../own")];
    for (link, target) in links {
        std::fs::create_dir_all(top.path().join(link).parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, top.path().join(link)).unwrap();
    }
    let mut program = Program::new(crate::Start::Python(Vec::new()));
    program.add_folder(&top.path().join("own")).unwrap();
    let links =
        program.files.iter().filter_map(|(name, it)| Some((name, text(name, it.target()?))));
    let shown =
        Vec::from_iter(links.map(|(name, to)| format!("{} {}", name.display(), to.display())));
    assert_eq!(shown, ["a/up ..", "b/up ..", "out/in .."]);
}
