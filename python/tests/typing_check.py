"""For mypy, which fails on an `ignore` that is not needed."""

import allback


@allback.task
def prove(cx: allback.Context, goal: str, lemmas: allback.TableRef, depth: int = 0) -> None:
    cx.spawn(prove.options(priority=1), goal, cx.put(b""), depth=depth + 1)
    cx.spawn(prove, 1, lemmas)  # type: ignore[arg-type]
    cx.spawn(prove.options(key=goal), goal)  # type: ignore[call-arg]
    with cx.scope(prove, goal):  # type: ignore[call-arg]
        pass


def start(client: allback.Client) -> int:
    client.submit("name", prove, "goal", b"not a table")  # type: ignore[call-overload]
    return client.run(prove, "goal", client.put(b"")).counters["proofs"]
