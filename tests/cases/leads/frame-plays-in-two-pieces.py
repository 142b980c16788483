#!/usr/bin/env python3
"""The encoder's line stalls for 900 ms in the middle of a frame: after its picture, which fills its last datagram, and before its sound. Nothing is lost.
Right outcome: no partial frame is output, and none late. So that frame leaves whole at one moment, or what cannot is dropped and logged.
With the argument `control`, the stall lasts 500 ms."""
import time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import rtp, udp
from tests.rig.ts import DATAGRAM, PACKET, VIDEO_PID, frames, packets, pid


def picture_ends(frame):
    return PACKET * (1 + max(n for n, packet in enumerate(packets(frame)) if pid(packet) == VIDEO_PID))


feed = frames(clip(14, mux="-omit_video_pes_length 0 -pes_payload_size 0", audio="-c:a mp2 -b:a 192k"))
fitting = [data for due, data in feed if 5 < due < 11 and picture_ends(data) % DATAGRAM == 0 and len(data) > picture_ends(data) + 3 * PACKET]
if not fitting:
    cannot_judge("no picture fills its last datagram")
held, cut = fitting[0], picture_ends(fitting[0])
rig = Chain(input="rtp://127.0.0.1:5000")
send, zero = rtp(udp()), time.time()
for due, data in feed:
    time.sleep(max(0, zero + due - time.time()))
    for at in range(0, len(data), DATAGRAM):
        if data is held and at == cut:
            sent_at = time.time()
            time.sleep(0.5 if CONTROL else 0.9)
        send(data[at:at + DATAGRAM])
time.sleep(2.5)
got = bytes(rig.sink.data)
if len(rig.sink.order_of(feed)) < len(feed) / 2:
    cannot_judge("the edge played too little")
picture, rest = (rig.sink.time_of(got.find(piece)) - sent_at if piece in got else None for piece in (held[:cut], held[cut:]))
logged = len(rig.log("edge", "gap") + rig.log("source", "input_damaged"))
if picture is None or rest is None:
    verdict(rest is None and logged, f"the picture left after {picture} s and its sound after {rest} s; {logged} losses were logged")
verdict(rest - picture < 0.016, f"the frame's picture left {picture * 1000:.0f} ms after it was sent, and its last {len(held) - cut} bytes "
        f"{(rest - picture) * 1000:.1f} ms later; {logged} losses were logged")
