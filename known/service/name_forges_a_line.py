# `delete` prints a job's name without `one_line`. CONTROL=1 has no newline in it.
import subprocess

from rig import CONTROL, banks, verdict

client, _ = banks()
name = "one two" if CONTROL else "one\ntwo"
client.submit_json(name, "unknown", 0).cancel()
said = subprocess.check_output(["allback", "delete", name], text=True)
verdict(said.count("\n") > 1, f"it printed {said!r}")
