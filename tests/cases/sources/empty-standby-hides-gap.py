#!/usr/bin/python3 -B
"""A feed has two sources, and the standby has no input. The leader is killed, and is started again 8 s later. The encoder runs on.

Right outcome: the edge logs as many frames as gaps as its decoder missed pictures, within a tenth.
Control: the standby is not running."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.real_pictures import decoder, encode_pictures, rtp_to
from tests.rig.internet.tournament import Tournament
from tests.rig.ts import head, pictures

SECONDS, KILL_AT, DOWN_S = 30, 12, 8


def check(control):
    feed = encode_pictures(SECONDS)
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na"}, edges={"e": "na"}, feeds={"a": 1}, lossy=False) as rig:
        got = decoder(rig, "e")
        rig.start_nodes(rtp_in=True)
        if control:
            rig.world.kill("s2")
        send = rtp_to(rig, "s1")
        for n, picture in enumerate(feed):
            rig.wait_until(n / 60)
            if n == KILL_AT * 60:
                logged_before = rig.logged_gaps("e")
                rig.world.kill("s1")
            if n == (KILL_AT + DOWN_S) * 60:
                rig.boot("s1")
            send(picture)
        time.sleep(2)
        logged = rig.logged_gaps("e") - logged_before
    given = set(map(head, pictures(got)))
    missed = sum(head(picture) not in given for picture in feed[KILL_AT * 60 - 72:-2])
    if head(feed[-60]) not in given and head(feed[-30]) not in given:
        raise CannotJudge("the edge did not play again")
    return abs(missed - logged) <= missed / 10, f"the decoder missed {missed} pictures, and the edge logged {logged} frames as gaps"


main(check)
