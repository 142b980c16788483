#!/usr/bin/python3 -B
"""An edge with a plain output and one with `offset=800ms` is stopped with SIGTERM and started again at once, three times on air.
Right outcome: at each output, each frame is either output or logged as a gap, and never both. With `control` it is reloaded instead."""
import signal

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(20, "-c:v libx264 -preset ultrafast -g 60 -b:v 600k", "-omit_video_pes_length 0", rate=60))
late = Sink(6100)
rig = Chain("rtp://127.0.0.1:5000", ["udp://127.0.0.1:6100?offset=800ms"])


def restart():
    if CONTROL:
        return rig.nodes["edge"].send_signal(signal.SIGHUP)
    rig.nodes["edge"].terminate()
    rig.nodes["edge"].wait()
    rig.start("edge")


def logged(*events):
    """The tables before the first picture are frame 0."""
    return {n - 1 for line in rig.log("edge", *events) for n in range(line["first"], line["last"] + 1)}


for at in (8, 12.03, 16.06):
    later(at, restart)
sent = play(feed, rtp(udp()))
judged = set(range(240, len(sent)))
missing = set(rig.finish(sent, 3).missing) & judged
unlogged, both = missing - logged("gap"), logged("gap") & judged - missing
late_unlogged = set(Result(sent, late).missing) & judged - logged("gap", "output_gap")
verdict(rig.alive() and not unlogged and not both and not late_unlogged,
        f"plain output: {len(missing)} missing, {len(unlogged)} of them not logged, and {len(both)} output yet logged as a gap; "
        f"later output: {len(late_unlogged)} missing and not logged")
