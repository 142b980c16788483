#!/usr/bin/python3 -B
"""The edge rome has two lines, and states `downlink = "3 Mbps"` for the host, which docs/configuration.md calls the most that the
host is sent. The feed has 4 Mbps. There is no fault and no loss.

Right outcome: rome is sent at most 3 Mbps, and plays what fits.
Control: rome uses only its first line."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

STATED_MBPS, FROM_S, SECONDS = 3, 12, 27


def check(control):
    keys = {"downlink": f"{STATED_MBPS} Mbps", "lines": ["wan0"] + [{"interface": "wan1", "costly": True}] * (not control)}
    rig = Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"oslo": "eu", "rome": "eu"},
                     feeds={"a": 4}, lossy=False, keys={"rome": keys})
    links = rig.world.links
    for node in set(rig.nodes) - {"rome"}:
        links[node, "mobile"] = links["mobile", node] = links["rome", node]
    rig.world.lines["rome"].append("mobile")
    with rig:
        rig.start(seconds=SECONDS)
        rig.wait_until(FROM_S)
        before = rig.world.traffic()[1]["rome"]
        rig.wait_until(SECONDS)
        mbps = (rig.world.traffic()[1]["rome"] - before) * 8e-6 / (SECONDS - FROM_S)
        played = rig.finish()["a"].count("rome", FROM_S, SECONDS)
    return rig.verdict(mbps <= STATED_MBPS and played > 0,
                       f"rome states {STATED_MBPS} Mbps, and was sent {mbps:.1f} over {SECONDS - FROM_S} s; it played {played} frames")


main(check)
