#!/usr/bin/env python3
"""A site's two hosts carry the studio on their channel, by a right that lasts until the kick-off, and then the match. Nothing fails, and neither misses a frame.
Right outcome: the RTP numbers run on at the cut, and no host says that it missed one.
With the argument `control`, the right to the studio lasts 5 s longer."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, rtp_leaps
from tests.rig.loopback.desk import await_start, date, deploy, file, run, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match

feeds = Feeds(45, "studio", "a")
zero = int(time.time()) + 14
decoders = Sink(6000), Sink(6002)
edges = TWINS.replace("channel.outputs", 'channel.feed = "studio", channel.outputs')
start(*deploy(feeds.plan(f"""{edges}{match("final", "a", zero, zero + 100)}[[rights]]
matches = ["final"]
to = ["oslo"]
[[rights]]
feeds = ["studio"]
to = ["oslo"]
until = {date(zero + (5 if CONTROL else 0))}
""")))
await_start()
feeds.play()
until(zero + 15)
owed = feeds.between("studio", zero - 5, zero - 1.5) | feeds.between("a", zero + 1.1, zero + 12)
given(all(owed <= set(feeds.shown(decoder)) for decoder in decoders), "the hosts did not play")
alarms = sum("missed a cut" in run("status", file(name))[1] for name in ("oslo-1", "oslo-2"))
leaps = [rtp_leaps(decoder) for decoder in decoders]
verdict(not alarms and not any(leaps), f"{alarms} hosts say that they missed a cut, and RTP numbers leapt by {leaps}")
