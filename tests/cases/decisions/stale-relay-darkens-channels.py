#!/usr/bin/env python3
"""A set has two sources and a relay. The relay loses its paths to the sources for 16 s, and the edges draw the feed from the sources.
Meanwhile an operator gives eight commands, a second apart, none of which bears on any channel.

Right outcome: each channel gets the frames that the feed's own output gets, since its edge is in touch with both sources.
In `control` the relay keeps its paths."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import CHANNEL, Cluster


def check(control):
    with Cluster({"s1": "eu", "s2": "eu"}, {"r1": "na"}, {"oslo": "eu", "ny": "na"}, {"pitch": 0.5}) as c:
        paths = [] if control else [ends for source in c.sources for ends in ((source, "r1"), ("r1", source))]
        for edge in c.edges:
            c.add_channel(edge, "pitch")
        c.go()
        c.wait_until(6)
        c.must("s1", "apply", "cup.toml")
        c.wait_until(14)
        start = c.now()
        c.world.change(("block", *ends, 1) for ends in paths)
        for second in range(1, 9):
            c.wait_until(start + second)
            c.must("s1", "on-air", "@s1")
        c.wait_until(start + 16)
        c.world.change(("block", *ends, -1) for ends in paths)
        time.sleep(3)
        record = c.record()
    lacking = {}
    for edge in c.edges:
        own, channel = (record.carried(edge, output, start, start + 16)["pitch"] for output in ("pitch", CHANNEL))
        if own < 800:
            raise CannotJudge(f"{edge} got only {own} of 960 frames")
        lacking[edge] = own - channel
    return max(lacking.values()) < 12, f"of the frames that their edges played, the channels lack {lacking}"


main(check)
