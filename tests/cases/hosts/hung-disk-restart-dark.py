#!/usr/bin/python3 -B
"""The disk of the edge rome's state folder stops answering, as a share does whose server is away; its file and key are on another
disk. rome plays on. Then it is killed and started again at once. No path loses packets, and all servers answer.

Right outcome: it is back within 2 s, as it is with a folder that is empty, full or read-only.
Control: the folder is replaced by an empty one that answers."""
import ctypes, os, subprocess

from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import Tournament

CLONE_NEWNS, MNT_DETACH = 0x20000, 2
FAULT_AT, RESTART_AT, SECONDS = 10, 13, 24


def check(control):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.unshare(CLONE_NEWNS):
        raise CannotJudge("no mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"oslo": "eu", "rome": "eu"},
                    feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=SECONDS)
        rig.wait_until(FAULT_AT)
        folder, device = bytes(rig.dir / "hosts/rome/node.state"), os.open("/dev/fuse", os.O_RDWR)
        kind, options = (b"tmpfs", b"mode=700") if control else (b"fuse", b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device)
        if libc.mount(b"disk", folder, kind, 0, options):
            raise CannotJudge(f"no {kind.decode()} mount")
        try:
            rig.wait_until(RESTART_AT)
            started = rig.reboot(["rome"], 0.2)
            playout = rig.finish()["a"]
        finally:
            os.close(device)
            libc.umount2(folder, MNT_DETACH)
    took = playout.first_after("rome", started) - started
    return rig.verdict(took <= 2, f"rome played again {took:.1f} s after it was started")


main(check)
