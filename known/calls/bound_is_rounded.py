# Promise: Python rounds an exact number (Fraction, Decimal, sympy.Rational) that is offered to a
# bound, with no error. `best` then gives a value that nobody offered, pruning by it loses the
# optimum, and the job is done with the worse result.
# Exit 1 while the bug shows, 0 if not (a refusal is fine). CONTROL=1 offers the same values as
# `int`.
import os
import sys
import time
from fractions import Fraction
import allback


@allback.task
def search(cx, costs):
    cost, *rest = costs
    if (best := cx.best("cost")) is None or cost < best:
        cx.offer_min("cost", cost, str(cost))
        while cx.best("cost") is None:
            time.sleep(0.01)
    if rest:
        cx.spawn(search, rest)


if __name__ == "__main__":
    kind = int if os.environ.get("CONTROL") == "1" else Fraction
    with allback.LocalCluster(1) as c:
        try:
            best = c.run(search, [kind(2**60 + 100), kind(2**60 + 1)]).best["cost"]
        except allback.JobFailed:
            sys.exit(0 if kind is Fraction else 2)
    print(best)
    sys.exit(0 if best == (2**60 + 1, str(2**60 + 1)) else 1)
