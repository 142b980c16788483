#!/usr/bin/python3 -B
"""One encoder's datagrams come by two raw UDP legs at the same moment. The first leg loses nothing. The second loses the datagrams of one
picture every 2 s; with `first`, the legs swap parts. Right outcome: only what all legs lack is lost, so the recording has every packet and
no gap is logged. With `control` the lossy leg is left out."""
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.ts import VIDEO_PID, packets, pid

data = clip(24, mux="-omit_video_pes_length 0")
# As ffmpeg does, it flushes after each picture, and sends tables and sound when the next is due.
feed, piece, is_open = [], b"", False
for packet in packets(data):
    if is_open and (pid(packet) != VIDEO_PID or packet[1] & 0x40):
        feed.append((len(feed) / 30, piece))
        piece, is_open = b"", False
    piece, is_open = piece + packet, is_open or pid(packet) == VIDEO_PID
rig = Chain(["udp://127.0.0.1:5000", "udp://127.0.0.1:5002"], ["recording.ts"])
numbers = iter(number for number, (_, piece) in enumerate(feed) for _ in range(0, len(piece), 1316))
legs, lossy, lost = (udp(5000), udp(5002)), "first" not in sys.argv[1:], range(90, 690, 61)


def link(datagram):
    number = next(numbers)
    for place, leg in enumerate(legs):
        if place != lossy or not (CONTROL or number in lost):
            leg(datagram)


time.sleep(4)
play(feed, link)
time.sleep(3)
got = Path("recording.ts").read_bytes()
given(rig.alive() and len(got) > len(data) / 2, "the feed did not play")
lacking = [number for number, (_, piece) in enumerate(feed) if number > 30 and piece not in got]
said = sorted({line["message"].split(": ")[-1] for line in rig.log("source", "input_damaged")})
verdict(not lacking, f"one leg had everything, and the other lost {len(lost)} pictures; the recording lacks the pictures {lacking}; "
        f"the edge logged {rig.gaps('damaged')} damaged frames, and the source said {said}")
