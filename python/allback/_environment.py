"""The variables of the environment that a client has changed in ways that `_settings` does not see.

Most may be secrets, as from a file `.env`, so only digests travel. A job fails on a worker where one differs, if it uses
anything that may read the environment. Any other job, and one of a plan up to 7, fails only as its code reads that one.
"""

import hashlib
import os
import re
import shutil
import sys
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, NoReturn

from . import _assignments, _modules, _poison

# A module says so in its `__stays_behind__` to have its tasks read the worker's.
NAME = "os.environ"
# Test runners, notebooks, debuggers and the libraries of numbers set these for themselves.
OF_TOOLS = re.compile(
    r"(ALLBACK|PYTEST|COV_CORE|COVERAGE|PYDEVD|JPY|KMP)_.*|(GIT_)?PAGER|CLICOLOR(_FORCE)?|FORCE_COLOR"
    r"|\w+_NUM_THREADS|TERM|MPLBACKEND|LC_CTYPE|PYTHONPATH"
)
SHELLS = "sh", "bash", "dash", "zsh"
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


def changes(imports: _modules.Imports, texts: Iterator[str]) -> dict[str, bytes]:
    """In a client: a digest of each that it has changed since its start.

    Of one that is not among the job's `texts` only a byte travels, which fits one guess in 256.
    """
    first = _first(imports)
    changed = {it for it in {*first, *os.environ} if first.get(it) != os.environ.get(it)}
    names = (name for text in texts for name in (text, *EXPANDED.findall(text)))
    named = changed.intersection(names) if changed else ()
    return {name: _digest(name) if name in named else _hint(name) for name in changed}


def restore(harmless: dict[str, str], before_imports: dict[str, str]) -> None:
    """In a job's process, after its imports. What those have set is right."""
    os.environ.update({k: v for k, v in harmless.items() if os.getenv(k) == before_imports.get(k)})


def guard(
    clients: dict[str, bytes],
    others: Collection[str],
    before_imports: dict[str, str],
    may_read_any: bool,
) -> None:
    """In a job's process, after its imports. What those have set is right, though a path in it differs.

    A plan up to 7 has the `others`: the commands that its client's `PATH` has made other programs.
    """
    # The worker gives each process its own.
    clients = {name: digest for name, digest in clients.items() if name != "TMPDIR"}
    data: dict[bytes, bytes] = os.environ._data  # type: ignore[attr-defined]
    differing = {
        name: data.get(os.fsencode(name))
        for name, digest in clients.items()
        if digest not in (_digest(name), _hint(name))
        and os.environ.get(name) == before_imports.get(name)
    }
    for name, digest in sorted(clients.items()) if may_read_any else ():
        is_imports_path = name not in differing and "/" in os.environ.get(name, "")
        if not (
            digest in (_digest(name), _hint(name)) or is_imports_path or OF_TOOLS.fullmatch(name)
        ):
            _refuse(name)
    # One that goes through the whole environment asks for these very objects, and may need none of them.
    listed = {name: os.fsdecode(os.fsencode(name)) for name in differing}

    def is_workers(name: str) -> bool:
        return name in differing and data.get(os.fsencode(name)) == differing[name]

    class Guarded(os._Environ):  # type: ignore[type-arg]
        def __iter__(self) -> Iterator[str]:
            return (listed.get(name, name) for name in super().__iter__())

        def __getitem__(self, name: str) -> Any:
            if is_workers(name) and _is_users_read(name, name is listed[name], others):
                _refuse(name)
            return super().__getitem__(name)

    def audit(event: str, args: tuple[Any, ...]) -> None:
        if event == "subprocess.Popen" or event == "os.system":
            program, words, _, given = args if args[1:] else ("sh", args, None, None)
            for name in filter(is_workers, _read_by(os.fsdecode(program), words, others)):
                if given is None or given.get(listed[name]) == before_imports.get(name):
                    _refuse(name)

    if differing:
        os.environ.__class__ = Guarded
    # A hook slows each call of `id`.
    if any(clients[name][1:] or (name == "PATH" and others) for name in differing):
        sys.addaudithook(audit)


def _is_users_read(name: str, is_listed: bool, others: Collection[str]) -> bool:
    """A package may read what it has set for itself in the client."""
    frame: Any = sys._getframe(2)
    while frame.f_back and frame.f_code in (os._Environ.get.__code__, os.path.expandvars.__code__):
        frame = frame.f_back
    if frame.f_code is shutil.which.__code__:
        return os.fsdecode(frame.f_locals["cmd"]) in others
    caller = _modules.users_caller(frame)
    # Python has only one object for each single letter.
    return caller is not None and (
        not is_listed or (len(name) == 1 and name in caller.f_code.co_consts)
    )


def _read_by(program: str, words: Any, others: Collection[str]) -> list[str]:
    """The variables on which a command is seen to depend."""
    text = " ".join(map(os.fsdecode, words)) if os.path.basename(program) in SHELLS else ""
    is_other = any(it in others for it in (program, *re.findall(r"[\w./+-]+", text)))
    return EXPANDED.findall(text) + ["PATH"] * is_other


def _refuse(name: str) -> NoReturn:
    _poison.fail(
        f"the client has changed `os.environ[{name!r}]`, and this worker's differs. Set it at the "
        "top of a module or in the `@allback.setup` of an `allback.Program`. If no task needs it, "
        f"say `__stays_behind__ = {[NAME]}`"
    )


def _first(imports: _modules.Imports) -> dict[str, str]:
    """The environment against which changes count."""
    if any(NAME in names for names in imports.stays_behind.values()):
        return dict(os.environ)
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    return dict(it.partition("=")[::2] for it in entries if it)


def _digest(name: str) -> bytes:
    """It is too short to tell a password from the many others that have it."""
    return hashlib.sha256(ascii([name, os.environ.get(name)]).encode()).digest()[:4]


def _hint(name: str) -> bytes:
    return _digest(name)[:1] if name in os.environ else b""
