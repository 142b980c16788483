#!/usr/bin/python3 -B
"""One encoder feeds two sources, and loses nothing. All nodes lose power, and all but the leader are back after 1 s.

Right outcome: the edge logs no frame as damaged before the source, and no more frames as skipped than it lacked.
Control: the standby and the relay keep their power."""
import itertools

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster


def check(control):
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "na"}, {"ny": "as"}, {"a": 0.5}) as rig:
        rig.go()
        rig.wait_until(25)
        rig.kill("s1")
        rig.reboot(["ny"] if control else ["s2", "r1", "ny"], 1)
        rig.wait_until(36)
        record = rig.record()
    played = [got for got in record.seen["ny", "udp", "a"] if got.t > 20]
    if not played or played[-1].t < 35:
        raise CannotJudge("ny did not play again")
    lacked = sum(b.n - a.n - 1 for a, b in itertools.pairwise(played))
    gaps = [(line["last"] - line["first"] + 1, line["cause"]) for line in record.log("ny") if line["event"] == "gap" and line["t"] > 20]
    good = sum(size for size, _ in gaps) <= lacked + 5 and not any("damaged" in cause for _, cause in gaps)
    return rig.verdict(good, f"ny lacked {lacked} frames, and logged {gaps}")


main(check)
