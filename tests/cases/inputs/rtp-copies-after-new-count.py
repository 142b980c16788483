#!/usr/bin/env python3
"""An RTP input gets every datagram on time and in order, and one in 23 again, 2 s late. Every 6 s the gateway begins its numbers again, with the same SSRC.

Right outcome: the copies are dropped. With `all` every datagram comes again. With `control` the numbers run on."""
import struct, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.ts import frames, packets, pid

feed = frames(clip(28, "-c:v libx264 -preset ultrafast -g 60 -b:v 8M -minrate 8M -maxrate 8M -bufsize 1M -x264-params nal-hrd=cbr", rate=60))
rig = Chain("rtp://127.0.0.1:5000")
time.sleep(2)
wire, late, zero, turn, number = udp(), [], time.time(), 0, 0


def gateway(data):
    global turn, number
    now = time.time()
    if now > zero + 6 * (turn + 1) and not CONTROL:
        turn, number = turn + 1, 0
    datagram = struct.pack(">BBHII", 0x80, 33, number, int(now * 90000) & 0xFFFFFFFF, 7) + data
    number += 1
    wire(datagram)
    if number % 23 == 0 or "all" in sys.argv:
        late.append((now + 2, datagram))
    while late and late[0][0] < now:
        wire(late.pop(0)[1])


sent = play(feed, gateway)
result = rig.finish(sent)
video = lambda data: b"".join(p for p in packets(data) if pid(p) == 0x100)
whole = {video(data) for _, data in sent}
wrong = sum(video(data) not in whole for _, data in frames(bytes(rig.sink.data)))
verdict(rig.alive() and not wrong and len(result.missing) <= rig.excused() + 1, f"{wrong} wrong pictures were output; {result}; gaps logged: {rig.gaps()}")
