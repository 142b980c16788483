#!/usr/bin/env python3
"""An edge without a channel is running when a plan gives it its first taker.
Right outcome: the taker's channel plays its match. With `control` the edge has the taker from its start."""
import time

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import got
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, has_logged, url_on_page
from tests.rig.ts import frames

feed = frames(clip(30, "-c:v libx264 -preset ultrafast -g 15 -b:v 150k", "-omit_video_pes_length 0"))
zero = int(time.time()) + 15
BEFORE = HUBS + """[feeds]
a = { sources = "source", input = "udp://127.0.0.1:5000" }
[[rights]]
feeds = "a"
to = ["hub-1", "hub-2"]
"""
AFTER = BEFORE + f"""[[rights]]
matches = "first"
to = "tv2"
[matches]
first = {{ feeds = "a", from = {desk.date(zero)}, until = {desk.date(zero + 6)} }}
[takers]
tv2 = {{ via = "hub-1", latency = "1 s" }}
"""
desk.start(*desk.deploy(AFTER if CONTROL else BEFORE))
sent = encode(feed, 5000)
await_given("the hub plays", lambda: has_logged("hub-1", "playing from"))
desk.apply(AFTER)
await_given("the hub listens", lambda: has_logged("hub-1", "listening on"))
tv2, _ = call(url_on_page("tv2", "hub-1"), 6000)
desk.until(zero + 10)
had, owed = got(sent, tv2.data, zero + 1, zero + 5.8)
verdict(had == owed > 0, f"the taker got {had} of {owed} frames")
