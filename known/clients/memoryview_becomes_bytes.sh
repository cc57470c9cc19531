# Breaks rule 3 of docs/programs.md ("each variable has its value at submit"). A variable has a
# typed view, such as `memoryview(data).cast("i")` or `client.map(table).cast("i")`.
# Cause: python/allback/_parts.py takes cloudpickle's way for a memoryview, which makes plain
# `bytes` of it.
# Expected: [1000, -2, 300]. Got: `done` with its 12 bytes, [232, 3, 0, 0, 254, ...].
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import array, os
import allback

@allback.task
def weights(cx):
    return [WEIGHTS[n] for n in range(len(WEIGHTS))]

if __name__ == "__main__":
    client = allback.Client()
    WEIGHTS = array.array("i", [1000, -2, 300])
    if os.environ["CONTROL"] != "1":
        WEIGHTS = client.map(client.put(WEIGHTS)).cast("i")
    [got] = client.run(weights).results
    print("RIGHT" if got == weights(None) else "WRONG", f"expected {weights(None)}, got {got}")
END
up --workers 1
judge python main.py
exit $wrong
