#!/usr/bin/python3 -B
"""Each source has an encoder of its own, with a keyframe every second. The second was started 8 s after the first, so its
time stamps are 8 s lower, as two ffmpegs' are. The leader dies while the standby is restarting. No path loses packets.

Right outcome: edges are back within 2 s of the standby's start, and a keyframe's wait.
Control: the second encoder was started 100 s after the first."""
import itertools
import os
import socket

from more import Feed, More, steady
from hosts import PROGRAM, main

FAULT_AT, DOWN_S, SECONDS, FIRST_PCR = 12, 0.3, 27, 90_000_000
LATER_S, CONTROL_LATER_S, MOST_S = 8, 100, 3


def shape(frame):
    return steady(1, frame)


def check(control):
    with More(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
              feeds={"a": 1}, lossy=False) as rig:
        other, start_own = Feed(shape, SECONDS, 60, FIRST_PCR - 90_000 * (CONTROL_LATER_S if control else LATER_S)), rig._start_own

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
        rig.world.kill("s2")
        rig.wait_until(fault_at + DOWN_S - 0.1)
        rig.world.kill("s1")
        rig.wait_until(fault_at + DOWN_S)
        rig.world.start("s2", [*rig.clocks["s2"].prefix, PROGRAM, "run", rig.node_file("s2")])
        os.waitpid(second, 0)
        dark = {}
        for edge, seen in rig.seen.items():
            times = [fault_at, *(at - rig.zero for at, _ in seen[:] if at - rig.zero > fault_at), rig.now()]
            dark[edge] = round(max(b - a for a, b in itertools.pairwise(times)), 1)
    return rig.verdict(max(dark.values()) <= MOST_S, f"seconds dark: {dark} (at most {MOST_S})")


if __name__ == "__main__":
    main(check)
