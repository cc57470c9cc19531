"""Pickled results. They outlast the process that has made them, its hashes of texts, and its copy."""

import pickle
from collections.abc import Sequence
from typing import Any

from . import _modules, _paths, _pickling, _reading
from ._native import TableRef

# The name of a job's script, if any, follows a pickle with objects, between two of these. Its reader may import that.
SCRIPT_MARK = b"\0"
# Jobs that an earlier release has begun put this there, which tells how they hash texts.
HASHES = hash("allback").to_bytes(8, signed=True) + b"#"


def dumps(value: object) -> tuple[bytes, Sequence[TableRef]]:
    data, tables = _pickling.dumps(value)
    if pickle.STACK_GLOBAL in data:
        script = SCRIPT_MARK + _modules.main_of_job.encode() + SCRIPT_MARK
        data += HASHES if _reading.is_trusting else script
    return data, tables


def loads(data: bytes, tables: Sequence[TableRef]) -> Any:
    script = data.rsplit(SCRIPT_MARK, 2)[1].decode() if data.endswith(SCRIPT_MARK) else None
    return _reading.loads(
        data,
        tables,
        None if _modules.main_of_job == script else script,
        _paths.adopt if _paths.MARK in data else None,
        is_trusted=data.endswith(HASHES) or (_reading.is_trusting and data.endswith(pickle.STOP)),
        is_earlier=script is None,
    )
