#!/usr/bin/python3 -B
"""Two sources on two continents get the same RTP stream from one encoder, over an ordinary lossy path
between them. Each source's input drops out by itself for about 60 ms, about three times a second. No datagram is ever
late, doubled or changed.

Right outcome: frames may be skipped, but the decoder gets the encoder's pictures in rising order, and none twice.
Control: there is only one source, with the same dropouts."""
import random, threading, time

from tests.rig.case import SEED, main
from tests.rig.internet.ports import RTP_PORT
from tests.rig.internet.tournament import Tournament

START_S, END_S, EVERY_S, LENGTH_S = 7, 72, 0.3, 0.06
RTP_HEADER, TS_PACKET = 12, 188


def flap(rig, source, draws):
    while rig.now() < END_S:
        time.sleep(draws.expovariate(1 / EVERY_S))
        rig.wrappers["a"].cut.add(source)
        time.sleep(draws.uniform(0.5, 1.5) * LENGTH_S)
        rig.wrappers["a"].cut.discard(source)


def receive(listener, pictures):
    """The encoder writes its frame number at the end of each video packet."""
    while True:
        packet = listener.recv(2048)[RTP_HEADER:RTP_HEADER + TS_PACKET]
        if packet[1:3] == b"\x41\x00":
            pictures.append(sum((byte & 127) << 7 * place for place, byte in enumerate(packet[180:])) >> 21)


def check(control):
    sources = {"s1": "na"} if control else {"s1": "na", "s2": "as"}
    with Tournament(sources=sources, relays={"r1": "na"}, edges={"ena": "na"}, feeds={"a": 4}, lossy=True) as rig:
        pictures = []
        threading.Thread(target=receive, args=(rig.listen("ena", RTP_PORT), pictures), daemon=True).start()
        rig.start(seconds=END_S + 3, rtp_in=True, rtp_out=True)
        rig.wrappers["a"].FALTERING = 0
        rig.wait_until(START_S)
        for index, source in enumerate(sources):
            threading.Thread(target=flap, args=(rig, source, random.Random(2 * SEED + index)), daemon=True).start()
        rig.finish()

    back = [f"{after} after {before}" for before, after in zip(pictures, pictures[1:]) if after <= before]
    return rig.verdict(len(pictures) > 1500 and not back, f"the decoder got {len(pictures)} pictures, {len(pictures) - len(set(pictures))} of them twice; "
                                                          f"the order went back {len(back)} times {back[:4]}")


main(check)
