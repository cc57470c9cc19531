"""Tasks that are checked on another host."""

import allback


@allback.task
def propose(cx: allback.Context, count: int) -> None:
    for number in range(count):
        cx.spawn(check.options(away="host"), number, cx.worker)


@allback.task
def check(cx: allback.Context, number: int, solver: str) -> list[object]:
    return [number, solver, cx.worker]


@allback.task
def continue_elsewhere(cx: allback.Context) -> None:
    with cx.scope(propose.options(away="host"), 0):
        pass
