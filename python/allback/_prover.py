"""A worker runs a shipped Python program as `python -Pm allback._prover MODULE...`, in its folder."""

import sys

from . import _job, _running

if __name__ == "__main__":
    _job.restart()
    _running.connect()
    # All of a job's tasks run the same program, so none needs a shape.
    _running.serve([(name, "") for name in _job.load(sys.argv[1:])])
