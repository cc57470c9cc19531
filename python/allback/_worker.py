"""For `allback worker --python`, each slot runs `python -Pm allback._worker MODULE...`."""

import sys

from . import _earlier, _program, _running, _unshipped
from ._task import TASKS

if __name__ == "__main__":
    _running.connect()
    _unshipped.load(sys.argv[1:])
    _program.set_up(None)
    unversioned = [task for task in TASKS.values() if not task.version]
    texts = {it: _unshipped.closure([it]) for it in {task._module for task in unversioned}}
    earlier = [_earlier.type_of(it._type, it._module, texts[it._module]) for it in unversioned]
    _running.serve([*earlier, *(task._type for task in TASKS.values())])
