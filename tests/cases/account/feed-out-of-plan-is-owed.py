#!/usr/bin/env python3
"""The feed studio is taken out of the plan by `apply` while its encoder runs, and 25 s later it is put back.
Right outcome: no site is charged for the time in which the plan had no such feed.
With the argument `control`, the feed stays in the plan, and the right to it is taken away for that time."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, deploy, report_by_feed, start
from tests.rig.loopback.encoders import play, udp
from tests.rig.threads import in_background
from tests.rig.ts import frames

desk.PATIENCE_S = 40


def plan(has_studio):
    text = """name = "cup"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
"""
    for port, name in enumerate(["final", "studio"] if has_studio or CONTROL else ["final"]):
        text += f'[feeds.{name}]\nsources = ["source"]\ninput = "udp://127.0.0.1:{5000 + port}"\noutputs = "udp://127.0.0.1:{6000 + port}"\n'
    return text + f'[[rights]]\nto = ["oslo"]\nfeeds = {["final", "studio"] if has_studio else ["final"]}\n'


feed, sinks = frames(clip(80)), [Sink(6000), Sink(6001)]
start(*deploy(plan(True)))
for port in 5000, 5001:
    in_background(play, feed, udp(port))
time.sleep(15)
apply(plan(False))
time.sleep(25)
apply(plan(True))
time.sleep(30)
row = report_by_feed("source")["oslo", "studio"]
verdict(row["frames_played"] > 600 and row["unrecorded_seconds"] < 3,
        f"oslo, which never failed, has {row['unrecorded_seconds']} s unrecorded of studio, and played {row['frames_played']} frames")
