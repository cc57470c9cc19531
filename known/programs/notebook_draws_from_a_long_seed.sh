# A notebook draws from a generator in a module's list, whose long seed is in no module's text. Its task draws the same number again.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "import numpy; RANDOM = [numpy.random.default_rng(3**70)]" >rules.py
said=$(python - <<'END'
import allback, rules

first = rules.RANDOM[0].random()

@allback.task
def draw(cx):
    return rules.RANDOM[0].random()

with allback.LocalCluster(1) as cluster:
    print("the same again:", cluster.run(draw).results == [first])
END
) || exit 2
echo "$said"
[ "$said" != "the same again: True" ]
