#!/usr/bin/python3 -B
"""Each of two sources has an encoder of its own, at 60 fps with a keyframe every second. The standby's time stamps are 0.4 s behind
the leader's, as when two encoders are started one after the other. Both open with the same tables.
No path loses packets. A tenth of a second before the standby's
keyframe, the leader is killed. Once it leads again, it is cut off for 0.8 s at the same point.

Right outcome: a gap until the standby's first keyframe after the horizon, about 66 frames, and as many logged (docs/redundancy.md).
Control: the stamps are far apart."""
import json, time
from datetime import datetime

from tests.rig.case import CannotJudge, main
from tests.rig.internet.encoder import Feed, steady
from tests.rig.internet.probe import FPS
from tests.rig.internet.tournament import Tournament

KILL_AT, SWAP_AT, CUT_AT, SPAN_S, SECONDS, MOST = 9.9, 17, 25.9, 5, 33, 85
FIRST_PCR, BEHIND_S = 900_000, 0.4


def shape(frame):
    return steady(1, frame)


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"},
                    feeds={"a": 1}, lossy=False) as rig:
        other = Feed(shape, SECONDS, FPS, first_pcr=90_000_000 if control else FIRST_PCR + round((1 - BEHIND_S) * 90_000))

        def wait_for_s1_to_lead(moment):
            if rig.busiest_source(rig.begin - rig.zero + moment) != "s1":
                raise CannotJudge("s1 does not lead")
            return rig.now()

        rig.start_shaped(SECONDS, shape, first_pcr=FIRST_PCR, to=["s1"])
        second = other.start(rig.world, ["s2"], rig.begin + 1)
        faults = {"kill": wait_for_s1_to_lead(KILL_AT)}
        rig.reboot(["s1"], 2)
        rig.wait_until(SWAP_AT)
        rig.split(["s2"])
        time.sleep(2)
        rig.heal(["s2"])
        faults["cut"] = wait_for_s1_to_lead(CUT_AT)
        rig.split(["s1"])
        time.sleep(0.8)
        rig.heal(["s1"])
        second.join()
        date_error_s = rig.clocks["ena"].date_offset_ns / 1e9

    pictures = [at - rig.zero for at, data in rig.seen["ena"] for n in range(0, len(data), 188) if data[n + 1:n + 3] == b"\x41\0"]
    lines = [json.loads(line) for line in rig.logs["ena"].splitlines() if line.endswith("}")]
    logged = [(datetime.fromisoformat(line["time"]).timestamp() - date_error_s - rig.zero, line["last"] - line["first"] + 1)
              for line in lines if line["event"] == "gap"]
    counts = {fault: (SPAN_S * FPS - sum(start <= at < start + SPAN_S for at in pictures),
                      sum(count for at, count in logged if start <= at < start + SPAN_S)) for fault, start in faults.items()}
    return rig.verdict(max(map(max, counts.values())) <= MOST, f"frames (lacked, logged): {counts}")


main(check)
