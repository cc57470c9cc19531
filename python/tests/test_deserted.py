"""A job of `run` ends with its client, and only then."""

import os
import signal
import subprocess
import sys

from serving import held
from support import pids, within
from test_same_when_shipped import join_env
from test_scripts import started

import allback

PROGRAM = """
import sys, allback, serving
print(allback.Client(ship=False).run(serving.held, sys.argv[1]).results)
"""


def test_only_the_job_of_a_run_that_was_killed_ends(tmp_path):
    gate = tmp_path / "gate"
    with allback.LocalCluster(3, modules=["serving"], ship=False) as cluster:

        def start(patience):
            env = {
                **os.environ,
                "ALLBACK_JOIN": cluster.join,
                "ALLBACK_CREDENTIALS": str(cluster.dir / "credentials"),
                "ALLBACK_RUN_PATIENCE": patience,
                "PYTHONPATH": os.path.dirname(__file__),
            }
            command = [sys.executable, "-c", PROGRAM, str(gate)]
            return subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True)

        def jobs():
            return {job.name: job for job in cluster.jobs()}

        cluster.submit("submitted", held, str(gate))
        clients = [start("4s"), start("5m")]
        try:
            others = within(60, lambda: len(found := jobs()) == 3 and found)
            clients.append(start("8s"))
            waiting, paused, killed = clients
            within(60, lambda: len(jobs()) == 4)
            [its_job] = jobs().keys() - others.keys()
            paused.send_signal(signal.SIGSTOP)
            killed.kill()
            assert "has been gone" in within(60, lambda: jobs()[its_job].reason)
            assert [name for name, job in jobs().items() if job.verdict] == [its_job]
            paused.send_signal(signal.SIGCONT)
            gate.touch()
            assert waiting.stdout.read() == paused.stdout.read() == "['late']\n"
        finally:
            for client in clients:
                client.kill()
                client.communicate()


def test_a_run_that_is_interrupted_while_no_bank_answers_ends_once_one_does(tmp_path):
    with allback.LocalCluster(1, modules=["serving"], ship=False) as cluster:
        # The first try never gets its request out, as when the connection has been given up.
        program = (
            f"import allback, time; allback._client._discard = lambda _: time.sleep(600){PROGRAM}"
        )
        env = join_env(cluster) | {"PYTHONPATH": os.path.dirname(__file__)}
        with started("-c", program, tmp_path / "gate", env=env) as client:
            [status] = within(60, cluster.jobs)
            for bank in (banks := {*pids(cluster.dir)} - {*pids(cluster.dir, "worker")}):
                os.kill(bank, signal.SIGSTOP)
            try:
                client.send_signal(signal.SIGINT)
                client.wait(60)
            finally:
                for bank in banks:
                    os.kill(bank, signal.SIGCONT)
        assert cluster.job(status.name).wait(60, check=False).verdict == "cancelled"
