#!/usr/bin/env python3
"""An edge writes 8 Mbps to a named pipe, whose reader pauses for 4 s. Halfway through the pause the edge is stopped with SIGTERM and started again.
Right outcome: the reader gets whole frames only, and its stream stays on the grid of 188 bytes.
With the argument `reload`, a reload takes the output away and a second brings it back instead. With `control`, the edge is left alone."""
import os, signal, sys, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh, spawn
from tests.rig.threads import later
from tests.rig.ts import frames, packets

feed = frames(clip(12, video="-c:v libx264 -preset ultrafast -g 30 -b:v 8M -qmin 1 -s 960x540", mux="-omit_video_pes_length 0"))
os.mkfifo("pipe")
reader = spawn(["cat", "pipe"], stdout=open("read.ts", "wb"))
rig = Chain("rtp://127.0.0.1:5000", ["./pipe"])
time.sleep(2)


def interrupt():
    if "reload" in sys.argv:
        text = open("edge.toml").read()
        for version in text.replace(', "./pipe"', ""), text:
            open("edge.toml", "w").write(version)
            sh(f"'{BIN}' reload edge.toml")
    elif not CONTROL:
        rig.nodes["edge"].terminate()
        rig.nodes["edge"].wait()
        rig.start("edge")


later(4, lambda: reader.send_signal(signal.SIGSTOP))
later(6, interrupt)
later(8, lambda: reader.send_signal(signal.SIGCONT))
play(feed, rtp(udp()))
time.sleep(3)
data = open("read.ts", "rb").read()
whole = [frame for _, frame in feed if frame in data]
stray = len(data) - sum(map(len, whole))
off_grid = sum(packet[0] != 0x47 for packet in packets(data))
verdict(len(whole) > 200 and not stray and not off_grid,
        f"the reader got {len(whole)} whole frames and {stray} bytes of a cut one; {off_grid} of its {len(data) // 188} packets are off the grid")
