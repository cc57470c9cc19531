# Breaks a promise (a repeated submit with "another task or other bytes" is refused). The command
# line travels, and a task parses it. The script is run with `--n 3`, and then with `--n 5`.
# Cause: the digest by which a repeat is known leaves out the command line and the current folder
# (python/allback/_shipping.py).
# Expected: 25, or NameTaken. Got: the first job, `done` with 9.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import argparse
import allback

def options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--n", type=int)
    return parser.parse_args()

@allback.task
def square(cx):
    return options().n ** 2

if __name__ == "__main__":
    [got] = allback.Client().submit("square", square).results()
    print("RIGHT" if got == square(None) else "WRONG", f"expected {square(None)}, got {got}")
END
up --workers 1
judge python main.py --n 3
[ "$CONTROL" = 1 ] && allback delete square
judge python main.py --n 5
exit $wrong
