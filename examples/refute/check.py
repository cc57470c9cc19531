"""Checks a refutation, and shares no code with the searches: `python check.py FILE.cnf PROOF`.

A line of the proof is a step: a variable, and the numbers of other lines. It refutes a set of
clauses if, with the variable true and then false, unit clauses lead to the empty one, or else the
next of those lines refutes what is left. Line 0 must refute the whole problem.
"""

import sys
from functools import cache
from pathlib import Path


def simplify(clauses, units):
    while units and frozenset() not in clauses:
        unit = min(units)
        clauses = frozenset(it - {-unit} for it in clauses if unit not in it)
        units = [literal for it in clauses if len(it) == 1 for literal in it]
    return clauses


def accepts(problem, proof):
    @cache
    def refutes(step, clauses):
        variable, *premises = proof[step]
        cases = [simplify(clauses, [literal]) for literal in [variable, -variable]]
        still_open = [case for case in cases if frozenset() not in case]
        return len(still_open) == len(premises) and all(map(refutes, premises, still_open))

    return refutes(0, frozenset(frozenset(clause[:-1]) for clause in problem))


def numbers(file):
    lines = Path(file).read_text().splitlines()
    return [list(map(int, line.split())) for line in lines if line and line[0] not in "cp"]


if __name__ == "__main__":
    problem, proof = map(numbers, sys.argv[1:])
    if not accepts(problem, proof):
        sys.exit("the proof is wrong")
    print(f"the proof of {len(proof)} steps is right")
