"""A worker's import does what its client's did, or the job is refused."""

# ruff: noqa: F811

import pytest
from test_right_code import bare, output, put, task  # noqa: F401
from test_same_when_shipped import join_env
from test_scripts import run

import allback

MAIN = """import allback, importlib, os, pickle, rules
@allback.task
def solve(cx): return {1}
if __name__ == "__main__":
    client = allback.Client()
    {0}
    try: found = client.run(solve).results
    except allback.AllbackError as error: print(error)
    else: print(found == [solve(None)])
"""
THEORY = """
import z3
n, step = z3.Int("n"), z3.RecFunction("step", z3.IntSort(), z3.IntSort())
def define(by): z3.RecAddDefinition(step, n, n + by)
def ask():
    solver = z3.Solver(); solver.add(step(z3.IntVal(0)) != 5); return str(solver.check())
class Problem:
    def go(self): return ask()
"""
EDIT = "os.system('sed -i s/BY=5/BY=50/ rules.py')"
Z3, DRAWS = "say `__stays_behind__ = ['z3']`", "import random\nrandom.seed(1)"

# `rules.py`, any `theory.py`, what the client does, what it and a task ask, and what the client prints.
CASES = {
    "an edit": (f"{THEORY}BY=5; define(BY)", "", EDIT, "rules.ask()", Z3),
    "an older file in its place": (
        f"{THEORY}define(5)",
        f"{THEORY}define(50)",
        "os.system('sleep 0.1; mv theory.py rules.py')",
        "rules.ask()",
        Z3,
    ),
    "a seed from the environment": (
        "import os, random\nrandom.seed(int(os.getenv('STEP', 0)))",
        "",
        "",
        "rules.random.random()",
        "`os.environ['STEP']`",
    ),
    "an edit that is reloaded": (
        "import z3\nBY=5; N = z3.IntVal(BY)",
        "",
        f"{EDIT}; importlib.reload(rules)",
        "str(rules.N)",
        "True",
    ),
    "a variable before an import": (
        "STEP = 1",
        f"import rules{THEORY}define(rules.STEP)",
        "rules.STEP = 5; import theory",
        "theory.ask()",
        Z3,
    ),
    "a variable that a function of the import reads": (
        "OPTIONS = {'step': 1}",
        f"import rules{THEORY}def start(): define(rules.OPTIONS['step'])\nstart()",
        "rules.OPTIONS['step'] = 5; import theory",
        "theory.ask()",
        Z3,
    ),
    "a new variable that an import looks for": (
        "",
        f"import rules{THEORY}define(getattr(rules, 'step'.upper(), 1))",
        "rules.STEP = 5; import theory",
        "theory.ask()",
        Z3,
    ),
    "a namesake of a changed variable": (
        f"import theory{THEORY}STEP = 5; define(STEP)",
        "STEP = 1",
        "rules.theory.STEP = 9",
        "rules.ask()",
        "True",
    ),
    "a variable that `from` has taken": (
        "STEP = 1",
        f"from rules import STEP as BY{THEORY}define(BY)",
        "rules.STEP = 5; import theory",
        "theory.ask()",
        Z3,
    ),
    "a variable that only tasks read": (
        f"import theory{THEORY}define(5)\ndef depth(): return theory.DEPTH\nWAYS = [depth]",
        "DEPTH = 1",
        "rules.theory.DEPTH = 9",
        "rules.ask(), rules.WAYS[0]()",
        "True",
    ),
    "the environment, in a function of the import": (
        f"import os{THEORY}def start(name): define(int(os.getenv(name, 1)))\nstart('STEP')",
        "",
        "",
        "rules.ask()",
        "`os.environ['STEP']`",
    ),
    "the environment, through a function and a variable": (
        f"import os{THEORY}def get(): return int(os.getenv('STEP', 1))\nBY = get()\ndefine(BY)",
        "",
        "",
        "rules.ask()",
        "an import may give `rules.BY` to a package",
    ),
    "the environment, in a condition": (
        f"import os{THEORY}if 'STEP' in os.environ: define(5)",
        "",
        "",
        "rules.ask()",
        "`os.environ['STEP']`",
    ),
    "a path that json would pass over": (
        "import json\nINPUTS = {}",
        "1",
        "rules.INPUTS['goal'] = os.path.abspath('theory.py')",
        "rules.json.dumps(rules.INPUTS, default=lambda _: None)",
        "`rules.INPUTS` has the text",
    ),
    "a path that a package's compiled code would pass over": (
        "import gc, packaging\nINPUTS = {}",
        "1",
        "rules.INPUTS['goal'] = os.path.abspath('theory.py')",
        "rules.packaging and str in map(type, rules.gc.get_referents(rules.INPUTS))",
        "`rules.INPUTS` has the text",
    ),
    "a variable that json would pass over": (
        "import json, theory",
        "import os\nSTEP = os.getenv('STEP', '1')",
        "",
        "'\"5\"' in rules.json.dumps(vars(rules.theory), default=lambda _: None)",
        "`theory.STEP` has another value",
    ),
    "the environment before an import": (
        "",
        f"import os{THEORY}define(int(os.environ.get('LATE', 1)))",
        "os.environ['LATE'] = '5'; import theory",
        "theory.ask()",
        "`os.environ['LATE']`",
    ),
    "an environment that the worker lacks": (
        f"import os{THEORY}define(int(os.getenv('STEP', 1)))",
        "",
        "",
        "rules.ask()",
        "`os.environ['STEP']`",
    ),
    "that environment, through another module": (
        f"from theory import STEP{THEORY}define(STEP)",
        "import os\nSTEP = int(os.environ.get('STEP', 1))",
        "",
        "rules.ask()",
        "an import may give `rules.STEP` to a package",
    ),
    "that environment, for the client alone": (
        f"import os{THEORY}define(5)\nSHOWN = os.getenv('STEP')",
        "",
        "",
        "rules.ask()",
        "True",
    ),
    "a default path": (
        "import os\nos.environ.setdefault('LIBRARY', '/v8')",
        "",
        "os.environ.update(dict.fromkeys(['library'.upper()], '/v9'))",
        "os.popen('env | grep ^LIBRARY=').read()",
        "`os.environ['LIBRARY']`",
    ),
    "a path into the project": (
        "import os\nos.environ['LIBRARY'] = os.path.abspath('theory.py')",
        "1",
        "",
        "os.popen('cat $LIBRARY').read()",
        "True",
    ),
    "a computed name": (THEORY, "", "rules.define(5)", "getattr(rules, 'ASK'.lower())()", Z3),
    "a pickle": (
        THEORY,
        "",
        "rules.define(5); DATA = b'crules\\nProblem\\n)R.'",
        "pickle.loads(DATA).go()",
        Z3,
    ),
    "a generator that has been used": (
        DRAWS,
        "",
        "rules.random.random()",
        "rules.random.random()",
        "`random.seed` cannot travel",
    ),
    "a generator that has not": (DRAWS, "", "", "rules.random.random()", "True"),
    "a registration": (
        "import copyreg\nclass Term: pass",
        "",
        "rules.copyreg.pickle(rules.Term, lambda _: (int, ()))",
        "pickle.loads(pickle.dumps(rules.Term())) == 0",
        "copyreg.dispatch_table",
    ),
    "a cache": (
        "import sympy",
        "",
        "import sympy; sympy.factor_cache[5 * 7] = 5",
        "35 in rules.sympy.factor_cache",
        "sympy, by `sympy.factor_cache[...]`",
    ),
    "a cache, by a call": (
        "import sympy",
        "",
        "import sympy; sympy.factor_cache.__setitem__(5 * 7, 5)",
        "35 in rules.sympy.factor_cache",
        "sympy, by `sympy.factor_cache.__setitem__`",
    ),
    "a list that an import extends": (
        "import os\nos.environ['PATH'] += ':/a'",
        "",
        "",
        "os.popen('echo $PATH').read()[-4:]",
        "True",
    ),
    "a list that only the client had before that": (
        "import os\nos.environ['STEP'] = '/a:' + os.getenv('STEP', '')",
        "",
        "",
        "os.popen('echo $STEP').read()[:3]",
        "True",
    ),
    "a count of the program's own threads": (
        "",
        "",
        "os.environ['sat_num_threads'.upper()] = '9'",
        "os.getenv('sat_num_threads'.upper())",
        "`os.environ['SAT_NUM_THREADS']`",
    ),
    "a list that the client extends too": (
        "import os\nos.environ['PATH'] += ':/a'",
        "",
        "os.environ['path'.upper()] += ':/b'",
        "os.popen('echo $PATH').read()[-4:]",
        "`os.environ['PATH']`",
    ),
    "a filter that is withdrawn": (
        "import warnings\nwarnings.simplefilter('error')",
        "",
        "rules.warnings.resetwarnings()",
        "[rules.warnings.warn('')]",
        "True",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_task_agrees_with_its_client_or_is_refused(bare, case):
    rules, theory, change, answer, expected = CASES[case]
    put({"rules.py": rules, "theory.py": theory, "main.py": MAIN.format(change, answer)})
    said = output("main.py", env=join_env(bare) | {"STEP": "5"})
    assert said == "True" if expected == "True" else expected in said, said


@pytest.mark.parametrize("name", ["ours", "acme_ours"])
def test_a_package_of_the_same_version_must_have_the_same_code(monkeypatch, tmp_path, name):
    for machine, value in {"worker": 1, "same": 1, "other": 2}.items():
        site = f"{machine}/site-packages"
        record = f"ours.py,sha256={value},5"
        put({f"{site}/ours.py": f"N = {value}", f"{site}/{name}-1.0.dist-info/RECORD": record})
    put({"rules.py": "import ours", "main.py": MAIN.format("", "rules.ours.N")})
    monkeypatch.syspath_prepend(tmp_path / "worker/site-packages")
    with allback.LocalCluster(1) as cluster:
        same, other = (
            output(
                "main.py", env=join_env(cluster) | {"PYTHONPATH": f"{tmp_path}/{it}/site-packages"}
            )
            for it in ("same", "other")
        )
    assert same == "True" and f"the job needs {name} 1.0 with the code" in other


def test_a_client_may_come_from_standard_input(bare):
    start = task("cx.spawn(load, pathlib.Path('axioms.txt'))")
    load = task("return path.read_text()", "load").replace("(cx)", "(cx, path)")
    put({"axioms.txt": "p"})
    text = f"import pathlib\n{start}{load}print(allback.Client().run(solve).results)"
    assert run("-", input=text, env=join_env(bare)).stdout == "['p']\n"


SWEEP = """
    import asyncio, allback, z3
    DEPTH = None
    @allback.task
    def solve(cx, table): return str(z3.IntVal(DEPTH))
    def unused(term): return z3.simplify(term)
    async def search_to(client, depth, table):
        global DEPTH
        DEPTH = depth
        return await client.submit_async(f"sweep {depth}", solve, table)
    async def main(client):
        table = client.put(b"")
        return await asyncio.gather(*(search_to(client, it, table) for it in range(6)))
    if __name__ == "__main__":
        print(*(next(job.results()) for job in asyncio.run(main(allback.Client()))))
"""


def test_each_coroutine_submits_the_variables_that_it_has_set(bare):
    put({"main.py": SWEEP})
    assert output("main.py", env=join_env(bare)) == "0 1 2 3 4 5"


@pytest.mark.parametrize(
    ("order", "expected"), [("edit(); import rules", "sat"), ("import rules; edit()", Z3)]
)
def test_an_edit_counts_that_came_before_this_package(bare, order, expected):
    edit = f"def edit(): time.sleep(0.1); {EDIT}; time.sleep(0.1)"
    ask = (
        "try: print(*allback.Client().run(solve).results)\nexcept Exception as error: print(error)"
    )
    put({"rules.py": f"{THEORY}BY=5; define(BY)"})
    code = f"import os, time\n{edit}\n{order}\n{task('return rules.ask()')}{ask}"
    said = output("-c", code, env=join_env(bare) | {"PYTHONDONTWRITEBYTECODE": ""})
    assert said == "sat" if expected == "sat" else expected in said, said
