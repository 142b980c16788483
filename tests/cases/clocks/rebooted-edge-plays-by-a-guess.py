#!/usr/bin/python3 -B
"""Four sites lose power at 16 s, and are back at 19 s on lines whose way in is 40 ms longer. At two of them an upload fills the way out.
One of each kind has a right date. At 45 s the lines are as they were.

Right outcome: no site ever plays over 16.7 ms from a fifth. Each that stays dark logs what it waits for, and plays within 2 s of its line being clear.
Control: the lines do not change."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

UPLOADING, DATED = ("upload", "upload-dated"), ("route-dated", "upload-dated")
SITES = ("route", "route-dated", *UPLOADING)
DOWN_AT, BACK_AT, CLEAR_AT, END = 16, 19, 45, 55


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*SITES, "calm"), "eu"),
                    bystanders={"office": "eu"}, feeds={"a": 0.2}, lossy=False, right_dates=DATED) as rig:
        def delay_way_in(ms):
            rig.world.change([("delay", other, edge, ms) for edge in SITES for other in rig.nodes if other != edge])

        for edge in UPLOADING:
            rig.throttle(edge, 4, 100)
        rig.start(seconds=END)
        rig.wait_until(DOWN_AT)
        for edge in SITES:
            rig.world.kill(edge)
        if not control:
            delay_way_in(40)
            for edge in UPLOADING:
                rig.upload(edge, "office", CLEAR_AT - 1)
        rig.wait_until(BACK_AT)
        for edge in SITES:
            rig.boot(edge)
        rig.wait_until(CLEAR_AT)
        delay_way_in(0 if control else -40)
        playout = rig.finish()["a"]
        silent = [edge for edge in SITES if playout.first_after(edge, BACK_AT) > CLEAR_AT and not rig.events(edge, "clock_waiting")]
    calm = playout.played["calm"]
    off = {edge: sum(abs(at - calm[n]) > 0.0167 for n, at in playout.played[edge].items() if n in calm) for edge in SITES}
    waits = {edge: round(playout.first_after(edge, CLEAR_AT) - CLEAR_AT, 1) for edge in SITES}
    return rig.verdict(not any(off.values()) and not silent and max(waits.values()) <= 2,
                       f"frames over 16.7 ms off: {off}; seconds from a clear line to playing: {waits}; {silent} did not say why they waited")


main(check)
