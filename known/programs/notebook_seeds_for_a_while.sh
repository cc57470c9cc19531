# A notebook saves an unseeded RandomState's state, seeds it for a while, and restores that state. It still counts as
# seeded, so two workers draw alike. They do not with SEED=0.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "import numpy; G = numpy.random.RandomState()" >chance.py
said=$(python - <<END
import allback, chance

@allback.task
def draw(cx):
    return int(chance.G.randint(10**9))

saved = chance.G.get_state()
if ${SEED:-1}:
    chance.G.seed(0)
chance.G.set_state(saved)
for _ in range(2):
    with allback.LocalCluster(1) as cluster:
        print(*cluster.run(draw).results)
END
) || exit 2
echo "two workers drew" $said
[ "$(sort -u <<<"$said" | wc -l)" = 2 ]
