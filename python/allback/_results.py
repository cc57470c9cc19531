"""Pickled results. They outlast the process that has made them, its hashes of texts, and its copy."""

import os
import pickle
from collections.abc import Sequence
from typing import Any

from . import _modules, _paths, _pickling, _rehashing
from ._native import TableRef

# This follows the pickle of a result that has objects, and tells how its maker hashed texts.
HASHES = hash("allback").to_bytes(8, signed=True) + b"#"


def dumps(value: object) -> tuple[bytes, Sequence[TableRef]]:
    data, tables = _pickling.dumps(value)
    return data + HASHES if pickle.STACK_GLOBAL in data else data, tables


def loads(data: bytes, tables: Sequence[TableRef]) -> Any:
    if data.endswith(pickle.STOP):
        # An earlier release has made it, or a prover, or it has no objects.
        is_fixed = os.environ.get("PYTHONHASHSEED", "random") != "random"
        hashes_alike = is_fixed or _modules.is_shipped or pickle.STACK_GLOBAL not in data
    else:
        hashes_alike = data.endswith(HASHES)
    if _paths.MARK in data:
        return _rehashing.loads(data, tables, _paths.adopt, mend=not hashes_alike)
    return _pickling.loads(data, tables) if hashes_alike else _rehashing.loads(data, tables)
