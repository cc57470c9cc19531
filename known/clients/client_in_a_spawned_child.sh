# A sound job is refused. A script's pool of processes, started by "spawn" or "forkserver" (Python
# 3.14's default), runs jobs.
# Cause: there the script's name is `__mp_main__`, and it is taken for an installed module
# (python/allback/_modules.py).
# Expected: [0, 1, 4]. Got: "each of a job's processes imports your modules, and that fails: No
# module named '__mp_main__'".
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import multiprocessing, os
import allback

@allback.task
def square(cx, n):
    return n * n

def ask(n):
    return allback.Client().run(square, n).results[0]

if __name__ == "__main__":
    with multiprocessing.get_context("fork" if os.environ["CONTROL"] == "1" else "spawn").Pool(1) as pool:
        try:
            print("RIGHT", pool.map(ask, range(3)))
        except allback.AllbackError as error:
            print("WRONG" if "No module named" in str(error) else "RIGHT", str(error).strip().splitlines()[-1])
END
up --workers 1
judge python main.py
exit $wrong
