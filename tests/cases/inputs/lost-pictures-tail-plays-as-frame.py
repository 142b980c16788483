#!/usr/bin/python3 -B
"""An RTP input is out for 0.4 s, three times. It stops after a whole frame, and comes back in the sound and null packets at the end of a later one.
Right outcome: no part of a frame whose picture was lost is played (FRAME-1, FRAME-7), and each lost frame is logged (FRAME-5).
With `control` the input comes back at the start of a picture."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.sandbox import DIR
from tests.rig.loopback.situations.streams import judge_that_only_whole_frames_play
from tests.rig.ts import frames, packets, pid

feed = frames(clip(14, mux="-omit_video_pes_length 0 -muxrate 1500k -pes_payload_size 300", audio="-c:a aac -b:a 128k"))
has = lambda data, wanted: any(pid(p) == wanted and p[3] & 0x10 for p in packets(data))
datagrams = [(t, n, data[at:at + 1316]) for n, (t, data) in enumerate(feed) for at in range(0, len(data), 1316)]
lost = set()
for moment in 4, 7, 10:
    back = next(i for i, (t, n, data) in enumerate(datagrams) if t > moment and has(data, 0x101)
                and not any(has(rest, 0x100) for _, m, rest in datagrams[i:i + 40] if m == n))
    last = datagrams[back][1]
    lost |= {i for i, (_, n, _) in enumerate(datagrams) if last - 12 < n <= last and (i < back or CONTROL)}
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
time.sleep(1)
judge_that_only_whole_frames_play(rig, feed, [(t, data) for t, _, data in datagrams], lost)
