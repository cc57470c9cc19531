# A module of rules is edited, and one worker restarts. The other is away as a job is submitted, and then comes back.
. "$(dirname "$0")/../rig.sh"
cd "$top" || exit 2
cat >work.py <<'END'
import allback, time

RULES = []

def rule(function):
    RULES.append(function)

@allback.task
def solve(cx, n):
    if n > 1:
        cx.spawn(solve, n // 2)
        cx.spawn(solve, n // 2)
    else:
        time.sleep(0.1)
        cx.add(RULES[0]())
END
cat >rules.py <<'END'
import allback, work

@work.rule
def rule():
    return "old"

@allback.task
def other(cx):
    pass
END
cat >main.py <<'END'
import allback, os, signal, sys, rules, work

job = allback.Client().submit("job", work.solve, 128)
os.kill(int(sys.argv[1]), signal.SIGCONT)
print(dict(job.wait().counters))
END
up --workers 2 --banks 1 --slots 1 -- "$ALLBACK" worker --python work --python rules --allow-programs
sed -i 's/"old"/"edited"/' rules.py
read -r new old < <(jq -r '[.processes[] | select(.role != "bank").pid] | @tsv' cluster/cluster.json)
kill -KILL "$new"
until_status "[.banks[0].workers[].pid] | length == 2 and all(. != $new)"
trap 'kill -CONT $old; kill $pids 2>/dev/null; wait 2>/dev/null; rm -rf "$top"' EXIT
kill -STOP "$old"
until_status '.banks[0].workers | length == 1'
said=$(python main.py "$old") || exit 2
echo "the job counted $said"
[ "$said" = "{'edited': 128}" ]
