#!/usr/bin/env python3
"""In a set with no plan, the source's key file was copied before the two relays were admitted, so like every key of an earlier release it lists none. The source comes back with an
empty disk while it is cut off, and is given a grant. Right outcome: every grant that said Done holds. With the argument `control`, its key file lists the relays."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, file, host, must, run, server_keys, start, stop
from tests.rig.loopback.sandbox import firewall

KEY = "cup.admitting-key"
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"')
shutil.copy("source.key", "early.key")
host("relay", "north", server_keys(7001, 7000))
host("relay", "south", server_keys(7002, 7000))
if not CONTROL:
    shutil.copy("early.key", "source.key")
start("source", "north", "south")
await_start()
time.sleep(3)
must("grant", KEY, file("source"), "cup", "oslo")
stop("source")
shutil.rmtree("source.state")
firewall("udp sport 7000 drop", "udp dport 7000 drop")
start("source")
time.sleep(3)
done = ["oslo"] + ["rome"] * run("grant", KEY, file("source"), "cup", "rome")[1].startswith("Done")
firewall()
time.sleep(10)
listed = run("controls", file("north"))[1].strip()
verdict(all(site in listed for site in done), f"the grants to {done} said Done, and now {listed!r}")
