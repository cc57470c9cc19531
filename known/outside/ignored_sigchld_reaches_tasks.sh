# Promise: a sick machine costs time, never the verdict.
# Cause: An ignored SIGCHLD outlasts fork and exec, and Python's subprocess then gives 0 for every
# exit. python/allback/_parent.py knows of that case, but neither its child nor
# crates/prover/src/child.rs resets the signal.
# Expected: The result `invalid`.
# Got: `done`, with the result `valid`.
# CONTROL=1 leaves the trigger out. It needs root. It has processes, mounts and a network of its
# own, so it reaches nothing else and leaves nothing behind.
set -u
if [ -z "${TOP:-}" ]; then
    TOP=$(mktemp -d) && chmod 755 "$TOP" || exit 2
    TOP=$TOP timeout --signal=KILL 175 unshare --net --pid --fork --kill-child --mount-proc bash "$0"
    code=$?
    [ -e "$TOP/shown" ] || [ $code = 0 ] || code=2
    rm -rf "$TOP"
    exit $code
fi
cd "$TOP" && ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2
unset ${!ALLBACK_@} ${!AWS_@} http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY
export PYTHONDONTWRITEBYTECODE=1
umask 022
shown() { echo "$*"; touch "$TOP/shown"; exit 1; }
allback credentials credentials >/dev/null || exit 2
export ALLBACK_JOIN=127.0.0.1:7400 ALLBACK_CREDENTIALS=$TOP/credentials
allback bank create --dir bank --peers $ALLBACK_JOIN >/dev/null || exit 2
allback bank --dir bank --listen $ALLBACK_JOIN --copies 1 2>bank.log &
mkdir project && cat >project/main.py <<'END'
import allback, subprocess

@allback.task
def check(cx):
    return "valid" if subprocess.run(["false"]).returncode == 0 else "invalid"

if __name__ == "__main__":
    print(*allback.Client().run(check).results)
END
# Some launchers ignore SIGCHLD so as to leave no zombies, and that is inherited.
[ -n "${CONTROL:-}" ] && how=default || how=ignore
env --$how-signal=CHLD allback worker --dir tables --allow-programs >worker.log 2>&1 &
said=$(cd project && timeout 100 python main.py) || exit 2
[ "$said" = invalid ] || shown "a checker exited with 1, and the job's result is: $said"
