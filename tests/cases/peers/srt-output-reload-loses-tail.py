#!/usr/bin/python3 -B
"""An edge calls an SRT receiver with a latency of 1 s. On air, the operator changes that output's `maxbw` and reloads.
Right outcome: the receiver gets every frame, or the edge logs those that it did not get. With `control` the file is reloaded unchanged."""
import time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(16, mux="-omit_video_pes_length 0"))
sink = Sink(6100)
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000?mode=listener", "udp://127.0.0.1:6100"])
rig = Chain(outputs=["srt://127.0.0.1:9000?latency=1000&maxbw=5000000"])


def reload():
    if not CONTROL:
        text = open("edge.toml").read()
        open("edge.toml", "w").write(text.replace("maxbw=5", "maxbw=6"))
    spawn([BIN, "reload", "edge.toml"]).wait()


later(10, reload)
sent = play(feed, udp())
time.sleep(4)
had = set(range(150, len(sent))) - set(Result(sent, rig.sink).missing)
lost = sorted(had & set(Result(sent, sink).missing))
logged = sum(line["frames"] for line in rig.log("edge", "output_gap") if "srt" in line["output"])
verdict(rig.alive() and len(had) > 200 and len(lost) <= logged + 1,
        f"the SRT receiver lacks {len(lost)} frames that an unchanged output got {lost[:1] + lost[-1:]}; output_gap names {logged}")
