"""Proves that a set of clauses is contradictory. `docs/proof-search.md` goes through it.

python refute.py prove FILE.cnf [WORKERS]    prints a proof, which a local cluster finds
python refute.py plain FILE.cnf              the same on one core
"""

import hashlib
import sys
from pathlib import Path

import allback

# How many variables a goal looks at, and how many of the best it splits on.
TRIES, WAYS = 256, 2
PATIENCE_S = 1


def parse(text):
    """Reads the DIMACS format. The literal -3 says that variable 3 is false."""
    lines = [line.split() for line in text.splitlines() if line and line[0] not in "cp"]
    return [tuple(map(int, words[:-1])) for words in lines]


def assume(clauses, literals):
    """What is left once `literals` are true, and all that this forces. None is a contradiction."""
    while literals:
        false = {-literal for literal in literals}
        if false & literals:
            return None
        kept = filter(literals.isdisjoint, clauses)
        clauses = [
            it if false.isdisjoint(it) else tuple(n for n in it if n not in false) for it in kept
        ]
        literals = {it[0] for it in clauses if len(it) == 1}
    return clauses if all(clauses) else None


def rank(clauses, tries):
    """The variables to split on, the best first: those that shorten the most clauses either way."""
    before = set(clauses)

    def gain(literal):
        if (left := assume(clauses, {literal})) is None:
            return 1 << 50
        return 1 + sum(1 << max(24 - len(it), 0) for it in left if it not in before)

    variables = sorted({abs(literal) for clause in clauses for literal in clause})
    return sorted(variables[:tries], key=lambda it: -gain(it) * gain(-it))


def split(clauses, variable):
    """The premises of a split: each literal that is no contradiction yet, with what it leaves."""
    both = [(literal, assume(clauses, {literal})) for literal in [variable, -variable]]
    return [(literal, left) for literal, left in both if left is not None]


def statement(clauses):
    """Stands for the claim that these clauses contradict each other."""
    return hashlib.sha256(repr(clauses).encode()).digest()


@allback.task
def refute(cx, problem, path, detours, tries):
    """The goal of refuting what is left of `problem` once the literals of `path` are true."""
    if tries > 1:
        cx.limit(PATIENCE_S, refute.options(priority=-detours), problem, path, detours, tries // 2)
    clauses = assume(parse(bytes(cx.map(problem)).decode()), set(path))
    for cost, variable in enumerate(rank(clauses, tries)[:WAYS], detours):
        premises = [(literal, statement(left)) for literal, left in split(clauses, variable)]
        with cx.scope(conclude, statement(clauses), variable, [claim for _, claim in premises]):
            for literal, claim in premises:
                goal = refute.options(priority=-cost)
                cx.wait_as("premise", claim, goal, problem, [*path, literal], cost, TRIES)


@allback.task
def conclude(cx, proves, variable, premises):
    # A premise without a proof has cancelled the scope.
    if not cx.scope_was_cancelled():
        proofs = dict(cx.results())
        cx.emit((proves, cx.put(b"%d" % variable, references=[proofs[it] for it in premises])))
        # The goal is a scope too, and needs its other ways no more.
        cx.cancel_scope()


@allback.task
def start(cx, problem):
    with cx.scope(report):
        cx.wait_for("the whole problem", refute, problem, [], 0, TRIES)


@allback.task
def report(cx):
    return next((step for _, step in cx.results()), None)


def prove(text, workers=None):
    with allback.LocalCluster(workers and int(workers)) as cluster:
        job = cluster.submit("refute", start, cluster.put(text.encode()))
        print(job.wait().shared, file=sys.stderr)
        proof = next(job.results(), None) or sys.exit("no proof")
        return [(int(step.data), step.references) for step in cluster.read_nested(proof)]


def plain(text):
    """The same search on one core. It takes the best way only, and remembers its lemmas."""
    steps, lemmas = [], {}

    def step_for(clauses):
        if (claim := statement(clauses)) not in lemmas:
            variable = next(iter(rank(clauses, TRIES)), None) or sys.exit("no proof")
            lemmas[claim], premises = len(steps), []
            steps.append((variable, premises))
            premises += [step_for(left) for _, left in split(clauses, variable)]
        return lemmas[claim]

    step_for(parse(text))
    return steps


if __name__ == "__main__":
    _, mode, file, *workers = sys.argv
    search = {"prove": prove, "plain": plain}[mode]
    for variable, premises in search(Path(file).read_text(), *workers):
        print(variable, *premises)
