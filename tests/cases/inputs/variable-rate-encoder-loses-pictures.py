#!/usr/bin/env python3
"""ffmpeg encodes a screen with libx264 at a variable rate: 30 pictures a second while it moves, and 5 while it is still, for 3 s in 8.
Nothing stalls. The encoder looks a fixed number of pictures aso its delay grows during each still and shrinks after it.
The source takes that for a hold-up, and every site skips pictures around each still as `not received in time`.
Right outcome: a change of the encoder's own delay costs no picture. With `control` the encoder does not look ahead."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import datagrams
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.small_set import Set
from tests.rig.ts import pictures

nodes = Set({"a": ["udp://127.0.0.1:5000"]})
time.sleep(2)
spawn(("ffmpeg -v error -re -f lavfi -i testsrc2=s=160x90:r=30 -vf select='lt(mod(t,8),5)+not(mod(n,6))' -vsync vfr -frames:v 480 "
       f"-c:v libx264 -threads 3 -preset veryfast -g 30 {'-tune zerolatency' if CONTROL else ''} "
       "-f mpegts udp://127.0.0.1:5000?pkt_size=1316").split()).wait()
time.sleep(2)
played = len(pictures(b"".join(datagram[12:] for datagram in datagrams(nodes.sinks["oslo"]))))
verdict(played == 480, f"the site played {played} of 480 pictures, and logged {nodes.frames_in_gaps()} in gaps")
