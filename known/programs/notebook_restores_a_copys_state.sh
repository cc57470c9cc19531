# A notebook gives a module's unseeded generator the state of a copy that has drawn. That counts as a seed, so two workers draw alike. They do not with RESTORE=0.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "import numpy; RANDOM = numpy.random.RandomState()" >rules.py
said=$(python - <<'END'
import allback, copy, os, pathlib, time, rules

if os.environ.get("RESTORE") != "0":
    ahead = copy.deepcopy(rules.RANDOM)
    ahead.random()
    rules.RANDOM.set_state(ahead.get_state())
folder = pathlib.Path.cwd()

@allback.task
def draw(cx):
    (folder / f"began-{os.getpid()}").touch()
    while len([*folder.glob("began-*")]) < 2:
        time.sleep(0.05)
    return rules.RANDOM.random()

with allback.LocalCluster(2, slots=1) as cluster:
    jobs = [cluster.submit(name, draw) for name in "ab"]
    print("different numbers:", len({it for job in jobs for it in job.results()}))
END
) || exit 2
echo "$said"
[ "$said" = "different numbers: 2" ]
