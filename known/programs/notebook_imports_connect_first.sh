# One import opens an earlier module's connection, before the notebook imports allback.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
printf 'import sqlite3\nBASE = None\ndef use():\n global BASE\n BASE = sqlite3.connect("")\n' >base.py
printf 'import base\nbase.use()\n' >rules.py
said=$(python -c '
import base, rules, allback

@allback.task
def solve(cx):
    return rules.base.BASE is not None

with allback.LocalCluster(1) as cluster:
    try:
        print("the job gave", *cluster.run(solve).results)
    except (allback.AllbackError, TypeError) as error:
        print(error)
') || exit 2
echo "$said"
[ "$said" = "the job gave True" ]
