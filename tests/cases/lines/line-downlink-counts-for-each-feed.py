#!/usr/bin/python3 -B
"""The edge rome takes three feeds of 2.5 Mbps. Its one line states `downlink = "4 Mbps"`, and its `priority` puts feed a first.
docs/networks.md says that a line's `downlink` is as for a node: the most that it is sent. There is no fault and no loss.

Right outcome: rome is sent at most 4 Mbps, and plays feed a whole.
Control: the same rate is stated for the host."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

STATED_MBPS, FROM_S, SECONDS = 4, 12, 27


def check(control):
    rate = {"downlink": f"{STATED_MBPS} Mbps"}
    keys = {"priority": ["a", "b", "c"]} | (rate if control else {"lines": [{"interface": "wan0"} | rate]})
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"oslo": "eu", "rome": "eu"},
                    feeds=dict.fromkeys("abc", 2.5), lossy=False, keys={"rome": keys}) as rig:
        rig.start(seconds=SECONDS)
        rig.wait_until(FROM_S)
        before = rig.world.traffic()[1]["rome"]
        rig.wait_until(SECONDS)
        mbps = (rig.world.traffic()[1]["rome"] - before) * 8e-6 / (SECONDS - FROM_S)
        missed = {feed: playout.missed("rome", FROM_S, SECONDS) for feed, playout in rig.finish().items()}
    return rig.verdict(mbps <= STATED_MBPS and missed["a"] <= 3,
                       f"rome states {STATED_MBPS} Mbps, and was sent {mbps:.1f} over {SECONDS - FROM_S} s; frames missed: {missed}")


main(check)
