#!/usr/bin/python3 -B
"""The source carries two feeds of 2.5 Mbps to one relay. Its one line states `uplink = "5 Mbps"`, which has room for either
feed but not for both, and its `priority` puts feed a first. docs/networks.md says that a line's `uplink` is as
for a node. There is no fault and no loss.

Right outcome: the other feed gives way, and the edges play feed a whole.
Control: the same rate is stated for the host."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

FROM_S, SECONDS = 12, 30


def check(control):
    rate = {"uplink": "5 Mbps"}
    keys = {"priority": ["a", "b"]} | (rate if control else {"lines": [{"interface": "wan0"} | rate]})
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges={"ny": "na", "oslo": "eu"},
                    feeds={"a": 2.5, "b": 2.5}, lossy=False, keys={"s1": keys}) as rig:
        rig.start(seconds=SECONDS)
        playouts = rig.finish()
    missed = {feed: [playout.missed(edge, FROM_S, SECONDS) for edge in rig.edges] for feed, playout in playouts.items()}
    return rig.verdict(max(missed["a"]) <= 3, f"of {len(playouts['a'].due(FROM_S, SECONDS))} frames, the edges missed {missed}")


main(check)
