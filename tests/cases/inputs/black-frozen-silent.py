#!/usr/bin/env python3
"""A source has four feeds: one is well, one goes black for a while with one of its two languages silent, one freezes, and one shows a black slate.
Right outcome: each fault raises its alarm, which ends with it; nothing else raises one; each feed has a thumbnail; and ffmpeg runs only in idle time."""
import json
import os
import time
from pathlib import Path

from tests.rig.case import verdict
from tests.rig.loopback.api import await_that, require
from tests.rig.loopback.clips import clip
from tests.rig.loopback.desk import await_start, deploy, log, nodes, start
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

WHILE = "enable='between(t,4,28)'"
FEEDS = {
    "well": clip(70, "-c:v libx265 -preset ultrafast -x265-params keyint=50:log-level=0", audio="-c:a ac3"),
    "black": clip(70, f'-map 0 -map 1 -map 1 -vf "drawbox=t=fill:{WHILE}" -c:v libx264 -g 30', audio=f'-filter:a:1 "volume=0:{WHILE}" -c:a aac'),
    "frozen": clip(70, "-vf loop=720:1:120,setpts=N/30/TB -c:v mpeg2video -b:v 1M -bf 2", audio="-c:a mp2"),
    "slate": None,
}
EXPECTED = {("black", "the input's picture is black"), ("black", "the input's sound on PID 258 is silent"), ("frozen", "the input's picture is frozen")}
deploy('name = "cup"\n' + "".join(f'feeds.{name} = {{ sources = ["source"], input = "udp://127.0.0.1:{5000 + n}", slate = "slate.ts" }}\n' for n, name in enumerate(FEEDS)) + """
sources.source = { address = "127.0.0.1:7000", status.listen = 7080 }
edges.oslo = { status.listen = 7081, channel.outputs = "udp://127.0.0.1:6000" }
""")
Path("hosts/source/slate.ts").write_bytes(clip(1, "-vf drawbox=t=fill -c:v libx264", audio="-af volume=0 -c:a aac"))
cut = {5000 + n: frames(data) for n, data in enumerate(FEEDS.values()) if data}
start("source", "oslo")
await_start()
for port, feed in cut.items():
    encode(feed, port)
began, policies = time.time() + 4, []


def alarms():
    for children in Path(f"/proc/{nodes['source'].pid}/task").glob("*/children"):
        try:
            policies.extend(os.sched_getscheduler(int(child)) for child in children.read_text().split())
        except OSError:
            pass
    feeds = json.load(open_url("http://127.0.0.1:7080/feeds.json"))["feeds"]
    return {(feed["feed"], alarm["text"].removeprefix("source: ")) for feed in feeds for alarm in feed["alarms"] if "the input's" in alarm["text"]}


time.sleep(1)
await_that("the wall had the three alarms", lambda: alarms() == EXPECTED, 30)
took = time.time() - began
for name in FEEDS:
    require(open_url(f"http://127.0.0.1:7080/thumbnail.jpg?feed={name}").read().startswith(b"\xff\xd8"), f"{name} has no thumbnail")
await_that("the alarms ended", lambda: not alarms(), 35)
told = sorted((event["feed"], event["message"]) for event in log("source", "content_trouble", "content_unchecked"))
idle = policies.count(os.SCHED_IDLE)
verdict(told == sorted(EXPECTED) and idle >= 0.8 * len(policies), f"alarms within {took:.1f} s; ffmpeg was idle in {idle} of {len(policies)} looks; the log has {told}")
