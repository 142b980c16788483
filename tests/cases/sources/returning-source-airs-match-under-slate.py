#!/usr/bin/env python3
"""A feed's only source is cut off for 10 s, and the operator gives `slate on` at a relay. It is `Done` over 6 s before the source is back.

Right outcome: no site plays a picture of the match that was captured after the `Done`. In `control` the slate goes up before the cut."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.frames import SLATE


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "na"}, {"oslo": "eu", "ny": "na"}, {"pitch": 1}) as c:
        c.add_slate(["pitch"])
        c.go()
        c.wait_until(6)
        c.must("s1", "apply", "cup.toml")
        if control:
            c.must("r1", "slate", "@r1", "on", "--key", KEY)
        time.sleep(3)
        c.split(["s1"])
        back = c.now() + 10
        time.sleep(1)
        c.must("r1", "slate", "@r1", "on", "--key", KEY)
        done = c.now()
        c.wait_until(max(back, done + 6))
        c.heal(["s1"])
        time.sleep(5)
        record = c.record()
    if any(record.seen[edge, "udp", "pitch"][-1].index != SLATE for edge in c.edges):
        raise CannotJudge("the slate never played")
    aired = {edge: record.carried(edge, "pitch", done, c.now())["pitch"] for edge in c.edges}
    return not any(aired.values()), f"pictures of the match that the sites played under `slate on`: {aired}"


main(check)
