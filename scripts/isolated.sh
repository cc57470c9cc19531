#!/usr/bin/env bash
# Runs a test with processes, a network and mounts of its own, so that it meets no other test's ports, and leaves
# nothing behind however it ends. That takes root. Anybody else's test runs as it is.
((EUID == 0)) || exec "$@"
# glibc resolves no name for Slurm while 127.0.0.1 is the only address. The shell stays, as the first process, to reap orphans.
exec unshare --net --pid --fork --kill-child --mount-proc bash -c '
    printf "link set lo up\naddress add 127.0.0.2 dev lo\n" | PATH=$PATH:/usr/sbin:/sbin ip -batch - &&
        mount -t tmpfs tmpfs /dev/shm && "$@"
    exit' - "$@"
