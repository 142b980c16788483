#!/usr/bin/env python3
"""Four times an ordinary encoder stalls for 400 ms between a picture and the sound after it, and then catches up. Nothing is lost.

Right outcome: only the first stall costs anything: that sound, which is logged, and its HLS segment.
In `control` each stall comes just before a picture."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import rtp, udp
from tests.rig.loopback.viewers import follow
from tests.rig.ts import DATAGRAM, PACKET, VIDEO_PID, frames, packets, payload, pid


def picture_ends(frame):
    return PACKET * (1 + max(n for n, packet in enumerate(packets(frame)) if pid(packet) == VIDEO_PID))


def starts(data, its_pid):
    return {payload(packet) for packet in packets(data) if pid(packet) == its_pid and packet[1] & 0x40}


feed = frames(clip(22, audio="-c:a mp2 -b:a 192k"))
held = [next(data for due, data in feed if due > at and starts(data[picture_ends(data):], VIDEO_PID + 1)) for at in (5.3, 8.3, 11.3, 14.3)]
rig = Chain(input="rtp://127.0.0.1:5000")
segments = follow(8080, "")
send, zero = rtp(udp()), time.time()
for due, data in feed:
    time.sleep(max(0, zero + due - time.time()))
    cut = picture_ends(data) if data in held and not CONTROL else len(data)
    for part, stall in ((data[:cut], 0.4 * (data in held)), (data[cut:], 0)):
        for at in range(0, len(part), DATAGRAM):
            send(part[at:at + DATAGRAM])
        time.sleep(stall)
time.sleep(2.5)
given(segments, "the viewers got nothing")
judged = b"".join(data for due, data in feed if 4 < due < 18)
viewers_lack = len(starts(judged, VIDEO_PID) - starts(b"".join(segments.values()), VIDEO_PID))
lost_sound = len(starts(judged, VIDEO_PID + 1) - starts(bytes(rig.sink.data), VIDEO_PID + 1))
gaps = rig.gaps("damaged before the source")
most = 0 if CONTROL else 1
verdict(viewers_lack <= 30 * most and gaps <= most and lost_sound <= gaps + rig.excused(),
        f"HLS lacks {viewers_lack} pictures and the decoder {lost_sound} pieces of sound; {gaps} frames were logged as damaged before the source")
