#!/usr/bin/env python3
"""Runs a lab command, and meanwhile stops single threads of its edges at random instants.

That is what an edge meets when a hypervisor takes one of its processors away. A quiet host does so
too rarely to compare two builds.

    bench/hold_up.py -- build/lockstep-lab run scenarios/tournament.toml --seconds 60
"""

import argparse
import ctypes
import os
import random
import subprocess
import threading
import time
from pathlib import Path

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_FOR_THREADS = 0x40000000
# An edge's two threads are neighbours in the list, so an even number keeps them with one holder.
THREADS_TO_A_HOLDER = 6

libc = ctypes.CDLL(None)
libc.ptrace.argtypes = [ctypes.c_long] * 4


def playout_threads(lab: int) -> list[int]:
    """Of every edge that the lab has started."""
    children = " ".join(path.read_text() for path in Path(f"/proc/{lab}/task").glob("*/children"))
    return [
        int(task.name)
        for child in children.split()
        if "-edge-" in Path(f"/proc/{child}/cmdline").read_text()
        for task in Path(f"/proc/{child}/task").iterdir()
        if task.name == child or (task / "comm").read_text().strip() == "backup playout"
    ]


def hold_up(threads: list[int], seconds: float, until: float, done: list[int]) -> None:
    """One thread at a time, so that no edge loses both of its processors at once."""
    while time.monotonic() < until:
        thread = random.choice(threads)
        if libc.ptrace(PTRACE_SEIZE, thread, 0, 0) != 0:
            raise SystemExit(f"cannot stop thread {thread}")
        libc.ptrace(PTRACE_INTERRUPT, thread, 0, 0)
        os.waitpid(thread, WAIT_FOR_THREADS)
        time.sleep(seconds)
        libc.ptrace(PTRACE_DETACH, thread, 0, 0)
        done.append(thread)
        time.sleep(random.uniform(0, seconds))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ms", type=float, default=20, help="how long each stop lasts")
    parser.add_argument("--after", type=float, default=12, help="seconds before the first stop")
    parser.add_argument("--seconds", type=float, default=55, help="how long the stops go on")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()

    with subprocess.Popen(options.command) as lab:
        time.sleep(options.after)
        threads = playout_threads(lab.pid)
        until = time.monotonic() + options.seconds
        done: list[int] = []
        holders = [
            threading.Thread(
                target=hold_up,
                args=(threads[at : at + THREADS_TO_A_HOLDER], options.ms / 1000, until, done),
            )
            for at in range(0, len(threads), THREADS_TO_A_HOLDER)
        ]
        for holder in holders:
            holder.start()
        for holder in holders:
            holder.join()
    print(f"{len(done)} stops of {options.ms:g} ms, among {len(threads)} threads")
    return lab.returncode


if __name__ == "__main__":
    raise SystemExit(main())
