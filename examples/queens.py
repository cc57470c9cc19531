"""Counts the ways to place 14 queens: 365,596. Run it with `python examples/queens.py`."""

import allback


def moves(n, columns, left, right):
    free = ~(columns | left | right) & ((1 << n) - 1)
    while bit := free & -free:
        free ^= bit
        yield n, columns | bit, (left | bit) << 1, (right | bit) >> 1


def count(n, columns, left, right):
    if columns.bit_count() == n:
        return 1
    return sum(count(*board) for board in moves(n, columns, left, right))


@allback.task
def queens(cx, n, columns=0, left=0, right=0):
    if n - columns.bit_count() <= 10:
        cx.add("solutions", count(n, columns, left, right))
    else:
        for board in moves(n, columns, left, right):
            cx.spawn(queens, *board)


if __name__ == "__main__":
    with allback.LocalCluster() as cluster:
        print(cluster.run(queens, 14).counters["solutions"])
