#!/usr/bin/python3 -B
"""An RTP input gets every datagram on time and in order. Now and then the network also delivers one again, 2 s late.
Right outcome: the copies are dropped, by their numbers. With `control` they are 0.5 s late."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import frames

feed = frames(clip(30, "-c:v libx264 -preset ultrafast -g 60 -b:v 8M -minrate 8M -maxrate 8M -bufsize 1M -x264-params nal-hrd=cbr", rate=60))
rig = Chain("rtp://127.0.0.1:5000")
wire, late, count = udp(), [], [0]


def network(datagram):
    wire(datagram)
    count[0] += 1
    if count[0] % 101 == 0 and count[0] < 18000:
        late.append((time.time() + (.5 if CONTROL else 2), datagram))
    while late and late[0][0] < time.time():
        wire(late.pop(0)[1])


sent = play(feed, rtp(network))
result = rig.finish(sent)
whole = {data for _, data in sent}
wrong = sum(data not in whole for _, data in frames(bytes(rig.sink.data)))
verdict(rig.alive() and not wrong and len(result.missing) <= rig.excused() + 1, f"{wrong} wrong frames were output; {result}; gaps logged: {rig.gaps()}")
