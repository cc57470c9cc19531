#!/usr/bin/env python
"""Four small bugs of the clients. It fails while any shows, and CONTROL=1 leaves out each trigger.

The causes are in journal/bugs/four-small-ones-of-the-clients.md.
"""
import json, os, subprocess, sys, tempfile
import allback

PROVER = r"""#!/bin/bash
echo allback 2 tag idle
while read -r _ n type _ _ word; do
    word=${word//\"/}
    case $type in
    tag) echo "$n once $word idle : 0" ;;
    esac
    echo "$n done"
done
"""


@allback.task
def echo(cx, x):
    return x


def main(control, folder):
    c, prover = allback.LocalCluster(1, slots=2), folder + "/prover"
    with open(prover, "w", opener=lambda path, flags: os.open(path, flags, 0o755)) as file:
        file.write(PROVER)

    def command(*words):
        flags = ["--json", "--join", c.join, "--credentials", c.dir / "credentials"]
        lines = subprocess.run(["allback", *words, *flags], capture_output=True).stdout.splitlines()
        return [*map(json.loads, lines)]

    def equal_arguments():
        goal = [["and", "pq"], ["or", "pq"]]
        c.submit("same", echo, goal)
        return c.submit("same", echo, goal if control else json.loads(json.dumps(goal))).name, "same"

    def plain_result():
        c.submit("plain", echo, value := {"rows" if control else "tables": 3})
        return command("wait", "plain")[0]["result"], value

    def colon():
        word = '"named"' if control else '":named"'
        return command("submit", "tag", "tag", word, "--wait", "--program", prover)[-1]["verdict"], "done"

    def second_run():
        code = f"import allback; c = allback.LocalCluster(1, dir='{folder}/c')" + "; c.close()" * control
        return [subprocess.call([sys.executable, "-c", code]) for _ in range(4)], [0] * 4

    shown = False
    with c:
        for case in second_run, equal_arguments, plain_result, colon:
            try:
                got, wanted = case()
            except allback.errors.NameTaken as error:
                got, wanted = repr(error), None
            print(case.__name__, "ok" if got == wanted else f"BUG: {str(got)[:80]}")
            shown |= got != wanted
    return int(shown)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(main(os.environ.get("CONTROL") == "1", folder))
