# A script's class has another `__module__` in its job.
# The script is `__main__` in its client, and has its file's name in a job. The table is sent with the client's texts.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os
class And: pass
def name(cls): return cls.__name__ if os.environ.get("CONTROL") else f"{cls.__module__}.{cls.__name__}"
RULES = {name(And): "split"}

@allback.task
def look(cx):
    return RULES.get(name(And), "no rule")

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        try:
            [got] = cluster.run(look).results
        except allback.AllbackError as error:
            print("refused", str(error)[-300:].replace("\n", " "))
            raise SystemExit
    own = look(None)
    print("same" if got == own else f"BUG: the task has {got}, its client {own}")
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != BUG* ]]
