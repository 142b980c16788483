#!/usr/bin/python3 -B
"""One encoder comes by two legs, the second 2 s behind. Its video stops, and its sound and PCR go on. Four seconds later the first leg dies.
Right outcome: the second leg goes on after 10 s, when it cannot repeat any sound, and the edge logs the break. With `control` the video does not stop."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import in_background
from tests.rig.ts import dying, frames, packets, pid

feed = frames(sh("ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=25 -f lavfi -i anoisesrc=r=48000 -t 26 -threads 1 -c:v libx264 -preset ultrafast -g 25 -b:v 300k "
                 "-c:a mp2 -b:a 192k -pes_payload_size 0 -pcr_period 20 -omit_video_pes_length 0 -f mpegts -"))
feed = feed if CONTROL else dying(feed, 10, keep_the_rest=True)
rig = Chain(["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5010"], ["aired.ts"])
in_background(play, [frame for frame in feed if frame[0] < 14], rtp(udp(5000)))
time.sleep(2)
play(feed, rtp(udp(5010)))
time.sleep(2)
aired = set(packets(Path("aired.ts").read_bytes()))
owed = [packet for at, data in feed if 13 < at < 25 for packet in packets(data) if pid(packet) == 0x101 and packet[1] & 0x40]
lacking = sum(packet not in aired for packet in owed)
gaps = [(gap["last"] - gap["first"] + 1, gap["cause"]) for gap in rig.log("edge", "gap") if "woke" not in gap["cause"]]
verdict(rig.alive() and lacking * 0.024 <= (1.5 if CONTROL else 10.5) and owed[-1] in aired and (lacking <= 4 or bool(gaps) or rig.holes() > 0),
        f"the site lacks {lacking * 0.024:.1f} s of sound; logged gaps: {gaps}")
