# A bank remembers the calls of only its last 4,096 deleted jobs. A `submit` whose reply was lost
# is tried again after that many, and starts its deleted job anew. CONTROL=1 deletes only ten others.
import contextlib
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import allback
from rig import CONTROL, address, create, has, need, start, status, top, verdict

trapped = []


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if b"the-job" in data and b"the-type" in data and not trapped:
                trapped.append(source)
                submit.send_signal(signal.SIGSTOP)
            if sink not in trapped:
                sink.sendall(data)


def proxy(listener):
    while True:
        near = listener.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", 7500))
            for way in [(near, far), (far, near)]:
                way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=way, daemon=True).start()


def end(job):
    job.cancel()
    job.wait(check=False)
    job.delete()


threading.Thread(
    target=proxy, args=[socket.create_server(("127.0.0.1", 7400))], daemon=True
).start()
create(0, 1)
flags = ["--listen", "127.0.0.1:7500", "--advertise", address(0, 0)]
start("bank", "allback", "bank", "--dir", f"{top}/data/b0-0", *flags)
need(lambda: has(1), "the bank")
submit = start("submit", "allback", "submit", "the-job", "the-type", 0)
need(lambda: trapped and status("the-job"), "the lost reply")
client = allback.Client()
end(client.job("the-job"))
with ThreadPoolExecutor(64) as pool:
    others = range(10 if CONTROL else 4100)
    list(pool.map(lambda n: end(client.submit_json(f"other{n}", "other", 0)), others))
trapped[0].shutdown(socket.SHUT_RDWR)
submit.send_signal(signal.SIGCONT)
need(lambda: submit.poll() is not None, "the end of the call")
is_back = bool(status("the-job"))
verdict(is_back, f"the deleted job is back: {is_back}")
