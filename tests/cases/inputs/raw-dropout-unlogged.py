#!/usr/bin/python3 -B
"""ffmpeg's stream reaches the only source as raw UDP, and the encoder's network drops out for about a third of a second,
from one picture's start to another's. As happens one time in 16, the video's counter fits across the hole. The time stamps
skip, and the counters of the sound and of the tables jump, so the loss is plain to see.

Right outcome: the lost pictures are logged as a gap (FRAME-9, FRAME-5), and live.ts waits for a keyframe (VIEW-1).
Control: a dropout of nearly the same length, across which the video's counter does not fit."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.viewers import WEB, open_url
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

feed = frames(clip(12, video="-c:v libx264 -preset ultrafast -g 60 -b:v 1M", rate=60, mux="-omit_video_pes_length 0"))
video = [sum(pid(p) == 0x100 for p in packets(data)) for _, data in feed]
first, count = next((a, n) for n in range(18, 26) for a in range(365, 390) if (sum(video[a:a + n]) % 16 == 0) != CONTROL)
rig = Chain()
viewed = bytearray()


def view():
    answer = open_url(WEB + "live.ts", timeout=20)
    while data := answer.read1(65536):
        viewed.extend(data)


later(3, view)
play(feed[:first] + feed[first + count:], udp())
time.sleep(2.5)
logged = sum(g["last"] - g["first"] + 1 for g in rig.log("edge", "gap") if g["first"] > 300 and "woke" not in g["cause"])
opening = lambda n: next(p for p in packets(feed[n][1]) if pid(p) == 0x100)
orphans = sum(opening(n) in viewed for n in range(first + count, 420))
if VERBOSE:
    rig.show()
verdict(logged >= count and not orphans, f"{count} pictures lost, {logged} logged as gaps, {len(rig.log('source', 'input_damaged'))} input_damaged; "
        f"live.ts got {orphans} pictures between the hole and the next keyframe")
