#!/usr/bin/env python3
"""Two sites have a channel on feed a, whose encoder sends a keyframe every 2 s. Rome is upgraded half a second after the encoder starts, so its old
process holds the feed's first frames. The channel has given out nothing yet, so its outputs are handed over at once, and neither process sends those frames.
Right outcome: Rome's decoder gets the same frames as Oslo's.
With the argument `control`, the upgrade comes 4 s after the encoder starts."""
import time

from tests.rig.case import CONTROL, given, ranges, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacking_pictures
from tests.rig.loopback.desk import await_start, deploy, file, log, report_by_feed, start
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

feed = frames(clip(12, "-c:v libx264 -preset ultrafast -g 60 -b:v 400k", "-omit_video_pes_length 0"))
start(*deploy("""name = "cup"
[feeds]
a = { sources = ["source"], input = "udp://127.0.0.1:5000" }
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7083, channel.feed = "a", channel.outputs = "udp://127.0.0.1:6000?late=1s" }
rome = { status.listen = 7085, channel.feed = "a", channel.outputs = "udp://127.0.0.1:6004?late=1s" }
"""))
await_start()
oslo, rome = Sink(6000), Sink(6004)
time.sleep(8)
sent = encode(feed)
time.sleep(4 if CONTROL else 0.5)
must_upgrade(file("rome"))
await_end(sent, feed, 7)
given(not lacking_pictures(feed[:-30], oslo.data), "the site that was left alone lacks frames")
lacking = lacking_pictures(feed[:-30], rome.data)
told = [line["message"] for line in log("rome", "gap", "output_gap")]
billed = {site: (row["frames_played"], row["frames_missed"]) for (site, _), row in report_by_feed("source").items()}
verdict(not lacking, f"Rome's decoder lacks frames {ranges(lacking)}; it logged {told}; played and missed by the report: {billed}")
