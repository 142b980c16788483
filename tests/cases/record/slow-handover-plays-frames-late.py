#!/usr/bin/env python3
"""A lone source is upgraded on air, and its busy host keeps the new process waiting for some tenths of a second.

The encoder sends evenly all the while, and its datagrams wait in the inherited socket with the kernel's stamps.
The new process ignores the stamps of its first read, and dates all those pictures as captured just then. So every
site holds the picture, and then puts out a burst of frames that are up to the whole wait late. Nothing is logged,
and the report calls them played.

Right: each frame leaves at capture + 1.2 s, or is skipped, or the upgrade is refused. The same wait
at any other time moves no frame. The control has it 3 s before an upgrade that is not held up.
"""

import os
import signal
import time
from pathlib import Path

from record_kit import ask

from tests.rig import case
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.threads import comes_about, in_background

WAIT_S, ALLOWED_S = 0.5, 0.06  # A source may smooth its input by 50 ms.


def hold(pid: int, until: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(max(0, until - time.time()))
    os.kill(pid, signal.SIGCONT)


def successors(pid: int) -> list[int]:
    children = (child for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split())
    return [int(child) for child in children if Path(f"/proc/{child}/cmdline").read_text().split("\0")[1:2] == ["run"]]


def hold_successor(c: Cluster, old: int) -> None:
    """The old process gathers 1.5 s of input for the new one, and then hands over."""
    if comes_about(lambda: c.events("s1", "upgrading"), 10, 0.005):
        began = time.time()
        time.sleep(1.2)
        for pid in successors(old):
            hold(pid, began + 1.6 + WAIT_S)


def check(control: bool) -> tuple[bool, str]:
    with Cluster({"s1": "na"}, {"r1": "na"}, {"ny": "na", "oslo": "eu"}, {"world": 1}) as c:
        c.go()
        old = c.world.running["s1"].pid
        c.wait_until(9)
        if control:
            hold(old, time.time() + WAIT_S)
        else:
            in_background(hold_successor, c, old)
        c.wait_until(12)
        code, said = ask(c, "s1", "upgrade", "@s1")
        c.wait_until(21)
        record = c.record()
    figures, good = [f"the upgrade exited with {code}"], True
    for edge in c.edges:
        frames = [(got, record.sent["world"][got.n]) for got in record.seen[edge, "udp", "world"] if got.t > 8]
        case.given(len(frames) > 600, f"{edge} played only {len(frames)} frames")
        logged = [line["t"] for line in record.log(edge) if line["event"] == "late"]
        late = [got.t - sent.t - 1.2 for got, sent in frames if not any(abs(at - got.t) < 1 for at in logged)]
        late = [by for by in late if by > ALLOWED_S]
        good &= not late
        figures.append(f"{edge} played {len(late)} of {len(frames)} frames late, by up to {max(late, default=0) * 1000:.0f} ms")
    return good, "; ".join(figures)


case.main(check)
