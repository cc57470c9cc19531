# Promise: One `submit` starts its job twice, if that was deleted and its home has retired before
# the call is repeated. A's `submit` is applied, but A is paused and its link breaks before the
# reply. B cancels and deletes the job. The bank retires. A goes on.
# CONTROL=1: the same fault, with no retirement. Needs `python3` with allback.
import os
import signal
import subprocess
import sys
import time

from rig import (
    CONTROL,
    address,
    create,
    has,
    need,
    no_scene,
    run,
    start,
    started,
    top,
    verdict,
    worker,
)
import socket
import threading
import allback

trap = {}


def pump(source, sink, is_inward):
    try:
        while data := source.recv(65536):
            if is_inward and trap and trap["name"].encode() in data:
                if sink.getpeername()[1] == 7501:
                    trap["client"].send_signal(signal.SIGSTOP)
                    lost.add(source)
                    sink.sendall(data)
                    time.sleep(0.3)
                    trap["sprung"] = True
                    break
            if sink not in lost:
                sink.sendall(data)
    except OSError:
        pass
    for it in (source, sink):
        try:
            it.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def proxy(listener, port):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for way in [(near, far, True), (far, near, False)]:
            way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=way, daemon=True).start()


def add(bank):
    threading.Thread(
        target=proxy,
        args=(socket.create_server(("127.0.0.1", 7400 + 10 * bank)), 7500 + bank),
        daemon=True,
    ).start()
    create(bank, 1)
    start(
        f"b{bank}",
        "allback",
        "bank",
        "--bank",
        bank,
        "--dir",
        f"{top}/data/b{bank}-0",
        "--listen",
        f"127.0.0.1:{7500 + bank}",
        "--advertise",
        address(bank, 0),
        "--copies",
        1,
    )
    need(lambda: has(bank + 1, 1), "the bank")
    time.sleep(2)


lost = set()
os.environ["ALLBACK_JOIN"] = address(0, 0)
worker("w", "--bank", 0)
add(0)
add(1)
b = allback.Client()
names = [f"library-{n}" for n in range(8)]
A = "import allback, sys\nc = allback.Client()\nprint(flush=True)\ninput()\nc.submit_json(sys.argv[1], 'never', 0)"


def read(name):
    try:
        return b.job(name).status()
    except allback.AllbackError:
        return None


paused = []
for name in names:
    a = subprocess.Popen(
        [sys.executable, "-c", A, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    started.append(a), paused.append(a)
    a.stdout.readline()
    trap.update(name=name, client=a, sprung=False)
    a.stdin.write(b"\n"), a.stdin.flush()
    need(lambda: trap["sprung"] or a.poll() == 0, "the lost reply", 10)  # Some names are bank 0's.
    trap.clear()
    job = need(lambda: read(name) and b.job(name), "the job", 5)
    job.cancel(), job.wait(check=False), job.delete()
if not CONTROL:
    run("retire", 1, show=True)
for a in paused:
    a.send_signal(signal.SIGCONT)
    a.wait(30) == 0 or no_scene("A failed")
back = [name for name in names if read(name)]
verdict(bool(back), f"{len(back)} of {len(names)} cancelled and deleted jobs run again: {back}")
