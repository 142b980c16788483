#!/usr/bin/env python3
"""A studio and a stadium have a source each, and the stadium's date is 0.25 s behind, which no node warns of. A site's channel is switched
from the studio to the stadium. Nothing fails, and the site has every frame of both feeds. Yet the studio stops at the switch's time, and the
channel is dark until the stadium's keyframe, which can be a whole group later.

Right outcome: the old feed plays until the new one's keyframe is due, or at worst pauses for the dates' difference.
`control` puts that date 0.1 s behind."""

from tests.rig.case import given, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL

AT = 16


def check(control):
    behind = 0.1 if control else 0.25
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "na", "r2": "eu"}, {"oslo": "eu"}, {"studio": 1, "pitch": 1}) as c:
        c.plan["feeds"]["studio"]["sources"], c.plan["feeds"]["pitch"]["sources"] = ["s1"], ["s2"]
        c.add_channel("oslo", "studio")
        c.go()
        c.clocks["s2"].change(step_ms=-1000 * behind)
        c.wait_until(1.5)
        c.restart_encoder("pitch", 0.5)  # Its keyframes now come just after each whole second.
        c.wait_until(9)
        c.must("s1", "switch", KEY, "@s1", "pitch", "oslo", "--at", c.when(AT))
        c.wait_until(AT + 5)
        record = c.record()
    for feed in c.feeds:
        given(record.carried("oslo", feed, AT - 1, AT + 2)[feed] >= 175, f"the site lacked frames of {feed}")
    frames = record.seen["oslo", "udp", CHANNEL]
    old, new = ([got.t for got in frames if record.name(got) == feed] for feed in c.feeds)
    given(old and new, "the channel was not cut")
    dark = new[0] - old[-1]
    logged = sum(e["event"] in ("gap", "output_gap", "stall") and old[-1] < e["t"] < new[0] + 1 for e in record.log("oslo"))
    return dark < behind + 0.1, f"with dates {behind} s apart, the channel was dark for {dark:.2f} s; {logged} gaps or stalls were logged"


main(check)
