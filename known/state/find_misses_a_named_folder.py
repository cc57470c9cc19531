# A large folder is a link in the copy unless the job mentions it, and `${SET:-benchmarks}` is read as the word `-benchmarks`.
# CONTROL=1 has the name in a comment too, so that the job fails and names the folder.
from rig import CONTROL, TOP, expect, submit, up, write

for number in range(2100):
    write(f"benchmarks/{number}.p")
(TOP / "project/.git").mkdir()
write(
    "own/prover.sh",
    "# ../benchmarks" * CONTROL,
    """
    echo allback 2 count
    while read -r _ n _; do
        echo "$n emit : $(cd ..; find "${SET:-benchmarks}" -name '*.p' | wc -l)"
        echo "$n done"
    done
""",
)
up()
expect([2100], submit("job", "count", "--program", "own", "--", "sh", "prover.sh"))
