#!/usr/bin/python3 -B
"""ristreceiver calls an edge's RIST listener over a perfect network. On air, the operator changes that output's `bandwidth`
and reloads. Right outcome: the receiver gets every frame, or the edge logs those that it did not get.
With `simple` the edge calls in the simple profile instead. With `control` the file is reloaded unchanged."""
import sys, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(18, mux="-omit_video_pes_length 0"))
sink, simple = Sink(6100), "simple" in sys.argv
rig = Chain(outputs=[("rist://127.0.0.1:9000?profile=simple&" if simple else "rist://@127.0.0.1:9000?") + "bandwidth=50000"])
spawn(["ristreceiver", "-p", "0" if simple else "1", "-i", f"rist://{'@' if simple else ''}127.0.0.1:9000", "-o", "udp://127.0.0.1:6100"])


def reload():
    if not CONTROL:
        text = open("edge.toml").read()
        open("edge.toml", "w").write(text.replace("bandwidth=5", "bandwidth=6"))
    spawn([BIN, "reload", "edge.toml"]).wait()


later(10, reload)
sent = play(feed, udp())
time.sleep(4)
had = set(range(150, len(sent))) - set(Result(sent, rig.sink).missing)
lost = sorted(had & set(Result(sent, sink).missing))
logged = sum(line["frames"] for line in rig.log("edge", "output_gap") if "rist" in line["output"])
verdict(rig.alive() and len(had) > 200 and len(lost) <= logged,
        f"the RIST receiver lacks {len(lost)} frames that an unchanged output got {lost[:1] + lost[-1:]}; output_gap names {logged}")
