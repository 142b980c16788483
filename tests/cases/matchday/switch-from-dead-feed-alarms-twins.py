#!/usr/bin/env python3
"""A match's encoder stops, so the operator switches Oslo's twins to the studio. Neither twin loses a frame, and both cut on the same one.
Right outcome: RTP numbers run on through the cut, and no twin says that it missed the cut.
With the argument `control`, the encoder runs on."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, rtp_leaps
from tests.rig.loopback.desk import await_start, date, deploy, file, order, run, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match

feeds = Feeds(45, "a", "studio")
zero = int(time.time()) + 10
start(*deploy(feeds.plan(TWINS + match("final", "a", zero, zero + 200))))
await_start()
decoders = Sink(6000), Sink(6002)
if not CONTROL:
    feeds.clips["a"] = [(at, frame) for at, frame in feeds.clips["a"] if at < zero + 6 - time.time()]
feeds.play()
until(zero + 8)
order("switch", "studio", "oslo", "--at", date(zero + 13))
until(zero + 28)
shown = [feeds.shown(decoder) for decoder in decoders]
cuts = [[pair for pair in zip(its, its[1:]) if pair[0][0] != pair[1][0]] for its in shown]
given(len(cuts[0]) == 1 and cuts[0] == cuts[1], f"the twins cut at {cuts}")
jumps = [step for step in rtp_leaps(decoders[0]) if not 0 < step < 100]
troubles = [" ".join(line.split())[:110] for line in run("status", file("source"))[1].splitlines() if "twin" in line and "channel" in line]
verdict(not jumps and not troubles, f"RTP numbers leap by {jumps}; 15 s after the cut the status says {troubles[:1]}")
