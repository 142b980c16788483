#!/usr/bin/python3 -B
"""Three edges have 20 Mbps lines, with queues of 300, 100 and 50 ms, and a TCP upload fills each line. All three reboot
ten times with right dates, so each must find the time again through a standing queue. A fourth edge has a clear line and stays up.

Right outcome: each edge plays again within 2 s of its start, and no frame leaves two edges more than 16.7 ms apart.
Control: the same lines and reboots, with no uploads."""
from tests.rig.case import main
from tests.rig.internet.tournament import WARM_UP_S, Tournament

QUEUE_MS = {"e300": 300, "e100": 100, "e50": 50}
LINE_MBPS = 20
REBOOTS = range(18, 118, 10)
SECONDS = 120
BACK_WITHIN_S, MOST_SKEW_MS = 2, 16.7


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"eeu": "eu", "e300": "eu", "e100": "as", "e50": "as"},
                    bystanders={"office-eu": "eu", "office-as": "as"}, feeds={"a": 8}, lossy=True, right_dates=list(QUEUE_MS)) as rig:
        rig.start(SECONDS)
        rig.wait_until(10)
        for edge, queue_ms in QUEUE_MS.items():
            rig.throttle(edge, LINE_MBPS, queue_ms)
            if not control:
                rig.upload(edge, f"office-{rig.regions[edge]}", until=SECONDS)
        starts = []
        for moment in REBOOTS:
            rig.wait_until(moment)
            starts.append(rig.reboot(list(QUEUE_MS), down_s=1))
        playout = rig.finish()["a"]

    waits = {edge: [playout.first_after(edge, start) - start for start in starts] for edge in QUEUE_MS}
    slow = sum(wait > BACK_WITHIN_S for each in waits.values() for wait in each)
    slowest = {edge: round(max(each), 2) for edge, each in waits.items()}

    due = playout.due(WARM_UP_S, SECONDS)
    skew_ms, compared = 0, 0
    for frame in due:
        times = [played[frame] for played in playout.played.values() if frame in played]
        compared += len(times) == len(rig.edges)
        if times:
            skew_ms = max(skew_ms, (max(times) - min(times)) * 1000)

    good = slow == 0 and skew_ms <= MOST_SKEW_MS and compared >= len(due) / 2  # reboots take about a quarter
    return rig.verdict(good, f"{slow} of {len(starts) * len(QUEUE_MS)} restarts took over {BACK_WITHIN_S} s, slowest {slowest}; "
                             f"skew {skew_ms:.1f} ms (at most {MOST_SKEW_MS}); all edges played {compared} of {len(due)} frames")


main(check)
