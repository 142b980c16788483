#!/usr/bin/env python3
"""Before a match, a plan takes Oslo's channel away, and gives its SRT output to the feed. The decoder gets the whole match.
Nobody collects the answers for the frames that the channel's receiver still held, and all later frames wait behind those.
Right outcome: the match is billed as played.
With the argument `control`, the output moves but the channel stays."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.channels import Feeds, match

feeds, decoder = Feeds(60, "a"), Sink(6000)
zero = int(time.time()) + 13
plan = feeds.plan(match("final", "a", zero, zero + 10) + """[edges.oslo]
status.listen = 7083
channel.feed = "a"
channel.outputs = "srt://127.0.0.1:9000?mode=listener"
""")
desk.start(*desk.deploy(plan))
feeds.play()
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6000"])
desk.until(zero - 2)
given(decoder.data, "the channel did not play at first")
plan = plan.replace("channel.outputs", "feeds.a.outputs")
desk.apply(plan if CONTROL else plan.replace('channel.feed = "a"', ""))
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
