#!/usr/bin/env python3
"""A plan has a source and two relays, which keep the log, and a spare relay at the venue named `backup`, which has never run. Every file is the newest.
The venue's line goes down. The source comes back with an empty disk, and the spare is started. A right is withdrawn, with the admitting key in the plan's folder. The line returns.
Right outcome: no `Done` is lost with one disk. So the withdrawal is refused, or rome gets nothing.
With the argument `control`, the spare is named `west`."""
import shutil, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, kill, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS
from tests.rig.loopback.sandbox import firewall

SPARE = "west" if CONTROL else "backup"
deploy(THREE_SITES_WITH_RIGHTS.replace("[edges]", SPARE + ' = { address = "127.0.0.1:7003", status.listen = 7086 }\n[edges]'))
start("source", "north", "south", "oslo", "rome")
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(80, 5000)
playing(oslo, rome)
done("grant", KEY, file("source"), "final", "paris")
keepers = done("keepers", file("source"))
if "north" not in keepers or "south" not in keepers:
    cannot_judge(keepers)

kill("source")
shutil.rmtree("hosts/source/node.state")
VENUE = "{ 7000, 7003 }"
firewall(f"udp sport {VENUE} udp dport {VENUE} accept", f"udp sport {VENUE} drop", f"udp dport {VENUE} drop")
start("source", SPARE)
time.sleep(3)
code, said = run_in_one_line("withdraw", KEY, file("source"), "final", "rome")
firewall()
time.sleep(15)
of_oslo, of_rome = gets(3, oslo, rome)
if not of_oslo:
    cannot_judge("oslo did not play again")
verdict(code != 0 or not of_rome, f"withdraw said {said[:110]!r}; 15 s after the line was back, rome got {of_rome} bytes in 3 s")
