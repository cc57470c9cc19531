"""Celery on Redis, in memory only. Celery cannot tell when a tree is done, so tasks count in Redis."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import redis
from celery import Celery
from forms import CORES, children, measure

SOCKET = os.path.join(tempfile.gettempdir(), "redis.sock")
# One Celery worker feeds its pool through a single process, which would be the limit. So each core
# gets a worker of its own, which runs tasks in that process.
WORKER_FLAGS = "--pool=solo --without-gossip --without-mingle --without-heartbeat --loglevel=ERROR"

app = Celery(broker=f"redis+socket://{SOCKET}")
app.conf.task_ignore_result = True
store = redis.Redis(unix_socket_path=SOCKET, socket_timeout=None)


@app.task(name="spawn")
def spawn(node, size):
    for child in children(node, size):
        spawn.delay(child, size)
    if store.incr("tasks") == size:
        store.rpush("done", size)


@app.task(name="hop")
def hop(done, size):
    if done == size:
        store.rpush("done", done)
    else:
        hop.delay(done + 1, size)


def nested_tree(size):
    spawn.delay(0, size)
    store.blpop("done")
    return int(store.getdel("tasks"))


def nested_chain(size):
    hop.delay(1, size)
    return int(store.blpop("done")[1])


def start_redis():
    # The machine's own is likely newer than the one in the virtual environment.
    server = shutil.which("redis-server") or Path(sys.executable).with_name("redis-server")
    flags = ["--port", "0", "--unixsocket", SOCKET, "--save", "", "--appendonly", "no"]
    process = subprocess.Popen([server, *flags], stdout=sys.stderr)
    while not os.path.exists(SOCKET):
        assert process.poll() is None, "Redis did not start"
        time.sleep(0.05)
    return process


def start_workers():
    command = [sys.executable, "-m", "celery", "-A", __spec__.name, "worker", *WORKER_FLAGS.split()]
    workers = [subprocess.Popen([*command, "-n", f"w{n}"], stdout=sys.stderr) for n in range(CORES)]
    while len(app.control.ping(timeout=1)) < CORES:
        assert all(worker.poll() is None for worker in workers), "a worker did not start"
    return workers


if __name__ == "__main__":
    processes = [start_redis(), *start_workers()]
    measure(nested_tree, nested_chain)
    for process in reversed(processes):
        process.kill()
