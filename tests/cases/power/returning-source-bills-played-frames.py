#!/usr/bin/python3 -B
"""One encoder feeds two sources. All other nodes lose power for 2 s, and the leader loses only its line, for 15 s.
The standby is on air when that line returns.

Right outcome: the site plays on through the leader's return, and the report has no gap for frames that it played.
Control: the leader loses its line, and no host restarts."""
import json
from datetime import datetime

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster

BACK, END = 30, 38


def check(control):
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "eu", "r2": "eu"}, {"oslo": "eu", "rome": "eu"}, {"a": 0.5}) as rig:
        rig.go()
        rig.wait_until(15)
        rig.split(["s1"])
        if not control:
            rig.reboot(rig.nodes[1:], 2)
        rig.wait_until(BACK)
        rig.heal(["s1"])
        rig.wait_until(END + 22)
        record = rig.record()
        span = "--from", rig.when(BACK - 4), "--to", rig.when(END)
        report = json.loads(rig.must("s1", "report", "@s1", "@s2", "--json", *span))
    if not record.carried("oslo", "a", BACK - 5, BACK - 4):
        raise CannotJudge("the standby was not on air")
    owed = sum(BACK - 4 <= sent.t < END for sent in record.sent["a"].values())
    lacked = owed - record.carried("oslo", "a", BACK - 4, END)["a"]
    row = next(row for row in report["sites"] if row["site"] == "oslo")
    spans = [[datetime.fromisoformat(gap[end]).timestamp() - rig.zero for end in ("from", "to")] for gap in row["gaps"]]
    inside = sum(record.carried("oslo", "a", a + 0.05, b - 0.05)["a"] for a, b in spans)
    billed = f"{row['frames_played']} played and {row['frames_missed']} missed, and {inside} played frames lie in its gaps"
    return rig.verdict(lacked <= 12 and row["frames_missed"] <= lacked + 3 and not inside, f"oslo lacked {lacked} of {owed} frames; the report has {billed}")


main(check)
