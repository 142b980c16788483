#!/usr/bin/python3 -B
"""An edge listens for SRT, and a decoder calls it with libsrt's default settings, and again whenever the connection ends. The edge is
killed and started again at once. Right outcome: the decoder has the feed again within 2 s, as the UDP output has. With `calling` the
edge calls a decoder that listens. With `control` the edge is stopped with SIGTERM instead."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import later
from tests.rig.ts import frames

listens, calls = "srt://127.0.0.1:6100?mode=listener", "srt://127.0.0.1:6100"
output, decoder = (calls, listens) if "calling" in sys.argv[1:] else (listens, calls)
feed = frames(clip(16, mux="-omit_video_pes_length 0"))
rig, sink = Chain(outputs=[output]), Sink(6200)
spawn(["srt-live-transmit", "-q", decoder, "udp://127.0.0.1:6200"])
time.sleep(2)


def restart():
    if CONTROL:
        rig.nodes["edge"].terminate()
        rig.nodes["edge"].wait()
    rig.restart("edge")


later(6, restart)
rig.finish(play(feed, udp()))
by_udp, by_srt = (max(b - a for a, b in zip(times, times[1:])) for times in (rig.sink.times, sink.times))
verdict(rig.alive() and by_srt <= 2 and sink.times[-1] > rig.sink.times[-1] - 1,
        f"the SRT decoder was dark for {by_srt:.1f} s, the UDP decoder for {by_udp:.1f} s")
