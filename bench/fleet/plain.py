#!/usr/bin/env python3
"""What the network and the disks do without allback: plain TCP, and a plain file that is synced.

    plain.py serve PORT DIR                  receives, until it is stopped
    plain.py save PORT BYTES ROUTE...        sends BYTES along every ROUTE at once, and waits until all have synced them
    plain.py flood PORT SECONDS LANES HOST...   sends 100 MB at a time to random hosts, which drop them

A ROUTE is a host, or hosts that pass the bytes on as they arrive, such as `a,b`.
"""

import os
import random
import socket
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

BLOCK = os.urandom(1 << 20)


def dial(port, route, size, keep):
    host, _, onward = route.partition(",")
    peer = socket.create_connection((host, port))
    peer.sendall(f"{size} {keep:d} {onward}".ljust(256).encode())
    return peer


def receive(peer, port, folder):
    size, keep, *onward = peer.recv(256, socket.MSG_WAITALL).decode().split()
    left, keep, buffer = int(size), keep == "1", memoryview(bytearray(len(BLOCK)))
    following = dial(port, onward[0], left, keep) if onward else None
    with peer, tempfile.NamedTemporaryFile(dir=folder, buffering=0) as file:
        while left and (got := peer.recv_into(buffer[: min(left, len(buffer))])):
            left -= got
            if following:
                following.sendall(buffer[:got])
            if keep:
                file.write(buffer[:got])
        if keep:
            os.fsync(file.fileno())
        peer.sendall(following.recv(1) if following else b".")


def send(port, route, size, keep):
    with dial(port, route, size, keep) as peer:
        for start in range(0, size, len(BLOCK)):
            peer.sendall(BLOCK[: size - start])
        assert peer.recv(1) == b"."


def serve(port, folder):
    with socket.create_server(("", port), backlog=1024) as listener:
        while True:
            threading.Thread(target=receive, args=(listener.accept()[0], port, folder)).start()


def save(port, size, *routes):
    began = time.monotonic()
    list(ThreadPoolExecutor(len(routes)).map(lambda route: send(port, route, int(size), True), routes))
    print(f"{time.monotonic() - began:.2f} s")


def flood(port, seconds, lanes, *hosts):
    def lane(_):
        sent = 0
        while time.monotonic() < began + float(seconds):
            send(port, random.choice(hosts), 100_000_000, False)
            sent += 100
        return sent / (time.monotonic() - began)

    began = time.monotonic()
    print(f"{sum(ThreadPoolExecutor(int(lanes)).map(lane, range(int(lanes)))):.0f} MB/s")


{"serve": serve, "save": save, "flood": flood}[sys.argv[1]](int(sys.argv[2]), *sys.argv[3:])
