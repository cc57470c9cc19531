"""Sends the variables that differ from a clean import, and gives a job's process all their values."""

from __future__ import annotations

import abc
import functools
import gc
import importlib
import io
import pickle
import random
import sys
import weakref
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from graphlib import TopologicalSorter
from pathlib import PosixPath
from types import BuiltinMethodType, MethodType
from typing import Any, ClassVar, NamedTuple

import cloudpickle  # type: ignore[import-untyped]

from . import (
    _assignments,
    _code,
    _contents,
    _known,
    _modules,
    _native,
    _parts,
    _paths,
    _poison,
    _reading,
    _remaking,
    _stored_hashes,
)
from ._parts import ABSENT, ATOMS, Call, assign
from ._pickling import PROTOCOL
from ._poison import poison
from ._task import TASKS
from ._variables import (
    FINDS_OWN_MODULE,
    FINDS_THE_SCRIPT,
    Mentions,
    Variable,
    Variables,
    lineage,
    spread,
)
from .errors import AllbackError

# A copy would repeat its draws in every process, and a new one would lose its seed.
GENERATORS = frozenset(
    [
        "random.Random",
        "numpy.Generator",
        "numpy.BitGenerator",
        "numpy.RandomState",
        "numpy.SeedSequence",
        "torch.Generator",
    ]
)
# Code with one of these words may look a variable up by a text.
FINDS_BY_TEXT = FINDS_OWN_MODULE | FINDS_THE_SCRIPT
FINDS_ATTRIBUTES = frozenset(["getattr", "vars", "__dict__", "attrgetter"])
# Code with one of these can tell poison from its value, since Python asks no value for them.
TELLS = frozenset(["type", "id", "is_", "is_not", _code.TESTS_IDENTITY])
VIEWS = id(type({}.values())), id(type({}.items()))
OTHER_HASHES = (
    "is made of hashes of texts, and the job keeps those of its first client. Make it at the top of a "
    "module, or in the `@allback.setup` of an `allback.Program`"
)
# Packages tell these by `is`, or a list does.
SENTINELS = ("argparse", "SUPPRESS"), ("math", "nan"), ("numpy", "nan")


@dataclass
class State:
    """The client's variables, for a process that has imported its modules."""

    # One of an earlier format lacks it, and so has this value.
    knows_sympy = knows_views = False

    # The digests of a clean import, in the order in which they were taken.
    clean: dict[str, bytes]
    needs: dict[str, list[str]]
    # All that the client has.
    keys: set[str]
    # A pickle of those that are sent. It refers to the objects of those that are kept, so `is` holds.
    data: bytes
    # The values of those that only name a constant or another's object. No poison could catch an `is`.
    references: dict[str, str | bool | None]
    # Those of a notebook or a script's main block that no code names, by their modules.
    unnamed: list[tuple[str, str]]
    # What a notebook's code names of the packages that it has imported, such as `scipy.linalg`.
    submodules: list[str]
    # Those that are not sent, and that the job's code may lead to. Earlier formats lack these two.
    reached: Sequence[str] = ()
    sent: Sequence[str] | None = None
    # The rest came with plan 8. The absolute paths among the texts in the first task's arguments.
    given_paths: Sequence[str] = ()
    # The names that the job's code may look up. To guard any other would only slow its module down.
    looked_up: Collection[str] = ()
    # Those of the `unnamed` that cannot be called.
    uncallable: Collection[tuple[str, str]] = ()
    # For a running job: the names to which the client's code gives what it has from `hash`.
    of_hashes: Collection[str] = ()
    # If the job's code can tell poison from its value in a loop: by which words, or in which unknown packages.
    loops: Collection[str] = ()
    # The variables whose values an import may have given to a package.
    given_by_imports: Collection[str] = ()
    # Whether the job has a package whose compiled code may go through a dictionary.
    hands_on: bool = False

    def __post_init__(self) -> None:
        self.knows_sympy = self.knows_views = True

    @staticmethod
    def of(
        variables: Variables,
        clean: dict[str, bytes],
        reached: dict[str, Mentions],
        words: set[str],
        used: set[str],
        given: set[str] | None,
    ) -> State:
        """The job has these `words` and `used` packages, and its arguments the texts that are `given`, unless it is running."""
        digests = variables.digests
        changed = (it for it in digests if digests[it] != clean.get(it) or it in variables.opaque)
        sent, unfit = spread(changed, variables.needs), dict[str, str]()
        chosen = [it for key, it in variables.all.items() if key in sent]
        holders = {id(it.holder): it.holder for it in chosen if it.kind == "name"}
        # To order these would take `vars` and `len` away for a moment.
        holders.pop(id(sys.modules["builtins"]), None)
        while True:
            sender = _Sender(file := io.BytesIO(), variables, digests.keys() - sent, unfit)
            try:
                orders = [Call(_order_names, it, [*vars(it)]) for it in holders.values()]
                # These come last, and so are complete by the time that they are pickled.
                last = Call(_rehash, sender.tables), Call(_keep, sender.weakly_held)
                sender.dump([*chosen, *orders, *last])
                break
            except Exception as error:
                why = f"`{sender.key}` cannot be copied: {error}. {variables.cure(sender.key)}"
                if sender.key in unfit or variables.all[sender.key].kind not in ("name", "task"):
                    raise AllbackError(why) from error
                unfit[sender.key] = why
        references: dict[str, str | bool | None] = {}
        for key in clean.keys() & digests.keys():
            value = variables.all[key].value
            if value is None or type(value) is bool:
                references[key] = value
            elif (name := sender.name_of(value)) and not name.endswith(f" {key}"):
                references[key] = name
        rest = (it for key, it in variables.all.items() if key not in digests)
        left = [it for it in rest if it.kind == "name" and "." not in it.path]
        unnamed = [(it.module, it.path) for it in left]
        names = ((name, *name.split(".")) for name in _modules.loaded() if "." in name)
        submodules = [
            name
            for name, top, *rest in names
            if top in sender.packages and rest[-1] in variables.words
        ]
        data, keys = file.getvalue(), {*variables.all}
        kept = [key for key in reached if key not in sent]
        state = State(
            clean, variables.needs, keys, data, references, unnamed, submodules, kept, [*sent]
        )
        state.given_paths = sorted(filter(_paths.absolute, given or ()))
        words = words | variables.words
        unknown = {it for it in used if not _known.is_known(it)}
        state.loops = (words & TELLS) | unknown
        state.hands_on = bool(unknown - sys.stdlib_module_names - {"z3"}) or "pandas" in used
        is_open = state.loops or words & FINDS_ATTRIBUTES
        finds_any = words & {*FINDS_BY_TEXT, f"import {variables.imports.script}"}
        state.looked_up = {
            it.path
            for it in variables.all.values()
            if it.path in words
            or finds_any
            or (is_open and it.module not in (variables.imports.script, "__main__"))
        }
        state.uncallable = {(it.module, it.path) for it in left if not callable(it.value)}
        if given is None and "hash" in words:
            tops = (
                it for _, text in _assignments.texts(variables.imports) for it in _code.of(text)
            )
            state.of_hashes = _stored_hashes.made_of_hashes(
                [it for top in tops for it in _code.codes(top)]
            )
        return state

    def restore(
        self,
        imports: _modules.Imports,
        copy: str,
        paths: Collection[str],
        as_client: dict[str, bytes] | None,
    ) -> _paths.Spelling:
        """The job's arguments have these `paths`.

        If this process hashes texts in another way than the client, `as_client` has the digests of an import that does not.
        """
        spelling, families = self._assign(Variables(imports, copy), paths, as_client)
        _order_subclasses(families)
        for why in filter(None, map(spelling.check_text, self.given_paths)):
            raise AllbackError(f"the job's arguments have {why}")
        return spelling

    def _assign(
        self, here: Variables, paths: Collection[str], as_client: dict[str, bytes] | None
    ) -> tuple[_paths.Spelling, list[Variable]]:
        here.parts.knows_sympy, here.parts.knows_views = self.knows_sympy, self.knows_views
        here.digest(self.clean)
        differing = {key for key, it in self.clean.items() if here.digests.get(key) != it}
        rehashed = {key for key in differing if as_client and as_client.get(key) == self.clean[key]}
        causes = spread(
            (key for key in self.clean if key in differing - rehashed and key in self.keys),
            self.needs,
        )
        unsteady = {key: _why_unsteady(here, cause) for key, cause in causes.items()}
        for key in (it for it in unsteady if it in self.given_by_imports):
            raise AllbackError(f"an import may give `{key}` to a package, and {unsteady[key]}")
        texts = here.digester.texts_in_copy
        # Such a folder is given to a task for its output more often than it is compared.
        files = (it for it in here.imports.files.values() if isinstance(it, str))
        beside_code = {str(it) for file in files for it in PosixPath(file).parents}
        changed = [*self.clean] if self.sent is None else self.sent
        imported = texts(changed).union(*(here.paths_in_copy(key) for key in changed))
        spelling = _paths.Spelling(paths, imported, texts(self.reached) - beside_code)
        receiver = _Receiver(self.data, here, unsteady, rehashed, spelling)
        for name in self.submodules:
            importlib.import_module(name)
        for key in here.all.keys() - self.keys:
            bare = f"{key.rpartition('.')[0]}.<class>"
            if bare in self.keys or bare not in here.all:
                _set(here.all[key], ABSENT)
        for module, name in self.unnamed:
            why = f"`{module}.{name}` has not travelled, since no code of the job names it"
            assign(sys.modules[module], {name: poison(why, (module, name) not in self.uncallable)})
        sent = receiver.variables()
        now, poisons = here.all | {it.key: it for it in sent}, dict[int, object]()
        if self.knows_views:
            receiver.refuse_hashes(now, self.of_hashes if as_client else ())
            receiver.guard_parts(self.looked_up, self.hands_on)
            _poison.guard_json()
        lost = {
            key: receiver.lost[cause] for key, cause in spread(receiver.lost, self.needs).items()
        }
        guarded = [*self.unnamed]
        # A package's container cannot be poisoned, and is as the imports leave it.
        for key, why in (lost | unsteady).items():
            is_contents = ".<contents of " in key
            if is_contents if key in unsteady else key not in now:
                continue
            if (
                key not in now
                or is_contents
                or (now[key].kind == "subclasses" and causes.get(key) == key)
            ):
                raise AllbackError(why)
            if now[key].kind == "task":
                now[key].value.function = _failing(now[key].value.function, why)
                continue
            if key in self.references and key in unsteady:
                reference = self.references[key]
                value = receiver.persistent_load(reference) if type(reference) is str else reference
            else:
                # One for each object, so that `is` holds.
                value = poisons.setdefault(
                    id(now[key].value), poison(why, callable(now[key].value))
                )
            _set(now[key], value)
            if type(type(value)) is _poison.Kind:
                guarded.append(now[key][:2])
                if self.loops and issubclass(type(cls := now[key].holder), type):
                    _poison.guard_class(cls, now[key].path.rpartition(".")[2])
        holders = here.modules | {"builtins": sys.modules["builtins"]}
        for module, holder in holders.items() if self.knows_views else ():
            _poison.guard(
                vars(holder),
                {name for it, name in guarded if it == module and name in self.looked_up},
            )
        if self.loops:
            _poison.guard_loops()
        return spelling, [it for it in sent if it.kind == "subclasses"]


class _OfAPath(str):
    """The text of a `Path`."""


class _Sender(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(
        self, file: io.BytesIO, variables: Variables, kept: set[str], unfit: dict[str, str]
    ) -> None:
        super().__init__(file, PROTOCOL)
        self._variables, self._kept, self._unfit = variables, kept, unfit
        # Texts and short tuples have no places, but a module's own may be told by `is`.
        self._constants = _sentinels_of_packages() | {
            id(it.value): f"constant {key}"
            for key, it in variables.all.items()
            if key in kept and "." not in it.path and _may_be_a_sentinel(it.value)
        }
        self._interned: dict[str, str] = {}
        self._transparent = _native.Digester("", "")
        # The variable that is being pickled.
        self.key = ""
        # The sets and dictionaries whose keys may run code to be hashed, each with its variable.
        self.tables: dict[int, tuple[str, Any]] = {}
        # The client may keep these alive by a variable that does not travel.
        self.weakly_held: list[object] = []
        # The packages that have been met.
        self.packages: set[str] = set()

    def name_of(self, it: object) -> str | None:
        place = self._variables.digester.place(it)
        if place and place[0] in self._kept:
            return f"kept {place[1]} {place[0]}"
        return self._variables.named.get(id(it))

    def persistent_id(self, it: Any) -> str | None:
        if id(cls := type(it)) in ATOMS:
            return self._constants.get(id(it)) or (self._of_text(it) if cls is str else None)
        if cls is _OfAPath:
            return f"path {it}"
        name = self.name_of(it) or self._constants.get(id(it))
        if name and name.startswith("module "):
            self.packages.add(name.split()[1].partition(".")[0])
        is_table = cls is dict or cls is set or cls is frozenset
        if not name and is_table and not ATOMS.issuperset(map(id, map(type, it))):
            if any(map(self._is_opaque, it)):
                # Poison cannot be hashed.
                raise TypeError("one of its keys can be neither compared nor copied")
            self.tables.setdefault(id(it), (self.key, it))
        return name

    def _of_text(self, it: str) -> str | None:
        if _paths.absolute(it):
            return f"text {it}"
        # A program may tell such a one by `is`. The slice is a copy, so that to ask changes nothing.
        if 1 < len(it) < 4096 and sys.intern(f"{it}."[:-1]) is it:
            return self._interned.setdefault(it, f"interned {it}")
        return None

    def reducer_override(self, it: Any) -> Any:
        cls, variables = type(it), self._variables
        if cls is Variable:
            self.key = it.key
            value = Call(_lose, self._unfit[it.key]) if it.key in self._unfit else it.value
            return _receive, (Call(_expect, it.key), *it._replace(value=value))
        if cls is Call:
            return NotImplemented
        if cls is PosixPath:
            # In one piece, so that the receiver can tell where it leads.
            return cls, (_OfAPath(it) if _paths.absolute(it) else str(it),)
        if issubclass(cls, type) and (variables.digester.place(it) or " ")[0].endswith("<class>"):
            return _parts.make_class, _parts.shape(it)
        if issubclass(cls, type) and it.__module__ not in variables.parts.own:
            # It was made at run time for one object, as for a context of mpmath's, and a copy is not whole.
            with suppress(KeyError):
                if vars(sys.modules[it.__module__])[it.__qualname__] is not it:
                    raise TypeError(f"{it.__module__} has another class called {it.__qualname__}")
        # A method would be looked up in the poison as it is unpickled.
        whole = it.__self__ if cls is MethodType or cls is BuiltinMethodType else it
        parts, names = variables.parts.of(it), lineage(type(whole))
        if parts is None or self._is_opaque(whole):
            problem = "can be neither compared nor copied"
        elif GENERATORS.intersection(names) and not self._draws_anew(whole):
            problem = "would give every process the same numbers"
        elif isinstance(parts, str):
            return super().reducer_override(it) if issubclass(cls, type) else NotImplemented
        else:
            self.weakly_held += _weakly_held(it)
            return variables.parts.to_send(it, parts)
        why = f"`{self.key}` has a {names[0].removeprefix('builtins.')}, which {problem}"
        return _lose, (f"{why}. {variables.cure(self.key)}",)

    def _draws_anew(self, generator: object) -> bool:
        return type(generator) is random.SystemRandom or bool(self.name_of(generator))

    def _is_opaque(self, it: Any) -> bool:
        """A package's object with an opaque part is poisoned whole, since half of one can crash it."""
        cls, variables, found = type(it), self._variables, []

        def is_users(it: object) -> bool:
            module = type(it).__module__
            return _parts.is_code(it) or module in variables.parts.own or module == "allback._task"

        def describe(part: object) -> Any:
            if is_users(part) or type(part) is pickle.PickleBuffer or self.name_of(part):
                return ()
            if (parts := variables.parts.of(part)) is None:
                found.append(part)
            return _parts.listed(parts) if isinstance(parts, tuple) and not found else ()

        if id(cls) in ATOMS or self.name_of(it):
            return False
        if is_users(it) or cls.__module__ in ("builtins", "functools", "collections", "types"):
            return cls is not tuple and variables.parts.of(it) is None
        self._transparent.digest("", it, variables.named, describe)
        if found:
            # It would pass over what it has met.
            self._transparent = _native.Digester("", "")
        return bool(found)


class _Refused(str):
    """A text that no task may get. It can be a key until its place is known, which poison cannot."""


class _Mark(NamedTuple):
    value: object
    key: str
    why: str


class _Receiver(pickle.Unpickler):
    # The variable that is being unpickled, and all that have been.
    key = ""
    keys: ClassVar[dict[int, str]] = {}
    # What stands for the values that could not travel, by its address.
    marks: ClassVar[dict[int, _Mark]] = {}

    def __init__(
        self,
        data: bytes,
        here: Variables,
        unsteady: dict[str, str],
        rehashed: set[str],
        spelling: _paths.Spelling,
    ) -> None:
        """The variables that are `rehashed` are right, but may have their parts in another order than the client's."""
        super().__init__(io.BytesIO(data))
        self._here, self._unsteady, self._rehashed = here, unsteady, rehashed
        self._spelling, self._check_text = spelling, functools.cache(spelling.check_text)
        # Why each of these variables must not be used.
        self.lost: dict[str, str] = {}

    def variables(self) -> list[Variable]:
        try:
            return [*filter(None, self.load())]
        except Exception as error:
            raise AllbackError(f"`{self.key}` cannot be unpickled: {error}") from error

    def refuse_hashes(self, now: dict[str, Variable], names: Collection[str]) -> None:
        """Loses the variables with a stale hash. The client has made those of these `names` with other hashes."""
        memo: dict[int, Any] = self.memo.copy()
        made = [*map(memo.__getitem__, sorted(memo))]
        unfit = [it for it in _reading.stale_among(made) if not _reading.has_own_way(type(it[0]))]
        stale = {id(it): _stored_hashes.why(it, name) for it, name in _remaking.unconfirmed(unfit)}
        key = ""
        for it in made if stale or names else ():
            key = self.keys.get(id(it), key) if type(it) is str else key
            if id(it) in stale:
                self.lost[key] = f"`{key}` cannot be copied: {stale[id(it)]}"
            elif names and key in now and now[key].kind == "name" and not callable(now[key].value):
                numbers = _reading.numbers_in([it])
                name = now[key].path.rpartition(".")[2]
                is_named = name in names or f"{name}[]" in names
                if is_named or any(abs(number) >= _stored_hashes.WHOLE for number in numbers):
                    self.lost[key] = f"`{key}` {OTHER_HASHES}"

    def guard_parts(self, looked_up: Collection[str], hands_on: bool) -> None:
        """Has a task fail where it looks up a mark: by its own name if it must use that, and otherwise by its variable's."""
        # A loop over one that exists already asks its dictionary for nothing.
        views = (
            (it for it in self.memo.copy().values() if id(type(it)) in VIEWS) if self.marks else ()
        )
        shown = {*map(id, gc.get_referents(*views))}
        self.memo.clear()
        marks = self.marks
        values = tuple(it.value for it in marks.values())
        holders = gc.get_referrers(*values) if values else ()
        # Python 3.13 lists that tuple too.
        for holder in (it for it in holders if it is not values):
            named: dict[str, _Mark] = {}
            # Python hides an error that is raised as it looks into a class.
            is_plain = type(holder) is dict and id(holder) not in shown
            if is_plain and ("__module__" not in holder or "__name__" in holder):
                named = {
                    k: marks[id(v)] for k, v in holder.items() if id(v) in marks and type(k) is str
                }
                # Such code would pass over poison, where it takes the client's text.
                named = {
                    k: v for k, v in named.items() if not hands_on or type(v.value) is not _Refused
                }
                holder.update({name: poison(it.why) for name, it in named.items()})
                _poison.guard(holder, named.keys() & looked_up if "__spec__" in holder else named)
            for part in gc.get_referents(holder) if type(holder) not in (_Mark, Variable) else ():
                if mark := marks.get(id(part)):
                    self.lost[mark.key] = mark.why

    def persistent_load(self, name: str) -> Any:
        kind, rest = name.split(" ", 1)
        if kind == "interned":
            return sys.intern(rest)
        if kind == "text" and (why := self._check_text(rest)):
            return _mark(_Refused(rest), f"`{self.key}` has {why}")
        if kind in ("path", "text"):
            return self._spelling.of(rest)
        if kind in ("kept", "constant"):
            number, key = rest.split(" ", 1) if kind == "kept" else ("", rest)
            if key in self._unsteady:
                return poison(self._unsteady[key])
            if key in self._rehashed and number not in ("", "0"):
                return _lose(f"`{self.key}` has a part of `{key}`, which {OTHER_HASHES}")
            return self._here.digester.at(key, int(number)) if number else self._here.all[key].value
        module, _, path = rest.partition(" ")
        found = importlib.import_module(module)
        if kind != "variable":
            return found if kind == "module" else vars(found)
        value = _parts.attribute(module, path)
        return poison(f"no import makes `{module}.{path}`") if value is ABSENT else value


# Nothing else may refer to a subclass that has travelled, or to the members of a weak container.
_kept: list[object] = []


def _keep(objects: Iterable[object]) -> None:
    _kept.extend(objects)


def _weakly_held(it: Any) -> list[object]:
    if issubclass(type(it), weakref.WeakValueDictionary):
        return [*it.values()]
    if issubclass(type(it), weakref.WeakSet | weakref.WeakKeyDictionary):
        return [*it]
    return [it()] if type(it) is weakref.ref else []


def _may_be_a_sentinel(it: Any) -> bool:
    if type(it) is float or type(it) is int:
        return not -5 <= it <= 256
    return any(type(it) is cls for cls in (str, bytes, tuple, frozenset)) and len(it) > 0


def _sentinels_of_packages() -> dict[int, str]:
    """Others may differ between machines, and a value that is only equal to one must not change with it."""
    found = ((it, _parts.attribute(*it)) for it in SENTINELS if it[0] in sys.modules)
    return {id(value): "variable {} {}".format(*it) for it, value in found if value is not ABSENT}


def _why_unsteady(here: Variables, key: str) -> str:
    if key not in here.all:
        return f"`{key}` is made by the client's import, but not by this worker's"
    return f"`{key}` has another value at each import. {here.cure(key)}"


def _failing(function: Any, why: str) -> Any:
    """Poison would not do for a task, since a process lists the signatures of all its tasks."""
    return functools.wraps(function)(lambda *_, **__: _poison.fail(why))


def _expect(key: str) -> None:
    _Receiver.key = _Receiver.keys[id(key)] = key


def _lose(why: str) -> Any:
    return _mark(poison(why), why)


def _mark(it: object, why: str) -> Any:
    _Receiver.marks[id(it)] = _Mark(it, _Receiver.key, why)
    return it


def _receive(_: None, *fields: Any) -> Variable:
    variable = Variable(*fields)
    _set(variable, variable.value)
    if variable.kind == "contents":
        _contents.replace(variable.holder, variable.value)
    for abstract, member in variable.value if variable.kind == "members" else ():
        abc.ABCMeta.register(abstract, member)
    return variable


def _set(variable: Variable, value: Any) -> None:
    if variable.kind == "name":
        assign(variable.holder, {variable.path.rpartition(".")[2]: value})
    elif variable.kind == "task" and value is not ABSENT:
        TASKS[variable.holder] = value
    elif variable.kind == "module" and value is not ABSENT:
        sys.modules[variable.holder] = value


def _rehash(tables: dict[int, tuple[str, Any]]) -> None:
    """A key may have been hashed before its class, or a variable that its hash needs, was whole."""
    for key, table in tables.values():
        _expect(key)
        if not all(it in table for it in table):
            if type(table) is frozenset:
                raise TypeError("the hashes of its members need what is defined after it")
            entries = [*table.items()] if type(table) is dict else [*table]
            table.clear()
            table.update(entries)


def _order_names(holder: object, names: list[str]) -> None:
    """Has `vars` and `globals` list them as they do in the client."""
    for name in names:
        if name == "__annotations__" and name not in vars(holder):
            assign(holder, {name: {}})
        elif name in vars(holder) and not name[0] == name[-1] == "_":
            value = vars(holder)[name]
            assign(holder, {name: ABSENT})
            assign(holder, {name: value})


def _order_subclasses(families: list[Variable]) -> None:
    """Has `__subclasses__` give what it gives in the client."""
    _keep(families)
    classes = {id(cls): cls for family in families for cls in family.value}

    def wrong() -> list[Variable]:
        found = ((it, type.__subclasses__(it.holder)) for it in families)
        return [it for it, here in found if [*map(id, here)] != [*map(id, it.value)]]

    if not wrong():
        return
    # Those of the import that have been replaced linger until then.
    gc.collect()
    order: TopologicalSorter[int] = TopologicalSorter()
    for family in families:
        for at, cls in enumerate(family.value):
            order.add(id(cls), *map(id, family.value[:at][-1:]))
    for cls in map(classes.__getitem__, order.static_order()):
        # That moves it to the end.
        assign(cls, {"__bases__": cls.__bases__})
    for family in wrong():
        raise AllbackError(f"`{family.key}` cannot be made what they are in the client")
