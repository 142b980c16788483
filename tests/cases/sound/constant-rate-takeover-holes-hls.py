#!/usr/bin/python3 -B
"""Two sources get one flawless feed of MPEG sound alone, padded to a constant rate, the standby 0.3 s later. The leader is killed.

Right outcome: the standby finds no fault with its input, and the edge's HLS playlist has no gap but at the cut. Control: the feed is not padded."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.viewers import get
from tests.rig.threads import in_background, later
from tests.rig.ts import frames

mux = "-pes_payload_size 0" + ("" if CONTROL else " -muxrate 400k")
feed = frames(sh(f"ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=4 -t 18 -c:a mp2 -b:a 192k {mux} -f mpegts -"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(4)
later(8, rig.nodes["source"].kill)
later(0.3, lambda: play(feed, rtp(udp(5002))))
encoder, listed, holes = in_background(play, feed, rtp(udp())), set(), set()
while encoder.is_alive():
    playlist = (get("live.m3u8", 2) or b"").decode()
    listed |= set(re.findall(r"^\d+-(\d+)\.ts", playlist, re.M))
    holes |= set(re.findall(r"#EXT-X-GAP\n(?:#.*\n)*\d+-(\d+)\.ts", playlist))
    time.sleep(0.5)
breaks = sum("the input broke" in line["message"] for line in rig.log("standby", "epoch"))
verdict(len(listed) > 12 and len(holes) <= 1 and not breaks,
        f"of {len(listed)} segments, {sorted(holes)} are gaps; the standby says {breaks} times that its input broke; the edge logs gaps of {rig.gaps()} frames")
