"""A run that is bound to fail leaves nothing behind that counts."""

# ruff: noqa: F811

import pytest
from test_right_code import bare, client, put  # noqa: F401

DOOMED = """
    import sqlite3, allback
    FACTS = sqlite3.connect(":memory:")
    @allback.task
    def first(cx):
        try: FACTS.execute("select 1")
        except Exception:
            cx.spawn(unknown)
            %s
    @allback.task
    def unknown(cx): cx.add("unknown")
"""


@pytest.mark.parametrize("call", ["cx.flush(0)", "cx.checkpoint(unknown)", "cx.offer_min('n', 1)"])
def test_a_run_that_has_used_poison_neither_flushes_nor_offers_nor_saves(bare, call):
    put({"work.py": DOOMED % call})
    code = f"""
        import work
        status = client.submit({call!r}, work.first, on_failure="park").wait(60, check=False)
        print(status.parked_count, dict(status.counters), dict(status.bounds))
    """
    assert client(bare, code) == "1 {} {}"


def test_a_retry_does_not_see_what_a_failed_run_has_left(bare, tmp_path_factory):
    work = """
        import os, allback
        SEEN = set()
        @allback.task
        def search(cx, mark):
            new = {1, 2, 3} - SEEN
            SEEN.update(new)
            if not os.path.exists(mark):
                os.mkdir(mark)
                raise OSError("once")
            return len(new)
    """
    put({"work.py": work})
    mark = str(tmp_path_factory.mktemp("outside") / "mark")
    assert client(bare, f"import work\nprint(client.run(work.search, {mark!r}).results)") == "[3]"
