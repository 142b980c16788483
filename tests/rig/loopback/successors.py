"""Upgrades nodes on air. A successor is no child of the case's, so it is ended by the id that it logs."""

import atexit
import contextlib
import os
import signal
import subprocess
from pathlib import Path

from .. import case
from ..logs import read_events
from .sandbox import DIR


def processes(name: str) -> list[int]:
    """All that have run the node, in order."""
    return [line["pid"] for line in read_events(f"{DIR}/{name}.log", "started") if "pid" in line]


def running(name: str) -> list[int]:
    def runs(pid: int) -> bool:
        with contextlib.suppress(OSError):
            return os.readlink(f"/proc/{pid}/cwd") == DIR
        return False

    return list(filter(runs, dict.fromkeys(processes(name))))


def has_ended(pid: int) -> bool:
    """A killed process leaves `running` with its first thread, but holds its ports until its last one has ended."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


@atexit.register
def _end_successors() -> None:
    for log in Path(DIR).glob("*.log"):
        for pid in running(log.stem):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def upgrade(file: str) -> tuple[int, str]:
    """Hands the node over to a new process of the program. Returns the command's exit code and words."""
    words = [case.BIN, "upgrade", file]
    done = subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def must_upgrade(file: str) -> None:
    code, said = upgrade(file)
    case.given(code == 0, f"the upgrade said: {said}")
