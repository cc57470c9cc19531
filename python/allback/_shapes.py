"""The shape of a task function: all in its signature that decides what its arguments mean.

A client and its workers know one script by different names, so no module's name is part of it.
"""

import enum
import inspect
import typing
from collections.abc import Callable
from typing import Any

PLAIN = (type(None), bool, int, float, str, bytes)


def of(function: Callable[..., object], is_batched: bool = False) -> str:
    """The first parameter is a context, or else a batch, whose annotation may tell of the arguments."""
    hints, seen = _hints(function), set[type]()
    parts = []
    for parameter in list(inspect.signature(function).parameters.values())[
        0 if is_batched else 1 :
    ]:
        part = str(parameter.replace(annotation=parameter.empty, default=parameter.empty))
        if parameter.kind is parameter.KEYWORD_ONLY:
            part = f"*, {part}"
        if parameter.name in hints:
            part += f": {_describe(hints[parameter.name], seen)}"
        if parameter.default is not parameter.empty:
            part += f" = {_value(parameter.default)}"
        parts.append(part)
    return f"{'batch' if is_batched else ''}({', '.join(parts)})"


def _hints(owner: Any) -> dict[str, Any]:
    try:
        return typing.get_type_hints(owner)
    except Exception:  # noqa: BLE001
        # It names something that only a type checker imports.
        return dict(getattr(owner, "__annotations__", {}))


def _describe(hint: Any, seen: set[type]) -> str:
    if origin := typing.get_origin(hint):
        inner = ", ".join(_describe(part, seen) for part in typing.get_args(hint))
        return f"{_describe(origin, seen)}[{inner}]"
    if not isinstance(hint, type):
        return getattr(hint, "__name__", None) or _value(hint)
    if hint in seen:
        return hint.__qualname__
    seen.add(hint)
    # Named tuples and dataclasses with slots are pickled by position, and enums by value.
    if issubclass(hint, enum.Enum):
        parts = [f"{member.name} = {_value(member.value)}" for member in hint]
    elif names := getattr(hint, "_fields", None) or getattr(hint, "__dataclass_fields__", None):
        parts = [f"{name}: {_describe(_hints(hint).get(name), seen)}" for name in names]
    else:
        return hint.__qualname__
    return f"{hint.__qualname__}({', '.join(parts)})"


def _value(value: object) -> str:
    """Any other value may print differently in each process."""
    return repr(value) if type(value) in PLAIN else "..."
