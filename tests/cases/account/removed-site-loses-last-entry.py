#!/usr/bin/env python3
"""An applied plan no longer has the site oslo, which revokes it while it plays. No host or line fails.
Right outcome: the report has all but oslo's last moments as played, and just those as unrecorded.
With the argument `control`, oslo stays in the plan and only loses its right."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, deploy, report_by_feed, start
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.threads import in_background
from tests.rig.ts import frames

desk.PATIENCE_S = 40

PLAN = ONE_RELAY + """\
lima = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
%s
[[rights]]
feeds = ["final"]
to = %s
"""
OSLO = 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }'
feed, sinks = frames(clip(55)), [Sink(6000), Sink(6001)]
start(*deploy(PLAN % (OSLO, ["oslo", "lima"])))
in_background(play, feed, udp())
time.sleep(12)
# An edge closes an entry at every tenth second.
time.sleep((9 - time.time()) % 10)
apply(PLAN % (OSLO if CONTROL else "", ["lima"]))
time.sleep(25)
got, row = len(frames(bytes(sinks[0].data))), report_by_feed("source")["oslo", "final"]
verdict(got - row["frames_played"] < 75 and row["unrecorded_seconds"] < 2
        and abs(got - row["frames_played"] - 30 * row["unrecorded_seconds"]) < 15,
        f"oslo's decoder got {got} frames with no gap; the report has {row['frames_played']} played and {row['unrecorded_seconds']} s unrecorded")
