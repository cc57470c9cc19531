"""Tasks that cross between pools and languages."""

import os

import allback

FANOUT = allback.json_task("fanout").options(pool="rust")


@allback.task
def hop(cx, pools):
    cx.add(f"{len(pools)} in {os.environ.get('ALLBACK_POOL')}")
    if len(pools) % 2:
        cx.spawn(hop.options(pool=pools[0]), pools[1:])
    elif pools:
        with cx.scope(hop.options(pool=pools[0]), pools[1:]):
            pass


@allback.task
def ask(cx, task, *args, **kwargs):
    with cx.scope(pass_on_results):
        cx.spawn(task or FANOUT, *args, **kwargs)


@allback.task
def pass_on_results(cx):
    return cx.results()
