import signal

import pytest

import allback

# Under a test runner each function may have run. Those that use it here run only in tasks.
__stays_behind__ = ["ctypes"]

# In the background of a script SIGINT is ignored, and every program that a test starts would
# inherit that. They do not inherit a handler.
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGINT])


@pytest.fixture(scope="module")
def cluster():
    with allback.LocalCluster(3, modules=["tasks"], ship=False) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def away_from_the_source(tmp_path, monkeypatch):
    """So that the programs that a test starts import the package as it is installed."""
    monkeypatch.chdir(tmp_path)


@pytest.fixture(scope="session", autouse=True)
def logs_away_from_home(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield
