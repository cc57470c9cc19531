#!/usr/bin/env -S sh -c 'exec python3 "$0"'
"""Stands in for a Python with the package. The first process that it forks loses its program's folder."""

import json
import os
import socket

CHILD = """mkdir "$0.once" && chmod -R u+w "$PWD" && rm -r "$PWD" && exit 1
echo allback 2 tree
while read -r _ id _; do echo $id done; done"""

print("GREETING", flush=True)
worker = socket.socket(fileno=0)
while (message := socket.recv_fds(worker, 1, 3))[0]:
    request, streams = json.loads(worker.makefile().readline()), message[1]
    if "end" in request:
        answer = os.waitpid(request["end"], 0)[1]
    elif not (answer := os.fork()):
        for number, stream in enumerate(streams):
            os.dup2(stream, number)
        os.chdir(bytes(request["fork"][0]))
        os.execlp("sh", "sh", "-c", CHILD, __file__)
    for stream in streams:
        os.close(stream)
    print(answer, flush=True)
