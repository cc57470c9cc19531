# Breaks docs/cli.md: "`--join` takes addresses of any banks' replicas".
# Cause: `stop` asks only replicas of the first bank for the way
# (crates/replica/src/stop/conductor.rs).
# Expected: it stops the cluster, or says that it needs the first bank's address. Got: "bank 0 does
# not answer, or is stopped".

from rig import CONTROL, create, has, need, no_scene, replica, run, seats, verdict

for bank in 0, 1:
    create(bank)
replicas = [replica(bank, n) for bank in (0, 1) for n in range(3)]
need(lambda: has(6), "the banks")
join = seats(0 if CONTROL else 1)
run("status", "--join", join)[0] == 0 or no_scene("status")
code, _, error = run("stop", "--join", join, "--connect-timeout", "10s", show=True)
verdict(
    code != 0 and "does not answer, or is stopped" in error and has(6),
    f"`stop` has exited with {code}",
)
