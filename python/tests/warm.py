"""Tasks that load an environment, unless their process has it already."""

import allback


@allback.task
def tactic(cx, env, left):
    if ("env", env) not in cx.kept:
        cx.kept["env", env] = True
        cx.add("loads")
    cx.add(f"{env} {cx.worker}")
    following = tactic.options(key=env, sticky=True)
    if left % 2:
        cx.spawn(following, env, left - 1)
    elif left:
        with cx.scope(following, env, left - 1):
            cx.spawn(relay, following, env)


@allback.task
def relay(cx, task, env):
    cx.spawn(task, env, 0)


@allback.task
def lines(cx):
    for env in "abcdef" * 10:
        cx.spawn(tactic.options(key=env, sticky=True), env, 4)
