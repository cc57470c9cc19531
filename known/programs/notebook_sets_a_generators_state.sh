# A notebook assigns a state to a module's unseeded `RandomState`, which is taken for draws and stays behind.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
import numpy
RANDOM = numpy.random.RandomState()
END
said=$(python -c '
import allback, rules

rules.RANDOM.set_state(rules.numpy.random.RandomState(5).get_state())

@allback.task
def solve(cx):
    return rules.RANDOM.random() == rules.numpy.random.RandomState(5).random()

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
') || exit 2
echo "$said"
[ "$said" != "the job gave False" ]
