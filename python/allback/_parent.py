"""The warm parent, which forks a worker's processes for shipped jobs.

The other side is `crates/prover/src/python/parent.rs`. A request is one byte with any open files, and
then a line of JSON. An answer is a number.
"""

import ctypes
import gc
import json
import os
import signal
import socket
import sys
from contextlib import suppress

from . import _native

PR_SET_PDEATHSIG = 1
IS_RUNNING = -1


def serve() -> list[str]:
    """It returns only in a child, and gives that its folder and then its modules."""
    parent, prctl = os.getpid(), ctypes.CDLL(None).prctl
    # A collection in a child would copy each page that has an object.
    gc.freeze()
    os.write(1, f"{_native.GREETING}\n".encode())
    with socket.socket(fileno=os.dup(0)) as worker:
        while True:
            _, streams, *_ = socket.recv_fds(worker, 1, 3)
            request = json.loads(_line(worker))
            if "end" in request:
                answer = _end(request["end"])
            elif not (answer := _fork()):
                break
            for stream in streams:
                os.close(stream)
            os.write(1, b"%d\n" % answer)
    os.setpgid(0, 0)
    prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent:
        os._exit(1)
    for number, stream in enumerate(streams):
        os.dup2(stream, number)
        os.close(stream)
    if temporary := request.get("temporary"):
        _use_temporary_folder(os.fsdecode(bytes(temporary)))
    return [os.fsdecode(bytes(word)) for word in request["fork"]]


def is_fit_to_fork() -> bool:
    """A `sitecustomize` may have started a thread, which a child would lack, or have loaded a compiled
    package such as numpy, whose generator all children would share.
    """
    files = {name: getattr(it, "__dict__", {}).get("__file__") for name, it in sys.modules.items()}
    compiled = {name.partition(".")[0] for name, it in files.items() if str(it).endswith(".so")}
    is_alone = len(os.listdir("/proc/self/task")) == 1
    return is_alone and compiled <= {*sys.stdlib_module_names, "allback"}


def _use_temporary_folder(folder: str) -> None:
    """A `sitecustomize` may have had `tempfile` remember the parent's."""
    tempfile = sys.modules.get("tempfile")
    if tempfile and tempfile.tempdir == os.environ.get("TMPDIR"):
        vars(tempfile)["tempdir"] = None
    os.environ["TMPDIR"] = folder


def _line(worker: socket.socket) -> bytes:
    line = b""
    while not line.endswith(b"\n"):
        if not (more := worker.recv(1 << 16)):
            os._exit(0)
        line += more
    return line


def _fork() -> int:
    """If it cannot, this is the error's number, negated."""
    try:
        return os.fork()
    except OSError as error:
        return -(error.errno or 1)


def _end(child: int) -> int:
    for kill in os.killpg, os.kill:
        with suppress(OSError):
            kill(child, signal.SIGKILL)
    try:
        ended, status = os.waitpid(child, os.WNOHANG)
    except ChildProcessError:
        # Whoever started the worker has had SIGCHLD ignored.
        return signal.SIGKILL
    return status if ended else IS_RUNNING
