# Promise: One `unpin` is applied twice, and deletes another client's later, confirmed pin, if the
# name's home changes before it is repeated. A's `unpin` is applied, but A is paused and its link
# breaks before the reply. B sees that the pin is gone, and pins a new table. A goes on. The home
# changes because a bank was once added, to which the emptied shelf now goes. With RETIRE=1 it is
# because the home retires.
# CONTROL=1: the same fault, with no bank added or retired. Needs `python` with allback.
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

RETIRE = os.environ.get("RETIRE") == "1"
trap = {}


def pump(source, sink, is_inward):
    try:
        while data := source.recv(65536):
            if is_inward and trap and trap["name"].encode() in data:
                trap["seen"] += 1
                if trap["seen"] == 2:  # The first was the question where its home is.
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
RETIRE and add(1)
b = allback.Client()
names = [f"library-{n}" for n in range(8)]
for name in names:
    b.pin(name, b.put(b"old"))
RETIRE or CONTROL or add(1)
A = "import allback, sys\nc = allback.Client()\nc.pinned(sys.argv[1])\nprint(flush=True)\ninput()\nc.unpin(sys.argv[1])"


def read(name):
    try:
        return bytes(b.map(b.pinned(name)))
    except allback.AllbackError:
        return None


paused = []
for name in names:
    a = subprocess.Popen(
        [sys.executable, "-c", A, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    started.append(a), paused.append(a)
    a.stdout.readline()
    trap.update(name=name, seen=0, client=a, sprung=False)
    a.stdin.write(b"\n"), a.stdin.flush()
    need(lambda: trap["sprung"], "the lost reply", 10)
    trap.clear()
    read(name) is None or no_scene("the unpin was not applied")
    time.sleep(0.5)
    b.pin(name, b.put(b"new"))
    read(name) == b"new" or no_scene("pin")
if RETIRE and not CONTROL:
    run("retire", 1, show=True)
for a in paused:
    a.send_signal(signal.SIGCONT)
    a.wait(30) == 0 or no_scene("A failed")
gone = [name for name in names if read(name) != b"new"]
verdict(bool(gone), f"{len(gone)} of {len(names)} confirmed pins are gone: {gone}")
