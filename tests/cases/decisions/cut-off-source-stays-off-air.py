#!/usr/bin/env python3
"""The feed is off air, and the leading source's venue is cut off, so that it has no input either. The operator runs on-air, and the
standby carries the match. In it rome's host is dead for 12 s. Then the first source is back.
Right outcome: the report has those seconds as unrecorded, as it does until the first source is back.
With the argument `control`, the first source is killed and restarted, and not cut off."""
import time

from tests.rig.case import verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, deploy, must, nodes, report_by_feed, start, until
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.situations.matches import lose_venue, regain_venue
from tests.rig.threads import in_background
from tests.rig.ts import frames

desk.PATIENCE_S = 40

feed, sinks = frames(clip(85)), [Sink(6000), Sink(6001)]
zero = int(time.time()) + 1
start(*deploy(TWO_SOURCES))
sends = [udp(5000), udp(5001)]
play(feed[:240], lambda part: [send(part) for send in sends])
must("off-air", "hosts/source/node.toml")
until(zero + 13)
lose_venue()
until(zero + 16)
in_background(play, feed[600:], udp(5000))
must("on-air", "hosts/source/node.toml")
until(zero + 30)
nodes["rome"].kill()
until(zero + 42)
start("rome")
until(zero + 68)
span = "--from", date(zero + 25), "--to", date(zero + 45)
before = report_by_feed("source", *span)["rome", "final"]
regain_venue()
until(zero + 80)
row = report_by_feed("source", *span)["rome", "final"]
verdict(row["unrecorded_seconds"] > 10, f"rome was dead for 12 s of these 20; the report had {before['unrecorded_seconds']} s unrecorded, and once "
        f"the first source is back has {row['frames_played']} of 600 frames played, {row['frames_missed']} missed and {row['unrecorded_seconds']} s unrecorded")
