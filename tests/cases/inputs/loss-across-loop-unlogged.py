#!/usr/bin/python3 -B
"""A player loops a clip of 4 s over RTP, with its own stamps each round. The path loses half a second around the start of the third round,
which the RTP numbers show. Right outcome: the loss is logged, as a gap and a hole, since no stamps can count it. With `control` the loss is in the middle of that round."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import frames

once = frames(clip(4, mux="-omit_video_pes_length 0"))
feed = [(4 * turn + t, data) for turn in range(3) for t, data in once]
begins = 294 if CONTROL else 234
rig = Chain("rtp://127.0.0.1:5000")
time.sleep(1)
send, is_lost = udp(), False
numbered = rtp(lambda datagram: is_lost or send(datagram))
zero = time.time()
for n, (due, data) in enumerate(feed):
    time.sleep(max(0, zero + due - time.time()))
    is_lost = begins <= n < begins + 15
    play([(due, data)], numbered)
time.sleep(2)
lacked = len(feed) - len(frames(bytes(rig.sink.data)))
verdict(rig.alive() and 15 <= lacked <= 60 and rig.gaps() and (lacked <= rig.gaps() + 3 or (rig.holes() and not CONTROL)),
        f"the decoder lacks {lacked} of {len(feed)} pictures; {rig.gaps()} are logged as gaps, and {rig.holes()} holes")
