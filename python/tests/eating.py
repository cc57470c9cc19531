"""Tasks that take memory. They import nothing large, which would count toward a small limit."""

import time

import allback


@allback.task
def eat(cx, mib):
    eaten = [time.sleep(0.001) or b"x" * (1 << 20) for _ in range(mib)]
    cx.add("mib", len(eaten))


@allback.task
def each(cx, sizes):
    for mib in sizes:
        cx.spawn(eat, mib)
