# A sound repeat of a flush, with the very same set, fails the job. CONTROL=1 passes a list instead.
import dataclasses, os, signal, sys
import allback


@dataclasses.dataclass(frozen=True)
class Lit:
    name: str
    sign: bool


@allback.task
def helper(cx, clauses):
    cx.add("helpers")


@allback.task
def search(cx, clauses, step):
    cx.spawn(helper, clauses)
    cx.flush(0)
    if step < 2:
        cx.checkpoint(search, clauses, step + 1)
        os.kill(os.getpid(), signal.SIGKILL)


def main():
    lits = [Lit(f"p{n // 2}", n % 2 == 0) for n in range(70)]
    sets = {
        "clauses": {frozenset((lits[n], lits[n * 7 % 70], lits[n * 3 % 70])) for n in range(70)},
        "texts": {f"lemma{n}" for n in range(30000)},
    }
    shape = list if os.environ.get("CONTROL") == "1" else set
    with allback.LocalCluster(3) as c:
        verdicts = {k: c.submit(k, search, shape(v), 0).wait(60, check=False).verdict for k, v in sets.items()}
    print(verdicts)
    return int("failed" in verdicts.values())


if __name__ == "__main__":
    sys.exit(main())
