#!/usr/bin/env python3
"""The source is paused for 3 s. While the edge is dry, its own host freezes for 14 s, and so sleeps through 13 s of a sound feed that
its twin plays. The edge's log and the report must put those frames down to the host. With `control` the source is not paused.
`cut`: the edge is cut off instead of the source being paused."""
import signal, sys, time

from tests.rig.case import BIN, CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, sh
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(36))
rig = Chain()
rig.add_edge("twin", [])
time.sleep(4)
if "cut" in sys.argv:
    later(8, lambda: firewall("udp dport 7002 drop", "udp sport 7002 drop"))
    later(11, firewall)
elif not CONTROL:
    later(8, lambda: rig.nodes["source"].send_signal(signal.SIGSTOP))
    later(11, lambda: rig.nodes["source"].send_signal(signal.SIGCONT))
later(10.5, lambda: rig.nodes["edge"].send_signal(signal.SIGSTOP))
later(24.5, lambda: rig.nodes["edge"].send_signal(signal.SIGCONT))
play(feed, udp())


def by_cause(node):
    counts = {}
    for gap in rig.log(node, "gap"):
        counts[gap["cause"]] = counts.get(gap["cause"], 0) + gap["last"] - gap["first"] + 1
    return counts


if VERBOSE:
    print(sh(f"'{BIN}' report source.toml").decode())
verdict(rig.gaps("woke too late") > 300, f"frozen for 420 frames, the edge logged {by_cause('edge')}; its twin {by_cause('twin')}")
