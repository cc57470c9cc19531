# An exact sympy number is refused as a bound that would be rounded (python/src/output.rs). Needs
# sympy.
# Exit 1 while a case shows, 0 if none. CONTROL=1 leaves out each trigger. Arguments choose cases.
import os
import subprocess
import sys
import tempfile
from pathlib import Path
import allback
import sympy  # noqa: F401

CASES = {}
CASES["offers"] = (
    r"""
import allback, os, sys
from pathlib import Path
def run(t,*a,**k): return allback.Client(**k).run(t,*a).results

import sympy, numpy as np, fractions, decimal, mpmath
@allback.task
def solve(cx):
    for i,v in enumerate([sympy.Rational(1,2),sympy.Float(0.5),sympy.Float("0.5",30),sympy.oo,mpmath.mpf(.1),np.float32(.1),np.float16(.1),np.longdouble(.5),fractions.Fraction(1,2),decimal.Decimal("0.5"),decimal.Decimal("inf"),sympy.sqrt(2).evalf(),sympy.Float(0.5,5),sympy.sqrt(2).evalf(10)]):
        try: cx.offer_min(str(i),v)
        except ValueError as e: cx.emit(str(e))
if __name__ == "__main__": print(run(solve))
""",
    {},
    [["main.py"]],
    "[]",
    ("cx.offer_min(str(i),v)", "cx.offer_min(str(i),float(v))"),
)

bad = 0
with allback.LocalCluster(3) as c:
    env = {**os.environ, "ALLBACK_CREDENTIALS": str(c.dir / "credentials"), "ALLBACK_JOIN": c.join}
    for name, (main, files, runs, want, control) in CASES.items():
        if sys.argv[1:] and name not in sys.argv[1:]:
            continue
        if os.environ.get("CONTROL") == "1":
            assert control[0] in main
            main = main.replace(*control)
        with tempfile.TemporaryDirectory() as d:
            for file, text in {"main.py": main, **files}.items():
                Path(d, file).parent.mkdir(parents=True, exist_ok=True)
                Path(d, file).write_text(text)
            for words in runs:
                r = subprocess.run(
                    [sys.executable, *words], cwd=d, env=env, capture_output=True, text=True
                )
            got = r.stdout.strip() or r.stderr.strip()[-160:]
            print(name, "=>", "ok" if got == want else f"{got}   WANTED {want}")
            bad |= got != want
sys.exit(bad)
