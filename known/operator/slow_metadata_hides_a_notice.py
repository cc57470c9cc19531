# deploy/spot/allback-notice gives each request 2 s, so it sees no notice while answers take longer. CONTROL=1 answers at once.
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import CONTROL, start, top, until, verdict


class Preempted(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        time.sleep(0 if CONTROL else 3)
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nTRUE")


mock = ThreadingHTTPServer(("127.0.0.1", 0), Preempted)
mock.handle_error = lambda *_: None
threading.Thread(target=mock.serve_forever, daemon=True).start()
handler = f"{os.path.dirname(__file__)}/../../deploy/spot/allback-notice"
start("handler", "sh", handler, "gcp", f"http://127.0.0.1:{mock.server_port}", "touch", "drained")
is_drained = until(lambda: os.path.exists(f"{top}/drained"), 15)
verdict(not is_drained, f"the handler has {'run' if is_drained else 'not run'} its command")
