#!/usr/bin/python3 -B
"""A source states an `uplink` of 1.75 feeds, which is room for one relay, so two more relays attach below that one. The feed is named
like the set. All sites play every frame. The relay that draws from the source then loses its way to everyone but the source, as when its
provider's transit fails. The other relays are well, and all can reach the source.

Right outcome: with any one relay failing, every connected edge plays 99.9% of frames, and a relay that cannot pass the feed on
gives up its seat. The case asks for 99%.
Control: that relay loses its way to the source too."""
from tests.rig.case import main
from tests.rig.internet.one_seat import with_one_seat


def check(control):
    def cut(rig, relay):
        others = [node for node in rig.nodes if node != relay and (control or node != "s1")]
        rig.world.change(("block", *ends, 1) for node in others for ends in ((relay, node), (node, relay)))

    return with_one_seat("cup", 4, 55, cut)


main(check)
