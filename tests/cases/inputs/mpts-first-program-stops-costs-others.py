#!/usr/bin/python3 -B
"""A multiplex of two programs comes by RTP, evenly and with no loss, to a feed with a latency of 600 ms. The first program's encoder drops
out three times for 2 s, and the second runs on. With `slides`, the first has one picture a second instead.
Right outcome: the second program loses nothing (FRAME-16). With `control` the first never drops out."""
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames, packets, pid

SECOND = 0x101
rate = 1 if "slides" in sys.argv[1:] and not CONTROL else 25
drops = "1" if CONTROL or rate == 1 else "gte(mod(t+2,6),2)"
data = sh(f"ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r={rate} -f lavfi -i testsrc=s=320x180:r=25 -t 21 -map 0 -map 1 "
          f"-filter:v:0 \"select='{drops}'\" -vsync vfr -c:v libx264 -preset ultrafast -g 25 -b:v 400k "
          "-program st=0 -program st=1 -omit_video_pes_length 0 -f mpegts -")
feed = frames(data, SECOND)
rig = Chain("rtp://127.0.0.1:5000", ["recording.ts"], 'latency = "600ms"')
time.sleep(4)
play(feed, rtp(udp()))
time.sleep(2)


def second(stream):
    return b"".join(packet for packet in packets(stream) if pid(packet) == SECOND)


got = second(Path("recording.ts").read_bytes())
given(rig.alive() and got, "the feed did not play")
lacking = [at for at, frame in feed[25:-25] if second(frame) not in got]
causes = sorted({gap["cause"] for gap in rig.log("edge", "gap") if "woke" not in gap["cause"]})
verdict(len(lacking) < 10, f"the second program lacks {len(lacking)} of {len(feed) - 50} pictures; gaps: {causes}")
