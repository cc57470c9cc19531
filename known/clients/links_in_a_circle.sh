# `submit --program FOLDER` never ends, and takes ever more memory. `Client(data=...)` and
# `ship=FOLDER` gather in the same way. The folder has one small file, and two links back to its
# top: tests/project and examples/project.
# Cause: links are followed with no look for circles (crates/prover/src/gather.rs), which makes 2^40
# folders.
# Expected: the job, or an error. Got: no end within 60 s, where the control takes 2.
. "$(dirname "$0")/rig.sh"
printf 'import allback\n@allback.task\ndef solve(cx): pass\n' >main.py
mkdir tests examples
[ "$CONTROL" = 1 ] || { ln -s .. tests/project && ln -s .. examples/project; }
up --workers 1
(ulimit -d 2000000 -c 0; timeout 60 allback submit job solve --program . >/dev/null)
status=$?
echo "submit has ended with $status after $SECONDS s"
[ $status -lt 124 ]
