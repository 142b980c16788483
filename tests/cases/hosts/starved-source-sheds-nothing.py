#!/usr/bin/env python3
"""A source has two feeds of 0.5 Mbps, and last one of 40 Mbps. For 30 s another program leaves it half of the processor time that they took.

Right outcome: it sheds the last feed within seconds, and the first plays. In `control` the last feed's encoder stops as the other program starts."""
import os
import time
from pathlib import Path

from tests.rig.case import main
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.threads import in_background

CORE = max(os.sched_getaffinity(0))


def take_all_but(share):
    os.sched_setaffinity(0, [CORE])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(90))
    while True:
        until = time.time() + 0.01 * (1 - share)
        while time.time() < until:
            pass
        time.sleep(0.01 * share)


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu"}, {"oslo": "eu"}, {"a": 0.5, "b": 0.5, "c": 40}) as c:
        c.go()
        c.wait_until(4)
        pid = c.world.running["s1"].pid
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), [CORE])

        def used():
            return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100

        before = used()
        time.sleep(2)
        share = (used() - before) / 4
        if control:
            in_background(c.restart_encoder, "c", 100)
        c._fork(take_all_but, share)
        c.wait_until(38)
        record = c.record()
    shed = [(e["feed"], round(e["t"] - 6)) for e in record.log("s1") if "no time for all" in e["message"]]
    played = [record.carried("oslo", "a", at, at + 2)["a"] for at in range(16, 36, 2)]
    return sum(played) > 1080, f"with {share:.1%} of a core, the first feed played {played} of each 120 frames from 10 s on; shed, and when: {shed}"


main(check)
