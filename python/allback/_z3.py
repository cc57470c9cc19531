"""The parameters that a client has given z3. It cannot list those of its modules, so each is noted as it is set."""

import re
import sys
from contextlib import suppress
from typing import Any

from . import _modules

CORE = "z3.z3core"
# Whether some may have been set unnoticed.
CAME_FIRST = CORE in sys.modules
KEY = re.compile(r"""\b[a-z][a-z0-9_.]*(?=["']| *=)""")
# Any text may have these words, and they must not make it another job.
USUAL = dict.fromkeys(["proof", "stats", "trace", "unsat_core"], "false")
USUAL |= {"model": "true", "warning": "true", "verbose": "0"}
USUAL |= {"timeout": "4294967295", "encoding": "unicode"}

_names: set[str] = set()


def parameters(z3: Any, more: set[str]) -> dict[str, str]:
    """The values of those that have been set, and of any among these names."""
    found = {}
    warns = z3.get_param("warning")
    noted = {*_names}
    # It would complain of each name that it lacks.
    z3.set_param("warning", False)
    for name in sorted(noted | more):
        with suppress(z3.Z3Exception):
            found[name] = warns if name == "warning" else z3.get_param(name)
    z3.set_param("warning", warns)
    _names.difference_update({"warning"} - noted)
    return {k: v for k, v in found.items() if k in noted or v != USUAL.get(k)}


def of_printers(z3: Any) -> dict[tuple[str, str], Any] | None:
    """Its printers keep some themselves."""
    changed: dict[tuple[str, str], Any] = {}
    for name in "_PP", "_Formatter":
        usual = vars(type(printer := getattr(z3.z3printer, name))())
        values = ((k, v) for k, v in vars(printer).items() if isinstance(v, int))
        changed |= {(name, k): v for k, v in values if v != usual.get(k)}
    return changed or None


def _watch(core: str) -> None:
    """All of its ways lead through one call of its library."""

    def note(name: bytes, value: bytes) -> None:
        _names.add(name.decode().lower())
        usual(name, value)

    with suppress(AttributeError, TypeError):
        call = sys.modules[core].Z3_global_param_set.__defaults__[0]
        usual, call.f = call.f, note


_modules.after_import(CORE.__eq__, _watch)
