#!/usr/bin/python3 -B
"""A source listens for SRT on one address, srt://127.0.0.1:9000?mode=listener. On air, the operator changes its `latency` and reloads.
That may cost what an encoder's restart does: no more than 2 s of frames. With `output` it is an edge's listener.
With `control` the listener is on every address."""
import sys, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import SrtSender, play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(20, mux="-omit_video_pes_length 0"))
call = "srt://127.0.0.1:9000?passphrase=correct-horse-battery"
listen = (call.replace("127.0.0.1", "") if CONTROL else call + "&mode=listener") + "&latency=120"
if "output" in sys.argv:
    role, rig, sink, send = "edge", Chain(outputs=[listen]), Sink(6100), udp()
    spawn(["srt-live-transmit", "-q", call, "udp://127.0.0.1:6100"])
else:
    role, rig = "source", Chain(input=listen)
    sink, send = rig.sink, SrtSender(call)
time.sleep(1.5)


def reload():
    text = open(role + ".toml").read()
    open(role + ".toml", "w").write(text.replace("latency=120", "latency=200"))
    spawn([BIN, "reload", role + ".toml"]).wait()


later(8, reload)
sent = play(feed, send)
time.sleep(2)
missing = [index for index in Result(sent, sink).missing if index > 150]
failures = [line["message"] for line in rig.log(role, "input_failed", "output_failed")]
verdict(rig.alive() and len(missing) <= 60 + rig.excused(), f"{len(missing)} frames ({len(missing) / 30:.1f} s) missing; {failures[:1]}")
