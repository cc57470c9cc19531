# A package that only the client uses seeds `random`. No text of the user's shows that, and a seeded state looks like any other.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
mkdir site-packages
printf 'import random\ndef fix(): random.seed(1)\n' >site-packages/seeding.py
cat >main.py <<'END'
import allback, random, seeding

@allback.task
def look(cx):
    return random.random()

if __name__ == "__main__":
    seeding.fix()
    with allback.LocalCluster(1) as cluster:
        try:
            print(cluster.run(look).results == [random.Random(1).random()])
        except allback.AllbackError as error:
            print(error)
END
[[ -z $CONTROL ]] || sed -i 's,seeding.fix(),random.seed(1),' main.py
said=$(PYTHONPATH=$dir/site-packages python main.py) || exit 2
echo "$said"
[[ $said != False ]]
