"""A loop that is left early loses nothing in silence."""

import pytest
from test_right_code import put

import allback
from allback import _results

WORK = """
    import asyncio, allback
    @allback.task
    def count(cx):
        for n in range(3): cx.emit((n,))
    @allback.task
    def search(cx):
        async def tries():
            with cx.scope(count): yield 1
        async def main():
            async for _ in tries(): break
            cx.spawn(count)
        asyncio.run(main())
"""


def test_an_interrupt_while_a_result_is_read_does_not_drop_it(monkeypatch):
    def interrupt_once(*_):
        monkeypatch.setattr(_results, "loads", usual)
        raise KeyboardInterrupt

    put({"work.py": WORK})
    with allback.LocalCluster(1, modules=["./work.py"], ship=False) as cluster:
        results, usual = cluster.submit_json("job", "count", None).results(), _results.loads
        monkeypatch.setattr(_results, "loads", interrupt_once)
        with pytest.raises(KeyboardInterrupt):
            next(results)
        assert [*results] == [(0,), (1,), (2,)]


def test_an_async_generator_that_is_dropped_in_a_scope_fails_its_run():
    put({"work.py": WORK})
    with allback.LocalCluster(1, modules=["./work.py"], ship=False) as cluster:
        status = cluster.submit_json("job", "search", None).wait(check=False)
    assert "a generator was dropped" in (status.reason or "")
