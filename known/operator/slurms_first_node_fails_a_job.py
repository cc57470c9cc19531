#!/usr/bin/env python
# If Slurm's first node is sick, a young job fails before a second allocation can help. CONTROL=1 has no sick node.
import os
from rig import *
# A mock Slurm: each job is a process group here.
os.mkdir(top+"/bin"); os.mkdir(top+"/q"); os.mkdir(top+"/copies"); os.environ["ALLBACK_PROGRAM_DIR"]=top+"/copies"
for name,text in dict(
sbatch='''for a; do case $a in --test-only) exit;; --job-name=*) name=${a#*=};; --output=*) out=${a#*=};; esac; done
id=$(( $(cat $Q/../last 2>/dev/null || echo 0) + 1 )); echo $id > $Q/../last
( SLURM_JOB_ID=$id SLURMD_NODENAME=n$id SLURM_CPUS_ON_NODE=${CPUS:-2} setsid sh "$a" & echo "$! $name" > $Q/$id; wait; rm $Q/$id ) > "${out/\\%j/$id}" 2>&1 < /dev/null &
sleep .1; echo $id''',
squeue='''cd $Q; for id in $(ls); do read -r p name < $id && echo "$id|RUNNING None|UNLIMITED|UNLIMITED|$name"; done; true''',
scancel='''for id; do [ -f "$Q/$id" ] && read -r p _ < $Q/$id && if [ $1 = --batch ]; then kill $p; else kill -- -$p; fi; done; true''').items():
    os.chmod(write("bin/"+name,f"#!/bin/bash\nQ={top}/q\n{text}\n"),0o755)
os.environ["PATH"]=top+"/bin:"+os.environ["PATH"]
def slurm_up(*flags):
    try: os.remove(top+"/cluster/cluster.json")
    except OSError: pass
    it=start("up","allback","up","--dir",top+"/cluster","--slurm","--advertise","127.0.0.1","--trust-clients",*flags)
    need(lambda: os.path.exists(top+"/cluster/cluster.json") or it.poll() is not None,"up"); it.poll() is None or no_scene(log("up"))
    about=json.load(open(top+"/cluster/cluster.json")); os.environ.update(ALLBACK_JOIN=about["join"],ALLBACK_CREDENTIALS=about["credentials"]); return it
def allocations(): return sorted(os.listdir(top+"/q"))
os.mkdir(top + "/p")
write("p/w.py", f"""
import allback, os
@allback.task
def prove(cx):
    if os.environ["SLURMD_NODENAME"] == "{'none' if CONTROL else 'n1'}":
        raise OSError("this node lacks the solver")
    return "proof"
""")
slurm_up("--allow-programs", "--max-allocations", 4, "--idle-timeout", "5s")
run("submit", "j", "prove", "[]", "--program", "p/w.py")[0] == 0 or no_scene("submit")
need(allocations, "an allocation")
code, _, _ = run("wait", "j", "--timeout", os.environ.get("WAIT", "40s"), seconds=600)
verdict(code != 0, f"`wait` exits with {code}, and Slurm was asked for {open(top + '/last').read().strip()} of 4 allocations")
