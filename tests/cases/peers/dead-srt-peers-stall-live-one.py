#!/usr/bin/env python3
"""An edge calls one SRT decoder that is well, and 47 that are switched off, as between matches. The good one must get every frame:
an output that fails "never delays another". With `input`, a source calls 47 encoders that are off, and has one live SRT feed with 500 ms of latency.
A number among the arguments replaces the 47. With the argument `control`, there are none."""
import json
import sys
import time

from tests.rig.case import CONTROL, given, ranges, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.situations.many_feeds import keep_calling, start
from tests.rig.logs import frames_in_gaps
from tests.rig.ts import frames


def plan(count, input=lambda n: f"udp://127.0.0.1:{5000 + n}", outputs=None, edge="", top=""):
    feeds = "".join(f'f{n} = {{ sources = ["source"], input = {json.dumps(input(n))}, outputs = {json.dumps(outputs(n))} }}\n' for n in range(count))
    return (f'name = "cup"\n{top}\n[feeds]\n{feeds}[sources]\nsource = {{ address = "127.0.0.1:7000", status.listen = 7080 }}\n'
            f"[edges]\nedge = {{ status.listen = 7082 {edge} }}\n")


dead = [f"srt://127.0.0.1:{9001 + n}" for n in range(0 if CONTROL else next((int(word) for word in sys.argv if word.isdigit()), 47))]
feed = frames(clip(26, "-s 160x90 -c:v libx264 -preset ultrafast -g 50 -b:v 200k", "-omit_video_pes_length 0", rate=50))
sink = Sink(6000)
if "input" in sys.argv:
    inputs = ["srt://127.0.0.1:9000", *dead]
    desk.deploy(plan(len(inputs), inputs.__getitem__, lambda n: [f"udp://127.0.0.1:{6000 + n}?late=40ms"], edge=', takes = ["f0"]', top='latency = "500 ms"'))
    keep_calling("udp://127.0.0.1:5000", "srt://127.0.0.1:9000?mode=listener")
else:
    desk.deploy(plan(1, outputs=lambda n: ["srt://127.0.0.1:9000", *dead]))
    keep_calling("srt://127.0.0.1:9000?mode=listener", "udp://127.0.0.1:6000")
start("source"), start("edge")
desk.await_start()
time.sleep(2)
sent = play(feed, udp())
time.sleep(2)
given(sink.data, "the feed did not play")
# The first 6 s are for joining.
missing = [number for number in Result(sent, sink).missing if 300 <= number < len(feed) - 1]
excused = frames_in_gaps(desk.log("edge", "gap"), "woke too late")
said = [line["message"] for line in desk.log("edge", "gap", "output_gap")][-1:]
verdict(len(missing) <= excused, f"beside {len(dead)} dead peers, the good decoder lacks {len(missing)} of {len(feed) - 301} frames ({ranges(missing)}); the edge last logs {said}")
