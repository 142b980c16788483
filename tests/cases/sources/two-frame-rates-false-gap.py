#!/usr/bin/python3 -B
"""The leader's encoder makes 60 pictures a second, and the standby's, a simpler spare, 25. The network splits for 10 s, and
the edge rome goes with the standby. Then the standby's side is joined again. No path loses packets.

Right outcome: an edge logs as gaps no more frames than fit in the time for which it was dark.
Control: both encoders make 60."""
import itertools, json

from tests.rig.case import main
from tests.rig.internet.encoder import Feed, steady
from tests.rig.internet.tournament import Tournament

SPLIT_AT, SPLIT_S, SECONDS, TOLERANCE = 12, 10, 30, 15


def shape(frame):
    return steady(1, frame)


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
                    feeds={"a": 1}, lossy=False) as rig:
        fps = 60 if control else 25
        other = Feed(lambda frame: steady(1, frame, fps), SECONDS, fps, 90_000_000)

        rig.start_shaped(SECONDS, shape, to=["s1"])
        second = other.start(rig.world, ["s2"], rig.begin)
        rig.wait_until(SPLIT_AT)
        old_logs = {edge: (rig.dir / f"{edge}.log").read_text() for edge in rig.edges}
        rig.split(["s2", "r2", "rome"])
        rig.wait_until(SPLIT_AT + SPLIT_S)
        rig.heal(["s2", "r2", "rome"])
        second.join()
        counts = {}
        for edge, seen in rig.seen.items():
            times = [at for at, _ in seen[:] if at - rig.zero > SPLIT_AT]
            dark_s = sum(b - a for a, b in itertools.pairwise(times) if b - a > 0.06)
            text = (rig.dir / f"{edge}.log").read_text()[len(old_logs[edge]):]
            lines = [json.loads(line) for line in text.splitlines() if line.startswith("{") and line.endswith("}")]
            counts[edge] = (sum(line["last"] - line["first"] + 1 for line in lines if line["event"] == "gap"), round(60 * dark_s))
    return rig.verdict(all(logged <= fit + TOLERANCE for logged, fit in counts.values()),
                       f"frames logged as gaps, and frames that fit in the time dark at 60 a second: {counts}")


main(check)
