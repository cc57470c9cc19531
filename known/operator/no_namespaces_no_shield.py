# Promise: Where unshare(2) is refused, as by Docker's default filter, `up --tls --allow-programs`
# starts all the same, and a client's task reads ca.key. The filter here only takes that call from
# this script's own `up`. x86-64. CONTROL=1: no filter.

from rig import CONTROL, as_task, log, top, up, verdict
import ctypes
import struct


def refuse_unshare():
    code = b"".join(
        struct.pack("HBBI", *it)
        for it in [(0x20, 0, 0, 0), (0x15, 0, 1, 272), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
    )
    rules, libc = ctypes.create_string_buffer(code), ctypes.CDLL(None)
    assert (
        libc.prctl(38, 1, 0, 0, 0) == 0
        and libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(rules)), 0, 0) == 0
    )


up("--tls", "--allow-programs", before=None if CONTROL else refuse_unshare)
said = as_task(
    f"test -s {top}/cluster/credentials/ca.key && cat {top}/cluster/credentials/ca.key >/dev/null && echo read || echo hidden"
)
print(*[it for it in log("up").splitlines() if "WARN" in it])
verdict(said == "read", f"ca.key is {said}")
