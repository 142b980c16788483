#!/usr/bin/python3 -B
"""Europe, with the standby, a relay and oslo, is cut off for 12 s, from the encoder too. The leader and ny have no fault, and
ny plays on. The standby takes the lead on its side with nothing to send. Its input is back 2 s after the network.

Right outcome: the split's end costs ny at most 12 frames (SOURCE-3); ny logs and is charged with what it missed (FRAME-5);
and the frames that ny played and oslo lacked are oslo's `frames_missed` or unrecorded, in the report from every record.
Control: the standby is not in the part that is cut off, and keeps its input."""
import json, os, time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

CUT_AT, HEAL_AT, INPUT_AFTER_S = 12, 24, float(os.environ.get("INPUT_AFTER_S", 2))


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "oslo": "eu"}, feeds={"a": 2},
                    lossy=False) as rig:
        rig.start(seconds=33, rtp_in=True)
        side = ["r2", "oslo"] + ["s2"] * (not control)
        rig.wait_until(CUT_AT)
        rig.split(side)
        rig.wrappers["a"].cut |= {"s2"} & set(side)
        rig.wait_until(HEAL_AT)
        rig.heal(side)
        time.sleep(INPUT_AFTER_S)
        rig.wrappers["a"].cut.clear()
        playout = rig.finish()["a"]
        time.sleep(13)
        report = rig.report(rig.sources + rig.edges, (8, 31))
    missed = {edge: playout.missed(edge, 9.2, 32.2) for edge in rig.edges}
    gaps = [json.loads(line) for line in rig.logs["ny"].splitlines() if '"event": "gap"' in line]
    logged = sum(gap["last"] - gap["first"] + 1 for gap in gaps if gap["first"] > 480)
    charged = {edge: round(report["a", edge]["frames_missed"] + 60 * report["a", edge]["unrecorded_seconds"]) for edge in rig.edges}
    good = missed["ny"] <= 12 and abs(logged - missed["ny"]) <= 12 and all(abs(charged[e] - missed[e]) <= 12 for e in rig.edges)
    return rig.verdict(good, f"the decoders lacked {missed}; the report has missed or unrecorded {charged}; ny logged {logged}")


main(check)
