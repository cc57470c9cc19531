#!/usr/bin/env bash
# Runs a test with processes, a network and mounts of its own, so that it meets no other test's ports, and leaves
# nothing behind however it ends. That takes root. Anybody else's test runs as it is.
((EUID == 0)) || exec "$@"
# The shell stays, as the first process, to reap orphans.
exec unshare --net --pid --fork --kill-child --mount-proc \
    bash -c 'PATH=$PATH:/usr/sbin:/sbin ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit' - "$@"
