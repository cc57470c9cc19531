"""The user's own source files that a module depends on.

Their digest is a task's version, and they are what is shipped. They are found by reading `import`
statements, since a client and its workers have not run the same ones.
"""

from __future__ import annotations

import ast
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
from collections.abc import Callable, Iterable
from contextlib import suppress
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType
from typing import Any, TypeVar

from . import _modules

T = TypeVar("T")

# Names the descriptor from which a `LocalCluster`'s workers read the files as its program has them.
TEXTS = "ALLBACK_PYTHON_SOURCES"
# Stands for a module that is imported by a name which the code computes.
COMPUTED = "?"
DEFINES_A_TASK = re.compile(rb"^[ \t]*@(allback\.)?task\b", re.MULTILINE)

# How often a module has been found with other code. Workers that imported it may have the old.
edits = 0
# Whether this is a worker, which runs each file as it first read it.
is_pinned = False

_read: dict[Path, Source] = {}
# In a worker: the text of each file that has been read for an import or for a digest.
_texts: dict[Path, bytes] = {}
# In a worker: when each file that it has imported had last been changed.
_imported: dict[Path, int] = {}
_caches: list[dict[str, Any]] = []


class Source:
    """A module's file, as it was when the module was last loaded."""

    def __init__(self, path: Path, module: str, load: object, text: bytes) -> None:
        self.path, self.module, self.load, self.text = path, module, load, text
        self.digest = hashlib.blake2b(text).digest()
        self.is_package = path.name == "__init__.py"

    @property
    def name(self) -> str:
        """Where it lies in a program's folder."""
        return self.module.replace(".", "/") + ("/__init__.py" if self.is_package else ".py")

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
            for node in ast.walk(ast.parse(self.text)):
                with suppress(ImportError):
                    names += self._imported_by(node)
        return with_parents(names)

    def _imported_by(self, node: ast.AST) -> list[str]:
        match node:
            case ast.Import(names=aliases):
                return [alias.name for alias in aliases]
            case ast.ImportFrom(module=module, names=aliases, level=level):
                base = importlib.util.resolve_name("." * level + (module or ""), self._package)
                if aliases[0].name == "*":
                    return [base, *_parts(base)]
                return [base, *(f"{base}.{alias.name}" for alias in aliases)]
            case ast.Call(func=ast.Name(id=function) | ast.Attribute(attr=function), args=args) if (
                function in ("import_module", "__import__")
            ):
                match args:
                    case [ast.Constant(str(name)), *_]:
                        return [importlib.util.resolve_name(name, self._package)]
                return [COMPUTED]
        return []


def of(module: str, *, is_new: bool = False) -> Source | None:
    """A module's source, if it has any. Nothing is imported. `is_new` says that it has just run."""
    global edits
    loaded = sys.modules.get(module)
    spec = getattr(loaded, "__spec__", None)
    file = getattr(loaded, "__file__", None) if loaded else getattr(_find(module), "origin", None)
    # A script's name need not end in `.py`.
    if not file or file.endswith((".so", ".pyc")):
        return None
    path = Path(file).absolute()
    known = _read.get(path)
    # Reloading gives a module a new spec. One that is not loaded is whatever its file says now.
    if known and loaded and not is_new and (known.load is spec or not spec):
        return known
    if module == "__main__":
        module = spec.name if spec and spec.name != "__main__" else path.stem
    try:
        text = _pinned_text(path) if is_pinned else path.read_bytes()
    except OSError:
        return None
    if known and (known.text, known.module) == (text, module):
        known.load = spec or known.load
        return known
    edits += bool(known and known.text != text)
    source = _read[path] = Source(path, module, spec, text)
    return source


def cached_in_workers(function: Callable[[str], T]) -> Callable[[str], T]:
    """Every spawn may ask. In a client the answer changes with each edit."""
    answers: dict[str, T] = {}
    _caches.append(answers)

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
    from_disk = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        path = Path(loader.path).absolute()
        # A task imports it anew, and may have written it anew.
        if path in _imported and not _modules.is_loading:
            _texts.pop(path, None)
            for answers in _caches:
                answers.clear()
        _imported[path] = os.stat(path).st_ctime_ns
        if path not in _texts and _is_installed(name, path):
            return from_disk(loader, name)
        return loader.source_to_code(_pinned_text(path), loader.path)

    SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]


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


@cached_in_workers
def digest(module: str) -> str:
    """Changes with the module and with all of the user's that it imports, wherever they lie."""
    digests = sorted(source.digest for source in closure([module]))
    return hashlib.blake2b(b"".join(digests), digest_size=8).hexdigest()


def with_tasks(modules: Iterable[str]) -> list[str]:
    """The user's modules that seem to define a task, among these and all that they import."""
    own = [it for it in closure(modules, with_guesses=False) if not it.is_installed]
    return sorted(source.module for source in own if DEFINES_A_TASK.search(source.text))


def _pinned_text(path: Path) -> bytes:
    if path not in _texts:
        text, changed_at = path.read_bytes(), os.stat(path).st_ctime_ns
        # A package was installed anew after this process had imported it.
        if _imported.get(path, changed_at) != changed_at:
            text += b"\n# This is not what was imported.\n"
        _texts[path] = text
    return _texts[path]


@functools.cache
def _installed_folders() -> tuple[str, ...]:
    folders = sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages()
    return tuple(os.path.join(folder, "") for folder in folders)


def _is_installed(module: str, path: Path) -> bool:
    return module.split(".")[0] == "allback" or str(path).startswith(_installed_folders())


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
        is_builtin = name in sys.builtin_module_names
        return None if is_builtin else importlib.machinery.PathFinder.find_spec(name)
    folders = getattr(sys.modules.get(parent), "__path__", None)
    folders = folders or getattr(_find(parent), "submodule_search_locations", None)
    return importlib.machinery.PathFinder.find_spec(name, list(folders)) if folders else None
