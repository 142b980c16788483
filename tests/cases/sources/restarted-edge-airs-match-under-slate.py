#!/usr/bin/env python3
"""A feed's only source is cut off, and the operator gives `slate on` at a relay. Every edge logs it. Eight seconds later the source is back,
and three edges restart at about that time.

Right outcome: no site plays a picture of the match that was captured seconds after the `Done`. In `control` no edge restarts."""

from tests.rig.case import given, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.frames import SLATE

RESTARTS = {"bern": 7.3, "riga": 7.6, "oslo": 7.9}


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, dict.fromkeys([*RESTARTS, "rome"], "eu"), {"pitch": 0.3}) as c:
        c.add_slate(["pitch"])
        c.go()
        c.wait_until(6)
        c.must("s1", "apply", "cup.toml")
        c.wait_until(10)
        c.split(["s1"])
        c.wait_until(11)
        c.must("r1", "slate", "@r1", "on", "--key", KEY)
        done = c.now()
        for edge, after in RESTARTS.items():
            c.wait_until(done + after)
            if not control:
                c.restart(edge, 0)
        c.wait_until(done + 8)
        c.heal(["s1"])
        c.wait_until(done + 14)
        record = c.record()
    for edge in c.edges:
        heard = [line["t"] for line in record.log(edge) if line["message"] == "the slate is on"]
        given(heard and heard[0] < done + 2, f"{edge} did not hear of the command")
        given(record.seen[edge, "udp", "pitch"][-1].index == SLATE, f"{edge} did not end with the slate")
    aired = {edge: record.carried(edge, "pitch", done + 4, done + 14)["pitch"] for edge in c.edges}
    return not any(aired.values()), f"pictures of the match that the sites played under `slate on`: {aired}"


main(check)
