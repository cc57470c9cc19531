"""Runs a tree of tasks on machines that fail, and knows when all of it is done.

    @allback.task
    def halve(cx, n):
        if n == 1:
            cx.add("leaves")
        else:
            cx.spawn(halve, n // 2)
            cx.spawn(halve, n - n // 2)

    if __name__ == "__main__":
        with allback.LocalCluster() as cluster:
            print(cluster.run(halve, 1_000_000).counters["leaves"])

A task may run more than once, because its worker may fail. Its children, results and counts take
effect exactly once all the same. What it does to `cx.kept` or to the outside world does not.
"""

# The compiled part imports this for the first result. By then a module of the user's may hide one that it needs.
from . import _results  # noqa: F401
from ._client import Best, Client, Job, JobStatus, Lemma, Nested, Outcome, SlotTime
from ._context import Context
from ._foreign import json_task, prover_task
from ._local import LocalCluster
from ._native import PendingTable, TableRef
from ._program import Program, setup
from ._tables import TableWriter
from ._task import Task, task
from .errors import (
    AllbackError,
    Cancelled,
    Fenced,
    JobCancelled,
    JobFailed,
    JobStalled,
    JobSuspended,
    NotFound,
    Refused,
    TablesFull,
    UncountedReference,
    Unreachable,
)

__all__ = [
    "AllbackError",
    "Best",
    "Cancelled",
    "Client",
    "Context",
    "Fenced",
    "Job",
    "JobCancelled",
    "JobFailed",
    "JobStalled",
    "JobStatus",
    "JobSuspended",
    "Lemma",
    "LocalCluster",
    "Nested",
    "NotFound",
    "Outcome",
    "PendingTable",
    "Program",
    "Refused",
    "SlotTime",
    "TableRef",
    "TableWriter",
    "TablesFull",
    "Task",
    "UncountedReference",
    "Unreachable",
    "json_task",
    "prover_task",
    "setup",
    "task",
]
