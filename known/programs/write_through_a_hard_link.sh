# A task's shell makes a scratch copy by `cp -l`, and appends to that. The watch is on folders, and so misses the write.
. "$(dirname "$0")/../clients/rig.sh"
echo 1 >axioms
cat >main.py <<'END'
import allback, os, tempfile

@allback.task
def first(cx, flags):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as own:
        os.system(f"cp {flags} axioms {own} && echo 2 >>{own}/axioms")
    cx.spawn(read)

@allback.task
def read(cx):
    return open("axioms").read()

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        [text] = cluster.run(first, "" if os.environ["CONTROL"] == "1" else "-l").results
        print("RIGHT" if text == "1\n" else "WRONG", repr(text))
END
judge python main.py
exit $wrong
