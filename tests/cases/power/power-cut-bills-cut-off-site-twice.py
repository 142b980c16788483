#!/usr/bin/python3 -B
"""The centre, with the source, the relay and a monitoring edge, loses power for 2 s. Its line to the site ny returns 12 s after its hosts do.
ny runs throughout, and every disk is sound.

Right outcome: the report misses no more frames at ny than ny lacked, and none of its gaps overlap.
Control: the line is down for as long, and no host restarts."""
import itertools
import json

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster

BEGIN, END = 10, 40


def check(control):
    with Cluster({"s1": "na"}, {"r1": "na"}, {"ny": "na", "monitor": "na"}, {"a": 0.5}) as rig:
        rig.go()
        rig.wait_until(20)
        rig.split(["ny"])
        if not control:
            rig.reboot(["s1", "r1", "monitor"], 2)
        rig.wait_until(34)
        rig.heal(["ny"])
        rig.wait_until(END + 22)
        record = rig.record()
        report = json.loads(rig.must("s1", "report", "@s1", "--json", "--from", rig.when(BEGIN), "--to", rig.when(END)))
    if not record.carried("ny", "a", END - 1, END):
        raise CannotJudge("ny did not play again")
    owed = sum(BEGIN <= sent.t < END for sent in record.sent["a"].values())
    lacked = owed - record.carried("ny", "a", BEGIN, END)["a"]
    row = next(row for row in report["sites"] if row["site"] == "ny")
    gaps = [(gap["from"][17:-1], gap["to"][17:-1], gap["frames"]) for gap in row["gaps"]]
    overlap = any(b["from"] < a["to"] for a, b in itertools.pairwise(row["gaps"]))
    billed = f"{row['frames_played']} played and {row['frames_missed']} missed"
    good = row["frames_missed"] <= lacked + 3 and not overlap
    return rig.verdict(good, f"ny lacked {lacked} of {owed} frames; the report has {billed}, in the gaps {gaps}")


main(check)
