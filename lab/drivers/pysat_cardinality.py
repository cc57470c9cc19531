"""Finds the smallest vertex cover."""
import networkx as nx
from pysat.card import CardEnc
from pysat.formula import CNF, IDPool
from pysat.solvers import Glucose4
import allback

@allback.task
def attempt(cx, cnf, size):
    bound = CardEnc.atmost(list(range(1, 11)), size, top_id=cnf.nv)
    with Glucose4(bootstrap_with=cnf.clauses + bound.clauses) as solver:
        if solver.solve():
            cx.offer_min("size", size)

@allback.task
def start(cx, cnf):
    for size in range(4, 9):
        cx.spawn(attempt, cnf, size)

if __name__ == "__main__":
    pool, cnf = IDPool(), CNF()
    for a, b in nx.petersen_graph().edges:
        cnf.append([pool.id(a), pool.id(b)])
    with Glucose4(bootstrap_with=cnf) as quick:
        assert quick.solve()
    assert allback.Client().run(start, cnf).best["size"].value == 6
