"""In a client: gathers a job's program, which has the user's files and variables as they are now."""

from __future__ import annotations

import bisect
import hashlib
import importlib.util
import json
import os
import pickle
import sys
import zipfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import FunctionType
from typing import TYPE_CHECKING, NamedTuple

from . import (
    _assignments,
    _clean,
    _cloudpickling,
    _code,
    _effects,
    _environment,
    _hashes,
    _importing,
    _job,
    _known,
    _lookups,
    _native,
    _package_state,
    _packages,
    _paths,
    _pickling,
    _reach,
    _repeats,
    _seeds,
    _settings,
    _unshipped,
)
from ._modules import Imports
from ._parts import CACHE
from ._sending import State
from ._task import Task, modules_with_tasks
from ._variables import Variables, spread
from .errors import AllbackError

if TYPE_CHECKING:
    from _typeshed import StrPath

# Among the flags of a zip file's member.
ENCRYPTED = 1
CALLED = FunctionType, CACHE, Task


class Arguments(NamedTuple):
    """What those of a first task have."""

    # Functions and classes.
    named: list[object]
    texts: set[str]
    absolute_paths: set[str]
    size: int

    @staticmethod
    def of(value: object, named: list[object], size: int) -> Arguments:
        def see(it: object) -> None:
            if type(it) is str:
                found.texts.add(it)
            if path := _paths.absolute(it):
                found.absolute_paths.add(path)

        found = Arguments(named, set(), set(), size)
        _pickling.visit(value, see)
        return found


def gather(
    task: Task[...],
    given: Arguments | None,
    folder: StrPath | None,
    data: Sequence[str],
    release: int | None,
) -> tuple[_native.Program, bytes]:
    """The program, and a digest by which a `release` knows a repeat, if there can be any. A running job's arguments are not `given`."""
    for library in _packages.own_libraries():
        if (path := library.removesuffix(" (deleted)")) != library and os.path.exists(path):
            raise AllbackError(f"{path} has been rebuilt since it was loaded: restart this program")
    imports = Imports.here(modules_with_tasks())
    imports.as_main = True
    program, start = _native.Program(), os.getcwd()
    for path in data:
        program.add(path)
    if folder is not None:
        module = imports.script if task._module == "__main__" else task._module
        if isinstance(file := imports.files.get(module), str):
            start = str(Path(file).parents[module.count(".") + file.endswith("/__init__.py")])
    _add(program, [start, *imports.path[0], *imports.path[1]])
    for file in imports.files.values():
        _add(program, [file] if isinstance(file, str) else file)
    program.settle_links()
    if folder is not None:
        program.lay_over(os.path.join(folder, ""), start)

    files = program.digest(True)
    variables = Variables(imports)
    guess = partial(_effects.may_be_used, variables)
    clean, packages, generators, reads = _clean.of(imports, files, (program, start), used=guess)
    variables.digest(clean)
    # A notebook or a script's main block may hold anything, so only what the job's code names is taken.
    whole = {*imports.files, *imports.hand_made} - {imports.script}
    taken = [key for key, it in variables.all.items() if it.module in whole or it.kind == "module"]
    variables.digest(taken)
    arguments = given or Arguments(_may_be_given(variables), set(), set(), -1)
    roots = [key for it in [task, *arguments.named] for key in variables.keys_of(it)]
    variables.digest_what_is_named([*taken, *roots], arguments.texts)
    # A task may be the first to import a module, and what that imports.
    texts = _unshipped.closure(sorted(variables.imported - sys.modules.keys()))
    codes = [it for name, text in texts.items() if name not in sys.modules for it in _code.of(text)]
    reached = variables.reach(roots)
    words = set[str]().union(*(it.words for it in reached.values()), *map(_code.words_of, codes))
    imported = variables.imported.union(*(_code.imports_of(it, "") for it in codes))
    words |= {f"import {it}" for it in imported - variables.imported}
    late = _importing.LateImports.here(imports, imported)
    _add(program, late.files.values())
    found = sorted(filter(_can_be_imported, variables.imported))
    used = _effects.used_by_job(variables, words, arguments.named)
    reach = _reach.of(variables, clean)
    given_names, lines = _effects.given_by_imports(variables, reach, used)
    is_checked, runs = not _reach.is_declared(_environment.NAME, variables), reach.since_imports
    passed_on = {name for name, module, line in reads if is_checked and (module, line) in lines}
    seeded = _effects.seeded_by(runs, variables)
    settings, carried = _settings.here(variables, words - passed_on, seeded)
    for module, digest in generators.items():
        is_drawn = module in sys.modules and _seeds.digest(module) != digest
        if is_drawn and not _reach.is_declared(module, variables):
            settings.append(_settings.Setting(module, (("drawn", module),), digest))

    def clean_packages() -> Iterator[_package_state.Digests]:
        yield packages
        plain = [it for it in settings if it.steps[-1][0] not in _settings.COMPARED]
        needed = _effects.with_all_needs(used, variables)
        yield _clean.of(imports, files, (program, start), 0, lambda: needed, plain).packages

    _effects.refuse_changes(variables, runs, used, carried, clean_packages())

    digests = variables.digests
    if release is not None and any(digests.get(key) != it for key, it in clean.items()):
        # A start time must not make the next run of a script another job.
        again = _clean.of(imports, files, (program, start), turn=1).variables
        unsteady = spread((key for key in clean if again.get(key) != clean[key]), variables.needs)
        digests = {key: it for key, it in digests.items() if key not in unsteady}
    if release == _repeats.D30D071B:
        earlier = Variables(replace(imports, as_main=False))
        earlier.parts.knows_views = False
        earlier.digest(variables.digests)
        digests = {key: it for key, it in earlier.digests.items() if key in digests}
    libraries = {name: _packages.digest(name) for name in imports.libraries}
    identity = [
        # Any file that travels may be what was mended for a running job.
        files if given is None else program.digest(False),
        sorted(digests.items()),
        libraries,
        *_repeats.outside(imports, words),
    ]
    sent = {it.steps[-1][1] for it in settings if it.module == "os"}
    harmless = {k: v for k, v in _environment.harmless(imports).items() if k not in passed_on}
    identity += [*_settings.chosen(settings), *(it for it in harmless.items() if it[0] not in sent)]
    named = [*arguments.texts, *_lookups.texts_in(variables.all[key].value for key in reached)]
    if release == _repeats.TODAY:
        identity.append({"data": _repeats.data(program, imports, words, used, named)})

    launch = _job.Launch(
        _job.runtime(),
        _hashes.secret().hex(),
        os.environ.get("PYTHONHASHSEED"),
        sys.flags.optimize,
        given is None,
    )
    # Those that no code names must not make it another job.
    variables.digest_flags()
    state = State.of(variables, clean, reached, words, used, given and given.texts)
    state.given_by_imports = [
        k for k, it in variables.all.items() if _reach.is_named(it, given_names)
    ]
    plan = _job.Plan(
        imports,
        state,
        start,
        [*sys.argv],
        _packages.versions(imported),
        libraries,
        found,
        sorted(arguments.absolute_paths),
        late,
        settings,
        _environment.changes(imports, passed_on, [*words, *named]),
        arguments.size,
        (),
        _cloudpickling.tracked(),
        harmless,
        not used <= _known.STATELESS,
    )
    program.outline_around(start)
    program.add_file(_job.LAUNCH, json.dumps(launch).encode())
    program.add_file(_job.CLIENTS_KEYS, b"")
    program.add_file(_job.PLAN, pickle.dumps(plan))
    return program, hashlib.sha256(repr(identity).encode()).digest()


def _may_be_given(variables: Variables) -> list[object]:
    """The user's classes and functions, but for functions that are only ever called. Those may use a secret."""
    uses = [
        it for _, text in _assignments.texts(variables.imports) for it in _assignments.uses(text)
    ]
    only_called = {it.last for it in uses if it.kind == "call"}
    for use in uses:
        names = [use.name, *(name for _, name in use.steps)]
        only_called -= {
            *names[: -1 if use.kind == "call" else None],
            *use.owners * use.is_decorated,
        }
    return [
        it.value
        for it in variables.all.values()
        if it.kind == "class" or (type(it.value) in CALLED and it.path not in only_called)
    ]


def _can_be_imported(name: str) -> bool:
    if "." in name or name in sys.modules:
        return "." not in name and sys.modules[name] is not None
    with suppress(ImportError, ValueError):
        return bool(importlib.util.find_spec(name))
    return False


def _add(program: _native.Program, paths: Iterable[str]) -> None:
    """Each folder, and each file with the folder that it is in."""
    # What a link leads to must travel, for it to stay one.
    for path in (it for at in paths for it in [os.path.realpath(at)] * os.path.islink(at) + [at]):
        # It may lie in a zip file.
        while not os.path.exists(path):
            path = os.path.dirname(path)
        if os.path.isfile(path):
            program.add(path)
            if not path.endswith((".py", ".so")) and zipfile.is_zipfile(path):
                program.blank(path, _secrets_in(path))
            path = os.path.dirname(path)
        if path not in _packages.COMMANDS:
            program.add_surroundings(path)


def _secrets_in(package: str) -> list[tuple[int, int]]:
    """The ranges of a zipped package with what would stay behind in a folder. To read a blanked one is an error."""
    ranges = []
    with zipfile.ZipFile(package) as archive:
        starts = sorted([*(it.header_offset for it in archive.filelist), archive.start_dir])
        for member in (it for it in archive.filelist if it.file_size):
            name, start = member.filename, member.header_offset
            is_hidden = any(it.startswith(".") for it in Path(name).parts)
            is_data = not name.endswith((".py", ".pyc")) and not member.flag_bits & ENCRYPTED
            if is_hidden or (is_data and _native.is_private_key(archive.read(member))):
                ranges.append((start, starts[bisect.bisect_right(starts, start)]))
    return ranges
