# Promise: after a `break` out of an async generator that has a `with cx.scope` block, the reader's
# later children vanish, and the job is done. Exit 1 while the bug shows, 0 if not (a failed job is
# fine).
# CONTROL=1 reads the generator to its end. PLAIN=1 has the `break` and a plain generator, whose run
# is refused.
import asyncio
import os
import sys
import allback

CONTROL, PLAIN = (os.environ.get(it) == "1" for it in ("CONTROL", "PLAIN"))


@allback.task
def say(cx, word):
    return word


@allback.task
def gather(cx):
    pass


@allback.task
def top(cx):
    def plain_tries():
        with cx.scope(gather):
            yield from range(3)

    async def tries():
        with cx.scope(gather):
            for n in range(3):
                cx.spawn(say, n)
                yield n

    async def main():
        if PLAIN:
            for n in plain_tries():
                break
        else:
            async for n in tries():
                if n == 1 and not CONTROL:
                    break
        cx.spawn(say, "proof")  # After the loop, and in no block.

    asyncio.run(main())


if __name__ == "__main__":
    with allback.LocalCluster(1) as c:
        try:
            results = c.run(top).results
        except allback.JobFailed as error:
            print("REFUSED", str(error).splitlines()[-3])
            sys.exit(0)
    print("done, with", results)
    sys.exit(results != ["proof"])
