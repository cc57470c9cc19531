"""For `allback worker --python`, each slot runs `python -Pm allback._worker MODULE...`."""

import sys

from . import _running, _unshipped
from ._task import TASKS

if __name__ == "__main__":
    _running.connect()
    _unshipped.load(sys.argv[1:])
    _running.serve([task._type for task in TASKS.values()])
