#!/usr/bin/env python3
"""An edge starts in the middle of a feed with groups of 2 s, on a line that drops out for 5 s in every 13. It plays most of the feed,
and its twin on the same line, which was there from the start, serves it. It must serve live.m3u8 too, and pass /health, at some time in
the 60 s. With `control` the line is sound."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.viewers import get
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(70, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 600k"))
rig = Chain()
rig.add_twin()
rig.nodes["twin"].kill()
text = open("twin.toml").read()
open("twin.toml", "w").write('listen = "127.0.0.1:7003"\n' + text)
rig.restart("twin")
time.sleep(4)
BASE = "http://127.0.0.1:"
answers = {"8080/live.m3u8": "", "7082/health": "", "8081/live.m3u8": ""}


def ask():
    for name in answers:
        answers[name] += "-" if get(name, 1, BASE) is None else "+"


later(8, lambda: rig.restart("edge"))
for second in range(9, 69):
    later(second, ask)
for second in () if CONTROL else range(18, 70, 13):
    later(second, lambda: firewall("udp dport {7002, 7003} drop"))
    later(second + 5, firewall)
result = rig.finish(play(feed, udp()))
verdict("+" in answers["8080/live.m3u8"] and "+" in answers["7082/health"],
        f"the edge played {result.sent - len(result.missing)} of {result.sent} frames; each second: {answers}")
