#!/usr/bin/env python3
"""The encoder sends black and silence, and nothing fails. Edges must stay on their sound relay, and must not blame it.
With `control` the picture is a test pattern."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.ts import frames

video = "" if CONTROL else "-vf drawbox=color=black:t=fill"
feed = frames(clip(20, video + " -c:v libx264 -preset veryfast -g 60 -b:v 600k", rate=60, audio="-af volume=0 -c:a aac"))
rig = Chain()
edges = ["edge", *(f"edge-{n}" for n in range(5))]
for name in edges[1:]:
    rig.add_edge(name, [])
time.sleep(4)
rig.finish(play(feed, udp()))
moves = [line for name in edges for line in rig.log(name, "parent") if "too little" in line["message"]]
verdict(rig.alive() and not moves, f"{len(edges)} edges left a supplier {len(moves)} times for bringing too little of the feed, "
        f"{sum(line['name'] == 'source' for line in moves)} times for the source")
