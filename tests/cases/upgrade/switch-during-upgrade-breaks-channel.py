#!/usr/bin/env python3
"""Twins have a channel on feed a, at 8 s of latency. One is upgraded, and half a second later the operator switches the site to feed b, at 1.2 s.
The old process hears nothing of it, and keeps the output for its 8 s of feed a, while the new one makes the cut.
Right outcome: both twins send the same datagrams, and no RTP number steps back.
With the argument `control`, the switch comes when the upgrade is over."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, datagrams, playing, rtp_leaps
from tests.rig.loopback.desk import await_start, deploy, file, log, order, start
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.successors import upgrade
from tests.rig.threads import in_background
from tests.rig.ts import frames

clips = [
    frames(clip(55, f"-vf hue=h={90 * n} -c:v libx264 -preset ultrafast -g 30 -b:v 400k", f"-omit_video_pes_length 0 -output_ts_offset {900 * n}"))
    for n in range(2)
]
start(*deploy("""name = "cup"
[feeds]
a = { sources = ["source"], input = "udp://127.0.0.1:5000", latency = "8 s" }
b = { sources = ["source"], input = "udp://127.0.0.1:5001" }
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo-1 = { site = "oslo", status.listen = 7083, channel.feed = "a", channel.outputs = "rtp://127.0.0.1:6000?late=200ms" }
oslo-2 = { site = "oslo", status.listen = 7084, channel.feed = "a", channel.outputs = "rtp://127.0.0.1:6002?late=200ms" }
"""))
await_start()
alone, upgraded = Sink(6000), Sink(6002)
for port, feed in enumerate(clips, 5000):
    encode(feed, port)
playing(alone, upgraded)
time.sleep(6)
said = []
upgrading = in_background(lambda: said.append(upgrade(file("oslo-2"))))
upgrading.join() if CONTROL else time.sleep(0.5)
order("switch", "b", "oslo")
time.sleep(14)
given(said and said[0][0] == 0, f"the upgrade said {said}")
given(not rtp_leaps(alone), "the twin that was left alone made no clean cut")
owed, came = datagrams(alone), datagrams(upgraded)
lacking, unlike = len(set(owed[:-50]) - set(came)), len(set(came[:-50]) - set(owed))
logged = sum(line["frames"] for line in log("oslo-2", "output_gap"))
verdict(not lacking and not unlike and not rtp_leaps(upgraded),
        f"the upgraded twin lacks {lacking} datagrams, and sent {unlike} others; RTP steps: {rtp_leaps(upgraded)}; {logged} frames logged as skipped")
