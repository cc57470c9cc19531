"""Jobs that are backed up as they run."""

import os
import shutil
import threading
import time
import warnings
from pathlib import Path

import pytest
from support import within

import allback


@allback.task
def linger(cx: allback.Context, gate: str) -> None:
    if os.path.exists(gate):
        cx.emit("late")
    else:
        time.sleep(0.05)
        cx.spawn(linger, gate)


def test_a_protected_job_is_backed_up_and_its_wait_warns_of_a_backup_that_fails(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    gate, place = (tmp_path_factory.mktemp("away") / name for name in ("gate", "copy"))

    def break_place() -> bool:
        shutil.rmtree(place / "claims", ignore_errors=True)
        (place / "claims").touch()
        return (place / "claims").is_file()

    def open_once_warned(gate: Path) -> None:
        try:
            within(60, lambda: any("backups" in str(it.message) for it in warned))
        finally:
            gate.touch()

    with allback.LocalCluster(2) as cluster:
        with pytest.raises(ValueError, match="every"):
            cluster.with_backups(place, every=-1)
        job = cluster.with_backups(place, every=0.5).submit("job", linger, str(gate))
        within(60, lambda: job.status().tasks > 0)
        assert list((place / "manifests").iterdir()), "a task has run before the first backup"
        other = cluster.submit("other", linger, str(gate))
        with pytest.raises(allback.AllbackError, match="another job"):
            other.protect(place, every=1)

        within(60, break_place)
        with warnings.catch_warnings(record=True) as warned:
            warnings.simplefilter("always")
            threading.Thread(target=open_once_warned, args=[gate]).start()
            assert job.wait().rewinds == 0
        assert any("a backup has failed" in str(it.message) for it in warned)
        assert list(job.results()) == ["late"]
