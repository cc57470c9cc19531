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
import site
import sys
import sysconfig
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

# How often a module has been reloaded with other code. Workers that imported it may have the old.
edits = 0

_read: dict[Path, Source] = {}


class Source:
    """A module's file, as it was when the module was last loaded."""

    def __init__(self, path: Path, module: str, load: object) -> None:
        self.path, self.module, self.load = path, module, load
        self.text = path.read_bytes()
        self.digest = hashlib.blake2b(self.text).digest()
        self.is_package = path.name == "__init__.py"

    @property
    def name(self) -> str:
        """Where it lies in a program's folder."""
        return self.module.replace(".", "/") + ("/__init__.py" if self.is_package else ".py")

    @functools.cached_property
    def is_installed(self) -> bool:
        """Whether it is part of Python or of an installed package, which workers must have too."""
        folders = [
            sysconfig.get_path("stdlib"),
            site.getusersitepackages(),
            *site.getsitepackages(),
        ]
        return self.module.split(".")[0] == "allback" or any(map(self.path.is_relative_to, folders))

    @functools.cached_property
    def imports(self) -> list[str]:
        """The user's modules among those that it may import, and those of its own package."""
        package = self.module if self.is_package else self.module.rpartition(".")[0]
        names = [package]
        with suppress(SyntaxError, ValueError, RecursionError):
            for node in ast.walk(ast.parse(self.text)):
                if isinstance(node, ast.Import):
                    names += [alias.name for alias in node.names]
                elif isinstance(node, ast.ImportFrom):
                    with suppress(ImportError):
                        relative = "." * node.level + (node.module or "")
                        base = importlib.util.resolve_name(relative, package)
                        names += [base, *(f"{base}.{alias.name}" for alias in node.names)]
        own = self.module.split(".")[0]
        return [
            name
            for name in set(names) - {"", "__main__"}
            if (source := of(name)) and (not source.is_installed or name.split(".")[0] == own)
        ]


def of(module: str) -> Source | None:
    """A module's source, if it has any. Nothing is imported."""
    global edits
    loaded = sys.modules.get(module)
    spec = getattr(loaded, "__spec__", None)
    file = getattr(loaded, "__file__", None) if loaded else getattr(_find(module), "origin", None)
    # A script's name need not end in `.py`.
    if not file or file.endswith((".so", ".pyc")):
        return None
    path = Path(file).absolute()
    known = _read.get(path)
    # Reloading gives a module a new spec.
    if known and (known.load is spec or not spec):
        return known
    if module == "__main__":
        module = spec.name if spec and spec.name != "__main__" else path.stem
    try:
        source = _read[path] = Source(path, module, spec)
    except OSError:
        return None
    edits += bool(known and known.text != source.text)
    return source


def closure(modules: Iterable[str]) -> list[Source]:
    """Their sources, and all that those import."""
    found: dict[Path, Source] = {}
    unread = list(modules)
    while unread:
        if (source := of(unread.pop())) and source.path not in found:
            found[source.path] = source
            unread += source.imports
    return list(found.values())


def digest(module: str) -> str:
    """Changes with the module and with all of the user's that it imports, wherever they lie."""
    digests = sorted(source.digest for source in closure([module]))
    return hashlib.blake2b(b"".join(digests), digest_size=8).hexdigest()


def _find(module: str) -> importlib.machinery.ModuleSpec | None:
    parent, _, name = module.rpartition(".")
    if not parent:
        is_builtin = name in sys.builtin_module_names
        return None if is_builtin else importlib.machinery.PathFinder.find_spec(name)
    folders = getattr(sys.modules.get(parent), "__path__", None)
    folders = folders or getattr(_find(parent), "submodule_search_locations", None)
    return importlib.machinery.PathFinder.find_spec(name, list(folders)) if folders else None
