# Promise: Under `up --tls` another user of the machine, with no credential, reads jobs' names,
# arguments, errors and output.
# Needs root, to be `nobody`. CONTROL=1: --http-password-file.
import subprocess
import time

from rig import CONTROL, run, top, up, verdict, write

write("password", "made-up")
write(
    "p.sh",
    'echo allback 2 t\nwhile read -r _ n _; do echo PRIVATE-OUTPUT >&2; echo "$n error : PRIVATE-ERROR"; done\n',
)
_, about = up(
    "--tls",
    *(["--http-password-file", "password"] if CONTROL else []),
    "--",
    "allback",
    "worker",
    "--",
    "sh",
    f"{top}/p.sh",
)
run("submit", "PRIVATE-NAME", "t", '"PRIVATE-ARGUMENT"', "--wait", "--json")
text = ""
for _ in range(3):
    time.sleep(2)
    for path in ["metrics", "view.json"]:
        text += subprocess.run(
            ["curl", "-s", "--noproxy", "*", about["status_page"] + path],
            user=65534,
            group=65534,
            extra_groups=[],
            capture_output=True,
            text=True,
        ).stdout
seen = [it for it in ["NAME", "ARGUMENT", "ERROR", "OUTPUT"] if f"PRIVATE-{it}" in text]
verdict(bool(seen), f"`nobody` has read {seen}")
