#!/usr/bin/python3 -B
"""A source of 8 Mbps states `uplink = "14 Mbps"`, which is room for one relay (1.6 feeds), so two more relays attach below that one.
The feed is named like the set. All sites play every frame. The operator then drains the relay that draws from the source, and leaves
it running. No line is throttled, and no node fails.

Right outcome: a drain only moves a relay's children away, a relay that cannot pass the feed on gives up its seat, and
connected edges play on. So every site plays 99% of the frames after the drain.
Control: that relay is killed, and not drained."""
from tests.rig.case import main
from tests.rig.internet.one_seat import with_one_seat


def check(control):
    def take_out(rig, relay):
        if control:
            rig.world.kill(relay)
        else:
            rig.command(relay, "drain", rig.node_file(relay))

    return with_one_seat("cup", 8, 60, take_out)


main(check)
