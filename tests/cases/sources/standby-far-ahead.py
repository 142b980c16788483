#!/usr/bin/python3 -B
"""Both sources get one encoder's stream, but the leader's copy comes 2.5 s later than the standby's, as over a satellite hop or through
an SRT input with a long latency. The leader is killed.

Right outcome: the standby is cold, so the takeover skips at most 2.5 s and the difference, and logs each picture as a gap.
Control: the leader's copy comes 0.5 s later."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.real_pictures import decoder, encode_pictures, rtp_to
from tests.rig.internet.tournament import Tournament
from tests.rig.ts import head, pictures

SECONDS, KILL_AT = 30, 18.3


def check(control):
    feed, lag = encode_pictures(SECONDS), 30 if control else 150
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na"}, edges={"e": "na"}, feeds={"a": 1}, lossy=False) as rig:
        got = decoder(rig, "e")
        rig.start_nodes(rtp_in=True)
        to_leader, to_standby = rtp_to(rig, "s1"), rtp_to(rig, "s2")
        rig.world.kill("s2")
        for n in range(len(feed) + lag):
            rig.wait_until(n / 60)
            if n == lag + 180:
                rig.boot("s2")
            if n == int(KILL_AT * 60):
                if rig.events("s2", "epoch"):
                    raise CannotJudge("the standby led before the fault")
                gaps_before = rig.logged_gaps("e")
                rig.world.kill("s1")
            to_leader(feed[n - lag] if n >= lag else b"")
            to_standby(feed[n] if n < len(feed) else b"")
        time.sleep(1.5)
        gaps, excused = rig.logged_gaps("e") - gaps_before, rig.logged_gaps("e", "woke too late")
    given = set(map(head, pictures(got)))
    missed = sum(head(picture) not in given for picture in feed[int(KILL_AT * 60) - lag - 72:-2])
    return missed <= min(gaps, 150 + lag + excused), f"the decoder missed {missed} pictures at the takeover, and the edge logged {gaps} as gaps"


main(check)
