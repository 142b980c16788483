#!/usr/bin/env python3
"""An edge with 32 feeds runs under a limit on tasks, as a unit's TasksMax sets one, with a quarter to spare. It is upgraded on air.
Right outcome: the upgrade works, or is refused and "the old version plays on". With the argument `control`, the limit has room for two nodes."""
import os
import time

from tests.rig.case import CONTROL, given, skip, verdict
from tests.rig.loopback import desk, successors
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.loopback.situations.many_feeds import Decoders, encode_all, plan, start, thin_feed

if os.geteuid():
    skip("it needs root, to run the edge as a user of its own")
# The limit counts all of a user's tasks, and does not bind root.
FEEDS, USER = 32, 200_000 + os.getpid()
feed, decoders = thin_feed(25, 10), Decoders(range(6000, 6000 + FEEDS))
desk.deploy(plan(FEEDS, "?late=1s"))
sh(f"chmod 755 {DIR} hosts; chown -R {USER} hosts/edge")
start("source")
edge = start("edge", f"prlimit --nproc={400 if CONTROL else 95} setpriv --reuid {USER} --regid {USER} --clear-groups")
sent = encode_all(feed, [("127.0.0.1", 5000 + n) for n in range(FEEDS)])
time.sleep(8)
given(all(decoders.data.values()), "the feeds did not play")
code, said = successors.upgrade(desk.file("edge"))
time.sleep(7)
lacking, owed = decoders.lacking(sent, time.time() - 5, time.time() - 3)
dark = sum(count == owed for count in lacking.values())
verdict(not dark, f"the command says {said[-150:]!r}; {dark} of {FEEDS} feeds are dark; the old process's status is {edge.poll()}, and {len(successors.running('edge'))} run")
