#!/usr/bin/python3 -B
"""Each source has an encoder of its own. As with a redundant pair that is locked to one time code, their time stamps and
keyframes agree, and their bytes differ. The leader dies while the standby is restarting. No path loses packets.

Right outcome: the second encoder starts at its next keyframe.
Control: the standby does not restart."""
import os
import socket

import numpy as np

from more import Feed, More, steady
from hosts import PROGRAM, CannotJudge, main

FAULT_AT, DOWN_S, SECONDS, FIRST_PCR = 12, 0.3, 19, 900_000


def shape(frame):
    return steady(1, frame)


def check(control):
    with More(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
              feeds={"a": 1}, lossy=False) as rig:
        other, start_own = Feed(shape, SECONDS, 60, FIRST_PCR), rig._start_own

        def start_first_encoder():
            both, rig.sources = rig.sources, ["s1"]
            begin = start_own()
            rig.sources = both
            return begin

        rig._start_own = start_first_encoder
        rig.start(SECONDS, shape=shape, first_pcr=FIRST_PCR)
        sender = rig.open_socket("s2", socket.SOCK_DGRAM)
        if (second := os.fork()) == 0:
            try:
                other.send(rig.begin, [sender])
            finally:
                os._exit(0)
        fault_at = rig.begin - rig.zero + FAULT_AT  # at a keyframe
        rig.wait_until(fault_at)
        if not control:
            rig.world.kill("s2")
        rig.wait_until(fault_at + DOWN_S - 0.1)
        rig.world.kill("s1")
        rig.wait_until(fault_at + DOWN_S)
        if not control:
            rig.world.start("s2", [*rig.clocks["s2"].prefix, PROGRAM, "run", rig.node_file("s2")])
        os.waitpid(second, 0)
        number_of = {other.video[at].tobytes(): n for n, at in enumerate(other.starts[:-1])}
        first = {}
        for edge, seen in rig.seen.items():
            packets = np.frombuffer(b"".join(data for _, data in seen[:]), np.uint8).reshape(-1, 188)
            first[edge] = next((number_of[p.tobytes()] for p in packets if p.tobytes() in number_of), None)
    if None in first.values():
        raise CannotJudge(f"the second encoder never played: {first}")
    places = {edge: n % 60 for edge, n in first.items()}
    return rig.verdict(not any(places.values()), f"the second encoder's first picture came this many after its keyframe: {places}")


if __name__ == "__main__":
    main(check)
