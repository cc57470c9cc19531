"""Measures Ray, Dask, Celery and allback on the same cores, and prints a table with ratios."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
from dataclasses import dataclass, field
from importlib import metadata
from pathlib import Path

from contained import RunFailed, run_contained

HERE = Path(__file__).resolve().parent

# Each rival's ways to write the job. `rivals/NAME_forms.py` explains them.
FORMS = {
    "ray": {"tree": ["driven", "nested"], "chain": ["driven", "nested"]},
    "dask": {"tree": ["driven"], "chain": ["driven", "nested"]},
    "celery": {"tree": ["nested"], "chain": ["nested"]},
}
PYTHON_FORMS = {"tree": ["nested", "keyed"], "chain": ["keyed"]}
SYSTEMS = [*FORMS, "allback", "allback-python"]


@dataclass
class Entry:
    """One row of the table."""

    system: str
    workload: str
    form: str
    # The tasks of a tree, or the hops of a chain.
    size: int
    expected_tasks: int
    command: list[str]
    rates: list[float] = field(default_factory=list)
    failures: int = 0

    def measure(self, timeout_s: float) -> None:
        label = f"{self.system} {self.workload} ({self.form})"
        try:
            report = json.loads(run_contained(self.command, HERE, timeout_s).splitlines()[-1])
            if report["verdict"] != "done" or report["tasks"] != self.expected_tasks:
                raise RunFailed(f"expected {self.expected_tasks} tasks done, got {report}")
        except RunFailed as error:
            self.failures += 1
            print(f"{label} FAILED: {error}", file=sys.stderr)
        else:
            self.rates.append(self.size / report["seconds"])
            print(f"{label}: {self.show(self.rates[-1])}", file=sys.stderr)

    def rate(self) -> float:
        return statistics.median(self.rates)

    def show(self, rate: float) -> str:
        return f"{rate:,.0f} /s" if self.workload == "tree" else f"{1000 / rate:.2f} ms a hop"


def main() -> int:
    args = parse_args()
    cores = sorted(os.sched_getaffinity(0))[: args.cores]
    if len(cores) < args.cores:
        sys.exit(f"only {len(cores)} cores are available: pass --cores {len(cores)}")
    try:
        run_contained(["true"], HERE, args.timeout)
    except RunFailed as error:
        sys.exit(f"nothing was run, since a run cannot be cut off from the network here: {error}")
    entries = list(plan(args))

    os.sched_setaffinity(0, cores)
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda number, _: sys.exit(128 + number))
    # In turns, so that a change in the machine's load touches all systems alike.
    for _ in range(args.runs):
        for entry in entries:
            entry.measure(args.timeout)

    versions = ", ".join(f"{name} {metadata.version(name)}" for name in FORMS)
    print(f"\n{args.cores} cores; runs of each: {args.runs}; {versions}")
    for workload in ("tree", "chain"):
        print_table([entry for entry in entries if entry.workload == workload])
    return 1 if any(entry.failures for entry in entries) else 0


def parse_args() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="compare/run",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--cores", type=int, default=16, help="every process is pinned to this many cores")
    add("--runs", type=int, default=3, help="runs of each row")
    add("--tasks", type=int, default=100_000, help="tasks in the rivals' tree")
    add("--depth", type=int, default=2_000, help="hops of the rivals' chain")
    add("--allback-tasks", type=int, default=10_000_000, help="tasks of allback's scatter")
    add("--allback-depth", type=int, default=50_000, help="hops of allback's chain")
    add("--python-tasks", type=int, default=2_000_000, help="tasks of allback's tree in Python")
    add("--allback", type=Path, help="the binary to use, instead of building one")
    add("--only", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="the systems to run")
    add("--timeout", type=float, default=600, help="seconds that one run may take")
    return parser.parse_args()


def plan(args: argparse.Namespace):
    for system in filter(args.only.__contains__, FORMS):
        for workload, size in (("tree", args.tasks), ("chain", args.depth)):
            for form in FORMS[system][workload]:
                command = [sys.executable, "-m", f"rivals.{system}_forms", f"{form}_{workload}"]
                yield Entry(system, workload, form, size, size, [*command, str(size)])
    if "allback" in args.only:
        bench = [str(args.allback.resolve() if args.allback else build_allback()), "bench"]
        tasks, depth = args.allback_tasks, args.allback_depth
        scatter = [*bench, "scatter", "--tasks", str(tasks), "--json"]
        chain = [*bench, "chain", "--depth", str(depth), "--json"]
        yield Entry("allback", "tree", "scatter", tasks, tasks, scatter)
        yield Entry("allback", "chain", "chain", depth, 2 * depth + 1, chain)
    if "allback-python" in args.only:
        install = [sys.executable, "-m", "pip", "install", "--quiet", HERE.parent / "python"]
        subprocess.run([*install, "--disable-pip-version-check"], check=True)
        for workload, size in (("tree", args.python_tasks), ("chain", args.depth)):
            for form in PYTHON_FORMS[workload]:
                command = [sys.executable, "allback_python.py", f"{form}_{workload}", str(size)]
                yield Entry("allback-python", workload, form, size, size, command)


def build_allback() -> Path:
    build = [
        "cargo",
        "build",
        "--release",
        "--bin",
        "allback",
        "--message-format=json-render-diagnostics",
    ]
    output = subprocess.run(build, cwd=HERE.parent, check=True, stdout=subprocess.PIPE).stdout
    paths = (json.loads(line).get("executable") for line in output.splitlines())
    return Path(next(filter(None, paths)))


def print_table(entries: list[Entry]) -> None:
    rivals = [entry.rate() for entry in entries if entry.rates and entry.system in FORMS]
    print(f"\n| {entries[0].workload} | size | median | every run | speed against the best rival |")
    print("|---|---|---|---|---|")
    for entry in entries:
        runs = ", ".join([*map(entry.show, entry.rates), *["failed"] * entry.failures])
        median = entry.show(entry.rate()) if entry.rates else ""
        ratio = f"{entry.rate() / max(rivals):.2f}" if entry.rates and rivals else ""
        print(f"| {entry.system}, {entry.form} | {entry.size:,} | {median} | {runs} | {ratio} |")


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
