#!/usr/bin/python3 -B
"""Two sources get one encoder's stream. From 12 s on, the leader's input holds only null packets and the PCR, as from a muxer that
keeps its rate when it loses its own input. The standby's input stays sound.

Right outcome: the standby takes over, and from 16 s on the decoder gets at least 95% of the pictures.
Control: the leader's input falls silent instead.
Variants, as a further argument: `other` gives the standby another encoder; `start` gives the leader bare null packets from the start.
"""
import sys, time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.real_pictures import decoder, encode_pictures, rtp_to
from tests.rig.internet.tournament import Tournament
from tests.rig.ts import head, pictures, pid

SECONDS, FAULT_AT, JUDGED_FROM = 30, 12, 16
NULLS = (b"\x47\x1f\xff\x10" + b"\xff" * 184) * 13
VARIANTS = {word for word in ("other", "start") if word in sys.argv}
sys.argv = [word for word in sys.argv if word not in VARIANTS]


def bare_pcr(n, last_picture):
    """ffmpeg's clock starts at 0.7 s. A packet without payload repeats the last counter."""
    counter = [last_picture[at + 3] & 15 for at in range(0, len(last_picture), 188) if pid(last_picture[at:at + 3]) == 0x100][-1]
    pcr = 63000 + 1500 * n
    return (bytes([0x47, 1, 0, 0x20 | counter, 183, 0x10]) + (pcr << 15 | 0x7E00).to_bytes(6, "big")).ljust(188, b"\xff")


def check(control):
    spare = feed = encode_pictures(SECONDS)
    if "other" in VARIANTS:
        spare = encode_pictures(SECONDS, sound="anoisesrc=r=48000:seed=2", options="-g 60 -b:v 500k -c:a mp2 -output_ts_offset 500")
    sound = 0 if "start" in VARIANTS else FAULT_AT * 60
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na"}, edges={"e": "na"}, feeds={"a": 1}, lossy=False) as rig:
        got = decoder(rig, "e")
        rig.start_nodes(rtp_in=True)
        to_leader, to_standby = rtp_to(rig, "s1"), rtp_to(rig, "s2")
        for n, (picture, spare_picture) in enumerate(zip(feed, spare)):
            rig.wait_until(n / 60)
            if n == sound > 0 and rig.events("s2", "epoch"):
                raise CannotJudge("the standby led before the fault")
            if n == FAULT_AT * 60:
                stalls_before = len(rig.events("e", "stall"))
            if n < sound:
                to_leader(picture)
            elif not control:
                to_leader((bare_pcr(n, feed[sound - 1]) if sound else b"") + NULLS)
            to_standby(spare_picture)
        takeovers, stalls = len(rig.events("s2", "epoch")), len(rig.events("e", "stall")) - stalls_before
        time.sleep(2)
    owed, given = spare[JUDGED_FROM * 60:], set(map(head, pictures(got)))
    missed = sum(head(picture) not in given for picture in owed)
    return missed <= len(owed) / 20, f"the decoder missed {missed} of {len(owed)} pictures; {takeovers} takeovers, {stalls} stalls logged"


main(check)
