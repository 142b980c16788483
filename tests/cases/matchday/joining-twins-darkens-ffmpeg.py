#!/usr/bin/env python3
"""ffmpeg takes a twin's channel by RTP. The channel has been switched from the studio to a match, whose encoder started 5 s later. Then the operator
switches the site to the feed that it has, as the manual and the trouble advise for joining twins.
Right outcome: the decoder loses a second or two at most, and no RTP number comes twice.
With the argument `control`, there is no second switch."""
import collections, time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, datagrams, rtp_leaps
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.channels import TWINS, Feeds

feeds = Feeds(70, "studio", "a")
own = '"rtp://127.0.0.1:6000?late=1s"'
edges = TWINS.replace(own, f"[{own}, {own.replace('6000', '6100')}]").replace("channel.outputs", 'channel.feed = "studio", channel.outputs')
sink = Sink(6000)
start(*deploy(feeds.plan(edges)))
await_start()
zero = int(time.time())
feeds.sent["studio"] = encode(feeds.clips["studio"], 5000)
until(zero + 6)
feeds.sent["a"] = encode(feeds.clips["a"], 5001)
ffmpeg = spawn("ffmpeg -v quiet -i rtp://127.0.0.1:6100 -map 0:v -c copy -flush_packets 1 -f framecrc pictures".split())
for at in (15,) if CONTROL else (15, 25):
    order("switch", "a", "oslo", "--at", date(zero + at))
counts = []
for at in (19, 24, 30, 60):
    until(zero + at)
    counts.append(len(Path("pictures").read_text().splitlines()))
given(counts[1] - counts[0] > 130 and feeds.between("a", zero + 17, zero + 58) <= set(feeds.shown(sink)), "the channel did not play")
twice = sum(count > 1 for count in collections.Counter(each[2:4] for each in datagrams(sink)).values())
got = counts[3] - counts[2]
verdict(got > 850, f"ffmpeg, which {'still runs' if ffmpeg.poll() is None else 'has ended'}, got {got} of the next 900 pictures; RTP numbers leapt by {rtp_leaps(sink)}, and {twice} came twice")
