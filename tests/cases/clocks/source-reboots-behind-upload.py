#!/usr/bin/python3 -B
"""The only source has a 20 Mbps line with a 300 ms queue, which a TCP upload fills. Six times, the source and both relays
reboot together, while the encoder runs on steadily. Only the edges remember the time, and they are behind the queue.

Right outcome: every frame that an edge plays leaves within 16.7 ms of its capture + the latency. Frames may be missed
around a reboot, but silence is no way to pass: each edge must play at least half the frames of each round.
Control: the same line and reboots, with no upload."""
from tests.rig.case import main
from tests.rig.internet.tournament import LATENCY_S, WARM_UP_S, Tournament

REBOOTS = range(12, 84, 12)
SECONDS, ROUND_S = 86, 12
LINE_MBPS, QUEUE_MS = 20, 300
MOST_ERROR_MS = 16.7


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "eu", "r2": "as"}, edges={"eeu": "eu", "eas": "as"},
                    bystanders={"office": "na"}, feeds={"a": 2}, lossy=True) as rig:
        rig.start(SECONDS)
        rig.wait_until(WARM_UP_S)
        rig.throttle("s1", LINE_MBPS, QUEUE_MS)
        if not control:
            rig.upload("s1", "office", until=SECONDS)
        for moment in REBOOTS:
            rig.wait_until(moment)
            rig.reboot(rig.sources + rig.relays, down_s=1)
        playout = rig.finish()["a"]

    errors_ms = [(at - playout.captured[frame] - LATENCY_S) * 1000
                 for played in playout.played.values() for frame, at in played.items() if at >= WARM_UP_S]
    outside = sum(abs(error) > MOST_ERROR_MS for error in errors_ms)
    least_played = min(1 - playout.missed(edge, start, start + ROUND_S) / len(playout.due(start, start + ROUND_S))
                       for edge in rig.edges for start in REBOOTS)
    return rig.verdict(outside == 0 and least_played >= 0.5,
                       f"{outside} of {len(errors_ms)} frames over {MOST_ERROR_MS} ms from capture + latency, errors "
                       f"{min(errors_ms, default=0):+.1f} to {max(errors_ms, default=0):+.1f} ms; "
                       f"{least_played:.0%} played in the worst round (at least 50%)")


main(check)
