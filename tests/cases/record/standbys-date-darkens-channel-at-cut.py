#!/usr/bin/env python3
"""The standby's date is 1.5 s behind the leader's, which no node warns of. A site's channel is switched, and the leader dies just after
the cut. The feed's own output loses nothing. The standby dates its frames before the switch, so the channel goes dark, with no gap logged.

Right outcome: a wrong date moves no frame, a takeover costs at most 12, and a switch that was made holds.
`control` gives both sources the same date."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "na", "r2": "eu"}, {"oslo": "eu"}, {"studio": 1, "pitch": 1}) as c:
        c.add_channel("oslo", "studio")
        c.go()
        c.clocks["s2"].change(step_ms=0 if control else -1500)
        c.wait_until(9)
        c.must("s1", "switch", KEY, "@s1", "pitch", "oslo", "--at", c.when(16))
        c.wait_until(16.3)  # The keyframe is at 16.22.
        if c.leader("pitch") != "s1":
            raise CannotJudge("s1 does not lead")
        c.kill("s1")
        c.wait_until(23)
        record = c.record()
    own, channel = (record.carried("oslo", output, 16.3, 21)["pitch"] for output in ("pitch", CHANNEL))
    logged = sum(e["event"] in ("gap", "output_gap", "stall") and 16 < e["t"] < 22 for e in record.log("oslo"))
    warned = sum("date" in e["message"] for node in c.nodes for e in record.log(node))
    if own < 260:
        raise CannotJudge(f"the feed's own output got only {own} frames")
    return channel >= own - 12, (f"after the cut, the feed's own output got {own} frames and the channel {channel}; "
                                 f"{logged} gaps or stalls were logged, and {warned} lines about a date")


main(check)
