"""Every way to give a job its Python, in one table. `test_contract.py` puts each of its cases through all of them."""

import json
import os
import textwrap
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from test_right_code import output, put
from test_same_when_shipped import join_env

import allback
from allback._local import COMMAND

# How each starts the job `name`. One that mends is given a job whose `solve` only waits for that.
WITH_VARIABLES = {
    "notebook": "client.submit(name, solve)",
    "submit": "client.submit(name, solve)",
    "asyncio": "asyncio.run(client.submit_async(name, solve))",
    "retry": "client.resume(WAITING, name=name).retry(solve)",
}
PROGRAMS = {
    "Program": "client.submit(name, program.solve)",
    "Program resume": "client.resume(WAITING, name=name, program=program.solve)",
}
COMMANDS = {
    "command": "command('submit', name, 'solve', '--program=job.py')",
    "command folder": "command('submit', name, 'solve', '--program=.')",
    "command retry": "client.resume(WAITING, name=name), command('retry', name, '--program=job.py')",
}
FORMS = WITH_VARIABLES | PROGRAMS | COMMANDS
BY_NAME = [*PROGRAMS, *COMMANDS]
MENDING = [it for it in FORMS if "WAITING" in FORMS[it]]

WAITS = """
import allback, time
@allback.task
def solve(cx): time.sleep(0.02); cx.spawn(solve)
"""
# The task is marked in another way than in `job.py`, so that a folder's program is only that file.
TASK = """
def answer(): return {answer}
@{package}.task
def solve(cx): return answer()
"""
DRIVER = """
import asyncio, json, subprocess
client, program, WAITING, said = ab.Client(data={data!r}), ab.Program("job.py"), {waiting!r}, {{}}
def command(*words):
    subprocess.run([{command!r}, *words], check=True, stdout=subprocess.DEVNULL)
for form, start in (starts := {{{starts}}}).items():
    {before}
    try: start({prefix!r} + form), {after}
    except ab.AllbackError as error: said[form] = error
for form in starts.keys() - said:
    try: [said[form]] = client.job({prefix!r} + form).results()
    except ab.AllbackError as error: said[form] = error
{own}
print(json.dumps({{form: str(it if isinstance(it, ab.AllbackError) else {shown}) for form, it in said.items()}}))
"""


class Forms:
    """Runs a case through them, on one cluster."""

    def __init__(self, cluster: allback.LocalCluster, folder: Path) -> None:
        self.cluster, self.waiting = cluster, str(folder / "waiting")
        put({folder / "stub/job.py": WAITS})
        job = cluster.submit("waiting", allback.Program(folder / "stub/job.py").solve)
        cluster.suspend(job.name, self.waiting, grace=0)
        job.delete()

    def ask(
        self,
        answer: str,
        change: str = "",
        *,
        top: str = "",
        without: Mapping[str, Collection[str]] = {},
        is_compared: bool = False,
        before: str = "",
        data: Sequence[str] = (),
        cwd: str = ".",
        env: Mapping[str, str] = {},
    ) -> dict[str, str]:
        """What a task gives in each form, or its error. If that `is_compared`, whether the client gives the same.

        A client has `top` and then makes a `change`. A program that is named by its file does both as it is imported.
        The forms that a case is `without` are listed by the reason. The jobs run side by side, unless something
        must be done `before` each.
        """
        forms = [it for it in FORMS if not any(it in left for left in without.values())]
        prefix = os.urandom(4).hex()

        def driver(forms: list[str]) -> str:
            return DRIVER.format(
                data=data,
                waiting=self.waiting,
                command=str(COMMAND),
                starts=", ".join(f"{it!r}: lambda name: ({FORMS[it]})" for it in forms),
                before=before,
                after=f"client.job({prefix!r} + form).wait(check=False)" * bool(before),
                prefix=prefix,
                own="own = answer()" * is_compared,
                shown="it == own" if is_compared else "it",
            )

        start, task = f"import allback as ab\n{top}\n", TASK.format(answer=answer, package="ab")
        main = textwrap.indent(change + driver([it for it in forms if it != "notebook"]), "    ")
        named = TASK.format(answer=answer, package="allback")
        Path(cwd, "main.py").write_text(f'{start}{task}if __name__ == "__main__":\n{main}')
        Path(cwd, "job.py").write_text(f"import allback\n{top}\n{change}{named}")
        clients = [["main.py"], ["-c", start + change + task + driver(["notebook"])]]
        said: dict[str, str] = {}
        for words in clients[: 1 + ("notebook" in forms)]:
            said |= json.loads(output(*words, cwd=cwd, env=join_env(self.cluster) | env))
        assert said.keys() == {*forms}
        return said


def expect_answer(said: dict[str, str], answer: str) -> None:
    assert said == dict.fromkeys(said, answer), said


def expect_error(said: dict[str, str], words: str) -> None:
    assert all(words in it for it in said.values()), said
