"""The user's own source files that a module depends on.

Their digest is a task's version, and they are what is shipped. They are found by reading `import`
statements, since a client and its workers have not run the same ones. No reading finds them all, so
a worker also watches each module of the user's that it has loaded and that is in no digest.
"""

from __future__ import annotations

import ast
import binascii
import ctypes
import functools
import hashlib
import importlib.machinery
import importlib.util
import os
import pkgutil
import re
import site
import sys
import sysconfig
import time
import traceback
import zipfile
from collections.abc import Callable, Iterable
from contextlib import suppress
from importlib.machinery import ExtensionFileLoader, ModuleSpec, SourceFileLoader
from itertools import dropwhile
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any, TypeVar
from zipimport import zipimporter

from . import _early, _libraries, _modules
from .errors import AllbackError

T = TypeVar("T")

# Names the descriptor from which a `LocalCluster`'s workers read the files as its program has them.
TEXTS = "ALLBACK_PYTHON_SOURCES"
OWN = Path(__file__).absolute().parent
# Stands for a module that is imported by a name which the code computes.
COMPUTED = "?"
# The functions that import by a name, with their parameters.
IMPORTERS = {
    "import_module": ["name", "package"],
    "__import__": ["name", "globals", "locals", "fromlist", "level"],
}
DEFINES_A_TASK = re.compile(rb"^[ \t]*@(allback\.)?task\b", re.MULTILINE)
MAY_START_A_CHILD = re.compile(rb"\b(subprocess|os\.system|os\.popen)\b")

# How often a module has been found with other code. Workers that imported it may have the old.
edits = 0
# Whether this is a worker, which runs each file as it first read it.
is_pinned = False
# In a worker: a digest of each module that a task has imported with another text than that.
rewritten: dict[str, str] = {}
# In a worker: the user's modules that tasks have imported, and that are in no task's version.
unversioned: dict[str, Path] = {}
# In a worker: the files of such modules that were loaded with the tasks, and when each had changed.
strays: dict[Path, int] = {}
# In a worker: each file of the user's that has had one of their modules imported by a call, with that.
called_for: set[tuple[Path, Path]] = set()

# In a worker: those among them that matter only by their `_effects`, and its tasks' packages.
_scripts: set[Path] = set()
_task_packages: set[str] = set()
# Those of Python and its packages, as they were when this package was imported.
_folders_at_import: list[str] = []
_read: dict[Path, Source] = {}
# In a worker: the text of each file that has been read for an import or for a digest.
_texts: dict[Path, bytes] = {}
# In a worker: when each file that it has imported had last been changed.
_imported: dict[Path, int] = {}
# In a worker: the files that its tasks have written, once that matters.
_written: set[str] | None = None
# In a worker: the files in its tasks' versions, and when to look at `unversioned` again.
_versioned: set[Path] | None = None
_look_at = 0.0
# In a client: the user's files as they were loaded, each with the load that it is of.
# There is no text of one that may have been edited before this package was imported.
_loaded: dict[Path, tuple[object, bytes | None]] = {}
# The libraries beside each extension, as they were when it was loaded. A worker reads them once.
_linked: dict[Path, dict[str, bytes]] = {}


class Source:
    """A module's file, as it was when the module was last loaded."""

    def __init__(
        self, path: Path, module: str, load: object, text: bytes, libraries: dict[str, bytes]
    ) -> None:
        self.path, self.module, self.load, self.text = path, module, load, text
        self.libraries = libraries
        self.digest = b"".join(hashlib.blake2b(it).digest() for it in (text, *libraries.values()))
        self.is_package = path.name.startswith("__init__.")
        self.is_compiled = path.suffix == ".so"
        # Those in which a computed name may lie. `_names` finds them.
        self._guessed_packages: set[str] = set()

    @property
    def name(self) -> str:
        """Where it lies in a program's folder."""
        ending = "".join(self.path.suffixes) if self.is_compiled else ".py"
        return self.module.replace(".", "/") + ("/__init__" if self.is_package else "") + ending

    @functools.cached_property
    def is_installed(self) -> bool:
        """Whether it is part of Python or of an installed package, which workers must have too."""
        return _is_installed(self.module, self.path)

    def imports(self, *, with_guesses: bool) -> list[str]:
        """The user's modules among those that it may import, and those of its own package."""
        names = self._names - {COMPUTED}
        if with_guesses and COMPUTED in self._names and not self.is_installed:
            # Nothing tells which module it is, so it may be any that lies beside this one.
            prefix = self._package and f"{self._package}."
            names.update(_modules_in([str(self.path.parent)], prefix))
            for package in self._guessed_packages:
                folders = [
                    it for it in _folders_of(package) if not _is_installed(package, Path(it))
                ]
                names.update([package, *_modules_in(folders, f"{package}.")])
        own = self.module.split(".")[0]
        return [
            name
            for name in names - {"", "__main__"}
            if (source := of(name)) and (not source.is_installed or name.split(".")[0] == own)
        ]

    @property
    def _package(self) -> str:
        return self.module if self.is_package else self.module.rpartition(".")[0]

    @functools.cached_property
    def _names(self) -> set[str]:
        names = [self._package]
        with suppress(SyntaxError, ValueError, RecursionError):
            nodes = _nodes(b"" if self.is_compiled else self.text)
            called = {node.func for node in nodes if isinstance(node, ast.Call)}
            for node in nodes:
                if node not in called and _last_word(node) in IMPORTERS:
                    # It is passed on or renamed, so its calls cannot be seen.
                    names.append(COMPUTED)
                with suppress(ImportError):
                    names += self.imported_by(node)
        return with_parents(names)

    @functools.cached_property
    def may_take_any_module(self) -> bool:
        """Whether it takes from `sys.modules` by a name that it computes."""
        with suppress(SyntaxError, ValueError, RecursionError):
            nodes = _nodes(b"" if self.is_compiled else self.text)
            uses = {it for it in nodes if _is_sys_modules(it)}
            for node in nodes:
                table, key = _lookup(node)
                if isinstance(key, ast.Constant) or _last_word(key) in ("__name__", "__module__"):
                    uses.discard(table)
                match node:
                    case ast.Compare(comparators=[it]) | ast.Subscript(it, ctx=ast.Store()):
                        uses.discard(it)
            return bool(uses)
        return False

    def imported_by(self, node: ast.AST) -> list[str]:
        match node:
            case ast.Import(names=aliases):
                return [alias.name for alias in aliases]
            case ast.ImportFrom(module=module, names=aliases, level=level):
                base = importlib.util.resolve_name("." * level + (module or ""), self._package)
                if aliases[0].name == "*":
                    return [base, *_parts(base)]
                return [base, *(f"{base}.{alias.name}" for alias in aliases)]
            case ast.Call(func=function) if _last_word(function) in IMPORTERS:
                return self._imported_by_call(node)
        match _lookup(node):
            case table, ast.Constant(value=str(name)) if _is_sys_modules(table):
                return [name]
        return []

    def _imported_by_call(self, call: ast.Call) -> list[str]:
        """Whatever is not certain counts as computed."""
        parameters = IMPORTERS[_last_word(call.func)]
        given: dict[str | None, Any] = dict(zip(parameters, call.args, strict=False))
        given |= {keyword.arg: keyword.value for keyword in call.keywords}
        own = {"__package__": self._package, "__name__": self.module}

        def value(parameter: str, default: Any) -> Any:
            node = given.get(parameter, ast.Constant(default))
            return own[node.id] if isinstance(node, ast.Name) else ast.literal_eval(node)

        with suppress(ImportError, KeyError, TypeError, ValueError):
            if None not in given and not any(isinstance(it, ast.Starred) for it in call.args):
                name = "." * value("level", 0) + value("name", None)
                base = importlib.util.resolve_name(name, value("package", self._package))
                parts = value("fromlist", None) or []
                return [base, *(_parts(base) if "*" in parts else (f"{base}.{it}" for it in parts))]
        # A text in it may begin with the package, as in `f"plugins.{name}"`.
        texts = (it.value for it in ast.walk(call) if isinstance(it, ast.Constant))
        starts = (re.findall(r"^\w+(?:\.\w+)*", it) for it in texts if isinstance(it, str))
        self._guessed_packages.update(with_parents(it for start in starts for it in start))
        return [COMPUTED]


def of(module: str, *, is_new: bool = False) -> Source | None:
    """A module's source, if it has any. Nothing is imported. `is_new` says that it has just run."""
    global edits
    if module == "__main__" and not (is_pinned or _modules.is_shipped) and _modules.is_at_prompt():
        return None
    loaded = sys.modules.get(module)
    spec = getattr(loaded, "__spec__", None)
    file = getattr(loaded, "__file__", None) if loaded else getattr(_find(module), "origin", None)
    # A script's name need not end in `.py`.
    if not file or file.endswith(".pyc"):
        return None
    path = Path(file).absolute()
    if path.suffix == ".so" and _is_installed(module, path):
        return None
    known = _read.get(path)
    # One that is not loaded is whatever its file says now. So is one that `%autoreload` may patch.
    is_as_loaded = bool(loaded) and "IPython.extensions.autoreload" not in sys.modules
    load = _load_of(loaded) if loaded else None
    if known and is_as_loaded and not is_new and (known.load is load or not load):
        return known
    if module == "__main__":
        module = _modules.name_of_main(spec, path)
    try:
        if is_pinned:
            text = _pinned_text(path)
        else:
            text = _loaded_text(path, load) if is_as_loaded and load else _read_file(path)
        if path.suffix == ".so" and not (path in _linked and (is_pinned or is_as_loaded)):
            _linked[path] = _libraries_of(path, text)
    except OSError:
        return None
    libraries = _linked.get(path, {})
    is_same = known and (known.text, known.libraries) == (text, libraries)
    if known and is_same and known.module == module:
        known.load = load or known.load
        return known
    edits += bool(known and not is_same)
    source = _read[path] = Source(path, module, load, text, libraries)
    return source


def cached_in_workers(function: Callable[[str], T]) -> Callable[[str], T]:
    """Every spawn may ask. In a client the answer changes with each edit."""
    answers: dict[str, T] = {}

    @functools.wraps(function)
    def ask(module: str) -> T:
        if not is_pinned:
            return function(module)
        answer = answers.get(module)
        return answers.setdefault(module, function(module)) if answer is None else answer

    return ask


@cached_in_workers
def is_own(module: str) -> bool:
    """Whether it is a module of the user's."""
    source = of(module)
    return bool(source and not source.is_installed)


def note_loads() -> None:
    """Keeps the text of the user's modules from now on, since one may be edited before it is needed."""

    # Not for good: the program may yet change them.
    installed = _installed_folders.__wrapped__()
    _folders_at_import.extend(installed)
    from_disk, start_extension = SourceFileLoader.get_code, ExtensionFileLoader.exec_module

    def is_users(path: Path) -> bool:
        return not _lies_in(installed, str(path))

    def note(module: object, file: str, *, is_early: bool = False) -> None:
        if type(module) is ModuleType and not _lies_in((*installed, f"{OWN}{os.sep}"), file):
            with suppress(OSError):
                path = Path(file).absolute()
                text = path.read_bytes()
                is_in_doubt = is_early and _early.is_in_doubt(module, file, text)
                if path.suffix == ".so":
                    _linked[path] = _libraries.beside(path, text, is_users)
                    is_in_doubt |= is_early and _early.has_replaced(path.parent, _linked[path])
                _loaded[path] = _load_of(module), None if is_in_doubt else text

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        code = from_disk(loader, name)
        note(sys.modules.get(name), os.fspath(loader.path))
        return code

    def exec_module(loader: ExtensionFileLoader, module: ModuleType) -> None:
        note(module, loader.path)
        start_extension(loader, module)

    for module in list(sys.modules.values()):
        # A lazy module would be imported for any of its attributes.
        file = vars(module).get("__file__") if type(module) is ModuleType else None
        if isinstance(file, str) and file.endswith((".py", ".so")):
            note(module, file, is_early=True)
    ExtensionFileLoader.exec_module = exec_module  # type: ignore[assignment, method-assign]
    SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]


def pin(texts: dict[Path, bytes]) -> None:
    """In a worker: has digests and imports share one reading of each file, which may be in `texts`.

    Otherwise an edit between the two, or bytecode that is cached from before an edit, would have
    old code run under the new version.
    """
    global is_pinned
    is_pinned = True
    _texts.update(texts)
    # It may import, and so must not be called for the first time during an import.
    _installed_folders()
    from_disk, open_extension = SourceFileLoader.get_code, ExtensionFileLoader.create_module
    from_zip, open_library = zipimporter.get_code, vars(ctypes)["_dlopen"]
    bootstrap = vars(sys.modules["_frozen_importlib"])
    by_name = bootstrap["_gcd_import"]

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        path = Path(loader.path).absolute()
        text = None if _modules.is_loading else _text_for_task(path)
        _imported[path] = os.stat(path).st_ctime_ns
        rewritten.pop(name, None)
        strays.pop(path, None)
        is_imported = getattr(sys.modules.get(name), "__loader__", None) is loader
        if is_imported and _versioned and path not in _versioned and not _is_installed(name, path):
            unversioned[name] = path
        if text is not None:
            rewritten[name] = hashlib.blake2b(text, digest_size=8).hexdigest()
            return loader.source_to_code(text, loader.path)
        if path not in _texts and _is_installed(name, path):
            return from_disk(loader, name)
        return loader.source_to_code(_pinned_text(path), loader.path)

    def get_zipped_code(loader: zipimporter, name: str) -> CodeType | None:
        path = Path(loader.get_filename(name)).absolute()
        if path.suffix != ".py" or _is_installed(name, path):
            return from_zip(loader, name)
        _note_stray(path)
        return compile(_pinned_text(path), path, "exec", dont_inherit=True)

    def create_module(loader: ExtensionFileLoader, spec: ModuleSpec) -> ModuleType:
        path = Path(loader.path).absolute()
        if _is_installed(spec.name, path):
            return open_extension(loader, spec)
        if not _modules.is_loading and _text_for_task(path) is not None:
            rewritten[spec.name] = hashlib.blake2b(path.read_bytes(), digest_size=8).hexdigest()
        elif (text := _pinned_extension(path)) != path.read_bytes():
            # It stays open, since the linker knows a library by its path.
            copy = os.memfd_create(path.name)
            with open(copy, "wb", closefd=False) as file:
                file.write(text)
            spec = ModuleSpec(spec.name, loader, origin=f"/proc/self/fd/{copy}")
        _imported[path] = os.stat(path).st_ctime_ns
        _note_stray(path)
        module = open_extension(loader, spec)
        module.__file__ = loader.path
        _watch_libraries()
        return module

    def dlopen(*args: Any) -> Any:
        handle = open_library(*args)
        _watch_libraries()
        return handle

    def import_by_name(*args: Any, **kwargs: Any) -> Any:
        module = by_name(*args, **kwargs)
        path = _users_file(vars(module)) if type(module) is ModuleType else None
        if path and (_versioned is None or path in _versioned):
            files = (_users_file(it.f_globals) for it, _ in traceback.walk_stack(sys._getframe()))
            if caller := next(filter(None, files), None):
                called_for.add((caller, path))
        return module

    bootstrap["_gcd_import"] = import_by_name
    ctypes._dlopen = dlopen  # type: ignore[attr-defined]
    zipimporter.get_code = get_zipped_code  # type: ignore[assignment, method-assign]
    ExtensionFileLoader.create_module = create_module  # type: ignore[assignment, method-assign]
    SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]


def pin_in_children() -> None:
    """In a worker: a child that `multiprocessing` starts anew would import each file as it is by then."""
    from multiprocessing import spawn

    usual = spawn.get_preparation_data

    class Pin:
        def __reduce__(self) -> tuple[Any, ...]:
            sources = (_read[it] for it in _versioned or () if it.suffix == ".py")
            texts = {
                it.path: it.text
                for it in sources
                if not (it.is_installed or it.module in rewritten)
                if os.path.realpath(it.path) not in (_written or ())
            }
            return _pin_child, (texts, {it for it in texts if it in _imported})

    # The child unpickles this before it imports anything of the user's.
    spawn.get_preparation_data = lambda name: usual(name) | {"allback": Pin()}


def _pin_child(texts: dict[Path, bytes], imported: set[Path]) -> None:
    _texts.update(texts)
    from_disk = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        if (path := Path(loader.path).absolute()) not in texts:
            return from_disk(loader, name)
        # One that the worker has yet to import is refused if it has changed, as it would be there.
        anew = None if path in imported else _text_for_task(path)
        return loader.source_to_code(anew or texts[path], loader.path)

    SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]


def is_users(variables: dict[str, Any]) -> bool:
    """Whether they are those of a module of the user's. Nothing is read."""
    file, installed = variables.get("__file__"), (*_folders_at_import, f"{OWN}{os.sep}")
    return type(file) is str and not _lies_in(installed, file)


def loaded_texts() -> list[bytes]:
    """In a client: those of the user's modules. Nothing is read."""
    unread = [text for _, text in list(_loaded.values()) if text]
    return unread + [it.text for it in list(_read.values()) if not it.is_installed]


def _users_file(variables: dict[str, Any]) -> Path | None:
    """The file of the module that has them, if that is the user's."""
    file = variables.get("__file__")
    if type(file) is not str or _lies_in((*_installed_folders(), f"{OWN}{os.sep}"), file):
        return None
    return Path(file).absolute()


def begin_tasks(modules: Iterable[str], named: Iterable[str]) -> None:
    """In a worker, once it has the versions of the tasks of these modules. It was given those `named`."""
    global _versioned
    sources = closure(modules)
    _versioned = {source.path for source in sources}
    _task_packages.update(source.module.split(".")[0] for source in sources)
    for source in sources:
        if not source.is_installed and source.may_take_any_module:
            called_for.update((source.path, it.path) for it in sources)
    for source in closure(named):
        if source.path not in _versioned and not (source.is_installed or source.is_compiled):
            _scripts.add(source.path)
            _note_stray(source.path)
        _versioned.add(source.path)
    for path in list(_scripts):
        with suppress(SyntaxError, ValueError, RecursionError):
            _scripts.difference_update(it.path for it in _effects(_read[path], _texts[path])[1])
    # A lazy module would be imported for any of its attributes.
    loaded = (vars(it) for it in list(sys.modules.values()) if type(it) is ModuleType)
    files = (file for it in loaded if isinstance(file := it.get("__file__"), str))
    for path in {*_imported, *(Path(file).absolute() for file in files)}:
        _note_stray(path)
    _watch_unimported()
    watch_writes_for_children(it for it in sources if not it.is_installed)
    _watch_libraries()


def watch_writes_for_children(sources: Iterable[Source]) -> None:
    """A task may write a module for its child to import."""
    if any(MAY_START_A_CHILD.search(it.text) for it in sources):
        _watch_writes()


def _watch_libraries() -> None:
    """In a worker: those that it has loaded, and that are neither modules nor in a version."""
    if _versioned:
        linked = (it.parent / name for it in _versioned for name in _linked.get(it, ()))
        modules = (it for it in list(_imported) if it.suffix == ".so")
        files = _libraries.loaded() - {it.resolve() for it in (*linked, *modules)}
        own = {it for it in files if not _is_installed("", it) and OWN not in it.parents}
        for path in _libraries.found_as(own):
            _libraries.watch(path)


def _note_stray(path: Path) -> None:
    is_own = not _is_installed("", path) and OWN not in path.parents
    if is_own and _versioned and path not in _versioned:
        with suppress(OSError):
            _imported.setdefault(path, _changed_at(path))
            _pinned_text(path)
            strays[path] = _imported[path]


def forget_edited() -> None:
    """In a worker, before a task: no digest could find `unversioned`, so an edit has them imported anew."""
    global _look_at
    if (began := time.monotonic()) < _look_at:
        return
    modules = list(unversioned.items())
    changed_at = {}
    for name, path in modules:
        try:
            changed_at[name, path] = os.stat(path).st_ctime_ns
        except OSError:
            # It could not be imported again.
            unversioned.pop(name, None)
    if any(_imported[path] != now for (_, path), now in changed_at.items()):
        for name, _ in changed_at:
            sys.modules.pop(name, None)
            unversioned.pop(name, None)
    # Tasks may generate very many.
    if len(modules) > 100:
        _look_at = began + 100 * (time.monotonic() - began)


def refuse_edited(
    files: dict[Path, int], is_as_loaded: Callable[[Path, bytes], bool] | None = None
) -> None:
    """In a worker: a task fails rather than use the old text of one of these, such as `strays`."""
    for path, changed_at in list(files.items()):
        with suppress(OSError):
            now = _changed_at(path)
            if now != changed_at and not (is_as_loaded or _is_as_loaded)(path, _read_file(path)):
                raise AllbackError(
                    f"{path} has changed since this worker loaded it, and is not in this task's version, "
                    "since its module does not import it by a statement. Add one, or restart the workers"
                )
            files[path] = now


def is_edited(source: Source, since_ns: int) -> bool:
    """In a worker: whether its file has other code than its version, or has got its text back since then.

    What a task was seen to write is no edit.
    """
    if source.module in rewritten or os.path.realpath(source.path) in (_written or ()):
        return False
    with suppress(OSError):
        changed_at = _changed_at(source.path)
        is_undone = changed_at > since_ns and source.path.read_bytes() == source.text
        return is_undone or not _has_same_code(source, changed_at)
    return True


@functools.lru_cache(1024)
def _has_same_code(source: Source, _changed_at: int) -> bool:
    return _is_same_code(source.path.read_bytes(), source.text)


@functools.lru_cache(1024)
def borrowed(module: str, _calls: int) -> dict[Path, int]:
    """In a worker, after so many of `called_for`: files that its tasks use, but only others' versions have."""
    own = {it.path for it in closure([module])}
    reached, calls, versioned = own, list(called_for), _versioned or set()
    while True:
        names = (_read[it].module for caller, it in calls if caller in reached and it in versioned)
        if (more := own | {it.path for it in closure(names)}) == reached:
            return dict.fromkeys((reached - own) & versioned - _scripts, 0)
        reached = more


def _is_as_loaded(path: Path, text: bytes) -> bool:
    if path not in _scripts:
        return _is_same_code(text, _texts[path])
    script = _read[path]
    with suppress(SyntaxError, ValueError, RecursionError):
        return _effects(script, text)[0] == _effects(script, _texts[path])[0]
    # Nobody can have run that text.
    return True


def _effects(script: Source, text: bytes) -> tuple[list[str], list[Source]]:
    """What in a script may act on the tasks' modules as it is imported, and the modules that that uses."""

    def names_in(nodes: Iterable[ast.AST]) -> set[str]:
        return {
            "*",
            *(it.id for node in nodes for it in ast.walk(node) if isinstance(it, ast.Name)),
        }

    whole = ast.parse(text)
    top = run_on_import(whole)
    in_top, anywhere = names_in(top), names_in([whole])
    used, acts = [], False
    for node in (node for it in top for node in ast.walk(it)):
        if isinstance(node, ast.Import | ast.ImportFrom):
            with suppress(ImportError):
                sources = closure(filter(is_own, script.imported_by(node)))
                are_tasks = [it.module.split(".")[0] in _task_packages for it in sources]
                names = {(it.asname or it.name).split(".")[0] for it in node.names}
                # One that nothing uses is imported for what it does.
                if names & in_top or not (names & anywhere or all(are_tasks)):
                    used += sources
                    acts |= any(are_tasks)
    return ([*map(ast.dump, _without_unused_constants(top))], used) if acts else ([], [])


def _without_unused_constants(top: list[ast.stmt]) -> list[ast.stmt]:
    """A constant that none of these statements reads is for the script's main block alone."""
    nodes = [node for it in top for node in ast.walk(it)]
    read = {_last_word(it) for it in nodes if not isinstance(getattr(it, "ctx", 0), ast.Store)}
    if read & {"globals", "locals", "vars", "eval", "exec", "__name__", "__main__", "modules"}:
        return top

    def is_unused(statement: ast.stmt) -> bool:
        match statement:
            case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(ast.Name(name), _, value):
                with suppress(ValueError, TypeError):
                    ast.literal_eval(value or "None")
                    return name not in read
        return False

    return [it for it in top if not is_unused(it)]


def run_on_import(script: ast.Module) -> list[ast.stmt]:
    """Its statements, but for the main block, and for functions that nothing else there names."""
    top = [it for it in script.body if not is_main_block(it)]
    unused = {
        it: it.name for it in top if isinstance(it, ast.FunctionDef) and not it.decorator_list
    }
    unread = [it for it in top if it not in unused]
    while unread:
        names = {it.id for it in ast.walk(unread.pop()) if isinstance(it, ast.Name)}
        for function in [it for it, name in unused.items() if name in names]:
            del unused[function]
            unread.append(function)
    return [it for it in top if it not in unused]


def is_main_block(node: ast.stmt) -> bool:
    test = isinstance(node, ast.If) and not node.orelse and ast.unparse(node.test)
    return test == "__name__ == '__main__'"


def _watch_unimported() -> None:
    """In a worker: if it has digested a file that it has yet to import, sees whether tasks write it.

    Otherwise it does not, since the hook slows every call that Python audits.
    """
    unimported = (path for path in list(_texts) if path not in _imported)
    if _written is None and not all(
        _is_installed("", path) or OWN in path.parents for path in unimported
    ):
        _watch_writes()


def _watch_writes() -> None:
    global _written
    if _written is not None:
        return
    written = _written = set()

    def hook(event: str, args: tuple[Any, ...]) -> None:
        if event == "os.rename" or (event == "open" and args[2] & (os.O_WRONLY | os.O_RDWR)):
            file = args[event == "os.rename"]
            if not isinstance(file, int) and (file := os.fsdecode(file)).endswith((".py", ".so")):
                written.add(os.path.realpath(file))

    sys.addaudithook(hook)


def with_parents(modules: Iterable[str]) -> set[str]:
    """Importing a module runs each package that it is in."""
    return {name.rsplit(".", n)[0] for name in modules for n in range(name.count(".") + 1)}


def closure(modules: Iterable[str], *, with_guesses: bool = True) -> list[Source]:
    """Their sources, and all that those import."""
    found: dict[Path, Source] = {}
    unread = list(modules)
    while unread:
        if (source := of(unread.pop())) and source.path not in found:
            found[source.path] = source
            unread += source.imports(with_guesses=with_guesses)
    return list(found.values())


def texts_of(modules: Iterable[str]) -> dict[Path, bytes]:
    """What `pin` needs in order to give them the versions that they have here."""
    return {it.path: it.text for it in closure(modules) if not it.is_installed}


@cached_in_workers
def digest(module: str) -> str:
    """Changes with the module and with all of the user's that it imports, wherever they lie."""
    sources = closure([module])
    # With their names, since two may swap their texts. A script's own is not the same everywhere.
    names = sorted({name for source in sources for name in source.imports(with_guesses=True)})
    digests = [source.digest for source in sources[:1]]
    digests += [b"%b\0%b" % (os.fsencode(name), it.digest) for name in names if (it := of(name))]
    if is_pinned and not _modules.is_loading:
        _watch_unimported()
    return hashlib.blake2b(b"".join(digests), digest_size=8).hexdigest()


def with_tasks(modules: Iterable[str]) -> list[str]:
    """The user's modules that seem to define a task, among these and all that they import."""
    own = [it for it in closure(modules, with_guesses=False) if not it.is_installed]
    return sorted(source.module for source in own if DEFINES_A_TASK.search(source.text))


def zipped_with(package: Source) -> dict[str, bytes]:
    """All of a package that lies in a zip, since that is one piece, but for keys and hidden files."""
    file, found = _file_with(package.path), {}
    if file != package.path:
        with suppress(OSError, ValueError, zipfile.BadZipFile), zipfile.ZipFile(file) as archive:
            top = package.path.parent.relative_to(file)
            members = (Path(it) for it in archive.namelist() if not it.endswith("/"))
            for member in (it for it in members if it.is_relative_to(top)):
                parts, data = member.relative_to(top).parts, archive.read(str(member))
                is_pem = data.lstrip().startswith(b"-----BEGIN ")
                is_key = member.suffix == ".key" or (is_pem and b"PRIVATE KEY-----" in data)
                if not is_key and not any(it.startswith((".", "__pycache__")) for it in parts):
                    found[str(Path(package.module, *parts))] = data
    return found


def _load_of(module: ModuleType) -> object:
    """Tells one load of it from the next: its spec, or a script's code while this thread runs that."""
    if spec := getattr(module, "__spec__", None):
        return spec
    top = "<module>", getattr(module, "__file__", None)
    codes = (frame.f_code for frame, _ in traceback.walk_stack(sys._getframe()))
    return next((code for code in codes if (code.co_name, code.co_filename) == top), None)


def _loaded_text(path: Path, load: object) -> bytes:
    noted, text = _loaded.get(path, (None, b""))
    if noted is not load:
        return _read_file(path)
    if text is None:
        raise AllbackError(
            f"{path} was imported before `import allback`, and may have changed since, "
            "so it is unclear which text is meant. Import allback first, or reload that"
        )
    del _loaded[path]
    return text


def _text_for_task(path: Path) -> bytes | None:
    """What it is to import in place of the digested text, if anything.

    It gets what it has written itself, and what it asks for by importing a module anew.
    """
    if path not in _texts or (text := path.read_bytes()) == _texts[path]:
        return None
    if path in _imported or os.path.realpath(path) in (_written or ()):
        return text
    if _is_same_code(text, _texts[path]):
        return None
    # A task may have written it on another worker, or by a child process.
    raise AllbackError(
        f"{path} has changed since this worker started, and it is unclear whether by an edit or "
        "by a task. Import it at a module's top, or give each text that tasks write its own name"
    )


def _is_same_code(one: bytes, other: bytes) -> bool:
    """But for comments and layout."""
    with suppress(SyntaxError, ValueError, RecursionError):
        return one == other or ast.dump(ast.parse(one)) == ast.dump(ast.parse(other))
    return False


def _pinned_text(path: Path) -> bytes:
    if path not in _texts:
        text, changed_at = _read_file(path), _changed_at(path)
        # A package was installed anew after this process had imported it.
        if _imported.get(path, changed_at) != changed_at:
            text += b"\n'This is not what was imported.'\n"
        _texts[path] = text
    return _texts[path]


def _pinned_extension(path: Path) -> bytes:
    """It is about to be loaded. The linker would take its libraries as they are now."""
    text = _pinned_text(path)
    now, loaded = _libraries_of(path, text), _libraries.loaded()
    for name, data in _linked.setdefault(path, now).items():
        if now.get(name, data) != data and (file := (path.parent / name).resolve()) not in loaded:
            raise AllbackError(f"{file} has changed since this worker started: restart the workers")
    return text


def _libraries_of(extension: Path, text: bytes) -> dict[str, bytes]:
    return _libraries.beside(extension, text, lambda it: not _is_installed("", it))


def _file_with(path: Path) -> Path:
    """The archive that it lies in, or else itself."""
    return next((it for it in (path, *path.parents) if os.path.isfile(it)), path)


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except NotADirectoryError:
        file = _file_with(path)
        with suppress(KeyError, zipfile.BadZipFile), zipfile.ZipFile(file) as archive:
            return archive.read(str(path.relative_to(file)))
        raise


def _changed_at(path: Path) -> int:
    try:
        return os.stat(path).st_ctime_ns
    except NotADirectoryError:
        return os.stat(_file_with(path)).st_ctime_ns


@functools.cache
def _installed_folders() -> tuple[str, ...]:
    folders = sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages()
    return tuple(os.path.join(folder, "") for folder in folders)


def _is_installed(module: str, path: Path) -> bool:
    return module.split(".")[0] == "allback" or _lies_in(_installed_folders(), str(path))


def _lies_in(installed: tuple[str, ...], file: str) -> bool:
    """Or is installed elsewhere, as by `pip install --target`."""
    return file.startswith(installed) or _is_recorded(file)


@functools.lru_cache(1 << 16)
def _is_recorded(file: str) -> bool:
    with suppress(OSError):
        folder = file = os.path.abspath(file)
        while folder != (folder := os.path.dirname(folder)):
            if record := _recorded_in(folder).get(file):
                return _stays_behind(record)
    return False


@functools.lru_cache(1 << 12)
def _recorded_in(folder: str) -> dict[str, str]:
    """The files that an installer has put there and their folders, each with its `RECORD`.

    An editable package has none.
    """
    files: dict[str, str] = {}
    with suppress(OSError, ValueError):
        for name in sorted(it for it in os.listdir(folder) if it.endswith(".dist-info")):
            record = os.path.join(folder, name, "RECORD")
            files |= dict.fromkeys(_listed_in(record), record)
    return files | {os.path.dirname(file): record for file, record in files.items()}


def _listed_in(record: str) -> dict[str, str]:
    """A package's files with their hashes, without its commands and its metadata."""
    folder, files = os.path.dirname(os.path.dirname(record)), {}
    with suppress(OSError):
        for line in os.fsdecode(Path(record).read_bytes()).splitlines():
            name, hash, *_ = *line.rsplit(",", 2), ""
            if not name.split("/")[0].endswith(("..", ".dist-info")):
                files[os.path.join(folder, name)] = hash
    return files


@functools.cache
def _stays_behind(record: str) -> bool:
    """A package that is only modules can travel whole. One that has been edited is the user's."""
    if Path(record).parent.name.startswith("cloudpickle-"):
        # It comes with this package, and changes as it pickles.
        return True
    files = _listed_in(record)

    def is_edited(file: str, hash: str) -> bool:
        with suppress(OSError):
            if hash.startswith("sha256=") and os.path.getmtime(file) >= os.path.getmtime(record):
                now = binascii.b2a_base64(hashlib.sha256(Path(file).read_bytes()).digest()).decode()
                return hash != "sha256=" + now.rstrip("=\n").replace("+", "-").replace("/", "_")
        return False

    if all(it.endswith((".py", ".pyc", ".pyi", "/py.typed")) for it in files):
        return False
    return not any(is_edited(*it) for it in files.items() if it[0].endswith(".py"))


def _last_word(node: ast.AST) -> str:
    """Of a name or an attribute, or of what is imported under another name."""
    match node:
        case ast.Name(id=word) | ast.Attribute(attr=word) | ast.alias(name=word, asname=str()):
            return word
    return ""


def _nodes(text: bytes) -> list[ast.AST]:
    """In these, `sys.modules` is called that even after an `import sys as`."""
    nodes = [*ast.walk(ast.parse(text))]
    aliases = {it.asname for it in nodes if isinstance(it, ast.alias) and it.name == "sys"}
    for node in nodes:
        match node:
            case ast.Attribute(ast.Name() as owner, "modules") if owner.id in aliases:
                owner.id = "sys"
    return nodes


def _is_sys_modules(node: ast.AST) -> bool:
    match node:
        case ast.Attribute(value=owner, attr="modules"):
            return _last_word(owner).strip("_") == "sys"
        case ast.ImportFrom(module="sys", names=aliases):
            return any(it.name == "modules" for it in aliases)
    return False


def _lookup(node: ast.AST) -> tuple[ast.AST, ast.AST]:
    """Where it looks and for what, if it does."""
    match node:
        case ast.Subscript(table, key, ast.Load()) | ast.Call(
            ast.Attribute(table, "get"), [key, *_]
        ):
            return table, key
    return ast.Pass(), ast.Pass()


def _parts(package: str) -> list[str]:
    """What `from package import *` may import, by way of its `__all__`."""
    source = of(package)
    if not source or not source.is_package or source.is_installed:
        return []
    return _modules_in([str(source.path.parent)], f"{package}.")


def _modules_in(folders: list[str], prefix: str) -> list[str]:
    names = []
    for _, name, is_package in pkgutil.iter_modules(folders):
        names.append(prefix + name)
        if is_package:
            names += _modules_in([os.path.join(it, name) for it in folders], f"{prefix}{name}.")
    return names


def _find(module: str) -> importlib.machinery.ModuleSpec | None:
    parent, _, name = module.rpartition(".")
    if not parent:
        if name in sys.builtin_module_names:
            return None
        # An editable installation may add a finder after Python's own.
        usual: Any = importlib.machinery.PathFinder
        finders = [*dropwhile(lambda it: it is not usual, sys.meta_path)] or [usual]
        specs = (it.find_spec(name, None) for it in finders if hasattr(it, "find_spec"))
        return next(filter(None, specs), None)
    folders = _folders_of(parent)
    return importlib.machinery.PathFinder.find_spec(name, folders) if folders else None


def _folders_of(package: str) -> list[str]:
    folders = getattr(sys.modules.get(package), "__path__", None)
    return list(folders or getattr(_find(package), "submodule_search_locations", None) or [])
