#!/usr/bin/env python3
"""The only source is on another continent than its two relays. The operator holds the slate. The source is then killed and started twice:
with a state folder from before the command, and with an empty one.

Right outcome: `slate on` holds through restarts, so the site plays no picture of the match. In `control` the source keeps its state folder."""
import os
import shutil
import socket
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.ports import INPUT_PORT, RTP_PORT
from tests.rig.internet.tournament import Tournament
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, shown_at, write_slate


def check(control):
    write_slate()
    keys = {"studio": {"feeds": {"world": {"slate": os.path.abspath("slate.ts")}}, "allow_paths": [os.getcwd()]}}
    with Tournament(sources={"studio": "na"}, relays={"tokyo": "as", "seoul": "as"}, edges={"osaka": "as"}, feeds={"world": 2}, lossy=False, keys=keys) as rig:
        sink, leg = Sink(RTP_PORT, rig.listen("osaka", RTP_PORT)), Leg(INPUT_PORT)
        leg.socket = rig.open_socket("studio", socket.SOCK_DGRAM)
        rig.start_nodes(rtp_in=True, rtp_out=True)
        Encoder(Stream(1), leg)
        rig.wait_until(10)
        state = next((rig.dir / "hosts/studio").glob("*.state"))
        shutil.copytree(state, "before", ignore=lambda folder, names: [name for name in names if (state / name).is_socket()])
        rig.command("studio", "slate", rig.node_file("studio"), "on")
        time.sleep(4)
        begins = time.time()
        for has_old_disk in True, False:
            rig.world.kill("studio")
            if not control:
                shutil.rmtree(state)
                if has_old_disk:
                    shutil.copytree("before", state)
            rig.start_process("studio")
            time.sleep(10)
        shown = [picture for picture in shown_at(sink) if picture.at > begins]
    if not shown or shown[0].stream != SLATE or shown[-1].at < begins + 18:
        raise CannotJudge("the slate did not play before and after the restarts")
    leaks = [sum(picture.stream != SLATE and (picture.at > begins + 10) == is_second for picture in shown) for is_second in (False, True)]
    return not any(leaks), f"under `slate on` the site played {leaks[0]} pictures of the match after the first restart, and {leaks[1]} after the second"


main(check)
