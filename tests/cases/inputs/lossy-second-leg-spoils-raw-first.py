#!/usr/bin/python3 -B
"""One encoder's datagrams come by two legs. The first is raw UDP, and loses nothing. The second is RTP, or with `raw` raw UDP too, comes 5 ms
later, and loses 2% of its datagrams. Right outcome: only what all legs lack is lost, so the recording has every packet and no gap is logged.
With `control` the second leg loses nothing."""
import random
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import in_background
from tests.rig.ts import VIDEO_PID, packets, pid

data = clip(24, mux="-omit_video_pes_length 0")
# As ffmpeg does, it flushes after each picture, and sends tables and sound when the next is due.
feed, piece, is_open = [], b"", False
for packet in packets(data):
    if is_open and (pid(packet) != VIDEO_PID or packet[1] & 0x40):
        feed.append((len(feed) / 30, piece))
        piece, is_open = b"", False
    piece, is_open = piece + packet, is_open or pid(packet) == VIDEO_PID
is_raw = "raw" in sys.argv[1:]
rig = Chain(["udp://127.0.0.1:5000", f"{'udp' if is_raw else 'rtp'}://127.0.0.1:5002"], ["recording.ts"])
second, chance = udp(5002), random.Random(1)


def lossy(datagram):
    if CONTROL or chance.random() > 0.02:
        second(datagram)


time.sleep(4)
in_background(lambda: (time.sleep(0.005), play(feed, lossy if is_raw else rtp(lossy))))
play(feed, udp(5000))
time.sleep(3)
got = Path("recording.ts").read_bytes()
given(rig.alive() and len(got) > len(data) / 2, "the feed did not play")
lacking = [number for number, (_, piece) in enumerate(feed) if number > 30 and piece not in got]
said = sorted({line["message"].split(": ")[-1] for line in rig.log("source", "input_damaged")})
verdict(not lacking, f"one leg had everything; the recording lacks packets of the frames {lacking}; "
        f"the edge logged {rig.gaps('damaged')} damaged frames, and the source said {said}")
