"""For shipped jobs a worker runs `python -Pm allback._prover`, which forks each of their processes."""

import sys

from . import _job, _parent, _running

if __name__ == "__main__":
    _job.take_on_settings()
    # Only a child that has had to start anew is given words.
    if not (words := sys.argv[1:]):
        is_fit = _parent.is_fit_to_fork()
        words = _parent.serve()
        if not is_fit:
            _job.restart(words)
    _running.connect()
    _running.serve(_job.load(*words))
