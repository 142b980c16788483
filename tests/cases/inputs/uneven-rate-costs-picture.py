#!/usr/bin/python3 -B
"""An encoder with a variable frame rate (or one that drops a few pictures) sends over SRT, and nothing is lost on the way. The picture
before one such step of 0.2 s happens to fill its last packet exactly, as one in 184 does. Right outcome: it plays, and no gap is logged.
With `control` the step comes one picture later, after a picture whose last packet is padded."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import SrtSender, play
from tests.rig.loopback.sandbox import DIR
from tests.rig.ts import frames, packets, pid


def encode(after):
    return frames(clip(24, audio="-an", video=f"-vf \"setpts='PTS+gt(N,{after})*5'\" -vsync vfr -c:v libx264 -preset ultrafast -g 30 -qp 30"))


def is_padded(frame):
    return bool([p for p in packets(frame) if pid(p) == 0x100][-1][3] & 0x20)


full = next(n for n, (_, frame) in enumerate(encode(9999)) if n > 100 and not is_padded(frame))
feed = encode(full + CONTROL)[:full + 90]
assert not is_padded(feed[full][1]) and is_padded(feed[full + 1][1])
rig = Chain(input="srt://:9000", outputs=[DIR + "/all.ts"])
send = SrtSender("srt://127.0.0.1:9000")
time.sleep(3)
play(feed, send)
time.sleep(2.5)
recorded = open("all.ts", "rb").read()
lost = [n for n in range(60, len(feed) - 1) if feed[n][1] not in recorded]
logged = rig.gaps("damaged")
verdict(rig.alive() and not lost and not logged, f"{len(lost)} whole pictures were not played {lost}, and {logged} frames were logged as damaged; "
        + "; ".join(line["message"] for line in rig.log("source", "input_damaged")))
