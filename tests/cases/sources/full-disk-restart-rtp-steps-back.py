#!/usr/bin/python3 -B
"""The only source's state disk fills up, and the feed of 8 Mbps plays on for most of a minute. Then all nodes are killed
and started again. The relay's and the edge's disks are sound. No path loses packets.

Right outcome: the RTP sequence at the edge's decoder never steps back.
Control: the disk does not fill."""
import struct, subprocess, threading

from tests.rig.case import CannotJudge, main
from tests.rig.internet.ports import RTP_PORT
from tests.rig.internet.tournament import Tournament
from tests.rig.namespaces import own_mounts

FULL_AT, RESTART_AT, SECONDS = 4, 55, 65


def check(control):
    own_mounts()
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges={"ny": "na"}, feeds={"a": 8}, lossy=False) as rig:
        folder, boot, seen = rig.dir / "hosts/s1/node.state", rig.boot, []
        listener = rig.listen("ny", RTP_PORT)

        def boot_with_small_disk(node):
            if node == "s1" and not folder.is_mount():
                folder.mkdir(exist_ok=True)
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m,mode=700", "disk", folder], check=True)
            boot(node)

        def decode():
            while True:
                seen.append((struct.unpack(">H", listener.recv(2048)[2:4])[0], rig.now()))

        threading.Thread(target=decode, daemon=True).start()
        rig.boot = boot_with_small_disk
        try:
            rig.start(seconds=SECONDS, rtp_out=True)
            rig.wait_until(FULL_AT)
            if not control:
                subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler"], stderr=subprocess.DEVNULL)
            rig.wait_until(RESTART_AT)
            started = rig.reboot(rig.nodes, 0.5)
            rig.finish()
        finally:
            subprocess.run(["umount", "--lazy", folder])
    if seen[-1][1] < started:
        raise CannotJudge("ny did not play again")
    back = [(a, b) for (a, _), (b, _) in zip(seen, seen[1:]) if not 0 < (b - a) % 65536 < 32768]
    return rig.verdict(not back, f"steps back of the RTP sequence (from, to): {back}")


main(check)
