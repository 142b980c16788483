#!/usr/bin/env python3
"""A source listens for SRT as in the manual's first example, srt://:9000?passphrase=... On air, the operator adds a second leg and
reloads. That may cost what an encoder's restart does: no more than 2 s of frames. With `output` it is an edge's SRT listener whose
latency is changed. With `control` the listener names one address."""
import json, sys, time

from tests.rig.case import BIN, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import SrtSender, play, udp
from tests.rig.loopback.sandbox import sh, spawn
from tests.rig.threads import later
from tests.rig.ts import frames

mode = sys.argv[1] if sys.argv[1:] else ""
feed = frames(clip(18, mux="-omit_video_pes_length 0"))
call = "srt://127.0.0.1:9000?passphrase=correct-horse-battery"
listen = call + "&mode=listener" if mode == "control" else call.replace("127.0.0.1", "")
if mode == "output":
    role, change, rig = "edge", (listen, listen + "&latency=200"), Chain(outputs=[listen])
    sink, send = Sink(6100), udp()
    spawn(["srt-live-transmit", "-q", call, "udp://127.0.0.1:6100"])
else:
    role, change, rig = "source", (json.dumps([listen]), json.dumps([listen, "rtp://127.0.0.1:5000"])), Chain(input=[listen])
    sink, send = rig.sink, SrtSender(call)
time.sleep(1.5)


def reload():
    text = open(role + ".toml").read().replace(*change)
    open(role + ".toml", "w").write(text)
    sh(f"'{BIN}' reload {role}.toml")


later(5, reload)
sent = play(feed, send)
time.sleep(2)
missing = Result(sent, sink).missing
failures = [line["message"] for line in rig.log(role, "input_failed", "output_failed")]
verdict(rig.alive() and len(missing) <= 60 + rig.excused(), f"{len(missing)} frames ({len(missing) / 30:.1f} s) missing; {failures[:1]}")
