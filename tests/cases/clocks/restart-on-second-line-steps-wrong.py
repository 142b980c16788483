#!/usr/bin/python3 -B
"""The edge rome has two lines. The second is a mobile one, whose way up takes 50 ms longer than its way down. No path
loses packets. The first line fails, and rome plays on in step by the second. 4 s later its process is restarted. It locks
by its state folder, and plays in step again.

Right outcome: it stays within 16.7 ms of the other sites, as it does if it is not restarted.
Control: it is not restarted."""
from dataclasses import replace

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

CUT_AT, SECONDS, UNEVEN_MS = 20, 42, 50


def check(control):
    rig = Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "oslo": "eu", "rome": "eu"},
                     feeds={"a": 1}, lossy=False, keys={"rome": {"lines": ["wan0", {"interface": "wan1", "costly": True}]}})
    links, others = rig.world.links, [node for node in rig.nodes if node != "rome"]
    for node in others:
        first = links["rome", node]
        links[node, "mobile"] = replace(first, delay_ms=first.delay_ms + 15)
        links["mobile", node] = replace(first, delay_ms=first.delay_ms + 15 + UNEVEN_MS)
    rig.world.lines["rome"].append("mobile")
    with rig:
        rig.start(seconds=SECONDS)
        rig.wait_until(CUT_AT)
        rig.split(["rome"])
        rig.wait_until(CUT_AT + 4)
        if not control:
            rig.world.kill("rome")
            rig.start_process("rome")
        playout = rig.finish()["a"]

    least, most, skew = playout.timing(CUT_AT + 10, SECONDS)
    return rig.verdict(skew <= 16.7, f"from 6 s after the restart, delays were {least} to {most} ms, and sites up to {skew} ms apart; "
                                     f"rome logged clock_step {rig.logs['rome'].count('clock_step')} times")


main(check)
