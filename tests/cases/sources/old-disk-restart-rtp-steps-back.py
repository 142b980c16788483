#!/usr/bin/python3 -B
"""A feed of 8 Mbps plays for most of a minute. Then all nodes are killed and started again, and the only source comes back with
the `memory` file that it had near the start. The relay's and the edge's disks are sound. No path loses packets.

Right outcome: the RTP sequence at the edge's decoder never steps back.
Control: the source keeps its newest file."""
import struct, threading

from tests.rig.case import CannotJudge, main
from tests.rig.internet.ports import RTP_PORT
from tests.rig.internet.tournament import Tournament

COPY_AT, RESTART_AT, SECONDS = 4, 55, 65


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges={"ny": "na"}, feeds={"a": 8}, lossy=False) as rig:
        memory, boot, seen = rig.dir / "hosts/s1/node.state/memory", rig.boot, []
        listener = rig.listen("ny", RTP_PORT)

        def boot_with_old_disk(node):
            if node == "s1" and not control:
                memory.write_bytes(old)
            boot(node)

        def decode():
            while True:
                seen.append((struct.unpack(">H", listener.recv(2048)[2:4])[0], rig.now()))

        threading.Thread(target=decode, daemon=True).start()
        rig.start(seconds=SECONDS, rtp_out=True)
        rig.wait_until(COPY_AT)
        old, rig.boot = memory.read_bytes(), boot_with_old_disk
        rig.wait_until(RESTART_AT)
        started = rig.reboot(rig.nodes, 0.5)
        rig.finish()
    if seen[-1][1] < started:
        raise CannotJudge("ny did not play again")
    back = [(a, b) for (a, _), (b, _) in zip(seen, seen[1:]) if not 0 < (b - a) % 65536 < 32768]
    return rig.verdict(not back, f"steps back of the RTP sequence (from, to): {back}")


main(check)
