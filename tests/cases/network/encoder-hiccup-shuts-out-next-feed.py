#!/usr/bin/python3 -B
"""An edge takes a feed of 8 Mbps and one of 4 Mbps, and states `downlink = "17.5 Mbps"`, which is 1.46 times their sum. Both play.
The first feed's sender is then held up once for 1.5 s, and sends its backlog at once, as after a stall of its host or of a TCP hop.
From then on both feeds flow at their old rates. No line is throttled, and no node fails.

Right outcome: feeds that fit at 1.4 times their rate stay whole, and one that gave way is back once there is room.
So from 10 s after the hiccup the edge plays 99% of the second feed.
Control: the sender is not held up."""
import signal

from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import Tournament

HICCUP_AT, HICCUP_S, JUDGED_FROM, END = 16, 1.5, 27.5, 75


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "eu", "r2": "eu"}, edges={"stated": "eu", "plain": "eu"},
                    feeds={"first": 8, "second": 4}, lossy=True, keys={"stated": {"downlink": "17.5 Mbps"}}) as rig:
        rig.start(seconds=END)
        rig.wait_until(HICCUP_AT)
        if not control:
            sender = rig._probes["first"]._process
            sender.send_signal(signal.SIGSTOP)
            rig.wait_until(HICCUP_AT + HICCUP_S)
            sender.send_signal(signal.SIGCONT)
        second = rig.finish()["second"]
        gave_way = rig.logged_gaps("stated", "gave way")

    if second.missed("stated", 10, HICCUP_AT) > 20:
        raise CannotJudge("the second feed did not play before the hiccup")
    owed = len(second.due(JUDGED_FROM, END))
    missed = {edge: second.missed(edge, JUDGED_FROM, END) for edge in rig.edges}
    return rig.verdict(max(missed.values()) <= owed / 100,
                       f"of the second feed's {owed} frames from 10 s after the hiccup, the edges missed {missed}; "
                       f"{gave_way} frames were logged as having given way")


main(check)
