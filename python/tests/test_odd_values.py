"""Values that plain pickles would change."""

# ruff: noqa: F811

import pytest
from test_contract import ask
from test_right_code import bare  # noqa: F401

LOCAL = """
import threading
from concurrent.futures import ThreadPoolExecutor
class Local(threading.local):
    def __init__(self, depth=1): self.depth = depth
it = Local(depth=9)
"""
# What the client does, what the task asks, and the answer.
CASES = {
    "a dispatcher": (
        "import functools\nit = functools.singledispatch(lambda _: 0)\nit.n = 9",
        "it.n",
        "9",
    ),
    "a thread's own": (LOCAL, "ThreadPoolExecutor().submit(lambda: it.depth).result()", "9"),
    "big-endian dates": (
        "import numpy\nit = numpy.array(['2001-02-03', '2004-05-06'], '>M8[D]')[1:]",
        "str(it[0])",
        "2004-05-06",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_it_arrives_whole(bare, name):
    start, question, answer = CASES[name]
    assert ask(bare, question, start) == answer


def test_an_array_of_objects_is_no_table(bare):
    assert "only their addresses" in ask(bare, "cx.put(numpy.array([2**70]))", "import numpy")
