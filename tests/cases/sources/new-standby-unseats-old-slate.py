#!/usr/bin/env python3
"""The standby has been upgraded, and the leader still runs the last release. Both have one encoder, with a keyframe every 4 s, and a slate.
Nothing fails. The operator turns the slate on, and then off. While the leader waits for a keyframe, the standby takes the lead from it, and
raises no slate of its own.

Right outcome: the slate plays until the keyframe, and the site logs no gap. In `control` both sources run the new program."""
import os
import time

from tests.rig import case
from tests.rig.case import CannotJudge, main, other_program

os.environ["LAST"] = other_program("LAST", "commit 4bfc606f")

from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set, leader


def start_with_old_leader(*hosts, start=desk.start, new=case.BIN):
    for name in hosts:
        case.BIN = os.environ["LAST"] if name == "a" else new
        start(name)
    case.BIN = new


def check(control):
    write_slate()
    legs = {"a": Leg(5000), "b": Leg(5002)}
    encoder = Encoder(Stream(1, group=200), *legs.values())
    if not control:
        desk.start = start_with_old_leader
    cup = Set({name: [leg] for name, leg in legs.items()}, 'slate = "slate.ts"')
    cup.await_playing(8)
    desk.done_at_once("slate", "a.toml", "on")
    time.sleep(3)
    encoder.await_keyframe()
    if leader() != "a":
        raise CannotJudge("the standby led at first")
    off_at, logged = time.time(), cup.frames_in_gaps()
    desk.done_at_once("slate", "a.toml", "off")
    time.sleep(11)
    times = [picture.at for picture in cup.shown() if picture.at > off_at]
    dark = max(after - before for before, after in zip(times, times[1:]))
    missed = cup.frames_in_gaps() - logged
    return dark < 0.5 and missed <= 12, f"after `slate off` the site was dark for {dark:.1f} s and logged {missed} frames as gaps; {leader()} leads"


main(check)
