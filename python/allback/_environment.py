"""The variables of the environment that a client has changed in ways that `_settings` does not see.

Most may be secrets, as from a file `.env`, so only digests travel. A job fails on a worker where one differs, if it uses
anything that may read the environment. Any other job, and one of a plan up to 7, fails only if it names that one.
"""

import hashlib
import inspect
import os
import re
import sys
import traceback
from pathlib import Path
from typing import Any

from . import _assignments, _copy, _modules, _poison
from ._packages import is_installed

# A module says so in its `__stays_behind__` to have its tasks read the worker's.
NAME = "os.environ"
# Test runners, notebooks, debuggers and the libraries of numbers set these for themselves.
OF_TOOLS = re.compile(
    r"(ALLBACK|PYTEST|COV_CORE|COVERAGE|PYDEVD|JPY|KMP)_.*|(GIT_)?PAGER|CLICOLOR(_FORCE)?|FORCE_COLOR"
    r"|(OMP|MKL|\w*BLAS|BLIS|GOTO|NUMEXPR|NUMBA|RAYON)_NUM_THREADS|TERM|MPLBACKEND|LC_CTYPE|PYTHONPATH"
)
OF_ENVIRON = "os", "collections.abc"
EXPANDED = re.compile(r"\$\{?(\w+)")


def harmless(imports: _modules.Imports) -> dict[str, str]:
    """In a client: those that its code has set by name after its imports, to what is no secret.

    That is a small number, or a text that is written out in a file which travels anyway.
    """
    first, found = _first(imports), {}
    for module, text in _assignments.texts(imports):
        is_imported = module in imports.files
        for name, is_at_top in _assignments.variables_set(text):
            value = os.environ.get(name)
            if value is None or value == first.get(name) or (is_imported and is_at_top):
                continue
            is_shown = is_imported and any(it + value + it in os.fsdecode(text) for it in "'\"")
            if (is_shown or re.fullmatch(r"\d{,3}", value)) and not name.startswith("ALLBACK_"):
                found[name] = value
    return dict(sorted(found.items()))


def follow_reads() -> set[tuple[str, str, int]]:
    """In a clean import: notes each that the user's code reads, with the module and the line that have led to it."""
    reads, usual = set(), os._Environ.__getitem__

    def get(self: Any, name: Any) -> Any:
        frames = [it for it, _ in traceback.walk_stack(sys._getframe())]
        callers = (it for it in frames[1:] if it.f_globals.get("__name__") not in OF_ENVIRON)
        tops = (it for it in frames if not it.f_code.co_flags & inspect.CO_OPTIMIZED)
        caller, top = next(callers, frames[0]), next(tops, frames[0])
        if not (is_installed(caller.f_code.co_filename) or OF_TOOLS.fullmatch(os.fsdecode(name))):
            module = getattr(top.f_globals.get("__spec__"), "name", "")
            reads.add((os.fsdecode(name), module, top.f_lineno))
        return usual(self, name)

    os._Environ.__getitem__ = get  # type: ignore[method-assign]
    return reads


def changes(imports: _modules.Imports, more: set[str], texts: list[str]) -> dict[str, bytes]:
    """In a client: a digest of each that it has changed since its start, and of some `more`.

    Of one that is not among the job's `texts` only a byte travels, which fits one guess in 256.
    """
    first = _first(imports)
    changed = {it for it in {*first, *os.environ} if first.get(it) != os.environ.get(it)}
    names = (name for text in texts for name in (text, *EXPANDED.findall(text)))
    named = more | (changed.intersection(names) if changed else set())
    found = {name: _digest(name) if name in named else _hint(name) for name in changed | more}
    # No variable has such a name, so it can stand for what has been added to one.
    added = {f"={it}": _digest(it, first.get(it, ""))[: len(found[it])] for it in found}
    return found | added


def restore(harmless: dict[str, str], before_imports: dict[str, str]) -> None:
    """In a job's process, after its imports. What those have set is right."""
    os.environ.update({k: v for k, v in harmless.items() if os.getenv(k) == before_imports.get(k)})


def guard(clients: dict[str, bytes], before_imports: dict[str, str], may_read_any: bool) -> None:
    """In a job's process, after its imports."""
    for name, digest in sorted(it for it in clients.items() if it[0][:1] != "="):
        is_wanted = digest[1:] or (may_read_any and not OF_TOOLS.fullmatch(name))
        # An import may add its folder to a list of the worker's own, such as `PATH`.
        before, now = before_imports.get(name, ""), os.getenv(name, "")
        is_extended = bool(before) and before != now and before in now
        if before != now and not OF_TOOLS.fullmatch(name) and (added := clients.get(f"={name}")):
            has_clients = is_extended and _digest(name, value=before).startswith(digest)
            is_extended = has_clients or _digest(name, before).startswith(added)
        # The worker gives each process a temporary folder of its own.
        is_right = digest in (_digest(name), _hint(name)) or is_extended or name == "TMPDIR"
        if is_wanted and not is_right:
            _poison.fail(
                f"the client has changed `os.environ[{name!r}]` or an import reads it, and this worker's "
                "differs. Set it at the top of a module or in the `@allback.setup` of an "
                f"`allback.Program`. If no task needs it, say `__stays_behind__ = {[NAME]}`"
            )


def _first(imports: _modules.Imports) -> dict[str, str]:
    """The environment against which changes count."""
    if any(NAME in names for names in imports.stays_behind.values()):
        return dict(os.environ)
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    return dict(it.partition("=")[::2] for it in entries if it)


def _digest(name: str, without: str | None = None, value: str | None = None) -> bytes:
    """It is too short to tell a password from the many others that have it."""
    value = value or os.environ.get(name)
    value = value and value.replace(_copy.top, "")
    if value and without is not None:
        value = value.replace(without, "", 1).strip(": ")
    return hashlib.sha256(ascii([name, value]).encode()).digest()[:4]


def _hint(name: str) -> bytes:
    return _digest(name)[:1] if name in os.environ else b""
