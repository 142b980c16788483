#!/usr/bin/python3 -B
"""An encoder that leaves out a picture now and then sends raw UDP through a sender that spreads each picture evenly until the next, as one
that paces by the PCR does. Nothing is lost on the way. Right outcome: every picture plays, and no gap is logged.
With `control` the encoder leaves out none."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.ts import frames

drops = "0" if CONTROL else "floor(max(N-100,0)/40)"
feed = frames(clip(16, audio="-an", video=f"-vf \"setpts='PTS+{drops}'\" -vsync vfr -c:v libx264 -preset ultrafast -g 30 -b:v 1400k"))
rig = Chain(outputs=[DIR + "/all.ts"])
time.sleep(1)
send, zero = udp(), time.time()
for (start, data), (end, _) in zip(feed, feed[1:]):
    places = range(0, len(data), 1316)
    for index, at in enumerate(places):
        due = zero + start + (end - start) * index / len(places)
        time.sleep(max(0, due - time.time()))
        send(data[at:at + 1316])
time.sleep(2)
recorded = open("all.ts", "rb").read()
lost = [n for n in range(90, len(feed) - 2) if feed[n][1] not in recorded]
if VERBOSE:
    print(len(feed[100][1]) / 1316)
    rig.show()
verdict(rig.alive() and not lost, f"{len(lost)} whole pictures were not played {lost}, and {rig.gaps('damaged')} frames were logged as damaged")
