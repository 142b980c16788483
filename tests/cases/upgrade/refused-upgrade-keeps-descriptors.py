#!/usr/bin/env python3
"""An edge with 32 feeds has a quarter of its limit on open files to spare. An upgrade is refused for want of more, and the edge plays on.
It must then be as it was: able to reload, and to store its state. With the argument `control`, no upgrade is tried."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk, successors
from tests.rig.loopback.situations.many_feeds import Decoders, encode_all, plan, start, open_files, thin_feed

FEEDS = 32
feed, decoders = thin_feed(20), Decoders(range(6000, 6000 + FEEDS))
desk.deploy(plan(FEEDS))
start("source")
edge = start("edge", "prlimit --nofile=200")
encode_all(feed, [("127.0.0.1", 5000 + n) for n in range(FEEDS)])
time.sleep(7)
given(all(decoders.data.values()), "the feeds did not play")
before = open_files(edge.pid)
if not CONTROL:
    code, said = successors.upgrade(desk.file("edge"))
    given(code, "the upgrade was not refused")
time.sleep(8)
code, said = desk.run_in_one_line("reload", desk.file("edge"))
unusable = desk.log("edge", "state_unusable")
verdict(not code and not unusable, f"it had {before} files open, and has {open_files(edge.pid)}; a reload says {said[-60:]!r}; its state is {'not ' * bool(unusable)}stored")
