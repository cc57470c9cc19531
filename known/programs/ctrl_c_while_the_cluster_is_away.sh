# A `run` that is interrupted while no bank answers exits, and its job runs on until the bank has missed that client for 5 minutes.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, json, os, signal, subprocess, sys, time

@allback.task
def search(cx):
    time.sleep(0.1)
    cx.spawn(search)

if __name__ == "__main__" and sys.argv[1:]:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    allback.Client(sys.argv[1]).run(search)
elif __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        client = subprocess.Popen([sys.executable, "main.py", cluster.join], stderr=subprocess.DEVNULL)
        while not any(job.tasks for job in cluster.jobs()):
            assert client.poll() is None
            time.sleep(0.1)
        processes = json.loads((cluster.dir / "cluster.json").read_text())["processes"]
        banks = [it["pid"] for it in processes if it["role"] != "worker"]
        for pid in banks:
            os.kill(pid, signal.SIGSTOP)
        # So that the request is in no socket's buffer.
        time.sleep(6)
        client.send_signal(signal.SIGINT)
        client.wait()
        for pid in banks:
            os.kill(pid, signal.SIGCONT)
        time.sleep(6)
        print(cluster.jobs()[0].verdict)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != None ]]
