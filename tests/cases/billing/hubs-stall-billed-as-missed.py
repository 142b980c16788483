#!/usr/bin/env python3
"""A hub stops for 0.5 s, and later for 2 s. The SRT latency of its taker tv2 is longer than the first stop, and that of tv3 is shorter. One calls for
its channel, and the other for the feed. Right outcome: each statement has what the receiver got as played, and only what it lacked as missed and ours."""
import json
import time
from pathlib import Path

from tests.rig.case import await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import got
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import stall
from tests.rig.loopback.situations.hubs import HUBS, call, has_logged, url_on_page

FPS = 25
feed = looped(35, FPS, 200)
zero = int(time.time()) + 12
desk.start(*desk.deploy(HUBS + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
""" + f"""[matches]
final = {{ feeds = "world", from = {desk.date(zero)}, until = {desk.date(zero + 20)} }}
[[rights]]
matches = "final"
to = ["tv2", "tv3"]
[takers]
tv2 = {{ via = "hub-1", latency = "1 s" }}
tv3 = {{ via = "hub-1", latency = "200 ms" }}
"""))
sent = encode(feed, 5000)
await_given("the hub listens", lambda: has_logged("hub-1", "listening on"))
sinks = {"tv2": call(url_on_page("tv2", "hub-1"), 6002)[0], "tv3": call(url_on_page("tv3", "hub-1", "world"), 6003)[0]}
given(time.time() < zero - 1, "the set took too long to start")
for at, seconds in ((6, 0.5), (10, 2)):
    desk.until(zero + at)
    stall(desk.nodes["hub-1"], seconds)
desk.until(zero + 20 + 21)

counts = {}
for site, sink in sinks.items():
    desk.must("statement", desk.file("source"), "--site", site, "--from", desk.date(zero + 4), "--to", desk.date(zero + 18), "--out", f"{site}.json")
    total = json.loads(Path(f"{site}.json").read_text())["total"]
    counts[site] = (*got(sent, sink.data, zero + 4, zero + 18), total["frames_played"], total["frames_missed"], round(FPS * total["unknown_seconds"]),
                    total["by_fault"]["ours"]["frames"])
# The span's ends lie within a frame or two.
is_true = all(had - unknown - 2 <= played <= had + 2 and abs(played + missed + unknown - made) <= 2 and unknown <= 3 and ours == missed > 0
              for had, made, played, missed, unknown, ours in counts.values())
verdict(is_true and counts["tv2"][0] > counts["tv3"][0] + 15, f"got, sent, played, missed, unknown and ours: {counts}")
