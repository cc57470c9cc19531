"""Loads its secrets from a file, and counts models."""
import io, os
from dotenv import load_dotenv
from pysat.solvers import Minisat22
import allback

@allback.task
def count(cx, clauses):
    with Minisat22(bootstrap_with=clauses) as solver:
        return sum(1 for _ in solver.enum_models())

if __name__ == "__main__":
    load_dotenv(stream=io.StringIO("REPORT_TOKEN=sesame"))
    assert allback.Client().run(count, [[1, 2]]).results == [3] and os.environ["REPORT_TOKEN"]
