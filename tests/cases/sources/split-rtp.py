#!/usr/bin/python3 -B
"""Two regions each have a source, a relay and an edge, and the sources have the same encoder. Three times, the regions
are split for 10 s, and in each split the far source's input drops out for 2 s. No path loses packets.

Right outcome: an edge's RTP sequence never steps back, since a receiver drops as many datagrams as it does. Within 2 s
of each healing the two edges send the same datagrams again, headers included, so that a receiver can merge them.
Control: the same splits, with no dropout."""
import itertools, threading
from collections import defaultdict

from tests.rig.case import main
from tests.rig.internet.ports import RTP_PORT
from tests.rig.internet.tournament import LATENCY_S, Tournament

ROUNDS = [10, 26, 42]
ROUND_S, SPLIT_S = 16, 10
DROPOUT_AFTER_S, DROPOUT_S = 5, 2
FAR_SIDE = ["s2", "r2", "eeu"]
AGREE_WITHIN_S = 2
RTP_HEADER, TS_PACKET, VIDEO_PID = 12, 188, 0x100


def receive(listener, datagrams):
    while True:
        datagrams.append(listener.recv(2048))


def steps_back(datagrams):
    """The size of each step back in the sequence. A repeated number is a step of 1."""
    numbers = [int.from_bytes(datagram[2:4], "big") for datagram in datagrams]
    skips = [(after - before - 1 + 32768) % 65536 - 32768 for before, after in itertools.pairwise(numbers)]
    return [-skip for skip in skips if skip < 0]


def by_frame(datagrams):
    """Sorts datagrams by the encoder's frame number, which the probe writes at the end of each video packet."""
    frames, frame = defaultdict(list), None
    for datagram in datagrams:
        for at in range(RTP_HEADER, len(datagram) - TS_PACKET + 1, TS_PACKET):
            packet = datagram[at:at + TS_PACKET]
            if int.from_bytes(packet[1:3], "big") & 0x1FFF == VIDEO_PID:
                frame = sum((byte & 127) << 7 * place for place, byte in enumerate(packet[180:])) >> 21
                break
        frames[frame].append(datagram)
    return frames


def seconds_to_agree(playout, near, far, healed, end):
    """From a healing to the last frame that the edges sent differently. Infinite if they then share too few to tell."""
    shared = [n for n in playout.due(healed, end) if n in near and n in far]
    settled = playout.due(healed + AGREE_WITHIN_S, end)
    if len(set(settled) & set(shared)) < 0.95 * len(settled):
        return float("inf")
    return max((playout.captured[n] + LATENCY_S - healed for n in shared if near[n] != far[n]), default=0)


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"},
                    feeds={"a": 8}, lossy=False) as rig:
        received = {edge: [] for edge in rig.edges}
        for edge in rig.edges:
            threading.Thread(target=receive, args=(rig.listen(edge, RTP_PORT), received[edge]), daemon=True).start()
        rig.start(seconds=58, rtp_in=True, rtp_out=True)
        for start in ROUNDS:
            rig.wait_until(start)
            rig.split(FAR_SIDE)
            if not control:
                rig.wait_until(start + DROPOUT_AFTER_S)
                rig.wrappers["a"].cut.add("s2")
                rig.wait_until(start + DROPOUT_AFTER_S + DROPOUT_S)
                rig.wrappers["a"].cut.clear()
            rig.wait_until(start + SPLIT_S)
            rig.heal(FAR_SIDE)
        playout = rig.finish()["a"]

    steps = {edge: steps_back(datagrams) for edge, datagrams in received.items()}
    near, far = by_frame(received["ena"]), by_frame(received["eeu"])
    waits = [seconds_to_agree(playout, near, far, start + SPLIT_S, start + ROUND_S) for start in ROUNDS]
    good = not any(steps.values()) and max(waits) <= AGREE_WITHIN_S
    return rig.verdict(good, f"steps back in the RTP sequence {steps} (none allowed); the edges agree "
                             f"{[round(wait, 2) for wait in waits]} s after each healing (at most {AGREE_WITHIN_S})")


main(check)
