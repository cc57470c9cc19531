#!/usr/bin/env python
"""A stored hash is noticed only if one method calls `hash` and stores just that, and never in a child or an own result.
Exit 1 while the bug shows, 0 if not, 2 if there is no scene. CONTROL=1 leaves out the trigger."""
import json, os, subprocess, sys, tempfile, textwrap
from pathlib import Path
# Each case: name, script's top, main block, the task's expression, shell. In <<trigger|control>>, CONTROL=1 takes the latter.
CASES = [
    ('slots', "from dataclasses import *\n@dataclass(frozen=True<<, slots=True|>>)\nclass T:\n    n: str\n    a: object = ()\n    _h: int = field(init=False)\n    def __post_init__(s): object.__setattr__(s, '_h', hash((s.n, s.a)))\n    def __hash__(s): return s._h\n    def __eq__(s, o): return (s.n, s.a) == (o.n, o.a)\n@allback.task\ndef u(cx): return T('x')", "print('SAME' if T('x') in {*allback.Client().submit(os.environ['JOB'], u).results()} else 'WRONG'); sys.exit()", '0', 'python main.py; python main.py'),
    ('helper', "class T:\n    def __init__(s, n, a=()): s.n, s.a = n, a; s._h = <<s.compute()|hash((n, a))>>\n    def compute(s): return hash((s.n, s.a))\n    def __hash__(s): return s._h\n    def __eq__(s, o): return (s.n, s.a) == (o.n, o.a)\n@allback.task\ndef u(cx): return T('x')", "print('SAME' if T('x') in {*allback.Client().submit(os.environ['JOB'], u).results()} else 'WRONG'); sys.exit()", '0', 'python main.py; python main.py'),
    ('mix', "class T:\n    def __init__(s, n, a=()): s.n, s.a = n, a; s._h = <<1000003 * hash(n) + hash(a)|hash((n, a))>>\n    def __hash__(s): return s._h\n    def __eq__(s, o): return (s.n, s.a) == (o.n, o.a)\n@allback.task\ndef u(cx): return T('x')", "print('SAME' if T('x') in {*allback.Client().submit(os.environ['JOB'], u).results()} else 'WRONG'); sys.exit()", '0', 'python main.py; python main.py'),
    ('none', "from dataclasses import *\n@dataclass(frozen=True<<, slots=True|>>)\nclass T:\n    n: str\n    a: object = ()\n    _h: int = field(init=False)\n    def __post_init__(s): object.__setattr__(s, '_h', hash((s.n, s.a)))\n    def __hash__(s): return s._h\n    def __eq__(s, o): return (s.n, s.a) == (o.n, o.a)", "A = [{T('x', None)}]", "T('x', None) in a[0]", ''),
    ('child', "class T:\n    def __init__(s, n, a=()): s.n, s.a = n, a; s._h = hash((<<type(s), |>>n, a))\n    def __hash__(s): return s._h\n    def __eq__(s, o): return (s.n, s.a) == (o.n, o.a)\n@allback.task\ndef u(cx): return T('x')", "print('SAME' if T('x') in {*allback.Client().submit(os.environ['JOB'], u).results()} else 'WRONG'); sys.exit()", '0', ''),
]
MAIN = """import allback, os, sys
from pathlib import Path
%s
@allback.task
def t(cx, *a): return repr(%s)
if __name__ == "__main__":
    A = ()
%s
    with allback.Client(data=os.environ.get("DATA", "").split()) as c:
        try: [got] = c.submit(os.environ["JOB"], t, *A).results()
        except allback.AllbackError as e: print("REFUSED", str(e)[-300:]); sys.exit()
    want = t(None, *A)
    print("SAME" if got == want else "WRONG", "script:", want, "job:", got)
"""
BAD = ('WRONG',)
import re
pick = lambda s: re.sub(r"<<(.*?)\|(.*?)>>", lambda m: m[1 + (os.environ.get("CONTROL") == "1")], s, flags=re.S)
env = dict(os.environ, PATH=os.path.dirname(sys.executable) + ":" + os.environ["PATH"], PYTHONDONTWRITEBYTECODE="1")
status = 0
with tempfile.TemporaryDirectory() as top:
    up = subprocess.Popen(["allback", "up", "--json", "--dir", top + "/.c", "--workers=1", "--slots=1", "--allow-programs"],
                          env=env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    try:
        env["ALLBACK_JOIN"] = json.loads(up.stdout.readline() or "{}").get("join") or sys.exit(2)
        for name, head, main, expr, sh in (map(pick, it) for it in CASES):
            (d := Path(top, name, "p")).mkdir(parents=True)
            (d / "main.py").write_text(MAIN % (head, expr, textwrap.indent(main, "    ")))
            out = subprocess.run(["bash", "-c", sh or "python main.py"], cwd=d, env=env | {"JOB": name}, stdout=subprocess.PIPE, text=True).stdout
            print(name, out, end="")
            if any(it in out for it in BAD): status = 1
            elif "SAME" not in out and "REFUSED" not in out: status = status or 2
    finally:
        up.terminate(); up.wait()
sys.exit(status)
