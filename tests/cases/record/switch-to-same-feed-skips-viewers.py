#!/usr/bin/env python3
"""A site with two hosts is switched to the feed that its channel already has, as the manual advises in order to join twins.
Decoders get every frame. A viewer of the channel's live.ts loses the frames from the switch's time to the next keyframe.

Right outcome: the cut is made at a keyframe, and the viewer loses nothing.
`control` leaves out the switch."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    feeds = {"north": 0.3, "south": 0.3, "east": 0.3, "studio": 1}  # The studio's keyframes come 0.66 s after each whole second.
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, {"oslo-1": "eu", "oslo-2": "eu"}, feeds) as c:
        for edge in c.edges:
            c.add_channel(edge, "studio", only=True)
            c.add_viewers(edge, [CHANNEL])
        c.go()
        c.wait_until(8)
        if not control:
            c.must("s1", "switch", KEY, "@s1", "studio", "oslo", "--at", c.when(15))
        c.wait_until(21)
        record = c.record()
    decoded, viewed = ([record.carried(edge, CHANNEL, 14, 18, kind)["studio"] for edge in c.edges] for kind in ("udp", "ts"))
    if min(decoded) < 235:
        raise CannotJudge(f"the decoders got only {decoded} of 240 frames")
    return max(viewed) >= 238, f"of 240 frames around the switch, the two hosts' decoders got {decoded}, and their viewers {viewed}"


main(check)
