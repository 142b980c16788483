#!/usr/bin/env python3
"""An operator switches three sites from the match to the studio in 4 s, beside a far relay. That relay's line fails for 6 s while the
command runs, so the keepers vote after the switch's time.

Right outcome: the command does not say `Done`; or else no site airs the match past the studio's first keyframe after that time.
Either way all hosts air the same frames, and twins the same RTP numbers. In `control` the line does not fail."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import CHANNEL, KEY, Cluster
from tests.rig.threads import in_background

ROUND_TRIP_MS = 380
EDGES = {"oslo-1": "eu", "oslo-2": "eu", "ny": "na", "tokyo": "as"}


def check(control):
    paths = {("as", "eu"): (ROUND_TRIP_MS, ROUND_TRIP_MS)}
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "as"}, EDGES, {"pitch": 0.5, "studio": 0.5}, round_trips_ms=paths) as c:

        def fail_line():
            time.sleep(1.8 * ROUND_TRIP_MS / 1000)  # The command has read the log by then, and the vote is yet to come.
            c.cut(["r2"], 6)

        for edge in c.edges:
            c.add_channel(edge, "pitch")
        c.go()
        c.wait_until(6)
        c.must("s1", "apply", "cup.toml")
        at = int(c.now()) + 8
        c.wait_until(at - 4)
        if not control:
            in_background(fail_line)
        try:
            said = c.must("r2", "switch", KEY, "@r2", "studio", "*", "--at", c.when(at))
        except CannotJudge as refusal:
            said = str(refusal)
        answered = c.now() - at
        c.wait_until(at + 12)
        record = c.record()
    if not said.startswith("Done"):
        return not control, said
    cut = min(sent.t for sent in record.sent["studio"].values() if sent.is_key and sent.t >= at)
    aired = {edge: record.carried(edge, CHANNEL, cut, at + 12)["pitch"] for edge in EDGES}
    one, two = ({got.n: got.header[2:4] for got in record.seen[edge, "rtp", CHANNEL] if got.index == 1} for edge in ("oslo-1", "oslo-2"))
    differ = sum(one[n] != two[n] for n in one.keys() & two.keys())
    figures = f"`Done` came {answered:.1f} s after the switch's time; frames of the match after the cut: {aired}"
    return not any(aired.values()) and not differ, f"{figures}; the twins numbered {differ} frames differently"


main(check)
