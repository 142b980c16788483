#!/usr/bin/env python3
"""Five servers are admitted by hand: a source and a relay at the venue, and a standby and two relays elsewhere. Each has its newest key file, and all name
each other in `join`. They first start while the line between the two places is down, and a command is given beside each source, with the admitting key in its folder.
The line returns. No disk is touched.
Right outcome: a first command needs most servers, and every command that said `Done` holds.
With the argument `control`, the line goes down only after the servers have met."""
import os, shutil, time
from pathlib import Path

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.desk import await_start, file, must, run_in_one_line, server_keys, start
from tests.rig.loopback.sandbox import firewall

KEY = "cup.admitting-key"
SERVERS = {"venue": 'input = "udp://127.0.0.1:5000"', "near": "", "standby": 'input = "udp://127.0.0.1:5001"\nstandby = true', "north": "", "south": ""}
CUT = "udp sport 7000-7001 udp dport 7002-7004 drop", "udp sport 7002-7004 udp dport 7000-7001 drop"
must("keys", "new", "cup")
for name, more in SERVERS.items():
    must("keys", "admit", KEY, "source" if more else "relay", name)
for port, (name, more) in enumerate(SERVERS.items(), 7000):
    os.makedirs(f"hosts/{name}")
    shutil.copy(f"{name}.key", f"hosts/{name}")
    others = [other for other in range(7000, 7005) if other != port]
    Path(file(name)).write_text(f'key = "{name}.key"\n{more}\n{server_keys(port, *others)}\n')
if not CONTROL:
    firewall(*CUT)
start(*SERVERS)
await_start()
time.sleep(5)
firewall(*CUT)
answers = [run_in_one_line("latency", file("venue"), "1500ms", "--key", KEY), run_in_one_line("ban", file("standby"), "south", "--key", KEY)]
firewall()
time.sleep(15)
confirmed = [said.removeprefix("Done: ").split(". ")[0] for code, said in answers if code == 0]
histories = [run_in_one_line("history", file(name)) for name in SERVERS]
if any(code for code, _ in histories):
    cannot_judge(str(histories))
lost = [change for change in confirmed if not any(change in history for _, history in histories)]
verdict(not lost, f"these said Done: {confirmed}; these are in no server's log: {lost}; in force at the venue: {run_in_one_line('controls', file('venue'))[1]!r}")
