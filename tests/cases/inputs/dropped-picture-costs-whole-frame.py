#!/usr/bin/env python3
"""An encoder sends raw UDP in full datagrams, with sound, and now and then drops a picture before it encodes it. Nothing is lost on the way.
The source takes whole pictures before such a drop for broken, and skips them.
Right outcome: every byte is played.
With the argument `cbr`, it pads to a constant rate. With `control`, it drops no picture."""
import sys
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, log, start
from tests.rig.loopback.sandbox import spawn

start(*deploy("""name = "cup"
[feeds.studio]
sources = ["hall"]
input = "udp://127.0.0.1:5000"
[sources]
hall = { address = "127.0.0.1:7000", status.listen = 7080, status.check_content = false }
[edges]
oslo = { feeds.studio.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }
"""))
await_start()
decoder = Sink(6000)
time.sleep(4)
kept = "1" if CONTROL else r"mod(n+1\,23)"
rate = "-muxrate 1500k" if "cbr" in sys.argv else ""
spawn((f"ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine -vf select={kept} -fps_mode passthrough -c:v libx264 "
       f"-preset ultrafast -tune zerolatency -g 30 -b:v 800k -c:a aac -flush_packets 0 {rate} -f mpegts udp://127.0.0.1:5000?pkt_size=1316").split())
time.sleep(30)
given(len(decoder.data) > 300_000, f"only {len(decoder.data)} bytes were played")
gaps = log("oslo", "gap")
verdict(not gaps, f"nothing was lost, and the edge logged {len(gaps)} gaps: {[(gap['first'], gap['last'], gap.get('cause')) for gap in gaps]}")
