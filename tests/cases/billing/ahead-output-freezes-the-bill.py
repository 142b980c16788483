#!/usr/bin/env python3
"""Oslo's only output is SRT with `ahead=1`, and it has a standing right. Nothing fails, and its decoder gets the whole match.
The edge's very first frames come too late to be sent ahead. No output answers for those, and all later frames wait behind them.
Right outcome: the match is billed as played.
With the argument `control`, the output has no `ahead`."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.channels import Feeds, match

feeds, decoder = Feeds(60, "a"), Sink(6000)
zero = int(time.time()) + 13
desk.start(*desk.deploy(feeds.plan(match("final", "a", zero, zero + 10) + f"""[edges.oslo]
status.listen = 7083
feeds.a.outputs = "srt://127.0.0.1:9000?mode=listener&latency=500{'' if CONTROL else '&ahead=1'}"
""")))
feeds.play()
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6000"])
desk.until(zero + 35)
owed = feeds.between("a", zero, zero + 10)
got = len(owed & set(feeds.shown(decoder)))
given(got > len(owed) - 30, f"the decoder got only {got} of {len(owed)} pictures")
row = desk.report("source", "--match", "final")["oslo"]
verdict(
    row["frames_played"] >= got - 30,
    f"the decoder got {got} of {len(owed)} pictures; the row has {row['frames_played']} played, "
    f"{row['unrecorded_seconds']} s unrecorded and {row['availability_percent']}%",
)
