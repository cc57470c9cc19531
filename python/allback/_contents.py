"""Containers that both a package's variable and one of the user's hold, as after `builtins.ALL = ALL = []`.

Such a one must stay the package's object. So what is in it is compared and sent by itself, and put back in place.
"""

from typing import Any

MAPPINGS = (
    "builtins.dict",
    "collections.OrderedDict",
    "collections.defaultdict",
    "collections.Counter",
)
SEQUENCES = "builtins.list", "builtins.bytearray", "array.array", "collections.deque"
NAMESPACES = "types.SimpleNamespace", "argparse.Namespace"
KINDS = frozenset([*MAPPINGS, *SEQUENCES, *NAMESPACES, "builtins.set", "numpy.ndarray"])
# These variables of `sys` say how a process was started and imports, and each process needs its own.
OF_THE_PROCESS = "modules path argv orig_argv meta_path path_hooks path_importer_cache".split()  # noqa: SIM905


def is_container(it: object) -> bool:
    return type(type(it)) is type and _kind(it) in KINDS


def of(it: Any) -> Any:
    """A shallow copy of what it holds."""
    kind = _kind(it)
    if kind in NAMESPACES:
        return {**vars(it)}
    return dict(it.items()) if kind in MAPPINGS else [*it] if kind in SEQUENCES else it.copy()


def replace(it: Any, contents: Any) -> None:
    kind = _kind(it)
    if kind == "numpy.ndarray":
        it[...] = contents
    elif kind in SEQUENCES:
        it *= 0
        it.extend(contents)
    else:
        table = vars(it) if kind in NAMESPACES else it
        table.clear()
        table.update(contents)


def _kind(it: object) -> str:
    return f"{type(it).__module__}.{type(it).__name__}"
