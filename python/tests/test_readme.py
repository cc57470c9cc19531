"""Follows the first job of docs/slurm.md as a new user would: in an empty folder, with only the wheel."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]

# What a person does between the commands: wait for "Ready", and at the end press Ctrl-C.
PRELUDE = """
source() { until [ -s "$1" ]; do kill -0 $!; sleep 0.1; done; builtin source "$1"; }
trap 'kill $!; wait' EXIT
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="Slurm needs root")
def test_five_commands_lead_to_a_job_under_slurm_and_one_more_to_the_cause_of_a_failure():
    page = (ROOT / "docs/slurm.md").read_text()
    section = page.split("## A first job")[1].split("\n## ")[0]
    first, shown_first, second, shown_second = re.findall(r"```\w+\n(.*?)```", section, re.DOTALL)
    assert len(first.splitlines()) <= 5 and len(second.splitlines()) == 1

    program = (ROOT / "examples/queens.py").read_text()
    Path("queens.py").write_text(program)
    Path("edited").write_text(program.replace("count(n, columns, left, right))", "1 // (n - 13))"))
    if wheel := os.environ.get("ALLBACK_WHEEL"):
        shutil.copy(wheel, ".")
        subprocess.run([sys.executable, "-m", "venv", ".venv"], check=True)
        tools, install = Path(".venv/bin").absolute(), ""
    else:
        tools, install = Path(sys.executable).parent, "pip() { :; }\n"
    edit = "mv edited queens.py\n"
    fail = second.strip() + " || echo exit code $?\n"
    script = PRELUDE + install + first + edit + fail + "allback status second >status"

    env = {name: it for name, it in os.environ.items() if not name.startswith("ALLBACK_")}
    # No cargo, and no other allback. The address keeps the cluster on loopback.
    env |= {"PATH": f"{tools}:/usr/bin:/bin", "ALLBACK_ADVERTISE": "127.0.0.1"}
    command = [ROOT / "scripts/with-slurm.sh", "timeout", "200", "bash", "-euc", script]
    ran = subprocess.run(
        command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )
    assert ran.returncode == 0, ran.stdout
    for shown in [*(shown_first + shown_second).splitlines(), "exit code 3"]:
        pattern = ".*".join(map(re.escape, shown.split("…")))
        assert re.search(f"^{pattern}$", ran.stdout, re.MULTILINE), f"no {shown!r} in\n{ran.stdout}"
    assert "ZeroDivisionError" in Path("status").read_text()
    assert "ALLBACK_CREDENTIALS" in Path("cluster/env").read_text()
