# `--join @FILE` and `.allback-ignore` keep a byte order mark, and the latter a trailing space. CONTROL=1 has none.
from rig import CONTROL, TOP, banks, start, verdict

banks()
(TOP / "join").write_text("127.0.0.1:7400\r\n", encoding="utf-8" if CONTROL else "utf-8-sig")
code = start("status", "--join=@join", "--connect-timeout=5s").wait()
verdict(code, f"`status` exits with {code}")
