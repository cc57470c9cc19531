"""Runs a command with no network but loopback, and so that none of its processes or files outlives it. Linux only."""

import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

# The name of the shell that is the first process of a run. Its end is the end of all the others.
FIRST = "contained"
# Without this file in its home, Ray asks for cloud metadata even when its usage statistics are off.
RAY_CONFIG = "ray_bootstrap_config.yaml"
RAY_SETTINGS = {
    "RAY_USAGE_STATS_ENABLED": "0",
    "RAY_USAGE_STATS_REPORT_URL": "http://127.0.0.1:9/",
    "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",
}


class RunFailed(Exception):
    """The run gave an error, a wrong count, or no answer in time."""


def run_contained(command: list[str], cwd: Path, timeout_s: float) -> str:
    """Returns the command's standard output. If the namespaces cannot be made, it is not run."""
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    unshare += ["--map-root-user"] if os.geteuid() else []
    shell = ["sh", "-c", 'ip link set lo up && "$@"; exit', FIRST]
    # /tmp is often in memory, where a sync would cost nothing.
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as scratch:
        Path(scratch, RAY_CONFIG).write_text("provider: {type: local}\n")
        folders = dict.fromkeys(["HOME", "TMPDIR", "RAY_TMPDIR"], scratch)
        out, err = Path(scratch, "stdout"), Path(scratch, "stderr")
        try:
            with out.open("w") as stdout, err.open("w") as stderr:
                subprocess.run(
                    [*unshare, *shell, *command],
                    cwd=cwd,
                    env={**os.environ, **folders, **RAY_SETTINGS},
                    stdout=stdout,
                    stderr=stderr,
                    timeout=timeout_s,
                    check=True,
                )
        except (OSError, subprocess.SubprocessError) as error:
            tails = (path.read_text()[-2000:] for path in (out, err))
            raise RunFailed("\n".join([str(error), *tails])) from error
        return out.read_text()


def ensure_contained() -> None:
    """Ends this process unless it is in a run of `run_contained`."""
    if FIRST not in Path("/proc/1/cmdline").read_text().split("\0"):
        lack = "a PID namespace of its own"
    elif any(name != "lo" and not is_down(name) for _, name in socket.if_nameindex()):
        lack = "a network with nothing but loopback"
    elif not (RAY_SETTINGS.items() <= os.environ.items() and (Path.home() / RAY_CONFIG).exists()):
        lack = "the settings that keep Ray from asking for cloud metadata"
    else:
        return
    sys.exit(f"a rival runs only through compare/run: this process lacks {lack}")


def is_down(interface: str) -> bool:
    """Some kernels give each new namespace a few tunnels, which are down."""
    return not subprocess.check_output(["ip", "link", "show", "dev", interface, "up"])
