# A repeated flush has the same members in another order, as a list that is made of a set may. Nothing tells that from other children.
# CONTROL=1 sorts them.
import os, signal, sys
import allback


@allback.task
def helper(cx, members):
    cx.add("helpers")


@allback.task
def search(cx, shape, step):
    cx.spawn(helper, shape(set([8, 0] if step else [0, 8])))
    cx.flush(0)
    if step == 0:
        cx.checkpoint(search, shape, 1)
        os.kill(os.getpid(), signal.SIGKILL)


def main():
    shape = sorted if os.environ.get("CONTROL") == "1" else list
    with allback.LocalCluster(3) as c:
        verdict = c.submit("job", search, shape, 0).wait(200, check=False).verdict
    print(verdict)
    return int(verdict == "failed")


if __name__ == "__main__":
    sys.exit(main())
