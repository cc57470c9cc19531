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


GREETING = "old"


@allback.task
def paths(cx: allback.Context, right: int, down: int) -> int | None:
    cx.add("expanded")
    if right == 0 or down == 0:
        return 1
    with cx.scope(sum_parts):
        for rest in [(right - 1, down), (right, down - 1)]:
            cx.wait_for(rest, paths, *rest)
    return None


@allback.task
def sum_parts(cx: allback.Context) -> int:
    return int(sum(cx.results()))


@allback.task
def picky(cx: allback.Context, gate: str) -> None:
    if GREETING == "old":
        raise ValueError("the program is the old one")
    cx.emit(GREETING)
    cx.spawn(linger, gate)


@allback.task
def quest(cx: allback.Context, gate: str) -> None:
    cx.spawn(paths, 4, 4)
    cx.spawn(picky, gate)


def test_a_shipped_job_goes_back_with_its_lemmas_and_the_program_of_its_retry(
    tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    gate, place, dir = (tmp_path_factory.mktemp("away") / it for it in ("gate", "copy", "cluster"))

    def manifests() -> set[Path]:
        return set((place / "manifests").iterdir())

    with allback.LocalCluster(2, dir=dir) as cluster:
        protecting = cluster.with_backups(place, every=3600)
        job = protecting.submit_keeping_lemmas("job", quest, str(gate), on_failure="park")  # type: ignore[call-arg]
        with pytest.raises(allback.JobStalled):
            job.wait()
        assert job.lemma((1, 1)) is None, "a rewind could take it back"
        first = manifests()
        monkeypatch.setitem(globals(), "GREETING", "new")
        job.retry(quest)
        within(60, lambda: manifests() - first and not manifests() & first)
        tasks = job.status().tasks
        within(60, lambda: job.status().tasks > tasks + 10)

    # Both programs go with these disks.
    for worker in dir.glob("worker-*"):
        shutil.rmtree(worker)
    gate.touch()
    with allback.LocalCluster(2, dir=dir) as cluster:
        job = cluster.job("job")
        job.protect(place, every=3600, rewind_after=0)
        status = job.wait(timeout=60)
        assert (status.rewinds, status.counters["expanded"]) == (1, 24)
        assert sorted(job.results(), key=str) == [70, "late", "new"]
        assert len(job.lemmas()) == 23


def test_a_program_that_comes_after_a_loss_goes_back_with_its_job_and_is_asked_for_if_it_is_lost_too(
    tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    gate, place, dir = (tmp_path_factory.mktemp("away") / it for it in ("gate", "copy", "cluster"))
    gate.touch()
    with allback.LocalCluster(2, dir=dir) as cluster:
        with allback.Client(cluster.join) as keeper:
            protecting = keeper.with_backups(place, every=3600)
            job = protecting.submit("job", picky, str(gate), on_failure="park")  # type: ignore[call-arg]
            with pytest.raises(allback.JobStalled):
                job.wait()
        # No backup has this program. It is the old one still, so the task is parked again.
        cluster.job("job").retry(picky)

    for worker in dir.glob("worker-*"):
        shutil.rmtree(worker)
    with allback.LocalCluster(2, dir=dir) as cluster:
        job = cluster.job("job")
        job.protect(place, every=1, rewind_after=0)
        within(60, lambda: "retry --program" in str(cluster.status()["waits"]))
        monkeypatch.setitem(globals(), "GREETING", "new")
        job.retry(picky)
        within(60, lambda: job.status().verdict == "done")
        assert (job.status().rewinds, list(job.results())) == (1, ["new", "late"])
