"""Each rule of `docs/programs.md`: a task finds what its client would, or fails and names the cause.

A case goes through every one of the `forms`, or says why it cannot.
"""

# ruff: noqa: F811

import os
import subprocess
import sys
import textwrap

import pytest
from forms import BY_NAME, COMMANDS, FORMS, MENDING, Forms, expect_answer, expect_error
from test_notebook_values import expect
from test_right_code import bare, client, output, put, task  # noqa: F401
from test_same_when_shipped import join_env
from test_scripts import run

import allback

TERM = """
class Term:
    def __init__(self, name): self.name, self.next, self.h = name, set(), hash(%s)
    def __hash__(self): return self.h
    def __eq__(self, other): return self.name == other.name
"""
CAUGHT = """
def caught(use):
    try: return use()
    except BaseException: return 0
"""
PLUGIN = """
import importlib.util, sys
N = 1
def f(): return N
if __name__ == "rules":
    spec = importlib.util.spec_from_file_location("again", __file__)
    sys.modules["plugin"] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(sys.modules["plugin"])
"""
FORGETFUL = """
import collections, numpy
class Counts(collections.defaultdict): n = 1
class Array(numpy.ndarray): n = 1
D, A = Counts(int), numpy.ones(2).view(Array)
"""

# A module, what the client then does, what it and a task ask, and the error if there must be one.
CASES = {
    "a setter": ("N = 1\ndef put(n):\n global N\n N = max(n, 1)", "rules.put(9)", "rules.N"),
    "an object": ("from fractions import *\nB = Fraction(1, 2)", "rules.B /= 3", "rules.B"),
    "a sentinel": ("N, S = 1, None", "rules.N, rules.S = 9, object()", "rules.N, not rules.S"),
    "a listed set": ("ALL = list(set('abcdefghijkl')), [*{'m', 'n', 'o', 'p'}]", "", "rules.ALL"),
    "hashes": ("", "", "hash('p'), hash(b'q'), [*set('abcdefghijkl')]"),
    "a thread's own": ("import threading\nL = threading.local()\nL.n = 5", "", "rules.L.n"),
    "a decimal context": (
        "import decimal\nC = decimal.getcontext()",
        "",
        "setattr(rules.C, 'prec', 50), rules.decimal.Decimal(7) ** 40",
    ),
    "constants": (
        "import collections\nT = collections.namedtuple('T', 'n')\nA, B, C = T(1), 'a b', (1, 2)",
        "held = [rules.A, rules.B, rules.C]",
        "held[0] is rules.A, held[1] is rules.B, held[2] is rules.C",
    ),
    "views": (
        "import numpy\nGRID = numpy.zeros((3, 3))",
        "own = rules.numpy.arange(6); back, column = own[::-2], rules.GRID[:, 1]",
        "own.fill(2), rules.GRID.fill(1), back.tolist(), column.tolist()",
    ),
    "a subclass": (
        "class Rule: pass\ndef count(): return len(Rule.__subclasses__())",
        "class Mine(rules.Rule): lock = __import__('threading').Lock()",
        "rules.count()",
    ),
    "a registered class": (
        "from collections.abc import *\nclass Clause: pass",
        "rules.Sequence.register(rules.Clause)",
        "isinstance(rules.Clause(), rules.Sequence)",
    ),
    "the order of a class": (
        "",
        "class A: b = []; a = 1",
        "[it for it in vars(A) if it.isalpha()]",
    ),
    "kept hashes in a cycle": (
        TERM % "name",
        "a, b = map(rules.Term, 'ab'); a.next.add(b); b.next.add(a)",
        "b in a.next, rules.Term('a') in b.next",
    ),
    "a hash that needs a later variable": (
        "ALL, SALT = set(), [1]\nclass K:\n def __hash__(s): return SALT[0]",
        "rules.SALT[0] = 2; rules.ALL.add(rules.K())",
        "[it in rules.ALL for it in rules.ALL]",
    ),
    "a lock": (
        "import threading\nclass E:\n def __init__(s): s.lock, s.n = threading.Lock(), 2\nIT = E()",
        "from rules import IT; IT.n = 3",
        "IT.lock.acquire(), IT.n, IT is rules.IT",
    ),
    "a queue": ("import queue\nQ = queue.Queue()", "rules.Q.put(4)", "rules.Q.get()"),
    "a log beside the code": (
        "import logging\nlogging.basicConfig(filename='run.log')\nLOG = logging.getLogger('it')",
        "rules.LOG.error('here')",
        "rules.LOG.error('there')",
    ),
    "bounded caches": (
        "from functools import *\nN = 1\n@lru_cache(2, True)\ndef f(a, b=0): return N",
        "rules.f(1), rules.f(2, b=1), rules.f(3.0); rules.N = 7",
        "rules.f(2, b=1), rules.f(3.0), rules.f(3), rules.f(1)",
    ),
    "a large table": (
        "TABLE = {n: [n, str(n)] for n in range(200_000)}",
        "last = rules.TABLE[199_999]",
        "len(rules.TABLE), last is rules.TABLE[199_999]",
    ),
    "a structure": (
        "from ctypes import *\nclass P(Structure): _fields_ = [('x', c_int * 2)]\nC = CDLL(None)\n__stays_behind__ = ['ctypes']",
        "",
        "rules.P((1, 2)).x[1], rules.C.abs(-1)",
    ),
    "a path": (
        "from pathlib import Path\nDATA = Path(__file__).resolve().with_name('data.txt')",
        "",
        "rules.DATA.read_text(), sorted(it.name for it in rules.Path().glob('*.txt'))",
    ),
    "a hand-made module": (
        "import sys, types\nIT = sys.modules['made'] = types.ModuleType('made')\nIT.N = 1",
        "rules.IT.N = 9",
        "rules.IT.N, __import__('made').N",
    ),
    "a stand-in for a module": (
        "import sys, types",
        "it = rules.sys.modules['colorsys'] = rules.types.ModuleType('colorsys'); it.ONE_THIRD = 9",
        "__import__('colorsys').ONE_THIRD",
    ),
    "a module under another name": (
        PLUGIN,
        "rules.sys.modules['plugin'].N = 9",
        "rules.sys.modules['plugin'].f()",
    ),
    "attributes that a base does not pickle": (
        FORGETFUL,
        "rules.D.n = rules.A.n = 9; rules.D['a'] += 1",
        "rules.D.n, rules.A.n, rules.D['a'], rules.D['b'], rules.A.tolist()",
    ),
    "what a pickle leaves out": (
        "class E:\n def __init__(s): s.f = lambda: 1\n def __getstate__(s): return {}\nIT = E()",
        "rules.IT.f = lambda: 9",
        "rules.IT.f()",
    ),
    "an object that is pickled by its name": (
        "class E:\n __slots__ = 'n'\n def __reduce__(s): return get, ()\ndef get(): return IT\nIT = E(); IT.n = 1",
        "rules.IT.n = 9",
        "rules.IT.n",
    ),
    "what the pickle of a subclass leaves out": (
        "import collections\nclass Q(collections.deque):\n def __reduce__(s): return Q, ()\nA, B = Q(), Q(); A.n = 1",
        "rules.A.n = 9; rules.B.append(9)",
        "rules.A.n, [*rules.B]",
    ),
    "what a package's pickle leaves out": (
        "import json\nE = json.JSONDecodeError('a', 'b', 0); E.n = [1]",
        "rules.E.n[0] = 9",
        "rules.E.n, rules.E.msg",
    ),
    "containers that a package holds too": (
        "import builtins, string, types\nbuiltins.A = A = {'n': [1]}\nstring.B = [1]; B = [string.B]\nstring.C = C = types.SimpleNamespace(n=1)",
        "rules.A['n'][0] = rules.B[0][0] = rules.C.n = 9",
        "rules.A, rules.B, rules.C.n, rules.A is rules.builtins.A, rules.string.B",
    ),
    "a package's own container": (
        "from mimetypes import suffix_map",
        "rules.suffix_map['.a'] = '.b'",
        "rules.suffix_map",
    ),
    "the class of a module": (
        "N = M = 1",
        "rules.M, rules.__class__ = 2, type('M', (type(rules),), {'N': property(lambda _: 9)})",
        "rules.N, rules.M, vars(rules)['N']",
    ),
    "variables that were put in builtins": (
        "import builtins\nclass A: pass\nbuiltins.N, builtins.IT = 1, A()\ndef f(): return N, IT.n, NEW",
        "rules.builtins.N = rules.builtins.IT.n = rules.builtins.NEW = 9",
        "rules.f()",
    ),
    "an object in place of a module": (
        "import sys\nclass M: N = 1\nsys.modules[__name__] = M()",
        "rules.N = 9",
        "__import__('rules').N",
    ),
    "attributes of a counter": (
        "import collections\nC = collections.Counter(); C._n = 1",
        "rules.C._n = 9",
        "rules.C._n",
    ),
    "an array that is locked": (
        "import numpy\nA = numpy.ones(2)",
        "rules.A.flags.writeable = False",
        "rules.A.flags.writeable",
    ),
    "a part of a package": ("", "import xml.dom.minidom", "xml.dom.minidom.Node.TEXT_NODE"),
    "a choice by the environment": (
        "import os\nA, B = object(), object()\nC = A if 'ALLBACK_SHIPPED' in os.environ else B\nD = os.environ.get('ALLBACK_SHIPPED')",
        "",
        "rules.C is rules.B, rules.D is None",
    ),
    "a number from the environment": (
        "import os\nN = len(os.environ.get('ALLBACK_SHIPPED', ''))",
        "",
        "rules.N + 1",
        "`rules.N` has another value at each import",
    ),
    "an opaque object": (
        "import queue\nGOALS = queue.SimpleQueue()",
        "rules.GOALS.put(9)",
        "rules.GOALS.qsize()",
        "`rules.__stays_behind__ = ['GOALS']`",
    ),
    "an error that is caught": (
        f"import time\nBEGAN = time.time(){CAUGHT}",
        "",
        "rules.caught(lambda: rules.BEGAN > 0)",
        "`rules.BEGAN` has another value",
    ),
    "an error in a forked child": (
        f"import os, time\nBEGAN = time.time(){CAUGHT}",
        "",
        "rules.os.fork() and rules.os.wait()[1] or rules.os._exit(rules.caught(lambda: 1 + (rules.BEGAN > 0)) or 1)",
        "`rules.BEGAN` has another value",
    ),
    "a long seed": (
        "import numpy\nALL = [numpy.random.default_rng(3**70)]",
        "rules.ALL[0].random()",
        "rules.ALL[0].random()",
        "`rules.ALL` has a numpy.Generator",
    ),
    "a restored state": (
        "import numpy\nG = numpy.random.RandomState()",
        "saved = rules.G.get_state(); rules.G.seed(0); rules.G.set_state(saved)",
        "rules.G.random()",
        "`rules.__stays_behind__ = ['G']`",
    ),
    "a deep change": (
        "T = None",
        "for n in range(50_000): rules.T = [rules.T]",
        "len(rules.T)",
        "`rules.T` cannot be copied",
    ),
}
NO_VARIABLES = {"a program that is named has no variable of its client's to lose": BY_NAME}
OWN_HASHES = {
    "only a job that its client has begun with variables has that one's hashes": [
        *BY_NAME,
        *MENDING,
    ]
}
OWN_ENVIRONMENT = {"a program that is named has the worker's environment and packages": BY_NAME}
NO_DATA = {"the command has no `data`": COMMANDS}
NOT_WHOLE = {"a folder that is named travels whole": ["command folder"]}
WITHOUT = {
    "a listed set": OWN_HASHES,
    "hashes": OWN_HASHES,
    "kept hashes in a cycle": {"a running job keeps its hashes, and refuses these": ["retry"]},
    "a choice by the environment": OWN_ENVIRONMENT,
}


@pytest.fixture(scope="module")
def forms(tmp_path_factory):
    # A job that fails mostly waits between its tries, so each form has a slot.
    with allback.LocalCluster(1, slots=len(FORMS)) as cluster:
        yield Forms(cluster, tmp_path_factory.mktemp("forms"))


@pytest.mark.parametrize("case", CASES)
def test_a_variable_has_its_value_or_is_named(forms, case):
    rules, change, answer, *error = CASES[case]
    put({"rules.py": rules, "data.txt": "data"})
    without, env = NO_VARIABLES if error else WITHOUT.get(case, {}), {"PYTHONHASHSEED": "random"}
    said = forms.ask(
        f"[{answer}]", change, top="import rules", without=without, is_compared=not error, env=env
    )
    expect_error(said, *error) if error else expect_answer(said, "True")


def test_a_change_to_a_hand_made_module_is_refused_without_shipping():
    put({"work.py": f"{CASES['a hand-made module'][0]}\n{task('return IT.N')}"})
    code = """
        import work
        for work.IT.N in 1, 9:
            try: print(*client.run(work.solve).results)
            except allback.AllbackError as error: print("`made.N` differs" in str(error))
    """
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        assert client(cluster, code, ship=False).split() == ["1", "True"]


def test_what_a_test_patches_reaches_its_job(bare):
    test = """
        import allback, work
        def test_depth(monkeypatch):
            monkeypatch.setattr(work, "DEPTH", 9)
            assert allback.Client().run(work.solve).results == [9]
    """
    put({"work.py": "DEPTH = 1\n" + task("return DEPTH"), "test_work.py": test})
    assert "1 passed" in run("-m", "pytest", "test_work.py", env=join_env(bare)).stdout


@pytest.mark.parametrize(
    ("hashed", "ship", "expected"),
    [
        ("name", True, "True True"),
        ("name", False, "`Term.h` keeps a hash"),
        ("name) ^ (1", True, "True True"),
        ("(type(self), name)", True, "`Term.h` keeps a hash"),
    ],
)
def test_an_argument_that_keeps_its_hash_is_found_or_refused(hashed, ship, expected):
    solve = task("return Term('p') in given, {Term('q')}").replace("cx", "cx, given")
    put({"work.py": TERM % hashed + solve})
    code = """
        from work import *
        try: [(found, made)] = client.run(solve, {Term("p")}).results
        except allback.AllbackError as error: print(error)
        else: print(found, Term("q") in made)
    """
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        expect(client(cluster, code, ship, env={"PYTHONHASHSEED": "random"}), expected)


def ask(cluster, answer, start="", **options):
    """What a notebook's task gives, or its error."""
    code = f"import glob, os, pathlib, subprocess, sys\n{CAUGHT}{start}\n{task(f'return {answer}')}"
    code += "try: print(*client.run(solve).results)\n"
    code += "except allback.AllbackError as error: print(error)"
    return client(cluster, code, **options)


def ask_all(forms, answer, change="", **options):
    return forms.ask(
        answer, change, top=f"import glob, os, pathlib, subprocess, sys{CAUGHT}", **options
    )


@pytest.mark.parametrize(
    "command", ["echo N = 2 >rules.py", "sed -i s/1/2/ rules.py", "rm rules.py", "touch new.py"]
)
def test_a_task_fails_whose_child_changes_its_files(forms, command):
    put({"rules.py": "N = 1"})
    said = ask_all(forms, f"os.system({command!r})")
    expect_error(said, "was written or deleted while the task ran, but a job's files are read-only")


@pytest.mark.parametrize(
    "copy",
    [
        "shutil.copy('base/a', to)",
        "os.system(f'cp -a base/. {to}')",
        "os.system(f'tar -cC base . | tar -xC {to}')",
        "shutil.copy2(pathlib.Path('base/a').resolve(), to)",
        "shutil.copytree('base', to, dirs_exist_ok=True)",
        "shutil.copymode('base/a', os.open(shutil.copyfile('base/a', to + '/a'), 0))",
    ],
)
def test_what_a_task_makes_of_its_files_can_be_written(forms, copy):
    put({"base/a": "1"})
    # Root could write whatever the modes are.
    change = f"""import shutil, tempfile
def use(to):
    {copy}
    status = os.system(f'echo 2 >>{{to}}/a && touch {{to}}/b')
    return status, [os.stat(it).st_mode & 0o200 for it in (to, to + "/a")], open(to + "/a").read()"""
    expect_answer(ask_all(forms, "use(tempfile.mkdtemp())", change), "(0, [128, 128], '12\\n')")


@pytest.mark.parametrize(
    "write",
    [
        "open('parsetab.py', 'w')",
        "open('rules.py', 'r+')",
        "pathlib.Path('cache').absolute().touch()",
        "os.makedirs('cache/inner', exist_ok=True)",
        "tempfile.TemporaryFile(dir='.')",
        "os.replace('rules.py', 'other.py')",
        "os.remove('rules.py')",
        "os.symlink('rules.py', 'other.py')",
        "shutil.rmtree('base')",
    ],
)
def test_a_library_can_do_without_writing_beside_the_code(forms, write):
    put({"rules.py": "N = 1", "base/a": ""})
    start = f"""
import shutil, tempfile
def attempt():
    with tempfile.TemporaryDirectory() as own: os.makedirs(own + "/base/a")
    try: os.mkdir("base")
    except FileExistsError: pass
    try: {write}
    except PermissionError: return os.access(".", os.W_OK), os.access("rules.py", os.R_OK)
"""
    answer = "attempt(), sorted(glob.glob('**', recursive=True)), open('rules.py').read()"
    names = ["base", "base/a", "job.py", "main.py", "rules.py"]
    expect_answer(ask_all(forms, answer, start), f"((False, True), {names}, 'N = 1')")


def test_a_task_that_writes_among_its_files_is_told_why_it_cannot(forms):
    expect_error(
        ask_all(forms, "open('out.txt', 'w').write('lost')"), "a job's files are read-only"
    )


@pytest.mark.parametrize(
    "read",
    [
        "__import__('runpy').run_path(rules.__file__)['N']",
        "int(subprocess.check_output([sys.executable, '-c', 'import rules; print(rules.N)'], env={}))",
    ],
)
def test_an_edit_after_submit_is_not_seen_however_its_file_is_read(forms, tmp_path, read):
    put({"rules.py": "N = 1"})
    edit = f"os.system('echo N = 1000 >{tmp_path}/rules.py')"
    before = "pathlib.Path('rules.py').write_text('N = 1')"
    expect_answer(ask_all(forms, f"{edit}, {read}", "import rules", before=before), "(0, 1)")


def test_secrets_and_clusters_do_not_travel(bare, forms):
    key = "-----BEGIN OPENSSH PRIVATE KEY-----\nAAAA\n"
    put({".env": "", "deploy/id": key, "deploy/notes": "", "env/pyvenv.cfg": "", "data.txt": ""})
    put({"bank/lock": "", "bank/end-of-log": "", "worker/lock": "", "worker/disk-1.v2": ""})
    os.symlink(bare.dir, "cluster")
    os.symlink(bare.dir / "credentials/operator", "credentials")
    # A placeholder has the sticky bit.
    answer = "sorted(subprocess.getoutput('find . -perm -1000 -prune -o -type f -print').split())"
    expect_answer(
        ask_all(forms, answer), "['./data.txt', './deploy/notes', './job.py', './main.py']"
    )


def put_what_stays_behind():
    put({".rc": "1", ".lemmas/a": "", "target/CACHEDIR.TAG": "", "target/solver": "", ".run": ""})
    put({os.fsdecode(b"caf\xe9.cnf"): "p", "src/rules.py": ""})
    os.chmod(".run", 0o755)


def test_the_names_of_what_stays_behind_are_as_in_the_client(forms):
    put_what_stays_behind()
    looks = """[
        [test(it) for it in (".rc", ".lemmas", "target", ".none") for test in
            (os.path.exists, os.path.lexists, os.path.isfile, os.path.isdir, os.path.islink)],
        [os.access(it, os.X_OK) for it in (".rc", ".run", ".none")],
        sorted((it.name, it.is_file(), it.is_dir(), it.is_symlink()) for it in os.scandir()),
        sorted(it.name for it in pathlib.Path().glob("*") if it.is_file()),
        [open(it).read() for it in glob.glob("*.cnf")],
        pathlib.Path("target/solver").resolve().name,
        [os.path.getsize(".rc"), os.access(".rc", os.R_OK)],
        sorted(it.stat().st_size for it in os.scandir() if it.is_file()),
        [test(f"target/{it}") for it in ("solver", "none") for test in
            (os.path.exists, os.path.lexists, lambda it: os.access(it, os.F_OK))],
        os.stat("target/solver", dir_fd=os.open(".", 0)).st_size,
    ]"""
    expect_answer(ask_all(forms, " ".join(looks.split()), is_compared=True), "True")
    expect_answer(ask_all(forms, "os.path.exists('../.none')", cwd="src"), "False")
    answer = "os.listdir('.lemmas'), open('.rc').read()"
    expect_answer(ask_all(forms, answer, data=[".lemmas", ".rc"], without=NO_DATA), "(['a'], '1')")


@pytest.mark.parametrize(
    "look",
    [
        "open('.rc')",
        "subprocess.run('./.run')",
        "glob.glob('.lemmas/*')",
        "(os.chdir('target'), os.listdir())",
        "[*os.walk('.')]",
        "[*pathlib.Path().rglob('solver')]",
    ],
)
def test_a_look_into_what_stays_behind_fails_and_names_it(forms, look):
    put_what_stays_behind()
    expect_error(ask_all(forms, f"bool(caught(lambda: {look}))"), "has not travelled")


def test_a_hidden_file_above_the_code_is_not_taken_for_missing(forms):
    put_what_stays_behind()
    expect_answer(ask_all(forms, "os.path.isfile('../.rc')", cwd="src"), "True")
    expect_error(
        ask_all(forms, "caught(lambda: open('../.rc'))", cwd="src"), ".rc has not travelled"
    )


def test_a_module_with_tasks_is_imported_only_where_it_is_needed(forms):
    rules = "ALL = []\ndef cuts():\n import plugin\n return plugin.cut"
    plugin = f"import rules\nrules.ALL.append('cut')\n{task('return rules.ALL', 'cut')}"
    put({"rules.py": rules, "plugin.py": plugin})
    without = {"a folder's program is each file that has a task": ["command folder"]}
    expect_answer(ask_all(forms, "rules.ALL", "import rules", without=without), "[]")


@pytest.mark.parametrize("spawn", ["cut.options(slots=2)", "relay.options(slots=2), cut"])
def test_a_process_imports_the_module_of_a_task_that_is_new_to_it(spawn):
    # A task of two slots gets another process than its parent's, so this needs a cluster of its own.
    put({"plugin.py": task("return 7", "cut")})
    start = f"def go(cx):\n from plugin import cut\n cx.spawn({spawn})\n"
    start += task("cx.spawn(it)", "relay").replace("(cx)", "(cx, it)")
    with allback.LocalCluster(1, slots=2) as cluster:
        assert ask(cluster, "go(cx)", start) == "7"


@pytest.fixture(params=[True, False], ids=["home", "large"])
def home_or_large(request, tmp_path):
    """Fills the folder, and gives the client's environment."""
    put({"rules.py": "N = 1", "pack/__init__.py": "", "pack/n.txt": "2"})
    put({"diary.txt": "3", "problems/a.cnf": "4"})
    with open("large", "wb") as file:
        file.truncate(0 if request.param else 1 << 40)
    return {"HOME": str(tmp_path)} if request.param else {}


def test_the_code_and_data_of_a_home_or_a_large_folder_travel(forms, home_or_large):
    code, env = "__import__('rules').N, open('pack/n.txt').read()", home_or_large
    expect_answer(ask_all(forms, code, env=env, without=NOT_WHOLE), "(1, '2')")
    said = ask_all(forms, "glob.glob('problems/*')", data=["problems"], env=env, without=NO_DATA)
    expect_answer(said, "['problems/a.cnf']")


@pytest.mark.parametrize(
    "look", ["open('diary.txt')", "glob.glob('problems/*')", "os.system('cat diary.txt')"]
)
def test_nothing_else_of_such_a_folder_travels(forms, home_or_large, look):
    said = ask_all(forms, f"caught(lambda: {look})", env=home_or_large, without=NOT_WHOLE)
    expect_error(said, "has not travelled")


def test_the_folder_of_a_command_does_not_travel(forms):
    start = f"BIN = {os.path.dirname(sys.executable)!r}; sys.path.insert(0, BIN)"
    look = "os.system('ls ' + os.getcwd().split('/files/')[0] + '/files' + BIN)"
    expect_error(ask_all(forms, look, start), "has not travelled")


def test_data_past_the_limit_is_refused(forms):
    with open("large", "wb") as file:
        file.truncate(2 << 30)
    said = ask_all(forms, "1", data=["large"], without=NO_DATA)
    expect_error(said, "large, the program is over 1024 MiB")


def test_a_folder_above_the_code_is_not_taken_for_empty(forms):
    put({"data/a.cnf": "", "src/rules.py": ""})
    answer = "glob.glob('../data/*')"
    expect_error(ask_all(forms, answer, cwd="src"), "has not travelled")
    said = ask_all(forms, answer, cwd="src", data=["../data"], without=NO_DATA)
    expect_answer(said, "['../data/a.cnf']")


def test_a_path_in_a_result_is_the_clients(forms):
    put({"lib/rules.txt": ""})
    answer = "pathlib.Path('lib/rules.txt').absolute(), os.path.abspath('lib')"
    expect_answer(ask_all(forms, answer, is_compared=True), "True")


def test_a_child_gets_a_function_with_its_variables(forms):
    change = """import cloudpickle
def work(): return DEPTH
def in_child():
    code = 'import pickle, sys; print(pickle.load(sys.stdin.buffer)())'
    return int(subprocess.check_output([sys.executable, '-c', code], input=cloudpickle.dumps(work)))
def set_up():
    global DEPTH
    DEPTH = 9
DEPTH = 1"""
    without = {"a module's function goes by name, and `test_programs.py` has its set-up": BY_NAME}
    expect_answer(ask_all(forms, "set_up() or in_child()", change, without=without), "9")


def test_the_settings_of_the_callers_thread_travel(forms):
    change = "import decimal\ndecimal.getcontext().prec = 50"
    expect_answer(ask_all(forms, "len(str(decimal.Decimal(2).sqrt()))", change), "51")


def test_a_variable_that_no_code_names_does_not_travel(forms):
    look = "os.system('grep -q hunter$((1 + 1)) ' + os.getcwd().split('/files/')[0] + '/files/.allback-plan')"
    start = "PASSWORD = 'hunter' + str(2)"
    for rest, answer in (7, "(256, 7)"), ("len(PASSWORD)", "(0, 7)"):
        expect_answer(ask_all(forms, f"{look}, {rest}", start, without=NO_VARIABLES), answer)


@pytest.mark.parametrize(
    "start", ["import pluggy\ndef USE(): return pluggy", "USE = lambda: __import__('pluggy')"]
)
def test_a_worker_with_another_version_of_a_package_names_both(forms, start):
    put({"site-packages/pluggy-0.0.1.dist-info/RECORD": ""})
    start = f"sys.path.insert(0, 'site-packages')\n{start}"
    said = ask_all(forms, "bool(caught(USE))", start, without=OWN_ENVIRONMENT)
    expect_error(said, "the job needs pluggy 0.0.1, and this worker has pluggy 1.")
    without = OWN_ENVIRONMENT | {
        "a running job's tasks may have been given any function": ["retry"]
    }
    expect_answer(ask_all(forms, "7", start, without=without), "7")


def test_a_task_does_not_go_on_without_a_package_that_its_client_has(forms):
    put({"site-packages/fast.py": "N = 9"})
    put({"rules.py": "def f():\n try: import fast\n except ImportError: return 0\n return fast.N"})
    expect_answer(ask_all(forms, "rules.f()", "import rules"), "0")
    start = "import rules; sys.path.append('site-packages')"
    said = ask_all(forms, "caught(rules.f)", start, without=OWN_ENVIRONMENT)
    expect_error(said, "the job imports fast, which the client has and this worker lacks")


def test_a_job_has_its_clients_optimization(forms):
    put({"rules.py": "def f():\n assert False\n return __debug__"})
    env = {"PYTHONOPTIMIZE": "1"}
    said = ask_all(forms, "rules.f()", "import rules", env=env, without=OWN_ENVIRONMENT)
    expect_answer(said, "False")
    code = f"import rules\n{task('return rules.f()')}print(*allback.Client().run(solve).results)"
    assert output("-Oc", code, env=join_env(forms.cluster)) == "False"


def test_a_script_that_runs_again_gets_its_job_unless_a_variable_differs(bare):
    main = """
        import allback, sys, time
        BEGAN, DEPTH = time.time(), sys.argv[1]
        @allback.task
        def solve(cx): return DEPTH
        if __name__ == "__main__":
            print(BEGAN, file=open("runs.log", "a"))
            try: print(*allback.Client().submit("rerun", solve).results())
            except allback.Refused: print("refused")
    """
    put({"main.py": main})
    assert [output("main.py", it, env=join_env(bare)) for it in "112"] == ["1", "1", "refused"]


def test_the_client_imports_its_modules_anew_only_after_a_change(bare, tmp_path):
    note = (
        f"import os\nif 'ALLBACK_SHIPPED' not in os.environ: open('{tmp_path}/.n', 'a').write('x')"
    )
    put({"work.py": f"{note}\n{task('return 1')}"})
    code = """
        import work
        for edit in "", "", "# Edited.":
            open("work.py", "a").write(edit)
            client.run(work.solve)
            print(len(open(".n").read()))
    """
    assert client(bare, code).split() == ["2", "2", "3"]


def test_the_command_ships_what_lies_beside_a_file(bare, tmp_path):
    solve = f"""
        import sys; sys.path.insert(0, "{tmp_path}/app")
        import allback, pathlib, parts.a
        @allback.task
        def solve(cx): return int(pathlib.Path(parts.a.__file__).with_name("n.txt").read_text())
    """
    put({"app/solve.py": textwrap.dedent(solve), "app/parts/a.py": "", "app/parts/n.txt": "7"})
    words = ["-m", "allback", "submit", "beside", "solve", "--program=app/solve.py", "--wait"]
    assert subprocess.check_output([sys.executable, *words], env=join_env(bare)).startswith(b"7\n")
