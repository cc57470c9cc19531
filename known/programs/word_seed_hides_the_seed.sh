# Any word `seed` in a job's code counts as its own call of `random.seed`, so the client's seed stays behind unnoticed.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, argparse, random, sys

@allback.task
def draw(cx, options):
    return random.random(), options.seed

@allback.task
def control(cx, options):
    return random.random(), None

if __name__ == "__main__":
    options = argparse.Namespace(seed=1)
    random.seed(options.seed)
    with allback.LocalCluster(1) as cluster:
        try:
            drawn = cluster.run(control if sys.argv[1:] else draw, options).results[0][0]
            print(drawn == random.random())
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py ${CONTROL:+control}) || exit 2
echo "$said"
[[ $said != False ]]
