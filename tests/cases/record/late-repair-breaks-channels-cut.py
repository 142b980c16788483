#!/usr/bin/env python3
"""Two feeds with a latency of 500 ms cross lossy paths to two sites of two hosts each. Their channels are switched twelve times. Nothing
fails. Near some cuts a frame of the new feed is repaired after the next one has come, and in time to be played. The host takes that for
a hole: its channel drops the old feed's last frames, it logs a missed cut, and its RTP numbers leap away from its twin's.

Right outcome: a host that has every frame of both feeds plays the old one up to the new one's keyframe, and its
RTP numbers run on. Only cuts are judged around which the feeds' own outputs at that host got every frame.
`control` has the default latency, at which repairs end sooner."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.probe import FPS
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.record import rtp_steps
from tests.rig.internet.recorded.recorder import CHANNEL

CUTS = range(18, 66, 4)


def check(control):
    latency = 1.2 if control else 0.5
    edges = {"oslo-1": "eu", "oslo-2": "eu", "tokyo-1": "as", "tokyo-2": "as"}
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu", "r3": "as"}, edges, {"pitch": 1, "studio": 1}, lossy=True, latency_s=latency) as c:
        for edge in edges:
            c.add_channel(edge, "pitch")
        c.go()
        for i, at in enumerate(CUTS):
            c.wait_until(at - 9)
            c.must("s1", "switch", KEY, "@s1", ("studio", "pitch")[i % 2], "oslo", "tokyo", "--at", c.when(at))
        c.wait_until(CUTS[-1] + 4)
        record = c.record()
    judged = broken = dropped = leaps = 0
    for edge in edges:
        for at in CUTS:
            frames = [got for got in record.seen[edge, "rtp", CHANNEL] if abs(got.t - latency - at) < 1.5]
            old, new = next((a, b) for a, b in zip(frames, frames[1:]) if a.index != b.index)
            needed = set(range(min(old.n, at * FPS) - 2, new.n + 3))  # The encoders count alike.
            if any(needed - {got.n for got in record.seen[edge, "rtp", feed]} for feed in c.feeds):
                continue
            lacking, has_leapt = max(new.n - old.n - 1, 0), bool(rtp_steps(frames))
            judged, broken, dropped, leaps = judged + 1, broken + (lacking > 1 or has_leapt), dropped + lacking, leaps + has_leapt
    if judged < 24:
        raise CannotJudge(f"only {judged} cuts had every frame")
    headers = {edge: {(got.index, got.n): got.header for got in record.seen[edge, "rtp", CHANNEL]} for edge in edges}
    differ = sum(headers[f"{site}-2"].get(name, header) != header for site in ("oslo", "tokyo") for name, header in headers[f"{site}-1"].items())
    return not broken, (f"{broken} of {judged} cuts went wrong at a host that had every frame: {dropped} frames were dropped, and RTP numbers "
                        f"leapt at {leaps}; twins' headers differed in {differ} frames")


main(check)
