#!/usr/bin/python3 -B
"""An edge calls three listening SRT decoders from one fixed `localport`, as a firewall's rule may require. It is killed and started
again at once, three times. Right outcome: each decoder has the feed again within 2 s. With `control` each call has a fixed port of its own."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(34, mux="-omit_video_pes_length 0"))
rig = Chain(outputs=[f"srt://127.0.0.1:{6100 + n}?localport={5555 + n * CONTROL}" for n in range(3)])
sinks = [Sink(6200 + n) for n in range(3)]
for n in range(3):
    spawn(["srt-live-transmit", "-q", f"srt://127.0.0.1:{6100 + n}?mode=listener", f"udp://127.0.0.1:{6200 + n}"])
time.sleep(2)
for moment in 6, 16, 26:
    later(moment, lambda: rig.restart("edge"))
rig.finish(play(feed, udp()))
if not all(sink.times for sink in sinks):
    verdict(False, "could not judge: a decoder never played")
end = rig.sink.times[-1]
darks = [[round(b - a, 1) for a, b in zip(sink.times, sink.times[1:] + [end]) if b - a > 0.25] for sink in sinks]
verdict(rig.alive() and max(sum(darks, [0])) <= 2, f"the decoders were dark for these seconds: {darks}")
