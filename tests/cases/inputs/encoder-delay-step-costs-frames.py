#!/usr/bin/python3 -B
"""One source, whose relays are a round trip of 380 ms away, and a latency of 400 ms, as in the README's table. No path loses
packets, and no clock jumps. At 14 s the encoder's stream begins to arrive 10 ms later, as after a change of its route.

Right outcome: the edge misses no frame. Control: the encoder's delay stays."""
from tests.rig.case import main
from tests.rig.internet.encoder import Feed, steady
from tests.rig.internet.tournament import Tournament

STEP_AT, STEP_S, END = 14, 0.010, 19
LATENCY_S = 0.4


def check(control):
    send = Feed.send

    def send_with_step(feed, begin, senders):
        class Start:
            def __add__(self, due):
                return begin + due + (STEP_S if due >= STEP_AT and not control else 0)
        send(feed, Start(), senders)

    Feed.send = send_with_step
    with Tournament(sources={"s1": "na"}, relays={"r1": "as", "r2": "as"}, edges={"eas": "as"}, feeds={"a": 1}, lossy=False,
                    latency_s=LATENCY_S, round_trips_ms={("as", "na"): (370, 380)}) as rig:
        rig.start_shaped(END, lambda frame: steady(1, frame))
        playout = rig.finish()["a"]
    missed = playout.gaps("eas", STEP_AT, END)
    return rig.verdict(not missed, f"missed (when due, frames): {missed}")


main(check)
