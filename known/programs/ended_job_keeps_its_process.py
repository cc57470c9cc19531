# Nobody tells a worker that a job has ended, so its process, its copy and its watches stay for 15 s. The next job finds its port still taken.
# CONTROL=1 waits for that long.
import os
import socket
import sys
import time

import allback


@allback.task
def hold(cx: allback.Context) -> None:
    cx.kept["licence"] = socket.create_server(("127.0.0.1", 7999))


def main() -> int:
    with allback.LocalCluster(1) as cluster:
        cluster.run(hold)
        time.sleep(20 if os.environ.get("CONTROL") == "1" else 0)
        verdict = cluster.submit("second", hold).wait(100, check=False).verdict
    print(f"the second job is {verdict}")
    return int(verdict != "done")


if __name__ == "__main__":
    sys.exit(main())
