"""A script's task gives what a call of it gives in the script."""

# ruff: noqa: F811

import os
import sys

import pytest
from test_right_code import bare, client, output, put, task  # noqa: F401
from test_same_when_shipped import join_env

import allback

# Each has a task `look`. It prints whether the job agrees, by `compare()`.
START = """
import os, sys, allback
def compare():
    try: [got] = allback.Client().run(look).results
    except allback.AllbackError as error: got = str(error)
    print(got == look(None) or got)
"""
SCRIPTS = {
    "a set of terms that are deeper than the usual limit": """
import dataclasses, functools
@dataclasses.dataclass(frozen=True)
class Next: of: object
def number(n): return functools.reduce(lambda it, _: Next(it), range(n), 0)
@allback.task
def look(cx): return number(700) in KNOWN
if __name__ == "__main__":
    sys.setrecursionlimit(100_000)
    KNOWN = {number(700)}
    compare()
""",
    "a top that loads a pickle of its own class": """
import pickle
class Term: depth = 9
KNOWN = pickle.loads(b"c__main__\\nTerm\\n)R.")
@allback.task
def look(cx): return KNOWN.depth
if __name__ == "__main__":
    compare()
""",
    "a thread that outlasts the main block": """
import threading
os.environ["MODE"] = "exact"
@allback.task
def look(cx): return os.environ.get("MODE", "default")
if __name__ == "__main__":
    threading.Thread(target=lambda: threading.main_thread().join() or compare()).start()
""",
    "a function that goes to another Python by cloudpickle": """
import cloudpickle, subprocess
DEPTH = 1
def search(): return DEPTH
@allback.task
def look(cx):
    code = f"import pickle, sys; sys.path[:] = {sys.path}; print(pickle.load(sys.stdin.buffer)())"
    return subprocess.check_output([sys.executable, "-c", code], input=cloudpickle.dumps(search))
if __name__ == "__main__":
    DEPTH = 9
    compare()
""",
    "an object that goes to the client by cloudpickle": """
import cloudpickle, dataclasses, enum, pickle
class Sort(enum.Enum): INT = 1
@dataclasses.dataclass(frozen=True)
class Goal:
    sort: Sort
    def depth(self): return DEPTH
@allback.task
def look(cx): return cloudpickle.dumps(Goal(Sort.INT))
if __name__ == "__main__":
    DEPTH = 1
    [data] = allback.Client().run(look).results
    DEPTH = 2
    print((goal := pickle.loads(data)) == Goal(Sort.INT) and goal.depth() == 2)
""",
    "an object that goes to another Python by cloudpickle": """
import cloudpickle, subprocess
DEPTH = 1
class Search:
    def __call__(self): return DEPTH
@allback.task
def look(cx):
    code = f"import pickle, sys; sys.path[:] = {sys.path}; print(pickle.load(sys.stdin.buffer)())"
    return subprocess.check_output([sys.executable, "-c", code], input=cloudpickle.dumps(Search()))
if __name__ == "__main__":
    DEPTH = 9
    compare()
""",
    "an object that the client has given to cloudpickle": """
import cloudpickle, dataclasses
@dataclasses.dataclass(frozen=True)
class Term: n: int
@allback.task
def look(cx): return Term(1) in cloudpickle.loads(LEMMAS)
if __name__ == "__main__":
    LEMMAS = cloudpickle.dumps({Term(1)})
    compare()
""",
    "a top that reads a pickle of its own class": """
import pickle
class Term: n = 3
KNOWN = pickle.loads(b"c__main__\\nTerm\\n)R.")
@allback.task
def look(cx): return KNOWN.n
if __name__ == "__main__": compare()
""",
    "a path in two variables": """
import glob
def modules(): return sorted(glob.glob(os.path.dirname(os.path.abspath(__file__)) + "/*.py"))
TODO, SOLVED = modules(), set()
@allback.task
def look(cx): return sum(it in SOLVED for it in TODO)
if __name__ == "__main__":
    SOLVED.add(modules()[0])
    compare()
""",
    "a path in a changed variable and in an argument": """
from pathlib import Path
DEPTH = {Path(__file__).resolve(): 0}
@allback.task
def look(cx, path): return DEPTH.get(path)
if __name__ == "__main__":
    DEPTH[path := Path(__file__).resolve()] = 9
    print(allback.Client().run(look, path).results == [9])
""",
    "a flag that no code names": """
@allback.task
def look(cx): return globals()["strict".upper()] is True
if __name__ == "__main__":
    STRICT = True
    compare()
""",
    "an import that changes the folder": """
os.chdir(os.path.dirname(os.path.abspath(__file__)))
@allback.task
def look(cx): return os.listdir()
if __name__ == "__main__":
    os.chdir("stable")
    compare()
""",
    "a second name and a folder that is put first": """
import rules
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "stable"))
@allback.task
def look(cx):
    import backend, tactics
    return backend.DEPTH, tactics.NAME
if __name__ == "__main__":
    sys.modules["backend"] = rules
    sys.path.insert(0, os.path.abspath("pydev"))
    compare()
""",
    "a folder that is named like a debugger's": """
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "pydev"))
import tactics
@allback.task
def look(cx): return tactics.NAME
if __name__ == "__main__":
    tactics.NAME = "changed"
    compare()
""",
    "settings of packages": """
import decimal, string, numpy as np
@allback.task
def look(cx):
    import calendar
    third = str(decimal.Decimal(1) / 3)
    return third, string.digits, np.geterr(), calendar.EPOCH, os.environ.get("MODE")
if __name__ == "__main__":
    import calendar
    decimal.getcontext().prec, string.digits, calendar.EPOCH = 40, "01", 2000
    os.environ["MODE"] = "exact"
    np.seterr(all="raise")
    compare()
""",
    "a setting from the environment": """
import decimal
decimal.getcontext().prec = int(os.environ.get("DIGITS", 3))
@allback.task
def look(cx): return str(decimal.Decimal(1) / 3)
if __name__ == "__main__": compare()
""",
    "subclasses of compiled classes": """
import collections, decimal
class Recent(collections.OrderedDict):
    def __init__(self, size=2): self.size = size
    def __setitem__(self, key, value):
        super().__setitem__(key, value)
        if len(self) > self.size: self.popitem(last=False)
class Agenda(collections.deque):
    def __init__(self): super().__init__(["root"])
class Percent(decimal.Decimal):
    def __new__(cls, n): return super().__new__(cls, decimal.Decimal(n) / 100)
@allback.task
def look(cx): return [*LEMMAS], LEMMAS.size, [*AGENDA], str(SLACK)
if __name__ == "__main__":
    LEMMAS, AGENDA, SLACK = Recent(10), Agenda(), Percent(250)
    LEMMAS.update(dict.fromkeys(range(5)))
    compare()
""",
    "a typed view, a weak set and a package's constant": """
import array, math, weakref
class Rule: pass
@allback.task
def look(cx): return [*VIEW], len(ALL), math.nan in MISSING
if __name__ == "__main__":
    rules = [Rule(), Rule()]
    VIEW, ALL, MISSING = memoryview(array.array("i", [1000, -2])), weakref.WeakSet(rules), [math.nan]
    compare()
""",
    "a link": """
@allback.task
def look(cx): return sorted(it for it, _, _ in os.walk(".") if "cache" not in it), os.readlink("latest")
if __name__ == "__main__":
    os.symlink("stable", "latest")
    compare()
""",
}

TERMS = """
import sys, allback
class Term:
    def __init__(self, name): self.name, self._hash = name, hash(name)
    def __hash__(self): return self._hash
    def __eq__(self, other): return self.name == other.name
AXIOMS = {Term("refl")}
@allback.task
def goals(cx): cx.spawn(prove, Term("refl"))
@allback.task
def prove(cx, goal):
    assert sys.argv[1] != "park"
    return goal in AXIOMS
if __name__ == "__main__":
    client = allback.Client()
    if sys.argv[1] == "park":
        client.submit("terms", goals, on_failure="park").wait(60, check=False)
    else:
        if sys.argv[1] == "retry": client.job("terms").retry(goals)
        print(*client.job("terms").results())
"""


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_task_agrees_with_its_script(bare, name):
    put({"main.py": START + SCRIPTS[name]})
    put({"rules.py": "DEPTH = 1", "stable/tactics.py": "NAME = 1", "pydev/tactics.py": "NAME = 2"})
    assert output("main.py", env={**join_env(bare), "DIGITS": "40"}) == "True"


REFUSED = {
    "os.environ['MODE']": """
@allback.task
def look(cx): return os.environ.get("MODE", "default")
if __name__ == "__main__":
    os.environ.update(["MODE=exact".split("=")])
    compare()
""",
    "the job imports fast": """
@allback.task
def look(cx): return __import__("optional").fast is None
if __name__ == "__main__":
    sys.path.append(os.environ["PACKAGES"])
    compare()
""",
    "the same numbers": """
import numpy
@allback.task
def look(cx): return SEEDS.spawn(1)[0].spawn_key
if __name__ == "__main__":
    SEEDS = numpy.random.SeedSequence()
    compare()
""",
    "its own `__eq__`": """
class And(tuple):
    def __eq__(self, other): return self is other
@allback.task
def other(cx): pass
@allback.task
def look(cx): return cx and cx.spawn_once(And(), other)
if __name__ == "__main__": compare()
""",
    "keeps a hash": """
import functools
class Term:
    @functools.cached_property
    def _hash(self): return hash(type(self))
    def __hash__(self): return self._hash
@allback.task
def look(cx): return len(TERMS)
if __name__ == "__main__":
    TERMS = {Term()}
    compare()
""",
}


@pytest.mark.parametrize("cause", REFUSED)
def test_a_task_that_cannot_agree_with_its_script_says_why(bare, cause, tmp_path_factory):
    packages = tmp_path_factory.mktemp("outside") / "site-packages"
    put({"main.py": START + REFUSED[cause], packages / "fast.py": ""})
    put({"optional.py": "try: import fast\nexcept ImportError: fast = None"})
    assert cause in output("main.py", env={**join_env(bare), "PACKAGES": str(packages)})


def test_a_script_with_another_command_line_is_another_job(bare):
    script = """
        import sys, allback
        @allback.task
        def echo(cx): return sys.argv[1]
        if __name__ == "__main__":
            try: print(*allback.Client().submit("echo", echo).results())
            except allback.Refused: print("refused")
    """
    put({"main.py": script})
    assert [output("main.py", it, env=join_env(bare)) for it in "335"] == ["3", "3", "refused"]


def test_a_folder_that_is_shipped_hides_no_file_beside_the_code(bare):
    put({"project/problems/a.cnf": "", "solver/options.txt": ""})
    code = "import glob\n" + task("return sorted(glob.glob('**/*.*', recursive=True))")
    said = client(bare, code + "print(*client.run(solve).results)", "'../solver'", cwd="project")
    assert said == "['options.txt', 'problems/a.cnf']"


def test_an_unshipped_module_that_a_task_imports_is_compared():
    put({"settings.py": "import os\nDEPTH = os.environ.get('DEPTH', 'one')"})
    put({"work.py": task("import settings; return settings.DEPTH")})
    code = """
        import settings, work
        try: print(*client.run(work.solve).results)
        except allback.JobFailed as failure: print("module settings differ" in str(failure))
    """
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert client(cluster, code, ship=False) == "one"
        assert client(cluster, code, ship=False, env={"DEPTH": "nine"}) == "True"


def test_a_file_from_the_workers_future_is_no_edit(monkeypatch, tmp_path_factory):
    packages = tmp_path_factory.mktemp("clock") / "site-packages"
    behind = "import time\ntime.time_ns = lambda now=time.time_ns: now() - 10**13"
    put({packages / "sitecustomize.py": behind})
    put({"work.py": "import subprocess\n" + task("return subprocess.run('false').returncode")})
    monkeypatch.syspath_prepend(packages)
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        code = "import work; print(*client.run(work.solve).results)"
        assert client(cluster, code, ship=False) == "1"


def test_a_task_sees_its_childs_failure_though_its_worker_was_to_ignore_children():
    put({"work.py": "import subprocess\n" + task("return subprocess.run('false').returncode")})
    code = "import allback, work\nwith allback.LocalCluster(1) as it: print(*it.run(work.solve).results)"
    ignoring = "import os, signal, sys; signal.signal(signal.SIGCHLD, signal.SIG_IGN); os.execv(sys.executable, sys.argv[1:])"
    assert output("-c", ignoring, sys.executable, "-c", code) == "1"


def test_kept_hashes_suit_a_jobs_new_program(bare):
    put({"main.py": TERMS})
    env = {**join_env(bare), "PYTHONHASHSEED": "random"}
    said = [output("main.py", verb, env=env) for verb in ("park", "retry")]
    assert said == ["", "True"]


@pytest.mark.parametrize("kind", ["sort", "sort + '!'"])
def test_a_later_client_gives_no_result_the_hash_of_another(bare, kind):
    script = f"""
        import sys, allback
        class Term:
            def __init__(self, name, sort="int"):
                self.name, self.kind, self._hash = name, {kind}, hash((name, sort))
            def __hash__(self): return self._hash
            def __eq__(self, other): return (self._hash, self.name) == (other._hash, other.name)
        @allback.task
        def solve(cx): return {{Term("a", "bool")}}
        if __name__ == "__main__":
            client, name = allback.Client(), "sorts{len(kind)}"
            if not sys.argv[1:]: client.submit(name, solve).wait()
            else:
                try: print([*client.job(name).results()] == [{{Term("a", "bool")}}])
                except allback.AllbackError as error: print(error)
    """
    put({"main.py": script})
    env = {**join_env(bare), "PYTHONHASHSEED": "random"}
    output("main.py", env=env)
    said = output("main.py", "read", env=env)
    assert "`Term._hash` keeps a hash" in said


def test_a_placeholder_over_the_limit_on_files_kills_no_worker():
    put({"work.py": task("return 7"), "large.bin": ""})
    os.truncate("large.bin", 1 << 40)
    code = """
import resource, allback, work
resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 36, 1 << 36))
with allback.LocalCluster(1) as cluster:
    print(cluster.submit("job", work.solve).wait(30).requeued)
"""
    assert output("-c", code) == "0"


def test_a_run_keeps_no_argument_until_a_collection(bare):
    put({"work.py": "import allback\n@allback.task\ndef solve(cx, goal): pass"})
    code = """
        import gc, time, weakref, numpy, work
        gc.disable()
        goal = numpy.zeros(3)
        kept = weakref.ref(goal)
        client.run(work.solve, goal)
        del goal
        deadline = time.monotonic() + 5
        while kept() is not None and time.monotonic() < deadline: time.sleep(0.01)
        print(kept())
    """
    assert client(bare, code) == "None"


def test_a_run_whose_submission_raises_leaves_no_job(bare):
    put({"work.py": task("pass")})
    code = """
        import work
        usual, before = client._submit, len(client.jobs())
        def lose_the_answer(*args, **options):
            usual(*args, **options)
            raise allback.Unreachable("lost")
        client._submit = lose_the_answer
        try: client.run(work.solve)
        except allback.Unreachable: print(len(client.jobs()) - before)
    """
    assert client(bare, code) == "0"


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_child_of_multiprocessing_can_be_a_client(bare, method):
    script = f"""
        import dataclasses, multiprocessing, allback
        POWER = 1
        @dataclasses.dataclass
        class Number: value: int
        @allback.task
        def first(cx, n): cx.spawn(raised, n)
        @allback.task
        def raised(cx, n): return Number(n.value ** POWER)
        def ask(n):
            global POWER
            POWER = 2
            return allback.Client().run(first, Number(n)).results == [Number(n * n)]
        if __name__ == "__main__":
            with multiprocessing.get_context({method!r}).Pool(1) as pool: print(pool.map(ask, [2, 3]))
    """
    put({"main.py": script})
    assert output("main.py", env=join_env(bare)) == "[True, True]"


def test_a_new_program_has_what_the_jobs_arguments_need(bare):
    script = """
        import os, sys, allback
        class Tactic:
            def depth(self): return DEPTH
        def mode(): return os.getenv("MODE")
        @allback.task
        def solve(cx, tactic, how):
            assert sys.argv[1:]
            return tactic.depth(), how()
        if __name__ == "__main__":
            DEPTH, os.environ["MODE"], client = 9, "exact", allback.Client()
            if sys.argv[1:]: (job := client.job("needs")).retry(solve)
            else: job = client.submit("needs", solve, Tactic(), mode, on_failure="park")
            job.wait(check=False)
            print(*job.results(check=False))
    """
    put({"main.py": script})
    output("main.py", env=join_env(bare))
    assert output("main.py", "mended", env=join_env(bare)) == "(9, 'exact')"


def test_results_that_are_dropped_keep_no_threads(bare):
    code = """
        import pathlib, time
        def threads():
            try: return [it.read_text() for it in pathlib.Path("/proc/self/task").glob("*/comm")]
            except OSError: return threads()
        job = client.submit_json("silent", "unknown", None)
        results = job.results()
        while "results\\n" not in threads(): time.sleep(0.05)
        del results
        while "results\\n" in threads(): time.sleep(0.05)
        print(job.status().verdict)
    """
    assert client(bare, code) == "None"
