#!/usr/bin/python3 -B
"""A constant-rate RTP input breaks off in mid-picture for 1.4 s, three times. It comes back at the end of a later frame, among sound, null packets and a PCR.
Right outcome: no part of a frame whose picture was lost is played, and each lost frame is logged.
With `control` the part that comes holds no PCR."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.sandbox import DIR
from tests.rig.loopback.situations.streams import judge_that_only_whole_frames_play
from tests.rig.ts import frames, packets, pid

feed = frames(clip(15, mux="-omit_video_pes_length 0 -muxrate 1000k -pes_payload_size 300"))
datagrams = [(t, n, data[at:at + 1316]) for n, (t, data) in enumerate(feed) for at in range(0, len(data), 1316)]


def fits(i):
    rest = [p for _, n, data in datagrams[i:i + 40] if n == datagrams[i][1] for p in packets(data)]
    on_video = [p for p in rest if pid(p) == 0x100]
    return (any(pid(p) == 0x101 for p in rest) and not any(p[3] & 0x10 for p in on_video)
            and bool(on_video) != CONTROL)


lost = set()
for moment in 4, 8, 12:
    back = next(i for i, (t, _, _) in enumerate(datagrams) if t > moment and fits(i))
    lost |= set(range(next(i for i, (_, n, _) in enumerate(datagrams) if n == datagrams[back][1] - 42) + 1, back))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
time.sleep(1)
judge_that_only_whole_frames_play(rig, feed, [(t, data) for t, _, data in datagrams], lost)
