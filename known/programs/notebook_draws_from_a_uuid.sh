# A notebook draws from a module's `RandomState` that each import seeds from a uuid. Its job fails.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "import numpy, uuid; RANDOM = numpy.random.RandomState(numpy.random.MT19937(uuid.uuid4().int))" >rules.py
said=$(python - 2>&1 <<'END'
import allback, rules

rules.RANDOM.random()

@allback.task
def draw(cx):
    return rules.RANDOM.random()

with allback.LocalCluster(1) as cluster:
    cluster.run(draw)
END
) && exit 0
grep "each import seeds" <<<"$said" && exit 1
exit 2
