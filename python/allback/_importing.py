"""Has an import inside a task find what it would find in the client."""

from __future__ import annotations

import importlib
import importlib.util
import os
import sys
import traceback
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple

from . import _modules, _packages, _poison


class LateImports(NamedTuple):
    # The files of the user's modules that only a finder of their own knows, as after `pip install -e`.
    files: dict[str, str]
    # Second names in `sys.modules`, each with the module's own name. None stands for one that is blocked.
    aliases: dict[str, str | None]
    # All that the client has installed.
    installed: frozenset[str]

    @staticmethod
    def here(imports: _modules.Imports, imported: Collection[str]) -> LateImports:
        """Those of a client, for a job whose code has statements that import these."""
        files, aliases, installed = {}, dict[str, str | None](), set[str]()
        for name in (it for it in imported if "." not in it and it not in sys.modules):
            with suppress(ImportError, ValueError):
                spec = importlib.util.find_spec(name)
                if spec and spec.has_location and not _packages.is_installed(spec.origin):
                    files[name] = os.path.abspath(str(spec.origin))
        modules = _modules.loaded()
        for name, module in modules.items():
            own = _modules.variables(module).get("__name__")
            is_alias = own != name and own != "__main__" and modules.get(str(own)) is module
            if is_alias and (own in imports.files or name in imported):
                aliases[name] = own
        aliases |= {name: None for name in imported if sys.modules.get(name, name) is None}
        for place in (it for it in sys.path if isinstance(it, str) and _packages.is_installed(it)):
            with suppress(OSError):
                names = (
                    it for it in os.listdir(place) if it.endswith((".py", ".so")) or "." not in it
                )
                installed.update(it.partition(".")[0] for it in names)
        return LateImports(files, aliases, frozenset(installed))

    def restore(self, finder: _modules.Finder) -> None:
        finder.elsewhere = self.files
        for name, own in self.aliases.items():
            sys.modules[name] = own and importlib.import_module(own)  # type: ignore[assignment]


class Lacking(NamedTuple):
    """The last finder. Without it, a task that catches `ImportError` would go another way than its client."""

    # Those that the job's code imports, and all others. A package may well do without one of those.
    names: Collection[str]
    installed: Collection[str]

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if name in self.names or (name in self.installed and _is_users_import()):
            _poison.fail(f"the job imports {name}, which the client has and this worker lacks")


def _is_users_import() -> bool:
    for frame, _ in traceback.walk_stack(sys._getframe(2)):
        name, file = frame.f_globals.get("__name__"), frame.f_globals.get("__file__")
        if str(name).partition(".")[0] not in ("importlib", "_frozen_importlib", "allback"):
            return name == "__main__" or bool(file and not _packages.is_installed(file))
    return False


def order_path(imports: _modules.Imports, copy: str) -> None:
    """After a job's imports, which may have added their folders once more."""

    def is_users(place: object) -> bool:
        path = os.path.abspath(place) if isinstance(place, str) else ""
        is_in_copy = path.startswith(f"{copy}/") and not _packages.is_installed(path)
        return is_in_copy or any(path in part for part in imports.path)

    before, after = ([copy + it for it in part] for part in imports.path)
    sys.path[:] = [*before, *(it for it in sys.path if not is_users(it)), *after]
