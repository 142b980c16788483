#!/usr/bin/env python3
"""A right is withdrawn while one of three keepers is down. The other two come back with old disks, and take two more changes. The site's edge runs throughout, and has seen the withdrawal.
Right outcome: the withdrawal holds, or some node warns that the log has lost a change. With the argument `control`, only one disk is old."""
import re, shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, file, log, must, run, start, stop
from tests.rig.loopback.plans import TWO_RELAYS

KEY, OLD = "desk/cup.admitting-key", ["source"] if CONTROL else ["source", "north"]
hosts = deploy(TWO_RELAYS + 'oslo.status.listen = 7083\nrome.status.listen = 7084\n[[rights]]\nto = ["oslo"]\nfeeds = ["final"]\n')
start(*hosts)
await_start()
time.sleep(3)
must("grant", KEY, file("source"), "final", "rome")
time.sleep(1)
for name in OLD:
    shutil.copytree(f"hosts/{name}/node.state", f"old-{name}", ignore=shutil.ignore_patterns("*.sock", "*.new"))
stop("south")
must("withdraw", KEY, file("source"), "final", "rome")
time.sleep(2)
stop("north", "source")
for name in OLD:
    shutil.rmtree(f"hosts/{name}/node.state")
    shutil.copytree(f"old-{name}", f"hosts/{name}/node.state")
start("source", "north", "south")
time.sleep(3)
must("latency", file("source"), "1300ms")
must("latency", file("source"), "default", "--key", KEY)
time.sleep(5)
has_right = "granted to rome" in run("controls", file("rome"))[1]
alarms = [e for name in hosts for e in log(name) if e["level"] != "info" and re.search("fork|withdrawn", e["event"] + e["message"])]
verdict(alarms or not has_right, f"the site has the right again: {has_right}; {len(alarms)} alarms")
