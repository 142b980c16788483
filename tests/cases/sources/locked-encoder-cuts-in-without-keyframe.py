#!/usr/bin/python3 -B
"""Each source has an encoder of its own. As with a redundant pair that is locked to one time code, their time stamps and
keyframes agree, and their bytes differ. The leader dies while the standby is restarting. No path loses packets.

Right outcome: the second encoder starts at its next keyframe.
Control: the standby does not restart."""
import numpy as np

from tests.rig.case import CannotJudge, main
from tests.rig.internet.encoder import Feed, steady
from tests.rig.internet.tournament import Tournament

FAULT_AT, DOWN_S, SECONDS, FIRST_PCR = 12, 0.3, 19, 900_000


def shape(frame):
    return steady(1, frame)


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
                    feeds={"a": 1}, lossy=False) as rig:
        other = Feed(shape, SECONDS, 60, FIRST_PCR)

        rig.start_shaped(SECONDS, shape, first_pcr=FIRST_PCR, to=["s1"])
        second = other.start(rig.world, ["s2"], rig.begin)
        fault_at = rig.begin - rig.zero + FAULT_AT  # at a keyframe
        rig.wait_until(fault_at)
        if not control:
            rig.world.kill("s2")
        rig.wait_until(fault_at + DOWN_S - 0.1)
        rig.world.kill("s1")
        rig.wait_until(fault_at + DOWN_S)
        if not control:
            rig.start_process("s2")
        second.join()
        number_of = {other.video[at].tobytes(): n for n, at in enumerate(other.starts[:-1])}
        first = {}
        for edge, seen in rig.seen.items():
            packets = np.frombuffer(b"".join(data for _, data in seen[:]), np.uint8).reshape(-1, 188)
            first[edge] = next((number_of[p.tobytes()] for p in packets if p.tobytes() in number_of), None)
    if None in first.values():
        raise CannotJudge(f"the second encoder never played: {first}")
    places = {edge: n % 60 for edge, n in first.items()}
    return rig.verdict(not any(places.values()), f"the second encoder's first picture came this many after its keyframe: {places}")


main(check)
