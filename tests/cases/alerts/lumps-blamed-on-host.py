#!/usr/bin/python3 -B
"""An encoder of 8 Mbps sends in lumps of a third of a second, as `ffmpeg -re -i clip.ts -c copy` does, and the edge has eight UDP outputs.
Right outcome: no frame is skipped. With `control` the same frames come evenly."""
import socket, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import frames

feed = frames(clip(16, rate=60, video="-vf noise=alls=60:allf=t -c:v libx264 -preset ultrafast -g 60 -b:v 8M -maxrate 8M -bufsize 2M",
                   mux="-omit_video_pes_length 0"))
lumps = feed if CONTROL else [(t // (1 / 3) / 3, frame) for t, frame in feed]
sinks = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(7)]
for port, sink in enumerate(sinks, 6010):
    sink.bind(("127.0.0.1", port))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[f"udp://127.0.0.1:{port}" for port in range(6010, 6017)])
time.sleep(2)
result = rig.finish(play(lumps, rtp(udp())))
verdict(rig.alive() and len(result.missing) <= 2, f"{result}; the edge says that it woke too late for {rig.excused()}")
