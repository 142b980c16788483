#!/usr/bin/python3 -B
"""Each source has an encoder of its own, with a keyframe every second. The second was started 8 s after the first, so its
time stamps are 8 s lower, as two ffmpegs' are. The leader dies while the standby is restarting. No path loses packets.

Right outcome: edges are back within 2 s of the standby's start, and a keyframe's wait.
Control: the second encoder was started 100 s after the first."""
import itertools

from tests.rig.case import main
from tests.rig.internet.encoder import Feed, steady
from tests.rig.internet.tournament import Tournament

FAULT_AT, DOWN_S, SECONDS, FIRST_PCR = 12, 0.3, 27, 90_000_000
LATER_S, CONTROL_LATER_S, MOST_S = 8, 100, 3


def shape(frame):
    return steady(1, frame)


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
                    feeds={"a": 1}, lossy=False) as rig:
        other = Feed(shape, SECONDS, 60, FIRST_PCR - 90_000 * (CONTROL_LATER_S if control else LATER_S))

        rig.start_shaped(SECONDS, shape, first_pcr=FIRST_PCR, to=["s1"])
        second = other.start(rig.world, ["s2"], rig.begin)
        fault_at = rig.begin - rig.zero + FAULT_AT  # at a keyframe
        rig.wait_until(fault_at)
        rig.world.kill("s2")
        rig.wait_until(fault_at + DOWN_S - 0.1)
        rig.world.kill("s1")
        rig.wait_until(fault_at + DOWN_S)
        rig.start_process("s2")
        second.join()
        dark = {}
        for edge, seen in rig.seen.items():
            times = [fault_at, *(at - rig.zero for at, _ in seen[:] if at - rig.zero > fault_at), rig.now()]
            dark[edge] = round(max(b - a for a, b in itertools.pairwise(times)), 1)
    return rig.verdict(max(dark.values()) <= MOST_S, f"seconds dark: {dark} (at most {MOST_S})")


main(check)
