"""The variables of the user's modules and classes, and a digest of each.

They are digested in the client, in a clean import, and in each of a job's processes. The first two show
what the client has changed, and the last two what is other at each import.
"""

from __future__ import annotations

import abc
import functools
import gc
import hashlib
import pickle
import sys
import typing
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import PurePath
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, Literal, NamedTuple

from . import _code, _contents, _lookups, _modules, _native, _parts
from ._parts import ABSENT, ATOMS, Parts, entries, is_code
from ._task import TASKS, Task

# What these hold, where their parts would not show it or would differ without reason. Those in a tuple
# are values, for which it does not matter whether two are one object.
DESCRIPTIONS: dict[str, Callable[[Any], Any]] = {
    "builtins.code": lambda it: (
        *(it.co_code, it.co_exceptiontable, it.co_flags, it.co_argcount, it.co_kwonlyargcount),
        *(it.co_posonlyargcount, str([it.co_names, it.co_varnames]), *it.co_consts),
    ),
    "pickle.PickleBuffer": lambda it: (hashlib.sha256(it.raw()).digest(), it.raw().readonly),
    "pathlib.PurePath": lambda it: (str(it),),
    "re.Pattern": lambda it: (it.pattern, it.flags),
    "typing.ForwardRef": lambda it: (it.__forward_arg__,),
    "typing._GenericAlias": lambda it: (typing.get_origin(it), *typing.get_args(it)),
    "ctypes.CDLL": lambda it: [it._name, {k: v for k, v in vars(it).items() if k[0] != "_"}],
    "_ctypes.CFuncPtr": lambda it: [it.__name__, it.restype, it.argtypes, it.errcheck],
    "numpy.dtype": lambda it: (pickle.dumps(it.descr, 0), it.isalignedstruct),
    "numba.Dispatcher": lambda it: [it.py_func, it.targetoptions],
    "torch.Tensor": lambda it: [it.numpy(force=True), str(it.device), it.requires_grad, vars(it)],
    "z3.ExprRef": lambda it: [it.sexpr(), it.sort().sexpr()],
    "z3.AstRef": lambda it: [it.sexpr()],
}
# Code with one of these words may get hold of the script's variables, or of those of its own module.
FINDS_THE_SCRIPT = frozenset(["__main__", "__globals__", "f_globals", "getmodule"])
FINDS_OWN_MODULE = _code.LOOKUPS | {"import_module", "__import__", "resolve_name"}


class Variable(NamedTuple):
    module: str
    # From its module on, as in `Rule.DEPTH`.
    path: str
    holder: Any
    value: Any
    # Besides what has a name, these are state too: a class without its attributes, a task in `TASKS`, a
    # class's subclasses, the abstract classes with which classes are registered, the contents of a
    # container that a package holds too, and an object that stands in for a module.
    kind: Literal["name", "class", "task", "subclasses", "members", "contents", "module"] = "name"

    @property
    def key(self) -> str:
        return f"{self.module}.{self.path}"

    @property
    def rank(self) -> tuple[int, bool]:
        """Code comes before data, which may need it in order to be unpickled."""
        if self.kind != "name":
            return 0 if self.kind == "class" else 3, False
        if self.path.endswith((".__hash__", ".__eq__", ".__setstate__")):
            return 0, True
        return 1 if is_code(self.value) else 2, "." not in self.path


@dataclass
class Mentions:
    """What the value of one variable refers to."""

    # The variables without which it cannot be pickled.
    parts: list[str] = field(default_factory=list)
    # Those of a notebook, a script or `builtins` that its code names.
    names: list[str] = field(default_factory=list)
    # All names and texts in its code, and `import NAME` for each package that it has or imports.
    words: set[str] = field(default_factory=set)
    # The client's path for each `Path` in it that leads into the copy.
    paths: set[str] = field(default_factory=set)
    has_function: bool = False


class Variables:
    def __init__(self, imports: _modules.Imports, copy: str = "") -> None:
        """Lists those of these modules. Their files may be in a job's `copy`."""
        self.imports, self.copy = imports, copy
        names = [
            *sorted(imports.files, key=lambda it: (it == imports.script, it)),
            *imports.hand_made,
            *imports.typed_in,
        ]
        # What a compiled module holds cannot be seen, so it counts as a package.
        names = [it for it in names if not str(imports.files.get(it)).endswith(".so")]
        self.modules = {name: sys.modules[name] for name in names}
        self._spaces = {id(vars(module)): name for name, module in self.modules.items()}
        self.named: dict[int, str] = {}
        self.parts = Parts({*names, "__main__"}, self.named)
        self._builtins = _modules.added_to_builtins()
        self._name_what_is_installed()
        self.list_anew()
        self._descriptions: dict[int, Callable[[Any], Any] | None] = {}
        # What the code that has been met imports, and the attributes that it names.
        self.words: set[str] = set()
        self.imported: set[str] = set()
        self.start_over()

    def start_over(self) -> None:
        self.digests: dict[str, bytes] = {}
        # The variables in which each has objects, and so cannot do without.
        self.needs: dict[str, list[str]] = {}
        # Those with an object that shows nothing of what it holds.
        self.opaque: set[str] = set()
        self._mentions: dict[str, Mentions] = {}
        # Those of the variable that is being digested.
        self._now = Mentions()
        self.digester = _native.Digester(
            self.copy, "" if self.imports.as_main else self.imports.script
        )
        for key, it in self.all.items():
            if it.kind == "class":
                self.digester.claim(key, it.value)
                # From Python 3.12 on, annotations may have a class's own dictionary in their closure.
                self.digester.claim(key, gc.get_referents(vars(it.value))[0])

    def ignore_caches(self) -> None:
        """The calls that a `functools.cache` remembers."""
        self._descriptions[id(_parts.CACHE)] = lambda it: [it.__wrapped__]

    def digest(self, keys: Iterable[str]) -> None:
        for key in [*keys]:
            self._digest(key)

    def digest_what_is_named(self, roots: Iterable[str], texts: set[str]) -> None:
        """Digests these and all that their code names. What only other code names may be a secret.

        The job's arguments have these `texts`.
        """
        script = self.imports.script
        of_script = {
            key: self.all[key].path for key in self.digests if self.all[key].module == script
        }
        found = self._follow(roots, lambda it: [*it.parts, *it.names])
        if any(it.words & {f"import {script}", "import __main__"} for it in found.values()):
            self._digest_what_is_looked_up(of_script, found, texts)
        self._follow([*self.digests], lambda it: it.parts)

    def _digest_what_is_looked_up(
        self, paths: dict[str, str], found: dict[str, Mentions], texts: set[str]
    ) -> None:
        """The code that was `found` may get any of these. One whose name the job cannot spell brings no text along."""
        new = found
        while new:
            texts = texts.union(*(it.words for it in new.values()))
            texts.update(_lookups.texts_in(self.all[key].value for key in new))
            spelt = _lookups.spelt_by(texts, paths.values())
            keys = (key for key, path in paths.items() if path in spelt)
            more = self._follow(keys, lambda it: [*it.parts, *it.names])
            new, texts = {key: it for key, it in more.items() if key not in found}, set()
            found = found | new

        @functools.cache
        def is_harmless(key: str) -> bool:
            return key in self.all and next(_lookups.texts_in([self.all[key].value]), None) is None

        self._follow(paths, lambda it: [*it.parts, *filter(is_harmless, it.names)])

    def digest_flags(self) -> None:
        """Digests each that is `None`, `True` or `False`. It is no secret, and no poison could catch an `is`."""
        plain = (it for it in self.all.values() if it.kind == "name" and "." not in it.path)
        flags = (it for it in plain if it.value is None or type(it.value) is bool)
        self.digest(it.key for it in flags if not it.path.startswith("__"))

    def paths_in_copy(self, key: str) -> set[str]:
        return self._mentions.get(key, Mentions()).paths

    def reach(self, roots: Iterable[str]) -> dict[str, Mentions]:
        """All variables that these may lead to."""
        by_name: dict[str, list[str]] = {}
        for key in self.digests:
            by_name.setdefault(self.all[key].path, []).append(key)

        def named(it: Mentions) -> list[str]:
            return [*it.parts, *(key for word in it.words for key in by_name.get(word, ()))]

        return self._follow(roots, named)

    def _follow(
        self, keys: Iterable[str], step: Callable[[Mentions], list[str]]
    ) -> dict[str, Mentions]:
        found: dict[str, Mentions] = {}
        for key in (wanted := [*keys]):
            if key in self.all and key not in found:
                self._digest(key)
                found[key] = self._mentions[key]
                wanted += step(found[key])
        return found

    def keys_of(self, it: Any) -> list[str]:
        """The variable through which a pickle finds a function, a class or a task."""
        if type(it) is Task:
            task = TASKS.get(it.name, it)
            return [f"{self._name(task._module)}.<task {it.name}>"]
        name = str(getattr(it, "__qualname__", "<none>"))
        module = self._name(getattr(it, "__module__", ""))
        return [] if "<" in name else [f"{module}.{name.partition('.')[0]}"]

    def cure(self, key: str) -> str:
        module, path, *_ = self.all[key]
        if module in self.imports.typed_in or module not in self.modules:
            return "Make it in the task, or in the `@allback.setup` of an `allback.Program`"
        names = [*self.imports.stays_behind.get(module, []), path.partition(".<")[0]]
        holder = "" if module == self.imports.script else f"{module}."
        return (
            "Pass it as an argument, or make it in the `@allback.setup` of an `allback.Program`. "
            f"If each process is to have what its own import makes, say `{holder}__stays_behind__ = {names}`"
        )

    def describe(self, it: Any) -> Any:
        """For the digester. It gives None for an opaque object."""
        cls = type(it)
        if cls is set or cls is frozenset:
            is_simple = {*map(id, map(type, it))} in ({id(str)}, {id(int)})
            members = cls, *sorted(it, key=None if is_simple else self._sketch)
            # The compiler shares constant sets as it sees fit.
            return members if cls is frozenset and is_simple and len(it) < 100 else [*members]
        if id(cls) not in self._descriptions:
            found = (DESCRIPTIONS.get(name) for name in lineage(cls))
            is_own = cls.__module__ in self.parts.own
            self._descriptions[id(cls)] = None if is_own else next(filter(None, found), None)
        if describe := self._descriptions[id(cls)]:
            with suppress(Exception):
                description = describe(it)
                if self.copy and issubclass(cls, PurePath) and str(it).startswith(self.copy):
                    description = (str(it).removeprefix(self.copy),)
                    self._now.paths.update(description)
                return type(description)([cls.__name__, *description])
        parts = self.parts.of(it)
        if isinstance(parts, str):
            self._meet_package(parts.split()[0])
        if not isinstance(parts, tuple):
            return parts and (parts, it.__module__ if cls is BuiltinFunctionType else cls.__name__)
        if cls is FunctionType:
            self._meet(it)
        if cls is FunctionType or cls is Task:
            self._now.parts += self.keys_of(it)
        return _parts.listed(parts)

    def _digest(self, key: str) -> None:
        if key in self.digests or key not in self.all:
            return

        def describe(it: object) -> Any:
            # What a package keeps in its own container must not be replaced by poison for no reason.
            if (description := self.describe(it)) is None and kind != "contents":
                self.opaque.add(key)
            return description or lineage(type(it))[:1]

        module, path, _, value, kind = self.all[key]
        mentions = self._now = self._mentions[key] = Mentions()
        if kind == "class":
            mentions.parts += [*self._attributes[key], *self.keys_of(value)]
            value = _parts.shape(value)
        self.digests[key], needs = self.digester.digest(key, value, self.named, describe)
        if kind != "class" and (bare := f"{module}.{path.rpartition('.')[0]}.<class>") in self.all:
            needs.append(bare)
        self.needs[key] = needs
        mentions.parts += needs
        met = self.digester.take_met()
        for how, package, *_ in (self.named[it].split() for it in {*met}):
            # Each function has its module's variables, and only names some.
            if how != "globals" or (package == self.imports.script and not mentions.has_function):
                self._meet_package(package)
        for address in met:
            if _contents.is_container(shared := self._of_packages.get(address)):
                _, package, name = self.named[address].split(" ", 2)
                it = Variable(package, f"<contents of {name}>", shared, None, "contents")
                if it.key not in self.all:
                    self.all[it.key] = it._replace(value=_contents.of(shared))
                self._digest(it.key)
                mentions.parts.append(it.key)

    def _meet_package(self, module: str) -> None:
        self._now.words |= {f"import {module}", f"import {module.partition('.')[0]}"}

    def _meet(self, function: FunctionType) -> None:
        code, space = function.__code__, function.__globals__
        module = self._spaces.get(id(space))
        self._now.has_function = True
        if module:
            names = {name for it in _code.codes(code) for name in it.co_names}
            imported = {*_code.imports_of(code, space.get("__package__") or "")}
            self.words |= names
            self.imported |= imported
            words = _code.words_of(code)
            self._now.words |= words | {f"import {it}" for it in imported}
            self._now.names += (f"builtins.{name}" for name in self._builtins if name in names)
            finds_own = module == self.imports.script and names & FINDS_OWN_MODULE
            if self.imports.script and (finds_own or words & FINDS_THE_SCRIPT):
                self._meet_package(self.imports.script)
        if module in self.imports.typed_in or module == self.imports.script:
            self._now.names += (f"{module}.{name}" for name in _code.globals_of(code))

    def _sketch(self, it: Any, depth: int = 4) -> str:
        """Orders a set. A poor order can only make equal sets seem to differ."""
        cls = type(it)
        if id(cls) in ATOMS:
            return hex(it) if cls is int else repr(it)
        if place := self.digester.place(it):
            return str(place)
        if issubclass(cls, type | FunctionType):
            return str(it.__qualname__)
        parts: Any = ()
        with suppress(Exception):
            is_plain = issubclass(cls, tuple | list | frozenset)
            parts = it.values() if cls is dict else it if is_plain else [object.__getstate__(it)]
        inner = [self._sketch(part, depth - 1) for part in parts] if depth else []
        return f"({' '.join(sorted(inner) if cls is frozenset else inner)})"

    def _name(self, module: str) -> str:
        return (self.imports.script or module) if module == "__main__" else module

    def _name_what_is_installed(self) -> None:
        """Modules, and the objects that a package has in its variables, stand for their like in each process.

        Of several names the first counts. `sys.modules` has the module that makes an object before those that
        import it, so processes agree on it whatever else they have imported.
        """
        own = {id(it) for it in [*self.modules.values(), sys.modules["__main__"]]}
        by_value = type, FunctionType, BuiltinFunctionType, ModuleType, CodeType, _parts.CACHE
        skipped = [*ATOMS, id(tuple), id(frozenset), id(Task), *map(id, by_value)]
        self._held: list[object] = []
        self._of_packages: dict[int, object] = {}
        for name in "stdin", "stdout", "stderr":
            self.named[id(getattr(sys, name))] = f"variable sys {name}"
        for module, holder in [*self.modules.items(), *_modules.loaded().items()]:
            space = _modules.variables(holder)
            self.named.setdefault(id(holder), f"module {module}")
            self.named.setdefault(id(space), f"globals {module}")
            for name, it in () if id(holder) in own else _native.objects_in(space, skipped):
                # A prompt keeps the user's latest value and error there.
                if name in ("_", "last_value", "last_exc"):
                    continue
                if module == "builtins" and name in self._builtins:
                    continue
                # A package may have got these from a cache, from which the user gets them too.
                cls = type(it)
                is_cached = cls.__module__ in ("typing", "re") and module not in ("typing", "re")
                if not (is_cached or issubclass(cls, by_value) or cls.__module__ in self.parts.own):
                    self.named.setdefault(id(it), f"variable {module} {name}")
                    self._of_packages[id(it)] = it
        spaces = map(_modules.variables, _modules.loaded().values())
        for it in [*spaces, *(getattr(sys, name) for name in _contents.OF_THE_PROCESS)]:
            self._of_packages.pop(id(it), None)

    def list_anew(self) -> None:
        self.all: dict[str, Variable] = {}
        self._attributes: dict[str, list[str]] = {}
        found: list[Variable] = []
        holders: list[tuple[str, str, Any]] = [(name, "", it) for name, it in self.modules.items()]
        for module, path, holder in holders:
            for name, it in entries(holder).items():
                found.append(Variable(module, path + name, holder, it))
                is_class = issubclass(type(it), type) and it.__qualname__ == path + name
                if is_class and self._name(it.__module__) == module:
                    holders.append((module, f"{path}{name}.", it))
        for module, it in self.modules.items():
            if module not in self.imports.typed_in:
                found.append(Variable(module, "__class__", it, type(it)))
        for name, it in self._builtins.items():
            found.append(Variable("builtins", name, sys.modules["builtins"], it))
        for name, it in _modules.stand_ins(self.parts.own).items():
            found.append(Variable(name, "<module>", name, it, "module"))
        classes = holders[len(self.modules) :]
        known = {id(cls) for _, _, cls in classes}
        if any(id(it) not in known for _, _, cls in classes for it in type.__subclasses__(cls)):
            # A class that has been defined anew lingers until then.
            gc.collect()
        members = _registrations(known)
        for module, path, cls in classes:
            found.append(Variable(module, f"{path}<class>", cls, cls, "class"))
            subclasses = type.__subclasses__(cls)
            found.append(Variable(module, f"{path}<subclasses>", cls, subclasses, "subclasses"))
            if id(cls) in members:
                found.append(Variable(module, f"{path}<members>", cls, members[id(cls)], "members"))
        for name, task in sorted(TASKS.items()):
            if type(task) is Task and (module := self._name(task._module)) in self.modules:
                found.append(Variable(module, f"<task {name}>", name, task, "task"))
        for variable in sorted(found, key=lambda it: it.rank):
            if not self._stays_behind(variable):
                self.all[variable.key] = variable
                bare = f"{variable.key.rpartition('.')[0]}.<class>"
                self._attributes.setdefault(bare, []).append(variable.key)
        for module, paths in self.imports.stays_behind.items():
            for path in paths if module in self.imports.files else ():
                self._leave_behind(module, path)

    def _stays_behind(self, it: Variable) -> bool:
        if it.module in self.imports.typed_in or it.kind == "class":
            return False
        # Pydantic derives these from a model's fields, and they are full of addresses.
        is_derived = ".__pydantic_" in it.path
        names = self.imports.stays_behind.get(it.module, ())
        return is_derived or any(f"{it.path}.".startswith(f"{name}.") for name in names)

    def _leave_behind(self, module: str, path: str) -> None:
        """Whatever else refers to its object gets that of the process's own import too."""
        it = _parts.attribute(module, path)
        if (
            it is not ABSENT
            and id(type(it)) not in ATOMS
            and not issubclass(type(it), type | tuple)
        ):
            self.named.setdefault(id(it), f"variable {module} {path}")
            self._of_packages.pop(id(it), None)
            self._held.append(it)
        if "." in path:
            holder, _, name = path.rpartition(".")
            omitted = self.parts.omitted.setdefault(id(_parts.attribute(module, holder)), {})
            omitted[name] = _parts.Call(_parts.attribute, module, path)


def lineage(cls: type) -> list[str]:
    """The names of a class and its bases, each with only its top package, since the rest changes."""
    names = ((str(it.__module__), type.__getattribute__(it, "__name__")) for it in cls.__mro__)
    return [f"{module.partition('.')[0]}.{name}" for module, name in names]


def spread(keys: Iterable[str], needs: dict[str, list[str]]) -> dict[str, str]:
    """These variables and all that need them, each with the one of these that it leads to."""
    users: dict[str, list[str]] = {}
    for key, needed in needs.items():
        for it in needed:
            users.setdefault(it, []).append(key)
    causes = {key: key for key in keys}
    for key in (reached := [*causes]):
        for user in users.get(key, ()):
            if user not in causes:
                causes[user] = causes[key]
                reached.append(user)
    return causes


def _registrations(classes: set[int]) -> dict[int, list[tuple[type, type]]]:
    """For each of these: the pairs of an abstract class and a registered member in which it has a part."""
    found: dict[int, list[tuple[type, type]]] = {}
    seen, unread = set[int](), [object] if classes else []
    for cls in unread:
        new = [it for it in type.__subclasses__(cls) if id(it) not in seen]
        seen.update(map(id, new))
        unread += new
        if "_abc_impl" in vars(cls):
            for member in (it() for it in abc._get_dump(cls)[0]):  # type: ignore[attr-defined]
                for address in classes & {id(cls), id(member)} if member is not None else ():
                    found.setdefault(address, []).append((cls, member))
    for pairs in found.values():
        pairs.sort(key=lambda pair: [it.__qualname__ for it in pair])
    return found
