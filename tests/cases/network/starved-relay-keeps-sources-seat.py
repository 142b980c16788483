#!/usr/bin/python3 -B
"""A source states an `uplink` of 1.75 feeds, which is room for one relay, so two more relays attach below that one. All sites play every
frame. The host of the relay that draws from the source then runs short of processor time: the relay runs for 5 ms in every 200.
The other relays are well, and all can reach the source.

Right outcome: with any one relay failing, every connected edge plays 99.9% of frames, and backups cover a relay that trickles. The case asks for 99%.
Control: that relay is killed, and not starved."""
import signal
import time

from tests.rig.case import main
from tests.rig.internet.one_seat import with_one_seat

END, STOPPED_S, RUNNING_S = 55, 0.195, 0.005


def check(control):
    def starve(rig, relay):
        if control:
            return rig.world.kill(relay)
        while rig.now() < END:
            rig.world.signal(relay, signal.SIGSTOP)
            time.sleep(STOPPED_S)
            rig.world.signal(relay, signal.SIGCONT)
            time.sleep(RUNNING_S)

    return with_one_seat("match", 4, END, starve)


main(check)
