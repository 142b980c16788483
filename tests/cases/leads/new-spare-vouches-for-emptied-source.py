#!/usr/bin/env python3
"""A source and two relays were admitted by hand, and keep the log. A spare relay at the venue was admitted with them, and has never run. Every key file is the newest.
The venue's line goes down. The source comes back with an empty disk, and the spare is started. A grant is given with the admitting key in its folder. The line returns.
Right outcome: a source with an empty disk waits for a server that it knows of, and no `Done` is lost with one disk.
With the argument `control`, the spare is not started."""
import shutil, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.desk import await_start, done, file, host, kill, run_in_one_line, server_keys, start
from tests.rig.loopback.sandbox import firewall

KEY = "cup.admitting-key"
host("source", "source", 'input = "udp://127.0.0.1:5000"\n' + server_keys(7000, 7002, 7003))
for port, name in enumerate(("spare", "north", "south"), 7001):
    host("relay", name, server_keys(port, 7000))
start("source", "north", "south")
await_start()
time.sleep(3)
done("grant", KEY, file("source"), "cup", "oslo")
keepers = done("keepers", file("source"))
if "north" not in keepers or "south" not in keepers:
    cannot_judge(keepers)

kill("source")
shutil.rmtree("source.state")
firewall("udp sport 7000-7001 udp dport 7002-7003 drop", "udp sport 7002-7003 udp dport 7000-7001 drop")
start("source", *["spare"] * (not CONTROL))
time.sleep(3)
code, said = run_in_one_line("grant", KEY, file("source"), "cup", "rome")
firewall()
time.sleep(12)
listed = run_in_one_line("controls", file("source"))[1]
verdict("oslo" in listed and (code != 0 or "rome" in listed), f"the grant to rome said {said[:110]!r}, and now {listed!r}")
