#!/usr/bin/python3 -B
"""Two sources get one encoder's stream, the standby 20 ms later, and nothing is lost. The encoder sends in lumps of 0.4 s, as
`ffmpeg -re -i clip.ts -c copy` does, and they begin with the PAT and PMT. Right outcome: the lead stays, no gap is logged, and HLS and
live.ts have every picture. With `control` each lump begins just after the tables."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import DIR, spawn
from tests.rig.loopback.viewers import WEB, get
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

data = clip(18, audio="-an", mux="-omit_video_pes_length 0 -sdt_period 100")
ps, feed, tables = packets(data), [], 0
for before, p in zip([None] * 2 + ps, ps):
    if pid((before or b"\0\1\0") if CONTROL else p) == 0:
        tables += 1
        if tables % 4 == 1:
            feed.append([tables // 4 * .4, b""])
    if feed:
        feed[-1][1] += p
rig = Chain(outputs=[DIR + "/all.ts"])
rig.add_standby("udp://127.0.0.1:5002")
time.sleep(4)
spawn(["curl", "-sN", "--noproxy", "*", "-o", "live.ts", WEB + "live.ts"])
later(.02, lambda: play(feed, udp(5002)))
play(feed, udp())
holes = (get("live.m3u8") or b"").count(b"#EXT-X-GAP")
time.sleep(3)
pictures = lambda stream: [frame[:188] for _, frame in frames(stream)[1:]]
sent, played, viewed = pictures(data)[60:-1], pictures(open("all.ts", "rb").read()), pictures(open("live.ts", "rb").read())
takeovers, gaps = len(rig.log("source", "epoch") + rig.log("standby", "epoch")) - 1, rig.gaps() - rig.excused()
lacks = len(set(sent) - set(viewed))
verdict(rig.alive() and not (takeovers or gaps or holes or lacks),
        f"{takeovers} takeovers; the recording lacks {len(set(sent) - set(played))} of {len(sent)} pictures and has {len(played) - len(set(played))} twice; "
        f"{gaps} frames logged as gaps; live.ts lacks {lacks}; the last playlist has {holes} gaps")
