#!/usr/bin/env python3
"""Two sites of two hosts each have bought two matches on one feed, over a minute apart. Between them no node draws the feed, and its only
source is replaced: it restarts with an empty state folder. It then counts from the start, and each host counts on from its own last
datagram of the first match. For all of the second match, twins send other bytes under the same RTP numbers, and no trouble is logged.

Right outcome: any two edges send the same RTP datagrams, and numbers go on higher when the only source is replaced.
`control` restarts the source with its state folder."""

import collections

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster


def check(control):
    edges = {"oslo-1": "eu", "oslo-2": "eu", "ny-1": "na", "ny-2": "na"}
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu"}, edges, {"pitch": 1}) as c:
        times = {"first": (8, 14), "second": (92, 102)}
        c.plan["matches"] = {name: {"feeds": ["pitch"], "from": c.date(a), "until": c.date(b)} for name, (a, b) in times.items()}
        c.plan["rights"] = [{"matches": list(times), "to": ["oslo", "ny"]}]
        c.go()
        c.wait_until(80)
        c.restart("s1", 1, "own" if control else "empty", term=True, reboot=True)
        c.wait_until(104)
        record = c.record()
    played = {edge: {got.n: got.header[2:4] for got in record.seen[edge, "rtp", "pitch"] if 92 <= record.source_of(got).t < 102} for edge in edges}
    if min(map(len, played.values())) < 550:
        raise CannotJudge("a host did not play the second match")
    differ = {site: sum(played[f"{site}-2"].get(n, number) != number for n, number in played[f"{site}-1"].items()) for site in ("oslo", "ny")}
    numbers = collections.defaultdict(set)
    for frames in played.values():
        for n, number in frames.items():
            numbers[n].add(int.from_bytes(number, "big"))
    apart = sum(len(found) > 1 for found in numbers.values())
    troubles = sum(event["event"] == "trouble" and "twin" in event["message"] for edge in edges for event in record.log(edge))
    return not apart, (f"{apart} of the second match's {len(numbers)} frames had several RTP numbers, the last {sorted(numbers[max(numbers)])}; "
                       f"twins differed in {differ}; {troubles} troubles named a twin")


main(check)
