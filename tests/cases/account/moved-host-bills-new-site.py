#!/usr/bin/env python3
"""An applied plan moves the host box from the site oslo, which has the feed, to the site rome, which has no right to it.
Right outcome: all that box played was played at oslo, so the report bills oslo for it, and rome for nothing.
With the argument `control`, box stays at oslo, and the plan takes the right from oslo."""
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
box = { site = "%s", status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome-1 = { site = "rome", status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
lima = { status.listen = 7084, feeds.final.outputs = "udp://127.0.0.1:6002" }
[[rights]]
feeds = ["final"]
to = %s
"""
feed, sinks = frames(clip(55)), [Sink(6000), Sink(6001), Sink(6002)]
start(*deploy(PLAN % ("oslo", ["oslo", "lima"])))
in_background(play, feed, udp())
time.sleep(12)
# An edge closes an entry at every tenth second.
time.sleep((8 - time.time()) % 10)
apply(PLAN % ("oslo" if CONTROL else "rome", ["lima"]))
time.sleep(25)
got, rows = len(frames(bytes(sinks[0].data))), report_by_feed("source")
played = {site: row["frames_played"] for (site, _), row in rows.items()}
verdict(played.get("rome", 0) == 0 and abs(played["oslo"] - got) < 10,
        f"oslo's decoder got {got} frames and rome's {len(sinks[1].data)} bytes; the report bills oslo for {played['oslo']} "
        f"({rows['oslo', 'final']['unrecorded_seconds']} s unrecorded), and rome, which never had a right, for {played.get('rome', 0)}")
