#!/usr/bin/python3 -B
"""An edge with a `pace=1` output is frozen three times for a second. A paced frame is being written nearly all the time,
so each freeze falls inside one, and the rest of that frame reaches the decoder a second after its deadline.

Right outcome: no part of a frame leaves late (B3), or at the very least the edge logs it (docs/limits.md: "A stall
inside a write makes that frame late, which is logged"; docs/status.md: `late`).
Control: no freeze."""
import bisect, signal, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(14, video="-c:v libx264 -preset ultrafast -g 30 -b:v 4M -minrate 4M -maxrate 4M -bufsize 1M -x264-params nal-hrd=cbr",
                   mux="-omit_video_pes_length 0"))
rig = Chain(outputs=["udp://127.0.0.1:6002?pace=1"])
paced = Sink(6002)


def freeze():
    rig.nodes["edge"].send_signal(signal.SIGSTOP)
    time.sleep(1)
    rig.nodes["edge"].send_signal(signal.SIGCONT)


for at in [] if CONTROL else (5, 7.51, 10.02):
    later(at, freeze)
sent = play(feed, udp())
time.sleep(2)
data, late = bytes(paced.data), {}
for index in Result(sent, paced).delays:
    at, frame = sent[index]
    ms = (paced.times[bisect.bisect_right(paced.offsets, data.find(frame) + len(frame) - 1) - 1] - at - 1.2) * 1000
    if ms > 500:
        late[index] = round(ms)
logged = len(rig.log("edge", "late"))
verdict(len(late) <= logged, f"frames that ended over 500 ms late, with the ms: {late}; `late` lines: {logged}")
