#!/usr/bin/python3 -B
"""A set has four feeds, and only one has an encoder so far: 8 Mbps. One edge states `downlink = "25 Mbps"`, three times what
flows. Another takes its feeds from the same relays and states nothing. Nothing is lost or throttled.

Right outcome: feeds that carry nothing take nothing from the live one, so both edges play 99% of it.
Control: the three feeds without an encoder are left out of the plan."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

END = 25


def check(control):
    feeds = {"live": 8} | ({} if control else {"later-1": 8, "later-2": 8, "later-3": 8})
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"stated": "eu", "plain": "eu"}, feeds=feeds,
                    lossy=False, keys={"stated": {"downlink": "25 Mbps"}}) as rig:
        rig.start(seconds=END, live=["live"])
        playout = rig.finish()["live"]

    owed = len(playout.due(10, END))
    missed = {edge: playout.missed(edge, 10, END) for edge in rig.edges}
    return rig.verdict(max(missed.values()) <= owed / 100, f"of {owed} frames of the live feed, the edges missed {missed}")


main(check)
