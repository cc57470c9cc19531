"""A client's or a task's threads and forked children lose nothing, and repeat nothing."""

# ruff: noqa: F811

import pytest
from test_right_code import bare, output, put  # noqa: F401
from test_same_when_shipped import join_env


def test_threads_that_share_results_get_each_once():
    work = """
        import allback, time
        class Slow:
            def __reduce__(self): return time.sleep(0.05) or (Slow, ())
        @allback.task
        def make(cx):
            for n in range(8): cx.emit((n, Slow()))
    """
    main = """
        import allback, work
        from concurrent.futures import ThreadPoolExecutor
        with allback.LocalCluster(1, ship=False, modules=["work"]) as cluster:
            results = cluster.submit("job", work.make).results()
            parts = ThreadPoolExecutor(4).map(list, [results] * 4)
            print(*sorted(n for part in parts for n, _ in part))
    """
    put({"work.py": work, "main.py": main})
    assert output("main.py") == "0 1 2 3 4 5 6 7"


@pytest.mark.parametrize("child", ["cluster = None; gc.collect(); os._exit(0)", "cluster.close()"])
def test_a_forked_child_leaves_its_parents_cluster_alone(child):
    main = f"""
        import allback, gc, os, sys
        cluster = allback.LocalCluster(1)
        table = cluster.put(b"lemmas")
        if not (pid := os.fork()):
            {child}
            sys.exit()
        os.waitpid(pid, 0)
        assert cluster.dir.exists()
        print(bytes(cluster.map(table)))
        cluster.close()
        assert not cluster.dir.exists()
    """
    put({"main.py": main})
    assert output("main.py") == "b'lemmas'"


@pytest.mark.parametrize("kind", ["Pool", "ThreadPool"])
@pytest.mark.parametrize(("is_inside", "wanted"), [(True, "[[1]]"), (False, "which scope")])
def test_a_pools_callback_belongs_to_the_block_that_gave_it(bare, kind, is_inside, wanted):
    main = f"""
        import allback, multiprocessing.pool, threading
        @allback.task
        def leaf(cx, n): return n
        @allback.task
        def then(cx): return cx.results()
        @allback.task
        def first(cx):
            go = threading.Event()
            def spawn(n): go.wait(), cx.spawn(leaf, n)
            with multiprocessing.pool.{kind}(1) as pool:
                with cx.scope(then):
                    work = pool.apply_async(abs, [-1], callback=spawn)
                    if {is_inside}: go.set(), work.wait()
                go.set(), work.wait()
        if __name__ == "__main__":
            try: print(allback.Client().run(first).results)
            except allback.JobFailed as error: print(error)
    """
    put({"main.py": main})
    assert wanted in output("main.py", env=join_env(bare))


@pytest.mark.parametrize(
    "start",
    [
        "(thread := threading.Thread(target=work)).start(), thread.join()",
        "concurrent.futures.ThreadPoolExecutor().submit(work).exception()",
    ],
)
def test_a_run_does_not_count_if_a_full_cache_has_stopped_its_thread(bare, start, tmp_path):
    main = f"""
        import allback, concurrent.futures, os, threading
        @allback.task
        def first(cx):
            def work():
                if not os.path.exists("{tmp_path}/tried"):
                    os.mkdir("{tmp_path}/tried")
                    raise allback.TablesFull
                cx.add("compared")
            {start}
        if __name__ == "__main__": print(allback.Client().run(first).counters["compared"])
    """
    put({"main.py": main})
    assert output("main.py", env=join_env(bare)) == "1"


HINDERED = """
import _thread, allback, asyncio, contextlib, os, sys, threading, time, weakref
threading.excepthook = lambda failure: None
class View: pass
@allback.task
def first(cx, mark, code):
    views = weakref.WeakSet()
    def work():
        views.add(view := View())
        if not os.path.exists(mark):
            os.mkdir(mark)
            raise allback.TablesFull
        cx.add("again")
    def spare(work=work):
        try: work()
        except allback.TablesFull: pass
    def other():
        try: work()
        except allback.TablesFull as error: raise KeyError from error
        finally: pass
    async def plain(work=work): work()
    async def tidy():
        try:
            async with asyncio.Lock(): await asyncio.create_task(plain())
        except KeyError: pass
        finally: await asyncio.sleep(0)
    async def telling():
        try: work()
        except Exception as error: raise
    async def pieces(): yield work()
    async def looping():
        async for _ in pieces(): pass
    async def unread(piece): return await asyncio.wait([asyncio.create_task(piece)])
    async def gathered(): await asyncio.gather(plain(), return_exceptions=True)
    async def read(piece):
        try: await asyncio.create_task(piece)
        except (allback.TablesFull, KeyError) as error: return error
    def bare_thread():
        ended = threading.Event()
        sys.unraisablehook = lambda failure: ended.set()
        _thread.start_new_thread(lambda: work() or ended.set(), ()), ended.wait()
    exec(code, {**globals(), **locals()})
if __name__ == "__main__":
    print(allback.Client().run(first, os.path.abspath("mark"), sys.argv[1]).counters["again"])
"""


@pytest.mark.parametrize(
    "code",
    [
        "asyncio.run(unread(plain()))",
        "cx.kept[0] = asyncio.run(unread(plain()))",
        "asyncio.run(unread(tidy()))",
        "asyncio.run(unread(telling()))",
        "asyncio.run(unread(looping()))",
        "asyncio.run(gathered())",
        "(thread := threading.Thread(target=work)).start(), thread.join()",
        "bare_thread()",
        "kept = asyncio.run(unread(plain())); cx.checkpoint(first, mark, '')",
    ],
)
def test_a_task_runs_again_wherever_a_full_cache_has_ended_its_work(bare, code):
    put({"main.py": HINDERED})
    assert output("main.py", code, env=join_env(bare)) == "1"


@pytest.mark.parametrize(
    "code",
    [
        "spare(); assert not views",
        "with contextlib.suppress(allback.TablesFull): work()",
        "with contextlib.suppress(KeyError): other()",
        "(thread := threading.Thread(target=spare)).start(), thread.join()",
        "asyncio.run(unread(plain(spare)))",
        "spare(lambda: asyncio.run(plain()))",
        "cx.kept[0] = asyncio.run(read(plain()))",
        "asyncio.run(read(tidy())); cx.flush(0)",
    ],
)
def test_a_run_counts_that_has_caught_a_full_cache(bare, code):
    put({"main.py": HINDERED})
    assert output("main.py", code, env=join_env(bare)) == "0"
