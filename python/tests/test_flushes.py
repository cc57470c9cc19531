"""A flush under a name from before a checkpoint is dropped only if its children are equal."""

import subprocess
import sys

import pytest

SCRIPT = """
import collections, dataclasses
import allback

@dataclasses.dataclass(frozen=True)
class Literal:
    name: str
    sign: bool

class Variable:
    pass

class Vertex:
    def __init__(self, name):
        self.name, self.neighbours = name, set()

def clauses(order):
    literal = lambda n: Literal(f"p{n // 2}", n % 2 == 0)
    if order > 0:
        literal = [literal(n) for n in range(70)].__getitem__
    return {frozenset(map(literal, (n, n * 7 % 70, n * 3 % 70))) for n in range(70)[::order]}

def graph(order, step=7):
    vertices = {n: Vertex(n) for n in range(50)[::order]}
    for n, vertex in vertices.items():
        vertex.neighbours |= {vertices[(n + 1) % 50], vertices[n * step % 50]}
    return set(vertices.values())

def term(names):
    variables = collections.defaultdict(Variable)
    return [variables[name] for name in names]

# Each is given 1 in the first run, and -1 in the next.
EQUAL = {
    "clauses": lambda cx, tables, order: clauses(order),
    "graph": lambda cx, tables, order: graph(order),
    "dict": lambda cx, tables, order: dict(list(enumerate(tables))[::order]),
    "put": lambda cx, tables, order: (cx.put(b"axioms"), tables),
    "variables": lambda cx, tables, order: term("xyxy"[::order]),
}
OTHERS = {
    "pair": lambda cx, tables, order: (1, 2)[::order],
    "text": lambda cx, tables, order: "ab"[::order],
    "edges": lambda cx, tables, order: graph(1, 10 + order),
    "ordered": lambda cx, tables, order: collections.OrderedDict.fromkeys("ab"[::order]),
    "tables": lambda cx, tables, order: tables[::order],
    "other-put": lambda cx, tables, order: cx.put(b"ab"[::order]),
    "other-variables": lambda cx, tables, order: term("xy" + "xy"[::order]),
}

@allback.task
def helper(cx, value):
    cx.add("helpers")

@allback.task
def search(cx, case, tables, order):
    cx.spawn(helper, (EQUAL | OTHERS)[case](cx, tables, order))
    try:
        cx.flush(0)
    except allback.AllbackError as error:
        assert "before a checkpoint" in str(error)
        cx.flush(1)
    if order > 0:
        cx.checkpoint(search, case, tables, -1)
        raise OSError("only this once")

def main(ship):
    with allback.LocalCluster(2, ship=ship, modules=[] if ship else ["cases"]) as cluster:
        tables = [cluster.put(b"a"), cluster.put(b"b")]
        jobs = {it: cluster.submit(it, search, it, tables, 1) for it in EQUAL | OTHERS}
        twice = [it for it, job in jobs.items() if job.wait().counters["helpers"] == 2]
    assert twice == list(OTHERS), twice
"""


@pytest.mark.parametrize("ship", [True, False])
def test_a_repeated_flush_is_told_by_its_values(tmp_path, ship):
    (tmp_path / "cases.py").write_text(SCRIPT)
    (tmp_path / "main.py").write_text(
        f"import cases\nif __name__ == '__main__': cases.main({ship})"
    )
    subprocess.run([sys.executable, "main.py"], check=True, timeout=120)
